package io.termflow.frontend.kafka;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.LogPositions;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.SystemEnvironment;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PartitionWriterTest {
  private static final Relation.Table TABLE =
      new Relation.Table(
          1,
          "events",
          List.of(new Relation.ColumnDefinition("id", DataType.BIGINT, false, null)),
          List.of(),
          1,
          -1,
          new KafkaSource(
              "topic",
              null,
              null,
              KafkaSource.Format.CSV,
              0,
              1,
              "UTC",
              false,
              null,
              List.of(),
              0,
              null,
              null));

  @Test
  void gapIsReportedOnceIfRowsAndErrorsAreInDifferentLogGroups(@TempDir Path directory) {
    var log = new SeparateGroupsLog();
    var gap = new KafkaError(KafkaError.Kind.GAP, 0, 1L, 5L, "deleted", null, 0);
    Batch row = Batch.fromRows(TABLE.getColumnTypes(), List.of(List.of(Value.of(1))));
    try (var environment = openEnvironment(directory)) {
      var cluster = new ClusterGateway(environment, (_, _) -> log);
      var first = new PartitionWriter(cluster, TABLE, "topic", 0, Map.of(), 0, new AtomicLong());
      first.addRows(row, 1);
      first.storeRecords();
      log.isRowGroupAvailable = false;
      assertThrows(CompletionException.class, () -> first.storeGap(gap));

      log.isRowGroupAvailable = true;
      var second =
          new PartitionWriter(
              cluster,
              TABLE,
              "topic",
              0,
              PartitionWriter.listProducers(cluster, TABLE),
              0,
              new AtomicLong());
      assertEquals(1, second.getReadOffset());
      second.storeGap(gap);
      second.addRows(row, 6);
      second.storeRecords();
      assertEquals(6, second.getStoredOffset());
      assertEquals(Map.of(0, 2, 1, 1), log.rowCountsByPartition);
    }
  }

  @Test
  void producersAreRestoredInThePartitionsThatTheWriterUses(@TempDir Path directory) {
    var log = new SeparateGroupsLog();
    try (var environment = openEnvironment(directory)) {
      var cluster = new ClusterGateway(environment, (_, _) -> log);
      var writer = new PartitionWriter(cluster, TABLE, "topic", 3, Map.of(), 0, new AtomicLong());
      writer.addError(new KafkaError(KafkaError.Kind.MALFORMED, 3, 0L, 1L, "invalid", "x", 0));
      writer.addRows(Batch.fromRows(TABLE.getColumnTypes(), List.of()), 1);
      writer.storeGap(new KafkaError(KafkaError.Kind.GAP, 3, 1L, 5L, "deleted", null, 0));
      writer.storeTruncation(new KafkaError(KafkaError.Kind.TRUNCATED, 3, 2L, 5L, "lost", null, 0));
      PartitionWriter.storeTopicErrors(cluster, TABLE, List.of(), "kafka-topic/topic");
    }
    assertEquals(5, log.producers.size());
    for (String producer : log.producers.keySet()) {
      int partition = KafkaService.getProducerPartition(TABLE, 1, producer);
      assertTrue(log.sequencesByPartition.get(partition).containsKey(producer), producer);
    }
  }

  private static SystemEnvironment openEnvironment(Path directory) {
    var address = new Address("127.0.0.1", 0);
    return SystemEnvironment.open(
        new NodeConfig(
            "test",
            "frontend",
            Role.FRONTEND,
            "host",
            directory,
            address,
            "127.0.0.1",
            null,
            List.of(address),
            List.of(),
            false));
  }

  /** Each partition has its own producers, as after a move to another group. */
  private static final class SeparateGroupsLog implements LogClient {
    final Map<Integer, Integer> rowCountsByPartition = new HashMap<>();
    volatile boolean isRowGroupAvailable = true;
    private final Map<String, ProducerPosition> producers = new HashMap<>();
    private final List<Map<String, Long>> sequencesByPartition =
        List.of(new HashMap<>(), new HashMap<>());

    @Override
    public synchronized CompletableFuture<WriteResult> write(
        Relation.Table table, Mutation mutation, @Nullable WriteId writeId) {
      Continuation continuation = requireNonNull(requireNonNull(writeId).continuation());
      Map<String, Long> sequences = sequencesByPartition.get(continuation.partition());
      if ((continuation.partition() == 0 && !isRowGroupAvailable)
          || sequences.getOrDefault(writeId.producer(), 0L) != continuation.previousSequence()) {
        return CompletableFuture.failedFuture(new IllegalStateException("refused " + writeId));
      }
      sequences.put(writeId.producer(), writeId.sequence());
      producers.put(
          writeId.producer(),
          new ProducerPosition(
              table.id(),
              writeId.producer(),
              writeId.sequence(),
              0,
              List.of(),
              writeId.getPosition()));
      int rowCount = ((InsertRows) mutation).rows().stream().mapToInt(Batch::rowCount).sum();
      return CompletableFuture.completedFuture(
          new WriteResult(
              continuation.partition(),
              rowCountsByPartition.merge(continuation.partition(), rowCount, Integer::sum),
              rowCount));
    }

    @Override
    public synchronized CompletableFuture<Map<String, Long>> getSequences(Relation.Table table) {
      Map<String, Long> latest = new HashMap<>();
      for (Map<String, Long> sequences : sequencesByPartition) {
        sequences.forEach((producer, sequence) -> latest.merge(producer, sequence, Math::max));
      }
      return CompletableFuture.completedFuture(latest);
    }

    @Override
    public CompletableFuture<List<PartitionData>> fetch(List<PartitionRead> reads) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<List<PartitionRange>> getOffsets(List<Relation.Table> tables) {
      throw new UnsupportedOperationException();
    }

    @Override
    public synchronized CompletableFuture<LogPositions> getPositions(List<Relation.Table> tables) {
      return CompletableFuture.completedFuture(
          new LogPositions(List.of(), List.copyOf(producers.values()), 0));
    }
  }
}
