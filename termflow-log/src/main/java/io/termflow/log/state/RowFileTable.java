package io.termflow.log.state;

import io.termflow.log.storage.PartitionId;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The row files that committed statements refer to. It is equal on all replicas. */
public final class RowFileTable {
  /**
   * {@code endOffsets} has, by partition, the end of the last statement with a block in the file.
   */
  public record RowFile(long fileId, long tableId, Map<Integer, Long> endOffsets) {}

  private final Map<Long, RowFile> files = new TreeMap<>();

  public Collection<RowFile> getFiles() {
    return files.values();
  }

  void recordUse(long fileId, PartitionId partition, long endOffset) {
    files
        .computeIfAbsent(fileId, _ -> new RowFile(fileId, partition.tableId(), new TreeMap<>()))
        .endOffsets()
        .put(partition.partition(), endOffset);
  }

  /** Returns the ids of the remaining files. */
  Set<Long> removeFiles(List<Long> fileIds) {
    fileIds.forEach(files::remove);
    return Set.copyOf(files.keySet());
  }

  void replaceFiles(List<RowFile> newFiles) {
    files.clear();
    for (RowFile file : newFiles) {
      files.put(
          file.fileId(),
          new RowFile(file.fileId(), file.tableId(), new TreeMap<>(file.endOffsets())));
    }
  }
}
