package io.termflow.coordinator.placement;

/**
 * What one task costs its worker.
 *
 * @param busyFraction processing time per elapsed time
 */
public record TaskLoad(double busyFraction, long stateBytes) {}
