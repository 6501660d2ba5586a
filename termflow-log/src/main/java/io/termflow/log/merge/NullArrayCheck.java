package io.termflow.log.merge;

import static io.termflow.log.merge.VersionStore.getValues;

import io.termflow.core.batch.Value;
import io.termflow.core.type.TypeKind;
import io.termflow.log.merge.MergeState.Kind;
import io.termflow.log.merge.StateEntry.Deletion;
import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.log.merge.StateEntry.RowVersion;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourcePosition;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * For some types of array, Debezium sends NULL instead of its placeholder for an omitted value.
 * This refuses a change that replaces a large array of such a type by NULL, unless the event has
 * the old array, as it does under REPLICA IDENTITY FULL.
 */
final class NullArrayCheck {
  /** PostgreSQL omits a value only if its row has about twice this size. */
  private static final int MIN_OMITTED_BYTES = 1000;

  private static final Set<TypeKind> ELEMENT_KINDS =
      EnumSet.of(
          TypeKind.BOOLEAN,
          TypeKind.SMALLINT,
          TypeKind.REAL,
          TypeKind.DOUBLE,
          TypeKind.NUMERIC,
          TypeKind.TIME,
          TypeKind.TIMESTAMP,
          TypeKind.TIMESTAMPTZ);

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
        table.listVisiblePositions().stream()
            .filter(
                column -> {
                  TypeKind kind = table.columns().get(column).type().kind();
                  return kind.isArray() && ELEMENT_KINDS.contains(kind.getElementKind());
                })
            .toList();
  }

  void checkUpdate(
      Origin origin, RowVersion old, @Nullable List<Value> oldRow, List<Value> newRow) {
    checkColumns(origin, removeSentArrays(old, oldRow), listNullColumns(origin, newRow));
  }

  /** The creation can be that of a key change, whose deletion can arrive before or after it. */
  void checkCreation(Origin origin, List<Value> newRow, boolean followsDeletion) {
    List<Integer> nullColumns = listNullColumns(origin, newRow);
    if (nullColumns.isEmpty()) {
      return;
    }
    Deletion deletion = deletedRows.findDeletion(origin, followsDeletion);
    if (deletion != null && deletion.row() instanceof RowVersion old) {
      checkColumns(origin, old, nullColumns);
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
      checkColumns(origin, kept, row.missingColumns());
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

  private void checkColumns(Origin origin, RowVersion old, List<Integer> nullColumns) {
    List<Value> values = getValues(old);
    for (int column : nullColumns) {
      if (column < values.size()
          && values.get(column) instanceof Value.BytesValue(byte[] array)
          && array.length >= MIN_OMITTED_BYTES) {
        throw new ProblemException(
            MergeProblem.Kind.OMITTED_VALUES,
            origin,
            "the change sets column \""
                + table.columns().get(column).name()
                + "\" to NULL, which can also stand for its unchanged large array"
                + ChangeMerger.FULL_IDENTITY_HINT);
      }
    }
  }
}
