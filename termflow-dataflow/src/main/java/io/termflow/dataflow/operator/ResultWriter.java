package io.termflow.dataflow.operator;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.result.ResultTable;
import io.termflow.dataflow.state.ColumnReader;
import io.termflow.dataflow.state.PagedIntStack;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies the changes of the plan's root to the result table. With a unique key, a retraction and
 * an insertion of one key become an update of its row; without one, all columns form the key.
 */
public final class ResultWriter implements Operator {
  /** Unmerged duplicates then at most double the size of an append-only result. */
  private static final int MAX_SAMPLED_DUPLICATE_COUNT = StateTable.SAMPLE_ROW_COUNT / 16;

  private enum Phase {
    INPUT,
    DEFERRED_RETRACTIONS,
    DELETIONS,
    DEFERRED_INSERTIONS
  }

  private final List<Integer> selectedColumns;
  private final int keyCount;
  private final int weightColumn;
  private final int firstResultColumn;
  private final StateTable table;
  private final ResultTable resultTable;

  /** The net changes that conflicted with the row of their key when they arrived. */
  private final StateTable deferredChanges;

  private final PagedIntStack zeroWeightRows;
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final int[] positions = new int[Batch.TARGET_ROW_COUNT];
  private Phase phase = Phase.INPUT;
  private int nextDeferredRow;

  public ResultWriter(OperatorContext context, DataflowPlan plan) {
    List<DataType> resultTypes = plan.root().getOutputTypes();
    List<Integer> resultColumns = ColumnLists.createRange(resultTypes.size());
    List<Integer> keys = plan.uniqueKey() == null ? resultColumns : plan.uniqueKey();
    keyCount = keys.size();
    List<Integer> tableColumns = ColumnLists.appendMissing(keys, resultColumns);
    selectedColumns = tableColumns;
    weightColumn = tableColumns.size();
    firstResultColumn = tableColumns.indexOf(0);
    List<DataType> types = new ArrayList<>(ColumnLists.selectItems(resultTypes, tableColumns));
    types.add(TableSpec.WORD);
    TableSpec spec =
        new TableSpec(types)
            .setKeyCount(keyCount)
            .setWeightColumn(weightColumn)
            .setHistory(TableSpec.History.VERSIONS);
    if (plan.partitionKeys() != null) {
      spec.setPartitionColumns(ColumnLists.findIndexes(tableColumns, plan.partitionKeys()));
    }
    if (firstResultColumn >= 0 && keyCount > 0 && !keys.equals(List.of(0))) {
      spec.setChainColumns(List.of(firstResultColumn))
          .setKeyPartial(plan.uniqueKey() == null && plan.isAppendOnly());
    }
    table = context.state().createTable(spec);
    zeroWeightRows = new PagedIntStack(table.getSpace());
    deferredChanges =
        context
            .state()
            .createTransientTable(
                new TableSpec(types).setKeyCount(weightColumn).setWeightColumn(weightColumn));
    resultTable =
        new ResultTable(
            table,
            new ColumnReader(ColumnLists.findIndexes(tableColumns, resultColumns), weightColumn),
            resultTypes,
            resultColumns,
            keys,
            (_, _, count) -> count,
            () -> false);
  }

  public ResultTable getResultTable() {
    return resultTable;
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    Batch changes = batch.selectColumns(selectedColumns);
    if (table.isKeyPartial()) {
      table.storeRows(changes, rows, MAX_SAMPLED_DUPLICATE_COUNT);
      for (int position = 0; position < changes.rowCount(); position++) {
        table.addWeight(rows[position], changes.getWeight(position));
      }
      return;
    }
    int conflictCount = applyChanges(changes);
    if (conflictCount > 0) {
      deferredChanges.addWeightedRows(changes.gather(positions, conflictCount), rows);
    }
  }

  @Override
  public void finishInputs() {
    phase = Phase.DEFERRED_RETRACTIONS;
  }

  @Override
  public boolean hasPendingWork() {
    return phase != Phase.INPUT;
  }

  @Override
  public void runStep() {
    if (phase == Phase.DEFERRED_RETRACTIONS && applyDeferredChanges(-1)) {
      phase = Phase.DELETIONS;
    }
    if (phase == Phase.DELETIONS) {
      table.deleteZeroWeightRows(rows, zeroWeightRows.removeInto(rows));
      phase = zeroWeightRows.isEmpty() ? Phase.DEFERRED_INSERTIONS : phase;
    }
    if (phase == Phase.DEFERRED_INSERTIONS && applyDeferredChanges(1)) {
      deferredChanges.clear();
      phase = Phase.INPUT;
    }
  }

  /** Stores the positions of the changes that conflict with a row, and returns their number. */
  private int applyChanges(Batch changes) {
    table.findOrInsertRows(changes, rows);
    table.prefetchRows(rows, changes.rowCount());
    long[][] words = new long[weightColumn][];
    for (int column = keyCount; column < weightColumn; column++) {
      words[column] = table.findWords(changes.getColumn(column), changes.rowCount());
    }
    int conflictCount = 0;
    for (int position = 0; position < changes.rowCount(); position++) {
      int row = rows[position];
      long oldWeight = table.getWord(row, weightColumn);
      long newWeight = oldWeight + changes.getWeight(position);
      if (oldWeight == 0 && newWeight > 0 && canOverwrite(row, changes, position)) {
        table.markUpdated(row);
        for (int column = keyCount; column < weightColumn; column++) {
          if (changes.getColumn(column).isNull(position)) {
            table.setNull(row, column);
          } else {
            table.replaceWord(row, column, words[column][position]);
          }
        }
      } else if (newWeight < 0 || !hasValues(row, changes, words, position)) {
        positions[conflictCount++] = position;
        newWeight = oldWeight;
      }
      if (table.addWeight(row, newWeight - oldWeight) == 0) {
        zeroWeightRows.add(row);
      }
    }
    return conflictCount;
  }

  /** The chain column of a row must not change. */
  private boolean canOverwrite(int row, Batch changes, int position) {
    return keyCount == 0
        || firstResultColumn < keyCount
        || table.hasValue(row, firstResultColumn, changes.getColumn(firstResultColumn), position);
  }

  private boolean hasValues(int row, Batch changes, long[][] words, int position) {
    for (int column = keyCount; column < weightColumn; column++) {
      boolean isNull = changes.getColumn(column).isNull(position);
      if (isNull != table.isNull(row, column)
          || (!isNull && table.getWord(row, column) != words[column][position])) {
        return false;
      }
    }
    return true;
  }

  /** Applies some deferred changes with the sign {@code sign}; returns true if none is left. */
  private boolean applyDeferredChanges(int sign) {
    int count = deferredChanges.scanRowsWithinLimit(nextDeferredRow, rows);
    if (count == 0) {
      nextDeferredRow = 0;
      return true;
    }
    nextDeferredRow = rows[count - 1] + 1;
    long[] weights = new long[count];
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      weights[selectedCount] = deferredChanges.getWord(rows[index], weightColumn);
      rows[selectedCount] = rows[index];
      selectedCount += Long.signum(weights[selectedCount]) == sign ? 1 : 0;
    }
    Batch changes = deferredChanges.gatherRows(weightColumn, rows, selectedCount, weights);
    Checks.checkState(
        applyChanges(changes) == 0,
        sign < 0
            ? "a retracted row is not in the result"
            : "two result rows have the same unique key");
    return false;
  }
}
