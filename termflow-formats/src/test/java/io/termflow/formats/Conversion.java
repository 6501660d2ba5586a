package io.termflow.formats;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.zip.CRC32;

/** Converts every character of an encoding. A byte sequence is a big-endian number. */
enum Conversion {
  DECODE,
  ENCODE;

  /** Returns every sequence that can be one character, or every code point. */
  LongStream listInputs(PostgresEncoding encoding) {
    if (this == ENCODE) {
      return LongStream.rangeClosed(1, Character.MAX_CODE_POINT)
          .filter(value -> value < Character.MIN_SURROGATE || value > Character.MAX_SURROGATE);
    }
    LongStream longSequences =
        switch (encoding) {
          case EUC_JP, JOHAB -> LongStream.range(0x8F0000, 0x900000);
          case EUC_TW -> LongStream.range(0x8EA00000L, 0x8EB20000L);
          case GB18030 ->
              LongStream.range(0, 128 * 10 * 128 * 10)
                  .map(
                      index ->
                          0x80308030L
                              + (index / 12800 << 24)
                              + (index / 1280 % 10 << 16)
                              + (index / 10 % 128 << 8)
                              + index % 10);
          default -> LongStream.empty();
        };
    return LongStream.concat(
            LongStream.concat(LongStream.range(1, 0x100), LongStream.range(0x8000, 0x10000)),
            longSequences)
        .filter(
            sequence -> {
              ByteBuffer bytes = toBytes(sequence);
              return encoding.getSequenceLength(bytes, 0) == bytes.limit();
            });
  }

  /** Returns the output of each input that {@code charset} converts. */
  SortedMap<Long, Long> convertAll(PostgresEncoding encoding, Charset charset) {
    SortedMap<Long, Long> outputs = new TreeMap<>();
    CharsetDecoder decoder = charset.newDecoder();
    CharsetEncoder encoder = charset.newEncoder();
    CharBuffer text = CharBuffer.allocate(8);
    ByteBuffer bytes = ByteBuffer.allocate(8);
    listInputs(encoding)
        .forEach(
            input -> {
              if (this == DECODE) {
                if (!decoder.reset().decode(toBytes(input), text.clear(), true).isError()) {
                  outputs.put(
                      input,
                      text.flip()
                          .codePoints()
                          .asLongStream()
                          .reduce(0, (high, low) -> high << 24 | low));
                }
              } else if (!encoder
                  .reset()
                  .encode(
                      text.clear().put(Character.toChars((int) input)).flip(), bytes.clear(), true)
                  .isError()) {
                outputs.put(input, toNumber(bytes.flip()));
              }
            });
    return outputs;
  }

  static String summarizeOutputs(SortedMap<Long, Long> outputs) {
    CRC32 checksum = new CRC32();
    outputs.forEach(
        (input, output) ->
            checksum.update(ByteBuffer.allocate(16).putLong(input).putLong(output).flip()));
    return "%d/%08x".formatted(outputs.size(), checksum.getValue());
  }

  static ByteBuffer toBytes(long sequence) {
    return ByteBuffer.allocate(Long.BYTES)
        .putLong(sequence)
        .position(Long.numberOfLeadingZeros(sequence) / Byte.SIZE)
        .slice();
  }

  static long toNumber(ByteBuffer bytes) {
    long sequence = 0;
    while (bytes.hasRemaining()) {
      sequence = sequence << Byte.SIZE | Byte.toUnsignedLong(bytes.get());
    }
    return sequence;
  }
}
