package io.termflow.benchmark;

import io.termflow.benchmark.client.EpochPoller;
import io.termflow.benchmark.client.MonitoringLoad;
import io.termflow.benchmark.client.ReadLoad;
import io.termflow.benchmark.client.ResourceMonitor;
import io.termflow.benchmark.client.SqlClient;
import io.termflow.benchmark.client.StepWriter;
import io.termflow.benchmark.client.SystemTables;
import io.termflow.benchmark.client.SystemTables.ViewStatus;
import io.termflow.benchmark.client.TaskGroup;
import io.termflow.benchmark.client.ViewQueries;
import io.termflow.benchmark.fault.Fault;
import io.termflow.benchmark.fault.FaultContext;
import io.termflow.benchmark.fault.FaultInjector;
import io.termflow.benchmark.fault.FaultObserver;
import io.termflow.benchmark.fault.Scenario;
import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.History;
import io.termflow.benchmark.history.LoadClock;
import io.termflow.benchmark.history.Sample;
import io.termflow.benchmark.history.ViewHistory;
import io.termflow.benchmark.history.Write;
import io.termflow.benchmark.workload.Schema;
import io.termflow.benchmark.workload.SqlText;
import io.termflow.benchmark.workload.Step;
import io.termflow.benchmark.workload.StepSource;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Drives one workload on a running cluster: its schema, writers, readers, samples and faults. */
final class LoadDriver implements AutoCloseable {
  /** Producer names end in two digits of this base, which is the multiplier of String.hashCode. */
  private static final int PRODUCER_BASE = 31;

  static final int MAX_WRITER_COUNT = PRODUCER_BASE * PRODUCER_BASE;

  private static final Duration WRITE_GRACE_TIME = Duration.ofSeconds(10);
  private static final Duration VIEW_USAGE_INTERVAL = Duration.ofSeconds(5);

  private final BenchmarkOptions options;
  private final Schema schema;
  private final StepSource source;
  private final History history;
  private final List<Address> frontends;
  private final Consumer<String> progress;
  private final SystemTables tables;
  private final List<String> inputViews;

  private final List<String> dropStatements = new ArrayList<>();

  LoadDriver(
      BenchmarkOptions options,
      Schema schema,
      StepSource source,
      History history,
      List<Address> frontends,
      Consumer<String> progress) {
    this.options = options;
    this.schema = schema;
    this.source = source;
    this.history = history;
    this.frontends = frontends;
    this.progress = progress;
    tables = new SystemTables(frontends);
    inputViews = Schema.findInputViews(schema.views(), schema.views());
  }

  Map<String, ViewStatus> getViews() {
    return tables.getViews();
  }

  List<SystemTables.Reset> getResets() {
    return tables.getResets();
  }

  int countWorkers() {
    return tables.getNodeIds("role = 'worker'").size();
  }

  /** Creates the tables and views, and loads the reference data. */
  void createSchema() throws IOException, SQLException {
    for (Schema.Table table : schema.tables()) {
      tables.execute(
          table.definition()
              + " "
              + (table.options().isEmpty() && !table.hasPrimaryKey()
                  ? options.formatTableOptions()
                  : table.options()));
      dropStatements.add("DROP TABLE " + SqlText.quoteIdentifier(table.name()));
    }
    createViews();
    try (var writer =
        new StepWriter(new SqlClient(frontends, 0), "bench-reference", source, history)) {
      writer.sendSteps(
          source.getSteps().stream().filter(Step::isBeforeLoad).toList(),
          LoadClock.startAfter(Duration.ZERO),
          Long.MAX_VALUE);
    }
    tables.execute("FLUSH");
  }

  /** Creates views concurrently, except that a view which names another waits for all before it. */
  private void createViews() {
    try (var creators = new TaskGroup("create", 48)) {
      for (Schema.View view : schema.views()) {
        if (!Schema.findInputViews(List.of(view), schema.views()).isEmpty()) {
          creators.awaitAll();
        }
        creators.submit(
            () -> {
              try (var client = new SqlClient(frontends, 0)) {
                client.execute(view.statement());
                options.parallelisms.forEach(
                    (pattern, parallelism) -> {
                      if (pattern.matcher(view.name()).matches()) {
                        client.execute(
                            "ALTER MATERIALIZED VIEW "
                                + SqlText.quoteIdentifier(view.name())
                                + " SET (parallelism = "
                                + parallelism
                                + ")");
                      }
                    });
              }
            });
      }
      creators.awaitAll();
    }
    if (options.freshness != null) {
      for (Schema.View view : schema.views()) {
        tables.execute(
            "ALTER MATERIALIZED VIEW "
                + SqlText.quoteIdentifier(view.name())
                + " SET (freshness = "
                + SqlText.quoteLiteral(options.freshness)
                + ")");
      }
    }
    dropStatements.add(
        schema.views().stream()
            .map(view -> SqlText.quoteIdentifier(view.name()))
            .collect(Collectors.joining(", ", "DROP MATERIALIZED VIEW ", "")));
  }

  /** Drops what {@link #createSchema} created. */
  void dropSchema() {
    dropStatements.reversed().forEach(tables::execute);
  }

  /**
   * Runs the load from the clock's start to {@code endNanos}, with {@code observer} beside it, and
   * returns the faults.
   */
  List<Fault> runLoad(
      LoadClock clock,
      long warmUpNanos,
      long endNanos,
      ResourceMonitor resources,
      @Nullable LocalCluster cluster,
      TaskGroup.Job observer) {
    var random = new SplittableRandom(options.seed);
    List<Fault> faults = new ArrayList<>();
    try (var tasks = new TaskGroup("load", Integer.MAX_VALUE)) {
      startWriters(tasks, clock, endNanos);
      var reads = new ReadLoad(history, clock, options.readsPerSecond, warmUpNanos, endNanos);
      for (int index = 0; index < options.getReaderCount(); index++) {
        var client = new SqlClient(frontends, index);
        RandomGenerator readerRandom = random.split();
        tasks.submit(
            () -> {
              try (client) {
                client.getConnection();
                reads.sendReads(client, readerRandom);
              }
            });
      }
      RandomGenerator sampleRandom = random.split();
      tasks.submit(() -> readRandomSamples(clock, endNanos, sampleRandom));
      tasks.submit(() -> monitorResources(clock, warmUpNanos, endNanos, resources));
      tasks.submit(() -> monitorViews(clock, warmUpNanos, endNanos));
      for (String view : inputViews) {
        tasks.submit(
            () ->
                EpochPoller.pollEpochs(
                    view, new SqlClient(frontends, 0), history, clock, endNanos));
      }
      tasks.submit(observer);
      if (cluster != null && !options.skipsMonitoring) {
        startMonitoring(tasks, cluster.getLayout(), clock, endNanos);
      }
      Path faultFile = options.faultFile;
      if (options.getFaultCount() > 0 || faultFile != null) {
        var context =
            new FaultContext(
                cluster,
                frontends,
                history,
                clock,
                resources,
                random.split(),
                Duration.ofSeconds(options.stallSeconds),
                progress);
        tasks.submit(
            () -> {
              if (faultFile == null) {
                injectFaults(context, warmUpNanos, endNanos, faults);
              } else {
                clock.sleepUntil(warmUpNanos);
                faults.addAll(FaultObserver.observeFaults(context, faultFile, endNanos));
              }
            });
      }
      tasks.awaitAll();
    }
    return faults;
  }

  /** Runs only this machine's writers. */
  void runWriters(LoadClock clock, long warmUpNanos, long endNanos, ResourceMonitor resources) {
    try (var tasks = new TaskGroup("load", Integer.MAX_VALUE)) {
      startWriters(tasks, clock, endNanos);
      tasks.submit(() -> monitorResources(clock, warmUpNanos, endNanos, resources));
      tasks.awaitAll();
    }
  }

  /**
   * Waits until every view has all writes, and samples each, or one of its copies. An epoch that
   * lacks a write is a wrong answer.
   */
  void readFinalSamples() {
    tables.execute("FLUSH");
    tables.getViews().values().stream()
        .filter(view -> view.state().equals("SUSPENDED") && history.hasView(view.name()))
        .forEach(
            view -> history.addWrongAnswer(view.name() + " is suspended: " + view.lastError()));
    Map<List<Object>, Write> lastWrites = new HashMap<>();
    history
        .getWrites()
        .forEach(
            write ->
                lastWrites.merge(
                    List.of(write.step().table(), write.partition()),
                    write,
                    (left, right) -> left.endOffset() > right.endOffset() ? left : right));
    try (var readers = new TaskGroup("final", 4)) {
      List<ViewHistory> views = history.getViews();
      int originalCount = views.size() / options.viewCopyCount;
      for (int index = 0; index < originalCount; index++) {
        ViewHistory view = views.get(index + originalCount * (index % options.viewCopyCount));
        readers.submit(
            () -> {
              try (var client = new SqlClient(frontends, 0)) {
                Sample sample = EpochPoller.readFinalSample(view, client, history);
                history.addSample(sample);
                Epoch epoch = sample.epoch();
                lastWrites.values().stream()
                    .filter(
                        write ->
                            epoch.getInputs().contains(write.step().table())
                                && epoch.getEndOffset(write.step().table(), write.partition())
                                    < write.endOffset())
                    .findFirst()
                    .ifPresent(
                        write ->
                            history.addWrongAnswer(
                                view.getView() + " lacks " + write + " after FLUSH"));
              }
            });
      }
      readers.awaitAll();
    }
  }

  /** A table with a primary key has one writer if its statements must stay in order. */
  private void startWriters(TaskGroup tasks, LoadClock clock, long endNanos) {
    int nextWriterIndex = 0;
    for (Schema.Table table : schema.tables()) {
      List<Step> steps =
          source.getSteps().stream()
              .filter(step -> !step.isBeforeLoad() && step.table().equals(table.name()))
              .toList();
      int writerCount =
          !table.hasPrimaryKey()
              ? options.getWriterCount()
              : source.hasIndependentStatements() ? Math.ceilDiv(options.getWriterCount(), 8) : 1;
      for (int first = 0; first < writerCount; first++) {
        List<Step> assigned =
            IntStream.iterate(first, index -> index < steps.size(), index -> index + writerCount)
                .mapToObj(steps::get)
                .toList();
        // Consecutive hash codes spread the producers over the partitions.
        String producer =
            "bench-" + (char) ('`' + first / PRODUCER_BASE) + (char) ('`' + first % PRODUCER_BASE);
        int writerIndex = nextWriterIndex++;
        int eventMachineCount = options.loadMachineCount - 1;
        int machineIndex =
            table.hasPrimaryKey() || eventMachineCount == 0
                ? 0
                : 1 + writerIndex % eventMachineCount;
        if (machineIndex != options.loadMachineIndex) {
          continue;
        }
        var writer =
            new StepWriter(
                new SqlClient(
                    frontends, writerIndex / Math.max(1, eventMachineCount) + machineIndex),
                producer,
                source,
                history);
        tasks.submit(
            () -> {
              try (writer) {
                writer.sendSteps(assigned, clock, endNanos + WRITE_GRACE_TIME.toNanos());
              }
            });
      }
    }
  }

  /** Imitates a Prometheus server that scrapes every frontend, and one open dashboard. */
  private void startMonitoring(
      TaskGroup tasks, ClusterLayout layout, LoadClock clock, long endNanos) {
    Map<String, Duration> intervals = new TreeMap<>();
    intervals.put(layout.getDashboardUrl() + "api/overview", MonitoringLoad.DASHBOARD_INTERVAL);
    for (ClusterLayout.Node frontend : layout.getNodes(Role.FRONTEND)) {
      intervals.put(layout.getDashboardUrl(frontend) + "metrics", MonitoringLoad.SCRAPE_INTERVAL);
    }
    intervals.forEach(
        (url, interval) ->
            tasks.submit(
                () -> progress.accept(MonitoringLoad.pollUrl(url, interval, clock, endNanos))));
  }

  private void readRandomSamples(LoadClock clock, long endNanos, RandomGenerator random)
      throws SQLException {
    List<ViewHistory> views = history.getViews();
    try (var client = new SqlClient(frontends, 1)) {
      for (int index = 1; index <= options.sampleCount && clock.getNanos() < endNanos; index++) {
        clock.sleepUntil(endNanos / (options.sampleCount + 1) * index);
        history.addSample(
            ViewQueries.readSample(
                client, views.get(random.nextInt(views.size())), Sample.Kind.RANDOM));
      }
    }
  }

  private void monitorResources(
      LoadClock clock, long warmUpNanos, long endNanos, ResourceMonitor resources) {
    // The first sample of a remote cluster opens a connection to every node.
    resources.takeSample();
    clock.sleepUntil(warmUpNanos);
    resources.startMeasurement();
    for (long nanos = warmUpNanos; nanos < endNanos; ) {
      nanos = Math.min(endNanos, nanos + resources.getSampleInterval().toNanos());
      clock.sleepUntil(nanos);
      resources.takeSample();
    }
  }

  private void monitorViews(LoadClock clock, long warmUpNanos, long endNanos) {
    for (long nanos = warmUpNanos; nanos < endNanos; ) {
      nanos = Math.min(endNanos, nanos + VIEW_USAGE_INTERVAL.toNanos());
      clock.sleepUntil(nanos);
      tables.getViewUsage().stream()
          .filter(entry -> history.hasView(entry.getKey()))
          .forEach(entry -> history.getView(entry.getKey()).addUsage(entry.getValue()));
    }
  }

  /** The measured time has one more slot than there are faults; the first slot has none. */
  private void injectFaults(
      FaultContext context, long warmUpNanos, long endNanos, List<Fault> faults)
      throws IOException, SQLException {
    try (var injector = new FaultInjector(context)) {
      long slotNanos = (endNanos - warmUpNanos) / (options.getFaultCount() + 1);
      for (int index = 0; index < options.getFaultCount(); index++) {
        context.clock().sleepUntil(warmUpNanos + (index + 1) * slotNanos);
        if (index > 0 && context.clock().getNanos() > endNanos - Duration.ofSeconds(2).toNanos()) {
          progress.accept(
              "the load ends after "
                  + index
                  + " of "
                  + options.getFaultCount()
                  + " faults; raise --seconds");
          return;
        }
        Scenario scenario = options.getScenarios().get(index % options.getScenarios().size());
        faults.add(injector.injectFault(scenario));
      }
    }
  }

  @Override
  public void close() {
    tables.close();
  }
}
