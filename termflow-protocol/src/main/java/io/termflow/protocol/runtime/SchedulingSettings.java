package io.termflow.protocol.runtime;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/**
 * How the coordinator leader places views and paces their epochs. The defaults keep the number of
 * views that one worker's failure resets small; journal/narrow-and-wide-placement.md compares them
 * with the alternatives.
 *
 * @param defaultParallelism the initial task count of a view without the {@code parallelism}
 *     option. More tasks even out the load, but cost more messages, and a failure resets more
 *     views. Raise it for a few heavy views on many workers
 * @param isPacked whether the tasks of a view prefer one host to different hosts. A host's failure
 *     then resets fewer views, and exchanges stay off the network. It is off because such a view
 *     loses all of its tasks at once, and its load stays on one host. Turn it on if whole hosts
 *     fail more often than single workers
 * @param fixedEpochMillis the interval of every view's epochs, or 0 to choose it per view. A longer
 *     interval saves CPU time and adds staleness. It is off because a fixed interval cannot give
 *     way on a saturated machine; see journal/epoch-interval.md. Set it if the users' staleness
 *     limit is not the default's half second
 * @param denseTaskCount the tasks of the average worker from which a new view starts with half of
 *     {@code defaultParallelism}. A further task would use no idle processor, and only add its
 *     exchange and its fixed cost per epoch; see journal/automatic-parallelism.md. Raise it if most
 *     views are heavy
 */
public record SchedulingSettings(
    int defaultParallelism, boolean isPacked, int fixedEpochMillis, int denseTaskCount) {
  public static final SchedulingSettings DEFAULT = new SchedulingSettings(2, false, 0, 4);
  private static final int MAX_DEFAULT_PARALLELISM = 64;
  private static final int MIN_FIXED_EPOCH_MILLIS = 50;
  private static final int MAX_FIXED_EPOCH_MILLIS = 1000;
  private static final int MAX_DENSE_TASK_COUNT = 1_000_000;

  /**
   * Reads the system properties {@code termflow.default.parallelism}, {@code termflow.placement}
   * and {@code termflow.epoch.ms}.
   */
  public static SchedulingSettings readProperties() {
    String placement = System.getProperty("termflow.placement", "spread");
    if (!placement.matches("spread|pack")) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "termflow.placement is \"" + placement + "\", but must be spread or pack");
    }
    return new SchedulingSettings(
        readInteger(
            "termflow.default.parallelism", DEFAULT.defaultParallelism, 1, MAX_DEFAULT_PARALLELISM),
        placement.equals("pack"),
        readInteger(
            "termflow.epoch.ms",
            DEFAULT.fixedEpochMillis,
            MIN_FIXED_EPOCH_MILLIS,
            MAX_FIXED_EPOCH_MILLIS),
        readInteger("termflow.dense.tasks", DEFAULT.denseTaskCount, 0, MAX_DENSE_TASK_COUNT));
  }

  private static int readInteger(String property, int defaultValue, int minimum, int maximum) {
    String text = System.getProperty(property);
    if (text == null) {
      return defaultValue;
    }
    int value = text.matches("\\d{1,9}") ? Integer.parseInt(text) : -1;
    if (value < minimum || value > maximum) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          property + " is \"" + text + "\", but must be between " + minimum + " and " + maximum);
    }
    return value;
  }
}
