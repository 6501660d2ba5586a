package io.termflow.formats;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The inputs of one conversion for which PostgreSQL's output differs from the JDK's. An input or
 * output is a code point, or a byte sequence as a big-endian number.
 */
final class ConversionOverrides {
  static final long NOT_OVERRIDDEN = -1;
  static final long REFUSED = -2;

  /** Consecutive inputs that have consecutive outputs, or are all refused. */
  private record Range(long lastInput, long firstOutput) {}

  private final NavigableMap<Long, Range> rangesByFirstInput = new TreeMap<>();

  /**
   * Reads the {@code lines} "encoding direction firstInput lastInput firstOutput" that start with
   * {@code prefix}. Numbers are hexadecimal, and "-" refuses the inputs.
   */
  ConversionOverrides(List<String> lines, String prefix) {
    for (String line : lines) {
      if (line.startsWith(prefix + " ")) {
        String[] fields = line.split(" ", -1);
        rangesByFirstInput.put(
            Long.parseLong(fields[2], 16),
            new Range(
                Long.parseLong(fields[3], 16),
                fields[4].equals("-") ? REFUSED : Long.parseLong(fields[4], 16)));
      }
    }
  }

  boolean isEmpty() {
    return rangesByFirstInput.isEmpty();
  }

  /** Returns PostgreSQL's output, {@link #REFUSED} or {@link #NOT_OVERRIDDEN}. */
  long findOutput(long input) {
    Map.Entry<Long, Range> entry = input < 0x80 ? null : rangesByFirstInput.floorEntry(input);
    if (entry == null || input > entry.getValue().lastInput()) {
      return NOT_OVERRIDDEN;
    }
    long firstOutput = entry.getValue().firstOutput();
    return firstOutput == REFUSED ? REFUSED : firstOutput + input - entry.getKey();
  }
}
