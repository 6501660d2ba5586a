package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.Benchmark;
import io.termflow.benchmark.BenchmarkOptions;
import io.termflow.benchmark.history.Sample;
import io.termflow.benchmark.report.Report;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs small benchmarks on real processes. Only criteria that hold on any machine are asserted. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class FaultScenarioTest {
  private static final String ALL_SHAPES = ".*_r0|geofence_all0";
  private static final String FEW_SHAPES =
      "(vehicle_position|speeding|fuel_by_type|depot_status|current_status|held_shipments)_r0";

  @TempDir Path directory;

  @Test
  void killedWorkerResetsOnlyItsViewsAndAnswersEqualDuckDb() throws Exception {
    Report report =
        runBenchmark(
            "--kills=1",
            "--workers=5",
            "--coordinators=1",
            "--seconds=15",
            "--views=" + ALL_SHAPES);
    Report.FaultSummary fault = report.faults().getFirst();
    assertFalse(fault.affectedViews().isEmpty());
    assertTrue(
        fault.affectedViews().stream().allMatch(view -> view.termAfter() > view.termBefore()));
    assertTrue(fault.unaffectedViewCount() > 0 && fault.unaffectedMinCommitCount() > 0);
    assertTrue(
        report.checks().checkedCounts().get(Sample.Kind.AFTER_RESET)
            >= fault.affectedViews().size());
  }

  @ParameterizedTest
  @CsvSource({
    "freeze, 4, 1",
    "storm, 5, 1",
    "overlap, 5, 1",
    "stall, 3, 1",
    "slow, 3, 1",
    "coordinator-kill, 2, 3",
    "coordinator-freeze, 2, 3",
    "log-kill, 2, 1",
    "log-freeze, 2, 1"
  })
  void scenarioKeepsEveryPromise(String scenario, int workerCount, int coordinatorCount)
      throws Exception {
    Report report =
        runBenchmark(
            "--scenario=" + scenario,
            "--workers=" + workerCount,
            "--coordinators=" + coordinatorCount,
            "--log-servers=" + (scenario.startsWith("log") ? 3 : 1),
            "--seconds=" + (scenario.equals("storm") ? 18 : 12),
            "--warm-up=0",
            "--stall-seconds=4",
            "--views=" + FEW_SHAPES);
    assertEquals(scenario, report.faults().getFirst().scenario());
  }

  @Test
  void userWorkloadIsReplayedAndChecked() throws Exception {
    Path input = Files.createDirectories(directory.resolve("workload/input"));
    Files.writeString(
        input.resolveSibling("schema.sql"),
        """
        CREATE TABLE shops (shop text PRIMARY KEY, city text);
        -- Sales refer to shops; the reference is not enforced.
        CREATE TABLE sales (shop text NOT NULL, amount numeric(9,2), note text) WITH (partitions = 2);
        """);
    Files.writeString(
        input.resolveSibling("views.sql"),
        """
        CREATE MATERIALIZED VIEW by_city AS
          SELECT city, sum(amount) AS total, avg(amount) AS mean, count(note) AS note_count FROM sales JOIN shops USING (shop) GROUP BY city;
        CREATE MATERIALIZED VIEW large_sales AS SELECT * FROM sales WHERE amount > 10;
        CREATE MATERIALIZED VIEW large_cities AS SELECT city, total FROM by_city WHERE total > 10;
        """);
    Files.writeString(input.resolve("00000000.shops.csv"), "a,Oslo\nb,Bergen\nc,\n");
    for (int step = 1; step <= 30; step++) {
      Files.writeString(
          input.resolve("%08d.sales.csv".formatted(2 * step)),
          "a,%d.25,\"two\nlines\"\nb,1.10,\nc,,\"\"\n".formatted(step));
    }
    Files.writeString(
        input.resolve("00000021.sql"), "UPDATE shops SET city = 'Oslo' WHERE shop = 'b'");
    Files.writeString(input.resolve("00000031.sql"), "INSERT INTO sales VALUES ('c', 99, 'x;y')");
    Report report =
        new Benchmark(
                BenchmarkOptions.parse(
                    "--workload=" + input.getParent(),
                    "--workers=2",
                    "--coordinators=1",
                    "--frontends=1",
                    "--rate=30",
                    "--read-rate=20",
                    "--samples=8"),
                System.out::println)
            .run((_, _, _) -> {});
    assertEquals(List.of(), report.wrongAnswers());
    assertEquals(3, report.checks().checkedCounts().get(Sample.Kind.FINAL));
  }

  private static Report runBenchmark(String... arguments) throws Exception {
    String[] all =
        Stream.concat(
                Stream.of(
                    "--rate=2000", "--read-rate=40", "--frontends=1", "--samples=20", "--seed=1"),
                Stream.of(arguments))
            .toArray(String[]::new);
    Report report =
        new Benchmark(BenchmarkOptions.parse(all), System.out::println).run((_, _, _) -> {});
    assertEquals(List.of(), report.wrongAnswers());
    assertEquals(Map.of(), report.checks().uncheckedCounts());
    assertEquals(
        report.settings().viewCount(), report.checks().checkedCounts().get(Sample.Kind.FINAL));
    assertEquals(
        List.of(),
        report.getAllCriteria().stream()
            .filter(criterion -> !criterion.isPerformance() && !criterion.isMet())
            .toList(),
        report.clientErrors()::toString);
    return report;
  }
}
