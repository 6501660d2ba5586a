package io.termflow.dataflow.result;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.index.IndexEntry;
import io.termflow.dataflow.index.IndexPlan;
import io.termflow.dataflow.index.KeyEncoder;
import io.termflow.dataflow.index.KeyRange;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.Thresholds;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds in an ordered index a superset of the row ids that a scan returns at one version. The index
 * can change between the steps.
 */
final class IndexScan {
  private static final int MAX_STEP_ENTRY_COUNT = Thresholds.selectValue(Batch.TARGET_ROW_COUNT, 4);

  /** An entry and the random access to its row cost as much as scanning this many rows. */
  private static final int SCANNED_ROWS_PER_ENTRY = 8;

  private static final int MIN_ABANDONED_ENTRY_COUNT = 4 * Batch.TARGET_ROW_COUNT;

  private final OrderedIndex index;
  private final long version;
  private final long limit;
  private final ResultTable.RowFilter filter;
  private final Iterator<KeyRange> ranges;
  private final IntList rows = new IntList();
  private final long initialBaseVersion;
  private final int[] unindexedRows;
  private long remainingEntryCount;

  /** The unvisited part of the current range. */
  private @Nullable KeyRange range;

  /** The rows that the current range lacks for the limit; negative if all of its rows count. */
  private long missingRowCount;

  private int stepEntryCount;

  /** How many of {@link #rows} have passed the filter. */
  private int filteredRowCount;

  /** With a limit, {@code filter} must remove exactly the rows that the scan does not select. */
  IndexScan(
      ResultTable result,
      OrderedIndex index,
      long version,
      ScanSpec scan,
      ResultTable.RowFilter filter) {
    this.index = index;
    this.version = version;
    this.filter = filter;
    limit = scan.limit();
    ranges = new IndexPlan(scan.index(), result.types(), scan).getRanges().iterator();
    initialBaseVersion = index.getBaseVersion();
    unindexedRows = index.findUnindexedRows(version);
    remainingEntryCount =
        Math.max(MIN_ABANDONED_ENTRY_COUNT, result.table().getRowLimit() / SCANNED_ROWS_PER_ENTRY);
  }

  /** Visits more entries; returns false when {@link #getRows} may be called. */
  boolean runStep() {
    if (isAbandoned() || limit == 0 || (range == null && !ranges.hasNext())) {
      return false;
    }
    KeyRange current = range;
    if (current == null) {
      current = ranges.next();
      missingRowCount = limit;
      stepEntryCount =
          limit < 0 ? MAX_STEP_ENTRY_COUNT : (int) Math.min(limit, MAX_STEP_ENTRY_COUNT);
    }
    List<IndexEntry> entries =
        index
            .getTree()
            .listEntries(current.start(), current.end(), current.isBackward(), stepEntryCount);
    remainingEntryCount -= entries.size();
    range =
        entries.size() < stepEntryCount
            ? null
            : narrowRange(current, entries.getLast(), current.end());
    stepEntryCount = Math.min(2 * stepEntryCount, MAX_STEP_ENTRY_COUNT);
    if (missingRowCount < 0) {
      entries.forEach(entry -> rows.add(entry.getRow()));
    } else if (!entries.isEmpty()) {
      addSelectedRows(current, entries);
    }
    return true;
  }

  /** Returns distinct row ids, or null if the reader must scan the table instead. */
  int @Nullable [] getRows() {
    if (isAbandoned()) {
      return null;
    }
    Arrays.stream(unindexedRows).forEach(rows::add);
    if (index.getBaseVersion() != initialBaseVersion && index.getBaseVersion() > version) {
      Arrays.stream(index.findUnindexedRows(version)).forEach(rows::add);
    }
    return rows.toSortedSet();
  }

  /** Returns whether {@link #getRows} has returned only rows that pass the filter. */
  boolean areRowsFiltered() {
    return !isAbandoned() && filteredRowCount == rows.size();
  }

  private boolean isAbandoned() {
    return remainingEntryCount < 0 || !index.isUsable();
  }

  /** An entry counts towards the limit only if its row has that key at {@code version}. */
  private void addSelectedRows(KeyRange current, List<IndexEntry> entries) {
    int[] entryRows = new int[entries.size()];
    Arrays.setAll(entryRows, position -> entries.get(position).getRow());
    boolean[] isSelected = index.getKeyReader().testRows(entryRows, version, filter);
    int[] changedPositions =
        IntStream.range(0, entryRows.length)
            .filter(
                position ->
                    isSelected[position] && !index.isRowUnchanged(entryRows[position], version))
            .toArray();
    int[] changedRows =
        Arrays.stream(changedPositions).map(position -> entryRows[position]).toArray();
    long[] @Nullable [] keys = index.getKeyReader().readKeys(changedRows, version);
    for (int changed = 0; changed < keys.length; changed++) {
      int position = changedPositions[changed];
      isSelected[position] = entries.get(position).hasKey(requireNonNull(keys[changed]));
    }
    for (int position = 0; position < entryRows.length; position++) {
      if (isSelected[position]) {
        filteredRowCount++;
        rows.add(entryRows[position]);
        if (--missingRowCount == 0) {
          restrictToTies(current, entries.get(position));
          return;
        }
      }
    }
  }

  /** Leaves of the range only the entries that the index cannot prove to follow {@code last}. */
  private void restrictToTies(KeyRange current, IndexEntry last) {
    KeyEncoder prefix =
        index.getKeyReader().encodePrefix(last.getRow(), version, current.sortedKeyCount());
    if (current.isSorted() && !prefix.isTruncated()) {
      range = null;
      return;
    }
    IndexEntry end = current.isBackward() ? prefix.getPositionBefore() : prefix.getPositionAfter();
    boolean isEndNearer = (end.compareTo(current.end()) < 0) != current.isBackward();
    range = narrowRange(current, last, isEndNearer ? end : current.end());
    missingRowCount = -1;
  }

  private static KeyRange narrowRange(KeyRange range, IndexEntry lastVisited, IndexEntry end) {
    return new KeyRange(
        lastVisited.getNeighbor(range.isBackward()),
        end,
        range.isBackward(),
        range.sortedKeyCount(),
        range.isSorted());
  }
}
