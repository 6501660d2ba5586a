package io.termflow.dataflow.regex;

import io.termflow.core.budget.CancellationScope;
import io.termflow.dataflow.regex.Automaton.State;
import java.util.function.IntPredicate;

/**
 * Follows all paths of an {@link Automaton} through a text at once, so each code point costs at
 * most one visit of each state. A path's origin is the index at which it started; of two paths that
 * meet, the one that was added first continues.
 */
final class AutomatonRun {
  private static final int PATH_STEPS_PER_CHECK = 1024;

  static final int NO_ORIGIN = -1;

  private final Automaton automaton;
  private final String text;

  /** The {@code stepCount} at the latest visit of each state. */
  private final int[] visitSteps;

  private final int[] stack;
  private int[] pathStates;
  private int[] pathOrigins;
  private int[] previousStates;
  private int[] previousOrigins;
  private int pathCount;
  private int uncheckedStepCount;
  private int stepCount = 1;
  private int index;
  private int acceptedOrigin = NO_ORIGIN;

  AutomatonRun(Automaton automaton, String text, int index) {
    this.automaton = automaton;
    this.text = text;
    this.index = index;
    int stateCount = automaton.states.size();
    visitSteps = new int[stateCount];
    stack = new int[stateCount];
    pathStates = new int[stateCount];
    pathOrigins = new int[stateCount];
    previousStates = new int[stateCount];
    previousOrigins = new int[stateCount];
  }

  int getIndex() {
    return index;
  }

  /** Returns the origin of the first path that matches up to this index, or {@link #NO_ORIGIN}. */
  int getAcceptedOrigin() {
    return acceptedOrigin;
  }

  boolean hasPaths() {
    return pathCount > 0;
  }

  /** Starts a path at this index, after the existing ones. */
  void startPath() {
    addPath(automaton.startState, index);
  }

  /** Starts a path at this index, which replaces the existing ones that it meets. */
  void startPreferredPath() {
    int count = beginStep();
    startPath();
    for (int path = 0; path < count; path++) {
      addPath(previousStates[path], previousOrigins[path]);
    }
  }

  /** Ends the paths whose origin exceeds {@code maxOrigin}. They must be the last ones. */
  void removeLaterPaths(int maxOrigin) {
    while (pathCount > 0 && pathOrigins[pathCount - 1] > maxOrigin) {
      pathCount--;
    }
  }

  /** Consumes the next code point in the automaton's direction. */
  void readCodePoint() {
    uncheckedStepCount += 1 + pathCount;
    if (uncheckedStepCount >= PATH_STEPS_PER_CHECK) {
      uncheckedStepCount = 0;
      CancellationScope.checkCurrent();
    }
    int codePoint = automaton.isBackward ? text.codePointBefore(index) : text.codePointAt(index);
    index +=
        automaton.isBackward ? -Character.charCount(codePoint) : Character.charCount(codePoint);
    int count = beginStep();
    for (int path = 0; path < count; path++) {
      State state = automaton.states.get(previousStates[path]);
      IntPredicate members = state.members();
      if (members != null && members.test(codePoint)) {
        addPath(state.next(), previousOrigins[path]);
      }
    }
  }

  /** Makes the paths the previous ones, and returns their count. */
  private int beginStep() {
    int[] states = previousStates;
    int[] origins = previousOrigins;
    previousStates = pathStates;
    previousOrigins = pathOrigins;
    pathStates = states;
    pathOrigins = origins;
    int count = pathCount;
    pathCount = 0;
    stepCount++;
    acceptedOrigin = NO_ORIGIN;
    return count;
  }

  /** Adds the states that consume input and are reachable from {@code firstState} without any. */
  private void addPath(int firstState, int origin) {
    int stackSize = pushState(firstState, 0);
    while (stackSize > 0) {
      int stateId = stack[--stackSize];
      State state = automaton.states.get(stateId);
      if (stateId == Automaton.ACCEPTING_STATE) {
        acceptedOrigin = origin;
      } else if (state.members() != null) {
        pathStates[pathCount] = stateId;
        pathOrigins[pathCount++] = origin;
      } else if (state.constraint() == null || state.constraint().holdsAt(text, index)) {
        stackSize = pushState(state.alternative(), pushState(state.next(), stackSize));
      }
    }
  }

  private int pushState(int stateId, int stackSize) {
    if (stateId == Automaton.NO_STATE || visitSteps[stateId] == stepCount) {
      return stackSize;
    }
    visitSteps[stateId] = stepCount;
    stack[stackSize] = stateId;
    return stackSize + 1;
  }
}
