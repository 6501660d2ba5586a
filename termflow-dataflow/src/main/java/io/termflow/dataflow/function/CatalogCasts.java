package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BIGINT;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.TEXT;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.Utf8;
import java.util.regex.Pattern;

/** Converts to and from the catalog types name and "char", which are text, and oid, a bigint. */
final class CatalogCasts {
  private static final int MAX_NAME_BYTES = 63;
  private static final long MAX_OID = 0xFFFFFFFFL;
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-7]{3}");

  private CatalogCasts() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case Expressions.CAST_TO_NAME ->
          defineCast(name, functions, TEXT, TEXT, false).computeObject(CatalogCasts::truncateName);
      case Expressions.CAST_TO_CHAR ->
          defineCast(name, functions, TEXT, TEXT, false)
              .computeObject(row -> formatByte(parseByte(row)));
      case Expressions.CHECK_ASCII_CHAR ->
          defineCast(name, functions, TEXT, TEXT, true).computeObject(CatalogCasts::checkAscii);
      case Expressions.INTEGER_TO_CHAR ->
          defineCast(name, functions, TEXT, INTEGER, true)
              .computeObject(
                  row ->
                      formatByte(
                          (byte) checkRange(row, Byte.MIN_VALUE, Byte.MAX_VALUE, "\"char\"")));
      case Expressions.CHAR_TO_INTEGER ->
          defineCast(name, functions, INTEGER, TEXT, false).computeLong(CatalogCasts::parseByte);
      case Expressions.CAST_TO_OID ->
          defineCast(name, functions, BIGINT, BIGINT, true)
              .computeLong(row -> checkRange(row, Integer.MIN_VALUE, MAX_OID, "oid") & MAX_OID);
      case Expressions.BIGINT_TO_OID ->
          defineCast(name, functions, BIGINT, BIGINT, true)
              .computeLong(row -> checkRange(row, 0, MAX_OID, "oid"));
      case Expressions.OID_TO_INTEGER ->
          defineCast(name, functions, INTEGER, BIGINT, false)
              .computeLong(row -> (int) row.getLong(0));
      default -> {}
    }
  }

  /** Defines the overload for arrays, and returns the one for their elements. */
  private static Overload defineCast(
      String name, Functions functions, TypeKind result, TypeKind source, boolean canFail) {
    Expression elementCast =
        Expressions.createCall(
            name, DataType.of(result), new Expression.Column(0, DataType.of(source)));
    functions
        .define(result.getArrayKind(), source.getArrayKind())
        .computeVector(arguments -> ArrayFunctions.mapElements(arguments, elementCast));
    return functions.define(result, source).markInfallibleIf(_ -> !canFail);
  }

  private static long checkRange(Arguments row, long minValue, long maxValue, String typeName) {
    long value = row.getLong(0);
    if (value < minValue || value > maxValue) {
      throw new TermflowException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value " + value + " is out of range for type " + typeName);
    }
    return value;
  }

  private static String checkAscii(Arguments row) {
    if (parseByte(row) < 0) {
      throw TermflowException.createUnsupported(
          "the non-ASCII \"char\" " + row.getString(0) + " outside a cast to another type");
    }
    return row.getString(0);
  }

  private static String truncateName(Arguments row) {
    byte[] data = row.getData(0);
    int end = Math.min(row.getEnd(0), row.getStart(0) + MAX_NAME_BYTES);
    // A continuation byte is not a character boundary.
    while (end < row.getEnd(0) && (data[end] & 0xC0) == 0x80) {
      end--;
    }
    return Utf8.decode(data, row.getStart(0), end);
  }

  private static byte parseByte(Arguments row) {
    String text = row.getString(0);
    if (OCTAL_ESCAPE.matcher(text).matches()) {
      return (byte) Integer.parseInt(text.substring(1), 8);
    }
    return text.isEmpty() ? 0 : row.getData(0)[row.getStart(0)];
  }

  private static String formatByte(byte value) {
    if (value < 0) {
      return "\\" + Integer.toOctalString(Byte.toUnsignedInt(value));
    }
    return value == 0 ? "" : Character.toString(value);
  }
}
