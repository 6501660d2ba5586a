package io.termflow.frontend.read;

import io.termflow.core.batch.Batch;
import io.termflow.frontend.query.BatchSource;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The rows of a statement. Connections share cached ones, with their encoding for the client. */
public final class ResultRows {
  public static final ResultRows NONE = new ResultRows(List.of());

  private record Encoded(Object encoding, byte[] bytes) {}

  private final List<Batch> batches;
  private final @Nullable BatchSource remainder;
  private final long maxEncodedBytes;
  private volatile @Nullable Encoded encoded;

  /** {@code batches} have no weights. */
  public ResultRows(List<Batch> batches) {
    this(batches, 0);
  }

  /** The rows after {@code batches} are computed while they are sent, and can be read only once. */
  public ResultRows(List<Batch> batches, BatchSource remainder) {
    this.batches = batches;
    this.remainder = remainder;
    maxEncodedBytes = 0;
  }

  /** An encoding of up to {@code maxEncodedBytes} is retained. */
  ResultRows(List<Batch> batches, long maxEncodedBytes) {
    this.batches = batches;
    this.maxEncodedBytes = maxEncodedBytes;
    remainder = null;
  }

  public boolean hasRemainder() {
    return remainder != null;
  }

  public ResultRows mapRemainder(UnaryOperator<BatchSource> mapper) {
    return remainder == null ? this : new ResultRows(batches, mapper.apply(remainder));
  }

  public BatchSource openSource() {
    BatchSource source = BatchSource.fromBatches(batches);
    return remainder == null ? source : source.concatenate(remainder);
  }

  /** Excludes the remainder, as {@link #getRowCount} does. */
  public List<Batch> getBatches() {
    return batches;
  }

  public long getRowCount() {
    long rowCount = 0;
    for (Batch batch : batches) {
      rowCount += batch.rowCount();
    }
    return rowCount;
  }

  /** Cached rows are small enough to be encoded at once. */
  public boolean isCached() {
    return maxEncodedBytes > 0;
  }

  /**
   * Returns the result of {@code encoder}, or of the previous call with an equal {@code encoding}.
   */
  public byte[] getEncoding(Object encoding, Supplier<byte[]> encoder) {
    Encoded previous = encoded;
    if (previous != null && previous.encoding().equals(encoding)) {
      return previous.bytes();
    }
    byte[] bytes = encoder.get();
    if (bytes.length <= maxEncodedBytes) {
      encoded = new Encoded(encoding, bytes);
    }
    return bytes;
  }
}
