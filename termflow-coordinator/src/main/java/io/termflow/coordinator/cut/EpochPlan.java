package io.termflow.coordinator.cut;

import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.model.EpochInput;
import java.util.List;

/**
 * What the barrier of one epoch prescribes.
 *
 * @param freshMicros the wall time up to which the epoch contains all input, unless it ends with a
 *     backlog; {@link #UNCHANGED} if it only repeats the previous epoch
 */
public record EpochPlan(long timeMicros, long freshMicros, EpochInput input) {
  public static final long UNCHANGED = Long.MIN_VALUE;

  /**
   * Returns the plan of an earlier leader's barrier. Its input views or offset limits can be much
   * older than its time, so with those it does not advance the view's fresh time.
   */
  public static EpochPlan fromBarrier(Barrier barrier) {
    EpochInput input = barrier.input();
    boolean readsToEnd =
        input.views().isEmpty()
            && input.maxOffsets().isEmpty()
            && input.requiredOffsets().isEmpty();
    return new EpochPlan(
        barrier.timeMicros(), readsToEnd ? barrier.timeMicros() : UNCHANGED, input);
  }

  /** Returns the epochs of the input views that the epoch contains. */
  public List<PinnedEpoch> listInputEpochs() {
    return input.views().stream()
        .map(view -> new PinnedEpoch(view.step().viewId(), view.step().to(), view.holderIndex()))
        .toList();
  }
}
