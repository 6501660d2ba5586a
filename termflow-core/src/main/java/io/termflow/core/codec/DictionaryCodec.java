package io.termflow.core.codec;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.ShortBytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link BatchCodec} for byte strings: the entries' lengths, their bytes, and a code
 * per row.
 */
final class DictionaryCodec {
  /** Memory limits count encoded bytes, so this bounds what decoding adds to them. */
  private static final int MAX_PREFIX_LENGTH = 16;

  private DictionaryCodec() {}

  static BytesDictionary readDictionary(ByteReader input, int flags) {
    int prefixLength = (flags & BatchCodec.HAS_PREFIX) == 0 ? 0 : input.readVarInt();
    int prefixStart = input.skipBytes(prefixLength);
    int entryCount = input.readVarInt();
    long[] lengths = BatchCodec.readLongs(input, entryCount);
    int[] offsets = new int[entryCount + 1];
    for (int code = 0; code < entryCount; code++) {
      offsets[code + 1] = offsets[code] + prefixLength + (int) lengths[code];
    }
    int position = input.skipBytes(offsets[entryCount] - (long) prefixLength * entryCount);
    byte[] source = input.getBuffer();
    if (prefixLength == 0) {
      return new BytesDictionary(
          Arrays.copyOfRange(source, position, input.getPosition()), offsets, entryCount);
    }
    byte[] data = new byte[offsets[entryCount]];
    for (int code = 0; code < entryCount; code++) {
      ShortBytes.copyBytes(source, prefixStart, data, offsets[code], prefixLength);
      ShortBytes.copyBytes(
          source, position, data, offsets[code] + prefixLength, (int) lengths[code]);
      position += (int) lengths[code];
    }
    return new BytesDictionary(data, offsets, entryCount);
  }

  static NumberedText readFormat(ByteReader input) {
    int digitCount = input.readByte();
    int prefixLength = input.readVarInt();
    return new NumberedText(
        input.getBuffer(), input.skipBytes(prefixLength), prefixLength, digitCount);
  }

  static BytesVector readNumbers(ByteReader input, int rowCount, boolean @Nullable [] nulls) {
    return readFormat(input).createVector(BatchCodec.readInts(input, rowCount), rowCount, nulls);
  }

  static void writeFormat(ByteWriter output, NumberedText format) {
    output.writeByte(format.getDigitCount());
    output.writeVarLong(format.getPrefixLength());
    output.writeRaw(format.getPrefix(), 0, format.getPrefixLength());
  }

  static void writeNumbers(
      ByteWriter output, NumberedText format, BytesVector vector, int rowCount) {
    writeFormat(output, format);
    long[] numbers = new long[rowCount];
    format.parseValues(vector, rowCount, numbers, 0);
    BatchCodec.writeLongs(output, numbers, rowCount);
  }

  /** Writes only the dictionary entries that the rows reference. */
  static void writeDictionaryAndCodes(ByteWriter output, BytesVector vector, int rowCount) {
    BytesDictionary dictionary = vector.dictionary();
    if (usesAllEntriesInOrder(vector, rowCount)) {
      writeWholeDictionaryAndCodes(output, vector, rowCount, 0);
      return;
    }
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
    BatchCodec.writeLongs(output, lengths, usedCount);
    for (int index = 0; index < usedCount; index++) {
      output.writeRaw(
          dictionary.data(), dictionary.getStart(usedCodes[index]), (int) lengths[index]);
    }
    BatchCodec.writeLongs(output, codes, rowCount);
  }

  /** Returns whether the codes first occur in ascending order, as in a newly built vector. */
  static boolean usesAllEntriesInOrder(BytesVector vector, int rowCount) {
    if (vector.dictionary().entryCount() > rowCount) {
      return false;
    }
    int[] codes = vector.codes();
    int maxCode = -1;
    int gaps = 0;
    for (int row = 0; row < rowCount; row++) {
      gaps |= maxCode + 1 - codes[row];
      maxCode = Math.max(maxCode, codes[row]);
    }
    return gaps >= 0 && maxCode + 1 == vector.dictionary().entryCount();
  }

  static int findPrefixLength(BytesDictionary dictionary) {
    byte[] data = dictionary.data();
    int[] offsets = dictionary.offsets();
    int length =
        dictionary.entryCount() == 0 ? 0 : Math.min(MAX_PREFIX_LENGTH, offsets[1] - offsets[0]);
    for (int code = 1; code < dictionary.entryCount() && length > 0; code++) {
      length = Math.min(length, offsets[code + 1] - offsets[code]);
      if (!ShortBytes.areEqual(data, offsets[0], data, offsets[code], length)) {
        length =
            Arrays.mismatch(
                data, offsets[0], offsets[0] + length, data, offsets[code], offsets[code] + length);
      }
    }
    return length;
  }

  /**
   * Requires {@link #usesAllEntriesInOrder}, and omits {@code prefixLength} bytes of each entry.
   */
  static void writeWholeDictionaryAndCodes(
      ByteWriter output, BytesVector vector, int rowCount, int prefixLength) {
    int entryCount = vector.dictionary().entryCount();
    int[] offsets = vector.dictionary().offsets();
    byte[] data = vector.dictionary().data();
    long[] values = new long[entryCount];
    for (int code = 0; code < entryCount; code++) {
      values[code] = (long) offsets[code + 1] - offsets[code] - prefixLength;
    }
    output.writeVarLong(entryCount);
    BatchCodec.writeLongs(output, values, entryCount);
    int byteCount = offsets[entryCount] - offsets[0];
    if (prefixLength == 0) {
      output.writeRaw(data, offsets[0], byteCount);
    } else {
      int position = output.reserveBytes(byteCount);
      byte[] target = output.getBuffer();
      for (int code = 0; code < entryCount; code++) {
        ShortBytes.copyBytes(
            data, offsets[code] + prefixLength, target, position, (int) values[code]);
        position += (int) values[code];
      }
      output.truncate(position);
    }
    BatchCodec.writeInts(output, vector.codes(), rowCount, 0, Math.max(0, entryCount - 1));
  }
}
