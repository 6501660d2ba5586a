package io.termflow.frontend.executor;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.TypeKind;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.query.TableSource;
import io.termflow.frontend.session.Execution;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Compares an INSERT of values or a COPY with an original that a release without digests stored.
 */
final class UnverifiedRepeat {
  /** now() and gen_random_uuid() give a retry other values of these types. */
  private static final Set<TypeKind> VOLATILE_KINDS =
      Set.of(TypeKind.TIMESTAMPTZ, TypeKind.TIMESTAMP, TypeKind.DATE, TypeKind.TIME, TypeKind.UUID);

  private UnverifiedRepeat() {}

  /** Throws unless {@code original} has stored {@code rows}, as far as the log still shows. */
  static void checkRows(
      Execution execution,
      Relation.Table table,
      List<Batch> rows,
      WriteId writeId,
      WriteResult original) {
    if (rows.stream().mapToLong(Batch::rowCount).sum() != original.rowCount()
        || (table.primaryKey().isEmpty() && hasOtherRows(execution, table, rows, original))) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "an earlier release stored write_id \""
              + writeId.formatValue()
              + "\" without a digest, and table \""
              + table.name()
              + "\" has other rows at its position; if this is a retry, its original is stored, and a new write needs a higher sequence");
    }
  }

  private static boolean hasOtherRows(
      Execution execution, Relation.Table table, List<Batch> rows, WriteResult original) {
    long startOffset = original.endOffset() - original.rowCount();
    PartitionRange retained =
        PartitionRange.findRange(
            execution.cluster.getOffsets(List.of(table), execution.cancellation),
            table.id(),
            original.partition());
    if (retained == null || startOffset < retained.startOffset()) {
      return false;
    }
    List<Integer> positions =
        table.listVisiblePositions().stream()
            .filter(
                position -> !VOLATILE_KINDS.contains(table.columns().get(position).type().kind()))
            .toList();
    Iterator<List<Value>> expected =
        rows.stream()
            .map(batch -> batch.selectColumns(positions))
            .flatMap(batch -> IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow))
            .iterator();
    BatchSource stored =
        TableSource.openLog(
            execution.cluster,
            execution.cancellation,
            execution.memory,
            table,
            new PartitionRange(
                table.id(), original.partition(), startOffset, original.endOffset()));
    for (Batch batch = stored.readBatch(); batch != null; batch = stored.readBatch()) {
      Batch compared = batch.selectColumns(positions);
      for (int row = 0; row < compared.rowCount(); row++) {
        if (!expected.hasNext() || !expected.next().equals(compared.getRow(row))) {
          return true;
        }
      }
    }
    return false;
  }
}
