package io.termflow.connector.kafka;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.LogPositions;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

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
  void gapIsReportedOnceIfRowsAndErrorsAreInDifferentLogGroups() {
    var log = new SeparateGroupsLog();
    var gap = new StopException(KafkaError.Kind.GAP, 1, 5, "deleted");
    Batch row = Batch.fromRows(TABLE.getColumnTypes(), List.of(List.of(Value.of(1))));
    var first = new PartitionWriter(log, TABLE, "topic", 0, Map.of(), new AtomicLong());
    first.addRows(row, 1);
    first.storeRecords();
    log.isRowGroupAvailable = false;
    assertThrows(CompletionException.class, () -> first.storeSkip(gap, 5));

    log.isRowGroupAvailable = true;
    var second =
        new PartitionWriter(
            log, TABLE, "topic", 0, PartitionWriter.listProducers(log, TABLE), new AtomicLong());
    assertEquals(1, second.getReadOffset());
    second.storeSkip(gap, 5);
    second.addRows(row, 6);
    second.storeRecords();
    assertEquals(6, second.getStoredOffset());
    assertEquals(Map.of(0, 2, 1, 1), log.rowCountsByPartition);
  }

  @Test
  void producersAreRestoredInThePartitionsThatTheWriterUses() {
    var log = new SeparateGroupsLog();
    var writer = new PartitionWriter(log, TABLE, "topic", 3, Map.of(), new AtomicLong());
    writer.addError(new KafkaError(KafkaError.Kind.MALFORMED, 3, 0L, 1L, "invalid", "x", 0));
    writer.addRows(Batch.fromRows(TABLE.getColumnTypes(), List.of()), 1);
    writer.storeSkip(new StopException(KafkaError.Kind.GAP, 1, 5, "deleted"), 5);
    writer.storeSkip(new StopException(KafkaError.Kind.TRUNCATED, 5, 2, "lost"), 2);
    PartitionWriter.storeTopicErrors(log, TABLE, List.of(), "kafka-topic/topic", 1);
    assertEquals(5, log.producers.size());
    for (String producer : log.producers.keySet()) {
      int partition = KafkaService.getProducerPartition(TABLE, 1, producer);
      assertTrue(log.sequencesByPartition.get(partition).containsKey(producer), producer);
    }
  }

  /** Each partition has its own producers, as after a move to another group. */
  private static final class SeparateGroupsLog extends UnsupportedContext {
    final Map<Integer, Integer> rowCountsByPartition = new HashMap<>();
    volatile boolean isRowGroupAvailable = true;
    private final Map<String, ProducerPosition> producers = new HashMap<>();
    private final List<Map<String, Long>> sequencesByPartition =
        List.of(new HashMap<>(), new HashMap<>());

    @Override
    public synchronized CompletableFuture<WriteResult> startWrite(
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
              writeId.getPosition(),
              null));
      int rowCount = ((InsertRows) mutation).rows().stream().mapToInt(Batch::rowCount).sum();
      return CompletableFuture.completedFuture(
          new WriteResult(
              continuation.partition(),
              rowCountsByPartition.merge(continuation.partition(), rowCount, Integer::sum),
              rowCount));
    }

    @Override
    public long getWallMicros() {
      return 0;
    }

    @Override
    public int getLogGroupCount(Relation.Table table) {
      return 1;
    }

    @Override
    public synchronized LogPositions getPositions(List<Relation.Table> tables) {
      return new LogPositions(List.of(), List.copyOf(producers.values()), 0);
    }
  }
}
