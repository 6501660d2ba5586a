package io.termflow.testkit.audit;

import io.termflow.testkit.audit.Event.ReadKind;
import io.termflow.testkit.audit.Event.View;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/** Creates the tables and views, runs all clients for a while, and records the final state. */
final class Workload {
  /**
   * @param copyCount views per shape; the copies differ in their parallelism
   * @param readsChanges whether there are a subscriber and a view on a view
   */
  record Options(
      long seed,
      int seconds,
      int rowsPerSecond,
      int copyCount,
      int readIntervalMillis,
      boolean readsChanges) {}

  private interface Step {
    void run() throws SQLException;
  }

  /** How long after the last fault every write and reset must have ended. */
  private static final Duration FINAL_TIMEOUT = Duration.ofMinutes(3);

  private static final int EVENT_WRITER_COUNT = 6;
  private static final int WRITE_INTERVAL_MILLIS = 50;
  private static final int MAX_PIN_MILLIS = 20_000;
  private static final int MAX_SUBSCRIPTION_MILLIS = 5000;
  private static final String CHANGE_SOURCE_VIEW = Rows.PREFIX + "totals_0";

  private final Client.Target target;
  private final HistoryFile history;
  private final Options options;
  private final SplittableRandom seedSource;
  private final List<String> views = new ArrayList<>();
  private final List<Future<?>> loops = new ArrayList<>();
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private volatile long expiryMicros = Long.MAX_VALUE;

  Workload(Client.Target target, HistoryFile history, Options options) {
    this.target = target;
    this.history = history;
    this.options = options;
    seedSource = new SplittableRandom(options.seed());
  }

  /** Replaces the tables of an earlier audit. Every node must be alive. */
  void createSchema() throws SQLException {
    try (var client = new Client(target, 0)) {
      client.retryOperation(
          FINAL_TIMEOUT,
          () -> {
            client.executeStatement(
                "DROP TABLE IF EXISTS "
                    + Rows.EVENTS
                    + ", "
                    + Rows.ACCOUNTS
                    + ", "
                    + Rows.PIPELINED
                    + " CASCADE");
            for (String statement : Rows.CREATE_STATEMENTS) {
              client.executeStatement(statement);
            }
          });
      for (ViewShape shape : ViewShape.values()) {
        for (int copy = 0; copy < options.copyCount(); copy++) {
          String name = Rows.PREFIX + shape.name().toLowerCase(Locale.ROOT) + "_" + copy;
          int parallelism = 1 + (copy + shape.name().length()) % 3;
          createView(client, name, parallelism, shape.getQuery());
          history.addEvent(new View(name, shape));
        }
      }
      if (options.readsChanges()) {
        String name = Rows.PREFIX + "dependent";
        createView(client, name, 2, "SELECT * FROM " + CHANGE_SOURCE_VIEW);
        history.addEvent(new Event.DependentView(name, CHANGE_SOURCE_VIEW));
      }
      for (List<String> row :
          client.queryRows("SELECT node_id, role, host_id FROM termflow.nodes")) {
        history.addEvent(new Event.Node(row.get(0), row.get(1), row.get(2)));
      }
      List<List<String>> frontends =
          client.queryRows(
              "SELECT node_id FROM termflow.nodes WHERE role = 'frontend' ORDER BY length(node_id), node_id");
      for (int index = 0; index < Math.min(frontends.size(), target.addresses().size()); index++) {
        history.addEvent(new Event.Frontend(index, frontends.get(index).getFirst()));
      }
    }
  }

  private void createView(Client client, String name, int parallelism, String query)
      throws SQLException {
    client.retryOperation(
        FINAL_TIMEOUT,
        () ->
            client.executeStatement(
                "CREATE MATERIALIZED VIEW IF NOT EXISTS "
                    + name
                    + " WITH (parallelism = "
                    + parallelism
                    + ") AS "
                    + query));
    views.add(name);
  }

  /** Runs the clients until {@code faults} returns, which it does with every node running. */
  void runClients(Runnable faults) throws InterruptedException, ExecutionException {
    var monitorClient = new Client(target, 0);
    var monitor = new StatusMonitor(monitorClient, history, views);
    startLoop(monitorClient, 100, monitor::recordChanges);
    startWriters();
    startReaders();
    startAdministrator();
    if (options.readsChanges()) {
      startSubscriber();
    }
    try {
      faults.run();
    } finally {
      expiryMicros = HistoryFile.getMicros() + FINAL_TIMEOUT.toNanos() / 1000;
      stopSignal.countDown();
      executor.shutdown();
    }
    for (Future<?> loop : loops) {
      loop.get();
    }
    String error = "";
    try (monitorClient) {
      recordFinalState(monitorClient, monitor);
    } catch (SQLException failure) {
      error = failure.getSQLState() + " " + failure.getMessage();
    }
    history.addEvent(new Event.End(HistoryFile.getMicros(), error));
  }

  private void startWriters() {
    int meanRowCount =
        Math.max(1, options.rowsPerSecond() * WRITE_INTERVAL_MILLIS / 1000 / EVENT_WRITER_COUNT);
    for (int writer = 0; writer < Rows.KEYED_WRITER_COUNT + EVENT_WRITER_COUNT; writer++) {
      var client = new Client(target, writer);
      startLoop(
          client,
          WRITE_INTERVAL_MILLIS,
          new WriteClient(
                  client,
                  history,
                  writer,
                  meanRowCount,
                  seedSource.split(),
                  () -> HistoryFile.getMicros() > expiryMicros)
              ::sendNextWrite);
    }
    var client = new Client(target, 0);
    startLoop(
        client,
        WRITE_INTERVAL_MILLIS,
        new PipelineClient(client, history, seedSource.split())::sendNextPipeline);
  }

  private void startSubscriber() {
    var client = new Client(target, 0);
    var subscriber = new SubscriptionClient(client, history, CHANGE_SOURCE_VIEW);
    SplittableRandom random = seedSource.split();
    startLoop(
        client, 200, () -> subscriber.receiveChanges(random.nextLong(MAX_SUBSCRIPTION_MILLIS)));
  }

  /** Each frontend gets one reader per view, and two that hold their pins for long. */
  private void startReaders() {
    for (int frontend = 0; frontend < target.addresses().size(); frontend++) {
      for (int index = 0; index < views.size() + 2; index++) {
        var client = new Client(target, frontend);
        var reader = new ReadClient(client, history);
        SplittableRandom random = seedSource.split();
        String view = index < views.size() ? views.get(index) : null;
        startLoop(
            client,
            options.readIntervalMillis(),
            () -> {
              if (view != null) {
                reader.readView(view, random.nextInt(4) == 0 ? ReadKind.PLAIN : ReadKind.PINNED, 0);
              } else {
                reader.readView(
                    chooseView(random),
                    ReadKind.PINNED,
                    random.nextInt(1, Math.min(MAX_PIN_MILLIS, options.seconds() * 200)));
              }
            });
      }
    }
  }

  /** Sends FLUSH, resets views, and creates and drops others. */
  private void startAdministrator() {
    var client = new Client(target, 0);
    var reader = new ReadClient(client, history);
    SplittableRandom random = seedSource.split();
    var stepCount = new AtomicInteger();
    startLoop(
        client,
        2000,
        () -> {
          int step = stepCount.incrementAndGet();
          String view = chooseView(random);
          long startMicros = HistoryFile.getMicros();
          if (step % 10 == 3) {
            try {
              client.executeStatement("ALTER MATERIALIZED VIEW " + view + " RESET");
            } finally {
              history.addEvent(
                  new Event.Fault(startMicros, HistoryFile.getMicros(), "reset", view));
            }
          } else if (step % 10 == 6) {
            String name = Rows.PREFIX + "temporary_" + step;
            history.addEvent(new View(name, ViewShape.REGIONS));
            try {
              client.executeStatement(
                  "CREATE MATERIALIZED VIEW " + name + " AS " + ViewShape.REGIONS.getQuery());
              reader.readPinned(name, ReadKind.FRESH, startMicros, 0);
            } finally {
              client.closeConnection();
              client.retryOperation(
                  FINAL_TIMEOUT,
                  () -> client.executeStatement("DROP MATERIALIZED VIEW IF EXISTS " + name));
            }
          } else {
            client.executeStatement("FLUSH");
            client.switchFrontend();
            reader.readPinned(view, ReadKind.FRESH, startMicros, 0);
          }
        });
  }

  private String chooseView(RandomGenerator random) {
    return views.get(random.nextInt(views.size()));
  }

  /**
   * Starts {@code step} once per interval. The errors of a step count as failed reads of no view.
   */
  private void startLoop(Client client, long intervalMillis, Step step) {
    loops.add(
        executor.submit(
            () -> {
              try (client) {
                long delayMicros;
                do {
                  long startMicros = HistoryFile.getMicros();
                  try {
                    step.run();
                  } catch (SQLException failure) {
                    history.addEvent(
                        new Event.FailedRead(
                            "",
                            ReadKind.FRESH,
                            client.getFrontend(),
                            startMicros,
                            startMicros,
                            HistoryFile.getMicros(),
                            String.valueOf(failure.getSQLState()),
                            String.valueOf(failure.getMessage())));
                    client.close();
                    client.switchFrontend();
                  }
                  delayMicros = startMicros + intervalMillis * 1000 - HistoryFile.getMicros();
                } while (!stopSignal.await(delayMicros, TimeUnit.MICROSECONDS));
              }
              return null;
            }));
  }

  private void recordFinalState(Client client, StatusMonitor monitor) throws SQLException {
    client.retryOperation(
        FINAL_TIMEOUT,
        () -> {
          if (!monitor.recordChanges()) {
            throw new SQLException("a view is not RUNNING", "57P03");
          }
          long startMicros = HistoryFile.getMicros();
          client.executeStatement("FLUSH");
          for (String view : views) {
            new ReadClient(client, history).readPinned(view, ReadKind.FRESH, startMicros, 0);
          }
        });
    client.retryOperation(FINAL_TIMEOUT, () -> PipelineClient.recordStoredRows(client, history));
    for (int count = 0; count < target.addresses().size(); count++) {
      client.switchFrontend();
      for (ViewShape shape : List.of(ViewShape.TOTALS, ViewShape.WRITERS, ViewShape.BALANCES)) {
        client.retryOperation(
            FINAL_TIMEOUT,
            () ->
                history.addEvent(
                    new Event.TableScan(
                        shape, client.getFrontend(), client.queryText(shape.getQuery()))));
      }
    }
    client.retryOperation(
        FINAL_TIMEOUT,
        () -> {
          List<List<String>> resets =
              client.queryRows("SELECT view_name, term, outcome, cause FROM termflow.resets");
          resets.removeIf(row -> !views.contains(row.getFirst()));
          if (resets.stream().anyMatch(row -> row.get(2).equals("IN_PROGRESS"))) {
            throw new SQLException("a reset is still IN_PROGRESS: " + resets.getLast(), "57P03");
          }
          monitor.recordChanges();
          resets.forEach(
              row ->
                  history.addEvent(
                      new Event.Reset(
                          row.get(0), Long.parseLong(row.get(1)), row.get(2), row.get(3))));
        });
  }
}
