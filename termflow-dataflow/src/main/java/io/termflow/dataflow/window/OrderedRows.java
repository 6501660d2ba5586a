package io.termflow.dataflow.window;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.join.KeyedRows;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.IntList;
import java.util.List;

/**
 * {@link KeyedRows} with a {@link RowTreap}. From {@link #linkChangedRows} until {@link
 * #finishChangedRows}, the tree has the rows of both the previous and the current epoch.
 */
final class OrderedRows {
  final KeyedRows rows;
  final RowTreap tree;

  private final int[] rowIds = new int[Batch.TARGET_ROW_COUNT];
  private int linkedCount;

  /** With {@code hasTotals}, rows can be found by their weighted position. */
  OrderedRows(
      OperatorContext context, PlanNode.JoinInput input, List<SortKey> keys, boolean hasTotals) {
    rows = new KeyedRows(context, input, false, RowTreap.DERIVED_WORD_COUNT + (hasTotals ? 1 : 0));
    tree =
        rows.getStore()
            .obtainDerivedIndex(
                RowTreap.class,
                () ->
                    new RowTreap(
                        context.state(),
                        rows.getStore(),
                        rows.getFirstExtraWord(),
                        input,
                        keys,
                        hasTotals));
  }

  boolean hasChanges() {
    return !rows.getTouchedRows().isEmpty();
  }

  boolean hasUnlinkedChanges() {
    return linkedCount < rows.getTouchedRows().size();
  }

  /** Appends some rows whose weight changes to {@code changedRows}, and indexes the new ones. */
  void linkChangedRows(IntList changedRows) {
    var touchedRows = rows.getTouchedRows();
    int count = 0;
    for (int end = Math.min(touchedRows.size(), linkedCount + rowIds.length);
        linkedCount < end;
        linkedCount++) {
      int row = touchedRows.get(linkedCount);
      if (rows.getDelta(row) != 0) {
        changedRows.add(row);
        rowIds[count] = row;
        count += rows.getWeight(row) == 0 ? 1 : 0;
      }
    }
    tree.insertRows(rowIds, count);
  }

  /** Applies some of the epoch's changes, and removes the rows that they delete. */
  void finishChangedRows() {
    int count = rows.takeTouchedRows(rowIds);
    IntList deletedRows = new IntList();
    for (int index = 0; index < count; index++) {
      if (rows.getDelta(rowIds[index]) != 0 && rows.applyDelta(rowIds[index]) == 0) {
        deletedRows.add(rowIds[index]);
      }
    }
    tree.unlinkRows(deletedRows.getArray(), deletedRows.size());
    rows.finishRows(rowIds, count);
    linkedCount = rows.getTouchedRows().size();
    if (linkedCount == 0) {
      tree.finishEpoch();
    }
  }
}
