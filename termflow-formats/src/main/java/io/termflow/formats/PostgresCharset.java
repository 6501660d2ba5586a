package io.termflow.formats;

import static io.termflow.formats.ConversionOverrides.NOT_OVERRIDDEN;
import static io.termflow.formats.ConversionOverrides.REFUSED;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Converts as PostgreSQL does: with a JDK charset, except for {@link ConversionOverrides}. */
final class PostgresCharset extends Charset {
  private static final int MAX_SEQUENCE_LENGTH = 4;

  private final PostgresEncoding encoding;
  private final ConversionOverrides decodingOverrides;
  private final ConversionOverrides encodingOverrides;

  private PostgresCharset(PostgresEncoding encoding, List<String> lines) {
    super("x-postgresql-" + encoding.name(), null);
    this.encoding = encoding;
    decodingOverrides = new ConversionOverrides(lines, encoding + " decode");
    encodingOverrides = new ConversionOverrides(lines, encoding + " encode");
  }

  /** Returns the JDK's own charset if it needs no override. */
  static Charset createCharset(PostgresEncoding encoding) {
    try (InputStream input =
        requireNonNull(PostgresCharset.class.getResourceAsStream("encoding-overrides.txt"))) {
      PostgresCharset charset =
          new PostgresCharset(
              encoding, new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList());
      return charset.decodingOverrides.isEmpty() && charset.encodingOverrides.isEmpty()
          ? encoding.getBaseCharset()
          : charset;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public String displayName() {
    return encoding.name();
  }

  @Override
  public boolean contains(Charset other) {
    return equals(other);
  }

  @Override
  public CharsetDecoder newDecoder() {
    return new Decoder();
  }

  @Override
  public CharsetEncoder newEncoder() {
    return new Encoder();
  }

  private final class Decoder extends CharsetDecoder {
    private final CharsetDecoder base = encoding.getBaseCharset().newDecoder();

    Decoder() {
      super(PostgresCharset.this, 1, 2);
    }

    @Override
    protected CoderResult decodeLoop(ByteBuffer input, CharBuffer output) {
      int limit = input.limit();
      while (true) {
        int end = input.position();
        int length = 0;
        long codePoint = NOT_OVERRIDDEN;
        for (; end < limit; end += length) {
          length = encoding.getSequenceLength(input, end);
          if (end + length > limit) {
            break;
          }
          codePoint = decodingOverrides.findOutput(readSequence(input, end, length));
          if (codePoint != NOT_OVERRIDDEN) {
            break;
          }
        }
        CoderResult result = base.decode(input.limit(end), output, false);
        input.limit(limit);
        if (!result.isUnderflow()) {
          return result;
        } else if (input.position() < end) {
          return CoderResult.malformedForLength(end - input.position());
        } else if (codePoint == NOT_OVERRIDDEN) {
          return CoderResult.UNDERFLOW;
        } else if (codePoint == REFUSED) {
          return CoderResult.unmappableForLength(length);
        } else if (output.remaining() < Character.charCount((int) codePoint)) {
          return CoderResult.OVERFLOW;
        }
        output.put(Character.toChars((int) codePoint));
        input.position(end + length);
      }
    }

    private static long readSequence(ByteBuffer input, int start, int length) {
      long sequence = 0;
      for (int index = start; index < start + length; index++) {
        sequence = sequence << Byte.SIZE | Byte.toUnsignedLong(input.get(index));
      }
      return sequence;
    }
  }

  private final class Encoder extends CharsetEncoder {
    private final CharsetEncoder base = encoding.getBaseCharset().newEncoder();

    Encoder() {
      super(PostgresCharset.this, 2, MAX_SEQUENCE_LENGTH);
    }

    @Override
    protected CoderResult encodeLoop(CharBuffer input, ByteBuffer output) {
      int limit = input.limit();
      while (true) {
        int end = input.position();
        int length = 0;
        long sequence = NOT_OVERRIDDEN;
        for (; end < limit; end += length) {
          int codePoint = Character.codePointAt(input, end - input.position());
          length = Character.charCount(codePoint);
          sequence = encodingOverrides.findOutput(codePoint);
          if (sequence != NOT_OVERRIDDEN) {
            break;
          }
        }
        CoderResult result = base.encode(input.limit(end), output, false);
        input.limit(limit);
        int byteCount = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(sequence), Byte.SIZE);
        if (!result.isUnderflow() || sequence == NOT_OVERRIDDEN) {
          return result;
        } else if (input.position() < end) {
          return CoderResult.malformedForLength(1);
        } else if (sequence == REFUSED) {
          return CoderResult.unmappableForLength(length);
        } else if (output.remaining() < byteCount) {
          return CoderResult.OVERFLOW;
        }
        for (int index = byteCount - 1; index >= 0; index--) {
          output.put((byte) (sequence >> (index * Byte.SIZE)));
        }
        input.position(end + length);
      }
    }
  }
}
