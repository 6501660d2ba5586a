package io.termflow.log.index;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.LongVectorBuilder;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.plan.Expression;
import io.termflow.log.state.LogCommand.KeyColumn;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Converts the rows of one definition of a table to and from packed rows. A packed row has the
 * {@link PackedValues} of the key columns, and then those of the others. One that was stored before
 * columns were added ends early. It is thread-safe.
 */
public final class RowCodec {
  /** What a packed row needs in a collection, beyond its length. */
  private static final int ROW_OVERHEAD_BYTES = 56;

  private static final long MAX_BATCH_BYTES = 2 << 20;

  private final Relation.Table table;

  /** The index in the table of each packed value. */
  private final int[] packedColumns;

  private final boolean[] isLong;

  /** A packed row of the values for rows that end early; empty if no column was added. */
  private final byte[] missingValues;

  public RowCodec(Relation.Table table) {
    this.table = table;
    packedColumns = listPackedColumns(KeyColumn.listColumns(table), table.columns().size());
    isLong = new boolean[packedColumns.length];
    for (int index = 0; index < isLong.length; index++) {
      isLong[index] = table.columns().get(packedColumns[index]).type().isLong();
    }
    Value[] missing =
        table.listMissingValues().stream().map(Expression.Literal::value).toArray(Value[]::new);
    missingValues = packValues(missing, missing.length);
  }

  public static long estimateBytes(byte[] row) {
    return ROW_OVERHEAD_BYTES + row.length;
  }

  /** Divides {@code rows} into parts that each make a batch of ordinary size. */
  public static List<List<byte[]>> splitRows(List<byte[]> rows) {
    List<List<byte[]>> parts = new ArrayList<>();
    int start = 0;
    long byteCount = 0;
    for (int end = 1; end <= rows.size(); end++) {
      byteCount += estimateBytes(rows.get(end - 1));
      if (end == rows.size()
          || end - start == Batch.TARGET_ROW_COUNT
          || byteCount >= MAX_BATCH_BYTES) {
        parts.add(rows.subList(start, end));
        start = end;
        byteCount = 0;
      }
    }
    return parts;
  }

  public Relation.Table getTable() {
    return table;
  }

  public byte[] packRow(Value[] row) {
    return packValues(row, packedColumns.length);
  }

  /** Ignores the columns of {@code probe} outside the key. */
  public byte[] packKey(Value[] probe) {
    return packValues(probe, table.primaryKey().size());
  }

  /** {@code scratch} is overwritten. */
  public byte[] packRow(Batch batch, int row, ByteWriter scratch) {
    return packRow(packedColumns, batch, row, scratch);
  }

  /** Appends the columns that were added after {@code row} was stored. */
  public byte[] extendRow(byte[] row) {
    if (missingValues.length == 0) {
      return row;
    }
    int start = 0;
    for (int position = 0; position < row.length && start < missingValues.length; ) {
      position = PackedValues.skipValue(row, position);
      start = PackedValues.skipValue(missingValues, start);
    }
    if (start == missingValues.length) {
      return row;
    }
    byte[] extended = Arrays.copyOf(row, row.length + missingValues.length - start);
    System.arraycopy(missingValues, start, extended, row.length, missingValues.length - start);
    return extended;
  }

  public Value[] unpackRow(byte[] stored) {
    byte[] row = extendRow(stored);
    Value[] values = new Value[packedColumns.length];
    int position = 0;
    for (int index = 0; index < values.length; index++) {
      int length = PackedValues.readLength(row, position);
      int start = position + PackedValues.countHeaderBytes(length);
      position = start + Math.max(0, length);
      values[packedColumns[index]] =
          length < 0
              ? Value.NULL
              : isLong[index]
                  ? Value.of(PackedValues.readLong(row, start, length))
                  : Value.of(Arrays.copyOfRange(row, start, position));
    }
    return values;
  }

  /** Returns {@code stored} as a batch in which every row has {@code weight}. */
  public Batch unpackRows(List<byte[]> stored, long weight) {
    byte[][] rows = new byte[stored.size()][];
    Arrays.setAll(rows, row -> extendRow(stored.get(row)));
    int[] positions = new int[rows.length];
    Vector[] columns = new Vector[packedColumns.length];
    for (int index = 0; index < columns.length; index++) {
      columns[packedColumns[index]] =
          isLong[index] ? unpackLongs(rows, positions) : unpackBytes(rows, positions);
    }
    long[] weights = null;
    if (weight != 1) {
      weights = new long[rows.length];
      Arrays.fill(weights, weight);
    }
    return new Batch(rows.length, Arrays.asList(columns), weights);
  }

  static int[] listPackedColumns(List<KeyColumn> key, int columnCount) {
    return IntStream.concat(
            key.stream().mapToInt(KeyColumn::column), IntStream.range(0, columnCount))
        .distinct()
        .toArray();
  }

  static byte[] packRow(int[] packedColumns, Batch batch, int row, ByteWriter scratch) {
    scratch.truncate(0);
    for (int column : packedColumns) {
      Vector vector = batch.getColumn(column);
      if (vector.isNull(row)) {
        PackedValues.writeNull(scratch);
      } else if (vector instanceof LongVector longs) {
        PackedValues.writeLong(scratch, longs.values()[row]);
      } else {
        BytesVector bytes = (BytesVector) vector;
        PackedValues.writeBytes(
            scratch, bytes.dictionary().data(), bytes.getStart(row), bytes.getEnd(row));
      }
    }
    return scratch.toByteArray();
  }

  private byte[] packValues(Value[] row, int valueCount) {
    var output = new ByteWriter(64);
    for (int index = 0; index < valueCount; index++) {
      switch (row[packedColumns[index]]) {
        case Value.NullValue _ -> PackedValues.writeNull(output);
        case Value.LongValue(long value) -> PackedValues.writeLong(output, value);
        case Value.BytesValue(byte[] value) ->
            PackedValues.writeBytes(output, value, 0, value.length);
      }
    }
    return output.toByteArray();
  }

  /** Reads the value at {@code positions} of each row, and advances those. */
  private static Vector unpackLongs(byte[][] rows, int[] positions) {
    var builder = new LongVectorBuilder(rows.length);
    for (int row = 0; row < rows.length; row++) {
      int length = rows[row][positions[row]++] - 1;
      if (length < 0) {
        builder.appendNull();
      } else {
        builder.appendLong(PackedValues.readLong(rows[row], positions[row], length));
        positions[row] += length;
      }
    }
    return builder.build();
  }

  private static Vector unpackBytes(byte[][] rows, int[] positions) {
    var builder = new BytesVectorBuilder(rows.length);
    for (int row = 0; row < rows.length; row++) {
      int length = PackedValues.readLength(rows[row], positions[row]);
      positions[row] += PackedValues.countHeaderBytes(length);
      if (length < 0) {
        builder.appendNull();
      } else {
        builder.appendBytes(rows[row], positions[row], positions[row] + length);
        positions[row] += length;
      }
    }
    return builder.build();
  }
}
