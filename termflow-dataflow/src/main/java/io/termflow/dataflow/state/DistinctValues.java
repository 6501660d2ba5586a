package io.termflow.dataflow.state;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.ShortBytes;
import java.util.ArrayList;
import java.util.List;

/** Numbers the distinct values of some vectors from 0, without copying their bytes. */
final class DistinctValues {
  private final List<byte[]> arrays = new ArrayList<>();
  private final IntList starts = new IntList();
  private final IntList lengths = new IntList();
  private final IntList hashes = new IntList();
  private int[] codesPlusOne = new int[64];

  int getCount() {
    return starts.size();
  }

  /** Returns the array that has the value at {@link #getStart}. */
  byte[] getData(int code) {
    return arrays.get(code);
  }

  int getStart(int code) {
    return starts.get(code);
  }

  int getLength(int code) {
    return lengths.get(code);
  }

  /** Stores the code of each of the first {@code count} values from {@code codes[position]} on. */
  void assignCodes(BytesVector vector, int count, long[] codes, int position) {
    BytesDictionary dictionary = vector.dictionary();
    int[] entries = vector.codes();
    int[] entryCodesPlusOne = new int[dictionary.entryCount()];
    for (int row = 0; row < count; row++) {
      int entry = entries[row];
      if (entryCodesPlusOne[entry] == 0) {
        entryCodesPlusOne[entry] = findCode(dictionary, entry) + 1;
      }
      codes[position + row] = entryCodesPlusOne[entry] - 1;
    }
  }

  private int findCode(BytesDictionary dictionary, int entry) {
    int start = dictionary.getStart(entry);
    int length = dictionary.getEnd(entry) - start;
    int hash = (int) dictionary.hashEntry(entry);
    int mask = codesPlusOne.length - 1;
    int slot = hash & mask;
    for (; codesPlusOne[slot] != 0; slot = (slot + 1) & mask) {
      int code = codesPlusOne[slot] - 1;
      if (hashes.get(code) == hash
          && getLength(code) == length
          && ShortBytes.areEqual(getData(code), getStart(code), dictionary.data(), start, length)) {
        return code;
      }
    }
    arrays.add(dictionary.data());
    starts.add(start);
    lengths.add(length);
    hashes.add(hash);
    codesPlusOne[slot] = getCount();
    if (2 * getCount() > codesPlusOne.length) {
      growTable();
    }
    return getCount() - 1;
  }

  private void growTable() {
    codesPlusOne = new int[4 * codesPlusOne.length];
    int mask = codesPlusOne.length - 1;
    for (int code = 0; code < getCount(); code++) {
      int slot = hashes.get(code) & mask;
      while (codesPlusOne[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      codesPlusOne[slot] = code + 1;
    }
  }
}
