package io.termflow.benchmark;

import io.termflow.benchmark.client.SystemTables;
import io.termflow.benchmark.client.SystemTables.ViewStatus;
import io.termflow.benchmark.fault.Criterion;
import io.termflow.benchmark.history.LoadClock;
import io.termflow.benchmark.report.Report;
import io.termflow.benchmark.report.ReportWriter;
import io.termflow.cli.command.Commands;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The entry point of {@code bin/termflow-bench}. */
@Command(
    name = "termflow-bench",
    description =
        "Start a cluster, run a load with faults, check the answers and print the figures. Exits with 1 on a wrong answer.",
    version = Commands.VERSION,
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    abbreviateSynopsis = true,
    usageHelpWidth = 100,
    subcommands = {ReadsCommand.class, ScreensCommand.class})
public final class BenchmarkCommand implements Callable<Integer> {
  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(10);

  @Mixin BenchmarkOptions options = new BenchmarkOptions();

  private final long startNanos = System.nanoTime();

  public static void main(String[] arguments) {
    System.exit(Commands.execute(new BenchmarkCommand(), arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    var benchmark = new Benchmark(options, this::printProgress);
    if (options.loadMachineIndex > 0) {
      benchmark.sendEvents();
      return 0;
    }
    Report report = benchmark.run(this::printStatus);
    ReportWriter.printTable(report, System.out);
    if (options.reportFile != null) {
      Files.writeString(options.reportFile, ReportWriter.formatJson(report));
    }
    if (report.wrongAnswerCount() > 0) {
      return 1;
    }
    return options.requiresTargets && !report.getAllCriteria().stream().allMatch(Criterion::isMet)
        ? 3
        : 0;
  }

  private void printProgress(String line) {
    System.err.printf(Locale.ROOT, "[%6.1f s] %s%n", (System.nanoTime() - startNanos) / 1e9, line);
  }

  private void printStatus(List<Address> frontends, LoadClock clock, long endNanos) {
    try (var tables = new SystemTables(frontends)) {
      for (long nanos = STATUS_INTERVAL.toNanos();
          nanos < endNanos;
          nanos += STATUS_INTERVAL.toNanos()) {
        clock.sleepUntil(nanos);
        List<ViewStatus> views =
            tables.getViews().values().stream()
                .sorted(Comparator.comparingLong(ViewStatus::stalenessMillis))
                .toList();
        printProgress(
            String.format(
                Locale.ROOT,
                "load second %d: %d of %d views running, state %,d MiB, staleness_ms median %d, maximum %d (%s)",
                nanos / 1_000_000_000,
                views.stream().filter(ViewStatus::isRunning).count(),
                views.size(),
                views.stream().mapToLong(ViewStatus::stateBytes).sum() >> 20,
                views.get(views.size() / 2).stalenessMillis(),
                views.getLast().stalenessMillis(),
                views.getLast().name()));
      }
    }
  }
}
