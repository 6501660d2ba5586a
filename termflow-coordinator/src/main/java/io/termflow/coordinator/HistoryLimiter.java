package io.termflow.coordinator;

import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.Proposer;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.core.budget.HeapSizes;
import io.termflow.protocol.model.CommittedEpoch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Shortens the largest histories for subscribers while all exceed their share of the memory. */
final class HistoryLimiter {
  private static final int MEMORY_DIVISOR = 8;
  private static final int SAMPLE_EPOCH_COUNT = 8;

  private record History(long viewId, int epochCount, long epochBytes) {
    long getByteCount() {
      return epochCount * epochBytes;
    }
  }

  private final ClusterState state;
  private final Proposer proposer;
  private final long limitBytes;

  HistoryLimiter(ClusterState state, Proposer proposer, long memoryBytes) {
    this.state = state;
    this.proposer = proposer;
    limitBytes = memoryBytes / MEMORY_DIVISOR;
  }

  void trimHistories() {
    List<History> histories = measureHistories();
    histories.sort(Comparator.comparingLong(History::getByteCount));
    long remainingBytes = limitBytes;
    for (int index = 0; index < histories.size(); index++) {
      History history = histories.get(index);
      long shareBytes = remainingBytes / (histories.size() - index);
      remainingBytes -= Math.min(shareBytes, history.getByteCount());
      long keptCount =
          Math.max(ChangeRequests.MAX_SEPARATE_EPOCH_COUNT, shareBytes / history.epochBytes());
      List<Long> epochs =
          state
              .getRetainedEpochs()
              .listUnusedEpochs(history.viewId(), Math.max(0, history.epochCount() - keptCount));
      if (!epochs.isEmpty()) {
        proposer.proposeChange(new Change.RemoveFromHistory(history.viewId(), epochs), _ -> {});
      }
    }
  }

  private List<History> measureHistories() {
    List<History> histories = new ArrayList<>();
    for (ViewRecord view : state.getViews()) {
      List<CommittedEpoch> epochs = state.getRetainedEpochs().listHistory(view.viewId());
      if (epochs.size() >= SAMPLE_EPOCH_COUNT) {
        long sampleBytes =
            HeapSizes.estimateBytes(
                epochs.subList(epochs.size() - SAMPLE_EPOCH_COUNT, epochs.size()));
        histories.add(new History(view.viewId(), epochs.size(), sampleBytes / SAMPLE_EPOCH_COUNT));
      }
    }
    return histories;
  }
}
