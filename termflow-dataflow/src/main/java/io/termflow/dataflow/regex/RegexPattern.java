package io.termflow.dataflow.regex;

import io.termflow.core.budget.TemporaryMemory;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A compiled regular expression with PostgreSQL's syntax and choice of matches. Finding a match and
 * its groups takes time linear in the text. It is thread-safe.
 */
public final class RegexPattern {
  /** The automata of further parts are compiled for each use. */
  private static final int MAX_CACHED_STATE_COUNT = 200_000;

  private final MatchPart root;
  private final Automaton automaton;
  private final int groupCount;
  private final Map<MatchPart, Automaton> forwardAutomata = new IdentityHashMap<>();
  private final Map<MatchPart, Automaton> backwardAutomata = new IdentityHashMap<>();
  private int cachedStateCount;

  /** The text from {@code start} to before {@code end}. */
  public final class Match {
    public final int start;
    public final int end;
    private final String text;
    private int @Nullable [] groupBounds;

    private Match(String text, int start, int end) {
      this.text = text;
      this.start = start;
      this.end = end;
    }

    /** Returns null if the group has no part in the match. Group 0 is the whole match. */
    public @Nullable String getGroup(int number) {
      if (number == 0) {
        return text.substring(start, end);
      }
      if (groupBounds == null) {
        groupBounds =
            TemporaryMemory.runPart(
                () -> GroupLocator.locateGroups(RegexPattern.this, root, text, start, end));
      }
      return groupBounds[2 * number] < 0
          ? null
          : text.substring(groupBounds[2 * number], groupBounds[2 * number + 1]);
    }
  }

  public RegexPattern(String source, boolean ignoresCase) {
    RegexParser parser = new RegexParser(source, ignoresCase);
    root = MatchPart.fromNode(parser.parsePattern());
    automaton = new Automaton(root.node(), false);
    groupCount = parser.getGroupCount();
  }

  public int getGroupCount() {
    return groupCount;
  }

  public boolean matchesText(String text) {
    AutomatonRun run = new AutomatonRun(automaton, text, 0);
    run.startPath();
    while (run.getAcceptedOrigin() == AutomatonRun.NO_ORIGIN && run.getIndex() < text.length()) {
      run.readCodePoint();
      run.startPath();
    }
    return run.getAcceptedOrigin() != AutomatonRun.NO_ORIGIN;
  }

  /** Returns the preferred one of the earliest matches from {@code fromIndex} on, or null. */
  public @Nullable Match findMatch(String text, int fromIndex) {
    AutomatonRun run = new AutomatonRun(automaton, text, fromIndex);
    int start = AutomatonRun.NO_ORIGIN;
    int end = -1;
    while (true) {
      if (end < 0) {
        run.startPath();
      }
      if (run.getAcceptedOrigin() != AutomatonRun.NO_ORIGIN) {
        start = run.getAcceptedOrigin();
        end = run.getIndex();
        run.removeLaterPaths(root.prefersShortest() ? start - 1 : start);
      }
      if (run.getIndex() == text.length() || (end >= 0 && !run.hasPaths())) {
        return end < 0 ? null : new Match(text, start, end);
      }
      run.readCodePoint();
    }
  }

  synchronized Automaton getAutomaton(MatchPart part, boolean isBackward) {
    Map<MatchPart, Automaton> cache = isBackward ? backwardAutomata : forwardAutomata;
    Automaton cached = cache.get(part);
    if (cached != null) {
      return cached;
    }
    Automaton created = new Automaton(part.node(), isBackward);
    if (cachedStateCount + created.states.size() <= MAX_CACHED_STATE_COUNT) {
      cachedStateCount += created.states.size();
      cache.put(part, created);
    }
    return created;
  }
}
