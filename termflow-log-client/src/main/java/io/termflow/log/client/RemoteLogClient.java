package io.termflow.log.client;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.protocol.client.CoordinatorClient;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.GetLogOffsets;
import io.termflow.protocol.message.LogMessage.GetSequences;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.LogOffsets;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.Sequences;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.EventLoop;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The {@link LogClient} that talks to the log servers of a cluster. */
public final class RemoteLogClient implements LogClient {
  /** The limit on the encoded rows of one statement. */
  public static final int MAX_STATEMENT_BYTES = 256 << 20;

  private final EventLoop loop;
  private final ServerDirectory servers;
  private final WriteWindow window;

  /**
   * The next id of each generated producer that has no write in progress. There are only as many
   * producers as concurrent writes, which bounds what the servers must remember.
   */
  private final Deque<WriteId> idleProducers = new ArrayDeque<>();

  private final Map<Long, Integer> lastPartitions = new HashMap<>();

  public RemoteLogClient(EventLoop loop, CoordinatorClient coordinator) {
    this.loop = loop;
    servers = new ServerDirectory(loop, coordinator);
    window = new WriteWindow(loop);
  }

  @Override
  public CompletableFuture<WriteResult> write(
      Relation.Table table, Mutation mutation, @Nullable WriteId writeId) {
    Mutation statement =
        mutation instanceof CheckedMutation checked ? checked.mutation() : mutation;
    byte[] payload =
        EncodedBatches.encodePayload(
            statement instanceof InsertRows insert ? insert.rows() : List.of());
    if (payload.length > MAX_STATEMENT_BYTES) {
      return CompletableFuture.failedFuture(
          new TermflowException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the rows for table \""
                  + table.name()
                  + "\" take "
                  + payload.length
                  + " bytes, and the limit for one statement is "
                  + MAX_STATEMENT_BYTES
                  + "; use several statements"));
    }

    return window.submitWrite(
        payload.length, () -> startWrite(table, removeRows(mutation), payload, writeId));
  }

  private static Mutation removeRows(Mutation mutation) {
    return switch (mutation) {
      case InsertRows insert -> new InsertRows(List.of(), insert.onConflict(), insert.timeZone());
      case CheckedMutation checked ->
          new CheckedMutation(removeRows(checked.mutation()), checked.expectedRowCount());
      default -> mutation;
    };
  }

  private CompletableFuture<WriteResult> startWrite(
      Relation.Table table, Mutation withoutRows, byte[] payload, @Nullable WriteId writeId) {
    if (writeId != null) {
      int partition =
          writeId.continuation() != null
              ? writeId.continuation().partition()
              : Math.floorMod(writeId.producer().hashCode(), table.partitionCount());
      return new WriteCall(loop, servers, table, partition, writeId, false, withoutRows, payload)
          .runAttempts();
    }
    WriteId generated = idleProducers.isEmpty() ? createProducer() : idleProducers.pop();
    return new WriteCall(
            loop, servers, table, selectPartition(table), generated, true, withoutRows, payload)
        .runAttempts()
        .whenComplete(
            (_, _) ->
                idleProducers.push(new WriteId(generated.producer(), generated.sequence() + 1)));
  }

  @Override
  public CompletableFuture<List<PartitionData>> fetch(List<PartitionRead> reads) {
    return new FetchCall(loop, servers, reads)
        .runAttempts()
        .thenApply(
            fetched -> {
              List<PartitionData> partitions = new ArrayList<>(reads.size());
              for (EncodedPartitionData data : fetched.partitions()) {
                partitions.add(decodePartition(data));
              }
              return partitions;
            });
  }

  @Override
  public CompletableFuture<List<PartitionRange>> getOffsets(List<Relation.Table> tables) {
    GetLogOffsets request =
        new GetLogOffsets(
            tables.stream().map(Relation.Table::id).toList(),
            tables.stream().map(Relation.Table::partitionCount).toList());
    return queryLeader(request).thenApply(LogOffsets::ranges);
  }

  @Override
  public CompletableFuture<Map<String, Long>> getSequences(Relation.Table table) {
    return queryLeader(new GetSequences(table.id())).thenApply(Sequences::sequences);
  }

  private <R extends Message> CompletableFuture<R> queryLeader(Request<R> request) {
    return new RetriedCall<R>(loop, servers) {
      @Override
      CompletableFuture<R> startAttempt() {
        return servers.findLeader().thenCompose(leader -> callLeader(leader, request));
      }

      @Override
      boolean handleFailure(TermflowException failure) {
        servers.handleLeaderFailure();
        return super.handleFailure(failure);
      }
    }.runAttempts();
  }

  private WriteId createProducer() {
    HexFormat hex = HexFormat.of();
    return new WriteId(
        hex.toHexDigits(loop.getRandom().nextLong()) + hex.toHexDigits(loop.getRandom().nextInt()),
        0);
  }

  private int selectPartition(Relation.Table table) {
    int count = table.partitionCount();
    return lastPartitions.compute(
        table.id(),
        (_, last) -> last == null ? loop.getRandom().nextInt(count) : (last + 1) % count);
  }

  /** Decodes a batch on access, so that it is still in the processor's cache when it is used. */
  private static final class DecodingList extends AbstractList<Batch> {
    private final List<EncodedBatch> encoded;

    DecodingList(List<EncodedBatch> encoded) {
      this.encoded = encoded;
    }

    @Override
    public Batch get(int index) {
      return EncodedBatches.decodeBatch(encoded.get(index));
    }

    @Override
    public int size() {
      return encoded.size();
    }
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
