package io.termflow.coordinator;

import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.EpochHistory;
import io.termflow.coordinator.state.NeededEpochs;
import io.termflow.coordinator.state.Proposer;
import io.termflow.coordinator.state.ViewRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Shortens the largest histories for subscribers if, even compressed, they would exhaust the memory
 * of a coordinator.
 */
final class HistoryLimiter {
  private static final int MEMORY_DIVISOR = 8;

  private record History(long viewId, EpochHistory epochs, long byteCount) {}

  private final ClusterState state;
  private final Proposer proposer;
  private final long ownMemoryBytes;

  HistoryLimiter(ClusterState state, Proposer proposer, long ownMemoryBytes) {
    this.state = state;
    this.proposer = proposer;
    this.ownMemoryBytes = ownMemoryBytes;
  }

  void trimHistories() {
    List<History> histories = measureHistories();
    histories.sort(Comparator.comparingLong(History::byteCount));
    long remainingBytes =
        Math.min(ownMemoryBytes, state.getNodes().getMinCoordinatorMemoryBytes()) / MEMORY_DIVISOR;
    for (int index = 0; index < histories.size(); index++) {
      History history = histories.get(index);
      long shareBytes = Math.min(history.byteCount(), remainingBytes / (histories.size() - index));
      remainingBytes -= shareBytes;
      int epochCount = history.epochs().getEpochCount();
      long keptCount =
          Math.max(
              ChangeRequests.MAX_SEPARATE_EPOCH_COUNT,
              epochCount * shareBytes / history.byteCount());
      NeededEpochs needed = state.getRetainedEpochs().getNeededEpochs(history.viewId());
      List<Long> epochs =
          history.epochs().listUnusedEpochs(Math.max(0, epochCount - keptCount)).stream()
              .filter(epoch -> !needed.containsEpoch(epoch))
              .toList();
      if (!epochs.isEmpty()) {
        proposer.proposeChange(new Change.RemoveFromHistory(history.viewId(), epochs), _ -> {});
      }
    }
  }

  private List<History> measureHistories() {
    List<History> histories = new ArrayList<>();
    for (ViewRecord view : state.listViewsWithHistory()) {
      EpochHistory epochs = state.getRetainedEpochs().getHistory(view.viewId());
      long byteCount = epochs.estimateCompressedBytes();
      if (byteCount > 0) {
        histories.add(new History(view.viewId(), epochs, byteCount));
      }
    }
    return histories;
  }
}
