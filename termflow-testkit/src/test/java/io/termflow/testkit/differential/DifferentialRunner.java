package io.termflow.testkit.differential;

import java.io.IOException;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/** The entry point of bin/termflow-differential. */
public final class DifferentialRunner {
  private DifferentialRunner() {}

  /** The arguments are the first seed and the number of seeds. */
  public static void main(String[] arguments) throws Exception {
    runCommand(
        (server, report) ->
            runSeeds(server, Long.parseLong(arguments[0]), Integer.parseInt(arguments[1]), report));
  }

  static void runSeeds(PostgresServer server, long firstSeed, int seedCount, Report report) {
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .forEach(seed -> DifferentialRun.runSeed(seed, server, InProcessDatabase::new, report));
  }

  /** Prints the report of {@code command}, and exits with status 1 if it found a defect. */
  static void runCommand(BiConsumer<PostgresServer, Report> command) throws IOException {
    if (!PostgresServer.isInstalled()) {
      System.err.println(PostgresServer.MISSING_MESSAGE);
      System.exit(2);
    }
    Report report = new Report();
    try (PostgresServer server = new PostgresServer()) {
      command.accept(server, report);
    } finally {
      System.out.print(report.formatReport());
    }
    System.exit(report.hasDefects() ? 1 : 0);
  }
}
