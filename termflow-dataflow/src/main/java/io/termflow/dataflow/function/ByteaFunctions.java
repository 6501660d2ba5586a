package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BYTEA;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.TEXT;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.value.Utf8;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Pattern;

/** Functions on bytea. */
final class ByteaFunctions {
  private static final int BASE64_LINE_LENGTH = 76;
  private static final Pattern WHITESPACE = Pattern.compile("[ \t\r\n]");

  private ByteaFunctions() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case "length", "octet_length" ->
          functions
              .define(INTEGER, BYTEA)
              .markInfallible()
              .computeLong(row -> row.getEnd(0) - row.getStart(0));
      case "||" ->
          functions
              .define(BYTEA, BYTEA, BYTEA)
              .computeObject(row -> concatenateBytes(getBytes(row), row.getValue(1).getBytes()));
      case "substring", "substr" -> {
        functions.define(BYTEA, BYTEA, INTEGER).computeObject(ByteaFunctions::sliceBytes);
        functions.define(BYTEA, BYTEA, INTEGER, INTEGER).computeObject(ByteaFunctions::sliceBytes);
      }
      case "get_byte" ->
          functions.define(INTEGER, BYTEA, INTEGER).computeLong(ByteaFunctions::getByte);
      case "md5" ->
          functions
              .define(TEXT, BYTEA)
              .markInfallible()
              .computeObject(row -> HexFormat.of().formatHex(computeDigest("MD5", row)));
      case "sha224", "sha256", "sha384", "sha512" ->
          functions
              .define(BYTEA, BYTEA)
              .markInfallible()
              .computeObject(row -> Value.of(computeDigest(name.replace("sha", "SHA-"), row)));
      case "encode" ->
          functions.define(TEXT, BYTEA, TEXT).computeObject(ByteaFunctions::encodeBytes);
      case "decode" ->
          functions.define(BYTEA, TEXT, TEXT).computeObject(ByteaFunctions::decodeText);
      case Expressions.STRICT_PREFIX + "decode" ->
          functions.define(BYTEA, TEXT, TEXT).computeObject(ByteaFunctions::decodeStrictly);
      case "convert_to" ->
          functions.define(BYTEA, TEXT, TEXT).computeObject(ByteaFunctions::checkUtf8);
      case "convert_from" ->
          functions.define(TEXT, BYTEA, TEXT).computeObject(ByteaFunctions::checkUtf8);
      default -> {}
    }
  }

  private static byte[] getBytes(Arguments row) {
    return row.getValue(0).getBytes();
  }

  private static Value concatenateBytes(byte[] first, byte[] second) {
    return Value.of(
        ByteBuffer.allocate(first.length + second.length).put(first).put(second).array());
  }

  private static Value sliceBytes(Arguments row) {
    byte[] bytes = getBytes(row);
    if (row.getCount() > 2 && row.getLong(2) < 0) {
      throw new TermflowException(
          SqlState.SUBSTRING_ERROR,
          "negative substring length " + row.getLong(2) + " is not allowed");
    }
    int start = Math.clamp(row.getLong(1) - 1, 0, bytes.length);
    long end = row.getCount() > 2 ? row.getLong(1) - 1 + row.getLong(2) : bytes.length;
    return Value.of(Arrays.copyOfRange(bytes, start, Math.clamp(end, start, bytes.length)));
  }

  private static long getByte(Arguments row) {
    int length = row.getEnd(0) - row.getStart(0);
    int index = row.getInt(1);
    if (index < 0 || index >= length) {
      throw new TermflowException(
          SqlState.ARRAY_SUBSCRIPT_ERROR,
          "index " + index + " out of valid range, 0.." + (length - 1));
    }
    return Byte.toUnsignedLong(row.getData(0)[row.getStart(0) + index]);
  }

  private static byte[] computeDigest(String algorithm, Arguments row) {
    try {
      return MessageDigest.getInstance(algorithm).digest(getBytes(row));
    } catch (NoSuchAlgorithmException failure) {
      throw new IllegalStateException(failure);
    }
  }

  /** Returns true for the format hex, and false for base64. */
  private static boolean isHexFormat(String format) {
    return switch (format.toLowerCase(Locale.ROOT)) {
      case "hex" -> true;
      case "base64" -> false;
      case "escape" ->
          throw TermflowException.createUnsupported("the format \"escape\" of encode and decode");
      default ->
          throw new TermflowException(
              SqlState.INVALID_PARAMETER_VALUE, "unrecognized encoding: \"" + format + "\"");
    };
  }

  private static String encodeBytes(Arguments row) {
    byte[] bytes = getBytes(row);
    if (isHexFormat(row.getString(1))) {
      return HexFormat.of().formatHex(bytes);
    }
    boolean endsWithFullLine = bytes.length > 0 && bytes.length % (BASE64_LINE_LENGTH / 4 * 3) == 0;
    return Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'}).encodeToString(bytes)
        + (endsWithFullLine ? "\n" : "");
  }

  private static Value decodeStrictly(Arguments row) {
    if (isHexFormat(row.getString(1))
        && WHITESPACE
            .splitAsStream(row.getString(0))
            .anyMatch(digits -> digits.length() % 2 != 0)) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE, "invalid hex data: a byte needs two adjacent digits");
    }
    return decodeText(row);
  }

  private static Value decodeText(Arguments row) {
    String text = WHITESPACE.matcher(row.getString(0)).replaceAll("");
    boolean isHex = isHexFormat(row.getString(1));
    try {
      if (!isHex && text.length() % 4 != 0) {
        throw new IllegalArgumentException("the padding is missing");
      }
      return Value.of(isHex ? HexFormat.of().parseHex(text) : Base64.getDecoder().decode(text));
    } catch (IllegalArgumentException failure) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid " + row.getString(1) + " data: " + failure.getMessage());
    }
  }

  private static Value checkUtf8(Arguments row) {
    if (!row.getString(1).matches("(?i)utf-?8")) {
      throw TermflowException.createUnsupported(
          "conversion with the encoding \"" + row.getString(1) + "\"");
    }
    Utf8.validate(row.getData(0), row.getStart(0), row.getEnd(0));
    return row.getValue(0);
  }
}
