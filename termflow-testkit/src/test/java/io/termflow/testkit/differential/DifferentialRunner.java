package io.termflow.testkit.differential;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.Directories;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The entry point of bin/termflow-differential. */
public final class DifferentialRunner {
  interface Command {
    void runChecks(PostgresServer server, Report report) throws IOException;
  }

  private DifferentialRunner() {}

  /**
   * The arguments are the first seed, the number of seeds and, optionally, --cluster or
   * --pipelines.
   */
  public static void main(String[] arguments) throws Exception {
    long firstSeed = Long.parseLong(arguments[0]);
    int seedCount = Integer.parseInt(arguments[1]);
    runCommand(
        (server, report) -> {
          List<String> options = List.of(arguments);
          if (options.contains("--cluster")) {
            runSeedsOnCluster(server, firstSeed, seedCount, report);
          } else {
            runSeeds(
                options.contains("--pipelines") ? PipelineScenario::new : RandomSchemaScenario::new,
                server,
                firstSeed,
                seedCount,
                report);
          }
        });
  }

  static void runSeedsOnCluster(PostgresServer server, long firstSeed, int seedCount, Report report)
      throws IOException {
    Path directory = Files.createTempDirectory("termflow-differential");
    ClusterLayout layout =
        ClusterLayout.create(new ClusterSize(3, 3, 1, 1, 1), Ports.findFreeRange(1), false);
    try {
      LocalCluster.start(directory, layout);
      for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
        DifferentialRun.runSeed(
            seed,
            RandomSchemaScenario::new,
            server,
            zone -> new ClusterDatabase(layout.getSqlAddresses(), zone),
            report);
      }
    } finally {
      if (LocalCluster.exists(directory)) {
        LocalCluster.open(directory).killAll();
      }
    }
    // A failure keeps the directory, with the logs of the nodes.
    Directories.deleteTree(directory);
  }

  static void runSeeds(
      Function<Choices, Scenario> scenarios,
      PostgresServer server,
      long firstSeed,
      int seedCount,
      Report report) {
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    IntStream.range(0, seedCount)
        .parallel()
        .forEach(
            _ ->
                DifferentialRun.runSeed(
                    nextSeed.getAndIncrement(),
                    scenarios,
                    server,
                    zone -> new InProcessDatabase(zone, /* comparesRules= */ true),
                    report));
  }

  /** Prints the report of {@code command}, and exits with status 1 if it found a defect. */
  static void runCommand(Command command) throws IOException {
    if (!PostgresServer.isInstalled()) {
      System.err.println(PostgresServer.MISSING_MESSAGE);
      System.exit(2);
    }
    Report report = new Report();
    // An interrupted run also prints its report.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> System.out.print(report.formatReport())));
    try (PostgresServer server = new PostgresServer()) {
      command.runChecks(server, report);
    }
    System.exit(report.hasDefects() ? 1 : 0);
  }
}
