package io.termflow.log.index;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.storage.SegmentStore;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's exclusive right to change an index ahead of the log. It keeps the changes of the
 * statements that are not committed yet, so that reads can omit them, and closing it reverts them.
 */
public final class IndexWriter {
  /** {@code usage} is that before the statement. */
  record Statement(long endOffset, List<PendingRows> changes, LogUsage.Counts usage) {}

  /** The index has the rows up to {@code offset}, and the changes of {@code statements}. */
  record Progress(long offset, List<Statement> statements) {}

  private final TableIndex index;
  private final IndexContent content;

  // Guarded by this object's monitor, which nobody holds while blocking.
  private final Deque<Statement> uncommitted = new ArrayDeque<>();
  private long endOffset;
  private long committedOffset;

  /** The changes below this offset were not kept, because they are too large. */
  private long irreversibleOffset;

  IndexWriter(TableIndex index, IndexContent content) {
    this.index = index;
    this.content = content;
    endOffset = content.offset;
    committedOffset = endOffset;
  }

  public RowTree getRows() {
    return content.rows;
  }

  public RowTree getState() {
    return content.state;
  }

  public LogUsage getUsage() {
    return content.usage;
  }

  /** Returns the number of columns of the widest row. */
  public int getColumnCount() {
    return content.columnCount;
  }

  /** May be called from any thread. */
  public boolean isClosed() {
    return index.getWriter() != this;
  }

  /** Returns where the table ends once all changes are committed. */
  public synchronized long getEndOffset() {
    return endOffset;
  }

  public synchronized long getCommittedOffset() {
    return committedOffset;
  }

  /** Records that the changes up to {@code offset} are committed. It does not block. */
  public synchronized void recordCommit(long offset) {
    committedOffset = Math.max(committedOffset, offset);
    while (!uncommitted.isEmpty() && uncommitted.getFirst().endOffset <= committedOffset) {
      uncommitted.removeFirst();
    }
  }

  /** Records that a base of {@code rowCount} rows follows the changes. It does not block. */
  public synchronized void recordBase(long rowCount) {
    endOffset += 1 + rowCount;
    content.usage.recordBase();
  }

  /** Runs {@code operation} with the table's lock. Damage discards the index. */
  public <T> T runLocked(Supplier<T> operation) {
    index.lock.lock();
    try {
      if (isClosed()) {
        throw new TermflowException(SqlState.CANNOT_CONNECT_NOW, "the table's index was discarded");
      }
      return operation.get();
    } catch (TermflowException failure) {
      if (SegmentStore.isDamage(failure) && !isClosed()) {
        index.discardIndex();
      }
      throw failure;
    } finally {
      index.lock.unlock();
    }
  }

  /** Runs {@code operation} if a few rows need neither the disk nor a wait, or returns null. */
  public <T> @Nullable T runIfResident(Supplier<T> operation) {
    return index.runIfResident(operation);
  }

  /** Records that each row has grown by {@code byteCount}. It needs the lock. */
  public void recordAddedColumns(long byteCount) {
    content.usage.recordGrowth(content.rows.getRowCount() * byteCount);
  }

  /**
   * Applies finished {@code changes}, for which the caller logs {@code encoded}. It needs the lock,
   * and a failure discards the index. Without {@code isReversible} it does not keep the changes.
   */
  public void applyChanges(
      List<PendingRows> changes, List<EncodedBatch> encoded, boolean isReversible) {
    if (encoded.isEmpty()) {
      return;
    }
    LogUsage.Counts usage = content.usage.getCounts();
    index.changeTrees(
        () -> {
          for (PendingRows rows : changes) {
            BatchSearch.visitRows(
                rows.getTree(),
                rows.getChanges(),
                false,
                change -> LogReplayer.applyChange(rows.getTree(), change, content.usage));
          }
        });
    for (EncodedBatch batch : encoded) {
      content.columnCount = Math.max(content.columnCount, batch.columns().size());
    }
    content.usage.recordEncodedBytes(EncodedBatches.countBytes(encoded));
    content.updateReplayBytes();
    synchronized (this) {
      endOffset += encoded.stream().mapToLong(EncodedBatch::rowCount).sum();
      if (isReversible) {
        uncommitted.add(new Statement(endOffset, changes, usage));
      } else {
        irreversibleOffset = endOffset;
      }
    }
  }

  /** Reverts the uncommitted changes, and lets the index follow the log again. It blocks. */
  public void close() {
    index.lock.lock();
    try {
      if (!isClosed()) {
        index.closeWriter();
      }
    } finally {
      index.lock.unlock();
    }
  }

  /** Deletes the index, which is then built from the log. It blocks. */
  public void discardIndex() {
    index.discardIndex();
  }

  /** Returns null while uncommitted changes cannot be told from the committed rows. */
  synchronized @Nullable Progress getProgress() {
    return committedOffset < irreversibleOffset
        ? null
        : new Progress(committedOffset, new ArrayList<>(uncommitted));
  }

  /** Needs the lock. Returns false, and changes nothing, if the changes were not kept. */
  boolean revertChanges() {
    Progress progress = getProgress();
    if (progress == null) {
      return false;
    }
    for (Statement statement : progress.statements.reversed()) {
      for (PendingRows rows : statement.changes) {
        for (RowChange change : rows.getChanges()) {
          if (change.oldRow == null) {
            rows.getTree().removeRow(change);
          } else {
            rows.getTree().putRow(change, change.oldRow);
          }
        }
      }
      content.usage.setCounts(statement.usage);
    }
    content.offset = progress.offset;
    content.updateReplayBytes();
    return true;
  }
}
