package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.log.client.EncodedBatches;
import io.termflow.log.limits.LogLimits;
import io.termflow.log.state.Block;
import io.termflow.log.state.LogState;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * Executes statements on a table with a primary key, on one thread at a time. Only the leader has
 * one: it is built from the log, and runs ahead of it by the statements that are not committed yet.
 */
public final class KeyedTable {
  private static final int MAX_QUICK_ROW_COUNT = 256;
  private static final long LOAD_STEP_BYTES = 8 << 20;

  /** The rows to log. See {@link LogCommand.CommitStatement} for the counts. */
  public record Outcome(byte[] payload, long tagRowCount, long baseRowCount) {}

  private final KeyedRows rows;
  private final Relation.Table table;
  private final LogLimits limits;
  private long changeCountSinceBase;

  /** Reads the rows from the log, which blocks. No statement on the table may be in progress. */
  public KeyedTable(Relation.Table table, LogState state, LogLimits limits) {
    this.table = table;
    this.limits = limits;
    rows = new KeyedRows(table);
    PartitionId id = new PartitionId(table.id(), 0);
    PartitionBounds bounds = state.getBounds(id);
    changeCountSinceBase =
        bounds.endOffset() - (bounds.bases().isEmpty() ? 0 : bounds.bases().getLast().endOffset());
    for (long offset = bounds.startOffset(); offset < bounds.endOffset(); ) {
      for (Block block : state.planRead(id, offset, -1).loadBlocks(LOAD_STEP_BYTES)) {
        Batch batch = EncodedBatches.decodeBatch(block.getStored().rows());
        for (int row = (int) (offset - block.getStartOffset()); row < batch.rowCount(); row++) {
          if (batch.getWeight(row) < 0) {
            rows.removeRow(KeyedRows.copyRow(batch.columns(), row));
          } else {
            rows.addRow(KeyedRows.copyRow(batch.columns(), row));
          }
        }
        offset = block.getEndOffset();
      }
    }
  }

  /** Returns whether the statement touches so few rows that it can run on an event loop. */
  public boolean isQuick(Mutation mutation, List<EncodedBatch> input) {
    return !isCompactionDue()
        && switch (mutation) {
          case InsertRows _ ->
              input.stream().mapToLong(EncodedBatch::rowCount).sum() <= MAX_QUICK_ROW_COUNT;
          case UpdateRows update -> KeyLookup.findKeys(table, update.filter()) != null;
          case DeleteRows delete -> KeyLookup.findKeys(table, delete.filter()) != null;
          case RecordWriteId _ -> true;
          case CheckedMutation checked -> isQuick(checked.mutation(), input);
        };
  }

  /**
   * Applies a statement whose inserted rows are {@code input}. If it fails, nothing has changed.
   */
  public Outcome executeStatement(Mutation mutation, List<EncodedBatch> input) {
    ChangeSet changes = computeChanges(mutation, input);
    checkMemory(changes);
    if (mutation instanceof CheckedMutation(_, long expectedRowCount)) {
      if (expectedRowCount == CheckedMutation.DRY_RUN) {
        return new Outcome(
            EncodedBatches.encodePayload(List.of()), changes.getAffectedRowCount(), -1);
      }
      if (expectedRowCount != changes.getAffectedRowCount()) {
        throw new TermflowException(
            SqlState.WRITE_CONFLICT,
            "could not serialize access to table \""
                + table.name()
                + "\" due to a concurrent write: the statement reported "
                + expectedRowCount
                + " rows, but would now affect "
                + changes.getAffectedRowCount());
      }
    }
    List<Batch> batches = new ArrayList<>();
    appendBatches(changes.getRemoved(), -1, batches);
    appendBatches(changes.getAdded(), 1, batches);
    boolean isCompacting = !batches.isEmpty() && isCompactionDue();
    changes.getRemoved().forEach(rows::removeRow);
    changes.getAdded().forEach(rows::addRow);
    changeCountSinceBase += (long) changes.getRemoved().size() + changes.getAdded().size();
    if (isCompacting) {
      // Any row can fill the offset before the base, because no reader receives it.
      batches.add(batches.getLast().slice(0, 1));
      appendBatches(rows.getRows(), 1, batches);
      changeCountSinceBase = 0;
    }
    return new Outcome(
        EncodedBatches.encodePayload(batches),
        mutation instanceof RecordWriteId(long rowCount) ? rowCount : changes.getAffectedRowCount(),
        isCompacting ? rows.getRows().size() : -1);
  }

  private boolean isCompactionDue() {
    return changeCountSinceBase
        >= Math.max(limits.minCompactionRowCount(), 2L * rows.getRows().size());
  }

  private ChangeSet computeChanges(Mutation mutation, List<EncodedBatch> input) {
    ChangeSet changes;
    switch (mutation) {
      case InsertRows insert -> {
        changes = new ChangeSet(rows, insert.timeZone());
        checkInputSize(input);
        changes.insertRows(input, insert.onConflict());
      }
      case UpdateRows update -> {
        changes = new ChangeSet(rows, update.timeZone());
        changes.replaceRows(update.filter(), update.newValues());
      }
      case DeleteRows delete -> {
        changes = new ChangeSet(rows, delete.timeZone());
        changes.replaceRows(delete.filter(), List.of());
      }
      case RecordWriteId _ -> changes = new ChangeSet(rows, "Z");
      case CheckedMutation checked -> {
        return computeChanges(checked.mutation(), input);
      }
    }
    changes.removeUnchangedRows();
    return changes;
  }

  /** Refuses a statement whose rows alone could not be held, before they are decoded. */
  private void checkInputSize(List<EncodedBatch> input) {
    long rowBytes = KeyedRows.estimateBytes(new Value[table.columns().size()]);
    checkByteCount(input.stream().mapToLong(batch -> batch.rowCount() * rowBytes).sum());
  }

  private void checkMemory(ChangeSet changes) {
    long growth =
        changes.getAdded().stream().mapToLong(KeyedRows::estimateBytes).sum()
            - changes.getRemoved().stream().mapToLong(KeyedRows::estimateBytes).sum();
    if (growth > 0) {
      checkByteCount(rows.getByteCount() + growth);
    }
  }

  private void checkByteCount(long byteCount) {
    if (byteCount > limits.keyedTableBytes()) {
      throw new TermflowException(
          SqlState.OUT_OF_MEMORY,
          "the rows of table \""
              + table.name()
              + "\" would take "
              + byteCount
              + " bytes of the log server's memory, and the limit for a table with a primary key is "
              + limits.keyedTableBytes());
    }
  }

  private void appendBatches(Collection<Value[]> source, long weight, List<Batch> batches) {
    KeyedRows.forEachBatch(
        source,
        table.getColumnTypes(),
        (batch, _) -> {
          long[] weights = null;
          if (weight != 1) {
            weights = new long[batch.rowCount()];
            Arrays.fill(weights, weight);
          }
          batches.add(new Batch(batch.rowCount(), batch.columns(), weights));
        });
  }
}
