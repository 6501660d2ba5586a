package io.termflow.log.merge;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.log.merge.MergedTable.MemoryRows;
import io.termflow.protocol.message.LogMessage.MergeUpserts;
import io.termflow.protocol.message.LogMessage.UpsertRecord;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.StateTable;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class UpsertMergerTest {
  private static final Relation.Table TABLE =
      new Relation.Table(
          1,
          "t",
          List.of(
              new Relation.ColumnDefinition("id", DataType.BIGINT, true, null),
              new Relation.ColumnDefinition("label", DataType.TEXT, false, null)),
          List.of(0),
          1,
          -1);

  private final MemoryRows rows = new MemoryRows(TABLE);
  private final MemoryRows state = new MemoryRows(StateTable.createDefinition(TABLE));
  private long nowMillis = 1_000;
  private long expiryMillis;

  @Test
  void ordersByOffsetWithinAPartitionAndByTimestampAcrossPartitions() {
    applyRecord(0, 50, 1, "first");
    applyRecord(0, 10, 1, "second");
    applyRecord(1, 30, 1, "older than the first");
    assertEquals(List.of("second"), listLabels());
    applyRecord(1, 51, 1, "third");
    assertEquals(List.of("third"), listLabels());
  }

  @Test
  void refusesOnlyADifferentRowWithTheSameTimestamp() {
    applyRecord(0, 50, 1, "a");
    assertEquals(0, applyRecord(1, 50, 1, "a"));
    assertEquals(1, applyRecord(1, 50, 1, "b"));
    assertEquals(1, applyRecord(1, 50, 1, null));
    assertEquals(1, applyRecord(1, -1, 1, "b"));
    assertEquals(List.of("a"), listLabels());
  }

  @Test
  void keepsATombstoneUntilItExpires() {
    applyRecord(1, 50, 1, null);
    applyRecord(1, 50, 2, null);
    applyRecord(1, 60, 2, "stored again");
    expiryMillis = nowMillis++;
    applyRecord(0, 40, 1, "deleted");
    assertEquals(4, state.getRowCount());

    expiryMillis++;
    applyRecord(0, 55, 2, "replaced");
    assertEquals(List.of("stored again"), listLabels());
    assertEquals(1, state.getRowCount());
  }

  /** A null {@code label} makes a tombstone. Returns the number of problems. */
  private int applyRecord(int partition, long timestampMillis, long id, @Nullable String label) {
    var records = List.of(new UpsertRecord(0, timestampMillis, label == null));
    var request = new MergeUpserts(List.of(), partition, records, nowMillis, expiryMillis, true);
    return UpsertMerger.mergeUpserts(
            TABLE, rows, state, request, () -> new Value[] {Value.of(id), Value.of(label)})
        .size();
  }

  private List<String> listLabels() {
    return rows.rows.stream().map(row -> row[1].getString()).toList();
  }
}
