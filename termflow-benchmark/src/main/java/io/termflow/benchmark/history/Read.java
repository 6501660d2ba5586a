package io.termflow.benchmark.history;

import org.jspecify.annotations.Nullable;

/**
 * One read of a view.
 *
 * @param epoch null if the read failed
 * @param isProbe whether it only asked for the epoch, during a fault
 */
public record Read(
    long scheduledNanos, long responseNanos, @Nullable Epoch epoch, boolean isProbe) {}
