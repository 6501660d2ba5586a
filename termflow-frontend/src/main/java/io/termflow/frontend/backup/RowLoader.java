package io.termflow.frontend.backup;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Vector;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the rows of a backup in statements that fit this cluster, whatever the size of their
 * records. It halves a statement that the log refuses for its size, and keeps the smaller size.
 */
public final class RowLoader {
  private final BiConsumer<Relation.Table, Mutation> log;
  private final List<Batch> pendingRows = new ArrayList<>();
  private Relation.@Nullable Table pendingTable;
  private boolean isDeletion;
  private long pendingBytes;
  private long statementBytes;

  /** {@code log} executes a statement of at most {@code statementBytes}, or of a single row. */
  public RowLoader(BiConsumer<Relation.Table, Mutation> log, long statementBytes) {
    this.log = log;
    this.statementBytes = statementBytes;
  }

  public void addRows(Relation.Table table, Batch rows, boolean areDeleted) {
    long byteCount = countBytes(rows);
    if (!table.equals(pendingTable)
        || areDeleted != isDeletion
        || pendingBytes + byteCount > statementBytes) {
      flushRows();
    }
    pendingTable = table;
    isDeletion = areDeleted;
    pendingRows.add(rows);
    pendingBytes += byteCount;
    if (pendingBytes >= statementBytes) {
      flushRows();
    }
  }

  public void flushRows() {
    if (pendingTable != null && !pendingRows.isEmpty()) {
      writeRows(pendingTable, List.copyOf(pendingRows));
    }
    pendingRows.clear();
    pendingBytes = 0;
  }

  private void writeRows(Relation.Table table, List<Batch> batches) {
    long rowCount = batches.stream().mapToLong(Batch::rowCount).sum();
    long byteCount = batches.stream().mapToLong(RowLoader::countBytes).sum();
    if (byteCount <= statementBytes || rowCount <= 1) {
      try {
        log.accept(
            table,
            isDeletion
                ? new MutationSequence(
                    batches, List.of(new MutationStep(MergeRows.DELETE, rowCount, -1)))
                : new InsertRows(batches, null, "Z"));
        return;
      } catch (TermflowException refusal) {
        if (rowCount <= 1 || refusal.getSqlState() != SqlState.OUT_OF_MEMORY) {
          throw refusal;
        }
        statementBytes = byteCount / 2;
      }
    }
    if (batches.size() > 1) {
      writeRows(table, batches.subList(0, batches.size() / 2));
      writeRows(table, batches.subList(batches.size() / 2, batches.size()));
    } else {
      Batch batch = batches.getFirst();
      writeRows(table, List.of(batch.slice(0, batch.rowCount() / 2)));
      writeRows(table, List.of(batch.slice(batch.rowCount() / 2, batch.rowCount())));
    }
  }

  /** Unlike {@link Batch#estimateBytes}, this is right for a slice whose values differ in size. */
  private static long countBytes(Batch batch) {
    long byteCount = (long) Long.BYTES * batch.rowCount() * batch.columns().size();
    for (Vector column : batch.columns()) {
      if (column instanceof BytesVector values) {
        BitSet countedCodes = new BitSet();
        for (int row = 0; row < batch.rowCount(); row++) {
          if (!countedCodes.get(values.codes()[row])) {
            countedCodes.set(values.codes()[row]);
            byteCount += values.getEnd(row) - values.getStart(row);
          }
        }
      }
    }
    return byteCount;
  }
}
