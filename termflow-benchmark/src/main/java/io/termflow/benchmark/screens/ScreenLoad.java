package io.termflow.benchmark.screens;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.benchmark.client.TaskGroup;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import io.termflow.core.codec.Checksums;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import java.io.IOException;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.security.SecureRandom;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.postgresql.PGConnection;

/** Runs the writer, the subscribers, the readers and the kills, and prints what they observed. */
public final class ScreenLoad {
  private static final int WRITES_PER_SECOND = 20;
  private static final int READER_THREAD_COUNT = 64;
  private static final int MAX_PENDING_SNAPSHOT_COUNT = 200;
  private static final int BUFFER_BYTES = 256 << 10;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(2);
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final ScreenOptions options;
  private final LocalCluster cluster;
  private final List<Address> frontends;
  private final Fleet fleet;
  private final CommitLog commits = new CommitLog();
  private final List<Screen> screens = new ArrayList<>();
  private final Histogram readMicros = new ConcurrentHistogram(3);
  private final LongAdder failedReadCount = new LongAdder();
  private final LongAdder wrongAnswerCount = new LongAdder();

  /** By vehicle, the reports that were sent, and the most that a finished read has returned. */
  private final AtomicIntegerArray sentCounts;

  private final AtomicIntegerArray readCounts;

  private volatile boolean isRunning = true;
  private volatile boolean isMeasuring;

  public ScreenLoad(ScreenOptions options, LocalCluster cluster) {
    this.options = options;
    this.cluster = cluster;
    frontends = cluster.getLayout().getSqlAddresses();
    fleet = new Fleet(options.vehicleCount, options.subscriberCount, new SecureRandom().nextLong());
    sentCounts = new AtomicIntegerArray(options.vehicleCount);
    readCounts = new AtomicIntegerArray(options.vehicleCount);
  }

  /** Returns whether every answer was right, and no subscription has ended. */
  public boolean runLoad() throws IOException, SQLException {
    long startNanos;
    long endNanos;
    try (SqlClient control = new SqlClient(frontends, 0);
        SqlClient writer = new SqlClient(frontends, 0);
        SqlClient poller = new SqlClient(frontends, 1);
        Selector selector = Selector.open();
        TaskGroup tasks = new TaskGroup("screens", READER_THREAD_COUNT + 3)) {
      fleet.listDefinitions().forEach(control::execute);
      PrimitiveIterator.OfInt reports = fleet.createReports();
      writeReports(writer, reports, options.vehicleCount);
      control.execute("FLUSH");
      tasks.submit(() -> writeAtRate(writer, reports));
      tasks.submit(() -> commits.pollEpochs(poller, () -> isRunning));
      tasks.submit(() -> receiveChanges(selector));
      connectScreens(selector);
      startReaders(tasks);
      Waiting.sleepFor(Duration.ofSeconds(options.warmUpSeconds));

      Map<Role, Double> startCpuSeconds = measureCpuSeconds();
      startNanos = System.nanoTime();
      isMeasuring = true;
      double killedCpuSeconds = killWorkers(control, startNanos);
      Waiting.sleepUntil(startNanos + options.seconds * NANOS_PER_SECOND);
      isMeasuring = false;
      endNanos = System.nanoTime();
      double seconds = (endNanos - startNanos) / 1e9;
      measureCpuSeconds()
          .forEach(
              (role, cpuSeconds) ->
                  printFigure(
                      role.name().toLowerCase(Locale.ROOT) + "_cores",
                      (cpuSeconds
                              - requireNonNull(startCpuSeconds.get(role))
                              + (role == Role.WORKER ? killedCpuSeconds : 0))
                          / seconds));
      long lastEpoch = commits.commitsByEpoch.lastKey();
      Waiting.waitUntil(
          TIMEOUT,
          Duration.ofMillis(100),
          () ->
              screens.stream()
                  .allMatch(screen -> screen.lastEpoch >= lastEpoch || screen.failure != null));
      screens.stream()
          .filter(screen -> screen.lastEpoch < lastEpoch && screen.failure == null)
          .forEach(screen -> screen.failure = "epoch " + lastEpoch + " has not arrived");
      isRunning = false;
      tasks.awaitAll();
    } finally {
      isRunning = false;
      for (Screen screen : screens) {
        screen.channel.close();
      }
    }
    return printReport(startNanos, endNanos);
  }

  private void writeReports(SqlClient writer, PrimitiveIterator.OfInt reports, int rowCount)
      throws SQLException, IOException {
    StringBuilder rows = new StringBuilder();
    for (int row = 0; row < rowCount; row++) {
      int vehicleId = reports.nextInt();
      sentCounts.incrementAndGet(vehicleId);
      rows.append(vehicleId).append('\n');
    }
    writer
        .getConnection()
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY reports FROM STDIN", new StringReader(rows.toString()));
  }

  private void writeAtRate(SqlClient writer, PrimitiveIterator.OfInt reports)
      throws SQLException, IOException {
    long startNanos = System.nanoTime();
    for (long round = 0; isRunning; round++) {
      Waiting.sleepUntil(startNanos + round * NANOS_PER_SECOND / WRITES_PER_SECOND);
      writeReports(writer, reports, Math.ceilDiv(options.eventRate, WRITES_PER_SECOND));
    }
  }

  private void connectScreens(Selector selector) throws IOException {
    long startNanos = System.nanoTime();
    List<ClusterLayout.Node> nodes = cluster.getLayout().getNodes(Role.FRONTEND);
    for (int index = 0; index < options.subscriberCount + MAX_PENDING_SNAPSHOT_COUNT; index++) {
      if (index >= MAX_PENDING_SNAPSHOT_COUNT) {
        Screen earlier = screens.get(index - MAX_PENDING_SNAPSHOT_COUNT);
        CommandException.check(
            Waiting.waitUntil(
                TIMEOUT,
                Duration.ofMillis(1),
                () -> earlier.lastEpoch > 0 || earlier.failure != null),
            "subscriber " + earlier.index + " has no snapshot after " + TIMEOUT.toSeconds() + " s");
      }
      if (index < options.subscriberCount) {
        Address sqlAddress = frontends.get(index % nodes.size());
        Address address =
            options.usesEvents
                ? new Address(sqlAddress.host(), nodes.get(index % nodes.size()).port())
                : sqlAddress;
        Screen screen = new Screen(index, address, fleet.getQuery(index), options.usesEvents);
        screens.add(screen);
        screen.channel.register(selector, SelectionKey.OP_READ, screen);
        selector.wakeup();
      }
    }
    printFigure("seconds_for_all_snapshots", (System.nanoTime() - startNanos) / 1e9);
  }

  private void receiveChanges(Selector selector) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    while (isRunning) {
      selector.select(
          key -> {
            Screen screen = (Screen) key.attachment();
            try {
              screen.readInput(buffer);
            } catch (IOException failure) {
              screen.failure = String.valueOf(failure.getMessage());
              key.cancel();
            }
          },
          100);
    }
  }

  private void startReaders(TaskGroup tasks) throws SQLException {
    int threadCount = Math.min(READER_THREAD_COUNT, options.readerCount);
    List<SqlClient> clients = new ArrayList<>();
    for (int index = 0; index < options.readerCount; index++) {
      clients.add(new SqlClient(frontends, index));
      clients.getLast().getConnection();
    }
    for (int thread = 0; thread < threadCount; thread++) {
      List<SqlClient> share =
          clients.subList(
              thread * clients.size() / threadCount, (thread + 1) * clients.size() / threadCount);
      tasks.submit(() -> readAtRate(share, (double) options.readRate / threadCount));
    }
  }

  /** The load is open loop after the warm-up: a read's clock starts at its scheduled time. */
  private void readAtRate(List<SqlClient> clients, double readsPerSecond) {
    SplittableRandom random = new SplittableRandom();
    long scheduledNanos = System.nanoTime() + (long) (random.nextDouble() * NANOS_PER_SECOND);
    for (int index = 0; isRunning; index = (index + 1) % clients.size()) {
      Waiting.sleepUntil(scheduledNanos);
      if (readsPerSecond > 0) {
        readVehicle(clients.get(index), fleet.selectVehicle(random));
        if (isMeasuring) {
          readMicros.recordValue((System.nanoTime() - scheduledNanos) / 1000);
        }
      }
      scheduledNanos += (long) (NANOS_PER_SECOND / (readsPerSecond > 0 ? readsPerSecond : 1));
      scheduledNanos = isMeasuring ? scheduledNanos : Math.max(scheduledNanos, System.nanoTime());
    }
    clients.forEach(SqlClient::close);
  }

  private void readVehicle(SqlClient client, int vehicleId) {
    int minCount = Math.max(1, readCounts.get(vehicleId));
    try {
      PreparedStatement query =
          client.prepareStatement("SELECT zone, report_count FROM vehicles WHERE vehicle_id = ?");
      query.setInt(1, vehicleId);
      try (ResultSet row = query.executeQuery()) {
        int count = row.next() ? row.getInt(2) : 0;
        if (count < minCount
            || count > sentCounts.get(vehicleId)
            || row.getInt(1) != fleet.getZone(vehicleId, count)
            || row.next()) {
          wrongAnswerCount.increment();
        }
        readCounts.accumulateAndGet(vehicleId, count, Math::max);
      }
    } catch (SQLException failure) {
      failedReadCount.increment();
      client.close();
    }
  }

  /** Returns the CPU time of the killed processes. */
  private double killWorkers(SqlClient control, long startNanos) throws IOException {
    double cpuSeconds = 0;
    for (int kill = 0; kill < options.killCount; kill++) {
      Waiting.sleepUntil(
          startNanos
              + (2 * kill + 1L) * options.seconds * NANOS_PER_SECOND / (2L * options.killCount));
      List<String> nodeIds =
          control.queryRows(
              "SELECT node_id FROM termflow.tasks ORDER BY task_id", row -> row.getString(1));
      String nodeId = nodeIds.get(kill % nodeIds.size());
      cpuSeconds += cluster.findProcess(nodeId).map(NodeProcess::getCpuSeconds).orElse(0.0);
      cluster.signalNode(nodeId, NodeProcess.Signal.KILL);
      Waiting.sleepFor(RESTART_DELAY);
      cluster.startNode(nodeId);
    }
    return cpuSeconds;
  }

  private Map<Role, Double> measureCpuSeconds() {
    Map<Role, Double> seconds = new EnumMap<>(Role.class);
    for (ClusterLayout.Node node : cluster.getLayout().nodes()) {
      seconds.merge(
          node.role(),
          cluster.findProcess(node.id()).map(NodeProcess::getCpuSeconds).orElse(0.0),
          Double::sum);
    }
    return seconds;
  }

  private boolean printReport(long startNanos, long endNanos) {
    Histogram lagMicros = new Histogram(3);
    for (Screen screen : screens) {
      long previousEpoch = 0;
      for (Screen.ReceivedEpoch received : screen.epochs) {
        if (previousEpoch != 0 && received.epoch() != previousEpoch + 1) {
          wrongAnswerCount.increment();
        }
        previousEpoch = received.epoch();
        commits.findEarliestCommitNanos(received.epoch()).stream()
            .filter(commitNanos -> commitNanos >= startNanos && commitNanos < endNanos)
            .forEach(
                commitNanos ->
                    lagMicros.recordValue((received.receiveNanos() - commitNanos) / 1000));
      }
    }
    long checkedCount = checkScreens();
    List<String> failures =
        screens.stream().map(screen -> screen.failure).filter(Objects::nonNull).toList();
    failures.stream()
        .distinct()
        .limit(5)
        .forEach(failure -> System.err.println("A subscription ended: " + failure));
    double seconds = (endNanos - startNanos) / 1e9;
    List<CommitLog.Commit> measured =
        commits.commitsByEpoch.values().stream()
            .filter(
                commit -> commit.lastSeenNanos() >= startNanos && commit.lastSeenNanos() < endNanos)
            .toList();
    printFigure("epochs_per_second", measured.size() / seconds);
    if (measured.size() > 1) {
      printFigure(
          "events_per_second",
          (measured.getLast().endOffset() - measured.getFirst().endOffset())
              * 1e9
              / (measured.getLast().lastSeenNanos() - measured.getFirst().lastSeenNanos()));
    }
    printPercentiles("lag", lagMicros);
    printFigure("reads_per_second", readMicros.getTotalCount() / seconds);
    printPercentiles("read", readMicros);
    printCount("received_row_count", screens.stream().mapToLong(screen -> screen.rowCount).sum());
    printCount("failed_read_count", failedReadCount.sum());
    printCount("ended_subscription_count", failures.size());
    printCount("checked_answer_count", checkedCount);
    printCount("wrong_answer_count", wrongAnswerCount.sum());
    return wrongAnswerCount.sum() == 0 && failures.isEmpty();
  }

  /** Compares each screen's rows at each polled epoch, and returns the number of comparisons. */
  private long checkScreens() {
    long checkedCount = 0;
    Fleet.Checksums expected = fleet.new Checksums();
    for (Map.Entry<Long, CommitLog.Commit> commit : commits.commitsByEpoch.entrySet()) {
      expected.advanceTo(commit.getValue().endOffset());
      for (Screen screen : screens) {
        long position =
            screen.epochs.isEmpty() ? -1 : commit.getKey() - screen.epochs.getFirst().epoch();
        if (position >= 0 && position < screen.epochs.size()) {
          checkedCount++;
          if (screen.epochs.get((int) position).checksum() != expected.getChecksum(screen.index)) {
            wrongAnswerCount.increment();
          }
        }
      }
    }
    return checkedCount;
  }

  private static void printPercentiles(String name, Histogram micros) {
    printFigure(name + "_p50_seconds", micros.getValueAtPercentile(50) / 1e6);
    printFigure(name + "_p99_seconds", micros.getValueAtPercentile(99) / 1e6);
    printFigure(name + "_max_seconds", micros.getMaxValue() / 1e6);
  }

  private static void printFigure(String name, double value) {
    System.out.printf(Locale.ROOT, "%-28s %14.3f%n", name, value);
  }

  private static void printCount(String name, long count) {
    System.out.printf(Locale.ROOT, "%-28s %10d%n", name, count);
  }
}
