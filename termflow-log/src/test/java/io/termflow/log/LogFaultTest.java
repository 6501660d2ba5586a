package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Value;
import io.termflow.log.client.LogClient;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writers and readers run through random faults; the log must equal the acknowledged history. */
class LogFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 6);
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 2, false, -1);

  private record AcknowledgedWrite(long firstId, int rowCount, WriteResult result) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void appliesEveryStatementExactlyOnce(int serverCount) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      try {
        new History(seed, serverCount).runAndCheck();
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsOverWithinOneAndAHalfSimulatedSeconds(boolean isFrozen) {
    for (int seed = 0; seed < 12; seed++) {
      SimulatedLog log = new SimulatedLog(seed, 3);
      Relation.Table table = SimulatedLog.createTable(1, 1, false, -1);
      log.insertRows(table, 0, 10);
      log.fetchPartition(table, 0);
      if (isFrozen) {
        log.servers.get(seed % 3).setPaused(true);
      } else {
        log.servers.get(seed % 3).killProcess();
      }
      CompletableFuture<?> read =
          log.client.fetch(List.of(SimulatedLog.createRead(table, 0, 0, 10)));
      CompletableFuture<WriteResult> write =
          log.client.write(
              table, SimulatedLog.createInsert(table, SimulatedLog.createRows(10, 5)), null);
      log.cluster.await(CompletableFuture.allOf(read, write), 1_500);
      assertEquals(15, write.join().endOffset());
    }
  }

  @Test
  void leavesAReplicaThatIsCutOffFromItsPeers() {
    for (int seed = 0; seed < 9; seed++) {
      SimulatedLog log = new SimulatedLog(seed, 3);
      Relation.Table table = SimulatedLog.createTable(1, 1, false, -1);
      log.insertRows(table, 0, 10);
      log.fetchPartition(table, 0);
      String isolated = log.servers.get(seed % 3).getName();
      log.servers.forEach(
          peer ->
              log.cluster
                  .getNetwork()
                  .blockLink(isolated, peer.getName().equals(isolated) ? "" : peer.getName()));
      log.insertRows(table, 10, 5);
      log.cluster.runFor(1_000);
      assertEquals(15, log.fetchOnce(SimulatedLog.createRead(table, 0, 10, -1)).nextOffset());
    }
  }

  @Test
  void followerThatMissedBlocksCopiesThemAfterTheLeaderIsLost() {
    for (int seed = 0; seed < 6; seed++) {
      SimulatedLog log = new SimulatedLog(seed, 3);
      Relation.Table table = SimulatedLog.createTable(1, 1, false, -1);
      log.insertRows(table, 0, 10);
      SimulatedMachine leader = log.findLeader();
      SimulatedMachine lagging = log.servers.get((log.servers.indexOf(leader) + 1) % 3);
      SimulatedMachine holder = log.servers.get((log.servers.indexOf(leader) + 2) % 3);
      lagging.losePower();
      log.insertRows(table, 10, 30_000);
      leader.losePower();
      holder.losePower();
      log.startServer(holder);
      log.startServer(lagging);
      log.insertRows(table, 30_010, 5);
      log.cluster.runFor(3_000);

      // Only the copy that the lagging server made can now supply the rows.
      holder.losePower();
      leader.replaceDisk(new SimulatedDisk());
      log.startServer(leader);
      assertTrue(
          SimulatedLog.createRows(0, 30_015)
              .equals(SimulatedLog.listRows(log.fetchPartition(table, 0))));
    }
  }

  private static final class History {
    private final SimulatedLog log;
    private final RandomGenerator random;
    private final List<AcknowledgedWrite> writes = new ArrayList<>();
    private final List<List<List<Value>>> readRows = List.of(new ArrayList<>(), new ArrayList<>());
    private final List<Set<Long>> readStatementEnds = List.of(new HashSet<>(), new HashSet<>());
    private final List<Throwable> failures = new ArrayList<>();
    private long nextId;
    private int activeWriterCount;
    private boolean isStopping;

    History(long seed, int serverCount) {
      log = new SimulatedLog(seed, serverCount);
      random = new SplittableRandom(seed);
    }

    void runAndCheck() {
      for (; activeWriterCount < 4; activeWriterCount++) {
        writeNext(
            activeWriterCount < 2 ? log.client : log.createClient(),
            activeWriterCount % 2 == 0 ? "producer" + activeWriterCount : null,
            0);
      }
      readNext(log.createClient());
      FaultInjector faults = new FaultInjector(log, random);
      for (int fault = 0; fault < 12; fault++) {
        faults.runFault();
      }
      isStopping = true;
      log.cluster.runUntil(() -> activeWriterCount == 0, SimulatedLog.TIMEOUT_MILLIS);
      log.cluster.runFor(3_000);
      assertEquals(List.of(), failures);
      assertTrue(writes.size() > 50, "only " + writes.size() + " writes");
      log.restartAfterPowerLoss();
      writes.sort(Comparator.comparingLong(write -> write.result().endOffset()));
      for (int partition = 0; partition < TABLE.partitionCount(); partition++) {
        checkPartition(partition);
      }
    }

    private void checkPartition(int partition) {
      List<List<Value>> expected = new ArrayList<>();
      Set<Long> statementEnds = new HashSet<>(List.of(0L));
      for (AcknowledgedWrite write : writes) {
        if (write.result().partition() == partition) {
          expected.addAll(SimulatedLog.createRows(write.firstId(), write.rowCount()));
          assertEquals(
              new WriteResult(partition, expected.size(), write.rowCount()), write.result());
          statementEnds.add(write.result().endOffset());
        }
      }
      assertTrue(
          expected.equals(readRows.get(partition)),
          "the rows that were read during the faults differ");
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
      int rowCount =
          1 + random.nextInt(random.nextInt(100) == 0 ? 20_000 : random.nextInt(4) == 0 ? 500 : 5);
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
}
