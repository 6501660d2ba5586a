package io.termflow.connector.kafka;

import io.termflow.core.budget.Reservation;
import io.termflow.formats.InputLimits;
import java.nio.ByteBuffer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * Reserves the memory of a reader's records, and ends a poll once they are too large. The
 * consumer's own settings bound only record counts and compressed bytes. When a deserializer
 * throws, the consumer returns the records before that one, and offers it again in the next poll.
 */
final class PollLimiter extends ByteBufferDeserializer {
  private static final long MAX_POLL_BYTES = 8 << 20;
  private static final long RESERVATION_UNIT_BYTES = 256 << 10;

  private final Reservation memory;
  private long pollBytes;
  private long coveredBytes;

  /** Counted after its record's value, so that the first record of a poll always passes. */
  private long pendingKeyBytes;

  PollLimiter(Reservation memory) {
    this.memory = memory;
  }

  /** {@code unstoredBytes} is the size of the earlier polls' rows that are not in the log yet. */
  void beginPoll(long unstoredBytes) {
    memory.setReservedBytes(InputLimits.WRITTEN_ROW_COPY_COUNT * unstoredBytes);
    pollBytes = 0;
    coveredBytes = 0;
    pendingKeyBytes = 0;
  }

  /**
   * Extends the poll's reservation to {@code decodedBytes} of unstored rows, which can be far more
   * than its records' bytes. Returns false if they exceed {@code MAX_POLL_BYTES} or the budget.
   */
  boolean tryReserveRows(long decodedBytes) {
    if (decodedBytes <= coveredBytes) {
      return true;
    }
    long missingBytes = decodedBytes - coveredBytes + RESERVATION_UNIT_BYTES;
    if (decodedBytes > MAX_POLL_BYTES
        || !memory.tryReserveBytes(InputLimits.WRITTEN_ROW_COPY_COUNT * missingBytes)) {
      return false;
    }
    coveredBytes += missingBytes;
    return true;
  }

  void countKey(Headers headers, ByteBuffer key) {
    addBytes(0);
    checkLimit();
    pendingKeyBytes = countBytes(headers, key);
  }

  @Override
  public ByteBuffer deserialize(String topic, Headers headers, ByteBuffer value) {
    checkLimit();
    addBytes(countBytes(headers, value));
    return value;
  }

  @Override
  public void close() {
    // The reservation stays open, because the next consumer of the session uses it.
    memory.setReservedBytes(0);
  }

  private void checkLimit() {
    if (pollBytes >= MAX_POLL_BYTES) {
      throw new SerializationException("the poll has " + pollBytes + " bytes of records");
    }
  }

  private void addBytes(long byteCount) {
    pollBytes += pendingKeyBytes + byteCount;
    pendingKeyBytes = 0;
    if (pollBytes > coveredBytes) {
      long missingBytes = pollBytes - coveredBytes + RESERVATION_UNIT_BYTES;
      memory.reserveBytes(InputLimits.WRITTEN_ROW_COPY_COUNT * missingBytes);
      coveredBytes += missingBytes;
    }
  }

  private static long countBytes(Headers headers, ByteBuffer data) {
    long byteCount = data.remaining();
    for (Header header : headers) {
      byteCount += header.key().length() + (header.value() == null ? 0L : header.value().length);
    }
    return byteCount;
  }
}
