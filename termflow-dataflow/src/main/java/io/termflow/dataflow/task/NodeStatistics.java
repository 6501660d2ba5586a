package io.termflow.dataflow.task;

/**
 * The counters of one plan node in one task, since the task started, and the node's state.
 *
 * @param stateBytes without the text values, which all nodes share
 */
public record NodeStatistics(
    long outputRowCount, long busyNanos, long stateRowCount, long stateBytes) {}
