package io.termflow.dataflow.value;

import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * A one-dimensional array with the lower bound 1, in {@code data} from {@code start} on.
 *
 * <p>The bytes are the elements' order, their count, the end of each element (complemented for
 * NULL), and the elements' physical values in {@link DataType#getElementType}. They are stored on
 * disk. Indexes count from 0.
 */
public final class ArrayValue extends AbstractList<Value> {
  /** The first byte is an index in this list. */
  private static final List<ValueOrder> ORDERS =
      List.of(
          ValueOrder.INTEGER,
          ValueOrder.FLOAT,
          ValueOrder.BYTES,
          ValueOrder.PADDED,
          ValueOrder.NUMERIC,
          ValueOrder.INTERVAL,
          ValueOrder.JSONB);

  private static final int HEADER_LENGTH = 1 + Integer.BYTES;

  private final byte[] data;
  private final int start;

  public ArrayValue(byte[] data, int start) {
    this.data = data;
    this.start = start;
  }

  public static ArrayValue fromValue(Value value) {
    return new ArrayValue(value.getBytes(), 0);
  }

  public static Value toValue(List<Value> elements, DataType arrayType) {
    Builder builder = new Builder(arrayType.getElementType());
    elements.forEach(builder::addElement);
    return builder.build();
  }

  /** Converts a value of {@code type} to the representation that an array stores. */
  public static Value toElement(Value value, DataType type) {
    return type.kind() == TypeKind.NUMERIC && value instanceof Value.LongValue
        ? Numerics.toValue(Numerics.fromValue(value, type), DataType.NUMERIC)
        : value;
  }

  @Override
  public int size() {
    return BigEndian.getInt(data, start + 1);
  }

  @Override
  public Value get(int index) {
    int end = getEnd(Objects.checkIndex(index, size()));
    if (end < 0) {
      return Value.NULL;
    }
    int base = start + HEADER_LENGTH + size() * Integer.BYTES;
    if (getOrder() == ValueOrder.INTEGER || getOrder() == ValueOrder.FLOAT) {
      return Value.of(BigEndian.getLong(data, base + end - Long.BYTES));
    }
    int previousEnd = index == 0 ? 0 : getEnd(index - 1);
    return Value.of(
        Arrays.copyOfRange(data, base + Math.max(previousEnd, ~previousEnd), base + end));
  }

  public Vector toVector(DataType elementType) {
    VectorBuilder builder = VectorBuilder.create(elementType, size());
    forEach(builder::appendValue);
    return builder.build();
  }

  /** Compares two elements. NULL equals NULL, and follows every other value. */
  public int compareElements(Value left, Value right) {
    return left.isNull() || right.isNull()
        ? Boolean.compare(left.isNull(), right.isNull())
        : getOrder().compareValues(left, right);
  }

  int compareArrays(ArrayValue other) {
    for (int index = 0; index < Math.min(size(), other.size()); index++) {
      int sign = compareElements(get(index), other.get(index));
      if (sign != 0) {
        return sign;
      }
    }
    return Integer.compare(size(), other.size());
  }

  private ValueOrder getOrder() {
    return ORDERS.get(data[start]);
  }

  private int getEnd(int index) {
    return BigEndian.getInt(data, start + HEADER_LENGTH + index * Integer.BYTES);
  }

  /** Encodes an array, and fails as soon as it exceeds {@link Limits#MAX_VALUE_LENGTH}. */
  public static final class Builder {
    private final DataType valueType;
    private final ByteWriter ends = new ByteWriter(32);
    private final ByteWriter values = new ByteWriter(64);

    /** {@code valueType} is the type of the added values. */
    public Builder(DataType valueType) {
      this.valueType = valueType;
    }

    public void addElement(Value value) {
      switch (toElement(value, valueType)) {
        case Value.LongValue(long word) -> BigEndian.writeInteger(word, Long.BYTES, values);
        case Value.BytesValue(byte[] bytes) -> values.writeRaw(bytes, 0, bytes.length);
        case Value.NullValue _ -> {}
      }
      BigEndian.writeInteger(
          value.isNull() ? ~values.getLength() : values.getLength(), Integer.BYTES, ends);
      Limits.checkValueLength(getLength());
    }

    public Value build() {
      return Value.of(
          ByteBuffer.allocate(getLength())
              .put((byte) ORDERS.indexOf(ValueOrder.of(valueType.getElementType())))
              .putInt(ends.getLength() / Integer.BYTES)
              .put(ends.getBuffer(), 0, ends.getLength())
              .put(values.getBuffer(), 0, values.getLength())
              .array());
    }

    private int getLength() {
      return HEADER_LENGTH + ends.getLength() + values.getLength();
    }
  }
}
