package io.termflow.benchmark.workload;

/**
 * One write statement of a workload.
 *
 * @param index the position in the workload
 * @param isCopy whether the payload is CSV for a COPY, or the text of a statement
 * @param scheduledNanos the send time, counted from the start of the load; negative for reference
 *     data that is loaded first
 */
public record Step(int index, String table, boolean isCopy, int rowCount, long scheduledNanos) {
  public static final long BEFORE_LOAD = -1;

  public boolean isBeforeLoad() {
    return scheduledNanos < 0;
  }
}
