package io.termflow.peer;

import io.termflow.benchmark.Benchmark;
import io.termflow.benchmark.workload.FreightGenerator;
import io.termflow.benchmark.workload.Schema;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import io.termflow.peer.events.Counters;
import io.termflow.peer.events.EventFileWriter;
import io.termflow.peer.flink.FlinkCluster;
import io.termflow.peer.flink.FlinkJob;
import io.termflow.peer.flink.FlinkQuery;
import io.termflow.peer.flink.FlinkSettings;
import io.termflow.peer.flink.JobManagerLog;
import io.termflow.peer.flink.JobPlanner;
import io.termflow.peer.flink.QueryTemplates;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the freight workload on Flink. */
@Command(
    name = "flink",
    description = "Run the freight workload on Flink, and report its CPU use and recovery time.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false)
final class FreightCommand implements Callable<Integer> {
  private static final int SECONDS_PER_KILL = 15;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  @Option(
      names = "--layout",
      paramLabel = "LAYOUT",
      description = "job-per-view, or shared: one job with shared sources.")
  String layout = "job-per-view";

  @Option(names = "--rate", paramLabel = "R", description = "Events per second.")
  int eventsPerSecond = 50_000;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "The seconds of input. The first third is the warm-up.")
  int seconds = 90;

  @Option(
      names = "--ramp",
      paramLabel = "S",
      description = "The first seconds, in which the input advances at a tenth of its speed.")
  int rampSeconds = 20;

  @Option(
      names = "--view-stride",
      paramLabel = "N",
      description = "Run only every Nth of the matching views.")
  int viewStride = 1;

  @Option(
      names = "--kills",
      paramLabel = "K",
      description =
          "TaskManagers to kill, 15 s apart, after the CPU measurement. Selects the settings for fast recovery.")
  int killCount;

  @Option(
      names = "--task-managers",
      paramLabel = "N",
      description = "TaskManager processes. Default: 1, or 8 with --kills.")
  @Nullable Integer taskManagerCount;

  @Mixin PeerOptions options = new PeerOptions();

  /** The state of the cluster at one time, with each job's position in seconds of input. */
  private record Sample(Instant time, double cpuSeconds, Map<String, Double> positions) {}

  @Override
  public Integer call() throws Exception {
    int processCount = taskManagerCount != null ? taskManagerCount : killCount > 0 ? 8 : 1;
    CommandException.check(
        layout.matches("job-per-view|shared"),
        "--layout is " + layout + "; it must be job-per-view or shared");
    CommandException.check(
        eventsPerSecond >= 4000
            && seconds >= 3
            && viewStride >= 1
            && killCount >= 0
            && rampSeconds >= 0,
        "--rate must be at least 4000, --seconds 3, --view-stride 1, and --kills and --ramp 0");
    CommandException.check(
        processCount >= (killCount > 0 ? 2 : 1),
        "--task-managers is " + processCount + "; it must be at least 1, or 2 with --kills");
    Schema schema = Schema.read(Benchmark.getFreightDirectory(), options.viewPattern, viewStride);
    Path directory = options.createTemporaryDirectory();
    int inputSeconds = seconds + killCount * SECONDS_PER_KILL;
    options.printProgress("writing " + inputSeconds + " s of events to " + directory);
    EventFileWriter.writeTables(
        schema, new FreightGenerator(options.seed, eventsPerSecond, inputSeconds), directory);

    options.printProgress("planning " + schema.views().size() + " views");
    var settings = new FlinkSettings(directory, killCount > 0, options.overrides);
    List<FlinkJob> jobs =
        planJobs(schema, new JobPlanner(schema, directory.toString(), inputSeconds, settings));
    try (var cluster =
        new FlinkCluster(
            settings, FlinkCluster.Size.fitJobs(jobs, processCount, options.heapMib))) {
      options.printProgress("starting Flink");
      cluster.start();
      cluster.submitJobs(jobs);
      FreightReport report =
          runLoad(
              cluster,
              jobs,
              inputSeconds,
              new FreightReport.Settings(
                  layout,
                  options.seed,
                  schema.views().size(),
                  eventsPerSecond,
                  seconds,
                  seconds / 3,
                  processCount,
                  jobs.stream().mapToInt(FlinkJob::getTaskCount).sum(),
                  Runtime.getRuntime().availableProcessors()));
      report.printTable(System.out);
      options.writeReport(report);
      return report.unexplainedRestartCount() == 0 ? 0 : 1;
    }
  }

  private List<FlinkJob> planJobs(Schema schema, JobPlanner planner) throws IOException {
    List<FlinkQuery> queries =
        schema.views().stream().map(new QueryTemplates("freight")::translateView).toList();
    if (layout.equals("shared")) {
      return List.of(planner.planJob("shared", queries));
    }
    try (ExecutorService planners =
        Executors.newFixedThreadPool(Math.min(8, Runtime.getRuntime().availableProcessors()))) {
      return queries.stream()
          .map(
              query ->
                  CompletableFuture.supplyAsync(
                      () -> planner.planJob(query.name(), List.of(query)), planners))
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .toList();
    }
  }

  private FreightReport runLoad(
      FlinkCluster cluster, List<FlinkJob> jobs, int inputSeconds, FreightReport.Settings settings)
      throws IOException {
    Counters counters = jobs.getFirst().counters();
    try (var _ =
        new InputClock(
            counters, 0, TimeUnit.SECONDS.toNanos(inputSeconds), Duration.ofSeconds(rampSeconds))) {
      options.printProgress("warming up");
      waitForSecond(counters, settings.warmUpSeconds());
      Sample first = takeSample(cluster, jobs);
      options.printProgress("measuring");
      waitForSecond(counters, seconds);
      Sample last = takeSample(cluster, jobs);
      double loadAverage = ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage();
      Map<String, Long> sinkRowCounts = new TreeMap<>();
      jobs.forEach(job -> sinkRowCounts.putAll(job.getSinkRowCounts()));
      List<FreightReport.Kill> kills = new ArrayList<>();
      for (int kill = 0; kill < killCount; kill++) {
        waitForSecond(counters, seconds + kill * SECONDS_PER_KILL);
        // A kill later than this would find the jobs idle, at the end of the input.
        if (counters.getClockNanos()
            < TimeUnit.SECONDS.toNanos(inputSeconds - SECONDS_PER_KILL / 3)) {
          kills.add(measureKill(cluster, jobs));
          cluster.startTaskManagers();
        }
      }

      double elapsedSeconds = getSecondsBetween(first.time(), last.time());
      Map<String, Double> lagSeconds = new TreeMap<>();
      last.positions()
          .forEach((job, position) -> lagSeconds.put(job, Math.max(0, seconds - position)));
      double eventCount = (getMeanPosition(last) - getMeanPosition(first)) * eventsPerSecond;
      CommandException.check(
          eventCount > 0,
          "Flink read no events in "
              + elapsedSeconds
              + " s; run with --keep-logs and see jobmanager.log");
      double cpuSeconds = last.cpuSeconds() - first.cpuSeconds();
      int fullViewCount =
          Schema.read(Benchmark.getFreightDirectory(), Pattern.compile(".*"), 1).views().size();
      JobManagerLog log = cluster.readLog();
      return new FreightReport(
          settings,
          cpuSeconds / elapsedSeconds,
          cpuSeconds / eventCount * 1e6,
          eventCount / elapsedSeconds,
          cpuSeconds / eventCount * eventsPerSecond * fullViewCount / settings.viewCount(),
          log.countCompletions(first.time(), last.time()) / elapsedSeconds / jobs.size(),
          loadAverage,
          log.findRestarts(Instant.EPOCH, last.time()).size(),
          lagSeconds,
          sinkRowCounts,
          kills);
    }
  }

  private FreightReport.Kill measureKill(FlinkCluster cluster, List<FlinkJob> jobs) {
    options.printProgress("killing a TaskManager");
    // The random interval varies the kill's phase relative to the checkpoints.
    Instant killTime =
        cluster.killBusiestTaskManager(
            Duration.ofMillis(ThreadLocalRandom.current().nextInt(1000, 2000)));
    Waiting.sleepFor(Duration.ofMillis(20));
    cluster.awaitCheckpoints(jobs);
    JobManagerLog log = cluster.readLog();
    Map<String, Instant> restarts = log.findRestarts(killTime.minusMillis(1), Instant.now());
    int affectedViewCount = 0;
    List<Double> recoverySeconds = new ArrayList<>();
    for (FlinkJob job : jobs) {
      Instant restart = restarts.get(job.getId());
      if (restart != null) {
        affectedViewCount += job.sinkGroups().size();
        log.findFirstCompletion(job.getId(), restart)
            .ifPresent(
                completion ->
                    recoverySeconds.addAll(
                        Collections.nCopies(
                            job.sinkGroups().size(), getSecondsBetween(killTime, completion))));
      }
    }
    return new FreightReport.Kill(affectedViewCount, recoverySeconds.stream().sorted().toList());
  }

  private static Sample takeSample(FlinkCluster cluster, List<FlinkJob> jobs) {
    Map<String, Double> positions = new TreeMap<>();
    jobs.forEach(
        job ->
            positions.put(
                job.graph().getName(),
                Math.min(job.getPositionNanos(), job.counters().getClockNanos()) / 1e9));
    return new Sample(Instant.now(), cluster.getCpuSeconds(), positions);
  }

  private static double getMeanPosition(Sample sample) {
    return sample.positions().values().stream()
        .mapToDouble(Double::doubleValue)
        .average()
        .orElseThrow();
  }

  private static double getSecondsBetween(Instant start, Instant end) {
    return Duration.between(start, end).toMillis() / 1e3;
  }

  private static void waitForSecond(Counters counters, int second) {
    while (counters.getClockNanos() < TimeUnit.SECONDS.toNanos(second)) {
      Waiting.sleepFor(POLL_INTERVAL);
    }
  }
}
