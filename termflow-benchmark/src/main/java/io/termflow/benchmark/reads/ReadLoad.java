package io.termflow.benchmark.reads;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.benchmark.client.TaskGroup;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess;
import io.termflow.cli.cluster.Waiting;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Loads the fleet, changes it at a fixed rate, and times each kind of read in a closed loop. */
public final class ReadLoad {
  private static final int WRITES_PER_SECOND = 20;
  private static final int LOADED_ROWS_PER_STATEMENT = 100_000;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private final ReadOptions options;
  private final List<Address> addresses;
  private final @Nullable LocalCluster cluster;
  private final Fleet fleet;
  private final LongAdder failedReadCount = new LongAdder();
  private final LongAdder wrongAnswerCount = new LongAdder();
  private volatile boolean isWriting = true;

  /** {@code cluster} is null if {@code addresses} has a PostgreSQL server. */
  public ReadLoad(ReadOptions options, List<Address> addresses, @Nullable LocalCluster cluster) {
    this.options = options;
    this.addresses = addresses;
    this.cluster = cluster;
    fleet = new Fleet(options.vehicleCount);
  }

  /** Returns whether every read has succeeded with the right answer. */
  public boolean runLoad() throws IOException {
    try (SqlClient control = new SqlClient(addresses, 0);
        TaskGroup writers = new TaskGroup("writer", 1)) {
      createRelations(control);
      writers.submit(this::writeAtRate);
      System.out.printf(
          "%-10s %10s %8s %8s %8s%n", "kind", "reads/s", "p50_ms", "p99_ms", "max_ms");
      try {
        for (ReadKind kind : options.kinds) {
          measureKind(kind, control);
        }
      } finally {
        isWriting = false;
      }
      writers.awaitAll();
    }
    System.out.printf(
        "failed_read_count %d%nwrong_answer_count %d%n",
        failedReadCount.sum(), wrongAnswerCount.sum());
    return failedReadCount.sum() + wrongAnswerCount.sum() == 0;
  }

  private void createRelations(SqlClient control) {
    control.execute("CREATE TABLE reports (vehicle_id int)");
    for (int firstId = 0; firstId < options.vehicleCount; firstId += LOADED_ROWS_PER_STATEMENT) {
      int lastId = Math.min(options.vehicleCount, firstId + LOADED_ROWS_PER_STATEMENT) - 1;
      control.execute(
          "INSERT INTO reports SELECT generate_series(" + firstId + ", " + lastId + ")");
    }
    fleet.listDefinitions(cluster == null).forEach(control::execute);
    for (String column : List.of("driver_id", "score")) {
      long startNanos = System.nanoTime();
      control.execute("CREATE INDEX ON vehicles (" + column + ")");
      System.out.printf(
          Locale.ROOT, "%s_index_seconds %.2f%n", column, (System.nanoTime() - startNanos) / 1e9);
    }
  }

  private void writeAtRate() throws SQLException {
    SplittableRandom random = new SplittableRandom();
    long startNanos = System.nanoTime();
    try (SqlClient writer = new SqlClient(addresses, 0);
        Statement statement = writer.getConnection().createStatement()) {
      for (long round = 0; isWriting; round++) {
        Waiting.sleepUntil(startNanos + round * NANOS_PER_SECOND / WRITES_PER_SECOND);
        int[] vehicleIds =
            IntStream.generate(() -> fleet.selectVehicle(random))
                .limit(Math.ceilDiv(options.changeRate, WRITES_PER_SECOND))
                .distinct()
                .toArray();
        statement.execute(fleet.recordReports(vehicleIds, cluster == null));
      }
    }
  }

  private void measureKind(ReadKind kind, SqlClient control) throws IOException {
    Histogram micros = new ConcurrentHistogram(3);
    long startNanos = System.nanoTime() + options.warmUpSeconds * NANOS_PER_SECOND;
    long endNanos = startNanos + options.seconds * NANOS_PER_SECOND;
    try (TaskGroup readers = new TaskGroup("reader", options.clientCount)) {
      for (int client = 0; client < options.clientCount; client++) {
        readers.submit(() -> readRepeatedly(kind, startNanos, endNanos, micros));
      }
      if (cluster != null && options.killsWorkers) {
        Waiting.sleepUntil((startNanos + endNanos) / 2);
        String query = "SELECT node_id FROM termflow.tasks WHERE view_name = 'vehicles'";
        String nodeId = control.queryRows(query, row -> row.getString(1)).getFirst();
        cluster.signalNode(nodeId, NodeProcess.Signal.KILL);
        Waiting.sleepFor(Duration.ofSeconds(2));
        cluster.startNode(nodeId);
      }
      readers.awaitAll();
    }
    System.out.printf(
        Locale.ROOT,
        "%-10s %10d %8.2f %8.2f %8.1f%n",
        kind,
        micros.getTotalCount() / options.seconds,
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3);
  }

  /** Records the reads that end after {@code startNanos}. */
  private void readRepeatedly(ReadKind kind, long startNanos, long endNanos, Histogram micros) {
    SplittableRandom random = new SplittableRandom();
    try (SqlClient client = new SqlClient(addresses, 0)) {
      for (long readNanos = System.nanoTime(); readNanos - endNanos < 0; ) {
        try {
          if (!fleet.checkRead(kind, client.prepareStatement(kind.query), random)) {
            wrongAnswerCount.increment();
          }
        } catch (SQLException failure) {
          System.err.println("A read failed: " + failure.getMessage());
          failedReadCount.increment();
          return;
        }
        long nowNanos = System.nanoTime();
        if (nowNanos - startNanos >= 0) {
          micros.recordValue((nowNanos - readNanos) / 1000);
        }
        readNanos = nowNanos;
      }
    }
  }
}
