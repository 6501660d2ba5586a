package io.termflow.frontend.kafka;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.Metric;
import org.jspecify.annotations.Nullable;

/**
 * A broker returns a whole record batch even if it exceeds the fetch size, and a consumer keeps its
 * latest response until it is closed. So a consumer whose responses exceed its share of the memory
 * needs a permit from the frontend's pool, and is replaced when another reader waits for that. A
 * new consumer with a backlog needs one until the size of its responses is known.
 */
final class FetchPermit implements AutoCloseable {
  /** Kafka's default limit of a record batch. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** For the metadata and the headers of responses. */
  private static final int OVERHEAD_BYTES = 64 << 10;

  private static final Duration TIME_SLICE = Duration.ofSeconds(1);

  /** How long a permit is kept without receiving a record. */
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(30);

  /** The memory for oversized responses of all readers of a frontend, in KiB. */
  static final class Pool {
    private final int capacityKibibytes;
    private final Semaphore kibibytes;

    Pool(long capacityBytes) {
      capacityKibibytes = Math.clamp(capacityBytes >> 10, 1, Integer.MAX_VALUE);
      kibibytes = new Semaphore(capacityKibibytes, true);
    }
  }

  private final Pool pool;
  private final KafkaConnection connection;
  private int heldKibibytes;
  private long acquisitionNanos;

  /** The consumer's count of received bytes at its latest poll with records. */
  private long receivedBytes;

  /** The size of the consumer's largest oversized response, or 0. */
  private long oversizedBytes;

  private boolean hasRecords;
  private @Nullable Metric incomingBytes;

  FetchPermit(Pool pool, KafkaConnection connection) {
    this.pool = pool;
    this.connection = connection;
  }

  /** Blocks until a consumer with {@code maxFetchBytes} may start to read a backlog. */
  void acquireForBacklog(int maxFetchBytes) {
    if (maxFetchBytes < MAX_BATCH_BYTES && !hasRecords && heldKibibytes == 0) {
      int kibibytes = computeKibibytes(connection.computeResponseBytes(MAX_BATCH_BYTES));
      pool.kibibytes.acquireUninterruptibly(kibibytes);
      recordAcquisition(kibibytes);
    }
  }

  /**
   * Follows a poll with records. Their decoding can block, so a permit that the response does not
   * need is released before.
   */
  void recordResponse(Consumer<?, ?> consumer, int maxFetchBytes) {
    if (maxFetchBytes >= MAX_BATCH_BYTES) {
      return;
    }
    hasRecords = true;
    long responseBytes = countReceivedBytes(consumer) - receivedBytes;
    receivedBytes += responseBytes;
    if (responseBytes > connection.computeResponseBytes(maxFetchBytes) + OVERHEAD_BYTES) {
      oversizedBytes = Math.max(oversizedBytes, responseBytes);
    } else if (oversizedBytes == 0) {
      releasePermit();
    }
  }

  /**
   * Follows each poll's decoding. Returns false if the consumer must be replaced to free its
   * memory.
   */
  boolean checkConsumer(BooleanSupplier isCaughtUp) {
    if (oversizedBytes == 0 && (heldKibibytes == 0 || isCaughtUp.getAsBoolean())) {
      releasePermit();
      return true;
    }
    if (heldKibibytes == 0) {
      int kibibytes = computeKibibytes(KafkaConnection.RESPONSES_PER_BROKER * oversizedBytes);
      if (pool.kibibytes.hasQueuedThreads() || !pool.kibibytes.tryAcquire(kibibytes)) {
        return false;
      }
      recordAcquisition(kibibytes);
    }
    Duration timeout = hasRecords ? TIME_SLICE : RESPONSE_TIMEOUT;
    return !pool.kibibytes.hasQueuedThreads()
        || (System.nanoTime() - acquisitionNanos < timeout.toNanos() && !isCaughtUp.getAsBoolean());
  }

  /** Follows the closing of the consumer. The next consumer can use this object again. */
  @Override
  public void close() {
    releasePermit();
    receivedBytes = 0;
    oversizedBytes = 0;
    hasRecords = false;
    incomingBytes = null;
  }

  private int computeKibibytes(long byteCount) {
    return Math.clamp(byteCount >> 10, 1, pool.capacityKibibytes);
  }

  private void recordAcquisition(int kibibytes) {
    heldKibibytes = kibibytes;
    acquisitionNanos = System.nanoTime();
  }

  private void releasePermit() {
    pool.kibibytes.release(heldKibibytes);
    heldKibibytes = 0;
  }

  private long countReceivedBytes(Consumer<?, ?> consumer) {
    if (incomingBytes == null) {
      incomingBytes =
          consumer.metrics().values().stream()
              .filter(
                  metric ->
                      metric.metricName().name().equals("incoming-byte-total")
                          && metric.metricName().group().equals("consumer-metrics"))
              .findFirst()
              .orElseThrow();
    }
    return ((Number) incomingBytes.metricValue()).longValue();
  }
}
