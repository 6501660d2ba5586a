package io.termflow.dataflow.regex;

import io.termflow.dataflow.regex.RegexNode.Alternation;
import io.termflow.dataflow.regex.RegexNode.CodePoint;
import io.termflow.dataflow.regex.RegexNode.Constraint;
import io.termflow.dataflow.regex.RegexNode.Group;
import io.termflow.dataflow.regex.RegexNode.Repetition;
import io.termflow.dataflow.regex.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A nondeterministic automaton that reads the texts of a {@link RegexNode} in one direction. */
final class Automaton {
  static final int ACCEPTING_STATE = 0;
  static final int NO_STATE = -1;

  /** Nested quantifiers add states that the pattern's expanded length does not count. */
  private static final int MAX_STATE_COUNT = 500_000;

  /**
   * With {@code members}, consumes one of them. Otherwise it continues without input, if {@code
   * constraint} holds, and also in {@code alternative} unless that is {@link #NO_STATE}.
   */
  record State(
      @Nullable IntPredicate members, @Nullable Constraint constraint, int next, int alternative) {}

  final boolean isBackward;
  final int startState;
  final List<State> states = new ArrayList<>(List.of(new State(null, null, NO_STATE, NO_STATE)));

  Automaton(RegexNode node, boolean isBackward) {
    this.isBackward = isBackward;
    startState = addNode(node, ACCEPTING_STATE);
  }

  /** Returns a state that matches {@code node}, and then continues in {@code next}. */
  private int addNode(RegexNode node, int next) {
    return switch (node) {
      case CodePoint(IntPredicate members) -> addState(new State(members, null, next, NO_STATE));
      case Constraint constraint -> addState(new State(null, constraint, next, NO_STATE));
      case Group group -> addNode(group.body(), next);
      case Sequence(List<RegexNode> items) -> {
        int start = next;
        for (RegexNode item : isBackward ? items : items.reversed()) {
          start = addNode(item, start);
        }
        yield start;
      }
      case Alternation(List<RegexNode> branches) -> {
        int start = NO_STATE;
        for (RegexNode branch : branches) {
          start = addState(new State(null, null, addNode(branch, next), start));
        }
        yield start;
      }
      case Repetition repetition -> addRepetition(repetition, next);
    };
  }

  private int addRepetition(Repetition repetition, int next) {
    int start = next;
    int requiredCount = repetition.minCount();
    if (repetition.maxCount() == RegexNode.UNBOUNDED) {
      int loop = addState(states.get(ACCEPTING_STATE));
      int body = addNode(repetition.body(), loop);
      states.set(loop, new State(null, null, body, next));
      start = requiredCount-- > 0 ? body : loop;
    } else {
      for (int count = requiredCount; count < repetition.maxCount(); count++) {
        start = addState(new State(null, null, addNode(repetition.body(), start), next));
      }
    }
    for (int count = 0; count < requiredCount; count++) {
      start = addNode(repetition.body(), start);
    }
    return start;
  }

  private int addState(State state) {
    RegexParser.checkSize(states.size(), MAX_STATE_COUNT);
    states.add(state);
    return states.size() - 1;
  }
}
