package io.termflow.coordinator.state;

import io.termflow.protocol.message.ChangeMessage.ChunkSpan;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Queries about the chunks of all retained epochs of a view. */
public final class ChunkLocations {
  private static final Comparator<ChunkSpan> SPAN_ORDER =
      Comparator.comparingLong(ChunkSpan::term)
          .thenComparingInt(ChunkSpan::taskIndex)
          .thenComparingLong(ChunkSpan::firstSequence);

  private ChunkLocations() {}

  /**
   * Returns the ids of the workers, alive or not, that can have chunks of the view. Nothing records
   * those of a replaced view, whose epochs transactions still read, so that can be any worker.
   */
  public static Set<String> listPossibleHolders(ClusterState state, long viewId) {
    Set<String> nodeIds = new LinkedHashSet<>();
    ViewRecord view = state.findView(viewId);
    if (view == null) {
      state.getNodes().listWorkers().forEach(worker -> nodeIds.add(worker.getNodeId()));
      return nodeIds;
    }
    List<CommittedEpoch> epochs = state.getRetainedEpochs().listPinnedEpochs(viewId);
    if (view.committed() != null) {
      epochs.addFirst(view.committed());
    }
    nodeIds.addAll(listNamedHolders(epochs));
    nodeIds.addAll(state.getRetainedEpochs().getHistory(viewId).listHolderIds());
    nodeIds.addAll(state.getRetainedEpochs().listHandoverTargets(viewId));
    return nodeIds;
  }

  /** Returns a new set of the owners and holders that {@code epochs} name. */
  static Set<String> listNamedHolders(List<CommittedEpoch> epochs) {
    Set<String> nodeIds = new LinkedHashSet<>();
    for (CommittedEpoch epoch : epochs) {
      nodeIds.addAll(epoch.owners());
      for (Checkpoint checkpoint : epoch.checkpoints()) {
        checkpoint.ranges().forEach(range -> nodeIds.addAll(range.holders()));
      }
    }
    return nodeIds;
  }

  /** Returns the chunks of both arguments as disjoint spans, ascending for each writer. */
  static List<ChunkSpan> mergeSpans(List<CommittedEpoch> epochs, List<ChunkSpan> otherSpans) {
    List<ChunkSpan> spans = new ArrayList<>(otherSpans);
    for (CommittedEpoch epoch : epochs) {
      for (int taskIndex = 0; taskIndex < epoch.checkpoints().size(); taskIndex++) {
        for (Checkpoint.ChunkRange range : epoch.checkpoints().get(taskIndex).ranges()) {
          spans.add(
              new ChunkSpan(range.term(), taskIndex, range.firstSequence(), range.endSequence()));
        }
      }
    }
    spans.sort(SPAN_ORDER);
    List<ChunkSpan> merged = new ArrayList<>();
    for (ChunkSpan span : spans) {
      ChunkSpan last = merged.isEmpty() ? null : merged.getLast();
      if (last != null
          && last.term() == span.term()
          && last.taskIndex() == span.taskIndex()
          && last.endSequence() >= span.firstSequence()) {
        merged.set(
            merged.size() - 1,
            new ChunkSpan(
                last.term(),
                last.taskIndex(),
                last.firstSequence(),
                Math.max(last.endSequence(), span.endSequence())));
      } else {
        merged.add(span);
      }
    }
    return merged;
  }
}
