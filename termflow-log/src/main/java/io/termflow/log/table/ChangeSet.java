package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.budget.TemporaryMemory;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.SlicedProjection;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.log.limits.LogLimits;
import io.termflow.log.limits.StatementMemory;
import io.termflow.protocol.message.LogMessage.ConflictAction;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.ReturnedRows;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.model.KeyLookup;
import io.termflow.protocol.model.Relation;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes and validates what one statement removes and adds, without changing the table. */
final class ChangeSet {
  private static final int MAX_SHOWN_LENGTH = 100;
  private static final long MAX_RETURNED_BYTES = 32 << 20;

  /** Each scan has its own limit, but all of them must fit in one message. */
  private static final long MAX_RESPONSE_BYTES = 4 * MAX_RETURNED_BYTES;

  /** The values, the growing buffer of their response, and its copy in the socket. */
  private static final int RETURNED_COPY_COUNT = 5;

  private final KeyedRows rows;
  private final Relation.Table table;
  private final ZoneId zone;
  private final StatementMemory memory;
  private final NavigableSet<Value[]> removed;
  private final NavigableSet<Value[]> added;
  private long affectedRowCount;
  private long returnedBytes;

  /** The value of {@code returnedBytes} before the current scan. */
  private long earlierScanBytes;

  /** The inserted, updated or deleted rows, in an order that does not depend on their storage. */
  private final List<Value[]> affectedRows = new ArrayList<>();

  private @Nullable ReturnedRows returnedRows;

  ChangeSet(KeyedRows rows, String timeZone, StatementMemory memory) {
    this.memory = memory;
    this.rows = rows;
    table = rows.getTable();
    zone = ZoneId.of(timeZone);
    removed = rows.createKeySet();
    added = rows.createKeySet();
  }

  RowChanges getChanges() {
    return new RowChanges(rows, removed, added);
  }

  long getAffectedRowCount() {
    return affectedRowCount;
  }

  /** Handles the rows in order, so each sees the effect of the earlier ones, as in PostgreSQL. */
  void insertRows(InputRows source, long maxRowCount, @Nullable ConflictAction onConflict) {
    List<DataType> pairTypes = new ArrayList<>(table.getColumnTypes());
    pairTypes.addAll(table.getColumnTypes());
    CompiledPredicate filter = compileFilter(onConflict == null ? null : onConflict.filter());
    List<CompiledExpression> newValues =
        compileValues(onConflict == null ? List.of() : onConflict.newValues());
    source.takeRows(
        maxRowCount,
        row -> {
          checkNotNull(row);
          Value[] existing = removed.contains(row) ? null : rows.findRow(row);
          if (onConflict == null || (existing == null && !added.contains(row))) {
            addRow(reserveRow(row));
            affectedRows.add(row);
            affectedRowCount++;
          } else if (!newValues.isEmpty()) {
            if (existing == null) {
              throw new TermflowException(
                  SqlState.CARDINALITY_VIOLATION,
                  "ON CONFLICT DO UPDATE command cannot affect row a second time: key "
                      + formatKey(row)
                      + " of table \""
                      + table.name()
                      + "\"");
            }
            List<Value> pair = new ArrayList<>(Arrays.asList(existing));
            pair.addAll(Arrays.asList(row));
            Batch input = Batch.fromRows(pairTypes, List.of(pair));
            if (filter == null || selectRows(filter, input, new int[1]) == 1) {
              removed.add(reserveRow(existing));
              affectedRows.add(
                  reserveRow(
                      KeyedRows.copyRow(
                          computeSlice(new SlicedProjection(newValues, input, 0)).columns(), 0)));
              checkGrowth(existing, affectedRows.getLast());
              addRow(affectedRows.getLast());
              affectedRowCount++;
            }
          }
        });
  }

  void mergeRows(InputRows source, long rowCount, MergeRows merge) {
    source.takeRows(
        rowCount,
        row -> {
          Value[] existing = rows.findRow(row);
          boolean isRemoved = existing != null && !removed.add(reserveRow(existing));
          Value[] current = added.contains(row) ? added.floor(row) : isRemoved ? null : existing;
          added.remove(row);
          if (!merge.isDeletion()) {
            addRow(reserveRow(row));
          } else if (current != null) {
            affectedRows.add(current);
          }
          affectedRowCount++;
        });
  }

  /**
   * Deletes the rows that pass {@code filter}, and replaces them unless {@code newValues} is empty.
   */
  void replaceRows(@Nullable Expression filter, List<Expression> newValues) {
    List<Value[]> keys = KeyLookup.findKeys(table, filter);
    Consumer<Consumer<Value[]>> candidates = rows::forEachRow;
    if (keys != null) {
      Collection<Value[]> matches = rows.createKeySet();
      keys.stream()
          .map(rows::findRow)
          .filter(Objects::nonNull)
          .map(this::reserveRow)
          .forEach(matches::add);
      candidates = matches::forEach;
    }
    CompiledPredicate predicate = compileFilter(filter);
    List<CompiledExpression> evaluators = compileValues(newValues);
    List<Value[]> replacements = new ArrayList<>();
    RowBatcher.forEachBatch(
        table,
        candidates,
        (batch, batchRows) -> {
          int[] selected = IntStream.range(0, batch.rowCount()).toArray();
          int count = predicate == null ? selected.length : selectRows(predicate, batch, selected);

          for (int index = 0; index < count; index++) {
            removed.add(reserveRow(batchRows.get(selected[index])));
          }
          var slices = new SlicedProjection(evaluators, batch.gather(selected, count), 0);
          for (int position = 0; !evaluators.isEmpty() && slices.hasRows(); ) {
            Batch slice = computeSlice(slices);
            for (int index = 0; index < slice.rowCount(); index++) {
              replacements.add(reserveRow(KeyedRows.copyRow(slice.columns(), index)));
              checkGrowth(batchRows.get(selected[position++]), replacements.getLast());
            }
          }
        });
    affectedRowCount = removed.size();
    replacements.forEach(this::addRow);
    affectedRows.addAll(newValues.isEmpty() ? removed : added);
  }

  /** Returns the values of a final {@link ReturnRows}. */
  ReturnedRows getReturnedRows() {
    return returnedRows != null ? returnedRows : new ReturnedRows(List.of());
  }

  void setReturnedRows(ReturnedRows report) {
    returnedRows = report;
  }

  /**
   * Covers the keys of the affected rows, and the columns that {@code mutation} computes. Columns
   * that were added since it was bound are excluded.
   */
  String computeDigest(Mutation mutation) {
    int computedCount =
        switch (mutation instanceof ReturnRows returning ? returning.mutation() : mutation) {
          case UpdateRows update -> update.newValues().size();
          case InsertRows insert when insert.onConflict() != null ->
              insert.onConflict().newValues().size();
          default -> 0;
        };
    List<Integer> columns =
        computedCount == 0
            ? table.primaryKey()
            : IntStream.range(0, computedCount).boxed().toList();
    String digest = "";
    for (Value[] row : affectedRows) {
      digest =
          new ReturnedRows(
                  List.of(
                      List.of(Value.of(digest)),
                      columns.stream().map(column -> row[column]).toList()))
              .computeDigest();
    }
    return digest;
  }

  void checkDigest(MutationStep step) {
    if (step.expectedDigest() != null
        && !step.expectedDigest().equals(computeDigest(step.mutation()))) {
      throw new TermflowException(
          SqlState.WRITE_CONFLICT,
          "could not serialize access to table \""
              + table.name()
              + "\" due to a concurrent write: the transaction has read its own changes, which would now differ");
    }
  }

  void collectReturnedRows(ReturnRows step) {
    List<List<Value>> values = new ArrayList<>();
    if (step.scans().isEmpty()) {
      affectedRows.forEach(row -> values.add(selectReturnedRow(List.of(), row, step.columns())));
    }
    for (int scanIndex = 0; scanIndex < step.scans().size(); scanIndex++) {
      earlierScanBytes = returnedBytes;
      ScanSpec scan = step.scans().get(scanIndex);
      List<Value> prefix = List.of(Value.of(scanIndex));
      CompiledPredicate predicate = compileFilter(scan.filter());
      RowBatcher.forEachBatch(
          table,
          affectedRows::forEach,
          (batch, batchRows) -> {
            int[] selected = IntStream.range(0, batch.rowCount()).toArray();
            int count =
                predicate == null ? selected.length : selectRows(predicate, batch, selected);
            for (int index = 0; index < count; index++) {
              values.add(selectReturnedRow(prefix, batchRows.get(selected[index]), scan.columns()));
            }
          });
    }
    if (!step.checks().isEmpty()) {
      List<CompiledExpression> checks = compileValues(step.checks());
      RowBatcher.forEachBatch(
          table,
          affectedRows::forEach,
          (batch, _) -> {
            for (var slices = new SlicedProjection(checks, batch, 0); slices.hasRows(); ) {
              computeSlice(slices);
            }
          });
    }
    returnedRows = new ReturnedRows(values);
    if (step.digest() != null && !step.digest().equals(returnedRows.computeDigest())) {
      throw new TermflowException(
          SqlState.WRITE_CONFLICT,
          "could not serialize access to table \""
              + table.name()
              + "\" due to a concurrent write: RETURNING would now yield other rows");
    }
  }

  private List<Value> selectReturnedRow(List<Value> prefix, Value[] row, List<Integer> columns) {
    Value[] selected =
        Stream.concat(prefix.stream(), columns.stream().map(column -> row[column]))
            .toArray(Value[]::new);
    memory.reserveBytes(RETURNED_COPY_COUNT * KeyedRows.estimateBytes(selected));
    returnedBytes +=
        KeyedRows.estimateBytes(Arrays.copyOfRange(selected, prefix.size(), selected.length));
    if (returnedBytes - earlierScanBytes > MAX_RETURNED_BYTES
        || returnedBytes > MAX_RESPONSE_BYTES) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "RETURNING reads more than "
              + (MAX_RETURNED_BYTES >> 20)
              + " MiB of table \""
              + table.name()
              + "\"; split the statement");
    }
    return Arrays.asList(selected);
  }

  /**
   * Fails with 40001 unless the statement affects {@code expectedRowCount} rows, or that is
   * negative.
   */
  void checkRowCount(long expectedRowCount) {
    if (expectedRowCount >= 0 && expectedRowCount != affectedRowCount) {
      throw new TermflowException(
          SqlState.WRITE_CONFLICT,
          "could not serialize access to table \""
              + table.name()
              + "\" due to a concurrent write: the statement reported "
              + expectedRowCount
              + " rows, but would now affect "
              + affectedRowCount);
    }
  }

  /** Adds the changes of a statement that saw these ones. */
  void addChanges(ChangeSet later) {
    for (Value[] row : later.removed) {
      if (!added.remove(row)) {
        removed.add(row);
      }
    }
    added.addAll(later.added);
    affectedRowCount += later.affectedRowCount;
    returnedRows = later.returnedRows;
  }

  void applyChanges() {
    removed.forEach(rows::removeRow);
    added.forEach(rows::addRow);
  }

  void revertChanges() {
    added.forEach(rows::removeRow);
    removed.forEach(rows::addRow);
  }

  /** Drops the pairs that replace a row by identical values. */
  void removeUnchangedRows() {
    added.removeIf(row -> Arrays.equals(row, rows.findRow(row)) && removed.remove(row));
  }

  private void addRow(Value[] row) {
    checkNotNull(row);
    if ((rows.findRow(row) != null && !removed.contains(row)) || !added.add(row)) {
      throw new TermflowException(
          SqlState.UNIQUE_VIOLATION,
          "duplicate key value violates unique constraint \""
              + table.name()
              + "_pkey\": key "
              + formatKey(row)
              + " already exists");
    }
  }

  /** A frontend bounds an inserted row, but only the log knows the size of an updated one. */
  private void checkGrowth(Value[] oldRow, Value[] newRow) {
    long rowBytes = KeyedRows.estimateBytes(newRow);
    if (rowBytes > LogLimits.MAX_ROW_BYTES && rowBytes > KeyedRows.estimateBytes(oldRow)) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the row with key "
              + formatKey(newRow)
              + " of table \""
              + table.name()
              + "\" would have "
              + rowBytes
              + " bytes, and the limit is "
              + LogLimits.MAX_ROW_BYTES);
    }
  }

  private void checkNotNull(Value[] row) {
    for (int column = 0; column < row.length; column++) {
      if (row[column].isNull()
          && (table.columns().get(column).isNotNull() || table.primaryKey().contains(column))) {
        throw new TermflowException(
            SqlState.NOT_NULL_VIOLATION,
            "null value in column \""
                + table.columns().get(column).name()
                + "\" of relation \""
                + table.name()
                + "\" violates not-null constraint");
      }
    }
  }

  private String formatKey(Value[] row) {
    StringJoiner names = new StringJoiner(", ", "(", ")");
    StringJoiner values = new StringJoiner(", ", "(", ")");
    for (int column : table.primaryKey()) {
      names.add(table.columns().get(column).name());
      String text =
          ValueFormat.create(table.columns().get(column).type(), zone).formatValue(row[column]);
      values.add(
          text.length() <= MAX_SHOWN_LENGTH ? text : text.substring(0, MAX_SHOWN_LENGTH) + "...");
    }
    return names + "=" + values;
  }

  private @Nullable CompiledPredicate compileFilter(@Nullable Expression filter) {
    return filter == null ? null : ExpressionCompiler.compilePredicate(filter, zone);
  }

  private List<CompiledExpression> compileValues(List<Expression> values) {
    return values.stream().map(value -> ExpressionCompiler.compile(value, zone)).toList();
  }

  private Value[] reserveRow(Value[] row) {
    memory.reserveBytes(KeyedRows.estimateBytes(row));
    return row;
  }

  private int selectRows(CompiledPredicate predicate, Batch input, int[] selectedRows) {
    return TemporaryMemory.runStep(
        memory::reserveBytes, () -> predicate.selectRows(input, 0, selectedRows));
  }

  private Batch computeSlice(SlicedProjection slices) {
    return TemporaryMemory.runStep(memory::reserveBytes, slices::computeSlice);
  }
}
