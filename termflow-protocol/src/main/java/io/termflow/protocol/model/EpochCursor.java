package io.termflow.protocol.model;

/**
 * An epoch in a series of views that have replaced each other. A replacement has a higher id.
 *
 * @param epoch 0 for the empty result before the view's first epoch
 */
public record EpochCursor(long viewId, long epoch) {
  public boolean isBefore(EpochCursor other) {
    return viewId != other.viewId ? viewId < other.viewId : epoch < other.epoch;
  }

  public EpochCursor advanceTo(EpochCursor other) {
    return isBefore(other) ? other : this;
  }
}
