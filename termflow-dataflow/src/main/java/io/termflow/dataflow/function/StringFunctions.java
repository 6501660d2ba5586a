package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BIGINT;
import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.dataflow.function.Overload.ANY;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.value.Limits;
import io.termflow.dataflow.value.Utf8;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/** Text functions. Positions and lengths count code points. */
final class StringFunctions {
  private StringFunctions() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case "||" -> {
        functions
            .define(TEXT, TEXT, TEXT)
            .computeObject(row -> row.getString(0) + row.getString(1));
        Function<List<Expression>, Expression> castToText =
            operands ->
                new Call(
                    name,
                    operands.stream()
                        .map(operand -> Expressions.createCast(operand, DataType.TEXT))
                        .toList(),
                    DataType.TEXT);
        functions.define(TEXT, TEXT, ANY).expandTo(castToText);
        functions.define(TEXT, ANY, TEXT).expandTo(castToText);
      }
      case "concat" ->
          functions
              .define(TEXT, ANY)
              .markVariadic()
              .markNonStrict()
              .computeObject(row -> joinArguments(row, "", 0));
      case "concat_ws" ->
          functions
              .define(TEXT, TEXT, ANY)
              .markVariadic()
              .markNonStrict()
              .computeObject(row -> row.isNull(0) ? null : joinArguments(row, row.getString(0), 1));
      case "format" -> {
        functions.define(TEXT, TEXT).computeObject(StringFunctions::formatArguments);
        functions
            .define(TEXT, TEXT, ANY)
            .markVariadic()
            .markNonStrict()
            .computeObject(row -> row.isNull(0) ? null : formatArguments(row));
      }
      case "length", "char_length", "character_length" ->
          functions
              .define(INTEGER, TEXT)
              .markInfallible()
              .computeLong(row -> countCharacters(row, 0));
      case "octet_length" ->
          functions
              .define(INTEGER, TEXT)
              .markInfallible()
              .computeLong(row -> row.getEnd(0) - row.getStart(0));
      case "bit_length" ->
          functions
              .define(INTEGER, TEXT)
              .markInfallible()
              .computeLong(row -> 8L * (row.getEnd(0) - row.getStart(0)));
      case "lower" -> defineCaseMapping(functions, 'A', Character::toLowerCase);
      case "upper" -> defineCaseMapping(functions, 'a', Character::toUpperCase);
      case "initcap" -> defineUnary(functions, StringFunctions::capitalizeWords);
      case "reverse" ->
          defineUnary(functions, text -> new StringBuilder(text).reverse().toString());
      case "quote_ident" -> defineUnary(functions, Identifiers::quoteIfNeeded);
      case "md5" -> defineUnary(functions, StringFunctions::computeMd5);
      case "quote_literal" -> {
        defineUnary(functions, StringFunctions::quoteLiteral);
        functions
            .define(TEXT, ANY)
            .expandTo(
                operands ->
                    Expressions.createCall(
                        name,
                        DataType.TEXT,
                        Expressions.createCast(operands.getFirst(), DataType.TEXT)));
      }
      case "substring", "substr" -> {
        functions
            .define(TEXT, TEXT, INTEGER)
            .markInfallible()
            .appendRows(
                (row, builder) -> appendSlice(row, row.getLong(1) - 1, Long.MAX_VALUE, builder));
        functions
            .define(TEXT, TEXT, INTEGER, INTEGER)
            .appendRows(
                (row, builder) ->
                    appendSlice(
                        row,
                        row.getLong(1) - 1,
                        row.getLong(1) - 1 + checkSubstringLength(row.getLong(2)),
                        builder));
      }
      case "left" ->
          functions
              .define(TEXT, TEXT, INTEGER)
              .markInfallible()
              .appendRows(
                  (row, builder) ->
                      appendSlice(
                          row,
                          0,
                          row.getLong(1) + (row.getLong(1) < 0 ? countCharacters(row, 0) : 0),
                          builder));
      case "right" ->
          functions
              .define(TEXT, TEXT, INTEGER)
              .markInfallible()
              .appendRows(
                  (row, builder) ->
                      appendSlice(
                          row,
                          (row.getLong(1) < 0 ? 0 : countCharacters(row, 0)) - row.getLong(1),
                          Long.MAX_VALUE,
                          builder));
      case "overlay" -> {
        functions
            .define(TEXT, TEXT, TEXT, INTEGER)
            .computeObject(row -> overlayText(row, countCharacters(row, 1)));
        functions
            .define(TEXT, TEXT, TEXT, INTEGER, INTEGER)
            .computeObject(row -> overlayText(row, row.getLong(3)));
      }
      case "position", "strpos" ->
          functions
              .define(INTEGER, TEXT, TEXT)
              .markInfallible()
              .computeLong(
                  row -> {
                    String text = row.getString(0);
                    int index = text.indexOf(row.getString(1));
                    return index < 0 ? 0 : text.codePointCount(0, index) + 1;
                  });
      case "starts_with", "^@" ->
          functions
              .define(BOOLEAN, TEXT, TEXT)
              .markInfallible()
              .computeBoolean(row -> row.getString(0).startsWith(row.getString(1)));
      case "btrim", "ltrim", "rtrim" -> {
        functions
            .define(TEXT, TEXT)
            .markInfallible()
            .computeObject(row -> trimText(name, row.getString(0), " "));
        functions
            .define(TEXT, TEXT, TEXT)
            .markInfallible()
            .computeObject(row -> trimText(name, row.getString(0), row.getString(1)));
      }
      case "lpad", "rpad" -> {
        functions
            .define(TEXT, TEXT, INTEGER)
            .computeObject(row -> padText(row, " ", name.equals("lpad")));
        functions
            .define(TEXT, TEXT, INTEGER, TEXT)
            .computeObject(row -> padText(row, row.getString(2), name.equals("lpad")));
      }
      case "repeat" ->
          functions
              .define(TEXT, TEXT, INTEGER)
              .computeObject(row -> repeatText(row.getString(0), Math.max(0, row.getInt(1))));
      case "replace" ->
          functions
              .define(TEXT, TEXT, TEXT, TEXT)
              .computeObject(
                  row -> replaceText(row.getString(0), row.getString(1), row.getString(2)));
      case "translate" ->
          functions
              .define(TEXT, TEXT, TEXT, TEXT)
              .computeObject(
                  row -> translateText(row.getString(0), row.getString(1), row.getString(2)));
      case "split_part" ->
          functions.define(TEXT, TEXT, TEXT, INTEGER).appendRows(StringFunctions::appendPart);
      case "ascii" ->
          functions
              .define(INTEGER, TEXT)
              .markInfallible()
              .computeLong(row -> row.getString(0).codePoints().findFirst().orElse(0));
      case "chr" ->
          functions.define(TEXT, INTEGER).computeObject(row -> toCharacter(row.getInt(0)));
      case "to_hex" -> {
        functions
            .define(TEXT, INTEGER)
            .markInfallible()
            .computeObject(row -> Integer.toHexString(row.getInt(0)));
        functions
            .define(TEXT, BIGINT)
            .markInfallible()
            .computeObject(row -> Long.toHexString(row.getLong(0)));
      }
      default -> {}
    }
  }

  /** Maps each code point by itself, as the C.UTF-8 locale does. */
  static String toLowerCase(String text) {
    return mapCodePoints(text, Character::toLowerCase);
  }

  private static void defineUnary(Functions functions, UnaryOperator<String> function) {
    functions
        .define(TEXT, TEXT)
        .markInfallible()
        .computeObject(row -> function.apply(row.getString(0)));
  }

  private static void defineCaseMapping(
      Functions functions, char firstLetter, IntUnaryOperator mapping) {
    functions
        .define(TEXT, TEXT)
        .markInfallible()
        .computeVector(
            arguments -> {
              Vector ascii = TextKernels.flipAsciiCase(arguments, firstLetter);
              return ascii != null
                  ? ascii
                  : RowKernels.computeObjects(
                      arguments, row -> mapCodePoints(row.getString(0), mapping));
            });
  }

  /** Drops the code points that {@code mapping} maps to -1. */
  private static String mapCodePoints(String text, IntUnaryOperator mapping) {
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

  private static String capitalizeWords(String text) {
    boolean[] isInWord = {false};
    return mapCodePoints(
        text,
        codePoint -> {
          int mapped =
              isInWord[0] ? Character.toLowerCase(codePoint) : Character.toUpperCase(codePoint);
          isInWord[0] = Character.isLetterOrDigit(codePoint);
          return mapped;
        });
  }

  private static int countCharacters(Arguments row, int index) {
    return Utf8.countCodePoints(row.getData(index), row.getStart(index), row.getEnd(index));
  }

  /** Appends the code points {@code [from, to)} of the first argument that exist. */
  private static void appendSlice(Arguments row, long from, long to, VectorBuilder builder) {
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

  private static long checkSubstringLength(long length) {
    if (length < 0) {
      throw new TermflowException(
          SqlState.SUBSTRING_ERROR, "negative substring length not allowed: " + length);
    }
    return length;
  }

  private static String overlayText(Arguments row, long length) {
    String text = row.getString(0);
    long start = checkSubstringLength(row.getLong(2) - 1);
    return text.substring(0, findIndex(text, start))
        + row.getString(1)
        + text.substring(
            findIndex(text, LongKernels.checkWidth(start + 1 + length, DataType.INTEGER) - 1));
  }

  private static String trimText(String name, String text, String characters) {
    int start = 0;
    int end = text.length();
    while (!name.equals("rtrim")
        && start < end
        && characters.indexOf(text.codePointAt(start)) >= 0) {
      start = text.offsetByCodePoints(start, 1);
    }
    while (!name.equals("ltrim")
        && start < end
        && characters.indexOf(text.codePointBefore(end)) >= 0) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(start, end);
  }

  private static String repeatText(String text, int count) {
    Limits.checkValueLength((long) text.length() * count);
    return text.repeat(count);
  }

  private static String padText(Arguments row, String fill, boolean isLeft) {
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
    for (int end = text.indexOf(delimiter);
        end >= 0 && !delimiter.isEmpty();
        end = text.indexOf(delimiter, start)) {
      parts.add(text.substring(start, end));
      start = end + delimiter.length();
    }
    parts.add(text.substring(start));
    return parts;
  }

  private static String replaceText(String text, String target, String replacement) {
    List<String> parts = splitText(text, target);
    Limits.checkValueLength((parts.size() - 1L) * replacement.length());
    return String.join(replacement, parts);
  }

  private static String translateText(String text, String from, String to) {
    return mapCodePoints(
        text,
        codePoint -> {
          int index = from.indexOf(codePoint);
          if (index < 0) {
            return codePoint;
          }
          int targetIndex = findIndex(to, from.codePointCount(0, index));
          return targetIndex < to.length() ? to.codePointAt(targetIndex) : -1;
        });
  }

  private static void appendPart(Arguments row, VectorBuilder output) {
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

  private static String toCharacter(int codePoint) {
    if (codePoint <= 0
        || codePoint > Character.MAX_CODE_POINT
        || Character.getType(codePoint) == Character.SURROGATE) {
      throw new TermflowException(
          codePoint < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested character not valid for encoding: " + codePoint);
    }
    return Character.toString(codePoint);
  }

  private static String computeMd5(String text) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(Utf8.encode(text)));
    } catch (NoSuchAlgorithmException e) {
      throw TermflowException.from(e);
    }
  }

  private static String quoteLiteral(String text) {
    return (text.contains("\\") ? "E'" : "'") + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  private static String joinArguments(Arguments row, String separator, int firstIndex) {
    StringJoiner result = new StringJoiner(separator);
    for (int index = firstIndex; index < row.getCount(); index++) {
      if (!row.isNull(index)) {
        Limits.checkValueLength(result.add(row.formatArgument(index)).length());
      }
    }
    return result.toString();
  }

  /** Implements format() with the specifiers %s, %L and %%. */
  private static String formatArguments(Arguments row) {
    String template = row.getString(0);
    StringBuilder result = new StringBuilder();
    int argument = 0;
    for (int index = 0; index < template.length(); index++) {
      if (template.charAt(index) != '%' || template.startsWith("%", ++index)) {
        result.append(template.charAt(index));
      } else if (!template.startsWith("s", index) && !template.startsWith("L", index)) {
        throw TermflowException.createUnsupported(
            "format() specifier \"" + template.substring(index - 1) + "\"");
      } else if (++argument == row.getCount()) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE, "too few arguments for format()");
      } else if (template.charAt(index) == 's') {
        result.append(row.isNull(argument) ? "" : row.formatArgument(argument));
      } else {
        result.append(row.isNull(argument) ? "NULL" : quoteLiteral(row.formatArgument(argument)));
      }
      Limits.checkValueLength(result.length());
    }
    return result.toString();
  }
}
