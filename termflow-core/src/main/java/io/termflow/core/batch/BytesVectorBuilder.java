package io.termflow.core.batch;

import io.termflow.core.budget.TemporaryMemory;
import java.util.Arrays;

/**
 * Builds a {@link BytesVector}. A small direct-mapped cache gives recently seen values their
 * existing code, so columns with few distinct values get a small dictionary.
 */
public final class BytesVectorBuilder extends VectorBuilder {
  private static final int MAX_CACHE_SIZE = 4096;
  private static final byte[] EMPTY = new byte[0];

  private final int[] cachedCodes;
  private int[] codes;
  private byte[] data = new byte[64];
  private int[] offsets = new int[16];
  private int entryCount;

  public BytesVectorBuilder(int capacity) {
    codes = new int[capacity];
    cachedCodes = new int[Integer.highestOneBit(Math.clamp(capacity, 16, MAX_CACHE_SIZE))];
  }

  public void appendBytes(byte[] source) {
    appendBytes(source, 0, source.length);
  }

  public void appendBytes(byte[] source, int start, int end) {
    appendCode(addEntry(source, start, end));
  }

  @Override
  public void appendNull() {
    markNull(rowCount);
    appendCode(entryCount > 0 ? 0 : addEntry(EMPTY, 0, 0));
  }

  @Override
  public void appendValue(Value value) {
    if (value.isNull()) {
      appendNull();
    } else {
      appendBytes(value.getBytes());
    }
  }

  @Override
  public void appendRange(Vector source, int startRow, int endRow) {
    BytesVector vector = (BytesVector) source;
    BytesDictionary dictionary = vector.dictionary();
    // Holds the new code plus 1 for each source code; worthwhile only for a small dictionary.
    int[] translatedCodes =
        dictionary.entryCount() <= 2 * (endRow - startRow)
            ? new int[dictionary.entryCount()]
            : null;
    for (int row = startRow; row < endRow; row++) {
      int code = vector.codes()[row];
      if (vector.isNull(row)) {
        appendNull();
      } else if (translatedCodes != null && translatedCodes[code] != 0) {
        appendCode(translatedCodes[code] - 1);
      } else {
        appendBytes(dictionary.data(), dictionary.getStart(code), dictionary.getEnd(code));
        if (translatedCodes != null) {
          translatedCodes[code] = codes[rowCount - 1] + 1;
        }
      }
    }
  }

  /** Returns the size of the dictionary's data so far. */
  public int getDataLength() {
    return offsets[entryCount];
  }

  @Override
  public BytesVector build() {
    return new BytesVector(codes, new BytesDictionary(data, offsets, entryCount), buildNulls());
  }

  private void appendCode(int code) {
    if (rowCount == codes.length) {
      codes = Arrays.copyOf(codes, Math.max(16, rowCount * 2));
    }
    codes[rowCount++] = code;
  }

  private int addEntry(byte[] source, int start, int end) {
    int slot = (int) Hashing.hashBytes(source, start, end) & (cachedCodes.length - 1);
    int cached = cachedCodes[slot] - 1;
    if (cached >= 0
        && offsets[cached + 1] - offsets[cached] == end - start
        && ShortBytes.areEqual(data, offsets[cached], source, start, end - start)) {
      return cached;
    }
    int dataEnd = Math.addExact(offsets[entryCount], end - start);
    if (dataEnd > data.length) {
      int capacity = Math.max(dataEnd, data.length * 2);
      TemporaryMemory.reserveBytes(capacity);
      data = Arrays.copyOf(data, capacity);
    }
    if (entryCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, offsets.length * 2);
    }
    ShortBytes.copyBytes(source, start, data, offsets[entryCount], end - start);
    offsets[++entryCount] = dataEnd;
    cachedCodes[slot] = entryCount;
    return entryCount - 1;
  }
}
