package io.termflow.log.client;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.protocol.client.CoordinatorClient;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.GetLogOffsets;
import io.termflow.protocol.message.LogMessage.GetLogPositions;
import io.termflow.protocol.message.LogMessage.GetSequences;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.LogPositions;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.MembershipMessage.GetLogServers;
import io.termflow.protocol.message.MembershipMessage.LogServers;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@link LogClient} that sends requests to the log servers of a cluster. */
public final class RemoteLogClient implements LogClient {
  /** The limit on the encoded rows of one statement. */
  public static final int MAX_STATEMENT_BYTES = 256 << 20;

  private final EventLoop loop;
  private final GroupRouter router;
  private final PartitionSelector selector;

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
  }

  @Override
  public CompletableFuture<WriteResult> write(
      Relation.Table table, Mutation mutation, @Nullable WriteId writeId) {
    Mutation statement =
        mutation instanceof CheckedMutation checked ? checked.mutation() : mutation;
    List<EncodedBatch> payload =
        EncodedBatches.encodeRows(
            switch (statement) {
              case InsertRows insert -> insert.rows();
              case MutationSequence sequence -> sequence.rows();
              default -> List.of();
            });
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

    return router
        .findLayout(table.id())
        .thenCompose(
            layout -> {
              int groupCount = layout.getGroupCount(table.id());
              int partition = selector.selectPartition(table, writeId, groupCount);
              return selector
                  .getWindow(table, partition, groupCount)
                  .submitWrite(
                      payloadBytes,
                      () -> startWrite(table, partition, removeRows(mutation), payload, writeId));
            });
  }

  private static Mutation removeRows(Mutation mutation) {
    return switch (mutation) {
      case InsertRows insert -> new InsertRows(List.of(), insert.onConflict(), insert.timeZone());
      case MutationSequence sequence -> new MutationSequence(List.of(), sequence.steps());
      case CheckedMutation checked ->
          new CheckedMutation(removeRows(checked.mutation()), checked.expectedRowCount());
      default -> mutation;
    };
  }

  private CompletableFuture<WriteResult> startWrite(
      Relation.Table table,
      int partition,
      Mutation withoutRows,
      List<EncodedBatch> payload,
      @Nullable WriteId writeId) {
    ServerDirectory servers = router.getGroup(table.id(), partition);
    if (writeId != null) {
      return new WriteCall(loop, servers, table, partition, writeId, false, withoutRows, payload)
          .runAttempts();
    }
    WriteId generated = idleProducers.isEmpty() ? createProducer() : idleProducers.pop();

    return new WriteCall(loop, servers, table, partition, generated, true, withoutRows, payload)
        .runAttempts()
        .whenComplete(
            (_, _) ->
                idleProducers.push(new WriteId(generated.producer(), generated.sequence() + 1)));
  }

  @Override
  public CompletableFuture<List<PartitionData>> fetch(List<PartitionRead> reads) {
    return router
        .fetchPartitions(reads)
        .thenApply(
            fetched -> {
              List<PartitionData> partitions = new ArrayList<>(reads.size());
              for (EncodedPartitionData data : fetched) {
                partitions.add(decodePartition(data));
              }
              return partitions;
            });
  }

  @Override
  public CompletableFuture<List<PartitionRange>> getOffsets(List<Relation.Table> tables) {
    return queryGroups(
        tables,
        createOffsetRequest(tables),
        (layout, responses) ->
            mergeOffsets(tables, layout, group -> requireNonNull(responses.get(group)).ranges()));
  }

  @Override
  public CompletableFuture<LogPositions> getPositions(List<Relation.Table> tables) {
    return queryGroups(
        tables,
        new GetLogPositions(createOffsetRequest(tables)),
        (layout, responses) ->
            new LogPositions(
                mergeOffsets(
                    tables, layout, group -> requireNonNull(responses.get(group)).ranges()),
                responses.values().stream()
                    .flatMap(response -> response.producers().stream())
                    .toList()));
  }

  private static GetLogOffsets createOffsetRequest(List<Relation.Table> tables) {
    return new GetLogOffsets(
        tables.stream().map(Relation.Table::id).toList(),
        tables.stream().map(Relation.Table::partitionCount).toList());
  }

  /** Sends {@code request} to each group that stores a partition of {@code tables}. */
  private <R extends Message, T> CompletableFuture<T> queryGroups(
      List<Relation.Table> tables,
      Request<R> request,
      BiFunction<LogServers, Map<Integer, R>, T> merger) {
    return router
        .findLayout(tables.stream().mapToLong(Relation.Table::id).max().orElse(0))
        .thenCompose(
            layout ->
                router
                    .queryLeaders(request, listGroups(tables, layout))
                    .thenApply(responses -> merger.apply(layout, responses)));
  }

  @Override
  public CompletableFuture<Integer> getGroupCount(Relation.Table table) {
    return router.findLayout(table.id()).thenApply(layout -> layout.getGroupCount(table.id()));
  }

  /** Returns all groups if there is no table. */
  private static IntStream listGroups(List<Relation.Table> tables, LogServers layout) {
    return tables.isEmpty()
        ? IntStream.range(0, LogGroups.countGroups(layout.addresses()))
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
      }
    }
    return ranges;
  }

  @Override
  public CompletableFuture<Map<String, Long>> getSequences(Relation.Table table) {
    return getGroupCount(table)
        .thenCompose(
            count -> router.queryLeaders(new GetSequences(table.id()), IntStream.range(0, count)))
        .thenApply(
            responses -> {
              Map<String, Long> sequences = new LinkedHashMap<>();
              responses.values().forEach(response -> sequences.putAll(response.sequences()));
              return sequences;
            });
  }

  private WriteId createProducer() {
    HexFormat hex = HexFormat.of();
    return new WriteId(
        hex.toHexDigits(loop.getRandom().nextLong()) + hex.toHexDigits(loop.getRandom().nextInt()),
        0);
  }

  private static PartitionData decodePartition(EncodedPartitionData data) {
    List<List<Batch>> batchesByScan = new ArrayList<>(data.batches().size());
    for (List<EncodedBatch> encoded : data.batches()) {
      batchesByScan.add(new DecodingList(encoded));
    }
    return new PartitionData(
        data.startOffset(),
        data.nextOffset(),
        data.isStatementEnd(),
        data.endOffset(),
        batchesByScan);
  }
}
