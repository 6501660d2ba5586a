package io.termflow.protocol.model;

import io.termflow.dataflow.failure.FailedRow;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the coordinator needs to continue a view from its committed epoch.
 *
 * @param parallelism the task count that the user chose, or 0
 * @param committed null if the view must start from the retained input. If its chunk ranges have no
 *     holders, they are lost
 * @param inputs the epochs of the input views that {@code committed} contains
 * @param failedRow set if failing rows keep {@code committed} from the view's readers
 * @param lastGood the epoch that those readers receive instead
 * @param acceptedRangesMicros the time from which its inputs may start at different rows
 */
public record ViewSnapshot(
    long viewId,
    int parallelism,
    @Nullable CommittedEpoch committed,
    List<EpochOfView> inputs,
    @Nullable FailedRow failedRow,
    @Nullable CommittedEpoch lastGood,
    @Nullable Long acceptedRangesMicros) {
  /** An epoch of the view {@code viewId}. */
  public record EpochOfView(long viewId, CommittedEpoch epoch) {}

  /** Returns the snapshot of a view that starts from the retained input. */
  public ViewSnapshot withoutState() {
    return new ViewSnapshot(viewId, parallelism, null, List.of(), null, null, null);
  }

  /** Returns whether the view must be rebuilt, because its epoch or that of an input is lost. */
  public boolean isLost() {
    return (committed != null && committed.isMarkedLost())
        || inputs.stream().anyMatch(input -> input.epoch().isMarkedLost());
  }

  /** Returns each epoch whose checkpoint the view needs, those of its inputs included. */
  public List<EpochOfView> listEpochs() {
    return Stream.concat(
            Stream.of(committed, lastGood)
                .filter(Objects::nonNull)
                .map(epoch -> new EpochOfView(viewId, epoch)),
            inputs.stream())
        .toList();
  }

  /** Applies {@code newId} to the view ids, and {@code newEpoch} to each of {@link #listEpochs}. */
  public ViewSnapshot mapEpochs(
      LongUnaryOperator newId, Function<EpochOfView, CommittedEpoch> newEpoch) {
    return new ViewSnapshot(
        newId.applyAsLong(viewId),
        parallelism,
        committed == null ? null : newEpoch.apply(new EpochOfView(viewId, committed)),
        inputs.stream()
            .map(input -> new EpochOfView(newId.applyAsLong(input.viewId()), newEpoch.apply(input)))
            .toList(),
        failedRow,
        lastGood == null ? null : newEpoch.apply(new EpochOfView(viewId, lastGood)),
        acceptedRangesMicros);
  }
}
