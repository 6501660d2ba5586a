package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.PageSet;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.WordPages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows of fixed-width 64-bit words in pages, addressed by row id. A column is one word: a LONG
 * value, or the id of a BYTES value in the task's {@link BytesPool}. Derived words follow the
 * columns, and are addressed like columns of type {@link TableSpec#WORD}.
 */
public sealed class RowStore permits StateTable {
  /** The word of a NULL. The rare value that equals it is recorded in {@code literalCells}. */
  public static final long NULL_WORD = 0x8D3A_61C5_F27B_49E7L;

  static final int PAGE_BITS = 10;
  static final int PAGE_ROW_COUNT = 1 << PAGE_BITS;

  final List<DataType> types;
  final BytesPool pool;
  final int stride;
  final int[] bytesColumns;
  private final int storedColumnCount;
  private final boolean[] isBytes;
  private final boolean[] isNullable;
  private final long[] initialWords;
  private final Set<Long> literalCells = new HashSet<>();
  private final WordPages storage;

  /** The directory of {@code storage}, in which a spilled page is null. */
  private long[] @Nullable [] pages = {};

  private int pageCount;
  private boolean hasLiteralCells;

  /** Keeps the compiler from eliminating the loads of {@link #prefetchRows}. */
  @SuppressWarnings("unused")
  private long prefetchChecksum;

  RowStore(List<DataType> types, int derivedWordCount, BytesPool pool) {
    this.types = types;
    this.pool = pool;
    storedColumnCount = types.size();
    stride = types.size() + derivedWordCount;
    storage = new WordPages(pool.space, PageSet.Access.CLUSTERED, Math.max(1, stride));
    isBytes = new boolean[stride];
    isNullable = new boolean[stride];
    initialWords = new long[stride];
    for (int column = 0; column < types.size(); column++) {
      isBytes[column] = !types.get(column).isLong();
      isNullable[column] = !types.get(column).equals(TableSpec.WORD);
      initialWords[column] = isNullable[column] ? NULL_WORD : 0;
    }
    bytesColumns = IntStream.range(0, stride).filter(column -> isBytes[column]).toArray();
  }

  public final List<DataType> getTypes() {
    return types;
  }

  public final PageSpace getSpace() {
    return pool.space;
  }

  public final BytesPool getPool() {
    return pool;
  }

  /**
   * Returns the array in which the row's words start at {@link #getOffset}. It is valid until the
   * step ends, and for at most three further calls of this method on any store.
   */
  public final long[] getPage(int row) {
    long[] page = pages[row >>> PAGE_BITS];
    return page != null ? page : pinBlock(row);
  }

  public final int getOffset(int row) {
    return pages[row >>> PAGE_BITS] != null ? getPageOffset(row) : getBlockOffset(row);
  }

  public final long getWord(int row, int column) {
    long[] page = pages[row >>> PAGE_BITS];
    if (page != null) {
      return page[getPageOffset(row) + column];
    }
    return getSpilledWord(row, column);
  }

  /** Sets a derived word or a column of type {@link TableSpec#WORD}. */
  public final void setWord(int row, int column, long word) {
    long[] page = pages[row >>> PAGE_BITS];
    if (page != null) {
      page[getPageOffset(row) + column] = word;
    } else {
      setSpilledWord(row, column, word);
    }
  }

  public final boolean isNull(int row, int column) {
    return getWord(row, column) == NULL_WORD && isNullWord(row, column);
  }

  /** Sets a nullable LONG column. */
  public final void setLong(int row, int column, long value) {
    setWord(row, column, value);
    if (value == NULL_WORD) {
      literalCells.add(getCellId(row, column));
      hasLiteralCells = true;
    }
  }

  public final void setNull(int row, int column) {
    if (isBytes[column]) {
      pool.releaseId(getWord(row, column));
    }
    storeNull(row, column);
  }

  public final void setBytes(int row, int column, byte[] value) {
    replaceId(
        row,
        column,
        isBlob(column)
            ? pool.internBlob(value, 0, value.length)
            : pool.findId(value, 0, value.length, true));
  }

  /** Returns a copy of a BYTES value that is not NULL. */
  public final byte[] getBytes(int row, int column) {
    long id = getWord(row, column);
    return Arrays.copyOfRange(pool.getData(id), pool.getStart(id), pool.getEnd(id));
  }

  /** Sets a column to the value at {@code index} of {@code vector}. */
  public final void setValue(int row, int column, Vector vector, int index) {
    if (vector.isNull(index)) {
      setNull(row, column);
    } else if (vector instanceof LongVector longs) {
      setLong(row, column, longs.values()[index]);
    } else {
      BytesVector bytes = (BytesVector) vector;
      replaceId(row, column, pool.findId(bytes.dictionary(), bytes.codes()[index], true));
    }
  }

  /** Sets a column to the value of a column of the same type in a store of the same task. */
  public final void copyValue(
      int row, int column, RowStore source, int sourceRow, int sourceColumn) {
    if (source.isNull(sourceRow, sourceColumn)) {
      setNull(row, column);
    } else {
      replaceWord(row, column, source.getWord(sourceRow, sourceColumn));
    }
  }

  /** Sets a column to a LONG value or to the id of a BYTES value. */
  public final void replaceWord(int row, int column, long word) {
    if (isBytes[column]) {
      replaceId(row, column, word);
    } else {
      setLong(row, column, word);
    }
  }

  /** Returns the word of each value of {@code vector} that is not NULL. */
  public final long[] findWords(Vector vector, int count) {
    if (vector instanceof LongVector longs) {
      return longs.values();
    }
    long[] ids = new long[count];
    pool.findIds((BytesVector) vector, count, true, ids);
    return ids;
  }

  /** Returns whether a column physically equals the value at {@code index} of {@code vector}. */
  public final boolean hasValue(int row, int column, Vector vector, int index) {
    if (vector.isNull(index) || isNull(row, column)) {
      return vector.isNull(index) && isNull(row, column);
    }
    long word = getWord(row, column);
    if (vector instanceof LongVector longs) {
      return word == longs.values()[index];
    }
    BytesDictionary dictionary = ((BytesVector) vector).dictionary();
    int code = ((BytesVector) vector).codes()[index];
    return pool.hasValue(
        word, dictionary.data(), dictionary.getStart(code), dictionary.getEnd(code));
  }

  /** Returns whether a column is physically equal in a row of a store with the same layout. */
  public final boolean hasSameValue(int row, int column, RowStore other, int otherRow) {
    long word = getWord(row, column);
    return word == other.getWord(otherRow, column)
        && (word != NULL_WORD || isNullWord(row, column) == other.isNullWord(otherRow, column));
  }

  /** Returns whether all columns are physically equal in a row of a store with the same columns. */
  public final boolean hasSameColumns(int row, RowStore other, int otherRow) {
    return findDifference(row, 0, other, otherRow) < 0;
  }

  /** Returns the first column from {@code startColumn} on that differs physically, or -1. */
  final int findDifference(int row, int startColumn, RowStore other, int otherRow) {
    long[] page = pages[row >>> PAGE_BITS];
    long[] otherPage = other.pages[otherRow >>> PAGE_BITS];
    int column = startColumn;
    if (page == null || otherPage == null || hasLiteralCells || other.hasLiteralCells) {
      while (column < storedColumnCount && hasSameValue(row, column, other, otherRow)) {
        column++;
      }
    } else {
      int offset = getPageOffset(row);
      int otherOffset = other.getPageOffset(otherRow);
      while (column < storedColumnCount
          && page[offset + column] == otherPage[otherOffset + column]) {
        column++;
      }
    }
    return column < storedColumnCount ? column : -1;
  }

  /** Calls {@link #copyValue} for the columns from {@code startColumn} on. */
  final void copyValues(int row, int startColumn, RowStore source, int sourceRow) {
    long[] page = pages[row >>> PAGE_BITS];
    long[] sourcePage = source.pages[sourceRow >>> PAGE_BITS];
    int offset = getPageOffset(row);
    int sourceOffset = source.getPageOffset(sourceRow);
    boolean needsCells = hasLiteralCells || source.hasLiteralCells;
    for (int column = startColumn; column < storedColumnCount; column++) {
      if (page == null || sourcePage == null || needsCells || isBytes[column]) {
        copyValue(row, column, source, sourceRow, column);
      } else {
        page[offset + column] = sourcePage[sourceOffset + column];
      }
    }
  }

  /** Copies one word of each of {@code rows[0..count)} to {@code words}. */
  public final void gatherWords(int column, int[] rows, int count, long[] words) {
    long[][] allPages = findResidentPages();
    if (allPages != null) {
      PageKernels.gatherWords(allPages, stride, column, rows, count, words);
      return;
    }
    prefetchBlocks(rows, count);
    for (int index = 0; index < count; index++) {
      words[index] = getWord(rows[index], column);
    }
  }

  /** Adds to a word, and returns the sum. */
  public final long addToWord(int row, int column, long addend) {
    long[] page = pages[row >>> PAGE_BITS];
    if (page != null) {
      return page[getPageOffset(row) + column] += addend;
    }
    return pinBlock(row)[getBlockOffset(row) + column] += addend;
  }

  /** Adds {@code sign} times each of {@code addends} to one word of its entry in {@code rows}. */
  public final void addToWords(int column, int[] rows, long[] addends, int sign) {
    long[][] allPages = findResidentPages();
    if (allPages != null) {
      PageKernels.addToWords(allPages, stride, column, rows, addends, sign);
      return;
    }
    for (int index = 0; index < rows.length; index++) {
      addToWord(rows[index], column, sign * addends[index]);
    }
  }

  /** Adds 1 to one word of each of {@code rows[0..count)}. */
  public final void incrementWords(int column, int[] rows, int count) {
    long[][] allPages = findResidentPages();
    if (allPages != null) {
      PageKernels.incrementWords(allPages, stride, column, rows, count);
      return;
    }
    for (int index = 0; index < count; index++) {
      addToWord(rows[index], column, 1);
    }
  }

  /**
   * For a prefix of {@code rows[0..count)}, sets the word {@code column} to 1 and adds a value to
   * the next word. Returns the length of that prefix, which ends before any overflow.
   */
  public final int addToMarkedSums(int column, int[] rows, int count, long[] values) {
    long[][] allPages = findResidentPages();
    return allPages == null
        ? 0
        : PageKernels.addToMarkedSums(allPages, stride, column, rows, count, values);
  }

  public final Vector gatherColumn(int column, int[] rows, int count) {
    return gatherColumn(column, rows, count, new long[count]);
  }

  /** Returns a vector that may be backed by {@code words}. */
  final Vector gatherColumn(int column, int[] rows, int count, long[] words) {
    gatherWords(column, rows, count, words);
    boolean[] nulls = findNulls(column, rows, count, words);
    if (isBytes[column]) {
      return pool.createVector(words, nulls, count);
    }
    if (nulls != null) {
      // A NULL takes a value that occurs, which keeps the encoded range of the column narrow.
      long filler = 0;
      for (int index = 0; index < count; index++) {
        filler = nulls[index] ? filler : words[index];
      }
      for (int index = 0; index < count; index++) {
        words[index] = nulls[index] ? filler : words[index];
      }
    }
    return new LongVector(words, nulls);
  }

  /** Returns the columns {@code [0, columnCount)} of {@code rows[0..count)}. */
  public final Batch gatherRows(int columnCount, int[] rows, int count, long @Nullable [] weights) {
    List<Vector> columns = new ArrayList<>(columnCount);
    for (int column = 0; column < columnCount; column++) {
      columns.add(gatherColumn(column, rows, count));
    }
    return new Batch(count, columns, weights);
  }

  /** Gives the columns from {@code startColumn} on the values that they have in a new row. */
  public final void resetColumns(int startColumn, int[] rows, int count) {
    for (int column : bytesColumns) {
      for (int index = 0; column >= startColumn && index < count; index++) {
        pool.releaseId(getWord(rows[index], column));
      }
    }
    resetWords(startColumn, types.size(), rows, count);
  }

  /**
   * Loads both ends of each row, or of row 0 for a negative id, without branching on them, so that
   * the cache misses overlap.
   */
  public final void prefetchRows(int[] rows, int count) {
    long[][] allPages = findResidentPages();
    if (stride == 0 || allPages == null) {
      prefetchBlocks(rows, count);
      return;
    }
    int rowWords = stride;
    long checksum = 0;
    for (int index = 0; index < count; index++) {
      int row = rows[index] & ~(rows[index] >> 31);
      long[] page = allPages[row >>> PAGE_BITS];
      int offset = (row & (PAGE_ROW_COUNT - 1)) * rowWords;
      checksum += page[offset] + page[offset + rowWords - 1];
    }
    prefetchChecksum = checksum;
  }

  /** Starts reading the spilled blocks of those of {@code rows[0..count)} that are not negative. */
  final void prefetchBlocks(int[] rows, int count) {
    for (int index = 0; index < count && !isResident(); index++) {
      if (rows[index] >= 0) {
        prefetchBlock(rows[index]);
      }
    }
  }

  final void prefetchBlock(int row) {
    storage.prefetchWord(row >>> PAGE_BITS, getPageOffset(row));
  }

  final boolean isResident() {
    return storage.isResident();
  }

  /** Returns which of the gathered {@code words} are NULL, or null if none is. */
  final boolean @Nullable [] findNulls(int column, int[] rows, int count, long[] words) {
    if (!isNullable[column] || !containsNullWord(words, count)) {
      return null;
    }
    boolean[] nulls = new boolean[count];
    for (int index = 0; index < count; index++) {
      nulls[index] = words[index] == NULL_WORD && isNullWord(rows[index], column);
    }
    return nulls;
  }

  /** Overwrites a column of {@code rows} with a vector, without changing reference counts. */
  final void scatterColumn(int column, int[] rows, int count, Vector vector) {
    long[] words =
        isBlob(column) ? internBlobs((BytesVector) vector, count) : findWords(vector, count);
    boolean[] nulls = vector.nulls();
    long[][] allPages = findResidentPages();
    if (allPages != null && nulls == null && !containsNullWord(words, count)) {
      PageKernels.scatterWords(allPages, stride, column, rows, count, words);
      return;
    }
    for (int index = 0; index < count; index++) {
      storeWord(rows[index], column, words[index], nulls != null && nulls[index]);
    }
  }

  /** Overwrites a word without changing reference counts. */
  final void storeWord(int row, int column, long word, boolean isNull) {
    if (isNull) {
      storeNull(row, column);
    } else {
      setLong(row, column, word);
    }
  }

  /** Sets the words {@code [startColumn, endColumn)} to NULL, or to 0 if they cannot be NULL. */
  final void resetWords(int startColumn, int endColumn, int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      resetRow(startColumn, endColumn, rows[index]);
    }
  }

  final void resetRow(int startColumn, int endColumn, int row) {
    long[] page = getPage(row);
    int offset = getOffset(row);
    for (int column = startColumn; column < endColumn; column++) {
      page[offset + column] = initialWords[column];
    }
    for (int column = startColumn; hasLiteralCells && column < endColumn; column++) {
      literalCells.remove(getCellId(row, column));
    }
  }

  /**
   * Copies a row of a store with the same columns to an unused row, without changing reference
   * counts.
   */
  final void copyRow(int row, RowStore source, int sourceRow) {
    copyWords(row, source, sourceRow, source.stride);
  }

  /** Copies the columns, but no derived word, without changing reference counts. */
  final void copyColumns(int row, RowStore source, int sourceRow) {
    copyWords(row, source, sourceRow, types.size());
  }

  private void copyWords(int row, RowStore source, int sourceRow, int wordCount) {
    long[] page = pages[row >>> PAGE_BITS];
    long[] sourcePage = source.pages[sourceRow >>> PAGE_BITS];
    if (page != null && sourcePage != null) {
      System.arraycopy(
          sourcePage, source.getPageOffset(sourceRow), page, getPageOffset(row), wordCount);
    } else {
      System.arraycopy(
          source.getPage(sourceRow),
          source.getOffset(sourceRow),
          getPage(row),
          getOffset(row),
          wordCount);
    }
    if (hasLiteralCells || source.hasLiteralCells) {
      for (int column = 0; column < types.size(); column++) {
        storeWord(row, column, getWord(row, column), source.isNull(sourceRow, column));
      }
    }
  }

  /** Returns an upper bound of the total length of one row's BYTES values. */
  final long getMaxValueBytes() {
    long byteCount = 0;
    for (int column : bytesColumns) {
      byteCount +=
          Math.max(Long.BYTES, isBlob(column) ? pool.getMaxBlobLength() : pool.getMaxLength());
    }
    return byteCount;
  }

  private boolean isBlob(int column) {
    return isBytes[column] && types.get(column).equals(TableSpec.BLOB);
  }

  private long[] internBlobs(BytesVector blobs, int count) {
    long[] ids = new long[count];
    Arrays.setAll(
        ids,
        row -> pool.internBlob(blobs.dictionary().data(), blobs.getStart(row), blobs.getEnd(row)));
    return ids;
  }

  /** Returns the length of the value for the {@code word} of a BYTES column; 0 for NULL. */
  final int getValueLength(long word) {
    return word == NULL_WORD ? 0 : pool.getLength(word);
  }

  final void retainValues(int row) {
    for (int column : bytesColumns) {
      pool.retainId(getWord(row, column));
    }
  }

  final void releaseValues(int row) {
    for (int column : bytesColumns) {
      pool.releaseId(getWord(row, column));
    }
  }

  /** Allocates the pages of all row ids below {@code rowLimit}. */
  final void reserveRows(int rowLimit) {
    while ((long) pageCount << PAGE_BITS < rowLimit) {
      storage.allocatePage(pageCount++, stride << PAGE_BITS);
      pages = storage.getResidentPages();
    }
  }

  /** Frees the pages that hold no row id below {@code rowLimit}. */
  final void truncateRows(int rowLimit) {
    int retainedPageCount = Math.ceilDiv(rowLimit, PAGE_ROW_COUNT);
    while (pageCount > retainedPageCount) {
      storage.freePage(--pageCount);
    }
  }

  /** Returns whether {@code words[0..count)} contain {@link #NULL_WORD}. */
  public static boolean containsNullWord(long[] words, int count) {
    int index = 0;
    for (; index + 4 <= count; index += 4) {
      if (words[index] == NULL_WORD
          || words[index + 1] == NULL_WORD
          || words[index + 2] == NULL_WORD
          || words[index + 3] == NULL_WORD) {
        return true;
      }
    }
    for (; index < count; index++) {
      if (words[index] == NULL_WORD) {
        return true;
      }
    }
    return false;
  }

  /** Returns null if a page is spilled. */
  @SuppressWarnings("NullAway")
  private long @Nullable [][] findResidentPages() {
    return storage.isResident() ? pages : null;
  }

  private int getPageOffset(int row) {
    return (row & (PAGE_ROW_COUNT - 1)) * stride;
  }

  private int getBlockOffset(int row) {
    return storage.getBlockOffset(getPageOffset(row));
  }

  private long[] pinBlock(int row) {
    return storage.pinBlock(row >>> PAGE_BITS, getPageOffset(row));
  }

  private long getSpilledWord(int row, int column) {
    return storage.getSpilledWord(row >>> PAGE_BITS, getPageOffset(row) + column);
  }

  private void setSpilledWord(int row, int column, long word) {
    storage.setSpilledWord(row >>> PAGE_BITS, getPageOffset(row) + column, word);
  }

  private void replaceId(int row, int column, long id) {
    long oldId = getWord(row, column);
    if (id != oldId) {
      pool.retainId(id);
      pool.releaseId(oldId);
      setWord(row, column, id);
    }
  }

  private void storeNull(int row, int column) {
    setWord(row, column, NULL_WORD);
    if (hasLiteralCells) {
      literalCells.remove(getCellId(row, column));
    }
  }

  private boolean isNullWord(int row, int column) {
    return isNullable[column]
        && (!hasLiteralCells || !literalCells.contains(getCellId(row, column)));
  }

  private long getCellId(int row, int column) {
    return (long) row * stride + column;
  }

  final long getPageBytes() {
    return storage.getByteCount();
  }
}
