package io.termflow.log.merge;

import static io.termflow.log.merge.VersionStore.getValues;

import io.termflow.core.batch.Value;
import io.termflow.log.merge.MergeState.Kind;
import io.termflow.log.merge.StateEntry.Deletion;
import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.log.merge.StateEntry.RowVersion;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange;
import io.termflow.protocol.model.SourcePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * For many types of array, for geometries and for bit strings, Debezium sends NULL instead of its
 * placeholder for an omitted value. This refuses a change that replaces such a value of a wide row
 * by NULL, unless the event has the old value, as it does under REPLICA IDENTITY FULL.
 */
final class NullArrayCheck {
  private final Relation.Table table;
  private final MergeState state;
  private final DeletedRows deletedRows;
  private final MergeContext context;
  private final List<Integer> columns;

  NullArrayCheck(
      Relation.Table table, MergeState state, DeletedRows deletedRows, MergeContext context) {
    this.table = table;
    this.state = state;
    this.deletedRows = deletedRows;
    this.context = context;
    columns =
        Objects.requireNonNullElseGet(
            context.nullOmittedColumns(),
            () ->
                table.listVisiblePositions().stream()
                    .filter(column -> table.columns().get(column).type().kind().isArray())
                    .toList());
  }

  void checkUpdate(
      SourceChange change,
      Origin origin,
      RowVersion old,
      @Nullable List<Value> oldRow,
      List<Value> newRow) {
    checkColumns(
        origin,
        removeSentArrays(old, oldRow),
        listNullColumns(origin, newRow),
        change.hasWideRow());
  }

  /** The creation can be that of a key change, whose deletion can arrive before or after it. */
  void checkCreation(
      SourceChange change, Origin origin, List<Value> newRow, boolean followsDeletion) {
    List<Integer> nullColumns = listNullColumns(origin, newRow);
    if (nullColumns.isEmpty()) {
      return;
    }
    Deletion deletion = deletedRows.findDeletion(origin, followsDeletion);
    if (deletion != null && deletion.row() instanceof RowVersion old) {
      checkColumns(origin, old, nullColumns, change.hasWideRow());
    } else if (deletion == null && deletedRows.isKeptByOffset(origin.position())) {
      deletedRows.putExpiringEntry(
          Kind.NULL_ARRAYS.createAddress(origin.position().offset()),
          new Deletion(
              origin,
              new RowVersion(null, null, null, nullColumns, 0, 0, false),
              context.nowMillis()));
    }
  }

  /** Returns the row to keep for a later creation. */
  RowVersion checkDeletion(Origin origin, RowVersion old, @Nullable List<Value> oldRow) {
    RowVersion kept = removeSentArrays(old, oldRow);
    if (!columns.isEmpty()
        && state.findEntry(
                Kind.NULL_ARRAYS.createAddress(origin.position().offset()), Deletion.class)
            instanceof Deletion(Origin creation, RowVersion row, _)
        && row != null
        && SourceOrder.isSameRecord(creation.position(), origin.position())) {
      checkColumns(origin, kept, row.missingColumns(), false);
    }
    return kept;
  }

  private List<Integer> listNullColumns(Origin origin, List<Value> row) {
    return columns.isEmpty() || origin.position().log() != SourcePosition.Log.WAL
        ? List.of()
        : columns.stream().filter(column -> row.get(column).isNull()).toList();
  }

  private RowVersion removeSentArrays(RowVersion old, @Nullable List<Value> oldRow) {
    if (oldRow == null || columns.isEmpty()) {
      return old;
    }
    List<Value> values = new ArrayList<>(getValues(old));
    columns.stream()
        .filter(column -> oldRow.get(column).equals(values.get(column)))
        .forEach(column -> values.set(column, Value.NULL));
    return old.withValues(values);
  }

  private void checkColumns(
      Origin origin, RowVersion old, List<Integer> nullColumns, boolean hasWideRow) {
    List<Value> values = getValues(old);
    for (int column : nullColumns) {
      if (column < values.size()
          && values.get(column) instanceof Value.BytesValue
          && (hasWideRow || VersionStore.countBytes(old) >= SourceChange.WIDE_ROW_BYTES)) {
        throw new ProblemException(
            MergeProblem.Kind.OMITTED_VALUES,
            origin,
            "the change sets column \""
                + table.columns().get(column).name()
                + "\" to NULL, which can also stand for its unchanged large value"
                + ChangeMerger.FULL_IDENTITY_HINT);
      }
    }
  }
}
