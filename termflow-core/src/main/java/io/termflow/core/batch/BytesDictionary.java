package io.termflow.core.batch;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Immutable byte strings; entry {@code i} is {@code data()[offsets()[i]..offsets()[i + 1])}. A
 * dictionary of {@link NumberedText} has a number per entry, and formats the entries only when
 * their bytes are first needed.
 */
public final class BytesDictionary {
  private static final int[] NO_NUMBERS = {};

  private record Entries(byte[] data, int[] offsets) {}

  private final @Nullable NumberedText format;
  private final int[] numbers;
  private final int entryCount;

  /** Threads may race to set this, as they compute equal values, whose fields are final. */
  private @Nullable Entries entries;

  public BytesDictionary(byte[] data, int[] offsets, int entryCount) {
    format = null;
    numbers = NO_NUMBERS;
    this.entryCount = entryCount;
    entries = new Entries(data, offsets);
  }

  public BytesDictionary(NumberedText format, int[] numbers, int entryCount) {
    this.format = format;
    this.numbers = numbers;
    this.entryCount = entryCount;
  }

  public byte[] data() {
    return getEntries().data;
  }

  public int[] offsets() {
    return getEntries().offsets;
  }

  public int entryCount() {
    return entryCount;
  }

  /** Returns null unless the dictionary has {@link #getNumbers}. */
  public @Nullable NumberedText getFormat() {
    return format;
  }

  public int[] getNumbers() {
    return numbers;
  }

  public int getStart(int code) {
    return format == null ? requireNonNull(entries).offsets[code] : code * format.getLength();
  }

  public int getEnd(int code) {
    return getStart(code + 1);
  }

  public byte[] copyEntry(int code) {
    return Arrays.copyOfRange(data(), getStart(code), getEnd(code));
  }

  public long hashEntry(int code) {
    return Hashing.hashBytes(data(), getStart(code), getEnd(code));
  }

  long[] hashEntries(int[] codes, int count) {
    if (format != null) {
      int[] selected = new int[count];
      for (int index = 0; index < count; index++) {
        selected[index] = numbers[codes[index]];
      }
      return format.hashValues(selected, count);
    }
    long[] hashes = new long[count];
    for (int index = 0; index < count; index++) {
      hashes[index] = hashEntry(codes[index]);
    }
    return hashes;
  }

  private Entries getEntries() {
    Entries known = entries;
    return known != null ? known : formatEntries();
  }

  private Entries formatEntries() {
    int length = requireNonNull(format).getLength();
    int[] offsets = new int[entryCount + 1];
    for (int code = 0; code <= entryCount; code++) {
      offsets[code] = code * length;
    }
    Entries formatted = new Entries(format.formatValues(numbers, entryCount), offsets);
    entries = formatted;
    return formatted;
  }
}
