package io.termflow.coordinator;

import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The writes that a FLUSH has not awaited in a view. A suspended view loses its error when it
 * resumes, so its readers need another warning until it has them. Only the leader knows them.
 */
final class SkippedFlushes {
  private final ClusterState state;

  /** By view id, the highest required offset of each partition in which it is behind. */
  private final Map<Long, List<PartitionRange>> offsetsByViewId = new HashMap<>();

  SkippedFlushes(ClusterState state) {
    this.state = state;
  }

  /** Follows the end of a wait of {@code view} for {@code offsets} that a suspension caused. */
  void recordOffsets(ViewRecord view, List<PartitionRange> offsets) {
    List<PartitionRange> later = selectMissing(view, offsets);
    List<PartitionRange> merged = new ArrayList<>();
    for (PartitionRange earlier : offsetsByViewId.getOrDefault(view.viewId(), List.of())) {
      PartitionRange other =
          PartitionRange.findRange(later, earlier.relationId(), earlier.partition());
      if (other == null || earlier.endOffset() > other.endOffset()) {
        merged.add(earlier);
      }
    }
    merged.addAll(later);
    if (!merged.isEmpty()) {
      offsetsByViewId.put(view.viewId(), merged);
    }
  }

  /** Forgets the offsets that the view has reached. */
  void handleViewChange(long viewId) {
    offsetsByViewId.computeIfPresent(
        viewId,
        (_, offsets) -> {
          List<PartitionRange> missing =
              state.findView(viewId) instanceof ViewRecord view
                  ? selectMissing(view, offsets)
                  : List.of();
          return missing.isEmpty() ? null : missing;
        });
  }

  Epochs markViews(Epochs epochs) {
    return offsetsByViewId.isEmpty()
        ? epochs
        : new Epochs(
            epochs.catalogVersion(),
            epochs.views().stream()
                .map(
                    view ->
                        offsetsByViewId.containsKey(view.viewId()) ? view.markUnflushed() : view)
                .toList(),
            epochs.workers());
  }

  private static List<PartitionRange> selectMissing(ViewRecord view, List<PartitionRange> offsets) {
    return view.committed() instanceof CommittedEpoch committed
        ? offsets.stream().filter(required -> required.isAheadOf(committed.offsets())).toList()
        : List.of();
  }
}
