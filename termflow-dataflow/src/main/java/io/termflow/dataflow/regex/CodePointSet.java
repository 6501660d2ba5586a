package io.termflow.dataflow.regex;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Collects the members of a bracket expression. */
final class CodePointSet {
  private static final int ASCII_COUNT = 0x80;

  /** Loaded with the first range that ignores case. */
  private static final class CasedCodePoints {
    static final BitSet MEMBERS =
        IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
            .filter(
                codePoint ->
                    Character.toLowerCase(codePoint) != codePoint
                        || Character.toUpperCase(codePoint) != codePoint)
            .collect(BitSet::new, BitSet::set, BitSet::or);
  }

  private final boolean ignoresCase;

  /** The last code point of each range, by its first. No two overlap. */
  private final NavigableMap<Integer, Integer> ranges = new TreeMap<>();

  private final List<IntPredicate> classes = new ArrayList<>();

  CodePointSet(boolean ignoresCase) {
    this.ignoresCase = ignoresCase;
  }

  /** As in PostgreSQL, a title case letter that ignores case matches only its other two forms. */
  CodePointSet addCodePoint(int codePoint) {
    if (ignoresCase) {
      addCases(codePoint);
    } else {
      mergeRange(codePoint, codePoint);
    }
    return this;
  }

  void addRange(int first, int last) {
    mergeRange(first, last);
    if (ignoresCase) {
      for (int codePoint = CasedCodePoints.MEMBERS.nextSetBit(first);
          codePoint >= 0 && codePoint <= last;
          codePoint = CasedCodePoints.MEMBERS.nextSetBit(codePoint + 1)) {
        addCases(codePoint);
      }
    }
  }

  void addClass(IntPredicate members) {
    classes.add(members);
  }

  IntPredicate createPredicate(boolean isNegated) {
    BitSet ascii = new BitSet(ASCII_COUNT);
    IntStream.range(0, ASCII_COUNT).filter(this::containsCodePoint).forEach(ascii::set);
    return codePoint ->
        isNegated
            != (codePoint < ASCII_COUNT ? ascii.get(codePoint) : containsCodePoint(codePoint));
  }

  private boolean containsCodePoint(int codePoint) {
    Map.Entry<Integer, Integer> range = ranges.floorEntry(codePoint);
    if (range != null && range.getValue() >= codePoint) {
      return true;
    }
    for (IntPredicate members : classes) {
      if (members.test(codePoint)) {
        return true;
      }
    }
    return false;
  }

  private void addCases(int codePoint) {
    mergeRange(Character.toLowerCase(codePoint), Character.toLowerCase(codePoint));
    mergeRange(Character.toUpperCase(codePoint), Character.toUpperCase(codePoint));
  }

  private void mergeRange(int first, int last) {
    Map.Entry<Integer, Integer> overlapping = ranges.floorEntry(last);
    while (overlapping != null && overlapping.getValue() >= first) {
      first = Math.min(first, overlapping.getKey());
      last = Math.max(last, overlapping.getValue());
      ranges.remove(overlapping.getKey());
      overlapping = ranges.floorEntry(last);
    }
    ranges.put(first, last);
  }
}
