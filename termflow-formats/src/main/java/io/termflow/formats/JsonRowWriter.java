package io.termflow.formats;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.spatial.ShapeText;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.Utf8;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.Relation;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Function;

/** Writes rows as JSON objects, with the values of PostgreSQL's {@code to_json} in UTC. */
public final class JsonRowWriter {
  private interface ValueWriter {
    void writeValue(Vector vector, int row, ByteWriter output);
  }

  private static final byte[] NULL = Utf8.encode("null");
  private static final byte[] TRUE = Utf8.encode("true");
  private static final byte[] FALSE = Utf8.encode("false");
  private static final byte[] HEX_DIGITS = Utf8.encode("0123456789abcdef");

  /** By column, what precedes its value. */
  private final byte[][] prefixes;

  private final ValueWriter[] writers;
  private final boolean[] omitsNull;
  private final Function<byte[], String> geometryFormatter;
  private ByteWriter scratch = new ByteWriter(64);

  /**
   * With {@code isKey}, rows that differ have different texts: a json column that is NULL is
   * omitted, and the coordinates of a geometry are not rounded.
   */
  public JsonRowWriter(List<Relation.ColumnDefinition> columns, boolean isKey) {
    geometryFormatter = isKey ? ShapeText::formatExactJson : ShapeText::formatJson;
    omitsNull = new boolean[columns.size()];
    prefixes = new byte[columns.size()][];
    writers = new ValueWriter[columns.size()];
    for (int index = 0; index < columns.size(); index++) {
      ByteWriter prefix = new ByteWriter(32);
      byte[] name = Utf8.encode(columns.get(index).name());

      writeString(name, 0, name.length, prefix);
      prefix.writeByte(':');
      prefixes[index] = prefix.toByteArray();
      omitsNull[index] = isKey && isJson(columns.get(index).type().kind());
      writers[index] = createWriter(columns.get(index).type());
    }
  }

  public void writeRow(Batch batch, int row, ByteWriter output) {
    output.writeByte('{');
    int firstPosition = output.getLength();
    for (int column = 0; column < writers.length; column++) {
      if (omitsNull[column] && batch.getColumn(column).isNull(row)) {
        continue;
      }
      if (output.getLength() > firstPosition) {
        output.writeByte(',');
      }
      writeAll(prefixes[column], output);
      writeNullable(writers[column], batch.getColumn(column), row, output);
    }
    output.writeByte('}');
    scratch = scratch.reuseIfSmall();
  }

  /** Writes an object with the members {@code weight} and {@code row}. */
  public void writeChange(Batch batch, int row, ByteWriter output) {
    writeAll(Utf8.encode("{\"weight\":" + batch.getWeight(row) + ",\"row\":"), output);
    writeRow(batch, row, output);
    output.writeByte('}');
  }

  /** Returns whether {@code kind} has a value that is written like NULL. */
  public static boolean isJson(TypeKind kind) {
    return kind == TypeKind.JSON || kind == TypeKind.JSONB;
  }

  private ValueWriter createWriter(DataType type) {
    if (type.kind().isArray()) {
      return createArrayWriter(type.getElementType());
    }
    ValueFormat format = ValueFormat.create(type, ZoneOffset.UTC);
    return switch (type.kind()) {
      case BOOLEAN ->
          (vector, row, output) ->
              writeAll(((LongVector) vector).values()[row] != 0 ? TRUE : FALSE, output);
      case SMALLINT, INTEGER, BIGINT, NUMERIC, JSON, JSONB -> format::formatText;
      case REAL, DOUBLE ->
          (vector, row, output) -> {
            if (Double.isFinite(Double.longBitsToDouble(((LongVector) vector).values()[row]))) {
              format.formatText(vector, row, output);
            } else {
              writeQuoted(format, vector, row, output);
            }
          };
      case GEOMETRY ->
          (vector, row, output) ->
              writeAll(
                  Utf8.encode(geometryFormatter.apply(vector.getValue(row).getBytes())), output);
      case TIMESTAMP, TIMESTAMPTZ ->
          (vector, row, output) -> writeTimestamp(format, vector, row, output);
      default -> (vector, row, output) -> writeQuoted(format, vector, row, output);
    };
  }

  private ValueWriter createArrayWriter(DataType elementType) {
    ValueWriter elementWriter = createWriter(elementType);
    return (vector, row, output) -> {
      ArrayValue array = ArrayValue.fromValue(vector.getValue(row));
      VectorBuilder builder = VectorBuilder.create(elementType, array.size());
      array.forEach(builder::appendValue);
      Vector elements = builder.build();
      output.writeByte('[');
      for (int index = 0; index < array.size(); index++) {
        if (index > 0) {
          output.writeByte(',');
        }
        writeNullable(elementWriter, elements, index, output);
      }
      output.writeByte(']');
    };
  }

  private static void writeNullable(ValueWriter writer, Vector vector, int row, ByteWriter output) {
    if (vector.isNull(row)) {
      writeAll(NULL, output);
    } else {
      writer.writeValue(vector, row, output);
    }
  }

  private void writeQuoted(ValueFormat format, Vector vector, int row, ByteWriter output) {
    scratch.truncate(0);
    format.formatText(vector, row, scratch);
    writeString(scratch.getBuffer(), 0, scratch.getLength(), output);
  }

  /** Turns the text format into ISO 8601: a T between date and time, and minutes in the offset. */
  private void writeTimestamp(ValueFormat format, Vector vector, int row, ByteWriter output) {
    scratch.truncate(0);
    format.formatText(vector, row, scratch);
    byte[] text = scratch.getBuffer();
    boolean hasSeparator = false;
    output.writeByte('"');
    for (int index = 0; index < scratch.getLength(); index++) {
      output.writeByte(text[index] == ' ' && !hasSeparator ? 'T' : text[index]);
      hasSeparator |= text[index] == ' ';
      if (index >= 2 && text[index - 2] == '+') {
        output.writeByte(':');
        output.writeByte('0');
        output.writeByte('0');
      }
    }
    output.writeByte('"');
  }

  private static void writeString(byte[] source, int start, int end, ByteWriter output) {
    output.writeByte('"');
    int plainStart = start;
    for (int index = start; index < end; index++) {
      byte symbol = source[index];
      if (symbol == '"' || symbol == '\\' || (symbol >= 0 && symbol < ' ')) {
        output.writeRaw(source, plainStart, index - plainStart);
        plainStart = index + 1;
        writeEscape(symbol, output);
      }
    }
    output.writeRaw(source, plainStart, end - plainStart);
    output.writeByte('"');
  }

  private static void writeEscape(byte symbol, ByteWriter output) {
    int shortIndex = "\"\\\b\f\n\r\t".indexOf(symbol);
    output.writeByte('\\');
    if (shortIndex >= 0) {
      output.writeByte("\"\\bfnrt".charAt(shortIndex));
    } else {
      writeAll(
          new byte[] {'u', '0', '0', HEX_DIGITS[symbol >> 4], HEX_DIGITS[symbol & 15]}, output);
    }
  }

  private static void writeAll(byte[] bytes, ByteWriter output) {
    output.writeRaw(bytes, 0, bytes.length);
  }
}
