package io.termflow.logclient;

import static java.util.Objects.requireNonNull;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.FenceWrites;
import io.termflow.protocol.message.LogMessage.GetLogOffsets;
import io.termflow.protocol.message.LogMessage.GetLogPositions;
import io.termflow.protocol.message.LogMessage.GetSequences;
import io.termflow.protocol.message.LogMessage.GetWriteFence;
import io.termflow.protocol.message.LogMessage.IndexRead;
import io.termflow.protocol.message.LogMessage.IndexResults;
import io.termflow.protocol.message.LogMessage.InsertEncodedRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.LogOffsets;
import io.termflow.protocol.message.LogMessage.LogPositions;
import io.termflow.protocol.message.LogMessage.MergeChanges;
import io.termflow.protocol.message.LogMessage.MergeUpserts;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.PauseWrites;
import io.termflow.protocol.message.LogMessage.PreviousMutation;
import io.termflow.protocol.message.LogMessage.ProducerHandover;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.ReadIndex;
import io.termflow.protocol.message.LogMessage.RetainRows;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResponse;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.MembershipMessage.GetLogServers;
import io.termflow.protocol.message.MembershipMessage.LogServers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RowTimes;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@link LogClient} that sends requests to the log servers of a cluster. */
public final class RemoteLogClient implements LogClient {
  /** The limit on the encoded rows of one statement. */
  public static final int MAX_STATEMENT_BYTES = 256 << 20;

  private static final long SNAPSHOT_PAUSE_MILLIS = 1_500;
  private static final int MAX_SNAPSHOT_QUERY_COUNT = 20;
  private static final int MAX_CACHED_FENCE_COUNT = 4096;

  private record Write(
      LogServers layout, Relation.Table table, Mutation withoutRows, List<EncodedBatch> payload) {}

  private final EventLoop loop;
  private final GroupRouter router;
  private final PartitionSelector selector;
  private final ProducerRouter producers;
  private final IndexReadBatcher indexReads;
  private final SequencedSet<FenceWrites> completedFences = new LinkedHashSet<>();

  /**
   * The next id of each generated producer that has no write in progress. There are only as many
   * producers as concurrent writes, which bounds what the servers must remember.
   */
  private final Deque<WriteId> idleProducers = new ArrayDeque<>();

  public RemoteLogClient(EventLoop loop, CoordinatorClient coordinator) {
    this(loop, () -> coordinator.call(new GetLogServers(), ServerDirectory.LOOKUP_TIMEOUT_MILLIS));
  }

  /** {@code serverLookup} returns the current list of log servers. */
  public RemoteLogClient(EventLoop loop, Supplier<CompletableFuture<LogServers>> serverLookup) {
    this.loop = loop;
    router = new GroupRouter(loop, serverLookup);
    selector = new PartitionSelector(loop);
    producers = new ProducerRouter(loop, router);
    indexReads = new IndexReadBatcher(loop, this::sendIndexReads);
  }

  @Override
  public CompletableFuture<WriteResult> write(
      Relation.Table table, Mutation mutation, @Nullable WriteId writeId) {
    return startWrite(
        table,
        mutation,
        write ->
            writeId == null
                ? writeWithGeneratedId(
                    write, selector.selectPartition(write.layout(), write.table()))
                : producers
                    .prepareWrite(table, writeId)
                    .thenCompose(_ -> writeAtOwner(write, writeId, null)));
  }

  @Override
  public CompletableFuture<WriteResult> writePartition(
      Relation.Table table, int partition, Mutation mutation) {
    return startWrite(table, mutation, write -> writeWithGeneratedId(write, partition));
  }

  private CompletableFuture<WriteResult> startWrite(
      Relation.Table table,
      Mutation mutation,
      Function<Write, CompletableFuture<WriteResult>> sender) {
    Mutation statement =
        mutation instanceof CheckedMutation checked ? checked.mutation() : mutation;
    List<EncodedBatch> payload =
        switch (statement) {
          case InsertEncodedRows insert -> insert.rows();
          case InsertRows insert -> EncodedBatches.encodeRows(insert.rows());
          case MergeChanges merge -> EncodedBatches.encodeRows(merge.rows());
          case MergeUpserts merge -> EncodedBatches.encodeRows(merge.rows());
          case MutationSequence sequence -> EncodedBatches.encodeRows(sequence.rows());
          default -> List.of();
        };
    long payloadBytes = EncodedBatches.countBytes(payload);
    if (payloadBytes > MAX_STATEMENT_BYTES) {
      return CompletableFuture.failedFuture(
          new TermflowException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the rows for table \""
                  + table.name()
                  + "\" take "
                  + payloadBytes
                  + " bytes, and the limit for one statement is "
                  + MAX_STATEMENT_BYTES
                  + "; use several statements"));
    }

    return fenceWrites(List.of(table))
        .thenCompose(_ -> router.findLayout(List.of(table)))
        .thenCompose(
            layout -> {
              // The log has no use for the grants, which can be long.
              return sender.apply(
                  new Write(layout, table.withAccess(null), removeRows(mutation), payload));
            });
  }

  /** The executions of a prepared upsert have equal expressions, which are sent once. */
  private static List<MutationStep> abbreviateUpserts(List<MutationStep> steps) {
    List<MutationStep> abbreviated = new ArrayList<>(steps);
    for (int index = 1; index < steps.size(); index++) {
      MutationStep step = steps.get(index);
      if (step.mutation().isSameUpsert(steps.get(index - 1).mutation())) {
        abbreviated.set(
            index,
            new MutationStep(
                new PreviousMutation(),
                step.inputRowCount(),
                step.expectedRowCount(),
                step.expectedDigest()));
      }
    }
    return abbreviated;
  }

  private static Mutation removeRows(Mutation mutation) {
    return switch (mutation) {
      case InsertRows insert -> new InsertRows(List.of(), insert.onConflict(), insert.timeZone());
      case InsertEncodedRows insert -> new InsertRows(List.of(), null, insert.timeZone());
      case MutationSequence sequence ->
          new MutationSequence(
              List.of(),
              abbreviateUpserts(sequence.steps()),
              sequence.outcomes(),
              sequence.report());
      case MergeChanges merge ->
          new MergeChanges(
              List.of(),
              merge.partition(),
              merge.changes(),
              merge.context(),
              merge.skipsProblems());
      case MergeUpserts merge ->
          new MergeUpserts(
              List.of(),
              merge.partition(),
              merge.records(),
              merge.nowMillis(),
              merge.expiryMillis(),
              merge.skipsProblems());
      case CheckedMutation checked ->
          new CheckedMutation(removeRows(checked.mutation()), checked.expectedRowCount());
      default -> mutation;
    };
  }

  private CompletableFuture<WriteResult> writeAtOwner(
      Write write, WriteId writeId, @Nullable WriteCall redirected) {
    int partition = producers.getPartition(write.table(), writeId);
    WriteCall call = createCall(write, partition, writeId, false);
    call.setHandover(producers.getHandover(write.table(), writeId), redirected);
    return submitWrite(write, partition, call::runAttempts)
        .thenCompose(
            response ->
                switch (response) {
                  case WriteResult result -> CompletableFuture.completedFuture(result);
                  case ProducerHandover handover ->
                      router
                          .findLayout(
                              List.of(
                                  includePartition(write.table(), handover.owner().partition())))
                          .thenRun(() -> producers.recordHandover(write.table(), writeId, handover))
                          .thenCompose(_ -> writeAtOwner(write, writeId, call));
                });
  }

  /** A producer can be in a partition that was added after the statement began. */
  static Relation.Table includePartition(Relation.Table table, int partition) {
    return partition < table.partitionCount()
        ? table
        : table.withWritablePartitionCount(partition + 1);
  }

  private CompletableFuture<WriteResult> writeWithGeneratedId(Write write, int partition) {
    return submitWrite(
            write,
            partition,
            () -> {
              WriteId generated = idleProducers.isEmpty() ? createProducer() : idleProducers.pop();
              return createCall(write, partition, generated, true)
                  .runAttempts()
                  .whenComplete(
                      (_, _) ->
                          idleProducers.push(
                              new WriteId(generated.producer(), generated.sequence() + 1)));
            })
        .thenApply(WriteResult.class::cast);
  }

  private WriteCall createCall(Write write, int partition, WriteId writeId, boolean isGeneratedId) {
    return new WriteCall(
        loop,
        () -> router.getGroup(write.table().id(), partition),
        write.table(),
        partition,
        writeId,
        isGeneratedId,
        write.withoutRows(),
        write.payload());
  }

  private CompletableFuture<WriteResponse> submitWrite(
      Write write, int partition, Supplier<CompletableFuture<WriteResponse>> call) {
    return selector
        .getWindow(write.layout().getGroup(write.table().id(), partition))
        .submitWrite(EncodedBatches.countBytes(write.payload()), call);
  }

  public void setFetchInterceptor(FetchInterceptor interceptor) {
    router.setInterceptor(interceptor);
  }

  /** Like {@link #fetch}, without decoding. */
  public CompletableFuture<List<EncodedPartitionData>> fetchEncoded(List<PartitionRead> reads) {
    return router.fetchPartitions(reads);
  }

  @Override
  public CompletableFuture<List<PartitionData>> fetch(List<PartitionRead> reads) {
    return fetchEncoded(reads)
        .thenApply(
            fetched -> {
              List<PartitionData> partitions = new ArrayList<>(reads.size());
              for (EncodedPartitionData data : fetched) {
                partitions.add(decodePartition(data, reads.get(partitions.size())));
              }
              return partitions;
            });
  }

  @Override
  public CompletableFuture<List<PartitionRange>> getOffsets(List<Relation.Table> tables) {
    return routeQuery(tables, layout -> queryOffsets(createOffsetRequest(tables), tables, layout));
  }

  @Override
  public CompletableFuture<IndexResults> readIndex(Relation.Table table, IndexRead read) {
    return indexReads.submitRead(table, read);
  }

  private CompletableFuture<IndexResults> sendIndexReads(ReadIndex request) {
    return routeQuery(
        List.of(request.table()),
        layout -> router.queryLeader(layout.getGroup(request.table().id(), 0), request));
  }

  private CompletableFuture<List<PartitionRange>> queryOffsets(
      Request<LogOffsets> request, List<Relation.Table> tables, LogServers layout) {
    return router
        .queryLeaders(request, listGroups(tables, layout))
        .thenApply(
            responses ->
                mergeOffsets(
                    tables, layout, group -> requireNonNull(responses.get(group)).ranges()));
  }

  @Override
  public CompletableFuture<List<RowTimes>> getRowTimes(Relation.Table table, int partition) {
    return routeQuery(
            List.of(table),
            layout ->
                router.queryLeader(
                    layout.getGroup(table.id(), partition),
                    new LogMessage.GetRowTimes(table.id(), partition)))
        .thenApply(LogMessage.PartitionTimes::rowTimes);
  }

  @Override
  public CompletableFuture<LogPositions> getPositions(List<Relation.Table> tables) {
    return getStablePositions(tables, 0);
  }

  /**
   * The groups answer at different times. If a producer moved meanwhile, the ranges could contain
   * its latest write without an earlier one, so the query is repeated until none has moved.
   */
  private CompletableFuture<LogPositions> getStablePositions(
      List<Relation.Table> tables, long previousMoveCount) {
    return queryPositions(tables)
        .thenCompose(
            positions ->
                positions.moveCount() == previousMoveCount
                    ? CompletableFuture.completedFuture(positions)
                    : getStablePositions(tables, positions.moveCount()));
  }

  @Override
  public CompletableFuture<LogPositions> takeSnapshot(List<Relation.Table> tables) {
    return queryPositions(tables)
        .thenCompose(
            first ->
                router
                    .readLayout()
                    .thenCompose(
                        layout ->
                            tables.isEmpty() || layout.groups().size() == 1
                                ? CompletableFuture.completedFuture(first)
                                : pauseUntilUnchanged(tables, first, MAX_SNAPSHOT_QUERY_COUNT)
                                    .whenComplete(
                                        (_, _) -> {
                                          var _ = pauseWrites(tables, 0);
                                        })));
  }

  /**
   * Positions only advance, so if two consecutive queries agree, all groups had those positions
   * between them. The pause only makes that likely under load.
   */
  private CompletableFuture<LogPositions> pauseUntilUnchanged(
      List<Relation.Table> tables, LogPositions previous, int remainingCount) {
    if (remainingCount == 0) {
      throw new TermflowException(
          SqlState.SERIALIZATION_FAILURE,
          "the log groups answered too slowly to find a common instant; repeat the command");
    }
    return pauseWrites(tables, SNAPSHOT_PAUSE_MILLIS)
        .thenCompose(_ -> queryPositions(tables))
        .thenCompose(
            current ->
                listEndOffsets(current).equals(listEndOffsets(previous))
                        && current.producers().equals(previous.producers())
                    ? CompletableFuture.completedFuture(current)
                    : pauseUntilUnchanged(tables, current, remainingCount - 1));
  }

  private static List<Long> listEndOffsets(LogPositions positions) {
    return positions.ranges().stream().map(PartitionRange::endOffset).toList();
  }

  private CompletableFuture<?> pauseWrites(List<Relation.Table> tables, long durationMillis) {
    return routeQuery(
        tables,
        layout -> router.queryLeaders(new PauseWrites(durationMillis), listGroups(tables, layout)));
  }

  @Override
  public CompletableFuture<?> retainRows(List<PartitionRange> ranges) {
    return router
        .readLayout()
        .thenCompose(
            layout ->
                router.queryLeaders(
                    new RetainRows(ranges),
                    ranges.stream()
                        .mapToInt(
                            range -> layout.getGroup(range.relationId(), range.partition()))));
  }

  private CompletableFuture<LogPositions> queryPositions(List<Relation.Table> tables) {
    return routeQuery(
        tables,
        layout ->
            queryProducers(
                    new GetLogPositions(createOffsetRequest(tables)),
                    listGroups(tables, layout),
                    layout)
                .thenApply(
                    responses ->
                        new LogPositions(
                            mergeOffsets(
                                tables,
                                layout,
                                group -> requireNonNull(responses.get(group)).ranges()),
                            mergeProducers(responses.values()),
                            responses.values().stream().mapToLong(LogPositions::moveCount).sum())));
  }

  /** A group keeps the older writes of the partitions that have left it. */
  private static List<ProducerPosition> mergeProducers(Collection<LogPositions> responses) {
    Map<Map.Entry<Long, String>, ProducerPosition> latest = new LinkedHashMap<>();
    for (LogPositions response : responses) {
      for (ProducerPosition position : response.producers()) {
        latest.merge(
            Map.entry(position.tableId(), position.producer()),
            position,
            BinaryOperator.maxBy(Comparator.comparingLong(ProducerPosition::sequence)));
      }
    }
    return List.copyOf(latest.values());
  }

  /** Sends an idempotent {@code request} to the leader of {@code group}, which must exist. */
  public <R extends Message> CompletableFuture<R> callLeader(int group, Request<R> request) {
    return router
        .readLayout()
        .thenCompose(_ -> router.routeOperation(_ -> router.queryLeader(group, request)));
  }

  private static GetLogOffsets createOffsetRequest(List<Relation.Table> tables) {
    return new GetLogOffsets(
        tables.stream().map(Relation.Table::id).toList(),
        tables.stream().map(Relation.Table::partitionCount).toList());
  }

  private <T> CompletableFuture<T> routeQuery(
      List<Relation.Table> tables, Function<LogServers, CompletableFuture<T>> query) {
    return fenceWrites(tables)
        .thenCompose(_ -> router.findLayout(tables))
        .thenCompose(_ -> router.routeOperation(query));
  }

  /** A Kafka table needs no fence, because its reader does not find it by name. */
  private CompletableFuture<?> fenceWrites(List<Relation.Table> tables) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (Relation.Table table : tables) {
      if (table.renameCount() > 0 && table.kafka() == null) {
        calls.add(fenceTable(table));
      }
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> fenceTable(Relation.Table table) {
    var request = new FenceWrites(table.id(), table.partitionCount(), table.renameCount());
    if (completedFences.contains(request)) {
      return CompletableFuture.completedFuture(Message.DONE);
    }
    List<Relation.Table> tables = List.of(table);
    // The offsets reveal a partition that has left its group without the fence.
    return router
        .findLayout(tables)
        .thenCompose(_ -> router.routeOperation(layout -> queryOffsets(request, tables, layout)))
        .thenRun(
            () -> {
              completedFences.add(request);
              if (completedFences.size() > MAX_CACHED_FENCE_COUNT) {
                completedFences.removeFirst();
              }
            });
  }

  @Override
  public CompletableFuture<Boolean> isWriteFenced(Relation.Table table, int partition) {
    return routeQuery(
            List.of(table),
            layout ->
                router.queryLeader(
                    layout.getGroup(table.id(), partition), new GetWriteFence(table.id())))
        .thenApply(fence -> fence.renameCount() > table.renameCount());
  }

  /** Fails if a partition moved meanwhile, because its producers may be in no response. */
  private <R extends Message> CompletableFuture<Map<Integer, R>> queryProducers(
      Request<R> request, IntStream groups, LogServers layout) {
    return router
        .queryLeaders(request, groups)
        .thenCompose(
            responses ->
                router
                    .readLayout()
                    .thenApply(
                        current -> {
                          if (current.version() != layout.version()) {
                            throw new TermflowException(
                                SqlState.PARTITION_MOVED,
                                "partitions are moving between log groups");
                          }
                          return responses;
                        }));
  }

  @Override
  public CompletableFuture<Integer> getGroupCount(Relation.Table table) {
    return router.findLayout(List.of(table)).thenApply(layout -> layout.getGroupCount(table.id()));
  }

  /** Returns all groups if there is no table. */
  private static IntStream listGroups(List<Relation.Table> tables, LogServers layout) {
    return tables.isEmpty()
        ? layout.listGroupIds().stream().mapToInt(Integer::intValue)
        : tables.stream()
            .flatMapToInt(
                table ->
                    IntStream.range(0, table.partitionCount())
                        .map(partition -> layout.getGroup(table.id(), partition)));
  }

  /** Every group reports every partition, in order, and those of other groups as empty. */
  private static List<PartitionRange> mergeOffsets(
      List<Relation.Table> tables,
      LogServers layout,
      IntFunction<List<PartitionRange>> rangesByGroup) {
    List<PartitionRange> ranges = new ArrayList<>();
    for (Relation.Table table : tables) {
      for (int partition = 0; partition < table.partitionCount(); partition++) {
        ranges.add(rangesByGroup.apply(layout.getGroup(table.id(), partition)).get(ranges.size()));
        if (ranges.getLast().endOffset() == LogOffsets.MOVED) {
          throw new TermflowException(
              SqlState.PARTITION_MOVED,
              "partition "
                  + partition
                  + " of table \""
                  + table.name()
                  + "\" is moving to another log group");
        }
      }
    }
    return ranges;
  }

  @Override
  public CompletableFuture<Map<String, Long>> getSequences(Relation.Table table) {
    return routeQuery(
            List.of(table),
            layout ->
                queryProducers(
                    new GetSequences(table.id()),
                    IntStream.range(0, table.partitionCount() + layout.getGroupCount(table.id()))
                        .map(partition -> layout.getGroup(table.id(), partition)),
                    layout))
        .thenApply(
            responses -> {
              Map<String, Long> sequences = new LinkedHashMap<>();
              responses
                  .values()
                  .forEach(
                      response ->
                          response
                              .sequences()
                              .forEach(
                                  (producer, sequence) ->
                                      sequences.merge(producer, sequence, Math::max)));
              return sequences;
            });
  }

  private WriteId createProducer() {
    HexFormat hex = HexFormat.of();
    return new WriteId(
        hex.toHexDigits(loop.getRandom().nextLong()) + hex.toHexDigits(loop.getRandom().nextInt()),
        0);
  }

  private static PartitionData decodePartition(EncodedPartitionData data, PartitionRead read) {
    List<List<Batch>> batchesByScan = new ArrayList<>(data.batches().size());
    for (int scan = 0; scan < data.batches().size(); scan++) {
      batchesByScan.add(
          data.sharedRows() == null
              ? new DecodingList(data.batches().get(scan))
              : new DecodingList(data.sharedRows(), scan, read.scans().get(scan).columns()));
    }
    return new PartitionData(
        data.startOffset(),
        data.nextOffset(),
        data.isStatementEnd(),
        data.endOffset(),
        batchesByScan,
        data.requiredBytes());
  }
}
