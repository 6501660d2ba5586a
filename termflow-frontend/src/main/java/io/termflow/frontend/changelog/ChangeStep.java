package io.termflow.frontend.changelog;

import io.termflow.protocol.model.EpochCursor;
import org.jspecify.annotations.Nullable;

/**
 * The two epochs between which some frames have the changes. Epochs without changes have no step.
 *
 * @param fromEpoch of the same view as {@code to}; 0 for the first step of a view
 * @param previous the end of the previous step, or null
 * @param clientEpoch {@code to} as clients see it
 */
public record ChangeStep(
    long fromEpoch,
    EpochCursor to,
    @Nullable EpochCursor previous,
    long clientEpoch,
    long commitMicros,
    boolean isSnapshot) {}
