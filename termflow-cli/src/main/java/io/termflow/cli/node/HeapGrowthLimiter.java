package io.termflow.cli.node;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Starts a full collection when a worker's heap has grown well beyond its live data. Java 25's
 * serial collector expands the old generation instead of collecting it, up to the maximum heap
 * size. The maximums of a machine's workers add up to more than its memory, so promoted garbage
 * would eventually exhaust that. See journal/cores-at-full-load.md.
 */
final class HeapGrowthLimiter {
  /**
   * The system property with which {@link NodeJvm} enables it, because other collectors do not need
   * it.
   */
  static final String ENABLED_PROPERTY = "termflow.limit.heap.growth";

  private static final long MEAN_CHECK_INTERVAL_MILLIS = 10_000;

  /**
   * This much live data is collected in about 0.1 s, so its heap need not grow to make collections
   * rare. Such a worker promotes about 1 MiB per minute, and would keep growing for hours.
   */
  private static final long MAX_SMALL_LIVE_BYTES = 48L << 20;

  private final long initialHeapBytes;
  private long limitBytes;
  private boolean wasAboveLimit;

  HeapGrowthLimiter(long initialHeapBytes) {
    this.initialHeapBytes = initialHeapBytes;
    limitBytes =
        initialHeapBytes <= 2 * MAX_SMALL_LIVE_BYTES ? initialHeapBytes : initialHeapBytes * 3 / 2;
  }

  static void startIfEnabled() {
    if (Boolean.getBoolean(ENABLED_PROPERTY)) {
      Thread.ofPlatform()
          .name("heap-limiter")
          .daemon()
          .start(new HeapGrowthLimiter(Runtime.getRuntime().totalMemory())::checkRepeatedly);
    }
  }

  /**
   * Waits for a second check above the limit, so that the pause does not fall into the restore that
   * grew the heap.
   */
  boolean isCollectionDue(long heapBytes) {
    boolean isDue = wasAboveLimit && heapBytes > limitBytes;
    wasAboveLimit = !isDue && heapBytes > limitBytes;
    return isDue;
  }

  /** Memory that the heap still has after a collection can fill again at no cost to the machine. */
  void recordCollection(long heapBytes, long liveBytes) {
    limitBytes =
        Math.max(
            heapBytes,
            liveBytes <= MAX_SMALL_LIVE_BYTES
                ? liveBytes * 5 / 2
                : initialHeapBytes + 2 * liveBytes);
  }

  private void checkRepeatedly() {
    Runtime runtime = Runtime.getRuntime();
    try {
      while (true) {
        // Workers with the same load then do not pause together.
        Thread.sleep(
            ThreadLocalRandom.current()
                .nextLong(MEAN_CHECK_INTERVAL_MILLIS / 2, MEAN_CHECK_INTERVAL_MILLIS * 3 / 2));
        if (isCollectionDue(runtime.totalMemory())) {
          System.gc();
          recordCollection(runtime.totalMemory(), runtime.totalMemory() - runtime.freeMemory());
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
