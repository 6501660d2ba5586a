package io.termflow.testkit.differential;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares windows on the local calendar with PostgreSQL while the UTC offset changes. */
final class TimeZoneWindowsTest {
  private static final String TABLE =
      "CREATE TABLE events (at timestamptz, local timestamp, day date)";

  /** These expire rows without a join in every zone. */
  private static final List<String> SHIFTS =
      List.of(
          "at > now() - INTERVAL '1 day'",
          "at >= now() - INTERVAL '1 day 30 minutes'",
          "at <= now() + INTERVAL '1 day'",
          "at < now() - INTERVAL '1 day'",
          "at BETWEEN now() - INTERVAL '2 days' AND now() - INTERVAL '1 day'",
          "at >= date_trunc('minute', now()) - INTERVAL '1 day'",
          "at >= date_trunc('minute', now() - INTERVAL '1 day')",
          "local > localtimestamp - INTERVAL '1 hour'");

  /** These do in a zone whose offset does not change at midnight. */
  private static final List<String> DAYS =
      List.of(
          "at >= current_date",
          "at::date = current_date",
          "day > current_date - 2",
          "at > current_date - INTERVAL '1 day'",
          "at >= date_trunc('day', now()) - INTERVAL '1 day'",
          "at >= date_trunc('week', now())",
          "local >= date_trunc('day', localtimestamp)",
          "day >= (now() - INTERVAL '1 day')::date");

  /** These may need the join, whose input must then expire. */
  private static final List<String> OTHERS =
      List.of(
          "at >= date_trunc('hour', now())",
          "at > now() + INTERVAL '1 month' - INTERVAL '31 days'",
          "at = now() - INTERVAL '1 day'");

  @ParameterizedTest
  @CsvSource({
    "Europe/Berlin, 2027-03-28T01:00:00Z, true",
    "America/New_York, 2027-11-07T06:00:00Z, true",
    "Australia/Lord_Howe, 2027-04-03T15:00:00Z, true",
    "America/Havana, 2027-11-07T05:00:00Z, false",
    "America/Santiago, 2027-09-05T04:00:00Z, false",
    "Asia/Kolkata, 2027-03-28T01:00:00Z, true"
  })
  void windowsExpireExactly(ZoneId zone, Instant transition, boolean hasRegularMidnights)
      throws IOException, SQLException {
    assumeTrue(PostgresServer.isInstalled(), PostgresServer.MISSING_MESSAGE);
    try (PostgresServer server = new PostgresServer();
        ReferenceDatabase reference = new ReferenceDatabase(server, zone);
        InProcessDatabase database = new InProcessDatabase(zone)) {
      reference.executeStatement(TABLE);
      database.createTable(TABLE);
      reference.executeStatement(
          """
          INSERT INTO events SELECT at, at, at FROM (
            SELECT '%s'::timestamptz + n * INTERVAL '10 minutes' FROM generate_series(-450, 450) n
            UNION ALL VALUES (NULL::timestamptz), ('infinity'), ('-infinity')) s (at)
          """
              .formatted(transition));
      database.applyChanges(List.of(), reference);
      Map<String, TestedDatabase.Subject> views = new LinkedHashMap<>();
      Stream.of(SHIFTS, DAYS, OTHERS)
          .flatMap(List::stream)
          .forEach(
              window ->
                  views.put(window, database.createView(createQuery(window), 2, new Random(1))));
      for (int minutes = -26 * 60;
          minutes <= 50 * 60;
          minutes += isNearChange(minutes) ? 20 : 120) {
        Instant time = transition.plus(Duration.ofMinutes(minutes));
        database.setTime(time);
        for (Map.Entry<String, TestedDatabase.Subject> view : views.entrySet()) {
          assertEquals(
              reference.runQuery(createQuery(view.getKey()), time),
              view.getValue().readAnswer(),
              view.getKey() + " at " + time);
        }
        database.applyChanges(List.of(), reference);
      }
      views.forEach(
          (window, view) -> {
            Set<String> features = view.listPlanFeatures();
            boolean mayJoin =
                OTHERS.contains(window) || (DAYS.contains(window) && !hasRegularMidnights);
            assertTrue(
                !features.contains("Clock") || (mayJoin && features.contains("JoinInput.expiry")),
                window + " has the plan " + features);
          });
    }
  }

  private static boolean isNearChange(int minutes) {
    return Math.floorMod(minutes + 120, 24 * 60) < 240;
  }

  private static String createQuery(String window) {
    return "SELECT count(*), min(at), max(at) FROM events WHERE " + window;
  }
}
