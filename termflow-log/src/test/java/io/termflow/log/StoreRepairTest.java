package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.CopyBlocks;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.Disk;
import io.termflow.simulation.SimulatedDisk;
import io.termflow.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica whose directory mixes older and newer files gets every row back from its peers. */
class StoreRepairTest {
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 1, false, -1);

  private final SimulatedLog log = new SimulatedLog(1, 3);

  @ParameterizedTest
  @ValueSource(strings = {".rows", ".segment"})
  void runningReplicaCopiesTheRowsThatAReadFoundDamaged(String suffix) {
    int rowCount = insertStatements();
    SimulatedMachine server = log.servers.getFirst();
    String path =
        server.getDisk().getPaths().stream()
            .filter(name -> name.endsWith(suffix))
            .findFirst()
            .orElseThrow();
    try (Disk.File file = server.getDisk().openFile(path)) {
      file.write(36, new byte[] {(byte) ~file.read(36, 1)[0]}, 0, 1);
    }
    assertThrows(TermflowException.class, () -> assertLocalRows(server, rowCount));
    log.cluster.runFor(5_000);
    assertLocalRows(server, rowCount);
  }

  @ParameterizedTest
  @CsvSource({
    ".rows, shortened", ".rows, deleted", ".rows, zeroed",
    ".segment, shortened", ".segment, deleted", ".segment, zeroed"
  })
  void restartedReplicaCopiesTheRowsOfDamagedFiles(String suffix, String damage) {
    int rowCount = insertStatements();

    SimulatedMachine server = log.servers.getFirst();
    server.killProcess();
    SimulatedDisk disk = server.getDisk();
    List<String> paths = disk.getPaths().stream().filter(path -> path.endsWith(suffix)).toList();
    assertTrue(paths.size() > 3, paths.toString());
    for (String path : List.of(paths.get(0), paths.get(2))) {
      byte[] bytes = disk.readFile(path);
      byte[] firstHalf = Arrays.copyOf(bytes, bytes.length / 2);
      switch (damage) {
        case "shortened" -> disk.replaceFile(path, firstHalf);
        case "zeroed" -> disk.replaceFile(path, new byte[bytes.length]);
        default -> disk.deleteFile(path);
      }
    }
    log.startServer(server);
    log.cluster.runFor(5_000);

    assertLocalRows(server, rowCount);
  }

  private int insertStatements() {
    int rowCount = 0;
    for (int statement = 0; statement < 200; statement++) {
      int count = statement % 8 == 0 ? 3_000 : 150;
      log.insertRows(TABLE, rowCount, count);
      rowCount += count;
    }
    log.cluster.runFor(1_000);
    return rowCount;
  }

  private void assertLocalRows(SimulatedMachine server, int rowCount) {
    List<Batch> batches = new ArrayList<>();
    for (long offset = 0; offset < rowCount; ) {
      List<StoredBlock> blocks =
          log.await(log.callServer(server, new CopyBlocks(TABLE.id(), 0, 0, offset))).blocks();
      assertFalse(blocks.isEmpty(), "no block at offset " + offset);
      for (StoredBlock block : blocks) {
        assertEquals(offset, block.startOffset());
        batches.add(EncodedBatches.decodeBatch(block.rows()));
        offset = block.getEndOffset();
      }
    }
    assertTrue(SimulatedLog.createRows(0, rowCount).equals(SimulatedLog.listRows(batches)));
  }
}
