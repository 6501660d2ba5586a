package io.termflow.benchmark;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.fault.Scenario;
import io.termflow.benchmark.workload.FreightWorkload;
import io.termflow.benchmark.workload.SqlText;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.command.CommandException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The settings of a run. */
public final class BenchmarkOptions {
  /** After this time every window of the freight views is full. */
  private static final int FULL_WARM_UP_SECONDS = 180;

  @Option(names = "--workers", paramLabel = "N", description = "The number of workers.")
  int workerCount = 8;

  @Option(names = "--rate", paramLabel = "R", description = "Events per second.")
  int eventsPerSecond = 50_000;

  @Option(
      names = "--seconds",
      paramLabel = "S",
      description = "The duration of the load, the warm-up included.")
  int seconds = 60;

  @Option(
      names = "--warm-up",
      paramLabel = "S",
      description =
          "Seconds before measurement and faults begin. Default: 180 in a run of 240 s or more, otherwise a third of the run.")
  @Nullable Integer warmUpSeconds;

  @Option(
      names = {"--kills", "--faults"},
      paramLabel = "K",
      description = "The number of faults, spread over the run. Default: one per --scenario.")
  @Nullable Integer faultCount;

  @Option(
      names = "--scenario",
      split = ",",
      paramLabel = "NAME",
      description = "The kinds of fault, used in turn: ${COMPLETION-CANDIDATES}. Default: kill.")
  @Nullable List<Scenario> scenarios;

  @Option(
      names = "--stall-seconds",
      paramLabel = "S",
      description = "The duration of a stall or slow fault.")
  int stallSeconds = 60;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
  @Nullable Path reportFile;

  @Option(
      names = "--series",
      paramLabel = "FILE",
      description = "Write the staleness of every read as CSV.")
  @Nullable Path seriesFile;

  @Option(
      names = "--built-in",
      paramLabel = "NAME",
      description = "The views whose events the run generates: ${COMPLETION-CANDIDATES}.")
  FreightWorkload builtInWorkload = FreightWorkload.FREIGHT;

  @Option(
      names = "--workload",
      paramLabel = "DIRECTORY",
      description =
          "Run this directory's schema.sql, views.sql and input/ instead of a built-in workload.")
  @Nullable Path workloadDirectory;

  @Option(
      names = "--views",
      paramLabel = "REGEX",
      description = "Create only the views whose whole name matches.")
  Pattern viewPattern = Pattern.compile(".*");

  @Option(
      names = "--view-stride",
      paramLabel = "N",
      description = "Create only every Nth of those views.")
  int viewStride = 1;

  @Option(
      names = "--view-copies",
      paramLabel = "N",
      description = "Create each of those views N times.")
  int viewCopyCount = 1;

  @Option(
      names = "--parallelism",
      paramLabel = "REGEX=N",
      description =
          "Set the parallelism of the views whose whole name matches; the last match applies.")
  Map<Pattern, Integer> parallelisms = new LinkedHashMap<>();

  @Option(
      names = "--freshness",
      paramLabel = "INTERVAL",
      description = "Set the freshness option of every view, such as '1 second'.")
  @Nullable String freshness;

  @Option(
      names = "--seed",
      paramLabel = "N",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Selects the events, keys and failed nodes. Default: random.")
  long seed = ThreadLocalRandom.current().nextLong(1, 1_000_000);

  @Option(
      names = "--read-rate",
      paramLabel = "R",
      description = "Reads per second; every view is read at least once per second.")
  int readsPerSecond = 5_000;

  @Option(
      names = "--readers",
      paramLabel = "N",
      description = "Connections that read. Default: one per 100 reads per second, at least 4.")
  @Nullable Integer readerCount;

  @Option(
      names = "--writers",
      paramLabel = "N",
      description = "Connections that write, per event table. Default: 4 to 16, by rate.")
  @Nullable Integer writerCount;

  @Option(
      names = "--hosts",
      paramLabel = "N",
      description = "The number of failure domains. Default: one per worker, at most 25.")
  @Nullable Integer hostCount;

  @Option(names = "--coordinators", paramLabel = "N", description = "The number of coordinators.")
  int coordinatorCount = 3;

  @Option(
      names = {"--log-servers", "--replicas"},
      paramLabel = "N",
      description =
          "The number of log servers. Default: 3 for a log or coordinator scenario, otherwise 1.")
  @Nullable Integer logServerCount;

  @Option(names = "--frontends", paramLabel = "N", description = "The number of frontends.")
  int frontendCount = 2;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The SQL port of the first frontend. Default: a free one.")
  @Nullable Integer port;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description =
          "The partitions of each event table that has no options. Default: the engine's.")
  @Nullable Integer partitionCount;

  @Option(
      names = "--retention",
      paramLabel = "INTERVAL",
      description = "The retention of each event table that has no options, or unlimited.")
  String retention = "1 minute";

  @Option(
      names = "--cluster",
      paramLabel = "DIRECTORY",
      description = "Use the running cluster with this --data-dir instead of starting one.")
  @Nullable Path clusterDirectory;

  @Option(
      names = "--connect",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Use the running cluster with these frontends. Faults need --fault-file.")
  @Nullable List<Address> frontends;

  @Option(
      names = "--fault-file",
      paramLabel = "FILE",
      description =
          "Probe all views after the warm-up, and report the faults that you cause and append to this file during the run.")
  @Nullable Path faultFile;

  @Option(
      names = "--load-machines",
      paramLabel = "N",
      description =
          "With --connect: the number of machines that run this command. If there are several, machine 0 reads and checks, and the others write the events.")
  int loadMachineCount = 1;

  @Option(
      names = "--load-machine-index",
      paramLabel = "I",
      description = "This machine's index among --load-machines, from 0.")
  int loadMachineIndex;

  @Option(
      names = "--temporary-dir",
      paramLabel = "DIRECTORY",
      description = "The parent of the run's temporary directory.")
  Path temporaryParent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep-logs", description = "Keep the nodes' logs after a successful run too.")
  boolean keepsLogs;

  @Option(
      names = "--samples",
      paramLabel = "N",
      description =
          "Random epochs to check, besides the first after each reset and the last of each view.")
  int sampleCount = 60;

  @Option(
      names = "--check-seconds",
      paramLabel = "S",
      description = "The time limit for checking last and random epochs.")
  int checkSeconds = 900;

  @Option(
      names = "--check-rows",
      paramLabel = "N",
      description =
          "Check only epochs within the first N input rows, which need about 25 bytes of disk each.")
  long checkRowCount = 1_500_000_000L;

  @Option(
      names = "--no-monitoring",
      description = "Do not scrape the metrics or poll the dashboard's data during the load.")
  boolean skipsMonitoring;

  @Option(names = "--require-targets", description = "Exit with 3 if a criterion is missed.")
  boolean requiresTargets;

  /** Parses command-line arguments. */
  public static BenchmarkOptions parse(String... arguments) {
    return CommandLine.populateCommand(new BenchmarkOptions(), arguments);
  }

  void validate() {
    Map<String, Integer> positive =
        new TreeMap<>(
            Map.of(
                "--rate",
                eventsPerSecond,
                "--seconds",
                seconds,
                "--view-stride",
                viewStride,
                "--view-copies",
                viewCopyCount,
                "--load-machines",
                loadMachineCount,
                "--readers",
                getReaderCount(),
                "--writers",
                getWriterCount()));
    positive.forEach(
        (name, value) ->
            CommandException.check(value > 0, name + " is " + value + "; it must be at least 1"));
    CommandException.check(
        getFaultCount() >= 0, "--kills is " + getFaultCount() + "; it must be at least 0");
    CommandException.check(
        warmUpSeconds == null || (warmUpSeconds >= 0 && warmUpSeconds < seconds),
        "--warm-up is "
            + warmUpSeconds
            + "; it must be at least 0 and less than --seconds, which includes it");
    CommandException.check(
        workloadDirectory == null || builtInWorkload == FreightWorkload.FREIGHT,
        "--workload and --built-in exclude each other");
    CommandException.check(
        frontends == null || clusterDirectory == null,
        "--connect and --cluster exclude each other");
    CommandException.check(
        frontends != null || loadMachineCount == 1, "--load-machines needs --connect");
    CommandException.check(
        getFaultCount() == 0 || (frontends == null && faultFile == null),
        "--kills and --scenario exclude --connect and --fault-file; cause the faults yourself, and list them in --fault-file");
    CommandException.check(
        faultFile == null || Files.isReadable(faultFile),
        "--fault-file " + faultFile + " is not readable; create it empty");
    CommandException.check(
        getScenarios().stream().allMatch(Scenario::isInjectable),
        "--scenario is "
            + getScenarios()
            + "; loss, leader-loss, degraded and planned are only for --fault-file");
    CommandException.check(
        loadMachineIndex >= 0 && loadMachineIndex < loadMachineCount,
        "--load-machine-index is "
            + loadMachineIndex
            + "; it must be at least 0 and less than --load-machines");
    CommandException.check(
        getWriterCount() <= LoadDriver.MAX_WRITER_COUNT,
        "--writers is " + getWriterCount() + "; it must be at most " + LoadDriver.MAX_WRITER_COUNT);
    for (Path file : Arrays.asList(reportFile, seriesFile)) {
      CommandException.check(
          file == null || Files.isDirectory(requireNonNull(file.toAbsolutePath().getParent())),
          "the directory of " + file + " does not exist; create it first");
    }
  }

  List<Scenario> getScenarios() {
    return scenarios == null ? List.of(Scenario.KILL) : scenarios;
  }

  int getFaultCount() {
    return faultCount != null ? faultCount : scenarios == null ? 0 : scenarios.size();
  }

  /** Returns the options that determine the writes and their division between the load machines. */
  String formatWriteSettings() {
    return String.format(
        Locale.ROOT,
        "--built-in %s --seed %d --rate %d --seconds %d --warm-up %.0f --writers %d --load-machines %d",
        builtInWorkload,
        seed,
        eventsPerSecond,
        seconds,
        getWarmUpSeconds(seconds),
        getWriterCount(),
        loadMachineCount);
  }

  int getReaderCount() {
    return readerCount != null ? readerCount : Math.max(4, readsPerSecond / 100);
  }

  int getWriterCount() {
    return writerCount != null ? writerCount : Math.clamp(eventsPerSecond / 125_000, 4, 16);
  }

  /**
   * Returns the warm-up of a load that lasts {@code loadSeconds}, which is less than --seconds if
   * the input ends first.
   */
  double getWarmUpSeconds(double loadSeconds) {
    return warmUpSeconds != null && warmUpSeconds < loadSeconds
        ? warmUpSeconds
        : loadSeconds >= 240 ? FULL_WARM_UP_SECONDS : loadSeconds / 3;
  }

  ClusterLayout createLayout() {
    boolean needsReplicas = getScenarios().stream().anyMatch(Scenario::needsReplicas);
    var size =
        new ClusterSize(
            workerCount,
            hostCount != null ? hostCount : Math.min(workerCount, 25),
            coordinatorCount,
            logServerCount != null ? logServerCount : needsReplicas ? 3 : 1,
            frontendCount);
    return ClusterLayout.create(
        size,
        port != null ? port : Ports.findFreeRange(frontendCount),
        getScenarios().contains(Scenario.STORM)
            || getScenarios().contains(Scenario.STALL)
            || getScenarios().contains(Scenario.CATCH_UP));
  }

  /** Fails unless {@code layout} can survive every scenario. */
  void checkScenarios(ClusterLayout layout) {
    for (Scenario scenario : getFaultCount() == 0 ? List.<Scenario>of() : getScenarios()) {
      Role role =
          switch (scenario) {
            case COORDINATOR_KILL, COORDINATOR_FREEZE -> Role.COORDINATOR;
            case LOG_KILL, LOG_FREEZE -> Role.LOG;
            case KILL,
                FREEZE,
                STORM,
                OVERLAP,
                STALL,
                CATCH_UP,
                SLOW,
                LOSS,
                LEADER_LOSS,
                DEGRADED,
                PLANNED ->
                Role.WORKER;
          };
      int nodeCount = layout.getNodes(role).size();
      CommandException.check(
          nodeCount >= 3,
          "scenario "
              + scenario
              + " needs at least 3 nodes of role "
              + role.name().toLowerCase(Locale.ROOT)
              + ", but the cluster has "
              + nodeCount);
    }
  }

  /** Returns the WITH clause for an event table that has none. */
  String formatTableOptions() {
    var options = new StringJoiner(", ", "WITH (", ")").setEmptyValue("");
    if (partitionCount != null) {
      options.add("partitions = " + partitionCount);
    }
    if (!retention.equals("unlimited")) {
      options.add("retention = " + SqlText.quoteLiteral(retention));
    }
    return options.toString();
  }
}
