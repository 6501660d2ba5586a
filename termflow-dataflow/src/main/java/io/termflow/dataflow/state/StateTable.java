package io.termflow.dataflow.state;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a stateful operator, with stable ids, the indexes that its {@link TableSpec} names,
 * and change tracking for checkpoints. Call {@link #markUpdated} before changing a column.
 *
 * <p>Methods take at most {@link Batch#TARGET_ROW_COUNT} rows. Keys are compared physically, with
 * NULL equal to NULL. A deleted row's id may be reused by the next insertion.
 */
public final class StateTable extends RowStore {
  /** The expiry second of a row that never expires. */
  public static final long NEVER = Long.MAX_VALUE;

  /** After this many batches of mostly new keys, a lookup before the insertions is wasted. */
  private static final int INSERTING_BATCH_LIMIT = 4;

  public static final int SAMPLE_ROW_COUNT = Thresholds.selectValue(2048, 4);
  private static final int UNMERGED_ROWS_PER_SAMPLE = 16;

  /** A table does not grow while more than one in this many ids are unused. */
  private static final int ROWS_PER_UNUSED_ID = 32;

  final TableSpec spec;
  final List<OverwriteListener> overwriteListeners = new ArrayList<>();
  final RowSet liveRows = new RowSet();

  /** The row ids that were inserted, updated or deleted in the current epoch. */
  final RowSet changedRows = new RowSet();

  /** The row ids whose immutable columns the next checkpoint must write too. */
  final RowSet insertedRows = new RowSet();

  /** The row ids that rows of other tables have begun to refer to since the last checkpoint. */
  final RowSet referencedRows = new RowSet();

  final int[] derivedColumns;

  /** The columns that are not derived. */
  final int[] storedColumns;

  /** The mean size of a row's BYTES values in words, if it is large and known. */
  long valueWordCount;

  private final KeyBatch keys;
  private final int[] insertedIndexes = new int[Batch.TARGET_ROW_COUNT];
  private final @Nullable KeyIndex keyIndex;

  private final @Nullable ChainIndex chainIndex;
  private final @Nullable ExpiryIndex expiryIndex;
  private @Nullable UndoLog undoLog;
  private boolean canRollBack;
  private @Nullable Runnable derivedWordCleaner;
  private @Nullable DerivedIndex derivedIndex;
  private int rowCount;
  private int rowLimit;
  private int freeRowSearchStart;

  /** The lowest id that was freed since {@code freeRowSearchStart} last went back. */
  private int lowestFreedRow = Integer.MAX_VALUE;

  private int unmergedRowCredit;
  private int sampledRowCount;
  private int sampledDuplicateCount;

  /** The number of consecutive batches that have inserted most of their keys, up to the limit. */
  private int insertingBatchCount;

  StateTable(TableSpec spec, BytesPool pool, KeyBatch keys) {
    super(
        spec.types,
        spec.derivedWordCount
            + (spec.chainColumns == null ? 0 : 1)
            + (spec.history == TableSpec.History.VERSIONS ? 1 : 0),
        pool);
    this.spec = spec;
    this.keys = keys;
    derivedColumns = IntStream.range(0, types.size()).filter(spec::isDerived).toArray();
    storedColumns =
        IntStream.range(0, types.size()).filter(column -> !spec.isDerived(column)).toArray();
    keyIndex =
        spec.keyCount < 0 ? null : new KeyIndex(this, IntStream.range(0, spec.keyCount).toArray());

    List<Integer> chainColumns = spec.chainColumns;
    chainIndex =
        chainColumns == null
            ? null
            : new ChainIndex(
                this,
                chainColumns.stream().mapToInt(Integer::intValue).toArray(),
                types.size() + spec.derivedWordCount);
    expiryIndex = spec.expiryColumn < 0 ? null : new ExpiryIndex(this, spec.expiryColumn);
    undoLog =
        switch (spec.history) {
          case NONE -> null;
          case EPOCH -> new UndoLog(this, -1);
          case VERSIONS -> new UndoLog(this, stride - 1);
        };
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns a bound on all row ids that were ever used. */
  public int getRowLimit() {
    return rowLimit;
  }

  public boolean isLive(int row) {
    return liveRows.contains(row);
  }

  /** Lets checkpoints size the sections of rows with large BYTES values by their mean size. */
  public void setMeanValueBytes(long byteCount) {
    valueWordCount = byteCount / Long.BYTES;
  }

  /** Returns whether {@link TableSpec#setDerivedColumns} has an effect. */
  public boolean hasDerivedColumns() {
    return derivedColumns.length > 0;
  }

  /** Returns whether a row differs from its {@code image} in derived columns at most. */
  public boolean hasSameStoredColumns(int row, RowStore images, int image) {
    for (int column : storedColumns) {
      if (!hasSameValue(row, column, images, image)) {
        return false;
      }
    }
    return true;
  }

  /** See {@link TableSpec#setReferences}. */
  public void markReferenced(int row) {
    referencedRows.add(row);
  }

  public boolean hasChains() {
    return chainIndex != null;
  }

  public boolean isKeyPartial() {
    return spec.isKeyPartial;
  }

  public UndoLog getUndoLog() {
    return requireNonNull(undoLog);
  }

  boolean hasUndoLog() {
    return undoLog != null;
  }

  /**
   * Names an action that sets all derived words to 0 faster than a pass over the table. It runs
   * when the table passes to another operator, possibly in the middle of an epoch.
   */
  public void setDerivedWordCleaner(Runnable cleaner) {
    derivedWordCleaner = cleaner;
  }

  /**
   * Makes {@code listener} responsible for the derived words, which a new operator then inherits.
   */
  public void addOverwriteListener(OverwriteListener listener) {
    overwriteListeners.add(listener);
  }

  /** Returns the index that an earlier operator of this table created, or else a new one. */
  public <T extends DerivedIndex> T obtainDerivedIndex(Class<T> type, Supplier<T> factory) {
    DerivedIndex index = derivedIndex;
    if (index == null) {
      index = factory.get();
      derivedIndex = index;
      addOverwriteListener(index);
    }
    return type.cast(index);
  }

  /** Stores the lowest live ids from {@code startRow} on in {@code rows}; returns their number. */
  public int scanRows(int startRow, int[] rows) {
    return liveRows.collectRows(startRow, rows);
  }

  /** Like {@link #scanRows}, but ends at the {@link GatherLimit}. */
  public int scanRowsWithinLimit(int startRow, int[] rows) {
    return GatherLimit.limitRowCount(this, rows, scanRows(startRow, rows));
  }

  /** Stores the row, or -1, whose key equals the first columns of each row of {@code batch}. */
  public void findRows(Batch batch, int[] rows) {
    keys.loadBatch(batch, spec.keyCount, pool, false);
    lookUpKeys(requireNonNull(keyIndex), rows, false);
  }

  /** Stores the first row, or -1, of the chain whose key equals the first columns of each row. */
  public void findChains(Batch batch, int[] rows) {
    KeyIndex heads = requireNonNull(chainIndex).heads;
    keys.loadBatch(batch, heads.columns.length, pool, false);
    lookUpKeys(heads, rows, false);
  }

  /** Returns the next row of the chain, or -1. Its rows have an arbitrary but stable order. */
  public int getNextInChain(int row) {
    return requireNonNull(chainIndex).getNext(row);
  }

  /**
   * Returns distinct row ids that include all whose unique key or chain key equalled the single row
   * of {@code key} at a retained {@code version}.
   */
  public int[] findCandidateRows(Batch key, boolean isChainKey, long version) {
    IntList candidates = new IntList();
    int[] first = new int[1];
    KeyIndex index = isChainKey ? requireNonNull(chainIndex).heads : requireNonNull(keyIndex);
    keys.loadBatch(key, index.columns.length, pool, false);
    index.findRows(keys, first);
    // While rows are overwritten by id, two live rows can have the same unique key.
    for (int row = first[0];
        row >= 0;
        row = isChainKey ? getNextInChain(row) : index.hashIndex.findNext(keys.hashes[0], row)) {
      candidates.add(row);
    }
    int liveCount = candidates.size();
    getUndoLog().findDeletedRows(keys.hashes[0], version, candidates);
    int[] rows = Arrays.copyOf(candidates.getArray(), candidates.size());
    return rows.length == liveCount ? rows : Arrays.stream(rows).distinct().toArray();
  }

  /**
   * Like {@link #findRows}, but inserts the missing keys. A new row takes its first columns from
   * the first batch row with its key; columns that the batch lacks are NULL or 0. Weights are
   * ignored.
   *
   * @return the number of new rows; see {@link #getInsertedIndexes}
   */
  public int findOrInsertRows(Batch batch, int[] rows) {
    keys.loadBatch(batch, spec.keyCount, pool, true);
    int insertedCount = lookUpKeys(requireNonNull(keyIndex), rows, true);
    if (insertedCount > 0) {
      for (int column = spec.keyCount; column < batch.columns().size(); column++) {
        Vector vector = batch.getColumn(column);
        scatterColumn(
            column,
            keys.insertedRows,
            insertedCount,
            insertedCount == batch.rowCount()
                ? vector
                : vector.gather(insertedIndexes, insertedCount));
      }
      initializeRows(batch.columns().size(), keys.insertedRows, insertedCount);
    }
    return insertedCount;
  }

  /** Returns the ascending batch positions that the last {@link #findOrInsertRows} inserted. */
  public int[] getInsertedIndexes() {
    return insertedIndexes;
  }

  /**
   * Like {@link #findOrInsertRows}, but skips a partial key for a while after each sample in which
   * at most {@code maxDuplicateCount} of {@link #SAMPLE_ROW_COUNT} rows were already stored.
   */
  public void storeRows(Batch batch, int[] rows, int maxDuplicateCount) {
    if (unmergedRowCredit > 0) {
      unmergedRowCredit -= batch.rowCount();
      insertRows(batch, rows);
      return;
    }
    sampledDuplicateCount += batch.rowCount() - findOrInsertRows(batch, rows);
    sampledRowCount += batch.rowCount();
    if (sampledRowCount >= SAMPLE_ROW_COUNT) {
      if (spec.isKeyPartial && sampledDuplicateCount <= maxDuplicateCount) {
        unmergedRowCredit = UNMERGED_ROWS_PER_SAMPLE * sampledRowCount;
      }
      sampledRowCount = sampledDuplicateCount = 0;
    }
  }

  /**
   * Inserts every row of {@code batch} into a table whose key, if any, is partial; stores the ids.
   */
  public void insertRows(Batch batch, int[] rows) {
    for (int position = 0; position < batch.rowCount(); position++) {
      rows[position] = allocateRow();
    }
    for (int column = 0; column < batch.columns().size(); column++) {
      scatterColumn(column, rows, batch.rowCount(), batch.getColumn(column));
    }
    initializeRows(batch.columns().size(), rows, batch.rowCount());
  }

  /** Inserts a row of NULLs and zeros into a table without indexes, and returns its id. */
  public int insertEmptyRow() {
    int row = allocateRow();
    resetRow(0, types.size() + spec.derivedWordCount, row);
    return row;
  }

  /**
   * Adds the batch's weights to the weight column, inserting rows as {@link #findOrInsertRows} does
   * and deleting those whose weight becomes 0. The batch must not contain the weight column.
   *
   * @param rows scratch space
   */
  public void addWeightedRows(Batch batch, int[] rows) {
    findOrInsertRows(batch, rows);
    prefetchRows(rows, batch.rowCount());
    int zeroCount = 0;
    for (int position = 0; position < batch.rowCount(); position++) {
      if (addWeight(rows[position], batch.getWeight(position)) == 0) {
        rows[zeroCount++] = rows[position];
      }
    }
    deleteZeroWeightRows(rows, zeroCount);
  }

  /** Adds to the weight column, and returns the new weight. */
  public long addWeight(int row, long weight) {
    markUpdated(row);
    return addToWord(row, spec.weightColumn, weight);
  }

  /** Deletes those of {@code rows}, which may repeat and are overwritten, whose weight is 0. */
  public void deleteZeroWeightRows(int[] rows, int count) {
    int zeroCount = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index];
      if (getWord(row, spec.weightColumn) == 0 && isLive(row)) {
        liveRows.remove(row);
        rows[zeroCount++] = row;
      }
    }
    deleteRows(rows, zeroCount);
  }

  /** Announces that a column of a live row is about to change. Derived words need no call. */
  public void markUpdated(int row) {
    if (!changedRows.contains(row)) {
      recordChange(row, true);
    }
  }

  /** Calls {@link #markUpdated(int)} for {@code rows[0..count)}, which may repeat. */
  public void markUpdated(int[] rows, int count) {
    int[] addedRows = keys.insertedRows;
    int addedCount = changedRows.addRows(rows, count, rowLimit, addedRows);
    if (undoLog != null) {
      prefetchRows(addedRows, addedCount);
      for (int index = 0; index < addedCount; index++) {
        undoLog.saveRow(addedRows[index], true);
      }
    }
  }

  /** Like {@link #scanRows}, but for the ids that changed in this epoch, including deleted ones. */
  public int scanChangedRows(int startRow, int[] rows) {
    return changedRows.collectRows(startRow, rows);
  }

  /**
   * Omits from the checkpoint a row whose changes cancelled; it must not change again this epoch.
   */
  public void markUnchanged(int row) {
    changedRows.remove(row);
  }

  /** Deletes distinct live rows. Their columns must be gathered before. */
  public void deleteRows(int[] rows, int count) {
    if (count == 0) {
      return;
    }
    KeyIndex fullIndex = getFullKeyIndex();
    if (fullIndex != null) {
      fullIndex.loadKeys(keys, rows, count);
      for (int index = 0; index < count; index++) {
        fullIndex.hashIndex.prefetchSlots(keys.hashes, index, count);
        fullIndex.hashIndex.removeId(keys.hashes[index], rows[index]);
      }
      fullIndex.cache.removeKeys(keys);
      saveDeletedKeys(rows, count);
    } else if (keyIndex != null) {
      keyIndex.hashIndex.clear();
    }
    if (chainIndex != null) {
      chainIndex.unlinkRows(keys, rows, count);
      saveDeletedKeys(rows, count);
    }
    for (int index = 0; index < count; index++) {
      deleteRow(rows[index]);
    }
    restartFreeRowSearch();
  }

  /**
   * Deletes a live row that is in no hash index. Its id is reused later than after {@link
   * #deleteRows}, so that alternating deletions and insertions do not repeat the search for one.
   */
  public void deleteRow(int row) {
    markUpdated(row);
    if (undoLog == null) {
      releaseValues(row);
    } else {
      undoLog.releaseDeletedRow(row);
    }
    liveRows.remove(row);
    lowestFreedRow = Math.min(lowestFreedRow, row);
    rowCount--;
  }

  /** Frees the rows of an empty table that never has rows again, or that {@link #clear} emptied. */
  public void freeUnusedPages() {
    truncateRows(0);
  }

  /**
   * Sets and schedules the expiry of a row that was inserted without it, or that {@link
   * #pollExpiredRows} returned. To postpone a scheduled expiry, just update the column.
   */
  public void setExpiry(int row, long second) {
    markUpdated(row);
    setWord(row, spec.expiryColumn, second);
    requireNonNull(expiryIndex).scheduleRow(row);
  }

  /** Returns whether {@link #pollExpiredRows} has work; false without an expiry column. */
  public boolean hasExpiredRows(long second) {
    return expiryIndex != null && expiryIndex.hasDueBucket(second);
  }

  /**
   * Stores some distinct live rows whose expiry is at most {@code second}, and returns their
   * number, which may be 0. The caller deletes them or calls {@link #setExpiry}.
   */
  public int pollExpiredRows(long second, int[] rows) {
    int count = requireNonNull(expiryIndex).pollRows(second, rows);
    if (canRollBack) {
      // A rollback schedules only changed rows again.
      markUpdated(rows, count);
    }
    return count;
  }

  /** Deletes all rows of a transient table without expiry and history. */
  public void clear() {
    if (rowLimit == 0) {
      return;
    }
    for (int row = 0; bytesColumns.length > 0 && row < rowLimit; row++) {
      if (isLive(row)) {
        releaseValues(row);
      }
    }
    if (keyIndex != null) {
      clearIndex(keyIndex);
    }
    if (chainIndex != null) {
      clearIndex(chainIndex.heads);
    }
    liveRows.clear();
    rowCount = rowLimit = freeRowSearchStart = 0;
  }

  /** Reserves capacity for row ids that a checkpoint names. */
  void reserveRowIds(int newRowLimit) {
    rowLimit = Math.max(rowLimit, newRowLimit);
    reserveRows(rowLimit);
  }

  /** Sizes a part of the empty index for the restored rows; returns true when it is complete. */
  boolean reserveIndex(int expectedRowCount) {
    KeyIndex index = getFullKeyIndex();
    if (index == null && chainIndex != null) {
      index = chainIndex.heads;
    }
    return index == null || index.hashIndex.reserveEntriesGradually(expectedRowCount);
  }

  /** Makes the table log the images of changed rows from now on. Called between epochs. */
  UndoLog enableRollback() {
    canRollBack = true;
    if (undoLog == null) {
      undoLog = new UndoLog(this, -1);
    }
    return undoLog;
  }

  /**
   * Returns true if the derived words suit a new operator, and false if clearing them takes a pass
   * over the rows.
   */
  boolean runDerivedWordCleaner() {
    if (derivedWordCleaner != null) {
      derivedWordCleaner.run();
    }
    if (derivedIndex != null) {
      derivedIndex.abortEpoch();
    }
    return derivedWordCleaner != null
        || !overwriteListeners.isEmpty()
        || spec.derivedWordCount == 0;
  }

  @Nullable ExpiryIndex getExpiryIndex() {
    return expiryIndex;
  }

  /** Logs the insertion of an unused row id. The caller stores, counts and indexes the row. */
  void claimRow(int row) {
    if (row >= rowLimit) {
      reserveRowIds(row + 1);
    }
    if (!changedRows.contains(row)) {
      recordChange(row, false);
    }
    liveRows.add(row);
    insertedRows.add(row);
  }

  /** Adds rows that were loaded from a checkpoint to the indexes. */
  void indexLoadedRows(int[] rows, int count) {
    KeyIndex fullIndex = getFullKeyIndex();
    if (fullIndex != null) {
      fullIndex.loadKeys(keys, rows, count);
      for (int index = 0; index < count; index++) {
        fullIndex.hashIndex.prefetchSlots(keys.hashes, index, count);
        fullIndex.hashIndex.insertId(keys.hashes[index], rows[index]);
      }
    }
    rowCount += count;
    linkRows(rows, count, true);
    overwriteListeners.forEach(listener -> listener.handleInsertions(rows, count));
  }

  /** Does a part of updating the derived index; returns true when it is current. */
  boolean updateDerivedIndex(int[] rows) {
    return derivedIndex == null || derivedIndex.updateIndex(this, rows);
  }

  /** See {@link ExpiryIndex#discardStaleEntries}. */
  boolean discardStaleEntries(long second, int[] rows) {
    return (expiryIndex == null || expiryIndex.discardStaleEntries(second, rows))
        && (derivedIndex == null || derivedIndex.discardStaleEntries(second));
  }

  /** Gives the derived columns of unused {@code rows[0..count)} the values of a new row. */
  void resetDerivedColumns(int[] rows, int count) {
    for (int column : derivedColumns) {
      resetWords(column, column + 1, rows, count);
    }
  }

  void finishEpoch() {
    changedRows.clear();
    restartFreeRowSearch();
    if (spec.isKeyPartial && keyIndex != null && expiryIndex != null) {
      keyIndex.hashIndex.clear();
    }
    if (undoLog != null) {
      undoLog.finishEpoch();
    }
  }

  /** The bitmaps of a table and its checkpoint take about one byte per row id. */
  long getUnpagedBytes() {
    return rowLimit
        + (keyIndex == null ? 0 : keyIndex.cache.getMemoryBytes())
        + (chainIndex == null ? 0 : chainIndex.heads.cache.getMemoryBytes())
        + (expiryIndex == null ? 0 : expiryIndex.getUnpagedBytes())
        + (derivedIndex == null ? 0 : derivedIndex.getUnpagedBytes());
  }

  /** Frees the pages of a table that is not used again. */
  void freePages() {
    truncateRows(0);
    if (keyIndex != null) {
      keyIndex.hashIndex.freePages();
    }
    if (chainIndex != null) {
      chainIndex.heads.hashIndex.freePages();
    }
    if (expiryIndex != null) {
      expiryIndex.freePages();
    }
    if (undoLog != null) {
      undoLog.freePages();
    }
  }

  /**
   * Stores the row, or -1, of each loaded key, and returns the number of keys that were missing.
   */
  private int lookUpKeys(KeyIndex index, int[] rows, boolean shouldInsert) {
    int count = keys.count;
    DirectKeyCache cache = index.cache;
    if (index != keyIndex || !spec.isKeyPartial) {
      cache.adaptRanges(keys, rowLimit);
    }
    int[] foundRows = rows;
    if (cache.isActive()) {
      cache.findRows(keys, rows);
      foundRows = keys.selectedRows;
    }
    if (shouldInsert && insertingBatchCount == INSERTING_BATCH_LIMIT) {
      keys.computeHashes();
      Arrays.fill(foundRows, 0, keys.count, -1);
    } else {
      index.findRows(keys, foundRows);
    }
    int missingCount = 0;
    if (shouldInsert) {
      missingCount = insertMissingKeys(index, foundRows);
      insertingBatchCount =
          missingCount > keys.count / 4 * 3
              ? Math.min(INSERTING_BATCH_LIMIT, insertingBatchCount + 1)
              : 0;
    } else {
      for (int key = 0; key < keys.count; key++) {
        missingCount += foundRows[key] >>> 31;
      }
    }
    if (cache.isActive()) {
      cache.storeRows(keys, foundRows);
      for (int key = 0; key < keys.count; key++) {
        rows[keys.positions[key]] = foundRows[key];
      }
    }
    cache.countLookups(count, missingCount);
    return missingCount;
  }

  /** Finds or inserts the loaded keys whose row is -1, and returns the number of new rows. */
  private int insertMissingKeys(KeyIndex index, int[] rows) {
    int pendingCount = 0;
    int[] pendingKeys = keys.pendingKeys;
    int[] pendingHashes = keys.pendingHashes;
    for (int key = 0; key < keys.count; key++) {
      pendingKeys[pendingCount] = key;
      pendingHashes[pendingCount] = keys.hashes[key];
      pendingCount += rows[key] >>> 31;
    }
    int insertedCount = 0;
    for (int pending = 0; pending < pendingCount; pending++) {
      index.hashIndex.prefetchSlots(pendingHashes, pending, pendingCount);
      int key = pendingKeys[pending];
      rows[key] = index.findRow(keys, key);
      if (rows[key] < 0) {
        rows[key] = insertKey(index, key);
        keys.insertedRows[insertedCount] = rows[key];
        insertedIndexes[insertedCount++] = keys.getPosition(key);
      }
    }
    return insertedCount;
  }

  /** Returns the index of the unique key if it covers all rows. */
  private @Nullable KeyIndex getFullKeyIndex() {
    return spec.isKeyPartial ? null : keyIndex;
  }

  private void clearIndex(KeyIndex index) {
    index.hashIndex.clear();
    int[] rows = keys.selectedRows;
    for (int start = 0; index.cache.isActive() && start < rowLimit; start += rows.length) {
      keys.loadRows(this, index.columns, rows, scanRows(start, rows));
      index.cache.removeKeys(keys);
    }
  }

  private int insertKey(KeyIndex index, int position) {
    int row = allocateRow();
    for (int column = 0; column < spec.keyCount; column++) {
      long word = keys.words[column][position];
      storeWord(row, column, word, word == NULL_WORD && keys.isNull(column, position));
    }
    index.hashIndex.insertId(keys.hashes[position], row);
    return row;
  }

  /** Takes the lowest unused id, which keeps the rows of one epoch adjacent. */
  private int allocateRow() {
    int row = liveRows.findAbsent(freeRowSearchStart);
    if (row == rowLimit && rowLimit - rowCount > rowLimit / ROWS_PER_UNUSED_ID) {
      restartFreeRowSearch();
      row = liveRows.findAbsent(freeRowSearchStart);
    }
    freeRowSearchStart = row + 1;
    claimRow(row);
    rowCount++;
    return row;
  }

  private void restartFreeRowSearch() {
    freeRowSearchStart = Math.min(freeRowSearchStart, lowestFreedRow);
    lowestFreedRow = Integer.MAX_VALUE;
  }

  private void initializeRows(int storedColumnCount, int[] rows, int count) {
    resetWords(storedColumnCount, types.size() + spec.derivedWordCount, rows, count);
    linkRows(rows, count, spec.expiryColumn < storedColumnCount);
  }

  private void linkRows(int[] rows, int count, boolean hasExpiry) {
    for (int index = 0; bytesColumns.length > 0 && index < count; index++) {
      retainValues(rows[index]);
    }
    if (chainIndex != null) {
      chainIndex.linkRows(keys, rows, count);
    }
    for (int index = 0; hasExpiry && expiryIndex != null && index < count; index++) {
      expiryIndex.scheduleRow(rows[index]);
    }
  }

  private void recordChange(int row, boolean isLive) {
    changedRows.add(row);
    if (undoLog != null) {
      undoLog.saveRow(row, isLive);
    }
  }

  private void saveDeletedKeys(int[] rows, int count) {
    if (undoLog != null) {
      undoLog.saveDeletedKeys(keys.hashes, rows, count);
    }
  }

  /**
   * Returns the size of the rows and their hash indexes, without text values and earlier images.
   */
  public long getTableBytes() {
    return getPageBytes()
        + getUnpagedBytes()
        + (keyIndex == null ? 0 : keyIndex.hashIndex.getPageBytes())
        + (chainIndex == null ? 0 : chainIndex.heads.hashIndex.getPageBytes());
  }
}
