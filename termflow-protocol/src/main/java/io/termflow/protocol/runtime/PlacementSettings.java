package io.termflow.protocol.runtime;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/**
 * How the coordinator leader places views. The defaults keep the number of views that one worker's
 * failure resets small; journal/narrow-and-wide-placement.md compares them with the alternatives.
 *
 * @param defaultParallelism the initial task count of a view without the {@code parallelism}
 *     option. More tasks even out the load, but cost more messages, and a failure resets more
 *     views. Raise it for a few heavy views on many workers
 * @param isPacked whether the tasks of a view prefer one host to different hosts. A host's failure
 *     then resets fewer views, and exchanges stay off the network. It is off because such a view
 *     loses all of its tasks at once, and its load stays on one host. Turn it on if whole hosts
 *     fail more often than single workers
 */
public record PlacementSettings(int defaultParallelism, boolean isPacked) {
  public static final PlacementSettings DEFAULT = new PlacementSettings(2, false);
  private static final int MAX_DEFAULT_PARALLELISM = 64;

  /**
   * Reads the system properties {@code termflow.default.parallelism} and {@code
   * termflow.placement}.
   */
  public static PlacementSettings readProperties() {
    String parallelism =
        System.getProperty(
            "termflow.default.parallelism", String.valueOf(DEFAULT.defaultParallelism));
    String placement = System.getProperty("termflow.placement", "spread");
    if (!parallelism.matches("[1-9]\\d?")
        || Integer.parseInt(parallelism) > MAX_DEFAULT_PARALLELISM) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "termflow.default.parallelism is \""
              + parallelism
              + "\", but must be between 1 and "
              + MAX_DEFAULT_PARALLELISM);
    }
    if (!placement.matches("spread|pack")) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "termflow.placement is \"" + placement + "\", but must be spread or pack");
    }
    return new PlacementSettings(Integer.parseInt(parallelism), placement.equals("pack"));
  }
}
