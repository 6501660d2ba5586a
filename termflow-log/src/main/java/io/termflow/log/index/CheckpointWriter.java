package io.termflow.log.index;

import io.termflow.log.state.IndexMarks;
import io.termflow.log.state.PartitionBounds;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes one checkpoint of an index in steps, between which its table is used. The first step gives
 * every changed page an address. A statement that changes such a page writes it first.
 */
public final class CheckpointWriter {
  public enum Status {
    RUNNING,
    /** The pages are written, but have changes that the log has not committed yet. */
    WAITING,
    ENDED
  }

  /** Each step syncs, so that the log's own syncs never wait behind much more than this. */
  private static final long STEP_BYTES = 8 << 20;

  /** How much is written without releasing the table's lock. */
  private static final long LOCKED_BYTES = 512 << 10;

  private final TableIndexes indexes;
  private final TableIndex index;
  private final IndexContent content;
  private @Nullable IndexCheckpoint checkpoint;
  private @Nullable IndexWriter writer;

  private CheckpointWriter(TableIndexes indexes, TableIndex index, IndexContent content) {
    this.indexes = indexes;
    this.index = index;
    this.content = content;
  }

  /**
   * Returns null unless a checkpoint is due. It does not block. A small table never has one,
   * because its rows are quickly applied again. That of a busy table waits until the logged rows
   * outweigh the changed pages, which bounds the bytes written per change.
   */
  public static @Nullable CheckpointWriter createIfDue(
      TableIndexes indexes, TableIndex index, boolean isIdle) {
    IndexContent content = index.getContent();
    PartitionBounds bounds = index.getBounds();
    IndexMarks marks = indexes.state.getIndexMarks();
    if (content == null || marks.findLatestId(bounds) == null) {
      return null;
    }
    long minBytes = indexes.limits.getMinCheckpointBytes();
    boolean isOutdated =
        content.checkpointOffset >= 0
            && (index.hasWriter() || content.offset >= bounds.startOffset())
            && (content.checkpointOffset < bounds.startOffset()
                || !marks.isInHistory(
                    bounds, content.key, content.checkpointMarkId, content.checkpointOffset));
    return isOutdated
            || content.replayBytes >= Math.max(minBytes, isIdle ? 0 : content.getChangedBytes())
        ? new CheckpointWriter(indexes, index, content)
        : null;
  }

  /** Returns how much the checkpoint can add to the disk. */
  public long estimateBytes() {
    return 2 * content.getChangedBytes();
  }

  /** Blocks. After a failure, the previous checkpoint is still valid. */
  public Status runStep() {
    boolean isWritten = false;
    for (long byteCount = 0; byteCount < STEP_BYTES && !isWritten; byteCount += LOCKED_BYTES) {
      index.lock.lock();
      try {
        if (index.getContent() != content || (checkpoint == null && !captureIndex())) {
          return Status.ENDED;
        }
        isWritten =
            content.rows.getNodes().writeNodes(LOCKED_BYTES)
                && content.state.getNodes().writeNodes(LOCKED_BYTES);
      } finally {
        index.lock.unlock();
      }
    }
    content.file.syncFile();
    return isWritten && checkpoint != null ? publishCheckpoint(checkpoint) : Status.RUNNING;
  }

  private boolean captureIndex() {
    writer = index.getWriter();
    long offset = writer == null ? content.offset : writer.getEndOffset();
    // The mark is read last, so it is that of the term which has written the latest rows.
    Long markId =
        indexes
            .state
            .getIndexMarks()
            .findLatestId(index.getBounds().withGeneration(content.generation));
    if (markId != null) {
      checkpoint =
          new IndexCheckpoint(
              markId,
              offset,
              content.columnCount,
              captureTree(content.rows),
              captureTree(content.state),
              content.usage.getCounts(),
              content.file.beginCheckpoint().toByteArray());
    }
    return markId != null;
  }

  private static IndexCheckpoint.Tree captureTree(RowTree tree) {
    return new IndexCheckpoint.Tree(tree.getNodes().captureTree(), tree.getRowCount());
  }

  private Status publishCheckpoint(IndexCheckpoint captured) {
    if (writer != null && writer.getCommittedOffset() < captured.offset()) {
      return writer.isClosed() ? Status.ENDED : Status.WAITING;
    }
    indexes.storeCheckpoint(index.getTableId(), captured);
    index.lock.lock();
    try {
      if (index.getContent() == content) {
        content.file.finishCheckpoint(BitSet.valueOf(captured.usedBlocks()));
        content.recordCheckpoint(captured);
      } else if (index.getContent() == null) {
        indexes.deleteFiles(index.getTableId());
      }
    } finally {
      index.lock.unlock();
    }
    return Status.ENDED;
  }
}
