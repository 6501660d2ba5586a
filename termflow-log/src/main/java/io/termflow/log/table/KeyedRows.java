package io.termflow.log.table;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.BatchCodec;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The current rows of a table with a primary key, ordered by SQL comparison of that key. They are
 * in pages of consecutive keys, and the least recently used pages go to a {@link PageFile}. Only
 * the page directory, with a lower bound for the keys of each page, stays in memory. Callers hold
 * {@link #lock}.
 */
final class KeyedRows {
  private static final long MAX_PAGE_BYTES = 16 << 10;

  /**
   * It has {@code rows} while it is in memory, and a {@code slot} while the file's copy is valid.
   */
  private static final class Page {
    @Nullable List<Value[]> rows;
    PageFile.@Nullable Slot slot;
    long byteCount;

    Page(List<Value[]> rows) {
      this.rows = rows;
      rows.forEach(row -> byteCount += estimateBytes(row));
    }
  }

  /** Excludes the threads of other tables, which evict this table's pages. */
  final ReentrantLock lock;

  private Relation.Table table;
  private final int[] keyColumns;
  private final ValueOrder[] keyOrders;
  private final PageCache cache;
  private final PageFile file;

  /** Holds the keys below those of {@code pagesByLowestKey}. */
  private final Page firstPage = new Page(new ArrayList<>());

  /** Its keys come from {@link #computeSeparator}, and its probes from {@link #extractKey}. */
  private final NavigableMap<Value[], Page> pagesByLowestKey =
      new TreeMap<>(this::compareSeparators);

  private final LinkedHashSet<Page> residentPages = new LinkedHashSet<>(List.of(firstPage));
  private long rowCount;

  /** Other threads read it without the lock, only to choose a table to evict from. */
  private long residentBytes;

  KeyedRows(Relation.Table table, PageCache cache, ReentrantLock lock) {
    this.lock = lock;
    this.table = table;
    this.cache = cache;
    keyColumns = table.primaryKey().stream().mapToInt(Integer::intValue).toArray();
    keyOrders =
        table.primaryKey().stream()
            .map(column -> ValueOrder.of(table.columns().get(column).type()))
            .toArray(ValueOrder[]::new);
    file = cache.addTable(this);
  }

  Relation.Table getTable() {
    return table;
  }

  /** A page gets the added columns when it is next used. */
  void setTable(Relation.Table definition) {
    table = definition;
  }

  long getRowCount() {
    return rowCount;
  }

  long getResidentBytes() {
    return residentBytes;
  }

  /** Returns whether every row is in memory, with room for more. */
  boolean isResident() {
    return residentPages.size() > pagesByLowestKey.size() && !cache.isFull();
  }

  /** Visits the rows in key order. {@code consumer} must not change the table. */
  void forEachRow(Consumer<Value[]> consumer) {
    loadRows(firstPage).forEach(consumer);
    pagesByLowestKey.values().forEach(page -> loadRows(page).forEach(consumer));
  }

  /**
   * Returns the rows above the key of {@code probe}, or from the first one if that is null. They
   * have less than {@code minBytes} only if no row follows.
   */
  List<Value[]> listRowsAfter(Value @Nullable [] probe, long minBytes) {
    List<Value[]> rows = new ArrayList<>();
    long byteCount = 0;
    Iterator<Page> laterPages =
        (probe == null ? pagesByLowestKey : pagesByLowestKey.tailMap(extractKey(probe), false))
            .values()
            .iterator();
    for (Page page = probe == null ? firstPage : findPage(probe); ; page = laterPages.next()) {
      for (Value[] row : loadRows(page)) {
        if (probe == null || compareKeys(row, probe) > 0) {
          rows.add(row);
          byteCount += estimateBytes(row);
        }
      }
      if (byteCount >= minBytes || !laterPages.hasNext()) {
        return rows;
      }
    }
  }

  /** Returns the row that has the key of {@code probe}, whose other columns are ignored. */
  Value @Nullable [] findRow(Value[] probe) {
    List<Value[]> rows = loadRows(findPage(probe));
    int index = Collections.binarySearch(rows, probe, this::compareKeys);
    return index < 0 ? null : rows.get(index);
  }

  /** Returns the first row above the key of {@code probe}, or the first of all if that is null. */
  Value @Nullable [] findRowAfter(Value @Nullable [] probe) {
    List<Value[]> rows = loadRows(probe == null ? firstPage : findPage(probe));
    int index =
        probe == null ? 0 : Math.abs(Collections.binarySearch(rows, probe, this::compareKeys) + 1);
    if (index < rows.size()) {
      return rows.get(index);
    }
    Map.Entry<Value[], Page> next =
        probe == null
            ? pagesByLowestKey.firstEntry()
            : pagesByLowestKey.higherEntry(extractKey(probe));
    return next == null ? null : loadRows(next.getValue()).getFirst();
  }

  /** Returns an empty set in which rows with equal keys are equal. */
  NavigableSet<Value[]> createKeySet() {
    return new TreeSet<>(this::compareKeys);
  }

  void addRow(Value[] row) {
    Page page = findPage(row);
    List<Value[]> rows = loadRows(page);
    int index = -1 - Collections.binarySearch(rows, row, this::compareKeys);
    Checks.checkState(index >= 0, "the log adds a primary key that exists");
    rows.add(index, row);
    rowCount++;
    recordChange(page, estimateBytes(row));
    if (page.byteCount > MAX_PAGE_BYTES && rows.size() > 1) {
      splitPage(page, rows);
    }
  }

  void removeRow(Value[] row) {
    Page page = findPage(row);
    List<Value[]> rows = loadRows(page);
    int index = Collections.binarySearch(rows, row, this::compareKeys);
    Checks.checkState(index >= 0, "the log removes a primary key that does not exist");
    rowCount--;
    recordChange(page, -estimateBytes(rows.remove(index)));
    if (rows.isEmpty() && page != firstPage) {
      pagesByLowestKey.remove(pagesByLowestKey.floorKey(extractKey(row)));
      residentPages.remove(page);
    }
  }

  /** May be called from any thread. The most recently used page always stays. */
  boolean tryEvictPage() {
    if (!lock.tryLock()) {
      return false;
    }
    try {
      if (residentPages.size() <= 1) {
        return false;
      }
      Page page = residentPages.getFirst();
      if (page.slot == null) {
        addMissingColumns(page, requireNonNull(page.rows));
        ByteWriter output = new ByteWriter((int) page.byteCount);
        BatchCodec.writeBatch(output, RowBatcher.createBatch(table, requireNonNull(page.rows)));
        page.slot = file.writePage(output);
      }
      residentPages.remove(page);
      page.rows = null;
      addResidentBytes(-page.byteCount);
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** Releases the memory and deletes the file. */
  void discardRows() {
    cache.removeTable(this);
    addResidentBytes(-residentBytes);
    residentPages.clear();
    pagesByLowestKey.clear();
    file.deleteFile();
  }

  static long estimateBytes(Value[] row) {
    long rowBytes = 56;
    for (Value value : row) {
      rowBytes += value instanceof Value.BytesValue bytes ? 40 + bytes.value().length : 24;
    }
    return rowBytes;
  }

  static Value[] copyRow(List<Vector> columns, int row) {
    Value[] values = new Value[columns.size()];
    Arrays.setAll(values, column -> columns.get(column).getValue(row));
    return values;
  }

  private Page findPage(Value[] probe) {
    Map.Entry<Value[], Page> entry = pagesByLowestKey.floorEntry(extractKey(probe));
    return entry == null ? firstPage : entry.getValue();
  }

  /** The page stays in memory until the next call. */
  private List<Value[]> loadRows(Page page) {
    List<Value[]> rows = page.rows;
    if (rows == null) {
      Batch batch = BatchCodec.readBatch(new ByteReader(file.readPage(requireNonNull(page.slot))));
      rows = new ArrayList<>(batch.rowCount());
      for (int row = 0; row < batch.rowCount(); row++) {
        rows.add(copyRow(batch.columns(), row));
      }
      page.rows = rows;
      addResidentBytes(page.byteCount);
    }
    addMissingColumns(page, rows);
    residentPages.addLast(page);
    cache.evictExcess(this);
    return rows;
  }

  private void addMissingColumns(Page page, List<Value[]> rows) {
    if (rows.isEmpty() || rows.getFirst().length == table.columns().size()) {
      return;
    }
    Value[] missingValues =
        table.listMissingValues().stream().map(Expression.Literal::value).toArray(Value[]::new);
    rows.replaceAll(
        row -> {
          Value[] extended = missingValues.clone();
          System.arraycopy(row, 0, extended, 0, row.length);
          recordChange(page, estimateBytes(extended) - estimateBytes(row));
          return extended;
        });
  }

  private void recordChange(Page page, long byteCount) {
    if (page.slot != null) {
      file.releaseSlot(page.slot);
      page.slot = null;
    }
    page.byteCount += byteCount;
    addResidentBytes(byteCount);
  }

  private void splitPage(Page page, List<Value[]> rows) {
    List<Value[]> upperRows = rows.subList(rows.size() / 2, rows.size());
    Value[] lowestKey = computeSeparator(rows.get(rows.size() / 2 - 1), upperRows.getFirst());
    Page upper = new Page(new ArrayList<>(upperRows));
    upperRows.clear();
    page.byteCount -= upper.byteCount;
    pagesByLowestKey.put(lowestKey, upper);
    residentPages.addLast(upper);
  }

  /**
   * Returns a short prefix of the key of {@code upperRow} that is above that of {@code lowerRow}.
   */
  private Value[] computeSeparator(Value[] lowerRow, Value[] upperRow) {
    Value[] lowerKey = extractKey(lowerRow);
    Value[] upperKey = extractKey(upperRow);
    int index = 0;
    while (compareValues(index, lowerKey[index], upperKey[index]) == 0) {
      index++;
    }
    if (keyOrders[index] == ValueOrder.BYTES && !lowerKey[index].isNull()) {
      byte[] bytes = upperKey[index].getBytes();
      upperKey[index] =
          Value.of(Arrays.copyOf(bytes, Arrays.mismatch(lowerKey[index].getBytes(), bytes) + 1));
    }
    return Arrays.copyOf(upperKey, index + 1);
  }

  private Value[] extractKey(Value[] row) {
    Value[] key = new Value[keyColumns.length];
    for (int index = 0; index < key.length; index++) {
      key[index] = row[keyColumns[index]];
    }
    return key;
  }

  /** A prefix precedes the keys that start with it. */
  private int compareSeparators(Value[] left, Value[] right) {
    for (int index = 0; index < Math.min(left.length, right.length); index++) {
      int order = compareValues(index, left[index], right[index]);
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(left.length, right.length);
  }

  private void addResidentBytes(long byteCount) {
    residentBytes += byteCount;
    cache.addResidentBytes(byteCount);
  }

  /** Only state rows have NULL in their keys, where it precedes every value. */
  private int compareValues(int keyIndex, Value left, Value right) {
    return left instanceof Value.NullValue || right instanceof Value.NullValue
        ? Boolean.compare(right.isNull(), left.isNull())
        : keyOrders[keyIndex].compareValues(left, right);
  }

  int compareKeys(Value[] left, Value[] right) {
    for (int index = 0; index < keyColumns.length; index++) {
      int order = compareValues(index, left[keyColumns[index]], right[keyColumns[index]]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
