package io.termflow.log.state;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.SegmentStore;
import io.termflow.logclient.block.Block;
import io.termflow.logclient.block.ReadRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ReadRange}, and where this server has its rows.
 *
 * @param cachedBlocks consecutive blocks from {@code startOffset}, possibly ending early
 * @param store not null if the first rows are only on disk
 */
public record ReadPlan(
    long startOffset,
    long stopOffset,
    long resumeOffset,
    long endOffset,
    List<Block> cachedBlocks,
    @Nullable SegmentStore store) {
  /** A read names an offset that this replica has not applied. */
  public static final class BeyondEndException extends TermflowException {
    private static final long serialVersionUID = 1;

    BeyondEndException(PartitionId id, long offset, long endOffset) {
      super(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "offset " + offset + " is beyond the end " + endOffset + " of " + id);
    }
  }

  public long getRowCount() {
    return stopOffset - startOffset;
  }

  /** Returns the first blocks of the range. With a {@code store}, this blocks. */
  public List<Block> loadBlocks(long maxDiskBytes) {
    return store == null
        ? cachedBlocks
        : store.readBlocks(startOffset, stopOffset, maxDiskBytes).stream().map(Block::new).toList();
  }

  public ReadRange getRange() {
    return new ReadRange(startOffset, stopOffset, resumeOffset, endOffset);
  }
}
