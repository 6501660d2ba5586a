package io.termflow.testkit.differential;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs the queries of differential/types.sql as queries and as views, while their table changes.
 */
final class TypeQueriesTest {
  private static final ZoneId ZONE = ZoneId.of("Asia/Kolkata");

  @Test
  void resultsAndErrorsAgreeWithPostgres() throws IOException, SQLException {
    assumeTrue(PostgresServer.isInstalled(), PostgresServer.MISSING_MESSAGE);
    List<String> definitions = readSection("tables");
    List<String> differences = new ArrayList<>();
    try (PostgresServer server = new PostgresServer()) {
      for (ZoneId zone : List.of(ZoneId.of("UTC"), ZONE)) {
        try (ReferenceDatabase reference = new ReferenceDatabase(server, zone);
            InProcessDatabase database = new InProcessDatabase(zone)) {
          for (String definition : definitions) {
            reference.executeStatement(definition);
            database.createTable(definition);
          }
          differences.addAll(compareEpochs(reference, database));
        }
      }
    }
    assertEquals("", String.join("\n", new LinkedHashSet<>(differences)));
  }

  @Test
  void unsupportedConstructsAreRefused() throws IOException, SQLException {
    try (InProcessDatabase database = new InProcessDatabase(ZONE)) {
      readSection("tables").forEach(database::createTable);
      for (String sql : readSection("refused")) {
        assertEquals(
            "0A000",
            assertInstanceOf(Answer.Failure.class, database.createQuery(sql).readAnswer(), sql)
                .sqlState(),
            sql);
      }
    }
  }

  private static List<String> compareEpochs(ReferenceDatabase reference, InProcessDatabase database)
      throws IOException, SQLException {
    Random random = new Random(1);
    Map<String, TestedDatabase.Subject> views = new LinkedHashMap<>();
    List<String> failing = readSection("errors");
    Stream.concat(readSection("queries").stream(), failing.stream())
        .forEach(sql -> views.put(sql, database.createView(sql, 2, random)));
    List<String> differences = new ArrayList<>();
    for (String change : readSection("epochs")) {
      Instant time = database.advanceTime(random);
      reference.executeStatement(change);
      database.applyChanges(List.of(), reference);
      for (String sql : List.copyOf(views.keySet())) {
        Answer expected = reference.runQuery(sql, time);
        if ((expected instanceof Answer.Failure) != failing.contains(sql)) {
          differences.add(sql + " is in the wrong section: " + expected);
        }
        Optional<Answer> wrong =
            Stream.of(database.createQuery(sql).readAnswer(), views.get(sql).readAnswer())
                .filter(actual -> !areEqual(expected, actual))
                .findFirst();
        wrong.ifPresent(
            actual ->
                differences.add(sql + ": " + RowComparison.describeDifference(expected, actual)));
        if (wrong.isPresent() || expected instanceof Answer.Failure) {
          views.remove(sql);
        } else {
          views.get(sql).resetView(1 + random.nextInt(3));
        }
      }
    }
    return differences;
  }

  private static boolean areEqual(Answer expected, Answer actual) {
    return expected instanceof Answer.Failure first && actual instanceof Answer.Failure second
        ? first.sqlState().equals(second.sqlState())
        : Outcome.compareAnswers(expected, actual, false) == Outcome.EQUAL;
  }

  /** Returns the statements that follow the line "-- [name]". */
  private static List<String> readSection(String name) throws IOException {
    try (InputStream input = TypeQueriesTest.class.getResourceAsStream("/differential/types.sql")) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .dropWhile(line -> !line.equals("-- [" + name + "]"))
          .skip(1)
          .takeWhile(line -> !line.startsWith("-- ["))
          .filter(line -> !line.isBlank() && !line.startsWith("--"))
          .toList();
    }
  }
}
