package io.termflow.dataflow.regex;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.regex.RegexNode.Alternation;
import io.termflow.dataflow.regex.RegexNode.CodePoint;
import io.termflow.dataflow.regex.RegexNode.Constraint;
import io.termflow.dataflow.regex.RegexNode.Group;
import io.termflow.dataflow.regex.RegexNode.Preference;
import io.termflow.dataflow.regex.RegexNode.Repetition;
import io.termflow.dataflow.regex.RegexNode.Sequence;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses PostgreSQL's syntax, and refuses the parts that need more than a finite automaton. */
final class RegexParser {
  private static final int MAX_PATTERN_LENGTH = 4096;
  private static final int MAX_DEPTH = 100;
  private static final int MAX_REPETITION_COUNT = 255;

  /** Bounds the automaton's size, which nested counted repetitions multiply. */
  private static final long MAX_EXPANDED_LENGTH = 100_000;

  private static final Pattern BOUND = Pattern.compile("\\{(\\d{1,3})(,(\\d{0,3}))?}");
  private static final Pattern UNICODE_DIGITS = Pattern.compile("\\p{XDigit}{4}");

  private final String source;
  private boolean ignoresCase;
  private int position;
  private int groupCount;

  RegexParser(String source, boolean ignoresCase) {
    this.source = source;
    this.ignoresCase = ignoresCase;
  }

  int getGroupCount() {
    return groupCount;
  }

  RegexNode parsePattern() {
    checkSize(source.length(), MAX_PATTERN_LENGTH);
    if (source.startsWith("***=") || source.startsWith("***:")) {
      throw createUnsupported("the prefix " + source.substring(0, 4));
    }
    ignoresCase |= skipText("(?i)");
    RegexNode root = parseAlternation(0);
    if (position < source.length()) {
      throw createSyntaxError("parentheses are not balanced");
    }
    computeExpandedLength(root);
    return root;
  }

  private RegexNode parseAlternation(int depth) {
    checkSize(depth, MAX_DEPTH);
    List<RegexNode> branches = new ArrayList<>();
    do {
      List<RegexNode> items = new ArrayList<>();
      while (position < source.length() && "|)".indexOf(source.charAt(position)) < 0) {
        items.add(parseQuantifier(parseAtom(depth)));
      }
      branches.add(new Sequence(items));
    } while (skipText("|"));
    return branches.size() == 1 ? branches.getFirst() : new Alternation(branches);
  }

  private RegexNode parseAtom(int depth) {
    if (isAtBound() || "*+?".indexOf(source.charAt(position)) >= 0) {
      throw createSyntaxError("a quantifier has no operand");
    } else if (skipText("[[:<:]]") || skipText("\\m")) {
      return Constraint.WORD_START;
    } else if (skipText("[[:>:]]") || skipText("\\M")) {
      return Constraint.WORD_END;
    } else if (skipText("^") || skipText("\\A")) {
      return Constraint.TEXT_START;
    } else if (skipText("$") || skipText("\\Z")) {
      return Constraint.TEXT_END;
    } else if (skipText("\\y")) {
      return Constraint.WORD_BOUNDARY;
    } else if (skipText("\\Y")) {
      return Constraint.NO_WORD_BOUNDARY;
    } else if (skipText(".")) {
      return new CodePoint(_ -> true);
    } else if (skipText("[")) {
      return new CodePoint(parseBracket());
    } else if (skipText("(")) {
      return parseGroup(depth);
    }
    IntPredicate members = parseClassEscape();
    return new CodePoint(
        members != null
            ? members
            : new CodePointSet(ignoresCase).addCodePoint(parseCodePoint()).createPredicate(false));
  }

  private RegexNode parseGroup(int depth) {
    boolean isCapturing = !skipText("?:");
    if (isCapturing && source.startsWith("?", position)) {
      throw createUnsupported("lookaround or option group");
    }
    int number = isCapturing ? ++groupCount : 0;
    RegexNode body = parseAlternation(depth + 1);
    if (!skipText(")")) {
      throw createSyntaxError("parentheses are not balanced");
    }
    return isCapturing ? new Group(body, number) : body;
  }

  private RegexNode parseQuantifier(RegexNode atom) {
    int minCount = source.startsWith("+", position) ? 1 : 0;
    int maxCount = source.startsWith("?", position) ? 1 : RegexNode.UNBOUNDED;
    boolean hasPreference = true;
    if (isAtBound()) {
      Matcher bound = BOUND.matcher(source).region(position, source.length());
      if (!bound.lookingAt()) {
        throw createSyntaxError("invalid repetition count");
      }
      position = bound.end();
      minCount = Integer.parseInt(bound.group(1));
      hasPreference = bound.group(2) != null;
      if (!hasPreference || !bound.group(3).isEmpty()) {
        maxCount = hasPreference ? Integer.parseInt(bound.group(3)) : minCount;
      }
      if (minCount > maxCount
          || (maxCount == RegexNode.UNBOUNDED ? minCount : maxCount) > MAX_REPETITION_COUNT) {
        throw createSyntaxError("invalid repetition count");
      }
    } else if (!skipText("*") && !skipText("+") && !skipText("?")) {
      return atom;
    }
    Preference preference = skipText("?") ? Preference.SHORTEST : Preference.LONGEST;
    return new Repetition(atom, minCount, maxCount, hasPreference ? preference : Preference.NONE);
  }

  private boolean isAtBound() {
    return source.startsWith("{", position)
        && position + 1 < source.length()
        && CharacterClasses.isDigit(source.charAt(position + 1));
  }

  private IntPredicate parseBracket() {
    boolean isNegated = skipText("^");
    CodePointSet members = new CodePointSet(ignoresCase);
    do {
      IntPredicate namedClass = skipText("[:") ? parseClassName() : parseClassEscape();
      if (namedClass != null) {
        members.addClass(namedClass);
        continue;
      }
      int first = parseBracketCodePoint();
      if (!source.startsWith("-]", position) && skipText("-")) {
        int last =
            source.startsWith("[:", position) || parseClassEscape() != null
                ? -1
                : parseBracketCodePoint();
        if (last < first) {
          throw createSyntaxError("invalid character range");
        }
        members.addRange(first, last);
      } else {
        members.addCodePoint(first);
      }
    } while (!skipText("]"));
    return members.createPredicate(isNegated);
  }

  private int parseBracketCodePoint() {
    if (position == source.length()) {
      throw createSyntaxError("brackets are not balanced");
    } else if (skipText("[.") || skipText("[=")) {
      throw createUnsupported("collating element");
    }
    return parseCodePoint();
  }

  private IntPredicate parseClassName() {
    int end = source.indexOf(":]", position);
    IntPredicate members =
        end < 0 ? null : CharacterClasses.findClass(source.substring(position, end), ignoresCase);
    if (members == null) {
      throw createSyntaxError("invalid character class");
    }
    position = end + ":]".length();
    return members;
  }

  /** Returns null, and consumes nothing, unless an escape for a class follows. */
  private @Nullable IntPredicate parseClassEscape() {
    if (!source.startsWith("\\", position) || position + 1 == source.length()) {
      return null;
    }
    char letter = source.charAt(position + 1);
    IntPredicate members =
        switch (letter) {
          case 'd', 'D' -> CharacterClasses::isDigit;
          case 's', 'S' -> CharacterClasses::isSpace;
          case 'w', 'W' -> CharacterClasses::isWord;
          default -> null;
        };
    if (members == null) {
      return null;
    }
    position += 2;
    return Character.isUpperCase(letter) ? members.negate() : members;
  }

  private int parseCodePoint() {
    boolean isEscaped = skipText("\\");
    if (position == source.length()) {
      throw createSyntaxError("invalid escape sequence");
    }
    int codePoint = source.codePointAt(position);
    position += Character.charCount(codePoint);
    if (!isEscaped || codePoint >= 0x80 || !Character.isLetterOrDigit(codePoint)) {
      return codePoint;
    }
    if (codePoint == 'u') {
      if (!UNICODE_DIGITS.matcher(source).region(position, source.length()).lookingAt()) {
        throw createSyntaxError("invalid escape sequence");
      }
      position += 4;
      return HexFormat.fromHexDigits(source, position - 4, position);
    }
    int index = "abBfnrtv".indexOf(codePoint);
    if (index < 0) {
      throw createUnsupported("escape \\" + (char) codePoint);
    }
    return "\007\b\\\f\n\r\t\013".charAt(index);
  }

  private boolean skipText(String text) {
    boolean isNext = source.startsWith(text, position);
    position += isNext ? text.length() : 0;
    return isNext;
  }

  private static long computeExpandedLength(RegexNode node) {
    long length =
        switch (node) {
          case CodePoint _, Constraint _ -> 1;
          case Group group -> computeExpandedLength(group.body());
          case Sequence(List<RegexNode> items) -> Math.max(1, sumLengths(items));
          case Alternation(List<RegexNode> branches) -> sumLengths(branches);
          case Repetition(RegexNode body, int minCount, int maxCount, _) ->
              computeExpandedLength(body)
                  * Math.max(1, maxCount == RegexNode.UNBOUNDED ? minCount : maxCount);
        };
    checkSize(length, MAX_EXPANDED_LENGTH + MAX_PATTERN_LENGTH);
    return length;
  }

  private static long sumLengths(List<RegexNode> nodes) {
    return nodes.stream().mapToLong(RegexParser::computeExpandedLength).sum();
  }

  static void checkSize(long size, long maxSize) {
    if (size > maxSize) {
      throw new TermflowException(
          SqlState.INVALID_REGULAR_EXPRESSION, "regular expression is too complex");
    }
  }

  private TermflowException createUnsupported(String construct) {
    return TermflowException.createUnsupported(
        construct + " in regular expression \"" + source + "\"");
  }

  private TermflowException createSyntaxError(String cause) {
    return new TermflowException(
        SqlState.INVALID_REGULAR_EXPRESSION,
        "invalid regular expression \"" + source + "\": " + cause);
  }
}
