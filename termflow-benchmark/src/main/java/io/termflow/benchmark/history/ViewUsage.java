package io.termflow.benchmark.history;

/** The cost of one view: the cores that its tasks keep busy, and the size of their state. */
public record ViewUsage(double busyCores, long stateBytes) {}
