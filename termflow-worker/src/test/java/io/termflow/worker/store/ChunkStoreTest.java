package io.termflow.worker.store;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.protocol.message.CheckpointMessage.FetchChunks;
import io.termflow.protocol.message.CheckpointMessage.FetchedChunks;
import io.termflow.protocol.message.CheckpointMessage.Selection;
import io.termflow.protocol.message.CheckpointMessage.StoreChunks;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.Disk;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedMachine;
import io.termflow.simulation.SimulatedProcess;
import io.termflow.worker.runtime.WorkerDisk;
import java.util.List;
import java.util.NavigableSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkStoreTest {
  private static final TaskId WRITER = new TaskId(1, 2, 0);

  private SimulatedCluster cluster;
  private SimulatedMachine machine;
  private ChunkStore store;

  private void createMachine(long seed) {
    cluster = new SimulatedCluster(seed, 1, 1);
    machine = cluster.addMachine("worker-0", Role.WORKER, "host-0");
    startStore();
  }

  private void startStore() {
    SimulatedProcess process = machine.startProcess();
    store = new ChunkStore(process, machine.getDisk(), new WorkerDisk(process, machine.getDisk()));
  }

  private static byte[] createPayload(long sequence, int maxLength) {
    Random random = new Random(sequence);
    byte[] payload = new byte[1 + random.nextInt(maxLength)];
    random.nextBytes(payload);
    return payload;
  }

  private CompletableFuture<Message.Done> storeChunk(long sequence, int maxLength) {
    return store.storeChunks(
        new StoreChunks(
            WRITER,
            sequence,
            List.of(new StateDelta.Chunk(sequence % 2 == 0, createPayload(sequence, maxLength)))));
  }

  private FetchedChunks fetchChunks(long firstSequence, long endSequence, Selection selection) {
    return cluster.await(
        store.fetchChunks(new FetchChunks(WRITER, firstSequence, endSequence, selection)), 1000);
  }

  @Test
  void keepsConfirmedChunksThroughPowerLossAndFileReuse() {
    for (int seed = 0; seed < 4; seed++) {
      createMachine(seed);
      NavigableSet<Long> confirmed = new TreeSet<>();
      for (long sequence = 0; sequence < 600; sequence++) {
        long stored = sequence;
        storeChunk(sequence, 200_000).thenRun(() -> confirmed.add(stored));
        cluster.runFor(cluster.getRandom().nextInt(3));
        if (sequence % 50 == 49) {
          confirmed.headSet(sequence - 100).clear();
          store.getIndex().deleteChunks(WRITER, 0, Math.max(0, sequence - 100));
          store.reclaimSpace((_, _) -> true);
        }
        if (cluster.getRandom().nextInt(150) == 0) {
          machine.losePower();
          startStore();
        }
      }
      machine.losePower();
      startStore();
      assertTrue(confirmed.size() > 50);
      for (long sequence : confirmed) {
        assertArrayEquals(
            createPayload(sequence, 200_000),
            fetchChunks(sequence, sequence + 1, Selection.ALL).chunks().getFirst().bytes(),
            "seed " + seed);
      }
      assertTrue(machine.getDisk().getUsedBytes() < 50 << 20);
    }
  }

  @Test
  void onlyABusyStoreDelaysSmallDeltas() {
    createMachine(1);
    assertTrue(measureWritePairMillis(1) < 20);
    for (long viewId = 1; viewId <= 16; viewId++) {
      cluster.await(storeDelta(viewId, 1), 1000);
    }
    cluster.runFor(50);
    long millis = measureWritePairMillis(1);
    assertTrue(millis >= 20 && millis < 35, millis + " ms");
    cluster.runFor(50);
    assertTrue(measureWritePairMillis(256 << 10) < 20);
  }

  /**
   * Returns the simulated time that two consecutive writes take, of which the second has {@code
   * byteCount} bytes.
   */
  private long measureWritePairMillis(int byteCount) {
    long startMillis = machine.getProcess().getMonotonicMillis();
    cluster.await(storeDelta(100, 1), 1000);
    cluster.await(storeDelta(101, byteCount), 1000);
    return machine.getProcess().getMonotonicMillis() - startMillis;
  }

  private CompletableFuture<Message.Done> storeDelta(long viewId, int byteCount) {
    return store.storeChunks(
        new StoreChunks(
            new TaskId(viewId, 1, 0),
            0,
            List.of(new StateDelta.Chunk(false, new byte[byteCount]))));
  }

  @Test
  void stopsBeforeACorruptChunk() {
    createMachine(1);
    for (long sequence = 0; sequence < 3; sequence++) {
      cluster.await(storeChunk(sequence, 100), 1000);
    }
    assertEquals(2, fetchChunks(0, 3, Selection.RESULT).chunks().size());
    Disk.File file = openFirstSegment();
    file.write(file.getSize() - 1, new byte[] {(byte) ~file.read(file.getSize() - 1, 1)[0]}, 0, 1);
    assertEquals(2, fetchChunks(0, 3, Selection.NONE).nextSequence());
    assertEquals(2, fetchChunks(0, 3, Selection.ALL).nextSequence());
  }

  @Test
  void keepsTheReplacementOfACorruptChunkThroughARestart() {
    createMachine(1);
    cluster.await(storeChunk(0, 100), 1000);
    Disk.File file = openFirstSegment();
    file.write(file.getSize() - 1, new byte[] {(byte) ~file.read(file.getSize() - 1, 1)[0]}, 0, 1);
    assertEquals(0, fetchChunks(0, 1, Selection.NONE).nextSequence());
    cluster.await(storeChunk(0, 100), 1000);
    machine.killProcess();
    startStore();
    assertEquals(1, fetchChunks(0, 1, Selection.NONE).nextSequence());
  }

  private Disk.File openFirstSegment() {
    String name = machine.getDisk().listFiles(SegmentFile.DIRECTORY).getFirst();
    return machine.getDisk().openFile(SegmentFile.DIRECTORY + "/" + name);
  }

  /** Inverts {@code byteCount} bytes from {@code offset} on in the record of {@code sequence}. */
  private void corruptRecord(long sequence, int offset, int byteCount) {
    long position =
        store.getIndex().findLocation(WRITER, sequence).position()
            - SegmentFile.RECORD_HEADER_BYTES
            + offset;
    byte[] bytes = openFirstSegment().read(position, byteCount);
    for (int index = 0; index < byteCount; index++) {
      bytes[index] ^= -1;
    }
    openFirstSegment().write(position, bytes, 0, byteCount);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "30, 1", "40, 1", "41, 1", "0, 512"})
  void corruptRecordHidesNoLaterChunk(int offset, int byteCount) {
    createMachine(1);
    for (long sequence = 0; sequence < 5; sequence++) {
      cluster.await(storeChunk(sequence, 200_000), 1000);
    }
    corruptRecord(1, offset, byteCount);
    // At the second start the file is no longer the last segment.
    for (long sequence = 5; sequence < 7; sequence++) {
      machine.killProcess();
      startStore();
      assertEquals(1, fetchChunks(0, sequence, Selection.ALL).nextSequence());
      assertEquals(sequence, fetchChunks(2, sequence, Selection.ALL).nextSequence());
      cluster.await(storeChunk(sequence, 100), 1000);
    }
  }

  @Test
  void findsACorruptHeaderWithoutARestart() {
    createMachine(1);
    cluster.await(storeChunk(0, 100), 1000);
    corruptRecord(0, 3, 1);
    assertEquals(0, fetchChunks(0, 1, Selection.NONE).nextSequence());
  }

  @Test
  void refusesANewerFormat() {
    createMachine(1);
    cluster.await(storeChunk(0, 100), 1000);
    machine.killProcess();
    openFirstSegment().write(4, new byte[] {99}, 0, 1);
    assertTrue(
        assertThrows(TermflowException.class, this::startStore)
            .getMessage()
            .contains("format version 99"));
  }

  @Test
  void keepsTheIntactCopyOfAChunkWhoseRewriteFilledTheDisk() {
    createMachine(1);
    cluster.await(storeChunk(0, 5000), 1000);
    machine
        .getDisk()
        .setCapacityBytes(machine.getDisk().getUsedBytes() + SegmentFile.RECORD_HEADER_BYTES + 1);
    assertThrows(TermflowException.class, () -> cluster.await(storeChunk(0, 5000), 1000));
    machine.getDisk().setCapacityBytes(1 << 20);
    cluster.await(storeChunk(1, 5000), 1000);
    machine.killProcess();
    startStore();
    assertEquals(2, fetchChunks(0, 2, Selection.ALL).nextSequence());
  }

  @Test
  void resumesAfterAFullDisk() {
    createMachine(1);
    machine.getDisk().setCapacityBytes(20);
    assertEquals(
        SqlState.DISK_FULL,
        assertThrows(TermflowException.class, () -> cluster.await(storeChunk(0, 100), 1000))
            .getSqlState());
    machine.getDisk().setCapacityBytes(1 << 20);
    cluster.await(storeChunk(0, 100), 1000);
    assertEquals(1, fetchChunks(0, 1, Selection.ALL).nextSequence());
  }
}
