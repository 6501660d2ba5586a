package io.termflow.benchmark.screens;

import io.termflow.benchmark.workload.ZipfDistribution;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Vehicles that report with Zipf-distributed frequencies, and move to the next zone with every
 * fourth report. Each screen watches one zone, or one block of vehicle ids.
 */
final class Fleet {
  /**
   * Of the screens that share a number, the first three watch that zone, and the others that block.
   */
  static final int SCREENS_PER_ZONE = 5;

  private static final int ZONE_SCREEN_COUNT = 3;
  private static final int REPORTS_PER_MOVE = 4;
  private static final double ZIPF_EXPONENT = 0.6;

  final int vehicleCount;
  private final int zoneCount;
  private final int blockSize;
  private final ZipfDistribution distribution;
  private final long seed;

  Fleet(int vehicleCount, int screenCount, long seed) {
    this.vehicleCount = vehicleCount;
    this.seed = seed;
    zoneCount = Math.ceilDiv(screenCount, SCREENS_PER_ZONE);
    blockSize = Math.ceilDiv(vehicleCount, zoneCount);
    distribution = new ZipfDistribution(vehicleCount, ZIPF_EXPONENT);
  }

  List<String> listDefinitions() {
    return List.of(
        "CREATE TABLE reports (vehicle_id int) WITH (partitions = 1)",
        "CREATE MATERIALIZED VIEW vehicles AS SELECT vehicle_id, (vehicle_id + count(*) / %d) %% %d AS zone, count(*) AS report_count FROM reports GROUP BY vehicle_id"
            .formatted(REPORTS_PER_MOVE, zoneCount));
  }

  /** Returns the vehicle of each offset of the table, starting with one report of every vehicle. */
  PrimitiveIterator.OfInt createReports() {
    SplittableRandom random = new SplittableRandom(seed);
    return IntStream.concat(
            IntStream.range(0, vehicleCount), IntStream.generate(() -> selectVehicle(random)))
        .iterator();
  }

  int selectVehicle(RandomGenerator random) {
    return distribution.getKey(random.nextDouble());
  }

  int getZone(int vehicleId, long reportCount) {
    return (int) ((vehicleId + reportCount / REPORTS_PER_MOVE) % zoneCount);
  }

  /** No two screens have the same filter. */
  String getQuery(int screenIndex) {
    int number = screenIndex / SCREENS_PER_ZONE;
    int firstId = number * blockSize;
    return "SELECT vehicle_id, zone, report_count FROM vehicles WHERE "
        + switch (screenIndex % SCREENS_PER_ZONE) {
          case 0 -> "zone = " + number;
          case 1 -> "zone IN (-1, " + number + ")";
          case 2 -> "report_count > 0 AND zone = " + number;
          case 3 -> "vehicle_id BETWEEN " + firstId + " AND " + (firstId + blockSize - 1);
          default -> "vehicle_id / " + blockSize + " = " + number;
        };
  }

  static long hashRow(long vehicleId, long zone, long reportCount) {
    return new SplittableRandom((vehicleId * 1_000_003 + zone) * 1_000_000_007 + reportCount)
        .nextLong();
  }

  /**
   * The sums of {@link #hashRow} over the rows of each screen, at a growing prefix of the table.
   */
  final class Checksums {
    private final PrimitiveIterator.OfInt reports = createReports();
    private final long[] reportCounts = new long[vehicleCount];
    private final long[] zoneSums = new long[zoneCount];
    private final long[] blockSums = new long[zoneCount];
    private long offset;

    void advanceTo(long endOffset) {
      for (; offset < endOffset; offset++) {
        int vehicleId = reports.nextInt();
        if (reportCounts[vehicleId] > 0) {
          addRow(vehicleId, -1);
        }
        reportCounts[vehicleId]++;
        addRow(vehicleId, 1);
      }
    }

    private void addRow(int vehicleId, int weight) {
      int zone = getZone(vehicleId, reportCounts[vehicleId]);
      long hash = weight * hashRow(vehicleId, zone, reportCounts[vehicleId]);
      zoneSums[zone] += hash;
      blockSums[vehicleId / blockSize] += hash;
    }

    long getChecksum(int screenIndex) {
      return (screenIndex % SCREENS_PER_ZONE < ZONE_SCREEN_COUNT ? zoneSums : blockSums)
          [screenIndex / SCREENS_PER_ZONE];
    }
  }
}
