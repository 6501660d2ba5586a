package io.termflow.testkit.simulation;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Runs a range of seeds on all cores, or replays one with its faults and the nodes' logs. */
public final class SimulationRunner {
  private SimulationRunner() {}

  /** Returns a description of each failure, by seed. */
  static Map<Long, String> runSeeds(long firstSeed, long seedCount) {
    Map<Long, String> failures = Collections.synchronizedMap(new TreeMap<>());
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    AtomicLong readCount = new AtomicLong();
    // A seed with large statements keeps over 1 GiB of simulated disks.
    int threadCount =
        Math.clamp(
            Runtime.getRuntime().maxMemory() >> 31, 1, Runtime.getRuntime().availableProcessors());
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int thread = 0; thread < threadCount; thread++) {
        executor.execute(
            () -> {
              for (long seed; (seed = nextSeed.getAndIncrement()) < firstSeed + seedCount; ) {
                try {
                  readCount.addAndGet(Simulation.runSeed(seed, _ -> {}).getReadCount());
                } catch (RuntimeException | Error failure) {
                  failures.put(
                      seed,
                      failure + (failure.getCause() == null ? "" : ": " + failure.getCause()));
                  System.out.println("seed " + seed + " failed: " + failures.get(seed));
                }
              }
            });
      }
    }
    System.out.println(
        seedCount
            + " seeds from "
            + firstSeed
            + ", "
            + readCount
            + " reads checked, "
            + failures.size()
            + " failed");
    return failures;
  }

  /** Arguments: the first seed, and optionally the number of seeds. */
  public static void main(String[] arguments) {
    long firstSeed = Long.parseLong(arguments[0]);
    if (arguments.length == 1) {
      System.out.println(
          Simulation.runSeed(firstSeed, System.err::println).getReadCount() + " reads checked");
    } else {
      System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
      System.exit(runSeeds(firstSeed, Long.parseLong(arguments[1])).isEmpty() ? 0 : 1);
    }
  }
}
