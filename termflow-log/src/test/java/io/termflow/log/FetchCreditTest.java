package io.termflow.log;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Value;
import io.termflow.logclient.DecodingList;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The log's responses stay within the reader's credit. */
class FetchCreditTest {
  private static final Relation.Table TABLE = SimulatedLog.createTable(1, 1, false, -1);

  private final SimulatedLog log = new SimulatedLog(1, 1);

  private PartitionData fetchRows(long offset, long creditBytes) {
    return log.fetchOnce(
        new PartitionRead(
            TABLE.id(),
            0,
            offset,
            -1,
            List.of(SimulatedLog.createScan(List.of(0, 1, 2), null)),
            List.of(),
            Long.MAX_VALUE,
            /* readsState= */ false,
            creditBytes));
  }

  @Test
  void endsInsideBlocksAndReturnsEachRowOnce() {
    Random random = new Random(1);
    List<Long> endOffsets = new ArrayList<>(List.of(0L));
    for (int rowCount : List.of(9000, 3, 700, 12_000, 1)) {
      endOffsets.add(log.insertRows(TABLE, endOffsets.getLast(), rowCount).endOffset());
    }
    List<List<Value>> rows = new ArrayList<>();
    while (rows.size() < endOffsets.getLast()) {
      long creditBytes = 200 + random.nextInt(1 << random.nextInt(16));
      PartitionData data = fetchRows(rows.size(), creditBytes);
      assertTrue(DecodingList.estimateBytes(data.batches().getFirst()) <= creditBytes);
      assertTrue(data.nextOffset() > rows.size());
      assertEquals(endOffsets.contains(data.nextOffset()), data.isStatementEnd());
      rows.addAll(SimulatedLog.listRows(data.batches().getFirst()));
      assertEquals(rows.size(), data.nextOffset());
    }
    assertEquals(SimulatedLog.createRows(0, endOffsets.getLast().intValue()), rows);
  }

  @Test
  void reportsOnlyTheSizeOfARowThatExceedsTheCredit() {
    log.insertRows(TABLE, 0, 100);
    PartitionData refusal = fetchRows(7, 1);
    assertEquals(7, refusal.nextOffset());
    assertEquals(List.of(List.of()), refusal.batches());
    PartitionData data = fetchRows(7, refusal.requiredBytes());
    assertEquals(8, data.nextOffset());
    assertEquals(0, data.requiredBytes());
  }
}
