package io.termflow.log.leader;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.log.index.TableIndexes;
import io.termflow.log.limits.LogLimits;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogState;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.state.ProducerTable;
import io.termflow.log.storage.SegmentStore;
import io.termflow.log.table.KeyedTable;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.ReturnedRows;
import io.termflow.protocol.message.LogMessage.StatementOutcome;
import io.termflow.protocol.message.LogMessage.StoreBlock;
import io.termflow.protocol.message.LogMessage.SweepRows;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.LogMessage.WriteStatement;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RowTimes;
import io.termflow.protocol.model.WriteDigest;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns statements into commands during one term. A term starts with all earlier entries applied,
 * and a producer has one statement in progress at most, so the applied state decides exactly
 * whether a write id is a repeat.
 */
final class StatementWriter {
  private static final long PRELOAD_STEP_MILLIS = 1_000;
  private static final long MAX_UNWRITTEN_BYTES = 128 << 20;

  /** How long a request can have been on its way; a client abandons it after this time. */
  private static final long MAX_TRANSIT_MILLIS = 30_000;

  /** This many outcomes take less memory than the rest of their producer's record. */
  private static final int MAX_UNCHECKED_OUTCOME_COUNT = 16;

  /** An error can quote a value of any size. */
  private static final int MAX_REFUSAL_LENGTH = 4096;

  /** Separates the submission of a statement's last command from its application. */
  private record Submission(CompletableFuture<Done> applied, @Nullable ReturnedRows returned) {
    Submission(CompletableFuture<Done> applied) {
      this(applied, null);
    }
  }

  /** Runs {@code commit} once its rows are {@code stored}, and when it is its turn. */
  private interface CommitOrder {
    CompletableFuture<Submission> submitAfter(
        CompletableFuture<?> stored, Supplier<Submission> commit);
  }

  private final EventLoop loop;
  private final LogState state;
  private final CommandAppender appender;
  private final CompletableFuture<BlockAllocator> allocator;
  private final BlockReplicator replicator;
  private final DiskSpace diskSpace;
  private final TableIndexes indexes;
  private final LogLimits limits;

  private final Compactor compactor;
  private final Map<Long, TableQueue> tableQueues = new HashMap<>();

  /** The statements in progress. */
  private final Map<CompletableFuture<?>, Long> tableIdsByResult = new LinkedHashMap<>();

  StatementWriter(
      EventLoop loop,
      LogState state,
      CommandAppender appender,
      CompletableFuture<BlockAllocator> allocator,
      BlockReplicator replicator,
      DiskSpace diskSpace,
      TableIndexes indexes,
      LogLimits limits,
      Compactor compactor) {
    this.compactor = compactor;
    this.loop = loop;
    this.state = state;
    this.appender = appender;
    this.allocator = allocator;
    this.replicator = replicator;
    this.diskSpace = diskSpace;
    this.indexes = indexes;
    this.limits = limits;
  }

  CompletableFuture<WriteResult> writeStatement(Statement statement) {
    var reservedBytes = new AtomicLong();
    LongConsumer diskReservation =
        payloadBytes -> {
          // The rows of a small statement are in its entry and in a segment.
          long byteCount =
              payloadBytes <= limits.maxInlineBytes() ? 2 * payloadBytes : payloadBytes;
          diskSpace.reserveBytes(
              DiskSpace.Use.STATEMENT,
              DiskSpace.describeTable(statement.getTable().name()),
              byteCount);
          reservedBytes.addAndGet(byteCount);
        };
    CompletableFuture<WriteResult> result =
        CompletableFuture.completedFuture(statement)
            .thenCompose(_ -> startStatement(statement, diskReservation));
    tableIdsByResult.put(result, statement.getTable().id());
    return result
        .whenComplete(
            (_, _) -> {
              tableIdsByResult.remove(result);
              diskSpace.releaseBytes(reservedBytes.get());
            })
        .exceptionallyCompose(failure -> recordRefusal(statement, TermflowException.from(failure)));
  }

  /** Completes when the table's statements that are in progress now have succeeded or failed. */
  CompletableFuture<Done> awaitStatements(long tableId) {
    return CompletableFuture.allOf(
            tableIdsByResult.entrySet().stream()
                .filter(entry -> entry.getValue() == tableId)
                .map(Map.Entry::getKey)
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> Message.DONE);
  }

  void removeTable(long tableId) {
    TableQueue queue = tableQueues.remove(tableId);
    if (queue != null) {
      queue.removeTable();
      compactor.abortCompaction(queue);
    }
  }

  TableQueue obtainQueue(long tableId) {
    return tableQueues.computeIfAbsent(
        tableId, _ -> new TableQueue(loop, state, appender, replicator, indexes, tableId));
  }

  void removeTables() {
    List.copyOf(tableQueues.keySet()).forEach(this::removeTable);
  }

  private CompletableFuture<WriteResult> startStatement(
      Statement statement, LongConsumer diskReservation) {
    WriteResult original = findResult(statement);
    // The rows that a dry run returns are not stored, so its repeat runs again.
    if (original != null && !statement.request().mutation().isDryRun()) {
      return CompletableFuture.completedFuture(original);
    }
    checkOriginalIsNotEvicted(statement);
    TermflowException refusal = statement.refusal();
    if (refusal != null) {
      throw refusal;
    }
    checkContinuation(statement);
    checkWriteFence(statement);
    checkOutcomeMemory(statement);
    if (state.getUnwrittenBytes() > MAX_UNWRITTEN_BYTES) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "the log disk is " + state.getUnwrittenBytes() + " bytes behind the writes");
    }

    CompletableFuture<Submission> submitted;
    if (statement.request().mutation()
        instanceof LogMessage.StartPartition(long offset, List<RowTimes> rowTimes)) {
      submitted =
          appender
              .submitCommand(
                  new LogCommand.SetFirstOffset(
                      statement.getPartition(),
                      offset,
                      rowTimes,
                      !statement.getTable().primaryKey().isEmpty()))
              .thenCompose(
                  _ ->
                      submitRows(
                          statement,
                          new KeyedTable.Outcome(List.of(), 0),
                          (stored, commit) -> stored.thenApply(_ -> commit.get())));
    } else if (statement.getTable().primaryKey().isEmpty()) {
      long rowCount =
          statement.request().mutation() instanceof RecordWriteId id
              ? id.rowCount()
              : statement.rowCount();
      diskReservation.accept(EncodedBatches.countBytes(statement.input()));
      submitted =
          submitRows(
              statement,
              new KeyedTable.Outcome(statement.input(), rowCount),
              (stored, commit) -> stored.thenApply(_ -> commit.get()));
    } else if (statement.request().mutation() instanceof SweepRows sweep) {
      submitted = enqueueSweep(statement, sweep);
    } else {
      submitted = enqueueKeyedStatement(statement, diskReservation);
    }
    return submitted
        .thenCompose(Submission::applied)
        .thenApply(
            _ -> {
              WriteResult result = findResult(statement);

              if (result == null) {
                throw new TermflowException(
                    SqlState.INTERNAL_ERROR,
                    "the result of write " + statement.request().writeId() + " is missing");
              }
              return statement.request().mutation().storesRowCounts()
                  ? result
                  : result.withReturned(submitted.join().returned());
            });
  }

  /**
   * Returns the result of the statement's write id if that is the producer's latest; null for a new
   * id.
   */
  private @Nullable WriteResult findResult(Statement statement) {
    Relation.Table table = statement.getTable();
    if (state.isDropped(table.id())) {
      throw new TermflowException(
          SqlState.UNDEFINED_TABLE, "relation \"" + table.name() + "\" does not exist");
    }
    state.getSeals().checkNotSealed(statement.getPartition());
    WriteId writeId = statement.request().writeId();
    ProducerTable.LastWrite last = state.getProducers().getLastWrite(statement.getProducer());
    if (last != null && writeId.sequence() < last.sequence()) {
      throw writeId.createOlderError(last.sequence(), table.name());
    }
    if (last == null || writeId.sequence() > last.sequence()) {
      return null;
    }
    ProducerTable.Refusal refusal = last.refusal();
    if (refusal != null) {
      throw new TermflowException(refusal.sqlState(), refusal.message());
    }
    if (!Objects.equals(last.position(), writeId.getPosition())) {
      checkContinuation(statement);
    }
    if (writeId.digest() instanceof WriteDigest digest
        && last.digest() instanceof WriteDigest original
        && !digest.isRepeatOf(original)) {
      throw writeId.createReuseError(table.name());
    }
    WriteResult result = requireNonNull(last.result());
    Mutation mutation = statement.request().mutation();
    if (mutation.storesRowCounts()) {
      return result.withReturned(
          new ReturnedRows(
              last.outcomes().stream()
                  .map(outcome -> List.of(Value.of(outcome.rowCount())))
                  .toList()));
    }
    if (writeId.digest() != null && last.digest() == null && last.outcomes().isEmpty()) {
      // Tells the frontend that no digest has verified the repeat.
      return result.withReturned(new ReturnedRows(List.of()));
    }
    // A single statement can repeat a block, which has stored its row count as an outcome.
    return mutation.listOutcomes().isEmpty()
            && !last.outcomes().isEmpty()
            && last.outcomes().getFirst().error() == null
        ? new WriteResult(
            result.partition(), result.endOffset(), last.outcomes().getFirst().rowCount())
        : result;
  }

  /**
   * Without a record of its generated id, a retry is new only if that record cannot have been
   * evicted.
   */
  private void checkOriginalIsNotEvicted(Statement statement) {
    WriteStatement request = statement.request();
    if (request.isGeneratedId()
        && request.hasUnansweredAttempt()
        && !request.mutation().isDryRun()
        && state
            .getProducers()
            .hasEvictedSince(
                loop.getMonotonicMillis() - request.unansweredMillis() - MAX_TRANSIT_MILLIS)) {
      throw new TermflowException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the log has evicted the generated write ids from the time of the first attempt; set termflow.write_id to make a retry safe");
    }
  }

  private void checkContinuation(Statement statement) {
    WriteId writeId = statement.request().writeId();
    Continuation continuation = writeId.continuation();
    if (continuation == null) {
      return;
    }
    ProducerTable.LastWrite last = state.getProducers().getLastWrite(statement.getProducer());
    long sequence = last == null ? 0 : last.sequence();
    if (sequence != continuation.previousSequence()) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "producer \""
              + writeId.producer()
              + "\" is at sequence "
              + sequence
              + ", not "
              + continuation.previousSequence()
              + ", because another writer has continued it");
    }
  }

  /** A dry run is exempt, because it changes nothing. */
  private void checkWriteFence(Statement statement) {
    Relation.Table table = statement.getTable();
    if (table.renameCount() < state.getWriteFence(table.id())
        && !statement.request().mutation().isDryRun()) {
      throw new TermflowException(
          SqlState.STALE_CATALOG, "table \"" + table.name() + "\" was renamed during the write");
    }
  }

  /**
   * A table's outcomes can grow while they take less than what remains of the limit for all tables,
   * so its producers leave memory for every other table.
   */
  private void checkOutcomeMemory(Statement statement) {
    Mutation mutation = statement.request().mutation();
    int outcomeCount =
        mutation.listOutcomes().size()
            + (mutation instanceof LogMessage.MutationSequence sequence
                    && mutation.storesRowCounts()
                ? sequence.steps().size()
                : 0);
    if (statement.request().isGeneratedId() || outcomeCount <= MAX_UNCHECKED_OUTCOME_COUNT) {
      return;
    }
    ProducerTable producers = state.getProducers();
    ProducerTable.LastWrite last = producers.getLastWrite(statement.getProducer());
    long tableBytes = producers.getOutcomeBytes(statement.getTable().id());
    if ((last == null || outcomeCount > last.outcomes().size())
        && tableBytes > statement.memory().getMaxOutcomeBytes() - producers.getOutcomeBytes()) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the row counts of the latest batches of the producers of table \""
              + statement.getTable().name()
              + "\" fill their share of the log server's memory, "
              + tableBytes
              + " bytes; reuse a producer's name in termflow.write_id, send at most "
              + (MAX_UNCHECKED_OUTCOME_COUNT - 1)
              + " statements per id, or raise the server's --memory");
    }
  }

  /** Fails with {@code failure}, once no other attempt with a generated write id can succeed. */
  private CompletableFuture<WriteResult> recordRefusal(
      Statement statement, TermflowException failure) {
    // The failure can result from an earlier statement that the seal has canceled.
    state.getSeals().checkNotSealed(statement.getPartition());
    WriteStatement request = statement.request();
    ProducerTable.LastWrite last = state.getProducers().getLastWrite(statement.getProducer());
    if (!request.isGeneratedId()
        || !request.hasUnansweredAttempt()
        || failure.getSqlState().isRetryable()
        || (last != null && last.sequence() >= request.writeId().sequence())) {
      return CompletableFuture.failedFuture(failure);
    }
    String message = String.valueOf(failure.getMessage());
    ProducerTable.Refusal refusal =
        new ProducerTable.Refusal(
            failure.getSqlState(),
            message.substring(0, Math.min(message.length(), MAX_REFUSAL_LENGTH)));
    return appender
        .submitCommand(
            new LogCommand.RefuseWrite(
                new ProducerTable.LastWrite(
                    statement.getProducer(),
                    request.writeId().sequence(),
                    null,
                    refusal,
                    List.of(),
                    null,
                    null,
                    null)))
        .thenCompose(_ -> CompletableFuture.failedFuture(failure));
  }

  /** Indexes the rows of a partition that is moving here. Completes with false after a second. */
  CompletableFuture<Boolean> preloadTable(Relation.Table definition, PartitionBounds copied) {
    TableQueue queue = obtainQueue(definition.id());
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    var _ =
        queue
            .enqueueOperation(() -> queue.preloadTable(definition, copied))
            .handle((_, _) -> result.complete(true));
    loop.schedule(PRELOAD_STEP_MILLIS, () -> result.complete(false));
    return result;
  }

  private CompletableFuture<Submission> enqueueKeyedStatement(
      Statement statement, LongConsumer diskReservation) {
    TableQueue queue = obtainQueue(statement.getTable().id());
    return queue
        .enqueueStatement(
            () ->
                executeKeyedStatement(queue, statement, diskReservation, true)
                    .handle(
                        (outcome, failure) ->
                            failure == null
                                ? submitChanges(queue, statement, outcome)
                                : CompletableFuture.completedFuture(submitFailure(queue, failure)))
                    .thenCompose(submission -> submission))
        .thenCompose(submission -> submission);
  }

  private CompletableFuture<Submission> enqueueSweep(Statement statement, SweepRows sweep) {
    TableQueue queue = obtainQueue(statement.getTable().id());
    var outcome = new KeyedTable.Outcome(List.of(), 0);
    return queue.enqueueOperation(
        () ->
            queue
                .loadTable(statement.getTable())
                .thenCompose(
                    table ->
                        compactor.logPieces(
                            queue,
                            table,
                            stepBytes -> table.startSweep(sweep, stepBytes, statement.memory()),
                            (blocks, _) ->
                                submitCommit(
                                        statement,
                                        outcome,
                                        blocks.isEmpty()
                                            ? EncodedBatches.encodePayload(List.of())
                                            : new byte[0],
                                        blocks,
                                        -1)
                                    .applied()))
                .thenApply(Submission::new)
                .exceptionallyCompose(
                    failure ->
                        queue.discardTable().thenCompose(_ -> submitFailure(queue, failure))));
  }

  /** A damaged page closes the table, so the statement can succeed after another load. */
  private CompletableFuture<KeyedTable.Outcome> executeKeyedStatement(
      TableQueue queue, Statement statement, LongConsumer diskReservation, boolean canRepeat) {
    Mutation mutation = statement.request().mutation();
    return queue
        .loadTable(statement.getTable())
        .thenCompose(
            table -> {
              Supplier<KeyedTable.Outcome> execution =
                  () ->
                      table.executeStatement(
                          mutation, statement.input(), statement.memory(), diskReservation);
              KeyedTable.Outcome outcome =
                  table.runIfQuick(mutation, statement.rowCount(), execution);
              return outcome != null
                  ? CompletableFuture.completedFuture(outcome)
                  : loop.runBlocking(execution::get);
            })
        .exceptionallyCompose(
            failure ->
                canRepeat && SegmentStore.isDamage(TermflowException.from(failure))
                    ? executeKeyedStatement(queue, statement, diskReservation, false)
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * Completes when the table's next statement can run, with the submission of this one. The index
   * already has its changes, and is reverted if they do not reach the appender.
   */
  private CompletableFuture<CompletableFuture<Submission>> submitChanges(
      TableQueue queue, Statement statement, KeyedTable.Outcome outcome) {
    return compactor
        .compactWithStatement(
            queue,
            outcome.rows(),
            (blocks, baseRowCount) ->
                submitCommit(statement, outcome, new byte[0], blocks, baseRowCount).applied())
        .thenApply(
            applied ->
                (applied.isPresent()
                        ? CompletableFuture.completedFuture(new Submission(applied.get()))
                        : submitRows(statement, outcome, queue::submitInOrder))
                    .thenApply(
                        submission -> new Submission(submission.applied(), outcome.returned())));
  }

  /** An error can depend on uncommitted rows, so it is reported only once those are committed. */
  private CompletableFuture<Submission> submitFailure(TableQueue queue, Throwable failure) {
    if (TermflowException.from(failure).getSqlState() == SqlState.DISK_FULL) {
      // An entry for each refusal would use up the reserve.
      return CompletableFuture.completedFuture(
          new Submission(CompletableFuture.failedFuture(failure)));
    }
    return queue.submitInOrder(
        CompletableFuture.completedFuture(Message.DONE),
        () ->
            new Submission(
                appender
                    .submitCommand(new LogCommand.NoOperation())
                    .thenCompose(_ -> CompletableFuture.failedFuture(failure))));
  }

  /** The rows of a large statement are replicated first, and other statements run meanwhile. */
  private CompletableFuture<Submission> submitRows(
      Statement statement, KeyedTable.Outcome outcome, CommitOrder order) {
    if (EncodedBatches.countBytes(outcome.rows()) <= limits.maxInlineBytes()) {
      return order.submitAfter(
          CompletableFuture.completedFuture(Message.DONE),
          () ->
              submitCommit(
                  statement, outcome, EncodedBatches.encodePayload(outcome.rows()), List.of(), -1));
    }
    List<BlockAddress> addresses = new ArrayList<>();
    CompletableFuture<?> stored =
        allocator.thenCompose(
            files -> {
              List<StoreBlock> blocks =
                  outcome.rows().stream()
                      .map(rows -> files.allocateBlock(statement.getTable().id(), rows))
                      .toList();
              blocks.forEach(block -> addresses.add(block.address()));
              return replicator.replicateBlocks(blocks);
            });
    return order
        .submitAfter(
            stored,
            () -> {
              Submission submission = submitCommit(statement, outcome, new byte[0], addresses, -1);
              var _ =
                  submission
                      .applied()
                      .thenRun(() -> addresses.forEach(allocator.join()::markCommitted));
              return submission;
            })
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                for (BlockAddress address : addresses) {
                  allocator.join().discardBlock(address);
                  replicator.discardBlock(address);
                }
              }
            });
  }

  private Submission submitCommit(
      Statement statement,
      KeyedTable.Outcome outcome,
      byte[] payload,
      List<BlockAddress> blocks,
      long baseRowCount) {
    WriteStatement request = statement.request();

    return new Submission(
        appender.submitCommand(
            new LogCommand.CommitStatement(
                    0,
                    statement.getPartition(),
                    statement.getProducer(),
                    request.writeId().sequence(),
                    outcome.tagRowCount(),
                    baseRowCount,
                    payload,
                    blocks,
                    listOutcomes(request, outcome),
                    request.writeId().getPosition(),
                    request.writeId().digest())
                .withMaxMicros(statement.findMaxMicros())));
  }

  /** The counts of a report are stored for a generated id too, because the response can be lost. */
  private static List<StatementOutcome> listOutcomes(
      WriteStatement request, KeyedTable.Outcome outcome) {
    if (request.mutation().storesRowCounts()) {
      return Stream.concat(
              requireNonNull(outcome.returned()).rows().stream()
                  .map(row -> new StatementOutcome(row.getFirst().getLong(), null)),
              request.mutation().listOutcomes().stream())
          .toList();
    }
    return request.isGeneratedId() ? List.of() : request.mutation().listOutcomes();
  }
}
