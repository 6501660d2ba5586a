package io.termflow.core.codec;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The one encoding of batches, for the log, the network and checkpoints. An array of integers is
 * stored as its minimum and a difference per row, in the fewest whole bytes (0 to 8) that fit.
 */
public final class BatchCodec {
  static final int HAS_NULLS = 1;
  static final int IS_BYTES = 2;

  private BatchCodec() {}

  public static void writeBatch(ByteWriter output, Batch batch) {
    output.writeVarLong(batch.rowCount());
    output.writeVarLong(batch.columns().size());
    long[] weights = batch.weights();
    output.writeByte(weights == null ? 0 : 1);
    if (weights != null) {
      writeLongs(output, weights, batch.rowCount());
    }
    for (Vector column : batch.columns()) {
      writeVector(output, column, batch.rowCount());
    }
  }

  public static Batch readBatch(ByteReader input) {
    int rowCount = input.readVarInt();
    int columnCount = input.readVarInt();
    long[] weights = input.readByte() == 0 ? null : readLongs(input, rowCount);
    List<Vector> columns = new ArrayList<>();
    for (int column = 0; column < columnCount; column++) {
      columns.add(readVector(input, rowCount));
    }
    return new Batch(rowCount, columns, weights);
  }

  public static void writeVector(ByteWriter output, Vector vector, int rowCount) {
    boolean[] nulls = vector.nulls();
    output.writeByte(
        (nulls == null ? 0 : HAS_NULLS) | (vector instanceof BytesVector ? IS_BYTES : 0));
    if (nulls != null) {
      writeNulls(output, nulls, rowCount);
    }
    switch (vector) {
      case LongVector longs -> writeLongs(output, longs.values(), rowCount);
      case BytesVector bytes -> writeDictionaryAndCodes(output, bytes, rowCount);
    }
  }

  public static Vector readVector(ByteReader input, int rowCount) {
    int flags = input.readByte();
    boolean[] nulls = (flags & HAS_NULLS) == 0 ? null : readNulls(input, rowCount);
    if ((flags & IS_BYTES) == 0) {
      return new LongVector(readLongs(input, rowCount), nulls);
    }
    BytesDictionary dictionary = readDictionary(input);
    long[] wideCodes = readLongs(input, rowCount);
    int[] codes = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      codes[row] = (int) wideCodes[row];
    }
    return new BytesVector(codes, dictionary, nulls);
  }

  static BytesDictionary readDictionary(ByteReader input) {
    int entryCount = input.readVarInt();
    long[] lengths = readLongs(input, entryCount);
    int[] offsets = new int[entryCount + 1];
    for (int code = 0; code < entryCount; code++) {
      offsets[code + 1] = offsets[code] + (int) lengths[code];
    }
    int dataStart = input.skipBytes(offsets[entryCount]);
    byte[] data = Arrays.copyOfRange(input.getBuffer(), dataStart, input.getPosition());
    return new BytesDictionary(data, offsets, entryCount);
  }

  public static void writeLongs(ByteWriter output, long[] values, int count) {
    long minimum = count == 0 ? 0 : values[0];
    long maximum = minimum;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    int width = (Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) + 7) / 8;
    output.writeVarLong(minimum);
    output.writeByte(width);
    if (width == 0) {
      return;
    }
    // Each store writes 8 bytes, and the next store overwrites the excess.
    int position = output.reserveBytes(count * width + Long.BYTES);
    byte[] buffer = output.getBuffer();
    for (int index = 0; index < count; index++, position += width) {
      ByteWriter.LONGS.set(buffer, position, values[index] - minimum);
    }
    output.truncate(position);
  }

  public static long[] readLongs(ByteReader input, int count) {
    long minimum = input.readVarLong();
    int width = input.readByte();
    int position = input.skipBytes((long) count * width);
    long[] values = new long[count];
    unpackLongs(input.getBuffer(), position, width, minimum, values, count);
    return values;
  }

  /**
   * Decodes {@code count} differences of {@code width} bytes from {@code buffer[start..)} into
   * {@code values}.
   */
  static void unpackLongs(
      byte[] buffer, int start, int width, long minimum, long[] values, int count) {
    if (width == 0) {
      Arrays.fill(values, 0, count, minimum);
      return;
    }
    int position = start;
    long mask = -1L >>> (Long.SIZE - 8 * width);
    int wordCount = Math.min(count, (buffer.length - position - Long.BYTES + width) / width);
    int index = 0;
    for (; index < wordCount; index++, position += width) {
      values[index] = minimum + ((long) ByteWriter.LONGS.get(buffer, position) & mask);
    }
    for (; index < count; index++) {
      long difference = 0;
      for (int shift = 0; shift < 8 * width; shift += 8) {
        difference |= (buffer[position++] & 0xFFL) << shift;
      }
      values[index] = minimum + difference;
    }
  }

  /** Writes only the dictionary entries that the rows reference. */
  private static void writeDictionaryAndCodes(ByteWriter output, BytesVector vector, int rowCount) {
    BytesDictionary dictionary = vector.dictionary();
    int[] newCodesPlusOne = new int[dictionary.entryCount()];
    int[] usedCodes = new int[Math.min(rowCount, dictionary.entryCount())];
    long[] lengths = new long[usedCodes.length];
    long[] codes = new long[rowCount];
    int usedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int code = vector.codes()[row];
      if (newCodesPlusOne[code] == 0) {
        usedCodes[usedCount] = code;
        lengths[usedCount] = (long) dictionary.getEnd(code) - dictionary.getStart(code);
        newCodesPlusOne[code] = ++usedCount;
      }
      codes[row] = newCodesPlusOne[code] - 1L;
    }
    output.writeVarLong(usedCount);
    writeLongs(output, lengths, usedCount);
    for (int index = 0; index < usedCount; index++) {
      output.writeRaw(
          dictionary.data(), dictionary.getStart(usedCodes[index]), (int) lengths[index]);
    }
    writeLongs(output, codes, rowCount);
  }

  private static void writeNulls(ByteWriter output, boolean[] nulls, int rowCount) {
    for (int start = 0; start < rowCount; start += 8) {
      int bits = 0;
      for (int row = start; row < Math.min(rowCount, start + 8); row++) {
        bits |= (nulls[row] ? 1 : 0) << (row - start);
      }
      output.writeByte(bits);
    }
  }

  private static boolean[] readNulls(ByteReader input, int rowCount) {
    int position = input.skipBytes((rowCount + 7) / 8);
    byte[] buffer = input.getBuffer();
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = (buffer[position + (row >>> 3)] >> (row & 7) & 1) != 0;
    }
    return nulls;
  }
}
