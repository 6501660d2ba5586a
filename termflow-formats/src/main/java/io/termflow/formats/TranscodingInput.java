package io.termflow.formats;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;

/**
 * Converts COPY data to UTF-8. An invalid sequence is reported only after the bytes before it have
 * been read, so that the error names its line.
 */
final class TranscodingInput implements CopyInput {
  private static final int BUFFER_SIZE = 16 << 10;

  private final CopyInput source;
  private final CharsetDecoder decoder;
  private final ByteBuffer encoded = ByteBuffer.allocate(BUFFER_SIZE).limit(0);
  private final CharBuffer decoded = CharBuffer.allocate(2 * BUFFER_SIZE);
  private ByteBuffer output = ByteBuffer.allocate(0);
  private boolean isSourceEnded;
  private boolean isInvalid;

  TranscodingInput(CopyInput source, Charset encoding) {
    this.source = source;
    this.decoder = encoding.newDecoder();
  }

  @Override
  public int readBytes(byte[] target, int offset, int maxLength) {
    while (!output.hasRemaining()) {
      if (isInvalid) {
        throw new TermflowException(
            SqlState.CHARACTER_NOT_IN_REPERTOIRE,
            "invalid byte sequence for encoding \"%s\": 0x%02x"
                .formatted(decoder.charset().displayName(), encoded.get(encoded.position())));
      }
      if (isSourceEnded) {
        return -1;
      }
      encoded.compact();
      int length = source.readBytes(encoded.array(), encoded.position(), encoded.remaining());
      isSourceEnded = length < 0;
      encoded.position(encoded.position() + Math.max(length, 0)).flip();
      CoderResult result = decoder.decode(encoded, decoded.clear(), isSourceEnded);
      isInvalid = result.isError();
      output = StandardCharsets.UTF_8.encode(decoded.flip());
    }
    int length = Math.min(maxLength, output.remaining());
    output.get(target, offset, length);
    return length;
  }
}
