package io.termflow.benchmark;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.benchmark.client.SystemTables;
import io.termflow.benchmark.client.SystemTables.ViewStatus;
import io.termflow.benchmark.history.LoadClock;
import io.termflow.benchmark.report.Report;
import io.termflow.benchmark.report.ReportWriter;
import io.termflow.cli.command.Commands;
import io.termflow.cli.node.NodeJvm;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The entry point of {@code bin/termflow demo}: a small benchmark run with a kill and a freeze,
 * shown as it happens.
 */
@Command(
    name = "termflow demo",
    description =
        "Start a small cluster with freight views under load, show them live, kill a worker, freeze another, verify the results and clean up.",
    version = Commands.VERSION,
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
public final class DemoCommand implements Callable<Integer> {
  private static final String LIVE_QUERY =
      "SELECT status, shipment_count FROM current_status_r0 ORDER BY shipment_count DESC, status LIMIT 3";

  @Option(names = "--seconds", paramLabel = "S", description = "The duration of the load.")
  int seconds = 36;

  @Option(names = "--workers", paramLabel = "N", description = "The number of workers.")
  int workerCount = 6;

  @Option(names = "--rate", paramLabel = "R", description = "Events per second.")
  int eventsPerSecond = 4_000;

  public static void main(String[] arguments) {
    System.exit(Commands.execute(new DemoCommand(), arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    System.setProperty(NodeJvm.SHORT_RUN_PROPERTY, "true");
    BenchmarkOptions options =
        BenchmarkOptions.parse(
            "--workers=" + workerCount,
            "--rate=" + eventsPerSecond,
            "--seconds=" + seconds,
            "--scenario=kill,freeze",
            "--coordinators=1",
            "--frontends=1",
            "--read-rate=40",
            "--samples=10",
            "--views=.*_r0|geofence_all0");
    Report report =
        new Benchmark(options, line -> System.out.println("==> " + line))
            .run(DemoCommand::showViews);
    report.faults().forEach(DemoCommand::printFault);
    System.out.println();
    ReportWriter.printAnswers(report, System.out);
    System.out.println("The cluster is stopped, and its data is deleted.");
    return report.wrongAnswerCount() == 0 ? 0 : 1;
  }

  private static void showViews(List<Address> frontends, LoadClock clock, long endNanos) {
    System.out.printf(
        "%nEach second shows one character per view (. committed, R new term, - no commit), and the result of%n  %s%n%n",
        LIVE_QUERY);
    try (var tables = new SystemTables(frontends);
        var client = new SqlClient(frontends, 0)) {
      Map<String, ViewStatus> previous = tables.getViews();
      for (long second = 1; second * 1_000_000_000 <= endNanos; second++) {
        clock.sleepUntil(second * 1_000_000_000);
        Map<String, ViewStatus> current = tables.getViews();
        var marks = new StringBuilder();
        for (ViewStatus view : current.values()) {
          ViewStatus before = previous.getOrDefault(view.name(), view);
          marks.append(
              view.term() > before.term() ? 'R' : view.epoch() > before.epoch() ? '.' : '-');
        }
        System.out.printf(
            "%4d s  %s  %s%n",
            second,
            marks,
            String.join(
                ", ",
                client.queryRows(LIVE_QUERY, row -> row.getString(1) + " " + row.getLong(2))));
        previous = current;
      }
    }
    System.out.println();
  }

  private static void printFault(Report.FaultSummary fault) {
    System.out.printf(
        "%nFault: %s%n  %-24s %-8s %-16s %s%n",
        String.join("; ", fault.actions()), "VIEW", "TERM", "RESET TOOK", "WORST STALENESS");
    for (Report.AffectedView view : fault.affectedViews()) {
      System.out.printf(
          Locale.ROOT,
          "  %-24s %-8s %-16s %.2f s%n",
          view.view(),
          view.termBefore() + " -> " + view.termAfter(),
          String.format(Locale.ROOT, "%.2f s", view.resetSeconds()),
          view.maxStalenessSeconds());
    }
    System.out.printf(
        Locale.ROOT,
        "The other %d views each committed at least %d epochs meanwhile, with at most %.2f s of extra staleness.%n",
        fault.unaffectedViewCount(),
        fault.unaffectedMinCommitCount(),
        fault.unaffectedExtraMaxSeconds());
    fault.criteria().stream()
        .filter(criterion -> !criterion.isPerformance())
        .forEach(
            criterion ->
                System.out.printf(
                    Locale.ROOT, "%s: %.0f%n", criterion.name().substring(3), criterion.value()));
  }
}
