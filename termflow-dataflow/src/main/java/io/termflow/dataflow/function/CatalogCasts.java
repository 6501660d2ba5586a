package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BIGINT;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.TEXT;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.value.Utf8;
import java.util.regex.Pattern;

/** Restricts text and bigint values to the ranges of the catalog types name, "char" and oid. */
final class CatalogCasts {
  private static final int MAX_NAME_BYTES = 63;
  private static final long MAX_OID = 0xFFFF_FFFFL;
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-7]{3}");

  private CatalogCasts() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case Expressions.CAST_TO_NAME ->
          functions.define(TEXT, TEXT).markInfallible().computeObject(CatalogCasts::truncateName);
      case Expressions.CAST_TO_CHAR -> {
        functions
            .define(TEXT, TEXT)
            .markInfallible()
            .computeObject(row -> formatByte(parseByte(row)));
        functions
            .define(TEXT, INTEGER)
            .computeObject(
                row -> formatByte((byte) checkRange(row, Byte.MIN_VALUE, Byte.MAX_VALUE, "char")));
      }
      case Expressions.CAST_TO_OID ->
          functions
              .define(BIGINT, BIGINT, BIGINT)
              .computeLong(row -> checkRange(row, row.getLong(1), MAX_OID, "oid") & MAX_OID);
      default -> {}
    }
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

  private static long checkRange(Arguments row, long minValue, long maxValue, String typeName) {
    long value = row.getLong(0);
    if (value < minValue || value > maxValue) {
      throw new TermflowException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value " + value + " is out of range for type \"" + typeName + "\"");
    }
    return value;
  }
}
