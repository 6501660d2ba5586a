package io.termflow.connector.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.termflow.connector.ConnectorContext;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.KafkaMessage.PartitionStatus;
import io.termflow.protocol.message.KafkaMessage.ReaderState;
import io.termflow.protocol.message.KafkaMessage.ReaderStatus;
import io.termflow.protocol.model.InputFailure;
import io.termflow.protocol.model.Relation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One reader of one table: a thread that starts a new {@link ReaderSession} after every failure.
 */
final class KafkaReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaReader.class);
  private static final long MIN_BACKOFF_NANOS = 100_000_000;
  private static final long MAX_BACKOFF_NANOS = 5_000_000_000L;

  private static final int WRITE_SIZE_FACTOR = 8;

  /** The views do not show a shorter failure, such as one during an election. */
  private static final long FAILURE_REPORT_DELAY_NANOS = 3_000_000_000L;

  private final ConnectorContext cluster;
  private volatile Relation.Table table;
  private final int readerIndex;
  private final Path connectionDirectory;
  private final IntSupplier frontendReaderCount;
  private final AtomicLong errorCount = new AtomicLong();
  private final RefusedRecords refusedRecords = new RefusedRecords();
  private volatile ReaderStatus status;
  private volatile boolean isStopped;
  private long backoffNanos = MIN_BACKOFF_NANOS;
  private volatile long failureStartNanos;

  /** When the reader was last known to have every record, or else when it started. */
  private volatile long caughtUpMillis;

  /** Whether the last session failed, and no later one has stored a record or caught up. */
  private boolean isRecovering;

  /**
   * The most records per write, after one was too large for the log, or null. A small change can
   * replace a large row, so a write's own size does not predict that.
   */
  private @Nullable Integer maxWriteRecordCount;

  /**
   * The schema registry's path whose request timed out in the last attempt, or null. No session
   * starts while it still does, because a blocked session holds its records and their reservation.
   */
  private @Nullable String timedOutSchemaPath;

  /** The registry's responses since the reader last advanced; one poll can need several. */
  private final Map<String, JsonNode> prefetchedResponses = new HashMap<>();

  KafkaReader(
      ConnectorContext cluster,
      Relation.Table table,
      int readerIndex,
      Path connectionDirectory,
      IntSupplier frontendReaderCount) {
    this.frontendReaderCount = frontendReaderCount;
    this.cluster = cluster;
    this.table = table;
    this.readerIndex = readerIndex;
    this.connectionDirectory = connectionDirectory;
    caughtUpMillis = cluster.getWallMicros() / 1000;
    status =
        new ReaderStatus(
            table.id(), table.name(), readerIndex, ReaderState.STARTING, null, 0, List.of());
  }

  void start() {
    Thread.ofPlatform()
        .daemon()
        .name("kafka-" + table.id() + "-" + readerIndex)
        .start(this::runSessions);
  }

  /** Returns at once. A write that is still in progress is either stored or fenced. */
  void stop() {
    isStopped = true;
  }

  boolean isStopped() {
    return isStopped;
  }

  int getFrontendReaderCount() {
    return frontendReaderCount.getAsInt();
  }

  /** Sets the definition for the next session. */
  void setTable(Relation.Table newTable) {
    table = newTable;
  }

  ReaderStatus getStatus() {
    return status;
  }

  /** Returns the failure that the catalog should have in place of {@code reported}, or null. */
  @Nullable InputFailure findFailure(@Nullable InputFailure reported) {
    ReaderStatus current = status;
    if (current.lastError() == null) {
      return current.state() == ReaderState.STARTING ? reported : null;
    } else if (reported == null
        && System.nanoTime() - failureStartNanos < FAILURE_REPORT_DELAY_NANOS) {
      return null;
    }
    return new InputFailure(
        readerIndex,
        StopTracker.truncateCause(current.lastError()),
        reported == null ? caughtUpMillis : reported.freshMillis());
  }

  /** {@code timeMillis} is 0 if the session knows no such time yet. */
  void recordCaughtUpTime(long timeMillis) {
    caughtUpMillis =
        Math.clamp(
            timeMillis, caughtUpMillis, Math.max(caughtUpMillis, cluster.getWallMicros() / 1000));
  }

  /**
   * Called on the reader's thread. A stop replaces the failure of an earlier session. {@code
   * outage} is why some partitions receive no records, or null.
   */
  void reportProgress(List<PartitionStatus> partitions, boolean hasStop, @Nullable String outage) {
    if (isRecovering && !hasStop && !hasAdvanced(partitions)) {
      updateStatus(status.lastError(), partitions);
      return;
    }
    isRecovering = false;
    prefetchedResponses.clear();
    backoffNanos = MIN_BACKOFF_NANOS;
    updateStatus(outage, partitions);
  }

  private boolean hasAdvanced(List<PartitionStatus> partitions) {
    Map<Integer, Long> previousOffsets =
        status.partitions().stream()
            .collect(Collectors.toMap(PartitionStatus::partition, PartitionStatus::nextOffset));
    return partitions.stream()
            .allMatch(
                partition ->
                    partition.endOffset() != null
                        && partition.nextOffset() >= partition.endOffset())
        || partitions.stream()
            .anyMatch(
                partition ->
                    partition.nextOffset()
                        > previousOffsets.getOrDefault(partition.partition(), Long.MAX_VALUE));
  }

  private void runSessions() {
    while (!isStopped) {
      KafkaConnection connection = null;
      try {
        connection =
            new KafkaConnection(
                Objects.requireNonNull(table.kafka()),
                connectionDirectory,
                cluster.getMemoryBudget());
        connection.setPrefetchedResponses(prefetchedResponses);
        if (timedOutSchemaPath != null) {
          connection.prefetchSchema(timedOutSchemaPath);
          timedOutSchemaPath = null;
        }
        runSession(connection);
        maxWriteRecordCount =
            maxWriteRecordCount == null || maxWriteRecordCount >= KafkaConnection.POLL_RECORD_COUNT
                ? null
                : maxWriteRecordCount * WRITE_SIZE_FACTOR;
      } catch (RuntimeException | LinkageError | OutOfMemoryError failure) {
        SqlState sqlState = TermflowException.from(failure).getSqlState();
        if (sqlState == SqlState.OUT_OF_MEMORY || sqlState == SqlState.PROGRAM_LIMIT_EXCEEDED) {
          maxWriteRecordCount =
              maxWriteRecordCount == null
                  ? KafkaConnection.POLL_RECORD_COUNT
                  : Math.max(1, maxWriteRecordCount / WRITE_SIZE_FACTOR);
        }
        if (failure instanceof SchemaRegistry.RequestTimeoutException timeout) {
          timedOutSchemaPath = timeout.path;
        }
        isRecovering = true;
        updateStatus(
            connection == null ? failure.getMessage() : connection.describeFailure(failure),
            status.partitions());
        LockSupport.parkNanos(backoffNanos);
        backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
      }
    }
  }

  private void runSession(KafkaConnection connection) {
    Admin admin = connection.createAdmin();
    try {
      // The fetch size depends on the number of the topic's brokers.
      connection.describeTopic(admin).join();
      try (var session =
          new ReaderSession(
              cluster,
              table,
              readerIndex,
              connection,
              admin,
              connection.computeMaxFetchBytes(getFrontendReaderCount()),
              maxWriteRecordCount,
              errorCount,
              refusedRecords)) {
        session.copyRecords(this, maxWriteRecordCount != null);
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  private void updateStatus(@Nullable String error, List<PartitionStatus> partitions) {
    if (status.lastError() == null) {
      failureStartNanos = System.nanoTime();
    }
    if (error != null && !error.equals(status.lastError()) && !isStopped) {
      LOGGER.warn("Kafka reader {} of table {} fails: {}", readerIndex, table.name(), error);
    } else if (error == null && status.state() != ReaderState.RUNNING) {
      LOGGER.info("Kafka reader {} of table {} is running", readerIndex, table.name());
    }
    status =
        new ReaderStatus(
            table.id(),
            table.name(),
            readerIndex,
            error == null ? ReaderState.RUNNING : ReaderState.FAILING,
            error,
            errorCount.get(),
            partitions);
  }
}
