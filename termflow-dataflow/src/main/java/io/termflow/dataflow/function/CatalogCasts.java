package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.TEXT;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.value.Utf8;
import java.util.regex.Pattern;

/** Restricts text to the ranges of the catalog types name and "char". */
final class CatalogCasts {
  private static final int MAX_NAME_BYTES = 63;
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\[0-7]{3}");

  private CatalogCasts() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case Expressions.CAST_TO_NAME ->
          functions.define(TEXT, TEXT).markInfallible().computeObject(CatalogCasts::truncateName);
      case Expressions.CAST_TO_CHAR ->
          functions
              .define(TEXT, TEXT)
              .markInfallible()
              .computeObject(row -> formatByte(parseByte(row)));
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
}
