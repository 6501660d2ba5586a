package io.termflow.protocol.message;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests to a log server. */
public sealed interface LogMessage extends Message {
  /** Identifies a write of one producer, whose sequence numbers rise. */
  record WriteId(String producer, long sequence) {}

  /** One atomic statement. Rows have all of the table's columns, and satisfy NOT NULL. */
  sealed interface Mutation {}

  /** Without {@code onConflict}, a duplicate primary key is an error. */
  record InsertRows(List<Batch> rows, @Nullable ConflictAction onConflict, String timeZone)
      implements Mutation {}

  /**
   * ON CONFLICT. Expressions see the existing row followed by the excluded one.
   *
   * @param newValues one per column; empty for DO NOTHING
   */
  record ConflictAction(List<Expression> newValues, @Nullable Expression filter) {}

  /** {@code newValues} has one expression per column. No expression contains now(). */
  record UpdateRows(@Nullable Expression filter, List<Expression> newValues, String timeZone)
      implements Mutation {}

  record DeleteRows(@Nullable Expression filter, String timeZone) implements Mutation {}

  /** {@code rowCount} is the number for the command tag. */
  record WriteResult(int partition, long endOffset, long rowCount) implements LogMessage {}

  /**
   * A read of one partition, through each of {@code scans}.
   *
   * @param fromOffset -1 for the oldest retained offset
   * @param toOffset the end of a statement, or -1 for the committed end
   */
  record PartitionRead(
      long tableId, int partition, long fromOffset, long toOffset, List<ScanSpec> scans) {}

  /**
   * The committed rows {@code [startOffset, nextOffset)}; a size limit can end them anywhere. A
   * table with a primary key yields weighted changes, whose sum from the oldest retained offset to
   * the end of a statement is its content.
   *
   * @param isStatementEnd whether {@code nextOffset} is between two statements
   * @param endOffset the committed end of the partition
   * @param batches by scan
   */
  record PartitionData(
      long startOffset,
      long nextOffset,
      boolean isStatementEnd,
      long endOffset,
      List<List<Batch>> batches) {}
}
