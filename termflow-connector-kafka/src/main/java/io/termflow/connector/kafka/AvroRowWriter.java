package io.termflow.connector.kafka;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.DateTimes;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.Relation;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.Encoder;

/** Writes rows as Avro records, in which every field and array element can be null. */
final class AvroRowWriter {
  static final String NAMESPACE = "io.termflow";

  private final List<Relation.ColumnDefinition> columns;
  private final List<ValueFormat> formats;
  private ByteWriter scratch = new ByteWriter(64);

  AvroRowWriter(List<Relation.ColumnDefinition> columns) {
    this.columns = columns;
    formats =
        columns.stream()
            .map(Relation.ColumnDefinition::type)
            .map(
                type ->
                    ValueFormat.create(
                        type.kind().isArray() ? type.getElementType() : type, ZoneOffset.UTC))
            .toList();
  }

  static void checkNames(List<Relation.ColumnDefinition> columns) {
    for (Relation.ColumnDefinition column : columns) {
      if (!column.name().matches("[A-Za-z_]\\w*")) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "column \""
                + column.name()
                + "\" is not a valid name of an Avro field; rename it with letters, digits and \"_\"");
      }
    }
  }

  Schema createSchema(String name) {
    return Schema.createRecord(
        name,
        null,
        NAMESPACE,
        false,
        columns.stream()
            .map(column -> createNullableField(column.name(), mapType(column.type())))
            .toList());
  }

  static Schema.Field createNullableField(String name, Schema schema) {
    return new Schema.Field(name, allowNull(schema), null, JsonProperties.NULL_VALUE);
  }

  private static Schema allowNull(Schema schema) {
    return Schema.createUnion(Schema.create(Schema.Type.NULL), schema);
  }

  private static Schema mapType(DataType type) {
    if (type.kind().isArray()) {
      return Schema.createArray(allowNull(mapType(type.getElementType())));
    }
    return switch (type.kind()) {
      case BOOLEAN -> Schema.create(Schema.Type.BOOLEAN);
      case SMALLINT, INTEGER -> Schema.create(Schema.Type.INT);
      case BIGINT -> Schema.create(Schema.Type.LONG);
      case REAL -> Schema.create(Schema.Type.FLOAT);
      case DOUBLE -> Schema.create(Schema.Type.DOUBLE);
      case BYTEA -> Schema.create(Schema.Type.BYTES);
      case DATE -> LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
      case TIME -> LogicalTypes.timeMicros().addToSchema(Schema.create(Schema.Type.LONG));
      case TIMESTAMP ->
          LogicalTypes.localTimestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
      case TIMESTAMPTZ ->
          LogicalTypes.timestampMicros().addToSchema(Schema.create(Schema.Type.LONG));
      case UUID -> LogicalTypes.uuid().addToSchema(Schema.create(Schema.Type.STRING));
      default ->
          isDecimal(type)
              ? LogicalTypes.decimal(type.precision(), type.scale())
                  .addToSchema(Schema.create(Schema.Type.BYTES))
              : Schema.create(Schema.Type.STRING);
    };
  }

  /** Avro's decimal needs a fixed scale within its precision. */
  private static boolean isDecimal(DataType type) {
    return type.kind() == TypeKind.NUMERIC
        && type.precision() > 0
        && type.scale() >= 0
        && type.scale() <= type.precision();
  }

  void writeRow(Batch batch, int row, Encoder output) throws IOException {
    for (int column = 0; column < columns.size(); column++) {
      writeValue(
          columns.get(column).type(), formats.get(column), batch.getColumn(column), row, output);
    }
  }

  private void writeValue(DataType type, ValueFormat format, Vector vector, int row, Encoder output)
      throws IOException {
    output.writeIndex(vector.isNull(row) ? 0 : 1);
    if (vector.isNull(row)) {
      return;
    } else if (type.kind().isArray()) {
      writeArray(type.getElementType(), format, ArrayValue.fromValue(vector.getValue(row)), output);
      return;
    } else if (isDecimal(type)) {
      output.writeBytes(
          Numerics.fromValue(vector.getValue(row), type)
              .setScale(type.scale())
              .unscaledValue()
              .toByteArray());
      return;
    }
    long word = vector instanceof LongVector longs ? longs.values()[row] : 0;
    switch (type.kind()) {
      case BOOLEAN -> output.writeBoolean(word != 0);
      case SMALLINT, INTEGER -> output.writeInt((int) word);
      case BIGINT, TIME -> output.writeLong(word);
      case REAL -> output.writeFloat((float) Double.longBitsToDouble(word));
      case DOUBLE -> output.writeDouble(Double.longBitsToDouble(word));
      case DATE ->
          output.writeInt(
              !DateTimes.isInfiniteDay(word)
                  ? (int) word
                  : word < 0 ? Integer.MIN_VALUE : Integer.MAX_VALUE);
      case TIMESTAMP, TIMESTAMPTZ ->
          output.writeLong(
              !DateTimes.isInfinite(word) ? word : word < 0 ? Long.MIN_VALUE : Long.MAX_VALUE);
      case BYTEA -> output.writeBytes(vector.getValue(row).getBytes());
      default -> {
        format.formatText(vector, row, scratch);
        output.writeBytes(scratch.getBuffer(), 0, scratch.getLength());
        scratch = scratch.reuseIfSmall();
      }
    }
  }

  private void writeArray(
      DataType elementType, ValueFormat format, ArrayValue array, Encoder output)
      throws IOException {
    VectorBuilder builder = VectorBuilder.create(elementType, array.size());
    array.forEach(builder::appendValue);
    Vector elements = builder.build();
    output.writeArrayStart();
    output.setItemCount(array.size());
    for (int index = 0; index < array.size(); index++) {
      output.startItem();
      writeValue(elementType, format, elements, index, output);
    }
    output.writeArrayEnd();
  }
}
