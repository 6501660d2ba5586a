package io.termflow.dataflow.operator.topn;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.dataflow.state.DerivedIndex;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.PairingHeap;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The order of a {@link TopNOperator}'s rows. Each group keeps the rows up to position {@code
 * offset + limit} in a sorted list and all others in a heap, where changes cost constant time. A
 * merge combines each changed group's list with the front of its heap.
 */
final class TopNOrder extends DerivedIndex {
  /** The value of the start word of a row in a heap; in a list, it is the first position. */
  private static final long IN_HEAP = -1;

  private static final long UNLINKED = 0;

  enum Merge {
    NONE,
    RESTORE,
    /** Only discards rows, so that no row is emitted that the same epoch displaces. */
    DISCARD,
    EMIT
  }

  private final PlanNode.TopN node;
  private final TopNLayout layout;
  private final StateTable table;
  private final TopNGroups groups;
  private final PairingHeap heap;
  private final long lastPosition;
  private final boolean keepsRowsBeyondLimit;
  private final Dominance dominance;
  private final int weightColumn;

  /** In a list, the next row; the word is shared with the heap's links. */
  private final int nextWord;

  /** In a list, the number of positions that were emitted; the word is shared with the heap. */
  private final int lengthWord;

  private final int startWord;

  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final int[] groupRows = new int[Batch.TARGET_ROW_COUNT];
  private final IntList deletedRows = new IntList();
  private final IntList evictedRows = new IntList();
  private Merge merge = Merge.NONE;
  private int nextGroupIndex;

  /** The progress of the merge of one group, which can take several steps. */
  private int mergedGroup = -1;

  private int unmergedRow;
  private int mergedTail;
  private long mergedWeight;

  /** The last column of {@code table} is the weight. */
  TopNOrder(
      PlanNode.TopN node,
      TopNLayout layout,
      StateTable table,
      Function<TableSpec, StateTable> tableFactory) {
    this.node = node;
    this.layout = layout;
    this.table = table;
    lastPosition =
        node.limit() < 0 || node.offset() + node.limit() < 0
            ? Long.MAX_VALUE - 1
            : Math.min(Long.MAX_VALUE - 1, node.offset() + node.limit());
    keepsRowsBeyondLimit = !node.isInputAppendOnly() || node.isExpiryUnordered();
    dominance = new Dominance(node.ranking(), lastPosition);
    weightColumn = table.getTypes().size() - 1;
    nextWord = weightColumn + 1;
    lengthWord = nextWord + 1;
    startWord = nextWord + PairingHeap.WORD_COUNT;
    groups = new TopNGroups(tableFactory, layout.types.subList(0, layout.groupKeyCount));
    heap = new PairingHeap(table, nextWord, layout.comparator);
  }

  @Override
  public void handleUpdate(int row) {
    markPending(row);
  }

  @Override
  protected void linkRows(int[] changedRows, int count) {
    relinkRows(changedRows, table.gatherRows(layout.groupKeyCount, changedRows, count, null));
  }

  @Override
  protected void unlinkRows(int[] removedRows, int count) {
    groups.findChangedGroups(
        table.gatherRows(layout.groupKeyCount, removedRows, count, null), groupRows);
    for (int index = 0; index < count; index++) {
      if (table.getWord(removedRows[index], startWord) > UNLINKED) {
        moveListToHeap(groupRows[index]);
      }
      if (table.getWord(removedRows[index], startWord) == IN_HEAP) {
        removeFromHeap(groupRows[index], removedRows[index]);
      }
    }
  }

  @Override
  protected boolean finishLinks() {
    merge = Merge.RESTORE;
    mergeGroups(null);
    return !isMerging();
  }

  @Override
  protected void abortEpoch() {
    if (mergedGroup >= 0) {
      linkToTail(unmergedRow);
      mergedGroup = -1;
      nextGroupIndex--;
    }
    if (merge != Merge.DISCARD) {
      groups.changedGroups.removeFirstValues(nextGroupIndex);
    }
    nextGroupIndex = 0;
    merge = Merge.NONE;
  }

  void beginMerge(Merge kind) {
    merge = kind;
  }

  boolean isMerging() {
    return merge != Merge.NONE;
  }

  Batch dropRowsBeyondLimit(Batch batch) {
    groups.table.findRows(batch, groupRows);
    long[] seconds =
        node.isExpiryUnordered() ? ((LongVector) batch.columns().getLast()).values() : null;
    int count = 0;
    for (int position = 0; position < batch.rowCount(); position++) {
      int last =
          groupRows[position] < 0 ? -1 : groups.getLink(groupRows[position], TopNGroups.FULL_TAIL);
      // The last row expires first, so the list is still full unless that row has expired.
      if (last < 0
          || table.getWord(last, weightColumn) == 0
          || (seconds != null && seconds[position] > getExpirySecond(last))
          || layout.rankComparator.compareBatchRow(batch, position, table, last) <= 0) {
        rows[count++] = position;
      }
    }
    return count == batch.rowCount() ? batch : batch.gather(rows, count);
  }

  /**
   * Updates the heaps for {@code changedRows}, whose weights changed; lists are updated by the
   * merge.
   */
  void relinkRows(int[] changedRows, Batch groupKeys) {
    groups.findChangedGroups(groupKeys, groupRows);
    for (int position = 0; position < groupKeys.rowCount(); position++) {
      int row = changedRows[position];
      int group = groupRows[position];
      long start = table.getWord(row, startWord);
      if (node.isExpiryUnordered()) {
        groups.setLink(
            group, TopNGroups.PRUNE_CREDIT, groups.getLink(group, TopNGroups.PRUNE_CREDIT) - 1);
        if (groups.getLink(group, TopNGroups.FULL_TAIL) == row) {
          groups.setLink(group, TopNGroups.FULL_TAIL, -1);
        }
      }
      if (table.getWord(row, weightColumn) != 0) {
        if (start == UNLINKED) {
          insertIntoHeap(group, row);
        }
      } else if (start <= UNLINKED) {
        if (start == IN_HEAP) {
          removeFromHeap(group, row);
        }
        deletedRows.add(row);
      }
    }
    deleteRows();
  }

  private void insertIntoHeap(int group, int row) {
    groups.setLink(
        group,
        TopNGroups.HEAP_ROOT,
        heap.insertRow(groups.getLink(group, TopNGroups.HEAP_ROOT), row));
    table.setWord(row, startWord, IN_HEAP);
  }

  private void removeFromHeap(int group, int row) {
    groups.setLink(
        group,
        TopNGroups.HEAP_ROOT,
        heap.removeRow(groups.getLink(group, TopNGroups.HEAP_ROOT), row));
    table.setWord(row, startWord, UNLINKED);
  }

  /** Inserting the last row first lets the next merge take each back in constant time. */
  private void moveListToHeap(int group) {
    for (int row = groups.getLink(group, TopNGroups.LIST_HEAD);
        row >= 0;
        row = (int) table.getWord(row, nextWord)) {
      evictedRows.add(row);
    }
    groups.setLink(group, TopNGroups.LIST_HEAD, -1);
    while (!evictedRows.isEmpty()) {
      insertIntoHeap(group, evictedRows.removeLast());
    }
  }

  /** Does a part of the merge; {@code output} receives the rows whose positions change. */
  void mergeGroups(@Nullable TopNOutput output) {
    if (output != null) {
      output.beginStep();
    }
    for (int budget = Batch.TARGET_ROW_COUNT;
        budget > 0 && merge != Merge.NONE && (output == null || !output.isLimitReached());
        budget--) {
      if (mergedGroup >= 0) {
        mergeRow(output);
      } else if (nextGroupIndex < groups.changedGroups.size()) {
        mergedGroup = groups.changedGroups.get(nextGroupIndex++);
        unmergedRow = groups.getLink(mergedGroup, TopNGroups.LIST_HEAD);
        groups.setLink(mergedGroup, TopNGroups.LIST_HEAD, -1);
        mergedTail = -1;
        mergedWeight = 0;
      } else {
        if (merge != Merge.DISCARD) {
          groups.changedGroups.clear();
        }
        nextGroupIndex = 0;
        merge = Merge.NONE;
      }
    }
    if (output != null) {
      output.emitRows();
    }
    deleteRows();
    groups.deleteEmptyGroups();
  }

  /** Processes the next row of the merged group's old list or heap. */
  private void mergeRow(@Nullable TopNOutput output) {
    int root = groups.getLink(mergedGroup, TopNGroups.HEAP_ROOT);
    int row = unmergedRow;
    if (root >= 0
        && (mergedWeight < lastPosition || isPeerOfTail(root))
        && (row < 0 || layout.comparator.compareRows(table, root, row) < 0)) {
      groups.setLink(mergedGroup, TopNGroups.HEAP_ROOT, heap.removeRow(root, root));
      row = root;
      table.setWord(row, startWord, 1);
      table.setWord(row, lengthWord, 0);
    } else if (row >= 0) {
      unmergedRow = (int) table.getWord(row, nextWord);
    } else {
      finishGroup(root);
      return;
    }
    long weight = table.getWord(row, weightColumn);
    Checks.checkState(weight >= 0, "a top-N input retracted a row that it did not contain");
    boolean isPeer = isPeerOfTail(row);
    long positionCount = Math.min(weight, lastPosition - mergedWeight);
    long length =
        node.ranking() != Ranking.ROW_NUMBER && (positionCount > 0 || isPeer)
            ? weight
            : positionCount;
    if (merge != Merge.DISCARD || length == 0) {
      if (output != null) {
        output.addChange(
            row,
            table.getWord(row, startWord),
            table.getWord(row, lengthWord),
            mergedWeight + 1,
            length);
      }
      table.setWord(row, startWord, mergedWeight + 1);
      table.setWord(row, lengthWord, length);
    }
    if (length > 0) {
      appendToList(row);
      mergedWeight += node.ranking() != Ranking.DENSE_RANK ? positionCount : isPeer ? 0 : 1;
    } else if (weight > 0 && keepsRowsBeyondLimit) {
      insertIntoHeap(mergedGroup, row);
    } else {
      discardRow(row);
    }
  }

  private void appendToList(int row) {
    table.setWord(row, nextWord, -1);
    linkToTail(row);
    mergedTail = row;
  }

  private void linkToTail(int row) {
    if (mergedTail < 0) {
      groups.setLink(mergedGroup, TopNGroups.LIST_HEAD, row);
    } else {
      table.setWord(mergedTail, nextWord, row);
    }
  }

  private void finishGroup(int root) {
    if (root >= 0 && !keepsRowsBeyondLimit) {
      evictedRows.add(root);
      heap.expandRoots(evictedRows);
      while (!evictedRows.isEmpty()) {
        discardRow(evictedRows.removeLast());
      }
      groups.setLink(mergedGroup, TopNGroups.HEAP_ROOT, -1);
    }
    if (!node.isExpiryUnordered()) {
      groups.setLink(
          mergedGroup, TopNGroups.FULL_TAIL, mergedWeight == lastPosition ? mergedTail : -1);
    } else if (merge == Merge.RESTORE) {
      // The rows that made it a threshold may have been overwritten.
      groups.setLink(mergedGroup, TopNGroups.FULL_TAIL, -1);
    } else if (root >= 0 && groups.getLink(mergedGroup, TopNGroups.PRUNE_CREDIT) < 0) {
      pruneHeap(root);
    }
    if (merge != Merge.DISCARD) {
      groups.finishGroup(mergedGroup);
    }
    mergedGroup = -1;
  }

  /** Discards the dominated rows in the heap of the merged group. */
  private void pruneHeap(int root) {
    IntList sortedRows = new IntList();
    for (int row = groups.getLink(mergedGroup, TopNGroups.LIST_HEAD);
        row >= 0;
        row = (int) table.getWord(row, nextWord)) {
      sortedRows.add(row);
    }
    int listLength = sortedRows.size();
    for (int row = root; row >= 0; row = heap.removeRow(row, row)) {
      sortedRows.add(row);
    }
    IntList keptRows = new IntList();
    int threshold = -1;
    dominance.startGroup();
    for (int index = 0; index < sortedRows.size(); index++) {
      int row = sortedRows.get(index);
      long second = getExpirySecond(row);
      boolean isDominated = dominance.isDominated(second);
      if (isDominated) {
        discardRow(row);
      } else {
        dominance.addRow(second);
        if (index >= listLength) {
          keptRows.add(row);
        }
      }
      if (index + 1 == sortedRows.size() || !arePeers(row, sortedRows.get(index + 1))) {
        dominance.finishPeers();
      }
      if (!isDominated && dominance.isDominated(second)) {
        threshold = row;
      }
    }
    groups.setLink(mergedGroup, TopNGroups.FULL_TAIL, threshold);
    groups.setLink(mergedGroup, TopNGroups.PRUNE_CREDIT, listLength + keptRows.size());
    groups.setLink(mergedGroup, TopNGroups.HEAP_ROOT, -1);
    while (!keptRows.isEmpty()) {
      insertIntoHeap(mergedGroup, keptRows.removeLast());
    }
  }

  private boolean isPeerOfTail(int row) {
    return mergedTail >= 0 && arePeers(row, mergedTail);
  }

  private boolean arePeers(int row, int otherRow) {
    return node.ranking() != Ranking.ROW_NUMBER
        && layout.rankComparator.compareRows(table, row, otherRow) == 0;
  }

  private long getExpirySecond(int row) {
    return table.getWord(row, layout.types.size());
  }

  private void discardRow(int row) {
    table.addWeight(row, -table.getWord(row, weightColumn));
    deletedRows.add(row);
  }

  private void deleteRows() {
    while (!deletedRows.isEmpty()) {
      table.deleteZeroWeightRows(rows, deletedRows.removeInto(rows));
    }
  }
}
