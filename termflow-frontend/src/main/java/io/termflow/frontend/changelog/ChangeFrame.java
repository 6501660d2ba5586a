package io.termflow.frontend.changelog;

import io.termflow.connector.sink.RowChanges;
import org.jspecify.annotations.Nullable;

/**
 * One row of a change log. The last frame of a step has no {@code changes}.
 *
 * @param recorderId random, so that it differs between copies of a cluster that have diverged
 * @param startBytes the size of all earlier frames
 * @param index within the step
 * @param conflict why the epoch of {@code step} cannot be delivered; the next step includes it
 */
public record ChangeFrame(
    long recorderId,
    long startBytes,
    ChangeStep step,
    int index,
    @Nullable RowChanges changes,
    @Nullable String conflict) {
  public boolean isStepEnd() {
    return changes == null;
  }
}
