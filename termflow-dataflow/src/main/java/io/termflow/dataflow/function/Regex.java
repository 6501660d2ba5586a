package io.termflow.dataflow.function;

import static java.util.Objects.requireNonNull;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.Limits;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A PostgreSQL regular expression, translated for RE2/J, which matches in linear time. */
final class Regex {
  private static final int MAX_PATTERN_LENGTH = 4096;

  /** Bounds the compiled size, which nested counted repetitions multiply. */
  private static final long MAX_EXPANDED_LENGTH = 100_000;

  private static final Map<String, String> CLASSES =
      Map.of(
          "alpha",
          "\\pL",
          "alnum",
          "\\pL\\p{Nd}",
          "upper",
          "\\p{Lu}",
          "lower",
          "\\p{Ll}",
          "word",
          "\\pL\\p{Nd}_");

  private final Pattern pattern;

  /** Accepts the flags c, g and i. */
  Regex(String source, String flags) {
    if (!flags.matches("[cgi]*")) {
      throw TermflowException.createUnsupported(
          "regular expression option string \"" + flags + "\"");
    }
    Translation translation = new Translation(source);
    try {
      String translated = translation.translatePattern();
      pattern =
          Pattern.compile(
              translated,
              Pattern.DOTALL
                  | (translation.isGreedy() ? Pattern.LONGEST_MATCH : 0)
                  | (flags.lastIndexOf('i') > flags.lastIndexOf('c')
                      ? Pattern.CASE_INSENSITIVE
                      : 0));
    } catch (PatternSyntaxException e) {
      throw createSyntaxError(source, e.getDescription());
    }
  }

  boolean matchesText(String text) {
    return pattern.matcher(text).find();
  }

  /** Returns the first match, or its first group if {@code prefersGroup} and there is one. */
  @Nullable String findMatch(String text, boolean prefersGroup) {
    Matcher matcher = pattern.matcher(text);
    return matcher.find()
        ? matcher.group(prefersGroup ? Math.min(1, matcher.groupCount()) : 0)
        : null;
  }

  /** Returns an array of the first match's groups, or of that match if the pattern has none. */
  Value findGroups(String text) {
    Matcher matcher = pattern.matcher(text);
    if (!matcher.find()) {
      return Value.NULL;
    }
    ArrayValue.Builder groups = new ArrayValue.Builder(DataType.TEXT);
    for (int group = Math.min(1, matcher.groupCount()); group <= matcher.groupCount(); group++) {
      groups.addElement(Value.of(matcher.group(group)));
    }
    return groups.build();
  }

  /** Returns an array. An empty match at either end, or after another match, does not split. */
  Value splitText(String text) {
    Matcher matcher = pattern.matcher(text);
    ArrayValue.Builder fields = new ArrayValue.Builder(DataType.TEXT);
    int fieldStart = 0;
    for (int start = 0;
        start <= text.length() && matcher.find(start);
        start = findNextStart(matcher, text)) {
      if (matcher.start() < text.length() && matcher.end() > fieldStart) {
        fields.addElement(Value.of(text.substring(fieldStart, matcher.start())));
        fieldStart = matcher.end();
      }
    }
    fields.addElement(Value.of(text.substring(fieldStart)));
    return fields.build();
  }

  long countMatches(String text) {
    Matcher matcher = pattern.matcher(text);
    long count = 0;
    for (int start = 0;
        start <= text.length() && matcher.find(start);
        start = findNextStart(matcher, text)) {
      count++;
    }
    return count;
  }

  String replaceMatches(String text, String replacement, boolean isGlobal) {
    Matcher matcher = pattern.matcher(text);
    StringBuilder result = new StringBuilder();
    int copiedEnd = 0;
    for (int start = 0;
        start <= text.length() && matcher.find(start);
        start = isGlobal ? findNextStart(matcher, text) : Integer.MAX_VALUE) {
      result.append(text, copiedEnd, matcher.start());
      copiedEnd = matcher.end();
      for (int index = 0; index < replacement.length(); index++) {
        int escape =
            replacement.charAt(index) == '\\' && index + 1 < replacement.length()
                ? "&123456789\\".indexOf(replacement.charAt(index + 1))
                : -1;
        index += escape < 0 ? 0 : 1;
        if (escape < 0 || escape > 9) {
          result.append(replacement.charAt(index));
        } else if (escape <= matcher.groupCount()) {
          result.append(Objects.requireNonNullElse(matcher.group(escape), ""));
        }
        Limits.checkValueLength(result.length());
      }
    }
    return result.append(text, copiedEnd, text.length()).toString();
  }

  /** After an empty match, the search continues one character later. */
  private static int findNextStart(Matcher matcher, String text) {
    int end = matcher.end();
    return matcher.start() < end
        ? end
        : end < text.length() ? text.offsetByCodePoints(end, 1) : end + 1;
  }

  private static TermflowException createSyntaxError(String source, String cause) {
    return new TermflowException(
        SqlState.INVALID_REGULAR_EXPRESSION,
        "invalid regular expression \"" + source + "\": " + cause);
  }

  /** Rewrites what the two dialects spell differently, and refuses what RE2/J cannot match. */
  private static final class Translation {
    private final String source;
    private final StringBuilder output = new StringBuilder();
    private int position;
    private boolean hasNonGreedy;

    Translation(String source) {
      this.source = source;
    }

    boolean isGreedy() {
      return !hasNonGreedy;
    }

    String translatePattern() {
      checkSize(source.length(), MAX_PATTERN_LENGTH);
      if (source.startsWith("(?i)")) {
        output.append("(?i)");
        position = output.length();
      }
      translateGroup(0);
      return output.toString();
    }

    /**
     * Translates up to the closing parenthesis, and returns the length with repetitions expanded.
     */
    private long translateGroup(int depth) {
      checkSize(depth, 100);
      long size = 0;
      long atomSize = 0;
      while (position < source.length()) {
        char character = source.charAt(position++);
        if (character == '{'
            && position < source.length()
            && Character.isDigit(source.charAt(position))) {
          size += atomSize * translateBound();
          checkSize(size, MAX_EXPANDED_LENGTH);
          continue;
        }
        atomSize = 1;
        switch (character) {
          case '\\' -> output.append(translateEscape(false));
          case '[' -> translateBracket();
          case '(' -> {
            if (source.startsWith("?", position) && !source.startsWith("?:", position)) {
              throw TermflowException.createUnsupported(
                  "lookaround or option group in regular expression \"" + source + "\"");
            }
            output.append(character);
            atomSize = translateGroup(depth + 1);
          }
          case '*', '+', '?' -> {
            output.append(character);
            hasNonGreedy |= source.startsWith("?", position);
          }
          default -> output.append(character);
        }
        size += atomSize;
        if (character == ')' && depth > 0) {
          break;
        }
      }
      return size;
    }

    /** Copies {m}, {m,} or {m,n}, and returns its largest count. */
    private int translateBound() {
      int end = source.indexOf('}', position);
      String bound = end < 0 ? "" : source.substring(position, end);
      int count =
          bound.matches("\\d{1,3}(,\\d{0,3})?")
              ? Arrays.stream(bound.split(",")).mapToInt(Integer::parseInt).max().orElseThrow()
              : -1;
      if (count < 0 || count > 255) {
        throw createSyntaxError(source, "invalid repetition count");
      }
      output.append('{').append(bound).append('}');
      position = end + 1;
      hasNonGreedy |= source.startsWith("?", position);
      return count;
    }

    private void translateBracket() {
      int firstMember = source.startsWith("^", position) ? position + 1 : position;
      output.append('[');
      while (position < source.length()) {
        char character = source.charAt(position++);
        if (character == '\\') {
          output.append(translateEscape(true));
        } else if (character == '['
            && (source.startsWith(".", position) || source.startsWith("=", position))) {
          throw TermflowException.createUnsupported(
              "collating element in regular expression \"" + source + "\"");
        } else if (character == '['
            && source.startsWith(":", position)
            && source.indexOf(":]", position + 1) > 0) {
          String name = source.substring(position + 1, source.indexOf(":]", position + 1));
          output.append(CLASSES.getOrDefault(name, "[:" + name + ":]"));
          position += name.length() + 3;
        } else {
          output.append(character);
          if (character == ']' && position > firstMember + 1) {
            return;
          }
        }
      }
    }

    private String translateEscape(boolean isInBracket) {
      if (position == source.length()) {
        throw createSyntaxError(source, "invalid escape sequence");
      }
      char character = source.charAt(position++);
      String escape = "\\" + character;
      String word = CLASSES.get("word");
      return switch (character) {
        case 'd', 'D', 'S', 'A', 'a', 'f', 'n', 'r', 't', 'v' -> escape;
        case 's' -> isInBracket ? "\\s\\v" : "[\\s\\v]";
        case 'w' -> isInBracket ? requireNonNull(word) : "[" + word + "]";
        case 'W' -> isInBracket ? escape : "[^" + word + "]";
        case 'y' -> "\\b";
        case 'Y' -> "\\B";
        case 'Z' -> "\\z";
        case 'b' -> "\\x08";
        case 'B' -> "\\\\";
        default -> {
          if (character == 'u' && position + 4 <= source.length()) {
            position += 4;
            yield "\\x{" + source.substring(position - 4, position) + "}";
          }
          if (character < 128 && Character.isLetterOrDigit(character)) {
            throw TermflowException.createUnsupported(
                "escape " + escape + " in regular expression \"" + source + "\"");
          }
          yield character < 128 ? escape : String.valueOf(character);
        }
      };
    }

    private static void checkSize(long size, long maxSize) {
      if (size > maxSize) {
        throw new TermflowException(
            SqlState.INVALID_REGULAR_EXPRESSION, "regular expression is too complex");
      }
    }
  }
}
