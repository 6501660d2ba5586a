package io.termflow.log.table;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.log.index.KeyOrder;
import io.termflow.log.index.PendingRows;
import io.termflow.log.index.RowChange;
import io.termflow.log.index.RowCodec;
import io.termflow.log.limits.LogLimits;
import io.termflow.protocol.message.LogMessage.ConflictAction;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.model.KeyLookup;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes and validates one step of a statement, as changes of the statement's pending rows. */
final class ChangeSet {
  private static final int MAX_SHOWN_LENGTH = 100;

  /** Expressions are evaluated on about this many bytes of stored rows at once. */
  private static final long MAX_BATCH_BYTES = 2 << 20;

  /** Keeps the position of a conflict among the affected rows until it is updated. */
  private static final byte[] UNAFFECTED = new byte[0];

  /** Receives an input row and the change of its key. */
  private interface RowHandler {
    void handleRow(int index, byte[] row, RowChange change);
  }

  private final PendingRows rows;
  private final RowCodec codec;
  private final KeyOrder order;
  private final Relation.Table table;
  private final RowEvaluator evaluator;
  private final int stepNumber;
  private final ByteWriter scratch = new ByteWriter(128);

  /** The inserted, updated or deleted rows, in an order that does not depend on their storage. */
  private final List<byte[]> affectedRows = new ArrayList<>();

  private long affectedRowCount;

  /** {@code stepNumber} is positive, and differs for each step of the statement. */
  ChangeSet(PendingRows rows, RowEvaluator evaluator, int stepNumber) {
    this.rows = rows;
    this.evaluator = evaluator;
    this.stepNumber = stepNumber;
    codec = rows.getCodec();
    order = rows.getTree().getOrder();
    table = codec.getTable();
  }

  StepResult getResult() {
    return new StepResult(codec, evaluator, affectedRows, affectedRowCount);
  }

  /** Handles the rows in order, so each sees the effect of the earlier ones, as in PostgreSQL. */
  void insertRows(InputRows source, long maxRowCount, @Nullable ConflictAction onConflict) {
    source.takeBatches(maxRowCount, batch -> new Insertion(batch, onConflict).insertRows());
    affectedRowCount = affectedRows.size();
  }

  void mergeRows(InputRows source, long rowCount, MergeRows merge) {
    source.takeBatches(
        rowCount,
        batch -> {
          int nullRow = merge.isDeletion() ? -1 : findNullViolation(batch);
          if (nullRow >= 0) {
            throw createNullError(batch, nullRow);
          }
          forEachRow(
              batch,
              (_, row, change) -> {
                if (merge.isDeletion() && change.getNewRow() != null) {
                  affectedRows.add(change.getNewRow());
                }
                rows.setRow(change, merge.isDeletion() ? null : row);
              });
          affectedRowCount += batch.rowCount();
        });
  }

  /**
   * Deletes the rows that pass {@code filter}, and replaces them unless {@code newValues} is empty.
   */
  void replaceRows(@Nullable Expression filter, List<Expression> newValues) {
    CompiledPredicate predicate = evaluator.compileFilter(filter);
    List<CompiledExpression> values = evaluator.compileValues(newValues);
    List<byte[]> removed = new ArrayList<>();
    List<byte[]> replacements = new ArrayList<>();
    long initialBytes = evaluator.getReservedBytes();
    scanCandidates(
        filter,
        candidates -> {
          for (List<byte[]> part : RowCodec.splitRows(candidates)) {
            Batch batch = codec.unpackRows(part, 1);
            int[] selected = evaluator.selectRows(predicate, batch);
            for (int index : selected) {
              removed.add(evaluator.reserveRow(part.get(index)));
            }
            computeRows(
                values,
                batch.gather(selected, selected.length),
                row -> {
                  checkGrowth(removed.get(replacements.size()), row);
                  replacements.add(evaluator.reserveRow(row));
                });
          }
        });
    // The pending rows reserve them from here on.
    evaluator.releaseBytes(evaluator.getReservedBytes() - initialBytes);
    for (int index = 0; index < removed.size(); index++) {
      RowChange change = rows.obtainChange(removed.get(index));
      removed.set(index, requireNonNull(change.getNewRow()));
      rows.setRow(change, null);
    }
    replacements.forEach(row -> addRow(rows.obtainChange(row), row));
    replacements.sort(order);
    affectedRows.addAll(newValues.isEmpty() ? removed : replacements);
    affectedRowCount = removed.size();
  }

  /** Passes the rows that can pass {@code filter}, in key order. */
  private void scanCandidates(@Nullable Expression filter, Consumer<List<byte[]>> consumer) {
    List<Value[]> keys = KeyLookup.findKeys(table, filter);
    if (keys == null) {
      rows.scanRows(consumer);
      return;
    }
    var distinctKeys = new TreeSet<byte[]>(order);
    keys.forEach(key -> distinctKeys.add(codec.packKey(key)));
    List<byte[]> matches = new ArrayList<>();
    long byteCount = 0;
    for (byte[] key : distinctKeys) {
      if (rows.findPackedRow(key) instanceof byte[] row) {
        matches.add(row);
        byteCount += row.length;
      }
      if (byteCount >= MAX_BATCH_BYTES || key == distinctKeys.last()) {
        consumer.accept(matches);
        matches = new ArrayList<>();
        byteCount = 0;
      }
    }
  }

  /**
   * Passes the packed result of {@code values}, if there are any, for each row of {@code input}.
   */
  private void computeRows(
      List<CompiledExpression> values, Batch input, Consumer<byte[]> consumer) {
    if (values.isEmpty()) {
      return;
    }
    evaluator.computeSlices(
        values,
        input,
        slice -> {
          int nullRow = findNullViolation(slice);
          for (int index = 0; index < slice.rowCount(); index++) {
            if (index == nullRow) {
              throw createNullError(slice, index);
            }
            consumer.accept(codec.packRow(slice, index, scratch));
          }
        });
  }

  private void forEachRow(Batch batch, RowHandler handler) {
    List<RowChange> probes = new ArrayList<>(batch.rowCount());
    for (int index = 0; index < batch.rowCount(); index++) {
      probes.add(order.createProbe(codec.packRow(batch, index, scratch)));
    }
    var indexes = IntStream.range(0, batch.rowCount()).iterator();
    rows.getTree()
        .visitRows(
            probes,
            probe -> {
              byte[] row = probe.getKey();
              handler.handleRow(indexes.nextInt(), row, rows.obtainChange(probe));
            });
  }

  /**
   * Inserts one batch. It evaluates ON CONFLICT for many rows at once, where none affects another.
   */
  private final class Insertion {
    private final Batch input;
    private final @Nullable ConflictAction onConflict;
    private final boolean canChangeKeys;
    private final int nullRow;

    /** The conflicts that are not updated yet: their input rows, changes and affected rows. */
    private final int[] inputRows;

    private final List<RowChange> conflicts = new ArrayList<>();
    private final int[] affectedIndexes;
    private long conflictBytes;

    Insertion(Batch input, @Nullable ConflictAction onConflict) {
      this.input = input;
      this.onConflict = onConflict;
      canChangeKeys = onConflict != null && canChangeKeys(onConflict.newValues());
      nullRow = findNullViolation(input);
      inputRows = new int[input.rowCount()];
      affectedIndexes = new int[input.rowCount()];
    }

    void insertRows() {
      forEachRow(input, this::insertRow);
      updateConflicts();
    }

    private void insertRow(int index, byte[] row, RowChange found) {
      RowChange change = found;
      if (index == nullRow || change.getStepNumber() == -stepNumber) {
        updateConflicts();
        change = rows.obtainChange(row);
      }
      if (index == nullRow) {
        throw createNullError(input, index);
      }
      byte[] existing = change.getNewRow();
      if (onConflict == null || existing == null) {
        addRow(change, row);
        affectedRows.add(row);
      } else if (onConflict.newValues().isEmpty()) {
        rows.releaseIfUnchanged(change);
      } else if (change.getStepNumber() == stepNumber) {
        updateConflicts();
        throw new TermflowException(
            SqlState.CARDINALITY_VIOLATION,
            "ON CONFLICT DO UPDATE command cannot affect row a second time: key "
                + formatKey(row)
                + " of table \""
                + table.name()
                + "\"");
      } else {
        // A negative number marks the key until its conflict is updated.
        change.setStepNumber(-stepNumber);
        inputRows[conflicts.size()] = index;
        affectedIndexes[conflicts.size()] = affectedRows.size();
        conflicts.add(change);
        affectedRows.add(UNAFFECTED);
        conflictBytes += existing.length;
        if (canChangeKeys || conflictBytes >= MAX_BATCH_BYTES) {
          updateConflicts();
        }
      }
    }

    private void updateConflicts() {
      if (conflicts.isEmpty() || onConflict == null) {
        return;
      }
      List<byte[]> oldRows = new ArrayList<>(conflicts.size());
      conflicts.forEach(change -> oldRows.add(requireNonNull(change.getNewRow())));
      List<Vector> columns = new ArrayList<>(codec.unpackRows(oldRows, 1).columns());
      columns.addAll(input.gather(inputRows, conflicts.size()).columns());
      var pairs = new Batch(conflicts.size(), columns, null);
      int[] selected = evaluator.selectRows(evaluator.compileFilter(onConflict.filter()), pairs);
      var remaining = IntStream.of(selected).iterator();
      computeRows(
          evaluator.compileValues(onConflict.newValues()),
          selected.length == pairs.rowCount() ? pairs : pairs.gather(selected, selected.length),
          row -> {
            int conflict = remaining.nextInt();
            RowChange change = conflicts.get(conflict);
            checkGrowth(oldRows.get(conflict), row);
            rows.setRow(change, null);
            addRow(canChangeKeys ? rows.obtainChange(row) : change, row);
            affectedRows.set(affectedIndexes[conflict], row);
          });
      if (selected.length < conflicts.size()) {
        affectedRows
            .subList(affectedIndexes[0], affectedRows.size())
            .removeIf(row -> row == UNAFFECTED);
      }
      for (RowChange change : conflicts) {
        if (change.getStepNumber() == -stepNumber) {
          change.setStepNumber(0);
          rows.releaseIfUnchanged(change);
        }
      }
      conflicts.clear();
      conflictBytes = 0;
    }
  }

  /** Returns false if each key column gets its value from the existing or the excluded row. */
  private boolean canChangeKeys(List<Expression> newValues) {
    return !newValues.isEmpty()
        && !table.primaryKey().stream()
            .allMatch(
                column ->
                    newValues.get(column) instanceof Expression.Column source
                        && source.index() % newValues.size() == column);
  }

  private void addRow(RowChange change, byte[] row) {
    if (change.getNewRow() != null) {
      throw new TermflowException(
          SqlState.UNIQUE_VIOLATION,
          "duplicate key value violates unique constraint \""
              + table.name()
              + "_pkey\": key "
              + formatKey(row)
              + " already exists");
    }
    change.setStepNumber(stepNumber);
    rows.setRow(change, row);
  }

  /** A frontend bounds an inserted row, but only the log knows the size of an updated one. */
  private void checkGrowth(byte[] oldRow, byte[] newRow) {
    long rowBytes = RowCodec.estimateBytes(newRow);
    if (rowBytes > LogLimits.MAX_ROW_BYTES && newRow.length > codec.extendRow(oldRow).length) {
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

  /** Returns the first row of {@code batch} that violates NOT NULL, or -1. */
  private int findNullViolation(Batch batch) {
    int endRow = batch.rowCount();
    for (int column = 0; column < batch.columns().size(); column++) {
      boolean[] nulls = batch.getColumn(column).nulls();
      if (nulls != null && isNotNull(column)) {
        for (int row = 0; row < endRow; row++) {
          endRow = nulls[row] ? row : endRow;
        }
      }
    }
    return endRow < batch.rowCount() ? endRow : -1;
  }

  private boolean isNotNull(int column) {
    return table.columns().get(column).isNotNull() || table.primaryKey().contains(column);
  }

  private TermflowException createNullError(Batch batch, int row) {
    int column = 0;
    while (!isNotNull(column) || !batch.getColumn(column).isNull(row)) {
      column++;
    }
    return new TermflowException(
        SqlState.NOT_NULL_VIOLATION,
        "null value in column \""
            + table.columns().get(column).name()
            + "\" of relation \""
            + table.name()
            + "\" violates not-null constraint");
  }

  private String formatKey(byte[] packedRow) {
    Value[] row = codec.unpackRow(packedRow);
    StringJoiner names = new StringJoiner(", ", "(", ")");
    StringJoiner values = new StringJoiner(", ", "(", ")");
    for (int column : table.primaryKey()) {
      names.add(table.columns().get(column).name());
      String text =
          ValueFormat.create(table.columns().get(column).type(), evaluator.getZone())
              .formatValue(row[column]);
      values.add(
          text.length() <= MAX_SHOWN_LENGTH ? text : text.substring(0, MAX_SHOWN_LENGTH) + "...");
    }
    return names + "=" + values;
  }
}
