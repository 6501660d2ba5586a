package io.termflow.dataflow.regex;

import java.util.List;
import java.util.function.IntPredicate;

/** The syntax tree of a regular expression. */
sealed interface RegexNode {
  int UNBOUNDED = Integer.MAX_VALUE;

  /** Which of several matches a quantifier chooses. One with a single count has no preference. */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST
  }

  /** Matches one code point. */
  record CodePoint(IntPredicate members) implements RegexNode {}

  record Sequence(List<RegexNode> items) implements RegexNode {}

  record Alternation(List<RegexNode> branches) implements RegexNode {}

  record Repetition(RegexNode body, int minCount, int maxCount, Preference preference)
      implements RegexNode {}

  /** A capturing group; the first has {@code number} 1. */
  record Group(RegexNode body, int number) implements RegexNode {}

  /** Matches the empty string at some positions. */
  enum Constraint implements RegexNode {
    TEXT_START,
    TEXT_END,
    WORD_START,
    WORD_END,
    WORD_BOUNDARY,
    NO_WORD_BOUNDARY;

    boolean holdsAt(String text, int index) {
      return switch (this) {
        case TEXT_START -> index == 0;
        case TEXT_END -> index == text.length();
        case WORD_START -> !followsWord(text, index) && precedesWord(text, index);
        case WORD_END -> followsWord(text, index) && !precedesWord(text, index);
        case WORD_BOUNDARY -> followsWord(text, index) != precedesWord(text, index);
        case NO_WORD_BOUNDARY -> followsWord(text, index) == precedesWord(text, index);
      };
    }

    private static boolean followsWord(String text, int index) {
      return index > 0 && CharacterClasses.isWord(text.codePointBefore(index));
    }

    private static boolean precedesWord(String text, int index) {
      return index < text.length() && CharacterClasses.isWord(text.codePointAt(index));
    }
  }
}
