package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.Thresholds;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the rows of a join input without keys that lie in several ranges, such as the boxes that
 * overlap a probe's. Each block of row ids has a {@link RangeTree}, which is built again when a
 * lookup follows an insertion. An input that the other's changes never search therefore costs
 * nothing, and no checkpoint or rollback involves the index.
 */
final class RangeIndex {
  /** Fewer rows are scanned. */
  static final int MIN_ROW_COUNT = Thresholds.selectValue(32, 2);

  /** Building a block is one step of about 10 ms. */
  private static final int BLOCK_BITS = Thresholds.selectValue(15, 3);

  /** Sorting a block costs about as much as scanning it for this many probes. */
  private static final int SORT_PROBE_COUNT = Thresholds.selectValue(32, 2);

  private static final int MAX_STEP_NODE_COUNT = Thresholds.selectValue(100_000, 5);

  private static final class Block {
    final RangeTree tree;
    boolean isCurrent;

    /** The probes since the last insertion. */
    long probeCount;

    Block(RangeTree tree) {
      this.tree = tree;
    }
  }

  private final StateTable table;
  private final int weightColumn;

  /** One range of each searched column. */
  private final List<ValueRange> dimensions = new ArrayList<>();

  private final List<Block> blocks = new ArrayList<>();
  private final RangeTree.Search search;
  private List<ValueRange> ranges = List.of();
  private int probeCount;
  private int blockIndex;

  /** The probe that {@link #search} has, or -1 before the block's first. */
  private int probe;

  /** Every lookup must have ranges of the same columns as {@code ranges}, in that order. */
  RangeIndex(StateTable table, int weightColumn, List<ValueRange> ranges) {
    this.table = table;
    this.weightColumn = weightColumn;
    for (ValueRange range : ranges) {
      if (findDimension(range) < 0) {
        dimensions.add(range);
      }
    }
    search = new RangeTree.Search(dimensions.size());
  }

  /** A deletion needs no call, because a lookup checks each row that it finds. */
  void recordInsertion(int row) {
    if (row >>> BLOCK_BITS < blocks.size()) {
      blocks.get(row >>> BLOCK_BITS).isCurrent = false;
    }
  }

  void startLookup(List<ValueRange> lookupRanges, int lookupProbeCount) {
    ranges = lookupRanges;
    probeCount = lookupProbeCount;
    blockIndex = 0;
    probe = -1;
    int blockCount = Math.ceilDiv(table.getRowLimit(), 1 << BLOCK_BITS);
    while (blocks.size() < blockCount) {
      blocks.add(new Block(new RangeTree(table.getSpace(), dimensions.size())));
    }
    while (blocks.size() > blockCount) {
      blocks.removeLast().tree.freePages();
    }
  }

  /** See {@link JoinSide#collectPairs}. */
  int collectPairs(int[] probes, int[] rows) {
    if (blockIndex == blocks.size()) {
      return -1;
    }
    Block block = blocks.get(blockIndex);
    if (probe < 0) {
      updateTree(block);
      startProbe(0);
    }
    GatherLimit limit = new GatherLimit(table);
    int count = 0;
    search.remainingNodeCount = MAX_STEP_NODE_COUNT;
    while (count < rows.length && search.remainingNodeCount > 0 && !limit.isReached()) {
      int row = block.tree.findNextRow(search);
      if (row >= 0 && isPresent(row)) {
        limit.addRow(table, row);
        probes[count] = probe;
        rows[count++] = row;
      } else if (row == RangeTree.END && probe + 1 < probeCount) {
        startProbe(probe + 1);
      } else if (row == RangeTree.END) {
        blockIndex++;
        probe = -1;
        break;
      }
    }
    return count;
  }

  void freePages() {
    blocks.forEach(block -> block.tree.freePages());
    blocks.clear();
  }

  private void startProbe(int nextProbe) {
    probe = nextProbe;
    search.reset();
    for (ValueRange range : ranges) {
      search.narrowRange(findDimension(range), range.lows()[probe], range.highs()[probe]);
    }
  }

  private int findDimension(ValueRange range) {
    for (int index = 0; index < dimensions.size(); index++) {
      ValueRange dimension = dimensions.get(index);
      if (dimension.column() == range.column() && dimension.order() == range.order()) {
        return index;
      }
    }
    return -1;
  }

  private boolean isPresent(int row) {
    return row < table.getRowLimit() && table.isLive(row) && table.getWord(row, weightColumn) > 0;
  }

  private void updateTree(Block block) {
    boolean wasSorted = block.isCurrent && block.probeCount >= SORT_PROBE_COUNT;
    block.probeCount = (block.isCurrent ? block.probeCount : 0) + probeCount;
    boolean needsSort = block.probeCount >= SORT_PROBE_COUNT;
    if (block.isCurrent && wasSorted == needsSort) {
      return;
    }
    int startRow = blockIndex << BLOCK_BITS;
    int rowCount = Math.min(1 << BLOCK_BITS, table.getRowLimit() - startRow);
    int width = dimensions.size() + 1;
    long[] entries = new long[rowCount * width];
    int[] rows = new int[Math.min(rowCount, Batch.TARGET_ROW_COUNT)];
    int entryCount = 0;
    for (int row = startRow; row < startRow + rowCount; ) {
      GatherLimit limit = new GatherLimit(table);
      int count = 0;
      for (; row < startRow + rowCount && count < rows.length && !limit.isReached(); row++) {
        if (isPresent(row)) {
          limit.addRow(table, row);
          entries[(entryCount + count) * width + dimensions.size()] = row;
          rows[count++] = row;
        }
      }
      for (int index = 0; index < dimensions.size() && count > 0; index++) {
        ValueRange dimension = dimensions.get(index);
        Vector values = table.gatherColumn(dimension.column(), rows, count);
        for (int position = 0; position < count; position++) {
          entries[(entryCount + position) * width + index] =
              ValueRange.computeKey(dimension.order(), values, position);
        }
      }
      entryCount += count;
    }
    block.tree.buildTree(entries, entryCount, needsSort);
    block.isCurrent = true;
  }
}
