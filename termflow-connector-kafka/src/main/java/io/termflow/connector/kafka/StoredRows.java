package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Looks up the rows that a table has stored. */
final class StoredRows {
  private static final long SCAN_ROW_COUNT = 1_000_000;

  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final List<Integer> columns;

  StoredRows(ConnectorContext cluster, Relation.Table table) {
    this.cluster = cluster;
    this.table = table;
    columns = IntStream.range(0, table.columns().size()).boxed().toList();
  }

  /** Also returns null for a row above the size limit of a dry run. */
  @Nullable List<Value> findCurrentRow(List<Value> key) {
    var step =
        new MutationStep(
            new ReturnRows(new DeleteRows(createFilter(key), "Z"), columns, null), 0, -1);
    var read = new MutationSequence(List.of(), List.of(step));
    try {
      WriteResult result =
          cluster.write(table, new CheckedMutation(read, CheckedMutation.DRY_RUN), null);
      List<List<Value>> rows = requireNonNull(result.returned()).rows();
      return rows.isEmpty() ? null : rows.getFirst();
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw failure;
      }
      return null;
    }
  }

  /**
   * Returns whether a row of {@code partition} equals {@code row} in {@code compared}. It searches
   * from the end.
   */
  boolean hasRow(int partition, List<Value> row, List<Integer> compared) {
    PartitionRange range =
        requireNonNull(
            PartitionRange.findRange(cluster.getOffsets(List.of(table)), table.id(), partition));
    BiPredicate<Batch, Integer> isEqual =
        (batch, index) ->
            compared.stream()
                .allMatch(
                    column -> batch.getColumn(column).getValue(index).equals(row.get(column)));
    for (long end = range.endOffset(); end > range.startOffset(); end -= SCAN_ROW_COUNT) {
      if (scanRows(partition, Math.max(range.startOffset(), end - SCAN_ROW_COUNT), end, isEqual)
          != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first row that passes {@code predicate}, or null. */
  private @Nullable List<Value> scanRows(
      int partition, long startOffset, long endOffset, BiPredicate<Batch, Integer> predicate) {
    var scans = List.of(new ScanSpec(columns, null, List.of(), -1, "Z"));
    for (long offset = startOffset; offset < endOffset; ) {
      PartitionData data;
      try {
        data =
            cluster.fetch(
                new PartitionRead(
                    table.id(), partition, offset, endOffset, scans, table.listMissingValues()));
      } catch (TermflowException failure) {
        if (failure.getSqlState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
          throw failure;
        }
        return null;
      }
      for (Batch batch : data.batches().getFirst()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          if (predicate.test(batch, row)) {
            return batch.getRow(row);
          }
        }
      }
      offset = data.nextOffset();
    }
    return null;
  }

  private Expression createFilter(List<Value> key) {
    List<Expression> equalities = new ArrayList<>();
    for (int column : table.primaryKey()) {
      DataType type = table.columns().get(column).type();
      equalities.add(
          Expressions.createCall(
              Expressions.EQUAL,
              DataType.BOOLEAN,
              new Expression.Column(column, type),
              new Expression.Literal(key.get(equalities.size()), type)));
    }
    return Expressions.joinConjuncts(equalities);
  }
}
