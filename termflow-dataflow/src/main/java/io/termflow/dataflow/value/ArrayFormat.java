package io.termflow.dataflow.value;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.util.Map;

/** The formats of one-dimensional arrays whose lower bound is 1. */
final class ArrayFormat extends ValueFormat {
  /** Elements of the types oid and name are read as integer and text. */
  private static final Map<Integer, TypeKind> ALIAS_OIDS =
      Map.of(26, TypeKind.INTEGER, 19, TypeKind.TEXT);

  /** Has the precision and scale that parsing applies. */
  private final ValueFormat inputFormat;

  private final ValueFormat outputFormat;

  ArrayFormat(DataType type, ZoneId zone, boolean isStrict) {
    super(type);
    inputFormat =
        create(
            new DataType(type.kind().getElementKind(), type.precision(), type.scale()),
            zone,
            isStrict);
    outputFormat = create(type.getElementType(), zone);
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    Utf8.validate(source, start, end);
    ArrayValue.Builder array = new ArrayValue.Builder(inputFormat.type);
    ArrayText.parseElements(
        Utf8.decode(source, start, end),
        ArrayText.getDelimiter(type.kind()),
        text ->
            array.addElement(
                text == null ? Value.NULL : inputFormat.parseValue(Utf8.encode(text), false)));
    builder.appendValue(array.build());
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    ByteBuffer input = ByteBuffer.wrap(source, start, end - start);
    ArrayValue.Builder array = new ArrayValue.Builder(inputFormat.type);
    try {
      for (int index = 0, count = readHeader(input); index < count; index++) {
        int length = input.getInt();
        if (length < -1 || length > input.remaining()) {
          throw createMalformed("element " + (index + 1) + " has the length " + length);
        }
        byte[] element = new byte[Math.max(0, length)];
        input.get(element);
        array.addElement(length < 0 ? Value.NULL : inputFormat.parseValue(element, true));
      }
    } catch (BufferUnderflowException _) {
      throw createMalformed("the data ends early");
    }
    if (input.hasRemaining()) {
      throw createMalformed(input.remaining() + " bytes follow the last element");
    }
    builder.appendValue(array.build());
  }

  /** Returns the element count. */
  private int readHeader(ByteBuffer input) {
    int dimensionCount = input.getInt();
    input.getInt(); // Whether an element is NULL.
    int elementOid = input.getInt();
    TypeKind kind = inputFormat.type.kind();
    if (dimensionCount > 1) {
      throw TermflowException.createUnsupported("a multidimensional array");
    }
    if (elementOid != kind.getOid() && ALIAS_OIDS.get(elementOid) != kind) {
      throw createMalformed(
          "the elements have the type OID " + elementOid + " instead of " + kind.getOid());
    }
    int count = dimensionCount == 1 ? input.getInt() : dimensionCount;
    if (count < 0) {
      throw createMalformed("a dimension is negative");
    }
    if (dimensionCount == 1 && input.getInt() != 1 && count > 0) {
      throw ArrayText.createLowerBoundError();
    }
    return count;
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    ArrayValue array = ArrayValue.fromValue(vector.getValue(row));
    output.writeByte('{');
    for (int index = 0; index < array.size(); index++) {
      if (index > 0) {
        output.writeByte(ArrayText.getDelimiter(type.kind()));
      }
      Value element = array.get(index);
      Utf8.write(
          element.isNull() ? "NULL" : ArrayText.quoteElement(outputFormat.formatValue(element)),
          output);
    }
    output.writeByte('}');
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    ArrayValue array = ArrayValue.fromValue(vector.getValue(row));
    writeInt(array.isEmpty() ? 0 : 1, output);
    writeInt(array.contains(Value.NULL) ? 1 : 0, output);
    writeInt(outputFormat.type.kind().getOid(), output);
    if (!array.isEmpty()) {
      writeInt(array.size(), output);
      writeInt(1, output);
    }
    Vector elements = array.toVector(outputFormat.type);
    ByteWriter element = new ByteWriter(32);
    for (int index = 0; index < array.size(); index++) {
      if (elements.isNull(index)) {
        writeInt(-1, output);
      } else {
        element.truncate(0);
        outputFormat.formatBinary(elements, index, element);
        writeInt(element.getLength(), output);
        output.writeRaw(element.getBuffer(), 0, element.getLength());
      }
    }
  }

  private static void writeInt(int value, ByteWriter output) {
    BigEndian.writeInteger(value, Integer.BYTES, output);
  }

  private static TermflowException createMalformed(String cause) {
    return new TermflowException(
        SqlState.INVALID_BINARY_REPRESENTATION, "malformed binary array: " + cause);
  }
}
