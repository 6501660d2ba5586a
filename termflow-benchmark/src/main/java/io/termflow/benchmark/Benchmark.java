package io.termflow.benchmark;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.check.AnswerChecker;
import io.termflow.benchmark.client.LoadMachines;
import io.termflow.benchmark.client.ResourceMonitor;
import io.termflow.benchmark.client.SystemTables.ViewStatus;
import io.termflow.benchmark.fault.Fault;
import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.LoadClock;
import io.termflow.benchmark.history.WriteIndex;
import io.termflow.benchmark.report.Report;
import io.termflow.benchmark.report.ResetsWithoutFault;
import io.termflow.benchmark.report.RunAnalysis;
import io.termflow.benchmark.workload.FreightGenerator;
import io.termflow.benchmark.workload.InputFiles;
import io.termflow.benchmark.workload.Schema;
import io.termflow.benchmark.workload.Step;
import io.termflow.benchmark.workload.StepSource;
import io.termflow.benchmark.workload.WorkloadWriter;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.command.CommandException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One run: starts a cluster, drives the load and the faults, checks the answers and computes the
 * report.
 */
public final class Benchmark {
  /** Shows the cluster to the user, on its own thread, while the load runs. */
  public interface Observer {
    void observeLoad(List<Address> frontends, LoadClock clock, long endNanos);
  }

  /** The time that clients have to connect before the first scheduled statement. */
  private static final Duration CONNECT_TIME = Duration.ofSeconds(1);

  private final BenchmarkOptions options;
  private final Consumer<String> progress;
  private final Schema schema;
  private final StepSource source;
  private final History history;

  /**
   * Reads the workload. {@code progress} receives a line for each phase and each failure that is
   * injected.
   */
  public Benchmark(BenchmarkOptions options, Consumer<String> progress) throws IOException {
    options.validate();
    this.options = options;
    this.progress = progress;
    Path directory = options.workloadDirectory;
    schema =
        Schema.read(
                directory != null
                    ? directory.resolve("schema.sql")
                    : options.builtInWorkload.getSchemaFile(),
                directory != null
                    ? directory.resolve("views.sql")
                    : options.builtInWorkload.getViewsFile(),
                options.viewPattern,
                options.viewStride)
            .copyViews(options.viewCopyCount);
    source =
        directory != null
            ? new InputFiles(
                directory.resolve("input"), schema, options.eventsPerSecond, options.seconds)
            : new FreightGenerator(
                options.builtInWorkload,
                options.seed,
                options.eventsPerSecond,
                options.seconds,
                options.getWarmUpSeconds(options.seconds) / 2);
    history = new History(schema.views().stream().map(Schema.View::name).toList());
  }

  /** Returns the freight workload of the checkout or archive. */
  public static Path getFreightDirectory() {
    return WorkloadWriter.getSqlDirectory("freight");
  }

  public Report run(Observer observer) throws IOException, SQLException {
    try (var workspace = new Workspace(options.temporaryParent)) {
      LocalCluster cluster = options.frontends != null ? null : openCluster(workspace);
      List<Address> frontends =
          cluster != null
              ? cluster.getLayout().getSqlAddresses()
              : requireNonNull(options.frontends);
      long rowCount =
          source.getSteps().stream()
              .filter(step -> !step.isBeforeLoad())
              .mapToLong(Step::rowCount)
              .sum();
      CommandException.check(
          rowCount > 0, "--rate times --seconds is too small for one statement; raise either");
      double seconds =
          source instanceof FreightGenerator
              ? options.seconds
              : Math.min(
                  options.seconds, Math.ceil(10.0 * rowCount / options.eventsPerSecond) / 10);
      long endNanos = (long) (seconds * 1e9);
      double warmUpSeconds = options.getWarmUpSeconds(seconds);
      var resources =
          cluster != null ? new ResourceMonitor(cluster) : new ResourceMonitor(frontends);
      LoadClock clock;
      List<Fault> faults;
      ResetsWithoutFault resets;
      int workerCount;
      try (resources;
          var driver = new LoadDriver(options, schema, source, history, frontends, progress);
          var machines = connectMachines(frontends)) {
        progress.accept(
            "creating " + schema.views().size() + " views and loading the reference data");
        driver.createSchema();
        workerCount = driver.countWorkers();
        Map<String, ViewStatus> viewsBefore = driver.getViews();
        progress.accept(
            String.format(
                Locale.ROOT,
                "sending %,d events per second for %.0f s, with seed %d",
                options.eventsPerSecond,
                seconds,
                options.seed));
        clock =
            options.loadMachineCount > 1
                ? machines.startLoad()
                : LoadClock.startAfter(CONNECT_TIME);
        faults =
            driver.runLoad(
                clock,
                (long) (warmUpSeconds * 1e9),
                endNanos,
                resources,
                cluster,
                () -> observer.observeLoad(frontends, clock, endNanos));
        if (options.loadMachineCount > 1) {
          resources.addLoadGeneratorCores(machines.collectWrites(source.getSteps(), history));
        }
        progress.accept("reading the last epoch of every view");
        driver.readFinalSamples();
        resets =
            new ResetsWithoutFault(
                schema.views().stream().map(Schema.View::name).toList(),
                viewsBefore,
                driver.getViews(),
                driver.getResets(),
                faults);
        if (options.frontends != null || options.clusterDirectory != null) {
          driver.dropSchema();
        }
      }
      workspace.removeCluster();

      progress.accept("checking " + history.getSamples().size() + " answers against DuckDB");
      var writes = new WriteIndex(history, source.getSteps());
      writes.checkStatementBoundaries();
      AnswerChecker.Result checks =
          new AnswerChecker(schema, source, history)
              .checkSamples(
                  clock.start(),
                  workspace.getOracleDirectory(),
                  options.checkRowCount,
                  Duration.ofSeconds(options.checkSeconds));
      var settings =
          new Report.Settings(
              options.seed,
              workerCount,
              schema.views().size(),
              options.eventsPerSecond,
              options.readsPerSecond,
              seconds,
              warmUpSeconds,
              options.getFaultCount(),
              options.freshness != null,
              Runtime.getRuntime().availableProcessors());
      var analysis = new RunAnalysis(settings, history, clock.start(), faults);
      analysis.analyzeReads(writes, options.seriesFile);
      Report report =
          analysis.createReport(
              resources.getUsage(), resources.getNetworkBytesPerSecond(), checks, resets);
      if (!options.keepsLogs
          && report.wrongAnswerCount() == 0
          && report.getAllCriteria().stream()
              .allMatch(criterion -> criterion.isPerformance() || criterion.isMet())) {
        workspace.discardLogs();
      }
      return report;
    }
  }

  /** Sends this machine's share of the events, in a run that load machine 0 controls. */
  void sendEvents() throws SQLException {
    List<Address> frontends = requireNonNull(options.frontends);
    try (var driver = new LoadDriver(options, schema, source, history, frontends, progress);
        var machines = connectMachines(frontends);
        var resources = new ResourceMonitor()) {
      progress.accept("waiting for load machine 0");
      LoadClock clock = machines.joinLoad(options.loadMachineIndex);
      progress.accept("sending events");
      driver.runWriters(
          clock,
          (long) (options.getWarmUpSeconds(options.seconds) * 1e9),
          (long) (options.seconds * 1e9),
          resources);
      machines.publishWrites(
          options.loadMachineIndex,
          history.getWrites(),
          requireNonNull(resources.getUsage().get(ResourceMonitor.LOAD_GENERATOR)).cores());
      progress.accept(
          history.getWrites().size()
              + " writes were acknowledged; errors: "
              + history.getClientErrors());
    }
  }

  private LoadMachines connectMachines(List<Address> frontends) {
    return new LoadMachines(frontends, options.loadMachineCount, options.formatWriteSettings());
  }

  private LocalCluster openCluster(Workspace workspace) throws IOException {
    if (options.clusterDirectory != null) {
      LocalCluster cluster = LocalCluster.open(options.clusterDirectory);
      CommandException.check(
          cluster
              .findProcess(cluster.getLayout().getNodes(Role.FRONTEND).getFirst().id())
              .isPresent(),
          "the cluster in "
              + options.clusterDirectory
              + " is not running; start it with termflow cluster start");
      options.checkScenarios(cluster.getLayout());
      return cluster;
    }
    ClusterLayout layout = options.createLayout();
    options.checkScenarios(layout);
    progress.accept(
        "starting " + layout.nodes().size() + " nodes, with SQL on port " + layout.sqlPort());
    LocalCluster cluster = workspace.startCluster(layout);
    progress.accept("the nodes log to " + cluster.getLogDirectory());
    progress.accept("the dashboard is at " + layout.getDashboardUrl());
    return cluster;
  }
}
