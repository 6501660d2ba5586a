package io.termflow.log.index;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.log.limits.StatementMemory;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.storage.SegmentStore;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.IndexRead;
import io.termflow.protocol.message.LogMessage.IndexResult;
import io.termflow.protocol.message.LogMessage.IndexResults;
import io.termflow.protocol.message.LogMessage.ReadIndex;
import io.termflow.protocol.model.PartitionRange;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers one {@link ReadIndex} with committed rows. It evaluates no expression. */
public final class IndexReader {
  /** The response has no further read once its rows have this size. */
  private static final long TARGET_BYTES = 1 << 20;

  /** A read of more is left to the log, which sends it in parts. */
  private static final long MAX_READ_BYTES = 16 << 20;

  /** After this wait for a long statement, the log has the same rows without one. */
  private static final long LOCK_TIMEOUT_MILLIS = 1_000;

  private static final int MAX_QUICK_ROW_COUNT = 512;

  /** An index without a writer first applies the rows that it lacks, if they are this few. */
  private static final long MAX_LAG_ROW_COUNT = 1 << 19;

  private final TableIndex index;
  private final ReadIndex request;
  private final RowCodec codec;
  private final long minOffset;
  private final StatementMemory memory;
  private List<IndexWriter.Statement> uncommitted = List.of();
  private long responseBytes;

  /** The rows are those at {@code minOffset}, which ends a statement, or at a later such offset. */
  public IndexReader(TableIndex index, ReadIndex request, long minOffset, StatementMemory memory) {
    this.index = index;
    this.request = request;
    this.minOffset = minOffset;
    this.memory = memory;
    codec = new RowCodec(request.table());
  }

  /** Returns null if the reads could block, or take long for an event loop. */
  public @Nullable IndexResults readIfQuick() {
    long rowCount = 0;
    for (IndexRead read : request.reads()) {
      rowCount += read.keys().size() + read.firstRowCount();
    }
    if (rowCount > MAX_QUICK_ROW_COUNT) {
      return null;
    }
    try {
      IndexResults results = index.runIfResident(this::readCommittedRows);
      return results == null || results.range() == null ? null : results;
    } catch (TermflowException _) {
      // Such a failure is handled by the read that can block.
      responseBytes = 0;
      return null;
    }
  }

  /** Blocks. */
  public IndexResults readRows() {
    if (countMissingRows() > MAX_LAG_ROW_COUNT || !tryLockIndex()) {
      return IndexResults.UNAVAILABLE;
    }
    try {
      for (long count = countMissingRows();
          count > 0
              && count <= MAX_LAG_ROW_COUNT
              && index.getContent() instanceof IndexContent content;
          count = countMissingRows()) {
        index.applyCommittedRows(content.key, List.of());
      }
      return readCommittedRows();
    } catch (UnreadableLogException _) {
      return IndexResults.UNAVAILABLE;
    } catch (TermflowException failure) {
      if (SegmentStore.isDamage(failure)) {
        index.discardIndex();
      }
      // The log has the same rows, also if a page could not be evicted or the memory is in use.
      return IndexResults.UNAVAILABLE;
    } finally {
      index.lock.unlock();
    }
  }

  private boolean tryLockIndex() {
    try {
      return index.lock.tryLock(LOCK_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private long countMissingRows() {
    IndexContent content = index.getContent();
    return content == null
        ? Long.MAX_VALUE
        : index.hasWriter() ? 0 : index.getBounds().endOffset() - content.offset;
  }

  private IndexResults readCommittedRows() {
    IndexContent content = index.getContent();
    IndexWriter writer = index.getWriter();
    IndexWriter.Progress progress = writer == null ? null : writer.getProgress();
    PartitionBounds bounds = index.getBounds();
    if (content == null
        || content.generation != bounds.generation()
        || (writer == null ? content.offset != bounds.endOffset() : progress == null)) {
      return IndexResults.UNAVAILABLE;
    }
    long offset = progress == null ? content.offset : progress.offset();
    if (offset < minOffset) {
      return IndexResults.UNAVAILABLE;
    }
    uncommitted = progress == null ? List.of() : progress.statements();
    List<IndexResult> results = new ArrayList<>(request.reads().size());
    for (IndexRead read : request.reads()) {
      if (responseBytes < TARGET_BYTES) {
        results.add(
            read.firstRowCount() > 0
                ? readFirstRows(content.rows, read)
                : readKeys(content.rows, read));
      }
    }
    return new IndexResults(
        new PartitionRange(index.getTableId(), 0, bounds.findBaseStart(offset), offset), results);
  }

  private IndexResult readKeys(RowTree tree, IndexRead read) {
    NavigableSet<byte[]> keys = new TreeSet<>(tree.getOrder());
    Value[] probe = new Value[request.table().columns().size()];
    for (List<Value> key : read.keys()) {
      for (int column = 0; column < key.size(); column++) {
        probe[request.table().primaryKey().get(column)] = key.get(column);
      }
      keys.add(codec.packKey(probe));
    }
    List<byte[]> rows = new ArrayList<>(keys.size());
    long byteCount = 0;
    for (byte[] key : keys) {
      var change = tree.getOrder().createProbe(key);
      byte[] row = findCommittedRow(tree, change, tree.findRow(change));
      if (row != null) {
        rows.add(row);
        byteCount += row.length;
        if (byteCount > MAX_READ_BYTES) {
          return new IndexResult(List.of(), false);
        }
      }
    }
    return createResult(rows, read, true);
  }

  private IndexResult readFirstRows(RowTree tree, IndexRead read) {
    List<byte[]> rows = new ArrayList<>();
    long byteCount = 0;
    for (byte[] cursor = null; rows.size() < read.firstRowCount() && byteCount < TARGET_BYTES; ) {
      List<byte[]> next = tree.listRowsAfter(cursor, 1);
      if (next.isEmpty()) {
        // The tree lacks the committed rows that a later statement has deleted.
        return createResult(rows, read, uncommitted.isEmpty());
      }
      cursor = next.getFirst();
      byte[] row = findCommittedRow(tree, tree.getOrder().createProbe(cursor), cursor);
      byteCount += RowCodec.estimateBytes(row == null ? cursor : row);
      if (row != null && row.length <= MAX_READ_BYTES) {
        rows.add(row);
      }
    }
    return createResult(rows, read, false);
  }

  /** Returns what the first uncommitted change of the key has replaced, or else {@code current}. */
  private byte @Nullable [] findCommittedRow(
      RowTree tree, RowChange probe, byte @Nullable [] current) {
    for (IndexWriter.Statement statement : uncommitted) {
      for (PendingRows changes : statement.changes()) {
        if (changes.getTree() == tree && changes.findChange(probe) instanceof RowChange change) {
          return change.oldRow;
        }
      }
    }
    return current;
  }

  private IndexResult createResult(List<byte[]> rows, IndexRead read, boolean isComplete) {
    long byteCount = 0;
    for (byte[] row : rows) {
      byteCount += RowCodec.estimateBytes(row);
    }
    responseBytes += byteCount;
    if (byteCount > TARGET_BYTES / 16) {
      memory.reserveRows(2 * byteCount);
    }
    List<Batch> batches = new ArrayList<>();
    for (List<byte[]> part : RowCodec.splitRows(rows)) {
      batches.add(codec.unpackRows(part, 1).selectColumns(read.columns()));
    }
    return new IndexResult(EncodedBatches.encodeRows(batches), isComplete);
  }
}
