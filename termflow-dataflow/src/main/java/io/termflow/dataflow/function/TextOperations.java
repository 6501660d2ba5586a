package io.termflow.dataflow.function;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.budget.CancellationScope;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.regex.CharacterClasses;
import io.termflow.dataflow.value.Limits;
import io.termflow.dataflow.value.Utf8;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntUnaryOperator;

/**
 * The per-row implementations of {@link StringFunctions}. Positions and lengths count code points.
 */
final class TextOperations {
  /** A search for a longer argument checks whether its statement was canceled. */
  static final int MAX_UNCHECKED_LENGTH = 64;

  private TextOperations() {}

  /** Maps each code point by itself, as the C.UTF-8 locale does. */
  static String toLowerCase(String text) {
    return mapCodePoints(text, Character::toLowerCase);
  }

  /** Drops the code points that {@code mapping} maps to -1. */
  static String mapCodePoints(String text, IntUnaryOperator mapping) {
    StringBuilder result = new StringBuilder(text.length());
    for (int index = 0;
        index < text.length();
        index += Character.charCount(text.codePointAt(index))) {
      int mapped = mapping.applyAsInt(text.codePointAt(index));
      if (mapped >= 0) {
        result.appendCodePoint(mapped);
      }
    }
    return result.toString();
  }

  static String capitalizeWords(String text) {
    boolean[] isInWord = {false};
    return mapCodePoints(
        text,
        codePoint -> {
          int mapped =
              isInWord[0] ? Character.toLowerCase(codePoint) : Character.toUpperCase(codePoint);
          isInWord[0] = CharacterClasses.isAlphanumeric(codePoint);
          return mapped;
        });
  }

  static int countCharacters(Arguments row, int index) {
    return Utf8.countCodePoints(row.getData(index), row.getStart(index), row.getEnd(index));
  }

  /** Appends the code points {@code [from, to)} of the first argument that exist. */
  static void appendSlice(Arguments row, long from, long to, VectorBuilder builder) {
    int start = Utf8.skipCodePoints(row.getData(0), row.getStart(0), row.getEnd(0), from);
    ((BytesVectorBuilder) builder)
        .appendBytes(
            row.getData(0),
            start,
            Utf8.skipCodePoints(row.getData(0), start, row.getEnd(0), to - Math.max(0, from)));
  }

  /** Returns the index of the code point {@code count}, or the nearest end of {@code text}. */
  private static int findIndex(String text, long count) {
    return text.offsetByCodePoints(0, Math.clamp(count, 0, text.codePointCount(0, text.length())));
  }

  static long checkSubstringLength(long length) {
    if (length < 0) {
      throw new TermflowException(
          SqlState.SUBSTRING_ERROR, "negative substring length not allowed: " + length);
    }
    return length;
  }

  static String overlayText(Arguments row, long length) {
    String text = row.getString(0);
    long start = checkSubstringLength(row.getLong(2) - 1);
    return text.substring(0, findIndex(text, start))
        + row.getString(1)
        + text.substring(
            findIndex(text, LongKernels.checkWidth(start + 1 + length, DataType.INTEGER) - 1));
  }

  /**
   * Like {@link String#indexOf(String, int)}, whose time can be the product of the lengths, but
   * cancelable.
   */
  static int findText(String text, String part, int start) {
    if (part.length() <= MAX_UNCHECKED_LENGTH) {
      return text.indexOf(part, start);
    }
    int index = -1;
    for (int from = start;
        index < 0 && from <= text.length() - part.length();
        from += MAX_UNCHECKED_LENGTH) {
      CancellationScope.checkCurrent();
      index =
          text.indexOf(
              part, from, Math.min(text.length(), from + MAX_UNCHECKED_LENGTH + part.length()));
    }
    return index;
  }

  /** Callers search {@code characters} once for each code point of a text. */
  private static int findCodePoint(String characters, int codePoint) {
    if (characters.length() > MAX_UNCHECKED_LENGTH) {
      CancellationScope.checkCurrent();
    }
    return characters.indexOf(codePoint);
  }

  static String trimText(String name, String text, String characters) {
    int start = 0;
    int end = text.length();
    while (!name.equals("rtrim")
        && start < end
        && findCodePoint(characters, text.codePointAt(start)) >= 0) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (!name.equals("ltrim")
        && start < end
        && findCodePoint(characters, text.codePointBefore(end)) >= 0) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  static String repeatText(String text, int count) {
    Limits.checkValueLength((long) text.length() * count);
    return text.repeat(count);
  }

  static String padText(Arguments row, String fill, boolean isLeft) {
    String text = row.getString(0);
    long missingCount = row.getLong(1) - countCharacters(row, 0);
    if (missingCount <= 0 || fill.isEmpty()) {
      return text.substring(0, findIndex(text, row.getLong(1)));
    }
    String repeated =
        repeatText(fill, Math.ceilDiv((int) missingCount, fill.codePointCount(0, fill.length())));
    String padding = repeated.substring(0, findIndex(repeated, missingCount));
    return isLeft ? padding + text : text + padding;
  }

  private static List<String> splitText(String text, String delimiter) {
    List<String> parts = new ArrayList<>();
    int start = 0;
    for (int end = findText(text, delimiter, 0);
        end >= 0 && !delimiter.isEmpty();
        end = findText(text, delimiter, start)) {
      parts.add(text.substring(start, end));
      start = end + delimiter.length();
    }
    parts.add(text.substring(start));
    return parts;
  }

  static String replaceText(String text, String target, String replacement) {
    List<String> parts = splitText(text, target);
    Limits.checkValueLength((parts.size() - 1L) * replacement.length());
    return String.join(replacement, parts);
  }

  static String translateText(String text, String from, String to) {
    return mapCodePoints(
        text,
        codePoint -> {
          int index = findCodePoint(from, codePoint);
          if (index < 0) {
            return codePoint;
          }
          int targetIndex = findIndex(to, from.codePointCount(0, index));
          return targetIndex < to.length() ? to.codePointAt(targetIndex) : -1;
        });
  }

  static void appendPart(Arguments row, VectorBuilder output) {
    if (row.getInt(2) > 0 && row.getEnd(1) > row.getStart(1)) {
      TextKernels.appendPart(row, (BytesVectorBuilder) output);
    } else {
      output.appendValue(Value.of(findPart(row.getString(0), row.getString(1), row.getInt(2))));
    }
  }

  private static String findPart(String text, String delimiter, int position) {
    if (position == 0) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    List<String> parts = splitText(text, delimiter);
    int index = position > 0 ? position - 1 : parts.size() + position;
    return index >= 0 && index < parts.size() ? parts.get(index) : "";
  }

  static String toCharacter(int codePoint) {
    if (codePoint <= 0
        || codePoint > Character.MAX_CODE_POINT
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw new TermflowException(
          codePoint < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested character not valid for encoding: " + codePoint);
    }
    return Character.toString(codePoint);
  }

  static String computeMd5(String text) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(Utf8.encode(text)));
    } catch (NoSuchAlgorithmException e) {
      throw TermflowException.from(e);
    }
  }

  static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  static String joinArguments(Arguments row, String separator, int firstIndex) {
    StringJoiner result = new StringJoiner(separator);
    for (int index = firstIndex; index < row.getCount(); index++) {
      if (!row.isNull(index)) {
        Limits.checkValueLength(result.add(row.formatArgument(index)).length());
      }
    }
    return result.toString();
  }

  /** Implements format() with the specifiers %s, %I, %L and %%. */
  static String formatArguments(Arguments row) {
    String template = row.getString(0);
    StringBuilder result = new StringBuilder();
    int argument = 0;
    for (int index = 0; index < template.length(); index++) {
      if (template.charAt(index) != '%' || template.startsWith("%", ++index)) {
        result.append(template.charAt(index));
      } else if (index == template.length() || "sIL".indexOf(template.charAt(index)) < 0) {
        throw TermflowException.createUnsupported(
            "format() specifier \"" + template.substring(index - 1) + "\"");
      } else if (++argument == row.getCount()) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE, "too few arguments for format()");
      } else if (template.charAt(index) == 's') {
        result.append(row.isNull(argument) ? "" : row.formatArgument(argument));
      } else if (template.charAt(index) == 'I') {
        if (row.isNull(argument)) {
          throw new TermflowException(
              SqlState.NULL_VALUE_NOT_ALLOWED, "format() cannot use NULL as an identifier for %I");
        }
        result.append(Identifiers.quoteIfNeeded(row.formatArgument(argument)));
      } else {
        result.append(row.isNull(argument) ? "NULL" : quoteLiteral(row.formatArgument(argument)));
      }
      Limits.checkValueLength(result.length());
    }
    return result.toString();
  }
}
