package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.StatementNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A transaction block. It pins the epoch of each view at its first use, and buffers appends to one
 * table, which COMMIT sends as one atomic write. Any other write must be the block's only one, and
 * is deferred until COMMIT, so ROLLBACK undoes everything.
 */
final class Transaction implements AutoCloseable {
  /** {@code pinnedMillis} is monotonic time. */
  record PinnedView(ViewEpoch view, long pinnedMillis) {}

  final long startMicros;
  final Map<Long, PinnedView> pinnedViews = new HashMap<>();
  final Map<Long, List<PartitionRange>> pinnedTables = new HashMap<>();
  boolean isFailed;

  /** The deferred statement, which COMMIT authorizes again. */
  @Nullable StatementNode deferredNode;

  private final MemoryPool.Reservation memory;
  private final List<Batch> pendingRows = new ArrayList<>();
  private final List<Batch> smallBatches = new ArrayList<>();
  private Relation.@Nullable Table pendingTable;
  private @Nullable WriteId writeId;
  private long pendingBytes;
  private @Nullable String deferredCommand;
  private Runnable deferredAction = () -> {};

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
      memory.reserveWrittenRows(batch);
      smallBatches.add(batch);
      if (batch.rowCount() >= Batch.TARGET_ROW_COUNT / 8
          || smallBatches.size() >= Batch.TARGET_ROW_COUNT) {
        mergeSmallBatches();
      }
    }
  }

  /** Refuses {@code command} unless running it at COMMIT keeps the block atomic and isolated. */
  void checkDeferrable(String command, Settings settings) {
    if (pendingTable != null) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          command
              + " must be the only write of its transaction block, which has already written to \""
              + pendingTable.name()
              + "\"; commit first, or enable autocommit in the client");
    }
    if (settings.getValue("transaction_isolation").equals("repeatable read")
        && !(pinnedViews.isEmpty() && pinnedTables.isEmpty())) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          command
              + " cannot follow a query in a REPEATABLE READ transaction block, because it does not use that query's snapshot");
    }
  }

  /** {@code action} holds {@code byteCount} bytes of rows. */
  void deferStatement(String command, long byteCount, Runnable action) {
    memory.reserveBytes(MemoryPool.WRITTEN_ROW_COPY_COUNT * byteCount);
    deferredCommand = command;
    deferredAction = action;
  }

  /** Refuses a statement that would not see the effect of the deferred one. */
  void checkNothingDeferred() {
    if (deferredCommand != null) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          deferredCommand
              + " takes effect at COMMIT, so it must be the last statement of its transaction block; commit after it, or enable autocommit in the client");
    }
  }

  boolean hasDeferredStatement() {
    return deferredCommand != null;
  }

  void runDeferredStatement() {
    deferredAction.run();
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
    deferredAction = () -> {};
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
