package io.termflow.peer;

import java.io.PrintStream;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The result of the freight workload on Flink. See docs/comparison.md for the fields.
 *
 * @param extrapolatedCores the cores that all views would need at this rate, if cost is
 *     proportional to their number
 */
record FreightReport(
    Settings settings,
    double cores,
    double cpuSecondsPerMillionEvents,
    double achievedEventsPerSecond,
    double extrapolatedCores,
    double checkpointsPerJobSecond,
    double loadAverage,
    int unexplainedRestartCount,
    Map<String, Double> lagSecondsByJob,
    Map<String, Long> sinkRowCounts,
    List<Kill> kills) {
  private static final double LAG_LIMIT_SECONDS = 2;

  record Settings(
      String layout,
      long seed,
      int viewCount,
      int eventsPerSecond,
      int seconds,
      int warmUpSeconds,
      int taskManagerCount,
      int taskCount,
      int processorCount) {}

  /**
   * The seconds from one SIGKILL to the first completed checkpoint, for each view that restarted
   * and has one.
   */
  record Kill(int affectedViewCount, List<Double> recoverySeconds) {}

  void printTable(PrintStream output) {
    output.printf(
        Locale.ROOT,
        """

        Flink, %s: %d views, %d tasks, %d TaskManagers, %d processors, load average %.1f
        Events per second, mean over jobs   %,.0f of %,d
        Largest lag at the end              %.1f s (%d jobs above %.0f s)
        Checkpoints per job and second      %.2f
        Jobs restarted without a kill       %d
        Sink rows                           %,d (%d views have none)
        Cores, measured                     %.2f
        CPU seconds per million events      %.2f
        Cores for all views at this rate    %.1f (extrapolated by the number of views)
        """,
        settings.layout(),
        settings.viewCount(),
        settings.taskCount(),
        settings.taskManagerCount(),
        settings.processorCount(),
        loadAverage,
        achievedEventsPerSecond,
        settings.eventsPerSecond(),
        Collections.max(lagSecondsByJob.values()),
        lagSecondsByJob.values().stream().filter(lag -> lag > LAG_LIMIT_SECONDS).count(),
        LAG_LIMIT_SECONDS,
        checkpointsPerJobSecond,
        unexplainedRestartCount,
        sinkRowCounts.values().stream().mapToLong(Long::longValue).sum(),
        sinkRowCounts.values().stream().filter(count -> count == 0).count(),
        cores,
        cpuSecondsPerMillionEvents,
        extrapolatedCores);
    for (Kill kill : kills) {
      List<Double> seconds = kill.recoverySeconds();
      output.printf(
          Locale.ROOT,
          "Kill: %d views restarted, %d recovered",
          kill.affectedViewCount(),
          seconds.size());
      if (!seconds.isEmpty()) {
        output.printf(
            Locale.ROOT,
            "; first checkpoint after %.2f s (median), %.2f s (worst)",
            seconds.get(seconds.size() / 2),
            seconds.getLast());
      }
      output.println();
    }
  }
}
