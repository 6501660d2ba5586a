package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.log.merge.SourceEvent;
import io.termflow.log.merge.SourceHistory;
import io.termflow.protocol.message.LogMessage.MergeChanges;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.StoreState;
import io.termflow.protocol.message.LogMessage.SweepRows;
import io.termflow.protocol.model.MergeContext;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange;
import io.termflow.protocol.model.StateTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state of a merged table survives power losses, compactions and a copy to another table. */
class MergeStorageTest {
  private static final int PARTITION_COUNT = 3;
  private static final MergeContext CONTEXT =
      new MergeContext(PARTITION_COUNT, false, 1, null, null);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void matchesTheSourceThroughFaults(int seed) {
    var random = new Random(seed);
    SourceHistory.Schema schema = SourceHistory.Schema.values()[seed];
    var history = new SourceHistory(schema, random, 1500);
    List<List<SourceEvent>> partitions = history.emitEvents(PARTITION_COUNT, 4);
    var log = new SimulatedLog(seed, seed % 2 == 0 ? 1 : 3);
    Relation.Table table = SourceEvent.createTable(schema.keyColumn);
    int[] offsets = new int[PARTITION_COUNT];
    int totalCount = partitions.stream().mapToInt(List::size).sum();
    for (int remaining = totalCount; remaining > 0; ) {
      int partition = random.nextInt(PARTITION_COUNT);
      List<SourceEvent> events = partitions.get(partition);
      int offset = offsets[partition];
      List<SourceChange> changes = new ArrayList<>();
      List<List<Value>> rows = new ArrayList<>();
      for (int endOffset = Math.min(events.size(), offset + 1 + random.nextInt(20));
          offsets[partition] < endOffset && !isTruncate(changes);
          offsets[partition]++) {
        SourceEvent event = events.get(offsets[partition]);
        if (event.operation() == SourceChange.Operation.TRUNCATE && !changes.isEmpty()) {
          break;
        }
        changes.add(event.toChange(table, offsets[partition]));
        rows.addAll(event.listRows());
      }
      if (changes.isEmpty()) {
        continue;
      }
      Mutation mutation =
          isTruncate(changes)
              ? new SweepRows(partition, changes.getFirst(), CONTEXT)
              : new MergeChanges(
                  List.of(Batch.fromRows(table.getColumnTypes(), rows)),
                  partition,
                  changes,
                  CONTEXT,
                  false);
      var write = log.client.write(table, mutation, null);
      if (random.nextInt(40) == 0) {
        log.cluster.runFor(random.nextInt(5));
        log.restartAfterPowerLoss();
      }
      log.await(write);
      remaining -= changes.size();
      if (table.id() == 1 && remaining < totalCount / 2) {
        assertTrue(log.getRange(table, 0).startOffset() > 0, "the table was never compacted");
        table = copyTable(log, table);
      }
    }
    Map<List<Value>, Long> weights =
        SimulatedLog.sumWeights(new HashMap<>(), log.fetchPartition(table, 0));
    assertEquals(Set.copyOf(history.rows), weights.keySet());
    assertTrue(weights.values().stream().allMatch(weight -> weight == 1), weights.toString());
  }

  private static boolean isTruncate(List<SourceChange> changes) {
    return !changes.isEmpty() && changes.getFirst().operation() == SourceChange.Operation.TRUNCATE;
  }

  /** Does what a backup and a restore do. */
  private static Relation.Table copyTable(SimulatedLog log, Relation.Table table) {
    Relation.Table copy = table.withId(2);
    Relation.Table state = StateTable.createDefinition(table);
    Set<List<Value>> rows =
        SimulatedLog.sumWeights(new HashMap<>(), log.fetchPartition(table, 0)).keySet();
    log.await(log.client.write(copy, SimulatedLog.createInsert(copy, List.copyOf(rows)), null));
    Map<List<Value>, Long> entries = new HashMap<>();
    long endOffset = log.getRange(table, 0).endOffset();
    for (long offset = -1; offset < endOffset; ) {
      var scans = SimulatedLog.createRead(state, 0, offset, endOffset).scans();
      PartitionData data =
          log.fetchOnce(
              new PartitionRead(
                  table.id(), 0, offset, endOffset, scans, List.of(), Long.MAX_VALUE, true));
      SimulatedLog.sumWeights(entries, data.batches().getFirst());
      offset = data.nextOffset();
    }
    assertFalse(entries.isEmpty());
    Batch batch = Batch.fromRows(state.getColumnTypes(), List.copyOf(entries.keySet()));
    log.await(log.client.write(copy, new StoreState(batch, false), null));
    return copy;
  }
}
