package io.termflow.connector.kafka;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.MergeUpserts;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.UpsertRecord;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Stores the records of one Kafka partition exactly once. The position is part of the write id of a
 * log producer, so it commits atomically with the rows, and each write names the one that it
 * continues: of two readers at one position, the log accepts one. After a failure this writer is
 * discarded, and the next starts from the stored position.
 *
 * <p>Malformed records and gaps are stored before the position passes them. They have producers of
 * their own, whose sequence is an offset, and new ones once a broker has reused offsets.
 */
final class PartitionWriter {
  /** Limits the writes of a slow partition; a full batch does not wait. */
  private static final long MIN_WRITE_INTERVAL_NANOS = 20_000_000;

  /** What the log server needs per value while it applies a write to a table with a primary key. */
  private static final long KEYED_VALUE_BYTES = 64;

  /** What a row of such a table needs beyond its own values, with its state row. */
  private static final long STATE_VALUE_COUNT = 7;

  static final String ROW_PRODUCER_PREFIX = "kafka-rows/";
  private static final String GAP_PRODUCER_PREFIX = "kafka-gaps/";

  private static final String ERROR_PRODUCER_PREFIX = "kafka-errors/";

  final int partition;

  /** Changes together with the added rows. */
  final ReadPosition position;

  /** The offset at which the table started. */
  final long startOffset;

  /** The id under which the topic's positions are stored. */
  final String topicId;

  /** The consumer's position, which is ahead of {@link #position} while a poll is converted. */
  long polledOffset;

  /** Whether the consumer is at the position's last record, for {@link PositionCheck}. */
  boolean isVerifying;

  private final ConnectorContext cluster;
  private final Relation.Table table;
  private final int groupCount;
  private final boolean skipsErrors;
  private final String streamName;
  private final AtomicLong errorCount;
  private final UpsertWriter upserts;

  /** For a table with a primary key: the record of each row in {@code batches}. */
  private final List<UpsertRecord> upsertRecords = new ArrayList<>();

  private @Nullable StopException stop;
  private List<Batch> batches = new ArrayList<>();
  private List<KafkaError> errors = new ArrayList<>();
  private CompletableFuture<?> write = CompletableFuture.completedFuture(Message.DONE);
  private long writeNanos = System.nanoTime() - MIN_WRITE_INTERVAL_NANOS;
  private long bufferedBytes;
  private long writtenBytes;

  private volatile long storedOffset;
  private long submittedSequence;
  private @Nullable PartitionPosition submittedPosition;
  private long submittedErrorOffset;
  private long reportedGapOffset;

  /** Restores the state before {@link #startMerge}. */
  private Runnable mergeUndo = () -> {};

  /**
   * {@code producers} are those of {@link #listProducers}. A topic that is created again has a new
   * {@code topicId}.
   */
  PartitionWriter(
      ConnectorContext cluster,
      Relation.Table table,
      String topicId,
      int partition,
      Map<String, ProducerPosition> producers,
      AtomicLong errorCount,
      UpsertWriter upserts) {
    this.upserts = upserts;
    this.cluster = cluster;
    this.table = table;
    this.partition = partition;
    this.errorCount = errorCount;
    groupCount = cluster.getLogGroupCount(table);
    this.topicId = topicId;
    streamName = topicId + "/" + partition;
    KafkaSource source = Objects.requireNonNull(table.kafka());
    skipsErrors = source.skipsErrors();
    startOffset =
        partition < source.startOffsets().size()
                && TopicIdentity.isOriginalTopic(source, topicId, producers.keySet())
            ? source.startOffsets().get(partition)
            : 0;
    ProducerPosition stored = producers.get(ROW_PRODUCER_PREFIX + streamName);
    position = new ReadPosition(stored, startOffset);
    position.topicGeneration =
        Math.max(
            position.topicGeneration,
            TopicIdentity.findOtherGeneration(topicId, partition, producers) + 1);
    storedOffset = position.offset;
    submittedSequence = getSequence(stored);
    submittedPosition = PartitionPosition.decodePosition(stored);
    submittedErrorOffset = getSequence(producers.get(formatProducer(ERROR_PRODUCER_PREFIX)));
    reportedGapOffset = getSequence(producers.get(formatProducer(GAP_PRODUCER_PREFIX)));
  }

  /** Creates a writer that belongs to no session. */
  PartitionWriter(
      ConnectorContext cluster,
      Relation.Table table,
      String topicId,
      int partition,
      Map<String, ProducerPosition> producers,
      AtomicLong errorCount) {
    this(
        cluster,
        table,
        topicId,
        partition,
        producers,
        errorCount,
        new UpsertWriter(cluster, table, new RefusedRecords()));
  }

  /** Returns the latest write of each producer of the rows and errors of {@code table}, by name. */
  static Map<String, ProducerPosition> listProducers(
      ConnectorContext cluster, Relation.Table table) {
    return cluster
        .getPositions(List.of(KafkaError.createLogTable(table, cluster.getLogGroupCount(table))))
        .producers()
        .stream()
        .collect(Collectors.toMap(ProducerPosition::producer, producer -> producer));
  }

  private static long getSequence(@Nullable ProducerPosition producer) {
    return producer == null ? 0 : producer.sequence();
  }

  private String formatProducer(String prefix) {
    return prefix
        + streamName
        + (position.truncationCount == 0 ? "" : "/" + position.truncationCount);
  }

  /** Returns whether the stored position is that of an earlier release, which is only an offset. */
  boolean hasLegacyPosition() {
    return hasStoredPosition() && submittedPosition == null;
  }

  boolean hasStoredPosition() {
    return submittedSequence > 0;
  }

  /** Returns why the partition takes no records, or null. */
  @Nullable StopException getStop() {
    return stop;
  }

  /**
   * Stores the added records, which must be exactly those before {@code cause}, and then writes
   * nothing more. A position without new records stays as it is stored, because it can be invalid.
   */
  void stopBefore(StopException cause) {
    if (!batches.isEmpty() || position.offset != storedOffset) {
      storeRecords();
    }
    write.join();
    stop = cause;
  }

  void clearStop() {
    stop = null;
  }

  /**
   * Reports {@code record} if the table skips errors, and otherwise throws a {@link StopException}.
   */
  void rejectRecord(
      KafkaError.Kind kind, ConsumerRecord<ByteBuffer, ByteBuffer> record, String message) {
    if (!skipsErrors) {
      throw new StopException(kind, record, message);
    }
    addError(createError(kind, record, message));
  }

  /** Stops at the position, or reports {@code cause} and continues if the table skips errors. */
  void rejectPosition(StopException cause) {
    if (skipsErrors) {
      // The offset that is proposed for an unknown position can repeat records.
      storeSkip(
          cause,
          cause.kind == KafkaError.Kind.UNKNOWN_POSITION ? position.offset : cause.resumeOffset);
    } else {
      stopBefore(cause);
    }
  }

  /** Stores the report of {@code cause}, and then the position {@code nextOffset}. */
  void storeSkip(StopException cause, long nextOffset) {
    if (!batches.isEmpty()) {
      storeRecords();
    }
    write.join();
    long offset = position.offset;
    var report =
        List.of(
            new KafkaError(
                cause.kind,
                partition,
                Math.min(offset, nextOffset),
                Math.max(offset, nextOffset),
                cause.describeCause(),
                cause.value,
                cluster.getWallMicros()));
    if (cause.kind == KafkaError.Kind.GAP) {
      if (nextOffset > reportedGapOffset) {
        writeErrors(report, formatProducer(GAP_PRODUCER_PREFIX), reportedGapOffset, nextOffset)
            .join();
        errorCount.incrementAndGet();
        reportedGapOffset = nextOffset;
      }
    } else if (cause.kind != KafkaError.Kind.TOPIC_REPLACED) {
      // A replaced topic has one report for all partitions.
      writeErrors(report, formatProducer("kafka-skip/") + "/" + offset + "/" + nextOffset, 0, 1)
          .join();
      errorCount.incrementAndGet();
    }
    position.moveTo(nextOffset);
    if (cause.kind == KafkaError.Kind.TRUNCATED || nextOffset < offset) {
      position.truncationCount++;
      submittedErrorOffset = 0;
      reportedGapOffset = 0;
    }
    storeRecords();
  }

  /** Returns the offset after the latest record that was reported as malformed. */
  long getErrorEndOffset() {
    return submittedErrorOffset;
  }

  long getStoredOffset() {
    return storedOffset;
  }

  long getReadOffset() {
    return position.offset;
  }

  long getUnstoredBytes() {
    return bufferedBytes + (write.isDone() ? 0 : writtenBytes);
  }

  boolean hasUnsubmittedRecords() {
    return stop == null && !position.createSnapshot().equals(submittedPosition);
  }

  void addError(KafkaError error) {
    errors.add(error);
    bufferedBytes += estimateBytes(error);
  }

  boolean hasErrors() {
    return !errors.isEmpty();
  }

  /** Sets the record of the next row of a table with a primary key. */
  void addUpsert(ConsumerRecord<?, ?> record, boolean isTombstone) {
    upsertRecords.add(new UpsertRecord(record.offset(), record.timestamp(), isTombstone));
  }

  /**
   * Adds the rows of the records up to {@code nextOffset}, which also passes transaction markers
   * and aborted records. Their errors and changes must have been added.
   */
  void addRows(Batch rows, long nextOffset) {
    batches.add(rows);
    bufferedBytes += rows.estimateBytes();
    if (!table.primaryKey().isEmpty()) {
      bufferedBytes +=
          KEYED_VALUE_BYTES * rows.rowCount() * (rows.columns().size() + STATE_VALUE_COUNT);
    }
    position.offset = nextOffset;
  }

  KafkaError createError(
      KafkaError.Kind kind, ConsumerRecord<ByteBuffer, ByteBuffer> record, String message) {
    return new KafkaError(
        kind,
        partition,
        record.offset(),
        record.offset() + 1,
        message,
        KafkaError.formatValue(record.value() == null ? record.key() : record.value()),
        cluster.getWallMicros());
  }

  /** Starts to write {@code mutation}, with the position that {@code positionUpdate} sets. */
  void startMerge(Mutation mutation, Runnable positionUpdate) {
    write.join();
    PartitionPosition start = position.createSnapshot();
    PartitionPosition submitted = submittedPosition;
    long sequence = submittedSequence;
    mergeUndo =
        () -> {
          position.restoreRecords(start);
          submittedPosition = submitted;
          submittedSequence = sequence;
        };
    positionUpdate.run();
    submitMutation(mutation);
  }

  /**
   * Waits for {@link #startMerge}. If the log has refused an event, this returns the reason, and
   * the position is the previous one. Otherwise it returns null.
   */
  @Nullable String finishMerge() {
    try {
      write.join();
      return null;
    } catch (CompletionException thrown) {
      TermflowException failure = TermflowException.from(thrown);
      if (failure.getSqlState() != SqlState.INTEGRITY_CONSTRAINT_VIOLATION) {
        throw thrown;
      }
      mergeUndo.run();
      write = CompletableFuture.completedFuture(Message.DONE);
      return String.valueOf(failure.getMessage());
    }
  }

  /** Fails if another reader has advanced the position, so that a dry run has seen later rows. */
  void checkNotSuperseded() {
    if (cluster.getSequences(table).getOrDefault(ROW_PRODUCER_PREFIX + streamName, 0L)
        != submittedSequence) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "another reader has continued partition " + partition + " from offset " + storedOffset);
    }
  }

  /**
   * Starts a write if one is due and none is in progress. Throws the failure of the previous one.
   */
  void submitIfDue() {
    if (write.isDone()) {
      write.join();
      if (bufferedBytes >= 1 << 20 || System.nanoTime() - writeNanos >= MIN_WRITE_INTERVAL_NANOS) {
        submitRecords();
      }
    }
  }

  /** Blocks until every added record is stored. */
  void storeRecords() {
    write.join();
    submitRecords();
    write.join();
  }

  /** Stores reports about the whole topic as the next write of {@code producer}. */
  static void appendTopicErrors(
      ConnectorContext cluster, Relation.Table table, List<KafkaError> errors, String producer) {
    long sequence = getSequence(listProducers(cluster, table).get(producer));
    var continuation = new Continuation(sequence, table.partitionCount());
    writeErrors(cluster, table, 1, errors, new WriteId(producer, sequence + 1, continuation))
        .join();
  }

  /** Stores reports about the whole topic as the only write of {@code producer}. */
  static void storeTopicErrors(
      ConnectorContext cluster,
      Relation.Table table,
      List<KafkaError> errors,
      String producer,
      long sequence) {
    writeErrors(
            cluster,
            table,
            1,
            errors,
            new WriteId(producer, sequence, new Continuation(0, table.partitionCount())))
        .join();
  }

  /**
   * {@code producer} must not also write rows, because their partition can move to another log
   * group.
   */
  private CompletableFuture<WriteResult> writeErrors(
      List<KafkaError> reports, String producer, long previousSequence, long sequence) {
    int errorPartition =
        KafkaError.getErrorPartition(table, partition % table.partitionCount(), groupCount);
    return writeErrors(
        cluster,
        table,
        groupCount,
        reports,
        new WriteId(producer, sequence, new Continuation(previousSequence, errorPartition)));
  }

  private static CompletableFuture<WriteResult> writeErrors(
      ConnectorContext cluster,
      Relation.Table table,
      int groupCount,
      List<KafkaError> errors,
      WriteId writeId) {
    return cluster.startWrite(
        KafkaError.createLogTable(table, groupCount),
        new InsertRows(List.of(KafkaError.createBatch(errors)), null, "UTC"),
        writeId);
  }

  private static long estimateBytes(KafkaError error) {
    return 2L * (error.message().length() + Objects.requireNonNullElse(error.value(), "").length())
        + 256;
  }

  /** Returns the id of the write that stores the current position. */
  private WriteId createRowWriteId() {
    submittedPosition = position.createSnapshot();
    var continuation =
        new Continuation(
            submittedSequence,
            partition % table.partitionCount(),
            submittedPosition.encodePosition());
    return new WriteId(ROW_PRODUCER_PREFIX + streamName, ++submittedSequence, continuation);
  }

  private void submitRecords() {
    if (hasUnsubmittedRecords()) {
      submitMutation(
          table.primaryKey().isEmpty()
              ? new InsertRows(batches, null, "UTC")
              : upserts.createMerge(partition, batches, List.copyOf(upsertRecords)));
    }
  }

  private CompletableFuture<WriteResult> startWrite(Mutation mutation, WriteId writeId) {
    CompletableFuture<WriteResult> result = cluster.startWrite(table, mutation, writeId);
    return mutation instanceof MergeUpserts merge
        ? result.exceptionallyCompose(failure -> upserts.handleFailure(merge, failure))
        : result;
  }

  private void submitMutation(Mutation mutation) {
    errors.sort(Comparator.comparing(error -> Objects.requireNonNull(error.endOffset())));
    errors.removeIf(error -> Objects.requireNonNull(error.endOffset()) <= submittedErrorOffset);
    CompletableFuture<?> errorsStored = CompletableFuture.completedFuture(Message.DONE);
    if (!errors.isEmpty() && position.offset > submittedErrorOffset) {
      // The report of a gap can end beyond the records of this write.
      long errorOffset =
          Math.min(position.offset, Objects.requireNonNull(errors.getLast().endOffset()));
      List<KafkaError> reports = errors;
      String producer = formatProducer(ERROR_PRODUCER_PREFIX);
      long previousOffset = submittedErrorOffset;
      // Reports are stored in the order of their offsets, so refused records must be known first.
      errorsStored =
          (mutation instanceof MergeUpserts merge ? upserts.checkRecords(merge) : errorsStored)
              .thenCompose(_ -> writeErrors(reports, producer, previousOffset, errorOffset))
              .thenAccept(result -> errorCount.addAndGet(result.rowCount()));
      submittedErrorOffset = errorOffset;
      errors = new ArrayList<>();
    }
    WriteId writeId = createRowWriteId();
    long offset = position.offset;
    write =
        errorsStored
            .thenCompose(_ -> startWrite(mutation, writeId))
            .thenRun(() -> storedOffset = offset);
    writeNanos = System.nanoTime();
    writtenBytes = bufferedBytes;
    bufferedBytes = 0;
    upsertRecords.clear();
    batches = new ArrayList<>();
  }
}
