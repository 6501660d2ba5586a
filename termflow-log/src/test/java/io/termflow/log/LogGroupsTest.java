package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Value;
import io.termflow.logclient.LogClient;
import io.termflow.logclient.RemoteLogClient;
import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.MembershipMessage.LogServers;
import io.termflow.protocol.message.MembershipMessage.TableGroups;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nine log servers, which form three groups. */
final class LogGroupsTest {
  private static final int PARTITION_COUNT = 6;

  private final SimulatedLog log = new SimulatedLog(1, 9);
  private final Relation.Table table = SimulatedLog.createTable(3, PARTITION_COUNT, false, -1);

  @Test
  void fetchReturnsThePartitionsOfAllGroupsInTheRequestedOrder() {
    Map<Integer, List<List<Value>>> expected = new HashMap<>();
    for (int index = 0; index < PARTITION_COUNT; index++) {
      expected.put(
          log.insertRows(table, 100L * index, index + 1).partition(),
          SimulatedLog.createRows(100L * index, index + 1));
    }
    List<Integer> order = List.of(4, 0, 5, 2, 1, 3);
    List<PartitionData> fetched =
        log.await(
            log.createClient()
                .fetch(
                    order.stream()
                        .map(partition -> SimulatedLog.createRead(table, partition, -1, -1))
                        .toList()));
    assertEquals(
        order.stream().map(expected::get).toList(),
        fetched.stream().map(data -> SimulatedLog.listRows(data.batches().getFirst())).toList());
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      assertEquals(expected.get(partition).size(), log.getRange(table, partition).endOffset());
    }
  }

  @Test
  void sequencesIncludeTheProducersOfAllGroups() {
    Map<String, Long> expected = Map.of("a", 5L, "b", 6L, "c", 7L);
    new TreeMap<>(expected)
        .forEach((producer, sequence) -> log.await(writeRow(new WriteId(producer, sequence))));
    assertEquals(expected, log.await(log.client.getSequences(table)));
  }

  @Test
  void writesWithoutAnIdAvoidASlowGroupUntilItRecovers() {
    log.insertRows(table, 0, 1);
    log.servers.subList(3, 6).forEach(server -> server.setPaused(true));
    List<CompletableFuture<WriteResult>> writes = writeRowsAtIntervals(100);
    assertEquals(1, writes.stream().filter(write -> !write.isDone()).count());

    log.servers.subList(3, 6).forEach(server -> server.setPaused(false));
    writes.forEach(log::await);
    log.cluster.runFor(10_000);
    assertEquals(
        PARTITION_COUNT,
        writeRowsAtIntervals(12).stream()
            .map(write -> log.await(write).partition())
            .distinct()
            .count());
  }

  @Test
  void outageOfOneGroupStopsOnlyItsPartitions() {
    log.servers.subList(3, 6).forEach(SimulatedMachine::losePower);
    List<CompletableFuture<WriteResult>> writes =
        IntStream.range(0, 3)
            .mapToObj(
                partition ->
                    writeRow(new WriteId("p" + partition, 1, new Continuation(0, partition))))
            .toList();
    log.cluster.runFor(5_000);
    assertEquals(
        List.of(true, false, true), writes.stream().map(CompletableFuture::isDone).toList());
    log.servers.subList(3, 6).forEach(log::startServer);
    writes.forEach(write -> assertEquals(1, log.await(write).endOffset()));
  }

  @Test
  void readersLeaveTheLeader() {
    var single = new SimulatedLog(2, 3);
    single.insertRows(table, 0, 1);
    List<PartitionRead> reads = List.of(SimulatedLog.createRead(table, 0, -1, -1));
    List<LogClient> readers = Stream.generate(single::createClient).limit(9).toList();
    for (int second = 0; second < 30; second++) {
      readers.forEach(reader -> single.await(reader.fetch(reads)));
      single.cluster.runFor(1_000);
    }
    // No reader is left on the leader, so freezing it delays none before the read leases expire.
    single.findLeader().setPaused(true);
    List<CompletableFuture<List<PartitionData>>> fetches =
        readers.stream().map(reader -> reader.fetch(reads)).toList();
    single.cluster.runFor(100);
    assertTrue(fetches.stream().allMatch(CompletableFuture::isDone));
  }

  @Test
  void clientThatPrecedesNewGroupsUsesThemOnlyForNewTables() {
    List<Address> servers = log.servers.getFirst().getConfig().logServers();
    var layout =
        new AtomicReference<>(new LogServers(0, List.of(servers.subList(0, 3)), Map.of(), 2));
    var client =
        new RemoteLogClient(
            log.cluster.addMachine("early", Role.FRONTEND, "early").startProcess(),
            () -> CompletableFuture.completedFuture(layout.get()));
    Relation.Table oldTable = SimulatedLog.createTable(2, PARTITION_COUNT, false, -1);
    var insert = SimulatedLog.createInsert(table, SimulatedLog.createRows(0, 1));
    log.await(client.write(oldTable, insert, new WriteId("p", 1, new Continuation(0, 2))));

    layout.set(
        new LogServers(
            1,
            LogGroups.splitServers(servers),
            Map.of(2L, new TableGroups(1, Collections.nCopies(PARTITION_COUNT, 0))),
            table.id()));
    log.await(client.write(table, insert, new WriteId("p", 1, new Continuation(0, 1))));
    assertEquals(
        SimulatedLog.createRows(0, 1), SimulatedLog.listRows(log.fetchPartition(table, 1)));
    log.await(client.write(oldTable, insert, new WriteId("p", 2, new Continuation(1, 2))));
    assertEquals(
        List.of(2L, 1L),
        log
            .await(
                client.fetch(
                    List.of(
                        SimulatedLog.createRead(oldTable, 2, -1, 2),
                        SimulatedLog.createRead(table, 1, -1, 1))))
            .stream()
            .map(PartitionData::nextOffset)
            .toList());
    assertEquals(
        List.of(0L, 0L, 2L, 0L, 0L, 0L, 0L, 1L, 0L, 0L, 0L, 0L),
        log.await(client.getOffsets(List.of(oldTable, table))).stream()
            .map(PartitionRange::endOffset)
            .toList());
  }

  private CompletableFuture<WriteResult> writeRow(WriteId writeId) {
    return log.client.write(
        table, SimulatedLog.createInsert(table, SimulatedLog.createRows(0, 1)), writeId);
  }

  private List<CompletableFuture<WriteResult>> writeRowsAtIntervals(int writeCount) {
    List<CompletableFuture<WriteResult>> writes = new ArrayList<>();
    for (int id = 0; id < writeCount; id++) {
      writes.add(
          log.client.write(
              table, SimulatedLog.createInsert(table, SimulatedLog.createRows(id, 1)), null));
      log.cluster.runFor(50);
    }
    return writes;
  }
}
