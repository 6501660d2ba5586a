package io.termflow.dataflow.operator.topn;

import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.List;
import java.util.function.Function;

/** The groups of a {@link TopNOrder}, with their links to its rows, and which ones changed. */
final class TopNGroups {
  static final int HEAP_ROOT = 0;
  static final int LIST_HEAD = 1;

  /** A row that reaches the limit together with earlier ones, none of which expires before it. */
  static final int FULL_TAIL = 2;

  /** The number of changes after which the heap is pruned again; not a row. */
  static final int PRUNE_CREDIT = 3;

  private static final int IS_CHANGED = 4;

  final StateTable table;
  final IntList changedGroups = new IntList();
  private final IntList emptyGroups = new IntList();
  private final int firstWord;

  TopNGroups(Function<TableSpec, StateTable> tableFactory, List<DataType> keyTypes) {
    firstWord = keyTypes.size();
    table =
        tableFactory.apply(
            new TableSpec(keyTypes).setKeyCount(firstWord).setDerivedWordCount(IS_CHANGED + 1));
  }

  /** Returns the row of a link, or -1. */
  int getLink(int group, int link) {
    return (int) table.getWord(group, firstWord + link) - 1;
  }

  void setLink(int group, int link, int row) {
    table.setWord(group, firstWord + link, row + 1L);
  }

  /** Finds or creates the group of each key, and adds it to {@link #changedGroups}. */
  void findChangedGroups(Batch keys, int[] groups) {
    table.findOrInsertRows(keys, groups);
    for (int position = 0; position < keys.rowCount(); position++) {
      if (table.getWord(groups[position], firstWord + IS_CHANGED) == 0) {
        table.setWord(groups[position], firstWord + IS_CHANGED, 1);
        changedGroups.add(groups[position]);
      }
    }
  }

  /** Ends the epoch's changes of a merged group. */
  void finishGroup(int group) {
    table.setWord(group, firstWord + IS_CHANGED, 0);
    if (getLink(group, LIST_HEAD) < 0 && getLink(group, HEAP_ROOT) < 0) {
      emptyGroups.add(group);
    }
  }

  void deleteEmptyGroups() {
    table.deleteRows(emptyGroups.getArray(), emptyGroups.size());
    emptyGroups.clear();
  }
}
