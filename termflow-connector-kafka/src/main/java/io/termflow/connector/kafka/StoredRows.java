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
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.KafkaPosition.DeletedRow;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks up current and recently removed rows of a table by their primary key. */
final class StoredRows {
  private static final long RECENT_ROW_COUNT = 1_000_000;

  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final List<Integer> columns;

  StoredRows(ConnectorContext cluster, Relation.Table table) {
    this.cluster = cluster;
    this.table = table;
    columns = IntStream.range(0, table.columns().size()).boxed().toList();
  }

  @Nullable List<Value> findCurrentRow(List<Value> key) {
    return findRowAfter(new MutationSequence(List.of(), List.of()), key);
  }

  /** Also returns null for a row above the size limit of a dry run. */
  @Nullable List<Value> findRowAfter(MutationSequence changes, List<Value> key) {
    List<MutationStep> steps = new ArrayList<>(changes.steps());
    steps.add(
        new MutationStep(
            new ReturnRows(new DeleteRows(createFilter(key), "Z"), columns, null), 0, -1));
    List<List<Value>> rows = readRows(new MutationSequence(changes.rows(), steps));
    return rows == null || rows.isEmpty() ? null : rows.getFirst();
  }

  /** Returns the rows of {@code keys} by key, except one above the size limit of a dry run. */
  Map<List<Value>, List<Value>> findCurrentRows(List<List<Value>> keys) {
    var step = new MutationStep(new ReturnRows(MergeRows.DELETE, columns, null), keys.size(), -1);
    Batch input =
        Batch.fromRows(table.getColumnTypes(), keys.stream().map(this::createKeyRow).toList());
    List<List<Value>> rows = readRows(new MutationSequence(List.of(input), List.of(step)));
    Map<List<Value>, List<Value>> rowsByKey = new HashMap<>();
    if (rows != null) {
      rows.forEach(row -> rowsByKey.put(table.primaryKey().stream().map(row::get).toList(), row));
    } else if (keys.size() > 1) {
      rowsByKey.putAll(findCurrentRows(keys.subList(0, keys.size() / 2)));
      rowsByKey.putAll(findCurrentRows(keys.subList(keys.size() / 2, keys.size())));
    }
    return rowsByKey;
  }

  private List<Value> createKeyRow(List<Value> key) {
    return columns.stream()
        .map(table.primaryKey()::indexOf)
        .map(index -> index < 0 ? Value.NULL : key.get(index))
        .toList();
  }

  /** Returns {@code row} with the columns that were added after it was read. */
  List<Value> extendRow(List<Value> row) {
    return Stream.concat(
            row.stream(),
            table.listMissingValues().stream().skip(row.size()).map(Expression.Literal::value))
        .toList();
  }

  /** Returns null if the result exceeds the size limit of a dry run. */
  private @Nullable List<List<Value>> readRows(MutationSequence read) {
    try {
      WriteResult result =
          cluster.write(table, new CheckedMutation(read, CheckedMutation.DRY_RUN), null);
      return requireNonNull(result.returned()).rows();
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw failure;
      }
      return null;
    }
  }

  PartitionRange getRange() {
    return cluster.getOffsets(List.of(table)).getFirst();
  }

  /** Returns null if the log no longer has {@code deleted}, as after a compaction or a restore. */
  @Nullable List<Value> findDeletedRow(List<Value> key, DeletedRow deleted) {
    List<Value> row = findRemovedRow(key, deleted.tableOffset());
    return row != null && matchesHash(row, deleted.rowHash()) ? row : null;
  }

  /** {@code rowHash} does not cover the columns that were added after it was computed. */
  private boolean matchesHash(List<Value> row, long rowHash) {
    int columnCount = row.size();
    while (KeyChangeHistory.hashValues(row.subList(0, columnCount)) != rowHash) {
      columnCount--;
      if (columnCount == 0 || table.columns().get(columnCount).missingValue() == null) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the first row with {@code key} that was removed after {@code startOffset}. Returns null
   * if a compaction has deleted that offset.
   */
  @Nullable List<Value> findRemovedRow(List<Value> key, long startOffset) {
    return scanRows(
        0,
        startOffset,
        getRange().endOffset(),
        createFilter(key),
        (batch, row) -> batch.getWeight(row) < 0);
  }

  /** Returns whether a recent row of {@code partition} equals {@code row} in {@code compared}. */
  boolean hasRecentRow(int partition, List<Value> row, List<Integer> compared) {
    PartitionRange range =
        requireNonNull(
            PartitionRange.findRange(cluster.getOffsets(List.of(table)), table.id(), partition));
    long startOffset = Math.max(range.startOffset(), range.endOffset() - RECENT_ROW_COUNT);
    BiPredicate<Batch, Integer> isEqual =
        (batch, index) ->
            compared.stream()
                .allMatch(
                    column -> batch.getColumn(column).getValue(index).equals(row.get(column)));
    return scanRows(partition, startOffset, range.endOffset(), null, isEqual) != null;
  }

  /** Returns the first row that passes {@code filter} and {@code predicate}, or null. */
  private @Nullable List<Value> scanRows(
      int partition,
      long startOffset,
      long endOffset,
      @Nullable Expression filter,
      BiPredicate<Batch, Integer> predicate) {
    var scans = List.of(new ScanSpec(columns, filter, List.of(), -1, "Z"));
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
