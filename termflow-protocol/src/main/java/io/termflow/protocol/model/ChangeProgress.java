package io.termflow.protocol.model;

import org.jspecify.annotations.Nullable;

/**
 * How far the task of a change log has come. The coordinators store it with a delay, so the log and
 * the sink's target can be further.
 *
 * @param recorded the changes up to this epoch are in the log
 * @param checked later than {@code recorded} while the epochs between them have duplicate keys
 * @param deliveredOffset the target has committed the frames before it
 * @param deliveredEpoch as clients see it; 0 before the first
 * @param recordingError why no further epoch is recorded; it is final
 * @param deliveryError why the delivery waits for ALTER SINK ... RESUME
 * @param isDiscarded whether the log no longer has the frames from {@code deliveredOffset} on
 */
public record ChangeProgress(
    EpochCursor recorded,
    EpochCursor checked,
    long deliveredOffset,
    long deliveredEpoch,
    @Nullable String recordingError,
    @Nullable String deliveryError,
    boolean isDiscarded) {
  public static ChangeProgress createInitial(EpochCursor start) {
    return new ChangeProgress(start, start, 0, 0, null, null, false);
  }

  /** Returns the later positions of both, and keeps every error. */
  public ChangeProgress mergeWith(ChangeProgress other) {
    return new ChangeProgress(
        recorded.advanceTo(other.recorded),
        checked.advanceTo(other.checked),
        Math.max(deliveredOffset, other.deliveredOffset),
        Math.max(deliveredEpoch, other.deliveredEpoch),
        recordingError == null || other.isDiscarded ? other.recordingError : recordingError,
        deliveryError == null ? other.deliveryError : deliveryError,
        isDiscarded || other.isDiscarded);
  }

  public ChangeProgress withRecorded(EpochCursor cursor) {
    return new ChangeProgress(
        cursor,
        checked.advanceTo(cursor),
        deliveredOffset,
        deliveredEpoch,
        recordingError,
        deliveryError,
        isDiscarded);
  }

  public ChangeProgress withChecked(EpochCursor cursor) {
    return new ChangeProgress(
        recorded,
        cursor,
        deliveredOffset,
        deliveredEpoch,
        recordingError,
        deliveryError,
        isDiscarded);
  }

  public ChangeProgress withDelivered(long offset, long epoch) {
    return new ChangeProgress(
        recorded, checked, offset, epoch, recordingError, deliveryError, isDiscarded);
  }

  public ChangeProgress withRecordingError(String error) {
    return new ChangeProgress(
        recorded, checked, deliveredOffset, deliveredEpoch, error, deliveryError, isDiscarded);
  }

  public ChangeProgress withDeliveryError(@Nullable String error) {
    return new ChangeProgress(
        recorded, checked, deliveredOffset, deliveredEpoch, recordingError, error, isDiscarded);
  }

  public ChangeProgress markDiscarded(String error) {
    return new ChangeProgress(
        recorded, checked, deliveredOffset, deliveredEpoch, error, null, true);
  }

  /** Returns why the sink is stopped, or null. */
  public @Nullable String findStopCause() {
    return recordingError == null ? deliveryError : recordingError;
  }
}
