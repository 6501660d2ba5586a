package io.termflow.dataflow.operator.topn;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.dataflow.operator.Batches;
import io.termflow.dataflow.operator.ExpiryFilter;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.PairingHeap;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;

/**
 * Executes any {@link PlanNode.TopN}. The table is the multiset of input rows. Each group keeps the
 * rows up to position {@code offset + limit} in a sorted list and all others in a heap, where
 * changes cost constant time. When the input ends, each changed group's list is merged with the
 * front of its heap, and the rows whose positions changed are emitted.
 *
 * <p>With an append-only input, rows beyond the limit are discarded; if they can outlive earlier
 * rows, only those that {@link Dominance} finds, whenever a heap has doubled. Lists and heaps are
 * not checkpointed; a restore inserts all rows into the heaps and merges without emitting.
 */
public final class TopNOperator implements Operator {
  /**
   * The unmerged rows of an append-only input at which rows beyond the limit are discarded early.
   */
  private static final int MAX_UNMERGED_ROW_COUNT = 1 << 16;

  /** The value of the start word of a row in a heap; in a list, it is the first position. */
  private static final long IN_HEAP = -1;

  private static final long UNLINKED = 0;

  private enum Merge {
    NONE,
    RESTORE,
    /** Only discards rows, so that no row is emitted that the same epoch displaces. */
    DISCARD,
    EMIT
  }

  private final PlanNode.TopN node;
  private final TopNLayout layout;
  private final ExpiryFilter expiry;
  private final StateTable table;
  private final TopNGroups groups;
  private final PairingHeap heap;
  private final TopNOutput output;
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
  private boolean isExpiring;
  private long timeMicros;
  private int unmergedRowCount;
  private int nextRestoredRow;
  private int nextGroupIndex;

  /** The progress of the merge of one group, which can take several steps. */
  private int mergedGroup = -1;

  private int unmergedRow;
  private int mergedTail;
  private long mergedWeight;

  /**
   * Creates the operator, or with {@code isPreReduction} one for the exchange below {@code node},
   * which emits the rows that enter the task's own first rows and is not checkpointed.
   */
  public TopNOperator(OperatorContext context, PlanNode.TopN node, boolean isPreReduction) {
    this.node = node;
    layout = new TopNLayout(node);
    expiry = new ExpiryFilter(node.input(), node.expiry(), context);
    lastPosition =
        node.limit() < 0 || node.offset() + node.limit() < 0
            ? Long.MAX_VALUE - 1
            : Math.min(Long.MAX_VALUE - 1, node.offset() + node.limit());
    keepsRowsBeyondLimit = !node.isInputAppendOnly() || node.isExpiryUnordered();
    dominance = new Dominance(node.ranking(), lastPosition);
    weightColumn = layout.types.size() + (node.expiry() == null ? 0 : 1);
    nextWord = weightColumn + 1;
    lengthWord = nextWord + 1;
    startWord = nextWord + PairingHeap.WORD_COUNT;
    TableSpec spec =
        layout
            .createSpec(1)
            .setKeyCount(layout.types.size())
            .setImmutableCount(weightColumn)
            .setWeightColumn(weightColumn)
            .setDerivedWordCount(PairingHeap.WORD_COUNT + 1);
    table =
        isPreReduction
            ? context.state().createTransientTable(spec)
            : context.state().createTable(spec);
    groups = new TopNGroups(context.state(), layout.types.subList(0, layout.groupKeyCount));
    heap = new PairingHeap(table, nextWord, layout.comparator);
    output =
        new TopNOutput(
            context,
            table,
            layout,
            isPreReduction ? 0 : node.offset(),
            !isPreReduction && node.hasRowNumber(),
            isPreReduction);
  }

  @Override
  public boolean finishRestore(long epoch, long restoredTimeMicros) {
    int count = table.scanRows(nextRestoredRow, rows);
    if (count > 0) {
      nextRestoredRow = rows[count - 1] + 1;
      linkRows(table.gatherRows(layout.groupKeyCount, rows, count, null));
      merge = Merge.RESTORE;
    } else if (merge == Merge.RESTORE) {
      mergeGroups();
    }
    return merge == Merge.NONE;
  }

  @Override
  public void beginEpoch(long epoch, long epochTimeMicros) {
    timeMicros = epochTimeMicros;
    isExpiring = table.hasExpiredRows(OperatorContext.getEpochSecond(timeMicros));
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    Batch live = expiry.selectLiveRows(batch, layout.inputColumns, timeMicros);
    if (node.isInputAppendOnly()) {
      live = dropRowsBeyondLimit(live);
      unmergedRowCount += live.rowCount();
      merge =
          unmergedRowCount
                  > Math.max(
                      keepsRowsBeyondLimit ? Batch.TARGET_ROW_COUNT / 2 : MAX_UNMERGED_ROW_COUNT,
                      table.getRowCount() / 2)
              ? Merge.DISCARD
              : Merge.NONE;
    }
    table.findOrInsertRows(live, rows);
    for (int position = 0; position < live.rowCount(); position++) {
      table.addWeight(rows[position], live.getWeight(position));
    }
    linkRows(Batches.selectFirstColumns(live, layout.groupKeyCount));
  }

  @Override
  public void finishInputs() {
    merge = Merge.EMIT;
  }

  @Override
  public boolean hasPendingWork() {
    return isExpiring || merge != Merge.NONE;
  }

  @Override
  public void runStep() {
    if (!isExpiring) {
      mergeGroups();
      return;
    }
    long second = OperatorContext.getEpochSecond(timeMicros);
    int count = table.pollExpiredRows(second, rows);
    for (int index = 0; index < count; index++) {
      table.addWeight(rows[index], -table.getWord(rows[index], weightColumn));
    }
    linkRows(table.gatherRows(layout.groupKeyCount, rows, count, null));
    isExpiring = table.hasExpiredRows(second);
  }

  private Batch dropRowsBeyondLimit(Batch batch) {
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

  /** Updates the heaps for {@code rows}, whose weights changed; lists are updated by the merge. */
  private void linkRows(Batch groupKeys) {
    groups.findChangedGroups(groupKeys, groupRows);
    for (int position = 0; position < groupKeys.rowCount(); position++) {
      int row = rows[position];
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
          groups.setLink(
              group,
              TopNGroups.HEAP_ROOT,
              heap.removeRow(groups.getLink(group, TopNGroups.HEAP_ROOT), row));
          table.setWord(row, startWord, UNLINKED);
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

  private void mergeGroups() {
    for (int budget = Batch.TARGET_ROW_COUNT; budget > 0 && merge != Merge.NONE; budget--) {
      if (mergedGroup >= 0) {
        mergeRow();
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
        nextGroupIndex = unmergedRowCount = 0;
        merge = Merge.NONE;
      }
    }
    output.emitRows();
    deleteRows();
    groups.deleteEmptyGroups();
  }

  /** Processes the next row of the merged group's old list or heap. */
  private void mergeRow() {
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
      if (merge != Merge.RESTORE) {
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
    if (mergedTail < 0) {
      groups.setLink(mergedGroup, TopNGroups.LIST_HEAD, row);
    } else {
      table.setWord(mergedTail, nextWord, row);
    }
    mergedTail = row;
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
    } else if (root >= 0
        && merge != Merge.RESTORE
        && groups.getLink(mergedGroup, TopNGroups.PRUNE_CREDIT) < 0) {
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
