package io.termflow.peer.connector;

import io.termflow.peer.events.Column;
import io.termflow.peer.events.EventFile;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.table.data.ArrayData;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.MapData;
import org.apache.flink.table.data.RawValueData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.types.RowKind;
import org.apache.flink.types.variant.Variant;

/** A movable view of one row of an {@link EventFile}, which reads a field only when it is used. */
final class EventRow implements RowData {
  private static final Map<EventFile, StringData[]> DICTIONARIES = new ConcurrentHashMap<>();

  private final EventFile file;
  private final int[] fieldOffsets;
  private final boolean[] isNarrow;
  private final StringData[] dictionary;
  private long rowOffset;

  EventRow(EventFile file) {
    this.file = file;
    List<Column> columns = file.getColumns();
    fieldOffsets = columns.stream().mapToInt(Column::offset).toArray();
    isNarrow = new boolean[columns.size()];
    for (int field = 0; field < isNarrow.length; field++) {
      Column.Kind kind = columns.get(field).kind();
      isNarrow[field] = kind == Column.Kind.INTEGER || kind == Column.Kind.DICTIONARY_CODE;
    }
    dictionary =
        DICTIONARIES.computeIfAbsent(
            file,
            _ ->
                file.getDictionary().stream()
                    .map(text -> StringData.fromBytes(text.getBytes(StandardCharsets.UTF_8)))
                    .toArray(StringData[]::new));
  }

  void setRowOffset(long offset) {
    rowOffset = offset;
  }

  @Override
  public int getArity() {
    return fieldOffsets.length;
  }

  @Override
  public RowKind getRowKind() {
    return RowKind.INSERT;
  }

  @Override
  public void setRowKind(RowKind kind) {
    if (kind != RowKind.INSERT) {
      throw new UnsupportedOperationException("an event row cannot have kind " + kind);
    }
  }

  @Override
  public boolean isNullAt(int field) {
    return isNarrow[field] ? getInt(field) == Integer.MIN_VALUE : getLong(field) == Long.MIN_VALUE;
  }

  @Override
  public short getShort(int field) {
    return (short) getInt(field);
  }

  @Override
  public int getInt(int field) {
    return file.getInt(rowOffset + fieldOffsets[field]);
  }

  @Override
  public long getLong(int field) {
    return file.getLong(rowOffset + fieldOffsets[field]);
  }

  @Override
  public double getDouble(int field) {
    return Double.longBitsToDouble(getLong(field));
  }

  @Override
  public StringData getString(int field) {
    return dictionary[getInt(field)];
  }

  @Override
  public DecimalData getDecimal(int field, int precision, int scale) {
    return DecimalData.fromUnscaledLong(getLong(field), precision, scale);
  }

  @Override
  public TimestampData getTimestamp(int field, int precision) {
    return TimestampData.fromEpochMillis(getLong(field));
  }

  @Override
  public boolean getBoolean(int field) {
    throw createTypeError(field);
  }

  @Override
  public byte getByte(int field) {
    throw createTypeError(field);
  }

  @Override
  public float getFloat(int field) {
    throw createTypeError(field);
  }

  @Override
  public <T> RawValueData<T> getRawValue(int field) {
    throw createTypeError(field);
  }

  @Override
  public byte[] getBinary(int field) {
    throw createTypeError(field);
  }

  @Override
  public ArrayData getArray(int field) {
    throw createTypeError(field);
  }

  @Override
  public MapData getMap(int field) {
    throw createTypeError(field);
  }

  @Override
  public RowData getRow(int field, int fieldCount) {
    throw createTypeError(field);
  }

  @Override
  public Variant getVariant(int field) {
    throw createTypeError(field);
  }

  private RuntimeException createTypeError(int field) {
    return new UnsupportedOperationException(
        "field " + field + " has type " + file.getColumns().get(field).flinkType());
  }
}
