package io.termflow.benchmark.history;

import io.termflow.benchmark.workload.Step;

/** An acknowledged write, and its position as {@code termflow.last_write} reports it. */
public record Write(Step step, int partition, long endOffset, long acknowledgedNanos) {}
