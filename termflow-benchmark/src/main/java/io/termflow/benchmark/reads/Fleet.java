package io.termflow.benchmark.reads;

import io.termflow.benchmark.workload.ZipfDistribution;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The rows of the benchmark, and what a read of them may return. Each report changes the score of
 * its vehicle but not its rank, so every answer has known ids. Thread-safe.
 */
final class Fleet {
  static final int VEHICLES_PER_DRIVER = 10;

  /** A prime above any vehicle count, so that multiplying by it permutes the ids. */
  private static final long RANK_FACTOR = 2_654_435_761L;

  private static final int SCORES_PER_RANK = 1000;
  private static final double ZIPF_EXPONENT = 0.6;

  private final int vehicleCount;
  private final int[] vehicleIdsByRank;
  private final ZipfDistribution distribution;

  /** By vehicle, the reports that were sent, and the most that a finished read has returned. */
  private final AtomicIntegerArray sentCounts;

  private final AtomicIntegerArray readCounts;

  Fleet(int vehicleCount) {
    this.vehicleCount = vehicleCount;
    vehicleIdsByRank = new int[vehicleCount];
    IntStream.range(0, vehicleCount).forEach(id -> vehicleIdsByRank[getRank(id)] = id);
    distribution = new ZipfDistribution(vehicleCount, ZIPF_EXPONENT);
    sentCounts = new AtomicIntegerArray(vehicleCount);
    readCounts = new AtomicIntegerArray(vehicleCount);
  }

  /** Returns the statements that make {@code vehicles} and {@code drivers} from the reports. */
  List<String> listDefinitions(boolean isPostgres) {
    String prefix = isPostgres ? "CREATE TABLE " : "CREATE MATERIALIZED VIEW ";
    String vehicles =
        "vehicles AS SELECT vehicle_id, min(vehicle_id / %d) AS driver_id, count(*) AS report_count, %s AS score FROM reports GROUP BY 1"
            .formatted(VEHICLES_PER_DRIVER, formatScore("count(*)"));
    String drivers =
        "drivers AS SELECT vehicle_id / %d AS driver_id, min(vehicle_id) AS first_vehicle_id FROM reports GROUP BY 1"
            .formatted(VEHICLES_PER_DRIVER);
    return isPostgres
        ? List.of(
            prefix + vehicles + " ORDER BY 1",
            prefix + drivers,
            "ALTER TABLE vehicles ADD PRIMARY KEY (vehicle_id)",
            "ALTER TABLE drivers ADD PRIMARY KEY (driver_id)",
            "VACUUM ANALYZE")
        : List.of(prefix + vehicles, prefix + drivers);
  }

  /** Returns a statement that applies one report of each of the distinct {@code vehicleIds}. */
  String recordReports(int[] vehicleIds, boolean isPostgres) {
    Arrays.stream(vehicleIds).forEach(sentCounts::incrementAndGet);
    String array = "'" + Arrays.toString(vehicleIds).replace('[', '{').replace(']', '}') + "'";
    return isPostgres
        ? "UPDATE vehicles SET report_count = report_count + 1, score = %s WHERE vehicle_id = ANY(%s)"
            .formatted(formatScore("(report_count + 1)"), array)
        : "INSERT INTO reports SELECT unnest(" + array + "::int[])";
  }

  int selectVehicle(RandomGenerator random) {
    return vehicleIdsByRank[distribution.getKey(random.nextDouble())];
  }

  /** Runs {@code query}, the statement of {@code kind}, and returns whether its answer is right. */
  boolean checkRead(ReadKind kind, PreparedStatement query, RandomGenerator random)
      throws SQLException {
    int[] expectedIds = bindParameters(kind, query, selectVehicle(random));
    int[] minCounts = Arrays.stream(expectedIds).map(readCounts::get).toArray();
    boolean isOrdered = kind != ReadKind.DRIVER && kind != ReadKind.RANGE;
    boolean[] isReturned = new boolean[expectedIds.length];
    int rowCount = 0;
    try (ResultSet row = query.executeQuery()) {
      for (; row.next(); rowCount++) {
        int id = row.getInt(1);
        int count = row.getInt(3);
        int position = isOrdered ? rowCount : id - expectedIds[0];
        if (position < 0
            || position >= expectedIds.length
            || id != expectedIds[position]
            || isReturned[position]
            || row.getInt(2) != id / VEHICLES_PER_DRIVER
            || count < Math.max(1, minCounts[position])
            || count > 1 + sentCounts.get(id)
            || row.getLong(4) != (long) getRank(id) * SCORES_PER_RANK + count % SCORES_PER_RANK) {
          return false;
        }
        isReturned[position] = true;
        if (count > minCounts[position]) {
          readCounts.accumulateAndGet(id, count, Math::max);
        }
      }
    }
    return rowCount == expectedIds.length;
  }

  /** Returns the ids of the rows that the query must return. */
  private int[] bindParameters(ReadKind kind, PreparedStatement query, int vehicleId)
      throws SQLException {
    return switch (kind) {
      case KEY, JOIN -> {
        query.setInt(1, vehicleId);
        yield new int[] {vehicleId};
      }
      case DRIVER -> {
        query.setInt(1, vehicleId / VEHICLES_PER_DRIVER);
        yield listIds(vehicleId - vehicleId % VEHICLES_PER_DRIVER, VEHICLES_PER_DRIVER);
      }
      case RANGE, PAGE -> {
        query.setInt(1, vehicleId);
        if (kind == ReadKind.RANGE) {
          query.setInt(2, vehicleId + ReadKind.PAGE_ROW_COUNT - 1);
        }
        yield listIds(vehicleId, ReadKind.PAGE_ROW_COUNT);
      }
      case TOP, TOP_JOIN -> {
        int endRank = vehicleId + 1;
        query.setLong(1, (long) endRank * SCORES_PER_RANK);
        yield IntStream.rangeClosed(1, Math.min(endRank, ReadKind.PAGE_ROW_COUNT))
            .map(distance -> vehicleIdsByRank[endRank - distance])
            .toArray();
      }
    };
  }

  private int[] listIds(int firstId, int maxCount) {
    return IntStream.range(firstId, Math.min(vehicleCount, firstId + maxCount)).toArray();
  }

  private int getRank(int vehicleId) {
    return (int) (vehicleId * RANK_FACTOR % vehicleCount);
  }

  private String formatScore(String reportCount) {
    return "vehicle_id * %d %% %d * %d + %s %% %d"
        .formatted(RANK_FACTOR, vehicleCount, SCORES_PER_RANK, reportCount, SCORES_PER_RANK);
  }
}
