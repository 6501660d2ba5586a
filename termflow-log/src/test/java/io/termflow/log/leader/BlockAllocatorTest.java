package io.termflow.log.leader;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.codec.RecordCodec;
import io.termflow.log.state.LogCommand;
import io.termflow.log.state.LogState;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.SegmentStores;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.simulation.SimulatedCluster;
import io.termflow.simulation.SimulatedProcess;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class BlockAllocatorTest {
  @Test
  void splitsAReleaseOfRowFilesThatExceedsOneEntry() {
    SimulatedProcess process =
        new SimulatedCluster(1, 1, 1).addMachine("log-0", Role.LOG, "host").startProcess();
    var state = new LogState(new SegmentStores(process, process, 1 << 20), 1 << 20, () -> 0);
    var partition = new PartitionId(1, 0);
    List<BlockAddress> blocks =
        LongStream.range(0, 450_000)
            .mapToObj(index -> new BlockAddress((1L << 55) + index, 0, 4096, 1))
            .toList();
    // The files of a statement on a sealed partition are recorded, and unused at once.
    state.applyCommand(new LogCommand.SealGeneration(partition, 0), 0);
    var producer = new LogCommand.ProducerKey(1, "p");
    state.commitStatement(
        new LogCommand.CommitStatement(
            1, partition, producer, 1, 0, -1, new byte[0], blocks, List.of(), null, null),
        List.of(),
        0);
    assertEquals(blocks.size(), state.getRowFiles().getFiles().size());

    var allocator = new BlockAllocator(state, 1 << 20);
    for (LogCommand release = allocator.planRelease();
        release != null;
        release = allocator.planRelease()) {
      int byteCount = RecordCodec.encode(LogCommand.class, release).length;
      assertTrue(
          byteCount < ConsensusGroup.MAX_ENTRY_BYTES, "a release has " + byteCount + " bytes");
      state.applyCommand(release, 0);
    }
    assertEquals(0, state.getRowFiles().getFiles().size());
  }
}
