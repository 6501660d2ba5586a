package io.termflow.formats;

import java.nio.ByteBuffer;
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
  private static final int MIN_STEP_BYTES = 2 << 10;
  private static final int BLOCK_WORDS = BLOCK_BYTES / Long.BYTES;
  private static final long ONES = 0x0101010101010101L;
  private static final long LINE_FEEDS = '\n' * ONES;
  private static final long CARRIAGE_RETURNS = '\r' * ONES;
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

  /** The data of one step, and the separators in each of its words. */
  private long[] words = {};

  private long[] marks = {};

  /**
   * Shrinks after a line that is not plain, because the rest of that step was examined and not
   * used.
   */
  private int stepBytes = MAX_STEP_BYTES;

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
    int wordCount = Math.min(end - start, stepBytes) / BLOCK_BYTES * BLOCK_WORDS;
    if (words.length < wordCount) {
      words = new long[wordCount];
      marks = new long[wordCount];
    }
    ByteBuffer.wrap(data, start, end - start)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .get(words, 0, wordCount);
    stepBytes = Math.min(MAX_STEP_BYTES, 2 * stepBytes);
    if (hasByte(words, wordCount, specials) || hasByte(words, wordCount, CARRIAGE_RETURNS)) {
      wordCount = findUnsupportedWord() / BLOCK_WORDS * BLOCK_WORDS;
      stepBytes = Math.min(MAX_STEP_BYTES, wordCount * Long.BYTES + MIN_STEP_BYTES);
    }
    markLineFeeds(words, wordCount, marks);
    int lineFeedCount = countMarks(marks, wordCount);
    addDelimiters(words, wordCount, delimiters, marks);
    int separatorCount = 0;
    for (int block = 0; block < wordCount; block += BLOCK_WORDS) {
      long separatorBits = 0;
      for (int word = 0; word < BLOCK_WORDS; word++) {
        separatorBits |= marks[block + word] << (Byte.SIZE * word);
      }
      separatorCount = addSeparators(separatorCount, start + block * Long.BYTES, separatorBits);
    }
    lineCount = Math.min(maxLineCount, countRegularLines(data, separatorCount, lineFeedCount));
    return lineCount;
  }

  // The compiler vectorizes a loop only if its body is small, so each of these does one step.

  private static boolean hasByte(long[] words, int wordCount, long repeatedByte) {
    long found = 0;
    for (int index = 0; index < wordCount; index++) {
      found |= markZeroBytes(words[index] ^ repeatedByte);
    }
    return (found & ~LOW_BITS) != 0;
  }

  private static void markLineFeeds(long[] words, int wordCount, long[] marks) {
    for (int index = 0; index < wordCount; index++) {
      marks[index] = findZeroBytes(words[index] ^ LINE_FEEDS);
    }
  }

  private static int countMarks(long[] marks, int wordCount) {
    long count = 0;
    for (int index = 0; index < wordCount; index++) {
      count += ((marks[index] >>> 7) * ONES) >>> 56;
    }
    return (int) count;
  }

  /** Replaces each word of {@code marks} by one bit for each line feed or delimiter. */
  private static void addDelimiters(long[] words, int wordCount, long delimiters, long[] marks) {
    for (int index = 0; index < wordCount; index++) {
      marks[index] =
          ((marks[index] | findZeroBytes(words[index] ^ delimiters)) * BIT_GATHERER) >>> 56;
    }
  }

  /** Returns the index of the first word with a special byte or a carriage return; one exists. */
  private int findUnsupportedWord() {
    int index = 0;
    while (((markZeroBytes(words[index] ^ specials)
                | markZeroBytes(words[index] ^ CARRIAGE_RETURNS))
            & ~LOW_BITS)
        == 0) {
      index++;
    }
    return index;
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
