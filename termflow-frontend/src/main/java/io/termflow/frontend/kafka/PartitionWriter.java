package io.termflow.frontend.kafka;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.TruncateRows;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Stores the records of one Kafka partition exactly once. The position is the sequence of a log
 * producer, so it commits atomically with the rows, and each write names the position that it
 * continues: of two readers at one position, the log accepts one. After a failure this writer is
 * discarded, and the next starts from the stored position.
 *
 * <p>Malformed records and gaps have producers of their own, and are stored before the position
 * passes them.
 */
final class PartitionWriter {
  /** Limits the writes of a slow partition; a full batch does not wait. */
  private static final long MIN_WRITE_INTERVAL_NANOS = 20_000_000;

  /** What the log server needs per value while it applies a write to a table with a primary key. */
  private static final long KEYED_VALUE_BYTES = 64;

  static final String ROW_PRODUCER_PREFIX = "kafka-rows/";
  private static final String GAP_PRODUCER_PREFIX = "kafka-gaps/";

  private final ClusterGateway cluster;
  private final Relation.Table table;
  private final int partition;
  private final int groupCount;
  private final String streamName;
  private final AtomicLong errorCount;

  /** For a table with a primary key: the runs of upserts and deletions in {@code batches}. */
  private final List<MutationStep> steps = new ArrayList<>();

  /** By the index of the row in {@code batches}. */
  private final Map<Long, KafkaError> missingRowErrors = new HashMap<>();

  private long changeCount;
  private List<Batch> batches = new ArrayList<>();
  private List<KafkaError> errors = new ArrayList<>();
  private CompletableFuture<?> write = CompletableFuture.completedFuture(Message.DONE);
  private long writeNanos = System.nanoTime() - MIN_WRITE_INTERVAL_NANOS;
  private long bufferedBytes;
  private long writtenBytes;

  // storedOffset <= submittedOffset <= readOffset
  private volatile long storedOffset;
  private long submittedOffset;
  private long readOffset;
  private long submittedErrorOffset;
  private long reportedGapOffset;

  /**
   * {@code sequences} are those of the table's producers. A topic that is created again has a new
   * {@code topicId}.
   */
  PartitionWriter(
      ClusterGateway cluster,
      Relation.Table table,
      String topicId,
      int partition,
      Map<String, Long> sequences,
      AtomicLong errorCount) {
    this.cluster = cluster;
    this.table = table;
    this.partition = partition;
    this.errorCount = errorCount;
    groupCount = cluster.getLogGroupCount(table);
    streamName = topicId + "/" + partition;
    readOffset = sequences.getOrDefault(ROW_PRODUCER_PREFIX + streamName, 0L);
    submittedOffset = readOffset;
    storedOffset = readOffset;
    List<Long> startOffsets = Objects.requireNonNull(table.kafka()).startOffsets();
    // The start offsets are those of the first topic with this name.
    if (readOffset == 0
        && partition < startOffsets.size()
        && TopicIdentity.listStoredIds(sequences.keySet()).stream().allMatch(topicId::equals)) {
      readOffset = startOffsets.get(partition);
    }
    submittedErrorOffset = sequences.getOrDefault("kafka-errors/" + streamName, 0L);
    reportedGapOffset = sequences.getOrDefault(GAP_PRODUCER_PREFIX + streamName, 0L);
  }

  long getStoredOffset() {
    return storedOffset;
  }

  long getReadOffset() {
    return readOffset;
  }

  long getUnstoredBytes() {
    return bufferedBytes + (write.isDone() ? 0 : writtenBytes);
  }

  boolean hasUnsubmittedRecords() {
    return readOffset > submittedOffset;
  }

  void addError(KafkaError error) {
    errors.add(error);
    bufferedBytes += estimateBytes(error);
  }

  /**
   * Sets what the next row of a table with a primary key does. {@code missingRowError} is reported
   * if that needs a stored row, and there is none.
   */
  void addChange(MergeRows change, @Nullable KafkaError missingRowError) {
    boolean continuesStep = !steps.isEmpty() && steps.getLast().mutation().equals(change);
    long rowCount = continuesStep ? steps.removeLast().inputRowCount() + 1 : 1;
    steps.add(new MutationStep(change, rowCount, -1));
    if (missingRowError != null) {
      missingRowErrors.put(changeCount, missingRowError);
      bufferedBytes += estimateBytes(missingRowError);
    }
    changeCount++;
  }

  /**
   * Adds the rows of the records up to {@code nextOffset}, which also passes transaction markers
   * and aborted records. Their errors and changes must have been added.
   */
  void addRows(Batch rows, long nextOffset) {
    batches.add(rows);
    bufferedBytes += rows.estimateBytes();
    if (!table.primaryKey().isEmpty()) {
      bufferedBytes += KEYED_VALUE_BYTES * rows.rowCount() * (rows.columns().size() + 2);
    }
    readOffset = nextOffset;
  }

  /** Deletes all rows for the next record. The position passes it only once the table is empty. */
  void truncateTable() {
    storeRecords();
    readOffset++;
    WriteResult result;
    do {
      result = cluster.startWrite(table, new TruncateRows(), createRowWriteId()).join();
    } while (result.rowCount() > 0);
    submittedOffset = readOffset;
    storedOffset = readOffset;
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

  /** Stores the report of a gap, and then the position {@code gap.endOffset()}. */
  void storeGap(KafkaError gap) {
    storeRecords();
    long nextOffset = Objects.requireNonNull(gap.endOffset());
    if (nextOffset > reportedGapOffset) {
      writeErrors(List.of(gap), GAP_PRODUCER_PREFIX + streamName, reportedGapOffset, nextOffset)
          .join();
      errorCount.incrementAndGet();
      reportedGapOffset = nextOffset;
    }
    readOffset = nextOffset;
    storeRecords();
  }

  /** Stores the report of a truncation, once per position. */
  void storeTruncation(KafkaError truncation) {
    storeRecords();
    writeErrors(List.of(truncation), "kafka-truncation/" + streamName + "/" + readOffset, 0, 1)
        .join();
  }

  /** Stores reports about the whole topic as the only write of {@code producer}. */
  static void storeTopicErrors(
      ClusterGateway cluster, Relation.Table table, List<KafkaError> errors, String producer) {
    writeErrors(
            cluster,
            table,
            1,
            errors,
            new WriteId(producer, 1, new Continuation(0, table.partitionCount())))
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
      ClusterGateway cluster,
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

  private WriteId createRowWriteId() {
    return new WriteId(
        ROW_PRODUCER_PREFIX + streamName,
        readOffset,
        new Continuation(submittedOffset, partition % table.partitionCount()));
  }

  /** Only this partition changes its keys, so a dry run finds the rows that the write will skip. */
  private void addMissingRowErrors(Mutation mutation) {
    WriteResult dryRun =
        cluster
            .startWrite(table, new CheckedMutation(mutation, CheckedMutation.DRY_RUN), null)
            .join();
    List<List<Value>> skipped = Objects.requireNonNull(dryRun.returned()).rows();
    // If another reader has advanced the position, the dry run saw later rows, and this one must
    // stop.
    if (!skipped.isEmpty()
        && cluster.getSequences(table).getOrDefault(ROW_PRODUCER_PREFIX + streamName, 0L)
            != submittedOffset) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "another reader has continued partition "
              + partition
              + " from offset "
              + submittedOffset);
    }
    skipped.forEach(
        index ->
            errors.add(Objects.requireNonNull(missingRowErrors.get(index.getFirst().getLong()))));
    errors.sort(Comparator.comparing(error -> Objects.requireNonNull(error.endOffset())));
  }

  private void submitRecords() {
    if (!hasUnsubmittedRecords()) {
      return;
    }
    Mutation mutation =
        table.primaryKey().isEmpty()
            ? new InsertRows(batches, null, "UTC")
            : new MutationSequence(batches, List.copyOf(steps));
    if (!missingRowErrors.isEmpty()) {
      addMissingRowErrors(mutation);
    }
    errors.removeIf(error -> Objects.requireNonNull(error.endOffset()) <= submittedErrorOffset);
    CompletableFuture<?> errorsStored = CompletableFuture.completedFuture(Message.DONE);
    if (!errors.isEmpty()) {
      long errorOffset = Objects.requireNonNull(errors.getLast().endOffset());
      errorsStored =
          writeErrors(errors, "kafka-errors/" + streamName, submittedErrorOffset, errorOffset)
              .thenAccept(result -> errorCount.addAndGet(result.rowCount()));
      submittedErrorOffset = errorOffset;
    }
    WriteId writeId = createRowWriteId();
    write =
        errorsStored
            .thenCompose(_ -> cluster.startWrite(table, mutation, writeId))
            .thenRun(() -> storedOffset = writeId.sequence());
    writeNanos = System.nanoTime();
    submittedOffset = readOffset;
    writtenBytes = bufferedBytes;
    bufferedBytes = 0;
    steps.clear();
    missingRowErrors.clear();
    changeCount = 0;
    batches = new ArrayList<>();
    errors = new ArrayList<>();
  }
}
