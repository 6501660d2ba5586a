package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.batch.Value;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.message.LogMessage.MoveProducer;
import io.termflow.protocol.message.LogMessage.ProducerHandover;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Named producers move between the partitions of three groups, and their write ids stay exact. */
final class ProducerMoveTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 4);
  private static final Relation.Table TABLE = SimulatedLog.createTable(3, 6, false, -1);

  /** Its home is partition 0, in group 0. */
  private static final String PRODUCER = "f";

  @Test
  void producerStaysInASlowGroup() {
    SimulatedLog log = new SimulatedLog(1, 9);
    assertEquals(0, log.await(write(log.client, PRODUCER, 1, 1)).partition());
    limitGroup(log, 0, 8_000);
    for (long sequence = 2; sequence < 12; sequence++) {
      assertEquals(0, log.await(write(log.client, PRODUCER, sequence, 1_000)).partition());
    }
  }

  @Test
  void producerMovesToAnAddedPartitionOnceTheViewsHaveItsWrites() {
    SimulatedLog log = new SimulatedLog(1, 9);
    Relation.Table resized = TABLE.withWritablePartitionCount(7);
    var insert = SimulatedLog.createInsert(TABLE, createRows(PRODUCER, 1, 1));
    log.await(write(log.client, PRODUCER, 1, 1));
    log.setRetention(resized, 0, 0);
    assertEquals(
        new WriteResult(0, 2, 1),
        log.await(log.client.write(resized, insert, new WriteId(PRODUCER, 2))));

    log.setRetention(resized, 2, 2);
    log.cluster.runFor(30_000);
    long sequence = 3;
    WriteResult moved =
        log.await(log.client.write(resized, insert, new WriteId(PRODUCER, sequence)));
    assertEquals(new WriteResult(4, 1, 1), moved);
    log.restartAfterPowerLoss();

    assertEquals(moved, log.await(write(log.createClient(), PRODUCER, sequence, 1)));
    assertEquals(
        SqlState.INVALID_PARAMETER_VALUE,
        log.awaitError(write(log.createClient(), PRODUCER, sequence - 1, 1)));
    assertEquals(Map.of(PRODUCER, sequence), log.await(log.client.getSequences(TABLE)));
    assertEquals(
        List.of(sequence),
        log.await(log.client.getPositions(List.of(TABLE))).producers().stream()
            .map(ProducerPosition::sequence)
            .toList());
  }

  @Test
  void laggingFollowerServesNoEndBeforeAMovedProducersWrite() {
    SimulatedLog log = new SimulatedLog(1, 3);
    Relation.Table resized = TABLE.withWritablePartitionCount(7);
    log.await(write(log.client, PRODUCER, 1, 1));
    log.cluster.runFor(1_000);
    SimulatedMachine leader = log.findLeader();
    SimulatedMachine follower = log.servers.get((log.servers.indexOf(leader) + 1) % 3);
    assertTrue(log.isServingReads(follower));
    log.cluster.getNetwork().blockLink(leader.getName(), follower.getName());
    log.await(write(log.client, PRODUCER, 2, 1));

    var insert = SimulatedLog.createInsert(TABLE, createRows(PRODUCER, 3, 1));
    assertEquals(
        4, log.await(log.client.write(resized, insert, new WriteId(PRODUCER, 3))).partition());
    assertFalse(log.isServingReads(follower));
  }

  @Test
  void tableWithRestoredPartitionCountCanHaveMovedProducers() {
    assertFalse(TABLE.withWritablePartitionCount(6).isResized());
    assertTrue(TABLE.withWritablePartitionCount(2).withWritablePartitionCount(6).isResized());
  }

  /**
   * One writer alternates between groups, so at any instant their row counts differ by 1 at most.
   */
  @Test
  void snapshotHasOneInstantInAllGroups() {
    SimulatedLog log = new SimulatedLog(1, 9);
    LogClient writer = log.createClient();
    CompletableFuture<?> writes = CompletableFuture.completedFuture(Message.DONE);
    for (int index = 0; index < 3_000; index++) {
      String producer = index % 2 == 0 ? "f" : "g";
      long sequence = index + 1;
      writes = writes.thenCompose(_ -> write(writer, producer, sequence, 1));
    }
    LogClient reader = log.createClient();
    String readerName = log.cluster.getMachines().getLast().getName();
    log.await(reader.getOffsets(List.of(TABLE)));

    for (int attempt = 0; attempt < 5; attempt++) {
      log.cluster.runFor(50);
      assertFalse(writes.isDone());
      // The second group answers later than the first.
      log.servers
          .subList(3, 6)
          .forEach(server -> log.cluster.getNetwork().blockLink(readerName, server.getName()));
      var snapshot = reader.takeSnapshot(List.of(TABLE));
      log.cluster.runFor(50);
      log.cluster.getNetwork().healPartitions();
      List<PartitionRange> ranges = log.await(snapshot).ranges();
      long lead = ranges.get(0).endOffset() - ranges.get(1).endOffset();
      assertTrue(lead == 0 || lead == 1, "the snapshot has " + ranges);
    }
    log.await(writes);
  }

  @Test
  void writeIdsStayExactThroughMovesAndFaults() {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      assertDoesNotThrow(new MoveHistory(seed)::runAndCheck, "seed " + seed);
    }
  }

  private static void limitGroup(SimulatedLog log, int group, long bytesPerSecond) {
    log.servers
        .subList(3 * group, 3 * group + 3)
        .forEach(
            server ->
                log.cluster.getNetwork().setLinkBytesPerSecond(server.getName(), bytesPerSecond));
  }

  private static List<List<Value>> createRows(String producer, long sequence, int rowCount) {
    return SimulatedLog.createRows(((long) producer.hashCode() << 40) + (sequence << 16), rowCount);
  }

  private static CompletableFuture<WriteResult> write(
      LogClient client, String producer, long sequence, int rowCount) {
    return client.write(
        TABLE,
        SimulatedLog.createInsert(TABLE, createRows(producer, sequence, rowCount)),
        new WriteId(producer, sequence));
  }

  /** Sends every write through two clients at once, while old and new handovers request moves. */
  private static final class MoveHistory {
    private static final List<String> PRODUCERS = List.of("a", "b", "c", "d");

    private final SimulatedLog log;
    private final RandomGenerator random;
    private final List<LogClient> clients;
    private final List<MoveProducer> moveRequests = new ArrayList<>();
    private final Map<WriteResult, List<Value>> rowsByResult = new HashMap<>();
    private final List<Throwable> failures = new ArrayList<>();
    private long maxMoveCount;
    private int activeCount;
    private boolean isStopping;

    MoveHistory(long seed) {
      log = new SimulatedLog(seed, 9);
      random = new SplittableRandom(seed);
      clients = Stream.generate(log::createClient).limit(4).toList();
    }

    void runAndCheck() {
      for (String producer : PRODUCERS) {
        moveRequests.add(new MoveProducer(TABLE.id(), producer, producer.hashCode() % 6, null, 0));
        repeatOperation(sequence -> writeTwice(producer, sequence), 1);
      }
      repeatOperation(_ -> requestMove(), 1);
      repeatOperation(_ -> checkPositions(), 1);
      FaultInjector faults = new FaultInjector(log, random);
      for (int fault = 0; fault < 20; fault++) {
        faults.runFault();
      }
      isStopping = true;
      log.cluster.runUntil(() -> activeCount == 0, SimulatedLog.TIMEOUT_MILLIS);
      assertEquals(List.of(), failures);
      assertTrue(maxMoveCount > 5, "only " + maxMoveCount + " moves");
      Map<WriteResult, List<Value>> stored = new HashMap<>();
      for (int partition = 0; partition < TABLE.partitionCount(); partition++) {
        long endOffset = 0;
        for (List<Value> row : SimulatedLog.listRows(log.fetchPartition(TABLE, partition))) {
          stored.put(new WriteResult(partition, ++endOffset, 1), row);
        }
      }
      assertTrue(rowsByResult.equals(stored), "the stored rows differ from the acknowledged ones");
    }

    private CompletableFuture<?> writeTwice(String producer, long sequence) {
      return write(selectClient(), producer, sequence, 1)
          .thenAcceptBoth(
              write(selectClient(), producer, sequence, 1),
              (first, second) -> {
                assertEquals(first, second);
                assertNull(rowsByResult.put(first, createRows(producer, sequence, 1).getFirst()));
              })
          .thenCompose(
              _ ->
                  write(selectClient(), producer, sequence - 1, 1)
                      .handle(
                          (result, _) -> {
                            assertNull(result, "an older id was accepted");
                            return Message.DONE;
                          }));
    }

    /** Each write has one row, so the ranges must hold as many rows as the sequences count. */
    private CompletableFuture<?> checkPositions() {
      return selectClient()
          .getPositions(List.of(TABLE))
          .thenAccept(
              positions ->
                  assertEquals(
                      positions.producers().stream().mapToLong(ProducerPosition::sequence).sum(),
                      positions.ranges().stream().mapToLong(PartitionRange::endOffset).sum()));
    }

    private CompletableFuture<?> requestMove() {
      MoveProducer known =
          moveRequests.get(
              moveRequests.size()
                  - 1
                  - random.nextInt(Math.min(moveRequests.size(), random.nextBoolean() ? 4 : 100)));
      var request =
          new MoveProducer(
              TABLE.id(), known.producer(), known.partition(), known.handover(), random.nextInt(6));
      int group = known.partition() % 3;
      for (SimulatedMachine server : log.servers.subList(3 * group, 3 * group + 3)) {
        var _ =
            log.callServer(server, request)
                .thenAccept(
                    location -> {
                      ProducerHandover handover = location.handover();
                      if (handover != null) {
                        maxMoveCount = Math.max(maxMoveCount, handover.owner().moveCount());
                        moveRequests.add(
                            new MoveProducer(
                                TABLE.id(),
                                known.producer(),
                                handover.owner().partition(),
                                handover,
                                0));
                      }
                    });
      }
      return CompletableFuture.completedFuture(Message.DONE);
    }

    private LogClient selectClient() {
      return clients.get(random.nextInt(clients.size()));
    }

    private void repeatOperation(LongFunction<CompletableFuture<?>> operation, long iteration) {
      if (isStopping) {
        return;
      }
      activeCount++;
      var _ =
          operation
              .apply(iteration)
              .whenComplete(
                  (_, failure) -> {
                    activeCount--;
                    if (failure != null) {
                      failures.add(failure);
                    }
                    log.cluster.scheduleMicros(
                        random.nextInt(60_000), () -> repeatOperation(operation, iteration + 1));
                  });
    }
  }
}
