package io.termflow.protocol.runtime;

import io.termflow.protocol.model.Role;

/** How a node's memory setting is divided. Workers and the placement must agree on it. */
public final class MemoryShares {
  /** The directories and bitmaps of a spilled state take about this fraction of its size. */
  private static final int STATE_BYTES_PER_UNPAGED_BYTE = 64;

  /** A worker's classes, work arrays and chunks in transit, which no budget covers. */
  private static final long FIXED_WORKER_BYTES = 48L << 20;

  private MemoryShares() {}

  /** Returns the memory for state, above which a worker spills. */
  public static long getBufferPoolBytes(long memoryBytes) {
    return Math.clamp(
        memoryBytes * 70 / 100 - FIXED_WORKER_BYTES,
        memoryBytes / 4,
        getAdmissionLimitBytes(memoryBytes));
  }

  /**
   * Returns the memory that a state of {@code stateBytes} needs if all of its pages are spilled.
   */
  public static long getMinimumMemoryBytes(long stateBytes) {
    return stateBytes / STATE_BYTES_PER_UNPAGED_BYTE;
  }

  /** The inverse of {@link #getMinimumMemoryBytes}. */
  public static long getMaximumStateBytes(long memoryBytes) {
    return memoryBytes * STATE_BYTES_PER_UNPAGED_BYTE;
  }

  /** The rest is for garbage, and for objects that are too small or short-lived to reserve. */
  public static long getBudgetBytes(Role role, long memoryBytes) {
    return role == Role.WORKER ? memoryBytes / 4 * 3 : memoryBytes / 3 * 2;
  }

  /** Returns what tasks and standbys may use. The rest of the budget is for buffers and reads. */
  public static long getStateLimitBytes(long memoryBytes) {
    return memoryBytes * 65 / 100;
  }

  /**
   * Returns up to where a new task or standby may fill a worker that has tasks. The distance to the
   * state limit lets those tasks vary in size.
   */
  public static long getAdmissionLimitBytes(long memoryBytes) {
    return memoryBytes * 61 / 100;
  }
}
