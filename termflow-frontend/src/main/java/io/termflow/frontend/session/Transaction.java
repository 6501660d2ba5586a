package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A transaction block. It pins the epoch of each view at its first use, and buffers appends to one
 * table, which COMMIT sends as one atomic write. Any other write is refused, so ROLLBACK undoes
 * everything.
 */
final class Transaction implements AutoCloseable {
  /** {@code pinnedMillis} is monotonic time. */
  record PinnedView(ViewEpoch view, long pinnedMillis) {}

  final long startMicros;
  final Map<Long, PinnedView> pinnedViews = new HashMap<>();
  final Map<Long, List<PartitionRange>> pinnedTables = new HashMap<>();
  boolean isFailed;

  private final MemoryPool.Reservation memory;
  private final List<Batch> pendingRows = new ArrayList<>();
  private final List<Batch> smallBatches = new ArrayList<>();
  private Relation.@Nullable Table pendingTable;
  private @Nullable WriteId writeId;
  private long pendingBytes;

  Transaction(long startMicros, MemoryPool.Reservation memory) {
    this.startMicros = startMicros;
    this.memory = memory;
  }

  void appendRows(Relation.Table table, List<Batch> rows, @Nullable WriteId statementWriteId) {
    if (pendingTable != null && pendingTable.id() != table.id()) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a transaction block cannot write to both \""
              + pendingTable.name()
              + "\" and \""
              + table.name()
              + "\" atomically; commit between the writes");
    }
    if (pendingTable == null) {
      pendingTable = table;
      writeId = statementWriteId;
    } else if (statementWriteId != null) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a transaction block is one write; set termflow.write_id before its first INSERT or COPY");
    }
    for (Batch batch : rows) {
      pendingBytes += batch.estimateBytes();
      WriteExecutor.checkWriteSize(table, pendingBytes);
      memory.reserveBytes(batch.estimateBytes());
      smallBatches.add(batch);
      if (batch.rowCount() >= Batch.TARGET_ROW_COUNT / 8
          || smallBatches.size() >= Batch.TARGET_ROW_COUNT) {
        mergeSmallBatches();
      }
    }
  }

  Relation.@Nullable Table getPendingTable() {
    return pendingTable;
  }

  @Nullable WriteId getWriteId() {
    return writeId;
  }

  List<Batch> getPendingRows(long tableId) {
    mergeSmallBatches();
    return pendingTable != null && pendingTable.id() == tableId
        ? List.copyOf(pendingRows)
        : List.of();
  }

  @Override
  public void close() {
    memory.close();
    pendingRows.clear();
    smallBatches.clear();
  }

  /** Single-row INSERTs become large batches, which every later stage processes faster. */
  private void mergeSmallBatches() {
    if (!smallBatches.isEmpty()) {
      pendingRows.add(Batch.concatenate(smallBatches));
      smallBatches.clear();
    }
  }
}
