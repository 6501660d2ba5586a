package io.termflow.protocol.message;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.RecordCodec;
import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ConnectorPosition;
import io.termflow.protocol.model.LegacyPosition;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RowTimes;
import io.termflow.protocol.model.SourceChange;
import io.termflow.protocol.model.StateTable;
import io.termflow.protocol.model.WriteDigest;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Requests to a log server. */
public sealed interface LogMessage extends Message {
  /**
   * Identifies a write of one producer, whose sequence numbers rise. The log refuses a repeat if it
   * and its original both have a {@code digest}, and those do not match.
   */
  record WriteId(
      String producer,
      long sequence,
      @Nullable Continuation continuation,
      @Nullable WriteDigest digest) {
    private static final String PART_PREFIX = " (write_id part ";

    public WriteId(String producer, long sequence, @Nullable Continuation continuation) {
      this(producer, sequence, continuation, null);
    }

    public WriteId(String producer, long sequence) {
      this(producer, sequence, null);
    }

    public WriteId withDigest(@Nullable WriteDigest newDigest) {
      return new WriteId(producer, sequence, continuation, newDigest);
    }

    public String formatValue() {
      return producer + ":" + sequence;
    }

    /** Returns the id of a batch's commit to a table, after {@code index} earlier ones to it. */
    public WriteId getPart(int index) {
      return index == 0 ? this : new WriteId(producer + PART_PREFIX + index + ")", sequence);
    }

    /** Selects the partition. All parts have the same one, which keeps the producer's order. */
    public int getProducerHash() {
      int end = producer.lastIndexOf(PART_PREFIX);
      return (end < 0 ? producer : producer.substring(0, end)).hashCode();
    }

    public TermflowException createOlderError(long latestSequence, String tableName) {
      return new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "write_id \""
              + formatValue()
              + "\" is older than the producer's latest sequence "
              + latestSequence
              + " for table \""
              + tableName
              + "\"");
    }

    public TermflowException createReuseError(String tableName) {
      return new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "write_id \""
              + formatValue()
              + "\" was already used for another statement or other rows in table \""
              + tableName
              + "\"; a retry must be identical, and a new write needs a higher sequence");
    }

    public @Nullable ConnectorPosition getPosition() {
      return continuation == null ? null : continuation.position();
    }
  }

  /**
   * Directs a write to {@code partition}, and refuses it unless the producer's latest sequence is
   * {@code previousSequence}, which is 0 before its first write. The log stores {@code position}
   * with the write, and a write with the same sequence is a repeat only if it has the same one.
   */
  record Continuation(long previousSequence, int partition, @Nullable ConnectorPosition position) {
    public Continuation(long previousSequence, int partition) {
      this(previousSequence, partition, null);
    }
  }

  /**
   * One-way, as the first message of a connection. The server refuses all of its requests unless it
   * is a member of {@code group}, because its address may have belonged to another group.
   */
  record ExpectGroup(int group) implements LogMessage {}

  /** To the leader; linearizable. */
  record GetSequences(long tableId) implements LogMessage, Request<Sequences> {}

  /** The latest sequence of each named producer of a table. */
  record Sequences(Map<String, Long> sequences) implements LogMessage {}

  /** To the leader; linearizable. The offsets and the producers are of the same instant. */
  record GetLogPositions(GetLogOffsets tables) implements LogMessage, Request<LogPositions> {}

  /** {@code moveCount} rises whenever one of the producers leaves or enters a partition. */
  record LogPositions(List<PartitionRange> ranges, List<ProducerPosition> producers, long moveCount)
      implements LogMessage {}

  /**
   * The latest write of a named producer.
   *
   * @param rowCount the number for its command tag
   * @param outcomes see {@link Mutation#listOutcomes}
   * @param digest null for a write of a connector, or of a release that stored none
   */
  record ProducerPosition(
      long tableId,
      String producer,
      long sequence,
      long rowCount,
      @Added List<StatementOutcome> outcomes,
      @Added @Nullable LegacyPosition legacyPosition,
      @Added @Nullable WriteDigest digest,
      @Added @Nullable ConnectorPosition position) {
    public ProducerPosition {
      outcomes = PackedOutcomes.packOutcomes(outcomes);
      position = ConnectorPosition.migrateLegacy(legacyPosition, position);
      legacyPosition = null;
    }

    public ProducerPosition(
        long tableId,
        String producer,
        long sequence,
        long rowCount,
        List<StatementOutcome> outcomes,
        @Nullable ConnectorPosition position,
        @Nullable WriteDigest digest) {
      this(tableId, producer, sequence, rowCount, outcomes, null, digest, position);
    }

    /** Returns what one statement reported. A write without outcomes is a single statement. */
    public StatementOutcome getOutcome(int index) {
      return index < outcomes.size()
          ? outcomes.get(index)
          : new StatementOutcome(index == 0 ? rowCount : 0, null);
    }
  }

  /** What a statement of a transaction block reported. */
  record StatementOutcome(long rowCount, @Nullable SqlState error) {}

  /** One atomic statement. Rows have all of the table's columns, and satisfy NOT NULL. */
  sealed interface Mutation {
    /**
     * Returns {@link MutationSequence#outcomes} of a transaction block; empty for one statement.
     */
    default List<StatementOutcome> listOutcomes() {
      return switch (this) {
        case MutationSequence sequence -> sequence.outcomes();
        case RecordWriteId recorded -> recorded.outcomes();
        default -> List.of();
      };
    }

    default boolean isSameUpsert(Mutation other) {
      return this instanceof InsertRows insert && insert.onConflict() != null && equals(other);
    }

    /** Returns whether this is a write, not a dry run, with {@link StepReport#ROW_COUNTS}. */
    default boolean storesRowCounts() {
      return this instanceof MutationSequence sequence
          && sequence.report() == StepReport.ROW_COUNTS;
    }

    /** Returns whether the last step is a {@link ReturnRows} without a digest. */
    default boolean returnsRows() {
      return this instanceof MutationSequence sequence
          && !sequence.steps().isEmpty()
          && sequence.steps().getLast().mutation() instanceof ReturnRows last
          && last.digest() == null;
    }

    default boolean isDryRun() {
      return this instanceof CheckedMutation checked
          && checked.expectedRowCount() == CheckedMutation.DRY_RUN;
    }
  }

  /** Without {@code onConflict}, a duplicate primary key is an error. */
  record InsertRows(List<Batch> rows, @Nullable ConflictAction onConflict, String timeZone)
      implements Mutation {}

  /**
   * {@link InsertRows} without ON CONFLICT, whose caller has encoded the rows. It is never sent.
   */
  record InsertEncodedRows(List<EncodedBatch> rows, String timeZone) implements Mutation {}

  /**
   * ON CONFLICT. Expressions see the existing row followed by the excluded one.
   *
   * @param newValues one per column; empty for DO NOTHING
   */
  record ConflictAction(List<Expression> newValues, @Nullable Expression filter) {}

  /** In a {@link MutationSequence} that is sent, stands for the mutation of the previous step. */
  record PreviousMutation() implements Mutation {}

  /** {@code newValues} has one expression per column. No expression contains now(). */
  record UpdateRows(@Nullable Expression filter, List<Expression> newValues, String timeZone)
      implements Mutation {}

  record DeleteRows(@Nullable Expression filter, String timeZone) implements Mutation {}

  /**
   * Applies {@code mutation} to a table with a primary key only if it affects {@code
   * expectedRowCount} rows, and otherwise fails with SQLSTATE 40001.
   */
  record CheckedMutation(Mutation mutation, long expectedRowCount) implements Mutation {
    /** As the expected count: reports the row count or the error, and changes nothing. */
    public static final long DRY_RUN = -1;
  }

  /**
   * The statements of a transaction block on a table with a primary key; each sees the earlier
   * ones.
   *
   * @param outcomes for a repeat of the block: one for each statement whose result depends on
   *     stored rows, including those that failed or were rolled back to a savepoint
   */
  record MutationSequence(
      List<Batch> rows,
      List<MutationStep> steps,
      List<StatementOutcome> outcomes,
      StepReport report)
      implements Mutation {
    public MutationSequence(List<Batch> rows, List<MutationStep> steps) {
      this(rows, steps, List.of());
    }

    public MutationSequence(
        List<Batch> rows, List<MutationStep> steps, List<StatementOutcome> outcomes) {
      this(rows, steps, outcomes, StepReport.NONE);
    }
  }

  /** What {@link WriteResult#returned} has for a {@link MutationSequence}. */
  enum StepReport {
    NONE,
    /** A row with the row count of each step. A write stores the counts before its outcomes. */
    ROW_COUNTS,
    /** The rows of the final {@link ReturnRows}, and then a row with the digest of each step. */
    DIGESTS
  }

  /**
   * {@code mutation} has no rows of its own, and inserts the sequence's next {@code inputRowCount}.
   * The sequence fails with 40001 unless it affects {@code expectedRowCount} rows, or that is
   * negative. It also fails unless the rows that the step writes have {@code expectedDigest}, or
   * that is null.
   */
  record MutationStep(
      Mutation mutation,
      long inputRowCount,
      long expectedRowCount,
      @Nullable String expectedDigest) {
    public MutationStep(Mutation mutation, long inputRowCount, long expectedRowCount) {
      this(mutation, inputRowCount, expectedRowCount, null);
    }
  }

  /**
   * A step with RETURNING, which reads {@code columns} of the rows that {@code mutation} affects.
   * Without {@code digest}, a sequence that ends with this step reports those values, unless it is
   * a repeat. With it, the step fails with 40001 unless the values have that digest.
   *
   * @param checks expressions on the table's columns, whose error on an affected row fails the step
   * @param scans if there are any, they replace {@code columns}: each reads the affected rows, and
   *     its index precedes the values of each of its rows
   */
  record ReturnRows(
      Mutation mutation,
      List<Integer> columns,
      @Nullable String digest,
      List<Expression> checks,
      List<ScanSpec> scans)
      implements Mutation {
    public ReturnRows(Mutation mutation, List<Integer> columns, @Nullable String digest) {
      this(mutation, columns, digest, List.of(), List.of());
    }
  }

  /** The values that a {@link ReturnRows} step reads. */
  record ReturnedRows(List<List<Value>> rows) {
    public List<Batch> toBatches(List<DataType> types) {
      return rows.stream()
          .gather(Gatherers.windowFixed(Batch.TARGET_ROW_COUNT))
          .map(part -> Batch.fromRows(types, part))
          .toList();
    }

    public String computeDigest() {
      return UUID.nameUUIDFromBytes(RecordCodec.encode(ReturnedRows.class, this)).toString();
    }
  }

  /**
   * A step whose rows each replace the row with their key, or with {@code isDeletion} remove it.
   */
  record MergeRows(boolean isDeletion) implements Mutation {
    public static final MergeRows STORE = new MergeRows(false);
    public static final MergeRows DELETE = new MergeRows(true);
  }

  /**
   * Changes a table that follows a source database, and its {@link StateTable}. The result has a
   * row for each {@link MergeProblem}, unless the write is a repeat.
   */
  sealed interface SourceMutation extends Mutation {}

  /**
   * Applies consecutive events of one partition. A truncate among them is only examined; {@link
   * SweepRows} applies it.
   *
   * @param rows those of {@code changes}, in order; further ones are ignored
   * @param skipsProblems otherwise an event that cannot be applied fails the statement with 23000
   */
  record MergeChanges(
      List<Batch> rows,
      int partition,
      List<SourceChange> changes,
      MergeContext context,
      boolean skipsProblems)
      implements SourceMutation {}

  /**
   * Applies consecutive records of one partition of an upsert topic.
   *
   * @param rows one for each of {@code records}; that of a tombstone has only its key
   * @param expiryMillis the tombstones whose {@code nowMillis} was below it can be forgotten
   * @param skipsProblems otherwise a record of unknown order fails the statement with 23000
   */
  record MergeUpserts(
      List<Batch> rows,
      int partition,
      List<UpsertRecord> records,
      long nowMillis,
      long expiryMillis,
      boolean skipsProblems)
      implements SourceMutation {}

  /** {@code timestampMillis} is negative if the record has none. */
  record UpsertRecord(long offset, long timestampMillis, boolean isTombstone) {}

  /**
   * Deletes any number of rows atomically: those before {@code truncate}, or if that is null, those
   * that the latest snapshot omits. Fails with 23000 if the order of a row is unknown.
   */
  record SweepRows(int partition, @Nullable SourceChange truncate, MergeContext context)
      implements SourceMutation {}

  /**
   * Follows the last event of every partition. It deletes expired state, and finds what later
   * events should have resolved. With {@code acceptsProblems}, the table keeps its rows and forgets
   * those problems; with {@code keepsMissingRows}, it does so for the rows that a snapshot omits.
   */
  record CheckChanges(MergeContext context, boolean acceptsProblems, boolean keepsMissingRows)
      implements SourceMutation {}

  /** Stores or deletes state rows, as a restore does. */
  record StoreState(Batch rows, boolean isDeletion) implements SourceMutation {}

  /**
   * Why the event at {@code offset} of {@code partition} cannot be applied, or left as it is.
   *
   * @param rewindOffset the first skipped event of a false repeat, and otherwise -1
   */
  record MergeProblem(Kind kind, int partition, long offset, long rewindOffset, String message) {
    public enum Kind {
      /** The event omits values that the table does not have. */
      OMITTED_VALUES,
      UNKNOWN_ORDER,
      /** Several source rows have one key of the table. */
      KEY_CONFLICT,
      /** A snapshot omits rows that the table has. */
      MISSING_ROWS,
      /** The same, but the snapshot's last row is not in the topic, so it can be incomplete. */
      UNFINISHED_SNAPSHOT,
      /** The events before this one were skipped as repeats, but are none. Read them again. */
      FALSE_REPEAT
    }

    public static MergeProblem fromRow(List<Value> row) {
      return new MergeProblem(
          Kind.valueOf(row.get(0).getString()),
          (int) row.get(1).getLong(),
          row.get(2).getLong(),
          row.get(3).getLong(),
          row.get(4).getString());
    }

    public List<Value> toRow() {
      return List.of(
          Value.of(kind.name()),
          Value.of(partition),
          Value.of(offset),
          Value.of(rewindOffset),
          Value.of(message));
    }
  }

  /**
   * Changes no row, and records the statement's write id as that of a write of {@code rowCount}
   * rows.
   */
  record RecordWriteId(long rowCount, List<StatementOutcome> outcomes) implements Mutation {}

  /**
   * Makes {@code offset} the first offset of a partition that has no rows yet, as if retention had
   * removed the earlier ones, which {@code rowTimes} describe. A restore uses it.
   */
  record StartPartition(long offset, List<RowTimes> rowTimes) implements Mutation {}

  sealed interface WriteResponse extends LogMessage {}

  /** {@code rowCount} is the number for the command tag. */
  record WriteResult(
      int partition, long endOffset, long rowCount, @Added @Nullable ReturnedRows returned)
      implements WriteResponse {
    /** The result of any write but one with {@link ReturnRows}. */
    public WriteResult(int partition, long endOffset, long rowCount) {
      this(partition, endOffset, rowCount, null);
    }

    public WriteResult withReturned(@Nullable ReturnedRows rows) {
      return new WriteResult(partition, endOffset, rowCount, rows);
    }
  }

  /**
   * The only partition that accepts a named producer's writes after its first {@code moveCount}
   * moves.
   */
  record ProducerOwner(int partition, long moveCount) {}

  /**
   * Proves that the previous owner has committed a producer's move to {@code owner}, and has the
   * producer's latest write. As the response to a write, it redirects the write to that owner.
   */
  record ProducerHandover(
      ProducerOwner owner,
      long sequence,
      WriteResult result,
      List<StatementOutcome> outcomes,
      @Nullable WriteDigest digest)
      implements WriteResponse {}

  /**
   * To the leader of {@code partition}: makes {@code targetPartition} the owner of a named
   * producer, if {@code partition} is its owner and it has written before.
   *
   * @param handover null for the producer's home partition, if no move is known
   */
  record MoveProducer(
      long tableId,
      String producer,
      int partition,
      @Nullable ProducerHandover handover,
      int targetPartition)
      implements LogMessage, Request<ProducerLocation> {}

  /**
   * @param handover null if the producer has never moved
   * @param isPostponed whether it stays because a view has not committed its latest write
   */
  record ProducerLocation(@Nullable ProducerHandover handover, boolean isPostponed)
      implements LogMessage {}

  /**
   * A read of one partition, through each of {@code scans}.
   *
   * @param fromOffset -1 for the oldest retained offset
   * @param toOffset the end of a statement, or -1 for the committed end
   * @param missingValues see {@link Relation.Table#listMissingValues}
   * @param targetRowCount the read stops at the first end of a statement at which its scans
   *     together have selected this many rows
   * @param readsState whether the scans read the {@link StateTable} instead of the table
   */
  record PartitionRead(
      long tableId,
      int partition,
      long fromOffset,
      long toOffset,
      List<ScanSpec> scans,
      List<Expression.Literal> missingValues,
      long targetRowCount,
      boolean readsState) {
    /** As {@code fromOffset}: reads no rows, and only reports the committed end. */
    public static final long END = -2;

    public PartitionRead(
        long tableId,
        int partition,
        long fromOffset,
        long toOffset,
        List<ScanSpec> scans,
        List<Expression.Literal> missingValues,
        long targetRowCount) {
      this(tableId, partition, fromOffset, toOffset, scans, missingValues, targetRowCount, false);
    }

    public PartitionRead(
        long tableId,
        int partition,
        long fromOffset,
        long toOffset,
        List<ScanSpec> scans,
        List<Expression.Literal> missingValues) {
      this(tableId, partition, fromOffset, toOffset, scans, missingValues, Long.MAX_VALUE);
    }

    /** A read of columns that every stored row has. */
    public PartitionRead(
        long tableId, int partition, long fromOffset, long toOffset, List<ScanSpec> scans) {
      this(tableId, partition, fromOffset, toOffset, scans, List.of());
    }
  }

  /**
   * The committed rows {@code [startOffset, nextOffset)}; a size limit can end them anywhere. A
   * table with a primary key yields weighted changes, whose sum from the oldest retained offset to
   * the end of a statement is its content.
   *
   * @param isStatementEnd whether {@code nextOffset} is between two statements
   * @param endOffset the committed end of the partition
   * @param batches by scan
   */
  record PartitionData(
      long startOffset,
      long nextOffset,
      boolean isStatementEnd,
      long endOffset,
      List<List<Batch>> batches) {}

  /**
   * A batch whose columns and weights are encoded separately, so they are copied without decoding.
   */
  record EncodedBatch(
      int rowCount,
      List<byte[]> columns,
      byte @Nullable [] weights,
      @Added @Nullable StateRows state) {
    public EncodedBatch(int rowCount, List<byte[]> columns, byte @Nullable [] weights) {
      this(rowCount, columns, weights, null);
    }
  }

  /**
   * The rows of a stored batch that belong to the {@link StateTable}. They count in the batch's
   * {@code rowCount}, but are not in its columns.
   *
   * @param indexes a bit set of their indexes in the batch
   */
  record StateRows(byte[] indexes, EncodedBatch rows) {}

  /** The rows of one statement. Its encoding is the statement's payload. */
  record EncodedRows(List<EncodedBatch> batches) {}

  /**
   * The next rows of a statement. The server keeps them until the write or the end of the
   * connection.
   */
  record UploadPiece(long uploadId, EncodedBatch rows) implements LogMessage, Request<Done> {}

  /**
   * To the leader. The rows are the uploaded ones followed by {@code lastRows}.
   *
   * @param isGeneratedId whether the client chose {@code writeId}; only recent such ids are kept
   * @param hasUnansweredAttempt whether an earlier attempt can still arrive; a refusal of a
   *     generated id is then recorded, so that it is final
   * @param unansweredMillis the time since the first attempt
   * @param mutation without its rows
   * @param handover as for {@link MoveProducer}
   */
  record WriteStatement(
      Relation.Table table,
      int partition,
      WriteId writeId,
      boolean isGeneratedId,
      boolean hasUnansweredAttempt,
      long unansweredMillis,
      Mutation mutation,
      long uploadId,
      List<EncodedBatch> lastRows,
      @Nullable ProducerHandover handover)
      implements LogMessage, Request<WriteResponse> {}

  /** To any replica. One that may be behind refuses with {@code CANNOT_CONNECT_NOW}. */
  record FetchPartitions(List<PartitionRead> reads)
      implements LogMessage, Request<FetchedPartitions> {}

  /**
   * {@code penaltyMillis} is added to this replica's round trip when a client compares replicas.
   */
  record FetchedPartitions(List<EncodedPartitionData> partitions, long penaltyMillis)
      implements LogMessage {}

  /**
   * The wire form of {@link PartitionData}. {@code scannedBytes} is the stored size of its rows,
   * with all columns and before any filter.
   */
  record EncodedPartitionData(
      long startOffset,
      long nextOffset,
      boolean isStatementEnd,
      long endOffset,
      List<List<EncodedBatch>> batches,
      long scannedBytes,
      @Nullable SharedRows sharedRows) {}

  /**
   * Replaces the batches of a read whose scans would repeat too much of one block.
   *
   * @param rows has all columns of the table; those that no scan needs are empty
   * @param rowMasks by scan, a {@link java.util.BitSet} of the selected rows
   */
  record SharedRows(EncodedBatch rows, List<byte[]> rowMasks) {}

  /** To the worker that caches a log group for the sender's host. */
  record FetchCached(List<PartitionRead> reads) implements LogMessage, Request<CachedPartitions> {}

  /** {@code partitions} is null unless the cache could serve every read. */
  record CachedPartitions(@Nullable List<EncodedPartitionData> partitions) implements LogMessage {}

  /** To the same worker: what the sender has recently fetched from {@code group}. */
  record ReportFetchRate(
      Address worker, int group, long bytesPerSecond, List<PartitionRate> partitions)
      implements LogMessage, Request<CacheDecision> {}

  /** How fast a partition grows. */
  record PartitionRate(long tableId, int partition, long bytesPerSecond) {}

  record CacheDecision(boolean shouldUseCache) implements LogMessage {}

  /** To the leader; linearizable. Reads a table with a primary key through its index. */
  record ReadIndex(Relation.Table table, List<IndexRead> reads)
      implements LogMessage, Request<IndexResults> {}

  /**
   * Reads {@code columns} of the rows with {@code keys}, or if {@code firstRowCount} is positive,
   * of up to that many rows with the lowest keys.
   */
  record IndexRead(List<List<Value>> keys, int firstRowCount, List<Integer> columns) {}

  /**
   * @param range ends where the table has the rows; null if the index cannot serve reads now
   * @param results of the first reads, and at least of one
   */
  record IndexResults(@Nullable PartitionRange range, List<IndexResult> results)
      implements LogMessage {
    public static final IndexResults UNAVAILABLE = new IndexResults(null, List.of());
  }

  /** {@code isComplete} if the rows are all that have the keys, or all of the table. */
  record IndexResult(List<EncodedBatch> rows, boolean isComplete) {}

  /** To the leader; linearizable. */
  record GetLogOffsets(List<Long> tableIds, List<Integer> partitionCounts)
      implements LogMessage, Request<LogOffsets> {}

  record LogOffsets(List<PartitionRange> ranges) implements LogMessage {
    /** Both offsets of a partition that is moving, or has moved to another group. */
    public static final long MOVED = -1;
  }

  /**
   * To the leader, which answers once each write with a {@link Relation.Table#renameCount} below
   * {@code renameCount} is applied, or can only be refused with {@code STALE_CATALOG}.
   */
  record FenceWrites(long tableId, int partitionCount, long renameCount)
      implements LogMessage, Request<LogOffsets> {}

  /** To the leader; linearizable. It also answers for a table that was dropped. */
  record GetWriteFence(long tableId) implements LogMessage, Request<WriteFence> {}

  /** The highest count of a table's {@link FenceWrites}, or 0. */
  record WriteFence(long renameCount) implements LogMessage {}

  /** To the leader; linearizable. */
  record GetRowTimes(long tableId, int partition) implements LogMessage, Request<PartitionTimes> {}

  /** In order. Nothing is known about an offset that none of {@code rowTimes} covers. */
  record PartitionTimes(List<RowTimes> rowTimes) implements LogMessage {}

  /** Only the leader answers, after it has confirmed its leadership. */
  record GetLogProgress() implements LogMessage, Request<LogProgress> {}

  /**
   * From a replica that is recovering. It may have lost blocks that it had acknowledged, so the
   * leader answers after the statements in progress have ended.
   */
  record GetRecoveryTarget() implements LogMessage, Request<LogProgress> {}

  /** An entry count is comparable only with those of the same {@code historyId}. */
  record LogProgress(long appliedEntryCount, @Added @Since(2) long historyId)
      implements LogMessage {}

  /** The leader appends no entry for {@code durationMillis}; 0 ends an earlier pause. */
  record PauseWrites(long durationMillis) implements LogMessage, Request<Done> {}

  /** For some seconds, the leader deletes no row of {@code ranges} that a base has replaced. */
  record RetainRows(List<PartitionRange> ranges) implements LogMessage, Request<Done> {}

  /** To the leader, from a follower whose disk is too full to apply the entries that free it. */
  record GetRemovedRows(Address follower) implements LogMessage, Request<RemovedRows> {}

  /** The row files below {@code firstOpenFileId} are deleted, except for {@code usedFileIds}. */
  record RemovedRows(List<PartitionFloor> floors, List<Long> usedFileIds, long firstOpenFileId)
      implements LogMessage {}

  record PartitionFloor(long tableId, int partition, int generation, long floorOffset) {}

  /** Where every replica stores a block of a large statement. */
  record BlockAddress(long fileId, long position, int length, int rowCount) {}

  /**
   * From the leader, before the block's statement is in an entry. It is answered after the sync.
   */
  record StoreBlock(BlockAddress address, EncodedBatch rows) implements LogMessage, Request<Done> {}

  /** From a replica that lacks the rows from {@code fromOffset} on. */
  record CopyBlocks(long tableId, int partition, int generation, long fromOffset)
      implements LogMessage, Request<CopiedBlocks> {}

  /** Consecutive blocks, possibly none. The rows below {@code floorOffset} are deleted. */
  record CopiedBlocks(long floorOffset, List<StoredBlock> blocks) implements LogMessage {}

  /**
   * Consecutive rows of a partition.
   *
   * @param isStatementEnd whether the last row ends a statement
   * @param timeMicros when the newest row was written
   */
  record StoredBlock(long startOffset, EncodedBatch rows, boolean isStatementEnd, long timeMicros) {
    public long getEndOffset() {
      return startOffset + rows.rowCount();
    }
  }
}
