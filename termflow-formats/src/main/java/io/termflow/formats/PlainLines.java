package io.termflow.formats;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Finds the fields of many consecutive lines at once, so that they can be parsed one column at a
 * time, in loops whose branches are predictable. A line is plain if it has the expected number of
 * fields, ends with a line feed alone, and has no quote (csv) or backslash (text).
 */
final class PlainLines {
  /** The data and the positions of one step fit the processor's first two caches. */
  private static final int MAX_STEP_BYTES = 16 << 10;

  private static final int BLOCK_BYTES = Long.SIZE;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;
  private static final long LOW_BITS = 0x7F7F7F7F7F7F7F7FL;

  /** Moves the high bit of each byte to one bit of the highest byte. */
  private static final long BIT_GATHERER = 0x0002040810204081L;

  /**
   * After {@link #selectColumn}, the range of its field in each line, as in {@link RowSplitter}.
   */
  int[] fieldStarts = {};

  int[] fieldEnds = {};

  private final int columnCount;
  private final long delimiters;
  private final long specials;
  private final byte[] nullText;

  /** The position before the first line, and then that of the byte that ends each field. */
  private int[] separators = new int[4 * BLOCK_BYTES];

  private int lineCount;

  PlainLines(int columnCount, byte delimiter, byte special, byte[] nullText) {
    this.columnCount = columnCount;
    this.delimiters = (delimiter & 0xFF) * ONES;
    this.specials = (special & 0xFF) * ONES;
    this.nullText = nullText;
  }

  /**
   * Returns how many plain lines, up to {@code maxLineCount}, were found at the start of {@code
   * data[start..end)}.
   */
  int findLines(byte[] data, int start, int end, int maxLineCount) {
    separators[0] = start - 1;
    int separatorCount = 0;
    int lineFeedCount = 0;
    int lastBlockStart = Math.min(end, start + MAX_STEP_BYTES) - BLOCK_BYTES;
    for (int block = start; block <= lastBlockStart; block += BLOCK_BYTES) {
      long separatorBits = 0;
      long lineFeeds = 0;
      long unsupported = 0;
      for (int offset = 0; offset < BLOCK_BYTES; offset += Long.BYTES) {
        long word = (long) LONGS.get(data, block + offset);
        long wordLineFeeds = findZeroBytes(word ^ ('\n' * ONES));
        lineFeeds = lineFeeds >>> 1 | wordLineFeeds;
        separatorBits |=
            (((wordLineFeeds | findZeroBytes(word ^ delimiters)) * BIT_GATHERER) >>> 56) << offset;
        unsupported |= markZeroBytes(word ^ specials) | markZeroBytes(word ^ ('\r' * ONES));
      }
      if ((unsupported & ~LOW_BITS) != 0) {
        break;
      }
      lineFeedCount += Long.bitCount(lineFeeds);
      separatorCount = addSeparators(separatorCount, block, separatorBits);
    }
    lineCount = Math.min(maxLineCount, countRegularLines(data, separatorCount, lineFeedCount));
    return lineCount;
  }

  /** Returns the position after the lines that were found. */
  int getEnd() {
    return separators[lineCount * columnCount] + 1;
  }

  void selectColumn(byte[] data, int column, boolean canBeNull) {
    if (fieldStarts.length < lineCount) {
      fieldStarts = new int[2 * lineCount];
      fieldEnds = new int[2 * lineCount];
    }
    int nullLength = canBeNull ? nullText.length : -1;
    for (int line = 0, field = column; line < lineCount; line++, field += columnCount) {
      int start = separators[field] + 1;
      int end = separators[field + 1];
      boolean isNull =
          end - start == nullLength
              && (nullLength == 0 || Arrays.equals(data, start, end, nullText, 0, nullLength));
      fieldStarts[line] = isNull ? RowSplitter.NULL_FIELD : start;
      fieldEnds[line] = end;
    }
  }

  /**
   * Stores twelve positions at a time, beyond the last one too, which avoids most mispredictions.
   */
  private int addSeparators(int separatorCount, int block, long separatorBits) {
    if (separatorCount + 2 * BLOCK_BYTES > separators.length) {
      separators = Arrays.copyOf(separators, 4 * separators.length);
    }
    int[] positions = separators;
    long bits = separatorBits;
    for (int next = separatorCount + 1; bits != 0; next += 12) {
      for (int index = 0; index < 12; index++, bits &= bits - 1) {
        positions[next + index] = block + Long.numberOfTrailingZeros(bits);
      }
    }
    return separatorCount + Long.bitCount(separatorBits);
  }

  /** Returns 0 unless the line feeds are exactly the separators that end a last column. */
  private int countRegularLines(byte[] data, int separatorCount, int lineFeedCount) {
    if (separatorCount / columnCount != lineFeedCount) {
      return 0;
    }
    for (int line = 1; line <= lineFeedCount; line++) {
      if (data[separators[line * columnCount]] != '\n') {
        return 0;
      }
    }
    return lineFeedCount;
  }

  /** Sets the high bit of some byte exactly if {@code word} has a zero byte. */
  private static long markZeroBytes(long word) {
    return (word - ONES) & ~word;
  }

  /** Returns the high bit of each byte of {@code word} that is zero. */
  static long findZeroBytes(long word) {
    return ~(((word & LOW_BITS) + LOW_BITS) | word | LOW_BITS);
  }
}
