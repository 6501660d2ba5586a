package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Value;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs writers and a reader through faults; the log must equal the acknowledged writes. */
final class WriteHistory {
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 2, false, -1);

  private record AcknowledgedWrite(long firstId, int rowCount, WriteResult result) {}

  private final SimulatedLog log;
  private final RandomGenerator random;
  private final IntSupplier rowCounts;
  private final List<AcknowledgedWrite> writes = new ArrayList<>();
  private final List<List<List<Value>>> readRows = List.of(new ArrayList<>(), new ArrayList<>());
  private final List<Set<Long>> readStatementEnds = List.of(new HashSet<>(), new HashSet<>());
  private final List<Throwable> failures = new ArrayList<>();
  private long nextId;
  private int activeWriterCount;
  private boolean isStopping;

  WriteHistory(SimulatedLog log, RandomGenerator random, IntSupplier rowCounts) {
    this.log = log;
    this.random = random;
    this.rowCounts = rowCounts;
  }

  /**
   * {@code faultRunner} runs the simulation through one fault and its end. The reader must have all
   * rows {@code readTimeoutMillis} after the last write.
   */
  void runAndCheck(Runnable faultRunner, long readTimeoutMillis) {
    for (; activeWriterCount < 4; activeWriterCount++) {
      writeNext(
          activeWriterCount < 2 ? log.client : log.createClient(),
          activeWriterCount % 2 == 0 ? "producer" + activeWriterCount : null,
          0);
    }
    readNext(log.createClient());

    for (int fault = 0; fault < 12; fault++) {
      faultRunner.run();
    }
    isStopping = true;
    log.cluster.runUntil(() -> activeWriterCount == 0, SimulatedLog.TIMEOUT_MILLIS);
    log.cluster.runFor(readTimeoutMillis);
    assertEquals(List.of(), failures);
    assertTrue(writes.size() > 50, "only " + writes.size() + " writes");
    log.restartAfterPowerLoss();
    writes.sort(Comparator.comparingLong(write -> write.result().endOffset()));
    for (int partition = 0; partition < TABLE.partitionCount(); partition++) {
      checkPartition(partition);
    }
  }

  /** Fails unless the log acknowledges more statements than can be in progress now. */
  void waitForWrites() {
    int expectedCount = writes.size() + activeWriterCount + 1;
    log.cluster.runUntil(() -> writes.size() >= expectedCount, 10_000);
  }

  private void checkPartition(int partition) {
    List<List<Value>> expected = new ArrayList<>();
    Set<Long> statementEnds = new HashSet<>(List.of(0L));
    for (AcknowledgedWrite write : writes) {
      if (write.result().partition() == partition) {
        expected.addAll(SimulatedLog.createRows(write.firstId(), write.rowCount()));
        assertEquals(new WriteResult(partition, expected.size(), write.rowCount()), write.result());
        statementEnds.add(write.result().endOffset());
      }
    }
    assertTrue(
        expected.equals(readRows.get(partition)),
        () ->
            "the "
                + readRows.get(partition).size()
                + " rows that were read during the faults differ from the "
                + expected.size()
                + " expected ones at index "
                + Arrays.mismatch(expected.toArray(), readRows.get(partition).toArray()));
    assertTrue(
        expected.equals(SimulatedLog.listRows(log.fetchPartition(TABLE, partition))),
        "the rows after a restart differ");
    assertTrue(statementEnds.containsAll(readStatementEnds.get(partition)));
  }

  private void writeNext(LogClient client, @Nullable String producer, long sequence) {
    if (isStopping) {
      activeWriterCount--;
      return;
    }
    long firstId = nextId;
    int rowCount = rowCounts.getAsInt();
    nextId += rowCount;
    client
        .write(
            TABLE,
            SimulatedLog.createInsert(TABLE, SimulatedLog.createRows(firstId, rowCount)),
            producer == null ? null : new WriteId(producer, sequence))
        .thenCompose(
            result -> {
              writes.add(new AcknowledgedWrite(firstId, rowCount, result));
              return client
                  .getOffsets(List.of(TABLE))
                  .thenAccept(
                      ranges ->
                          assertTrue(
                              ranges.get(result.partition()).endOffset() >= result.endOffset()));
            })
        .whenComplete(
            (_, failure) ->
                continueAfter(failure, () -> writeNext(client, producer, sequence + 1)));
  }

  private void readNext(LogClient client) {
    client
        .fetch(
            IntStream.range(0, 2)
                .mapToObj(
                    partition ->
                        SimulatedLog.createRead(
                            TABLE, partition, readRows.get(partition).size(), -1))
                .toList())
        .thenAccept(
            partitions -> {
              for (int partition = 0; partition < 2; partition++) {
                PartitionData data = partitions.get(partition);
                readRows.get(partition).addAll(SimulatedLog.listRows(data.batches().getFirst()));
                assertEquals(readRows.get(partition).size(), data.nextOffset());
                readStatementEnds
                    .get(partition)
                    .add(data.isStatementEnd() ? data.nextOffset() : data.endOffset());
              }
            })
        .whenComplete((_, failure) -> continueAfter(failure, () -> readNext(client)));
  }

  private void continueAfter(@Nullable Throwable failure, Runnable next) {
    if (failure != null) {
      failures.add(failure);
    }
    log.cluster.scheduleMicros(random.nextInt(60_000), next);
  }
}
