package io.termflow.testkit.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The entry point of bin/termflow-audit. See docs/reference/guarantees.md. */
@Command(
    name = "termflow-audit",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    description =
        "Records what clients send and receive, and checks it against the promises P1 to P6.")
public final class AuditCommand {
  /** The options of the workload. */
  static final class WorkloadOptions {
    @Option(names = "--history", description = "The file to write (default: ${DEFAULT-VALUE}).")
    Path historyFile = Path.of("history.gz");

    @Option(
        names = "--seconds",
        description = "The duration of the load (default: ${DEFAULT-VALUE}).")
    int seconds = 120;

    @Option(names = "--rate", description = "Rows per second (default: ${DEFAULT-VALUE}).")
    int rowsPerSecond = 2000;

    @Option(
        names = "--copies",
        description = "Views per query; there are 6 queries (default: ${DEFAULT-VALUE}).")
    int copyCount = 1;

    @Option(
        names = "--read-interval",
        description =
            "Milliseconds between the reads of one view on one frontend (default: ${DEFAULT-VALUE}).")
    int readIntervalMillis = 150;

    @Option(
        names = "--seed",
        description = "The seed of the writes and faults (default: ${DEFAULT-VALUE}).")
    long seed = 1;

    @Option(
        names = "--skip-changes",
        description =
            "Omits the subscriber and the view on a view. A subscription does not survive the loss of every checkpoint copy.")
    boolean skipsChanges;

    Workload.Options toOptions() throws IOException {
      if (IntStream.of(seconds, rowsPerSecond, copyCount, readIntervalMillis)
          .anyMatch(value -> value <= 0)) {
        throw new IOException("--seconds, --rate, --copies and --read-interval must be positive");
      }
      return new Workload.Options(
          seed, seconds, rowsPerSecond, copyCount, readIntervalMillis, !skipsChanges);
    }
  }

  private AuditCommand() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new AuditCommand())
            .setExecutionExceptionHandler(
                (failure, _, _) -> {
                  if (!(failure instanceof IOException || failure instanceof SQLException)) {
                    throw failure;
                  }
                  System.err.println("termflow: " + failure);
                  return 1;
                })
            .execute(arguments));
  }

  @Command(
      name = "record",
      description =
          "Runs the workload on a running cluster. It replaces the tables termflow_audit_*. The password is taken from PGPASSWORD.")
  int recordHistory(
      @Mixin WorkloadOptions options,
      @Option(
              names = "--frontends",
              required = true,
              split = ",",
              paramLabel = "HOST:PORT",
              description = "The SQL addresses, in the order of the frontends' node ids.")
          List<String> addresses,
      @Option(
              names = "--property",
              paramLabel = "NAME=VALUE",
              description = "A pgJDBC connection property, such as user or sslmode.")
          @Nullable Map<String, String> extraProperties)
      throws Exception {
    Map<String, String> properties =
        new HashMap<>(extraProperties == null ? Map.of() : extraProperties);
    Optional.ofNullable(System.getenv("PGPASSWORD"))
        .ifPresent(password -> properties.putIfAbsent("password", password));
    try (var history = new HistoryFile(options.historyFile)) {
      var workload =
          new Workload(new Client.Target(addresses, properties), history, options.toOptions());
      workload.createSchema();
      System.out.println("The load runs from " + Instant.now() + " for " + options.seconds + " s.");
      workload.runClients(() -> Client.sleepMillis(options.seconds * 1000L));
    }
    return 0;
  }

  @Command(name = "check", description = "Checks a history. Exits with 1 after a violation.")
  int checkHistory(
      @Parameters(paramLabel = "HISTORY") Path historyFile,
      @Option(
              names = "--faults",
              paramLabel = "FILE",
              description =
                  "The injected faults, one per line: START END KIND TARGET,... with Unix seconds, and node or host ids.")
          @Nullable Path faultFile)
      throws IOException {
    List<Event> events = HistoryFile.readEvents(historyFile);
    if (faultFile != null) {
      events.addAll(FaultTimeline.readFaults(faultFile));
    }
    Report report = new History(events).checkPromises();
    System.out.println(report);
    return report.getBrokenRules().isEmpty() ? 0 : 1;
  }

  @Command(
      name = "local",
      description =
          "Starts a replicated cluster on this machine, records a history under random faults, and checks it.")
  int auditLocalCluster(
      @Mixin WorkloadOptions options,
      @Option(
              names = "--data-dir",
              required = true,
              description = "A directory that does not exist yet. The nodes' logs remain in it.")
          Path directory,
      @Option(
              names = "--port",
              defaultValue = "4566",
              description = "The first of two SQL ports (default: ${DEFAULT-VALUE}).")
          int port)
      throws Exception {
    recordLocalHistory(directory, port, options.historyFile, options.toOptions());
    return checkHistory(options.historyFile, null);
  }

  static void recordLocalHistory(
      Path directory, int port, Path historyFile, Workload.Options options) throws Exception {
    try (var cluster = new LocalFaults(directory, port, options.seed());
        var history = new HistoryFile(historyFile)) {
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  () -> {
                    try {
                      cluster.close();
                    } catch (IOException failure) {
                      throw new UncheckedIOException(failure);
                    }
                  }));
      Client.Target target = cluster.startCluster();
      var workload = new Workload(target, history, options);
      workload.createSchema();
      workload.runClients(() -> cluster.injectFaults(target, history, options.seconds()));
    }
  }
}
