package io.termflow.coordinator.placement;

/**
 * What one task costs its worker.
 *
 * @param busyFraction the fraction of the worker's thread that the task needs to keep up
 */
public record TaskLoad(double busyFraction, long stateBytes) {}
