package io.termflow.testkit.format;

import static io.termflow.testkit.format.Fixture.queryLines;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.client.SqlClient;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The part of a fixture that only its checkpoints can restore: a copy of every view, and a
 * suspended view, over a table whose rows retention has removed. Table {@code events} has the same
 * rows, and yields the expected results.
 */
final class TruncatedInput {
  private static final int TIMEOUT_SECONDS = 120;
  private static final String QUOTIENTS_QUERY =
      "SELECT k, sum(v / divisor) AS total FROM events JOIN divisors USING (k) GROUP BY k";

  private final SqlClient client;
  private final List<Fixture.View> views;
  private final Pattern relationNames;

  TruncatedInput(SqlClient client, List<Fixture.View> views) {
    this.client = client;
    this.views = views;
    relationNames =
        Pattern.compile(
            views.stream()
                .map(Fixture.View::name)
                .collect(Collectors.joining("|", "\\b(events|", ")\\b")));
  }

  void createContent() throws InterruptedException {
    client.execute(renameRelations(Fixture.CREATE_EVENTS));
    client.execute("CREATE TABLE divisors (k integer PRIMARY KEY, divisor integer)");
    client.execute("INSERT INTO divisors VALUES (1, 1), (2, 2), (3, 3)");
    for (Fixture.View view : views) {
      client.execute(
          renameRelations("CREATE MATERIALIZED VIEW " + view.name() + " AS " + view.query()));
    }
    client.execute("CREATE MATERIALIZED VIEW quotients AS " + renameRelations(QUOTIENTS_QUERY));
    client.execute("CREATE MATERIALIZED VIEW quotient_total AS SELECT sum(total) FROM quotients");
    for (int round = 0; round < Fixture.STORED_ROUND_COUNT; round++) {
      writeRound(round);
    }
    client.execute("ALTER TABLE truncated_events SET (retention = '1 second')");
    waitUntil(
        "retention has removed all rows",
        () -> queryLines(client, "TABLE truncated_events").isEmpty());
    client.execute("UPDATE divisors SET divisor = 0 WHERE k = 2");
    waitUntil("quotients is suspended", () -> !Fixture.listSuspendedViews(client).isEmpty());
    checkStoredContent();
  }

  void checkStoredContent() {
    assertEquals(List.of(), queryLines(client, "TABLE truncated_events"));
    checkViews();
    String errors = Fixture.listSuspendedViews(client).toString();
    assertTrue(errors.contains("quotients|") && errors.contains("division by zero"), errors);
    assertEquals(
        queryLines(client, QUOTIENTS_QUERY.replace("v / divisor", "v / k")),
        queryLines(client, "TABLE quotients"));
  }

  /** Requires that {@code events} already has the round after the stored ones. */
  void writeRoundAndResume() throws InterruptedException {
    client.execute("UPDATE divisors SET divisor = 5 WHERE k = 2");
    client.execute("ALTER MATERIALIZED VIEW quotients RESET");
    waitUntil("no view is suspended", () -> Fixture.listSuspendedViews(client).isEmpty());
    writeRound(Fixture.STORED_ROUND_COUNT);
    checkViews();
    assertEquals(queryLines(client, QUOTIENTS_QUERY), queryLines(client, "TABLE quotients"));
    assertEquals(
        queryLines(client, "SELECT sum(total) FROM quotients"),
        queryLines(client, "TABLE quotient_total"));
    assertEquals(List.of(), Fixture.listSuspendedViews(client));
  }

  private void checkViews() {
    for (Fixture.View view : views) {
      String sql = renameRelations("TABLE " + view.name());
      assertEquals(queryLines(client, view.query()), queryLines(client, sql), sql);
    }
  }

  private void writeRound(int round) {
    client.execute("INSERT INTO truncated_events " + Fixture.selectEvents(round, round + 1));
    client.execute("FLUSH");
  }

  private String renameRelations(String sql) {
    return relationNames.matcher(sql).replaceAll("truncated_$1");
  }

  static void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS);
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() < deadlineNanos, "timeout while waiting until " + description);
      Thread.sleep(100);
    }
  }
}
