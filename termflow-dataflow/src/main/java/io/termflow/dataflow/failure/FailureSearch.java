package io.termflow.dataflow.failure;

import io.termflow.core.TermflowException;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the rows on which a vectorized computation fails, by bisection. */
public final class FailureSearch {
  /** A computation without side effects on the rows {@code [start, end)}. */
  public interface RangeCheck {
    void checkRows(int start, int end);
  }

  private FailureSearch() {}

  /** Rethrows {@code failure} if the node caused it, and not the values of a row. */
  public static void requireDataError(TermflowException failure) {
    String code = failure.getSqlState().getCode();
    if (Stream.of("08", "40", "53", "57", "58", "XX").anyMatch(code::startsWith)) {
      throw failure;
    }
  }

  /** Returns the error of each failing position in {@code [0, count)}. */
  public static SortedMap<Integer, TermflowException> findFailures(int count, RangeCheck check) {
    SortedMap<Integer, TermflowException> failures = new TreeMap<>();
    if (count > 0) {
      searchRange(0, count, check, failures);
    }
    return failures;
  }

  /**
   * Removes the positions in {@code failures} from {@code rows[0..count)}; returns the new count.
   */
  public static int removePositions(
      int[] rows, int count, Map<Integer, TermflowException> failures) {
    if (failures.isEmpty()) {
      return count;
    }
    int validCount = 0;
    for (int position = 0; position < count; position++) {
      if (!failures.containsKey(position)) {
        rows[validCount++] = rows[position];
      }
    }
    return validCount;
  }

  /** Returns the positions in {@code [0, count)} that are not in {@code failures}. */
  public static int[] listValidPositions(int count, Map<Integer, TermflowException> failures) {
    return IntStream.range(0, count).filter(position -> !failures.containsKey(position)).toArray();
  }

  private static void searchRange(
      int start, int end, RangeCheck check, Map<Integer, TermflowException> failures) {
    try {
      check.checkRows(start, end);
    } catch (TermflowException failure) {
      requireDataError(failure);
      if (end - start == 1) {
        failures.put(start, failure);
      } else {
        int middle = (start + end) >>> 1;
        searchRange(start, middle, check, failures);
        searchRange(middle, end, check, failures);
      }
    }
  }
}
