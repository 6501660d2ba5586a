package io.termflow.dataflow.state;

import io.termflow.core.batch.Vector;
import io.termflow.core.codec.BatchCodec;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;

/** Encodes the row ids and columns of checkpoint sections. */
final class ColumnCodec {
  private ColumnCodec() {}

  /** Writes ascending row ids as gaps. */
  static void writeRowIds(ByteWriter output, int[] rows, int count) {
    long[] gaps = new long[count - 1];
    for (int index = 1; index < count; index++) {
      gaps[index - 1] = rows[index] - (long) rows[index - 1];
    }
    output.writeVarLong(rows[0]);
    BatchCodec.writeLongs(output, gaps, count - 1);
  }

  static void readRowIds(ByteReader input, int[] rows, int count) {
    rows[0] = input.readVarInt();
    long[] gaps = BatchCodec.readLongs(input, count - 1);
    for (int index = 1; index < count; index++) {
      rows[index] = rows[index - 1] + (int) gaps[index - 1];
    }
  }

  static void writeColumn(ByteWriter output, Vector vector, int count) {
    BatchCodec.writeVector(output, vector, count);
  }

  static Vector readColumn(ByteReader input, int count) {
    return BatchCodec.readVector(input, count);
  }
}
