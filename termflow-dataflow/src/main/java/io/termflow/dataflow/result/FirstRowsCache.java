package io.termflow.dataflow.result;

import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.UndoLog;
import io.termflow.dataflow.value.ValueOrder;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which rows came first in some orders that depend only on the unique key. While those
 * rows exist, only a row inserted since can displace them, so a read need not scan the others.
 */
final class FirstRowsCache {
  private static final int MAX_ENTRY_COUNT = 8;
  private static final int MAX_LIMIT = 4096;

  /** A read scans the table again once one in this many rows was inserted since the last scan. */
  private static final int ROWS_PER_INSERTION = 8;

  private record Key(List<SortKey> order, long limit) {}

  private record Entry(long version, int[] rows) {}

  private final ResultTable result;
  private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>();

  FirstRowsCache(ResultTable result) {
    this.result = result;
  }

  /** Returns row ids that include the answer of {@code scan} at {@code version}, or null. */
  int @Nullable [] findCandidateRows(ScanSpec scan, long version) {
    Entry entry = scan.filter() == null ? entries.get(new Key(scan.order(), scan.limit())) : null;
    // An update can make a row start or stop failing.
    if (entry == null || entry.version > version || result.canRowsFail().getAsBoolean()) {
      return null;
    }
    UndoLog undoLog = result.table().getUndoLog();
    IntList candidates = new IntList();
    for (int row : entry.rows) {
      if (!result.table().isLive(row) || undoLog.isInsertedAfter(row, entry.version)) {
        return null;
      }
      candidates.add(row);
    }
    return undoLog.findInsertedRows(
            entry.version,
            entry.rows.length + result.table().getRowCount() / ROWS_PER_INSERTION,
            candidates)
        ? Arrays.copyOf(candidates.getArray(), candidates.size())
        : null;
  }

  /** Records the answer that a scan of the whole table found. */
  void storeRows(ScanSpec scan, long version, int[] rows) {
    if (scan.filter() == null
        && rows.length == scan.limit()
        && rows.length <= MAX_LIMIT
        && isDecidedByKey(scan.order())
        && !result.canRowsFail().getAsBoolean()) {
      entries.putLast(new Key(scan.order(), scan.limit()), new Entry(version, rows));
      if (entries.size() > MAX_ENTRY_COUNT) {
        entries.pollFirstEntry();
      }
    }
  }

  private boolean isDecidedByKey(List<SortKey> order) {
    Set<Integer> openColumns = new HashSet<>(result.keyColumns());
    for (SortKey key : order) {
      int column = result.readerColumns().get(key.column());
      if (!result.keyColumns().contains(column)) {
        return openColumns.isEmpty();
      }
      // Distinct keys can tie in a type that has several representations of one value.
      if (ValueOrder.isCanonical(result.types().get(key.column()))) {
        openColumns.remove(column);
      }
    }
    return true;
  }
}
