package io.termflow.frontend.backup;

import io.termflow.protocol.model.ViewSnapshot;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The offsets at which the epochs of a backup end, by partition of the source cluster. */
final class SavedOffsets {
  private record Partition(long tableId, int index) {}

  private final Map<Partition, NavigableSet<Long>> epochOffsets = new HashMap<>();

  void addSnapshot(ViewSnapshot snapshot) {
    for (ViewSnapshot.EpochOfView epoch : snapshot.listEpochs()) {
      epoch
          .epoch()
          .offsets()
          .forEach(
              range ->
                  getEpochOffsets(range.relationId(), range.partition()).add(range.endOffset()));
    }
  }

  /** Includes the epochs that only a dependent view or the reader of a suspended view uses. */
  NavigableSet<Long> getEpochOffsets(long tableId, int partition) {
    return epochOffsets.computeIfAbsent(new Partition(tableId, partition), _ -> new TreeSet<>());
  }
}
