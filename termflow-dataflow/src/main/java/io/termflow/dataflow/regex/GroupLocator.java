package io.termflow.dataflow.regex;

import io.termflow.core.budget.TemporaryMemory;
import io.termflow.dataflow.regex.RegexNode.Alternation;
import io.termflow.dataflow.regex.RegexNode.Group;
import io.termflow.dataflow.regex.RegexNode.Repetition;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/**
 * Divides one match among its {@link MatchPart}s, to find what each group has matched. Each
 * division first reads backward to find where the later parts can start, so none is ever undone.
 */
final class GroupLocator {
  private final RegexPattern pattern;
  private final String text;

  /** The bit sets count from this index. */
  private final int matchStart;

  private final int[] bounds;

  private GroupLocator(RegexPattern pattern, String text, int matchStart) {
    this.pattern = pattern;
    this.text = text;
    this.matchStart = matchStart;
    bounds = new int[2 * (pattern.getGroupCount() + 1)];
    Arrays.fill(bounds, -1);
  }

  /** Returns the start of each group n at 2n and its end at 2n + 1, or -1 without a match. */
  static int[] locateGroups(RegexPattern pattern, MatchPart root, String text, int start, int end) {
    GroupLocator locator = new GroupLocator(pattern, text, start);
    locator.divideMatch(root, start, end);
    return locator.bounds;
  }

  private void divideMatch(MatchPart part, int start, int end) {
    if (!part.hasGroup()) {
      return;
    }
    List<MatchPart> children = part.children();
    switch (part.node()) {
      case Group group -> {
        bounds[2 * group.number()] = start;
        bounds[2 * group.number() + 1] = end;
        divideMatch(children.getFirst(), start, end);
      }
      case Alternation _ ->
          children.stream()
              .filter(branch -> matchesExactly(branch, start, end))
              .findFirst()
              .ifPresent(branch -> divideMatch(branch, start, end));
      case Repetition repetition when repetition.minCount() == 0 ->
          divideIterations(children.getFirst(), repetition.maxCount(), start, end);
      default -> divideSequence(children, start, end);
    }
  }

  private void divideSequence(List<MatchPart> parts, int start, int end) {
    Deque<BitSet> possibleEnds = new ArrayDeque<>(List.of(createSet(end)));
    for (MatchPart part : parts.subList(1, parts.size()).reversed()) {
      possibleEnds.push(findStarts(part, start, end, possibleEnds.element()));
    }
    int partStart = start;
    for (MatchPart part : parts) {
      BitSet ends = possibleEnds.pop();
      int partEnd = possibleEnds.isEmpty() ? end : chooseEnd(part, partStart, end, ends, partStart);
      divideMatch(part, partStart, partEnd);
      partStart = partEnd;
    }
  }

  /** No iteration is empty, except a single one that prefers the longest match. */
  private void divideIterations(MatchPart body, int maxCount, int start, int end) {
    if (start < end) {
      divideMatch(
          body,
          maxCount >= end - start
              ? findLastIteration(body, start, end)
              : findLastCountedIteration(body, maxCount, start, end),
          end);
    } else if (!body.prefersShortest() && matchesExactly(body, start, end)) {
      divideMatch(body, start, end);
    }
  }

  /** One backward run finds the preferred end of an iteration from every index. */
  private int findLastIteration(MatchPart body, int start, int end) {
    TemporaryMemory.reserveBytes((long) Integer.BYTES * (end - start));
    int[] iterationEnds = new int[end - start];
    AutomatonRun run = new AutomatonRun(pattern.getAutomaton(body, true), text, end);
    run.startPath();
    while (run.getIndex() > start) {
      run.readCodePoint();
      iterationEnds[run.getIndex() - start] = run.getAcceptedOrigin();
      if (run.getAcceptedOrigin() != AutomatonRun.NO_ORIGIN && body.prefersShortest()) {
        run.startPreferredPath();
      } else if (run.getAcceptedOrigin() != AutomatonRun.NO_ORIGIN) {
        run.startPath();
      }
    }
    int iterationStart = start;
    while (iterationEnds[iterationStart - start] < end) {
      iterationStart = iterationEnds[iterationStart - start];
    }
    return iterationStart;
  }

  private int findLastCountedIteration(MatchPart body, int maxCount, int start, int end) {
    Deque<BitSet> possibleEnds = new ArrayDeque<>(List.of(createSet(end)));
    while (possibleEnds.size() < maxCount) {
      BitSet starts = findStarts(body, start, end, possibleEnds.element());
      starts.or(possibleEnds.element());
      possibleEnds.push(starts);
    }
    int iterationStart = start;
    while (true) {
      int next = chooseEnd(body, iterationStart, end, possibleEnds.pop(), iterationStart + 1);
      if (next == end) {
        return iterationStart;
      }
      iterationStart = next;
    }
  }

  private boolean matchesExactly(MatchPart part, int start, int end) {
    return chooseEnd(part, start, end, createSet(end), end) == end;
  }

  /**
   * Returns the indexes from {@code start} on from which {@code part} reaches one of {@code ends}.
   */
  private BitSet findStarts(MatchPart part, int start, int end, BitSet ends) {
    TemporaryMemory.reserveBytes((end - matchStart) / Byte.SIZE);
    BitSet starts = new BitSet();
    AutomatonRun run = new AutomatonRun(pattern.getAutomaton(part, true), text, end);
    while (true) {
      if (ends.get(run.getIndex() - matchStart)) {
        run.startPath();
      }
      if (run.getAcceptedOrigin() != AutomatonRun.NO_ORIGIN) {
        starts.set(run.getIndex() - matchStart);
      }
      if (run.getIndex() == start) {
        return starts;
      }
      run.readCodePoint();
    }
  }

  /** Returns the one of {@code ends} from {@code minEnd} on that {@code part} prefers, or -1. */
  private int chooseEnd(MatchPart part, int start, int end, BitSet ends, int minEnd) {
    int chosenEnd = -1;
    AutomatonRun run = new AutomatonRun(pattern.getAutomaton(part, false), text, start);
    run.startPath();
    while (true) {
      if (run.getAcceptedOrigin() != AutomatonRun.NO_ORIGIN
          && run.getIndex() >= minEnd
          && ends.get(run.getIndex() - matchStart)) {
        chosenEnd = run.getIndex();
      }
      if (run.getIndex() == end || !run.hasPaths() || (chosenEnd >= 0 && part.prefersShortest())) {
        return chosenEnd;
      }
      run.readCodePoint();
    }
  }

  private BitSet createSet(int index) {
    BitSet set = new BitSet();
    set.set(index - matchStart);
    return set;
  }
}
