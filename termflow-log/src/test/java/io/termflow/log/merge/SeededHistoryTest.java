package io.termflow.log.merge;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.log.merge.SourceHistory.Schema;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A table equals its source, whatever the connector repeats and however the partitions interleave.
 */
class SeededHistoryTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 150);

  @ParameterizedTest
  @EnumSource(Schema.class)
  void matchesTheSourceWithoutAProblem(Schema schema) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      try {
        checkHistory(schema, new Random(seed));
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError(schema + ", seed " + seed, failure);
      }
    }
  }

  private static void checkHistory(Schema schema, Random random) {
    var history = new SourceHistory(schema, random, 10 + random.nextInt(150));
    int partitionCount = schema == Schema.NO_KEY ? 1 : 1 + random.nextInt(4);
    List<List<SourceEvent>> partitions = history.emitEvents(partitionCount, random.nextInt(5));
    var table = new MergedTable(schema.keyColumn, partitionCount);
    int[] offsets = new int[partitionCount];
    for (int remaining = partitions.stream().mapToInt(List::size).sum(); remaining > 0; ) {
      int partition = random.nextInt(partitionCount);
      List<SourceEvent> events = partitions.get(partition);
      for (int count = 1 << random.nextInt(9);
          count > 0 && offsets[partition] < events.size();
          count--, remaining--) {
        assertEquals(List.of(), table.applyEvent(partition, events.get(offsets[partition]++)));
      }
      // The connector can have crashed here, so that the reader is at the end of each partition.
      assertEquals(List.of(), table.checkTable(false));
    }
    assertEquals(Set.copyOf(history.rows), table.getRows());

    table.nowMillis += DeletedRows.RETENTION_MILLIS;
    assertEquals(List.of(), table.checkTable(false));
    assertEquals(Set.copyOf(history.rows), table.getRows());
    long maxEntryCount = 2L * history.rows.size() + 3L * partitionCount + 8;
    assertTrue(
        table.state.getRowCount() <= maxEntryCount,
        table.state.getRowCount() + " state rows remain for " + history.rows.size() + " rows");
  }
}
