package io.termflow.testkit.differential;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.termflow.core.type.TypeKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The quick set of bin/termflow-differential, and the parts of bin/termflow-sqllogictest. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class DifferentialTest {
  private static final int SEED_COUNT = 40;

  /** Expected failure: HANG-11. Termflow evaluates a row of these queries that PostgreSQL skips. */
  private static final Set<String> EXPECTED_QUERY_FAILURES =
      Set.of("seed 30, query 9: DATA_ERROR", "seed 40, query 9: DATA_ERROR");

  private static final Set<String> EXPECTED_PIPELINE_FAILURES =
      Set.of(
          "seed 15, query 3: DATA_ERROR",
          "seed 21, query 2: DATA_ERROR",
          "seed 37, query 9: DATA_ERROR");

  private static final Set<String> EXPECTED_CLUSTER_FAILURES =
      Set.of("seed 2, query 7: DATA_ERROR");

  private static PostgresServer server;

  @BeforeAll
  static void startPostgres() throws IOException {
    assumeTrue(PostgresServer.isInstalled(), PostgresServer.MISSING_MESSAGE);
    server = new PostgresServer();
  }

  @AfterAll
  static void stopPostgres() {
    if (server != null) {
      server.close();
    }
  }

  @Test
  void generatedQueriesAgreeWithPostgres() {
    Report report = new Report();
    DifferentialRunner.runSeeds(RandomSchemaScenario::new, server, 1, SEED_COUNT, report);
    checkDefects(report, EXPECTED_QUERY_FAILURES);
    checkReport(report, SEED_COUNT);
  }

  @Test
  void pipelinesAndTheirErrorsAgreeWithPostgres() {
    Report report = new Report();
    DifferentialRunner.runSeeds(PipelineScenario::new, server, 1, SEED_COUNT, report);
    checkDefects(report, EXPECTED_PIPELINE_FAILURES);
    assertTrue(
        report.getCount(Outcome.EQUAL) >= 0.7 * report.getQueryCount(), report::formatReport);
    assertTrue(
        report.getCount(Outcome.BOTH_FAILED) >= 0.1 * report.getQueryCount(), report::formatReport);
  }

  @Test
  void generatedQueriesAgreeWithPostgresOnACluster() throws IOException {
    Report report = new Report();
    DifferentialRunner.runSeedsOnCluster(server, 1, 2, report);
    checkDefects(report, EXPECTED_CLUSTER_FAILURES);
    checkReport(report, 2);
  }

  @Test
  void logicTestRecordsAreClassified(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("sample.test"),
            """
        statement ok
        CREATE TABLE t1(a INTEGER)

        statement ok
        INSERT INTO t1 VALUES (2), (1)

        query I nosort
        SELECT a FROM t1 ORDER BY 1
        ----
        1
        2

        onlyif mysql
        query I nosort
        SELECT a DIV 1 FROM t1
        ----

        query I nosort
        SELECT random() FROM t1
        ----
        """);
    Report report = new Report();
    LogicTestRunner.runFile(file, 10, server, report);
    assertEquals(
        List.of(2, 1, 1),
        List.of(
            report.getQueryCount(),
            report.getCount(Outcome.EQUAL),
            report.getCount(Outcome.REFUSED)));
  }

  @Test
  void comparisonDetectsDifferences() {
    Answer expected = createNumerics("1.0", "2", "2");
    assertEquals(
        Outcome.EQUAL, Outcome.compareAnswers(expected, createNumerics("2", "2", "1.0"), false));
    assertEquals(
        Outcome.EQUAL_VALUES,
        Outcome.compareAnswers(expected, createNumerics("1", "2", "2"), true));
    assertEquals(
        Outcome.WRONG, Outcome.compareAnswers(expected, createNumerics("2", "2", "1.0"), true));
    assertEquals(
        Outcome.WRONG, Outcome.compareAnswers(expected, createNumerics("1.0", "1.0", "2"), false));
    assertEquals(
        Outcome.WRONG, Outcome.compareAnswers(expected, createNumerics("1.0", "2", null), false));
  }

  private static Answer createNumerics(String... values) {
    return new Answer.Table(
        List.of(TypeKind.NUMERIC.getOid()),
        Arrays.stream(values).map(Collections::singletonList).toList());
  }

  /** An expected failure can be absent, because its comparison ends at PostgreSQL's timeout. */
  private static void checkDefects(Report report, Set<String> expectedFailures) {
    assertTrue(expectedFailures.containsAll(report.listDefects()), report::formatReport);
  }

  private static void checkReport(Report report, int seedCount) {
    assertTrue(
        report.getCount(Outcome.EQUAL) >= 0.8 * seedCount * DifferentialRun.QUERY_COUNT,
        report::formatReport);
  }
}
