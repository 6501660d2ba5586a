package io.termflow.protocol.model;

import org.jspecify.annotations.Nullable;

/**
 * Two committed epochs of a view, whose difference a dependent view or a subscriber reads.
 *
 * @param from null for the empty result, which makes the difference a snapshot of {@code to}
 */
public record EpochStep(
    long viewId, String viewName, @Nullable CommittedEpoch from, CommittedEpoch to) {}
