package io.termflow.frontend.statement;

import io.termflow.core.batch.Value;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * A 64-bit checksum of one write statement as its client sent it. The log stores the value, so the
 * encoding must never change. The two CRCs have coprime polynomials and hardware support. They
 * detect mistakes, not forgeries: whoever can reuse a write id can write to the table anyway.
 */
public final class RequestDigest {
  private static final int NULL_TAG = -1;
  private static final int LONG_TAG = -2;

  private final CRC32 high = new CRC32();
  private final CRC32C low = new CRC32C();

  private RequestDigest() {}

  /** Takes parsed {@code parameters}, because drivers alternate between text and binary formats. */
  public static RequestDigest fromStatement(String text, List<Value> parameters) {
    var digest = new RequestDigest();
    digest.addField(text.getBytes(StandardCharsets.UTF_8));
    for (Value parameter : parameters) {
      switch (parameter) {
        case Value.NullValue _ -> digest.addLong(NULL_TAG);
        case Value.LongValue number -> {
          digest.addLong(LONG_TAG);
          digest.addLong(number.getLong());
        }
        case Value.BytesValue bytes -> digest.addField(bytes.getBytes());
      }
    }
    return digest;
  }

  /** Returns the digest of the statements of {@code earlier}, followed by that of {@code next}. */
  public static long combineValues(long earlier, long next) {
    var digest = new RequestDigest();
    // A CRC is linear. Without the multiplication, equal changes in two statements could cancel.
    digest.addLong(earlier * 0x9E3779B97F4A7C15L);
    digest.addLong(next);
    return digest.getValue();
  }

  /** Appends COPY data. The value is independent of how the data is split into calls. */
  public void addBytes(byte[] bytes, int offset, int length) {
    high.update(bytes, offset, length);
    low.update(bytes, offset, length);
  }

  public long getValue() {
    return high.getValue() << Integer.SIZE | low.getValue();
  }

  private void addField(byte[] bytes) {
    addLong(bytes.length);
    addBytes(bytes, 0, bytes.length);
  }

  private void addLong(long value) {
    addBytes(ByteBuffer.allocate(Long.BYTES).putLong(value).array(), 0, Long.BYTES);
  }
}
