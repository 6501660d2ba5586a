package io.termflow.peer;

import io.termflow.benchmark.workload.NexmarkGenerator;
import io.termflow.benchmark.workload.Schema;
import io.termflow.benchmark.workload.Step;
import io.termflow.benchmark.workload.WorkloadWriter;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import io.termflow.peer.events.EventFileWriter;
import io.termflow.peer.flink.FlinkCluster;
import io.termflow.peer.flink.FlinkJob;
import io.termflow.peer.flink.FlinkSettings;
import io.termflow.peer.flink.JobPlanner;
import io.termflow.peer.flink.QueryTemplates;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs each Nexmark query on Flink and then on Termflow, with the same events at the same rate. */
@Command(
    name = "nexmark",
    description =
        "Run the Nexmark queries on Flink and Termflow, and report events per CPU second. Exits with 1 on a wrong answer.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
final class NexmarkCommand implements Callable<Integer> {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofMinutes(5);

  @Option(names = "--rate", paramLabel = "R", description = "Events per second.")
  int eventsPerSecond = 200_000;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "The seconds of input per query. The first half is the warm-up.")
  int seconds = 20;

  @Mixin PeerOptions options = new PeerOptions();

  /** The measured part of one query on Flink. */
  record FlinkResult(double cpuSeconds, double elapsedSeconds, long sinkRowCount) {}

  record QueryReport(
      String query,
      long eventCount,
      FlinkResult flink,
      NexmarkOnTermflow.Result termflow,
      double loadAverage) {}

  @Override
  public Integer call() throws Exception {
    CommandException.check(
        eventsPerSecond >= 5000 && eventsPerSecond <= 1_000_000 && seconds >= 2,
        "--rate must be from 5000 to 1000000, and --seconds at least 2");
    Schema schema = Schema.read(WorkloadWriter.getSqlDirectory("nexmark"), options.viewPattern, 1);
    Path directory = options.createTemporaryDirectory();
    var source = new NexmarkGenerator(options.seed, eventsPerSecond, seconds);
    options.printProgress("writing the events to " + directory);
    EventFileWriter.writeTables(schema, source, directory);
    var settings = new FlinkSettings(directory, false, options.overrides);
    var planner = new JobPlanner(schema, directory.toString(), seconds, settings);
    var templates = new QueryTemplates("nexmark");
    List<FlinkJob> jobs =
        schema.views().stream()
            .map(view -> planner.planJob(view.name(), List.of(templates.translateOrKeepView(view))))
            .toList();
    long warmUpNanos = TimeUnit.SECONDS.toNanos(seconds / 2);
    long eventCount =
        source.getSteps().stream()
            .filter(step -> step.scheduledNanos() >= warmUpNanos)
            .mapToLong(Step::rowCount)
            .sum();
    List<QueryReport> reports = new ArrayList<>();
    options.printProgress("starting both clusters");
    try (var flink =
            new FlinkCluster(settings, FlinkCluster.Size.fitJobs(jobs, 1, options.heapMib));
        var termflow = new NexmarkOnTermflow(schema, source, directory)) {
      flink.start();
      System.out.println(
          "Events per CPU second; the second ratio includes Termflow's CSV parsing and log");
      System.out.printf(
          Locale.ROOT,
          "%-6s %11s %11s %7s %7s %11s %11s %6s %6s  %s%n",
          "Query",
          "Flink",
          "Termflow",
          "Ratio",
          "Ratio",
          "Sink rows",
          "View rows",
          "Resets",
          "Load",
          "Answer");
      for (int index = 0; index < jobs.size(); index++) {
        Schema.View view = schema.views().get(index);
        var report =
            new QueryReport(
                view.name(),
                eventCount,
                measureJob(flink, jobs.get(index), warmUpNanos),
                termflow.measureView(view, warmUpNanos),
                ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
        printRow(report);
        reports.add(report);
        options.writeReport(reports);
      }
    }
    return reports.stream().allMatch(report -> report.termflow().difference() == null) ? 0 : 1;
  }

  private FlinkResult measureJob(FlinkCluster cluster, FlinkJob job, long warmUpNanos) {
    Instant submitTime = Instant.now();
    job.counters().setClockNanos(0);
    cluster.submitJobs(List.of(job));
    releaseInput(cluster, job, 0, warmUpNanos);
    long startNanos = System.nanoTime();
    double startCpuSeconds = cluster.getCpuSeconds();
    releaseInput(cluster, job, warmUpNanos, TimeUnit.SECONDS.toNanos(seconds));
    var result =
        new FlinkResult(
            cluster.getCpuSeconds() - startCpuSeconds,
            (System.nanoTime() - startNanos) / 1e9,
            job.getSinkRowCounts().values().iterator().next());
    CommandException.check(
        cluster.readLog().findRestarts(submitTime, Instant.now()).isEmpty(),
        "Flink restarted "
            + job.graph().getName()
            + "; run with --keep-logs and see jobmanager.log");
    cluster.cancelJob(job);
    return result;
  }

  /** Releases a range of the input in real time, and waits for a checkpoint that contains it. */
  private static void releaseInput(
      FlinkCluster cluster, FlinkJob job, long firstNanos, long lastNanos) {
    try (var _ = new InputClock(job.counters(), firstNanos, lastNanos, Duration.ZERO)) {
      CommandException.check(
          Waiting.waitUntil(
              CATCH_UP_TIMEOUT.plusNanos(lastNanos),
              Duration.ofMillis(20),
              () -> job.getPositionNanos() >= lastNanos),
          "Flink did not finish " + job.graph().getName());
    }
    cluster.awaitCheckpoints(List.of(job));
  }

  private static void printRow(QueryReport report) {
    double flinkSeconds = report.flink().cpuSeconds();
    NexmarkOnTermflow.Result termflow = report.termflow();
    System.out.printf(
        Locale.ROOT,
        "%-6s %,11.0f %,11.0f %7.1f %7.1f %,11d %,11d %6d %6.0f  %s%n",
        report.query(),
        report.eventCount() / flinkSeconds,
        report.eventCount() / termflow.viewCpuSeconds(),
        flinkSeconds / termflow.viewCpuSeconds(),
        flinkSeconds / (termflow.viewCpuSeconds() + termflow.ingestCpuSeconds()),
        report.flink().sinkRowCount(),
        termflow.rowCount(),
        termflow.resetCount(),
        report.loadAverage(),
        termflow.difference() == null ? "correct" : "WRONG: " + termflow.difference());
  }
}
