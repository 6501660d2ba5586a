package io.termflow.dataflow.index;

import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.ValueOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Encodes the columns of one key as bytes whose unsigned order is the SQL order, with equal bytes
 * for equal SQL values. No column's encoding is a prefix of another's. A key is truncated to {@link
 * #MAX_WORD_COUNT} words, so distinct long keys can tie, but never appear in the wrong order.
 */
public final class KeyEncoder {
  static final int MAX_WORD_COUNT = 16;
  private static final int MAX_BYTE_COUNT = MAX_WORD_COUNT * Long.BYTES;

  /** The first byte of a column is one of these, or within 9 of {@link #VALUE_MARKER}. */
  private static final int FIRST_NULL_MARKER = 0x01;

  private static final int LAST_NULL_MARKER = 0xFE;
  private static final int VALUE_MARKER = 0x80;

  private final long[] words = new long[MAX_WORD_COUNT];
  private int byteCount;

  /** Returns whether an index can have a column of {@code type}. */
  public static boolean canEncode(DataType type) {
    return (type.kind().isArray() ? type.getElementType() : type).kind() != TypeKind.JSONB;
  }

  public void clearKey() {
    Arrays.fill(words, 0, Math.ceilDiv(byteCount, Long.BYTES), 0);
    byteCount = 0;
  }

  /** Returns whether the key may have lost bytes. */
  public boolean isTruncated() {
    return byteCount == MAX_BYTE_COUNT;
  }

  /** Returns the words of the key, without trailing zeros. */
  public long[] getKey() {
    return copyKey(words, 0, Math.ceilDiv(byteCount, Long.BYTES));
  }

  /** Returns a position before all entries that start with the appended columns. */
  public IndexEntry getPositionBefore() {
    return new IndexEntry(getKey(), -1);
  }

  /** Returns a position after all entries that start with the appended columns. */
  public IndexEntry getPositionAfter() {
    long[] key = words.clone();
    if (!isTruncated()) {
      key[byteCount / Long.BYTES] |= -1L >>> byteCount % Long.BYTES * Byte.SIZE;
      Arrays.fill(key, byteCount / Long.BYTES + 1, MAX_WORD_COUNT, -1L);
    }
    return new IndexEntry(key, Integer.MAX_VALUE);
  }

  /** Appends row {@code row} of {@code vector}, which has values of {@code type}. */
  public void appendColumn(SortKey key, DataType type, Vector vector, int row) {
    if (vector.isNull(row) || type.kind().isArray()) {
      appendColumn(key, type, vector.getValue(row));
    } else if (vector instanceof BytesVector bytes) {
      appendBytes(
          ValueOrder.of(type),
          bytes.dictionary().data(),
          bytes.getStart(row),
          bytes.getEnd(row),
          getMask(key));
    } else {
      appendLong(ValueOrder.of(type).toSortKey(((LongVector) vector).values()[row]), getMask(key));
    }
  }

  public void appendColumn(SortKey key, DataType type, Value value) {
    if (value.isNull()) {
      appendByte(key.areNullsFirst() ? FIRST_NULL_MARKER : LAST_NULL_MARKER);
    } else if (type.kind().isArray()) {
      appendArray(ValueOrder.of(type.getElementType()), ArrayValue.fromValue(value), getMask(key));
    } else {
      appendScalar(ValueOrder.of(type), value, getMask(key));
    }
  }

  /** Appends a byte that separates a column's values from its NULLs at their start or their end. */
  void appendValueBoundary(boolean isEnd) {
    appendByte(isEnd ? LAST_NULL_MARKER - 1 : FIRST_NULL_MARKER + 1);
  }

  static long[] copyKey(long[] source, int start, int wordCount) {
    int end = start + wordCount;
    while (end > start && source[end - 1] == 0) {
      end--;
    }
    return Arrays.copyOfRange(source, start, end);
  }

  private static int getMask(SortKey key) {
    return key.isDescending() ? -1 : 0;
  }

  private void appendArray(ValueOrder elementOrder, List<Value> elements, int mask) {
    appendByte(VALUE_MARKER);
    for (int index = 0; index < elements.size() && !isTruncated(); index++) {
      Value element = elements.get(index);
      if (element.isNull()) {
        appendByte(LAST_NULL_MARKER ^ mask);
      } else {
        appendScalar(elementOrder, element, mask);
      }
    }
    appendByte(mask);
  }

  private void appendScalar(ValueOrder order, Value value, int mask) {
    if (value instanceof Value.BytesValue(byte[] bytes)) {
      appendBytes(order, bytes, 0, bytes.length, mask);
    } else {
      appendLong(order.toSortKey(value.getLong()), mask);
    }
  }

  /** The marker has the sign and the length, so most integers and timestamps fit one word. */
  private void appendLong(long value, int mask) {
    int length =
        Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(value < 0 ? ~value : value), Byte.SIZE);
    appendByte((value < 0 ? VALUE_MARKER - 1 - length : VALUE_MARKER + length) ^ mask);
    for (int shift = (length - 1) * Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      appendByte((int) (value >> shift) ^ mask);
    }
  }

  /** The byte 0 becomes 0, 1, and the value ends with 0, 0. */
  private void appendBytes(ValueOrder order, byte[] data, int start, int end, int mask) {
    appendByte(VALUE_MARKER);
    int comparedEnd = order.findComparedEnd(data, start, end);
    for (int position = start; position < comparedEnd && !isTruncated(); position++) {
      appendByte(data[position] ^ mask);
      if (data[position] == 0) {
        appendByte(1 ^ mask);
      }
    }
    appendByte(mask);
    appendByte(mask);
  }

  private void appendByte(int value) {
    if (!isTruncated()) {
      words[byteCount >>> 3] |= (value & 0xFFL) << (7 - (byteCount & 7)) * Byte.SIZE;
      byteCount++;
    }
  }
}
