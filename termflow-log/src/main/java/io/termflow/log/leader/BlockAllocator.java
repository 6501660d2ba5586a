package io.termflow.log.leader;

import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogState;
import io.termflow.log.state.RowFileTable.RowFile;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.RowFiles;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.StoreBlock;
import io.termflow.protocol.runtime.Disk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the addresses of blocks during one term, and finds the row files that are no longer
 * needed. The partitions of a table share a file, so that one sync covers them all.
 */
final class BlockAllocator {
  private static final int FILE_NUMBER_BITS = 24;

  /** Keeps a release within one entry; the next round releases further files. */
  private static final int MAX_RELEASED_FILE_COUNT = 100_000;

  private final LogState state;
  private final long fileBytes;

  /** The blocks of a table's base have the negated id, and thereby files of their own. */
  private final Map<Long, BlockAddress> lastAddressesByTable = new HashMap<>();

  private final NavigableMap<Long, Integer> uncommittedCountsByFile = new TreeMap<>();
  private final NavigableSet<Long> discardedFileIds = new TreeSet<>();
  private long nextFileId;
  private boolean hasReleased;

  /**
   * The last applied entry must be of this term; its count then exceeds that of every earlier
   * leader.
   */
  BlockAllocator(LogState state, long fileBytes) {
    this.state = state;
    this.fileBytes = fileBytes;
    nextFileId = state.getEntryCount() << FILE_NUMBER_BITS;
  }

  StoreBlock allocateBlock(long tableId, EncodedBatch rows) {
    BlockAddress last = lastAddressesByTable.get(tableId);
    int length =
        Math.ceilDiv(RowFiles.getFrameBytes(rows), Disk.ALIGNMENT_BYTES) * Disk.ALIGNMENT_BYTES;
    BlockAddress address =
        last == null || last.position() + last.length() >= fileBytes
            ? new BlockAddress(nextFileId++, 0, length, rows.rowCount())
            : new BlockAddress(
                last.fileId(), last.position() + last.length(), length, rows.rowCount());
    lastAddressesByTable.put(tableId, address);
    uncommittedCountsByFile.merge(address.fileId(), 1, Integer::sum);
    return new StoreBlock(address, rows);
  }

  StoreBlock allocateBaseBlock(long tableId, EncodedBatch rows) {
    return allocateBlock(-tableId, rows);
  }

  /** Starts new files, so that the current ones can be deleted without the table's later rows. */
  void closeFiles(long tableId) {
    lastAddressesByTable.remove(tableId);
    lastAddressesByTable.remove(-tableId);
  }

  /** No entry may refer to {@code address}. Its file is deleted unless another block is in use. */
  void discardBlock(BlockAddress address) {
    markCommitted(address);
    lastAddressesByTable.values().removeIf(last -> last.fileId() == address.fileId());
    discardedFileIds.add(address.fileId());
  }

  void markCommitted(BlockAddress address) {
    uncommittedCountsByFile.computeIfPresent(
        address.fileId(), (_, count) -> count == 1 ? null : count - 1);
  }

  /**
   * Returns null if there is nothing to delete. The first command of a term also removes what
   * earlier leaders wrote and never committed.
   */
  @Nullable LogCommand planRelease() {
    List<Long> fileIds =
        state.getRowFiles().getFiles().stream()
            .filter(this::isUnused)
            .map(RowFile::fileId)
            .limit(MAX_RELEASED_FILE_COUNT)
            .toList();
    Set<Long> closedDiscardedIds = discardedFileIds.headSet(getFirstOpenFileId());
    if (fileIds.isEmpty() && closedDiscardedIds.isEmpty() && hasReleased) {
      return null;
    }
    hasReleased = true;
    closedDiscardedIds.clear();
    lastAddressesByTable.values().removeIf(address -> fileIds.contains(address.fileId()));
    return new LogCommand.ReleaseRowFiles(fileIds, getFirstOpenFileId());
  }

  /** No later statement refers to a file below this one, unless an applied one does. */
  long getFirstOpenFileId() {
    return uncommittedCountsByFile.isEmpty() ? nextFileId : uncommittedCountsByFile.firstKey();
  }

  private boolean isUnused(RowFile file) {
    return !uncommittedCountsByFile.containsKey(file.fileId())
        && (state.isDropped(file.tableId())
            || file.endOffsets().entrySet().stream()
                .allMatch(
                    end -> {
                      var id = new PartitionId(file.tableId(), end.getKey());
                      return state.isReleased(id)
                          || state.getBounds(id).floorOffset() >= end.getValue();
                    }));
  }
}
