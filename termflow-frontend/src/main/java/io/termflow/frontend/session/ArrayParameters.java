package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.frontend.limits.Limits;
import io.termflow.frontend.system.PostgresTypes;
import io.termflow.sql.binder.ArrayText;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Parses the value of an array parameter. */
final class ArrayParameters {
  private ArrayParameters() {}

  /** Returns the elements; empty for NULL. */
  static Optional<List<Value>> parseArray(
      RawParameter parameter, DataType elementType, ZoneId zone) {
    byte[] bytes = parameter.bytes();
    if (bytes == null) {
      return Optional.empty();
    }
    ValueFormat format = ValueFormat.create(elementType, zone);
    if (parameter.isBinary()) {
      try {
        return Optional.of(parseBinary(ByteBuffer.wrap(bytes), elementType, format));
      } catch (BufferUnderflowException failure) {
        throw createMalformed("the data ends early");
      }
    }
    String text = ValueFormat.create(DataType.TEXT, zone).parseValue(bytes, false).getString();
    List<Value> elements = new ArrayList<>();
    for (String element : ArrayText.parseElements(text)) {
      elements.add(
          element == null
              ? Value.NULL
              : format.parseValue(element.getBytes(StandardCharsets.UTF_8), false));
      checkElementCount(elements.size());
    }
    return Optional.of(elements);
  }

  private static List<Value> parseBinary(
      ByteBuffer input, DataType elementType, ValueFormat format) {
    int dimensionCount = input.getInt();
    input.getInt(); // Whether an element is NULL.
    int elementOid = input.getInt();
    if (dimensionCount > 1) {
      throw TermflowException.createUnsupported("a multidimensional array");
    }
    if (elementOid != PostgresTypes.getOid(elementType)
        && !(elementOid == PostgresTypes.OID_OID && elementType.equals(DataType.INTEGER))) {
      throw createMalformed(
          "the elements have the type OID "
              + elementOid
              + " instead of "
              + PostgresTypes.getOid(elementType));
    }
    int elementCount = 0;
    if (dimensionCount == 1) {
      elementCount = input.getInt();
      input.getInt(); // The lower bound.
    }
    checkElementCount(elementCount);
    List<Value> elements = new ArrayList<>();
    while (elements.size() < elementCount) {
      int length = input.getInt();
      if (length < -1 || length > input.remaining()) {
        throw createMalformed("element " + (elements.size() + 1) + " has the length " + length);
      }
      byte[] element = new byte[Math.max(0, length)];
      input.get(element);
      elements.add(length < 0 ? Value.NULL : format.parseValue(element, true));
    }
    if (dimensionCount < 0 || elementCount < 0 || input.hasRemaining()) {
      throw createMalformed("the dimensions do not match the data");
    }
    return elements;
  }

  private static void checkElementCount(int elementCount) {
    if (elementCount > Limits.MAX_ARRAY_ELEMENTS) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "array parameter exceeds the limit of " + Limits.MAX_ARRAY_ELEMENTS + " elements");
    }
  }

  private static TermflowException createMalformed(String cause) {
    return new TermflowException(
        SqlState.INVALID_BINARY_REPRESENTATION, "malformed binary array parameter: " + cause);
  }
}
