package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BIGINT;
import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.dataflow.function.Overload.ANY;

import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;

/** The overloads of the text functions. */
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
              .computeObject(row -> TextOperations.joinArguments(row, "", 0));
      case "concat_ws" ->
          functions
              .define(TEXT, TEXT, ANY)
              .markVariadic()
              .markNonStrict()
              .computeObject(
                  row ->
                      row.isNull(0)
                          ? null
                          : TextOperations.joinArguments(row, row.getString(0), 1));
      case "format" -> {
        functions.define(TEXT, TEXT).computeObject(TextOperations::formatArguments);
        functions
            .define(TEXT, TEXT, ANY)
            .markVariadic()
            .markNonStrict()
            .computeObject(row -> row.isNull(0) ? null : TextOperations.formatArguments(row));
      }
      case "length", "char_length", "character_length" ->
          functions
              .define(INTEGER, TEXT)
              .markInfallible()
              .computeLong(row -> TextOperations.countCharacters(row, 0));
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
      case "initcap" -> defineUnary(functions, TextOperations::capitalizeWords);
      case "reverse" ->
          defineUnary(functions, text -> new StringBuilder(text).reverse().toString());
      case "quote_ident" -> defineUnary(functions, Identifiers::quoteIfNeeded);
      case "md5" -> defineUnary(functions, TextOperations::computeMd5);
      case "quote_literal" -> {
        defineUnary(functions, TextOperations::quoteLiteral);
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
                (row, builder) ->
                    TextOperations.appendSlice(row, row.getLong(1) - 1, Long.MAX_VALUE, builder));
        functions
            .define(TEXT, TEXT, INTEGER, INTEGER)
            .appendRows(
                (row, builder) ->
                    TextOperations.appendSlice(
                        row,
                        row.getLong(1) - 1,
                        row.getLong(1) - 1 + TextOperations.checkSubstringLength(row.getLong(2)),
                        builder));
      }
      case "left" ->
          functions
              .define(TEXT, TEXT, INTEGER)
              .markInfallible()
              .appendRows(
                  (row, builder) ->
                      TextOperations.appendSlice(
                          row,
                          0,
                          row.getLong(1)
                              + (row.getLong(1) < 0 ? TextOperations.countCharacters(row, 0) : 0),
                          builder));
      case "right" ->
          functions
              .define(TEXT, TEXT, INTEGER)
              .markInfallible()
              .appendRows(
                  (row, builder) ->
                      TextOperations.appendSlice(
                          row,
                          (row.getLong(1) < 0 ? 0 : TextOperations.countCharacters(row, 0))
                              - row.getLong(1),
                          Long.MAX_VALUE,
                          builder));
      case "overlay" -> {
        functions
            .define(TEXT, TEXT, TEXT, INTEGER)
            .computeObject(
                row -> TextOperations.overlayText(row, TextOperations.countCharacters(row, 1)));
        functions
            .define(TEXT, TEXT, TEXT, INTEGER, INTEGER)
            .computeObject(row -> TextOperations.overlayText(row, row.getLong(3)));
      }
      case "position", "strpos" ->
          functions
              .define(INTEGER, TEXT, TEXT)
              .markInfallible()
              .computeLong(
                  row -> {
                    String text = row.getString(0);
                    int index = TextOperations.findText(text, row.getString(1), 0);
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
            .computeObject(row -> TextOperations.trimText(name, row.getString(0), " "));
        functions
            .define(TEXT, TEXT, TEXT)
            .markInfallible()
            .computeObject(
                row -> TextOperations.trimText(name, row.getString(0), row.getString(1)));
      }
      case "lpad", "rpad" -> {
        functions
            .define(TEXT, TEXT, INTEGER)
            .computeObject(row -> TextOperations.padText(row, " ", name.equals("lpad")));
        functions
            .define(TEXT, TEXT, INTEGER, TEXT)
            .computeObject(
                row -> TextOperations.padText(row, row.getString(2), name.equals("lpad")));
      }
      case "repeat" ->
          functions
              .define(TEXT, TEXT, INTEGER)
              .computeObject(
                  row -> TextOperations.repeatText(row.getString(0), Math.max(0, row.getInt(1))));
      case "replace" ->
          functions
              .define(TEXT, TEXT, TEXT, TEXT)
              .computeObject(
                  row ->
                      TextOperations.replaceText(
                          row.getString(0), row.getString(1), row.getString(2)));
      case "translate" ->
          functions
              .define(TEXT, TEXT, TEXT, TEXT)
              .computeObject(
                  row ->
                      TextOperations.translateText(
                          row.getString(0), row.getString(1), row.getString(2)));
      case "split_part" ->
          functions.define(TEXT, TEXT, TEXT, INTEGER).appendRows(TextOperations::appendPart);
      case "ascii" ->
          functions
              .define(INTEGER, TEXT)
              .markInfallible()
              .computeLong(row -> row.getString(0).codePoints().findFirst().orElse(0));
      case "chr" ->
          functions
              .define(TEXT, INTEGER)
              .computeObject(row -> TextOperations.toCharacter(row.getInt(0)));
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
                      arguments, row -> TextOperations.mapCodePoints(row.getString(0), mapping));
            });
  }
}
