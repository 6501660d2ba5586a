package io.termflow.log.merge;

import static io.termflow.log.merge.SourceEvent.OMITTED;
import static io.termflow.log.merge.SourceEvent.createRow;
import static io.termflow.protocol.model.SourceChange.Operation.CREATE;
import static io.termflow.protocol.model.SourceChange.Operation.DELETE;
import static io.termflow.protocol.model.SourceChange.Operation.READ;
import static io.termflow.protocol.model.SourceChange.Operation.TOMBSTONE;
import static io.termflow.protocol.model.SourceChange.Operation.TRUNCATE;
import static io.termflow.protocol.model.SourceChange.Operation.UPDATE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression;
import io.termflow.log.limits.LogLimits;
import io.termflow.protocol.message.LogMessage.MergeProblem;
import io.termflow.protocol.message.LogMessage.MergeProblem.Kind;
import io.termflow.protocol.message.LogMessage.SweepRows;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceChange.Operation;
import io.termflow.protocol.model.SourceChange.SnapshotPart;
import io.termflow.protocol.model.SourceChange.UntrackedOrder;
import io.termflow.protocol.model.SourcePosition;
import io.termflow.protocol.model.SourcePosition.Log;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The histories that the seeded ones lack: failovers, snapshots, upgrades, and what must stop. */
class ChangeMergerTest {
  /** Each event is a transaction of its own, and is emitted at its commit time. */
  private static SourcePosition createPosition(long offset, long time) {
    return new SourcePosition(Log.WAL, offset, offset - 1, time, time, time * 1000, 0, 0);
  }

  private static SourceEvent createEvent(Operation operation, long offset, List<Value> row) {
    return createEvent(operation, createPosition(offset, offset), row);
  }

  private static SourceEvent createEvent(
      Operation operation, SourcePosition position, List<Value> row) {
    return new SourceEvent(
        operation,
        position,
        row.getFirst().getLong(),
        operation.hasNewRow() ? null : row,
        operation.hasNewRow() ? row : null,
        SnapshotPart.NONE);
  }

  private static SourceEvent createTruncate(SourcePosition position) {
    return new SourceEvent(TRUNCATE, position, null, null, null, SnapshotPart.NONE);
  }

  private static SourceEvent createSnapshotRow(long offset, SnapshotPart part, List<Value> row) {
    return new SourceEvent(
        READ, createPosition(offset, offset), row.getFirst().getLong(), null, row, part);
  }

  private static void applyEvents(MergedTable table, int partition, SourceEvent... events) {
    for (SourceEvent event : events) {
      assertEquals(List.of(), table.applyEvent(partition, event));
    }
  }

  private static List<Kind> listKinds(List<MergeProblem> problems) {
    return problems.stream().map(MergeProblem::kind).toList();
  }

  @Test
  void eventsOfAReplacedSourceThatResembleARepeatAreReadAgain() {
    var table = new MergedTable(0, 1);
    SourceEvent lower = createEvent(CREATE, createPosition(50, 100), createRow(2, 0, "b"));
    SourceEvent later = createEvent(CREATE, createPosition(60, 101), createRow(3, 0, "c"));
    applyEvents(table, 0, createEvent(CREATE, 100, createRow(1, 0, "a")), lower);
    MergeProblem problem = table.applyEvent(0, later).getFirst();
    assertEquals(Kind.FALSE_REPEAT, problem.kind());
    table.seekPartition(0, problem.rewindOffset());
    applyEvents(table, 0, lower, later);
    assertEquals(
        Set.of(createRow(1, 0, "a"), createRow(2, 0, "b"), createRow(3, 0, "c")), table.getRows());
  }

  @Test
  void repeatThatNeverEndsIsReported() {
    var table = new MergedTable(0, 1);
    applyEvents(
        table,
        0,
        createEvent(CREATE, 100, createRow(1, 0, "a")),
        createEvent(CREATE, createPosition(50, 100), createRow(2, 0, "b")));
    assertEquals(List.of(), table.checkTable(false));
    table.nowMillis += TableCheck.TIMEOUT_MILLIS;
    assertEquals(List.of(Kind.UNKNOWN_ORDER), listKinds(table.checkTable(false)));
  }

  @Test
  void conflictIsReportedOnceItsTransactionHasEndedAndUntilItIsResolved() {
    var table = new MergedTable(1, 1);
    applyEvents(
        table,
        0,
        createEvent(CREATE, 10, createRow(1, 7, "a")),
        createEvent(CREATE, 20, createRow(2, 7, "b")));
    assertEquals(List.of(), table.checkTable(false));
    applyEvents(table, 0, createEvent(CREATE, 30, createRow(3, 8, "c")));
    assertEquals(List.of(Kind.KEY_CONFLICT), listKinds(table.checkTable(false)));
    applyEvents(table, 0, createEvent(DELETE, 40, createRow(2, 7, "b")));
    assertEquals(List.of(), table.checkTable(false));
    assertEquals(Set.of(createRow(1, 7, "a"), createRow(3, 8, "c")), table.getRows());
  }

  @Test
  void binlogRowsCanShareAKeyWithinTheirTransaction() {
    var table = new MergedTable(1, 1);
    for (long id = 1; id <= 4; id++) {
      long gtidSequence = id < 4 ? 1 : 2;
      var position = new SourcePosition(Log.BINLOG, id, 0, 0, id, id, 1, gtidSequence);
      applyEvents(table, 0, createEvent(CREATE, position, createRow(id, Math.max(2, id), "a")));
      assertEquals(
          id < 4 ? List.of() : List.of(Kind.KEY_CONFLICT), listKinds(table.checkTable(false)));
    }
  }

  @Test
  void keyChangeWaitsForItsDeletionBeyondTheTimeout() {
    var table = new MergedTable(0, 2);
    applyEvents(table, 1, createEvent(CREATE, 30, createRow(2, 0, OMITTED)));
    table.nowMillis += TableCheck.TIMEOUT_MILLIS;
    assertEquals(List.of(Kind.OMITTED_VALUES), listKinds(table.checkTable(false)));
    assertEquals(Set.of(), table.getRows());
    applyEvents(
        table,
        0,
        createEvent(CREATE, 10, createRow(1, 0, "a")),
        createEvent(DELETE, 30, createRow(1, 0, null)));
    assertEquals(List.of(), table.checkTable(false));
    assertEquals(Set.of(createRow(2, 0, "a")), table.getRows());
  }

  @Test
  void keyChangeWhoseDeletedRowHasExpiredIsReported() {
    var table = new MergedTable(0, 2);
    applyEvents(
        table,
        0,
        createEvent(CREATE, 10, createRow(1, 0, "a")),
        createEvent(DELETE, 30, createRow(1, 0, null)));
    table.nowMillis += DeletedRows.RETENTION_MILLIS;
    assertEquals(List.of(), table.checkTable(false));
    applyEvents(table, 1, createEvent(CREATE, 30, createRow(2, 0, OMITTED)));
    table.nowMillis += TableCheck.TIMEOUT_MILLIS;
    assertEquals(List.of(Kind.OMITTED_VALUES), listKinds(table.checkTable(false)));
  }

  @Test
  void deletedRowGetsTheColumnsThatWereAddedSince() {
    var table = new MergedTable(0, 1);
    applyEvents(
        table,
        0,
        createEvent(CREATE, 10, createRow(1, 0, "a")),
        createEvent(DELETE, 30, createRow(1, 0, null)));
    List<Relation.ColumnDefinition> columns = new ArrayList<>(table.table.columns());
    columns.add(
        new Relation.ColumnDefinition("note", DataType.TEXT, false, null)
            .withMissingValue(new Expression.Literal(Value.NULL, DataType.TEXT)));
    table.table = table.table.withSchema("orders", columns);
    Value note = Value.of("note");
    applyEvents(
        table,
        0,
        createEvent(CREATE, 30, List.of(Value.of(2), Value.of(0), Value.of(OMITTED), note)));
    assertEquals(Set.of(List.of(Value.of(2), Value.of(0), Value.of("a"), note)), table.getRows());
  }

  @Test
  void omittedValueIsRefusedWithoutItsRowOrAfterACompactionGap() {
    var table = new MergedTable(0, 1);
    SourceEvent update = createEvent(UPDATE, 20, createRow(1, 5, OMITTED));
    assertEquals(List.of(Kind.OMITTED_VALUES), listKinds(table.applyEvent(0, update)));
    applyEvents(table, 0, createEvent(CREATE, 30, createRow(1, 0, "a")));
    update = createEvent(UPDATE, 50, createRow(1, 5, OMITTED));
    assertEquals(
        List.of(Kind.OMITTED_VALUES),
        listKinds(
            table.applyChange(
                0,
                update,
                update.toChange(table.table, 3).withDoubts(true, UntrackedOrder.AFTER))));
    assertEquals(Set.of(createRow(1, 0, "a")), table.getRows());
  }

  private static MergedTable createArrayTable(int partitionCount) {
    var table = new MergedTable(0, partitionCount);
    List<Relation.ColumnDefinition> columns = new ArrayList<>(table.table.columns());
    columns.set(
        2, new Relation.ColumnDefinition("body", DataType.of(TypeKind.DOUBLE_ARRAY), false, null));
    table.table = table.table.withSchema("orders", columns);
    return table;
  }

  @ParameterizedTest
  @CsvSource({
    "1, false, false",
    "2, false, false",
    "2, true, false",
    "1, false, true",
    "2, true, true"
  })
  void keyChangeWithNullOverALargeArrayNeedsTheOldRow(
      int partitionCount, boolean isDeletionLate, boolean hasOldRow) {
    MergedTable table = createArrayTable(partitionCount);
    String array = "x".repeat(4000);
    applyEvents(table, 0, createEvent(CREATE, 10, createRow(1, 0, array)));
    SourceEvent deletion = createEvent(DELETE, 20, createRow(1, 0, hasOldRow ? array : null));
    SourceEvent creation = createEvent(CREATE, 20, createRow(2, 0, null));
    int partition = partitionCount - 1;
    applyEvents(table, isDeletionLate ? partition : 0, isDeletionLate ? creation : deletion);
    assertEquals(
        hasOldRow ? List.of() : List.of(Kind.OMITTED_VALUES),
        listKinds(
            table.applyEvent(
                isDeletionLate ? 0 : partition, isDeletionLate ? deletion : creation)));
  }

  @Test
  void numberOfRowsWithOneKeyIsLimited() {
    var table = new MergedTable(1, 1);
    for (long id = 1; id <= ChangeMerger.MAX_SHARING_ROW_COUNT; id++) {
      applyEvents(table, 0, createEvent(CREATE, id, createRow(id, 7, "a")));
    }
    applyEvents(table, 0, createEvent(UPDATE, 5000, createRow(1, 7, "b")));
    assertEquals(
        List.of(Kind.KEY_CONFLICT),
        listKinds(table.applyEvent(0, createEvent(CREATE, 5001, createRow(0, 7, "c")))));
    assertEquals(Set.of(createRow(1, 7, "b")), table.getRows());
  }

  @Test
  void nullOverALargeArrayWithoutAPlaceholderIsRefused() {
    MergedTable table = createArrayTable(1);
    applyEvents(
        table,
        0,
        createEvent(CREATE, 10, createRow(1, 0, "x".repeat(4000))),
        createEvent(CREATE, 20, createRow(2, 0, "small")),
        createEvent(UPDATE, 30, createRow(2, 0, null)));
    assertEquals(
        List.of(Kind.OMITTED_VALUES),
        listKinds(table.applyEvent(0, createEvent(UPDATE, 40, createRow(1, 0, null)))));
  }

  @Test
  void keyThatMovesToAnAddedPartitionKeepsItsLatestEvent() {
    for (int keyColumn = 0; keyColumn < 2; keyColumn++) {
      var table = new MergedTable(keyColumn, 2);
      applyEvents(
          table,
          1,
          createEvent(UPDATE, 30, createRow(1, 1, "new")),
          createEvent(DELETE, 40, createRow(2, 2, "old")));
      applyEvents(
          table,
          0,
          createEvent(CREATE, 10, createRow(1, 1, "old")),
          createEvent(CREATE, 20, createRow(2, 2, "old")));
      assertEquals(Set.of(createRow(1, 1, "new")), table.getRows());
    }
  }

  @Test
  void lateEventOfAMovedKeyIsRefusedIfItsSuccessorCopiedValues() {
    var table = new MergedTable(0, 2);
    applyEvents(table, 0, createEvent(CREATE, 10, createRow(1, 1, "old")));
    applyEvents(table, 1, createEvent(UPDATE, 30, createRow(1, 2, OMITTED)));
    assertEquals(
        List.of(Kind.OMITTED_VALUES),
        listKinds(table.applyEvent(0, createEvent(UPDATE, 20, createRow(1, 1, "new")))));
  }

  @Test
  void tombstoneWithoutItsDeletionRemovesTheRowOfItsRecordKey() {
    var table = new MergedTable(1, 1);
    applyEvents(
        table,
        0,
        createEvent(CREATE, 10, createRow(1, 7, "a")),
        createEvent(CREATE, 20, createRow(2, 1, "b")),
        new SourceEvent(TOMBSTONE, SourcePosition.UNKNOWN, 1L, null, null, SnapshotPart.NONE));
    assertEquals(Set.of(createRow(2, 1, "b")), table.getRows());
  }

  @Test
  void rowThatALaterSnapshotOmitsIsReportedAndCanBeDeleted() {
    var table = new MergedTable(0, 2);
    applyEvents(table, 0, createSnapshotRow(10, SnapshotPart.FIRST, createRow(2, 0, "deleted")));
    applyEvents(table, 1, createSnapshotRow(10, SnapshotPart.LAST, createRow(1, 0, "a")));
    table.nowMillis += TableCheck.SNAPSHOT_DELAY_MILLIS;
    assertEquals(List.of(), table.checkTable(false));
    applyEvents(table, 0, createEvent(CREATE, 30, createRow(4, 0, "later")));
    applyEvents(table, 1, createSnapshotRow(20, SnapshotPart.LAST, createRow(1, 0, "a")));
    table.nowMillis += TableCheck.SNAPSHOT_DELAY_MILLIS;
    assertEquals(List.of(Kind.MISSING_ROWS), listKinds(table.checkTable(false)));
    table.runSweep(new SweepRows(0, null, table.createContext()));
    assertEquals(List.of(), table.checkTable(false));
    assertEquals(Set.of(createRow(1, 0, "a"), createRow(4, 0, "later")), table.getRows());
  }

  @Test
  void conflictWithARowThatASnapshotOmitsWaitsForTheSnapshotsCheck() {
    var table = new MergedTable(1, 1);
    applyEvents(
        table,
        0,
        createEvent(CREATE, 10, createRow(1, 7, "deleted")),
        createSnapshotRow(20, SnapshotPart.LAST, createRow(2, 7, "a")),
        createEvent(CREATE, 30, createRow(3, 8, "b")));
    assertEquals(List.of(), table.checkTable(false));
    table.nowMillis += TableCheck.SNAPSHOT_DELAY_MILLIS;
    assertEquals(List.of(Kind.MISSING_ROWS), listKinds(table.checkTable(false)));
  }

  @Test
  void omittedValuesCannotGrowARowBeyondTheLimit() {
    var table = new MergedTable(0, 1);
    Value large = Value.of(new byte[(int) LogLimits.MAX_ROW_BYTES / 2 + 1]);
    applyEvents(table, 0, createEvent(CREATE, 10, List.of(Value.of(1), Value.NULL, large)));
    SourceEvent update = createEvent(UPDATE, 20, List.of(Value.of(1), large, Value.of(OMITTED)));
    assertEquals(List.of(Kind.OMITTED_VALUES), listKinds(table.applyEvent(0, update)));
  }

  @Test
  void eventThatIsEmittedAfterItsTruncateNeedsTheTruncatesRepeat() {
    var table = new MergedTable(0, 2);
    SourceEvent truncate = createTruncate(createPosition(20, 20));
    applyEvents(table, 0, truncate);
    applyEvents(table, 1, createEvent(CREATE, 10, createRow(1, 0, "a")).withEmission(50_000));
    table.nowMillis += TableCheck.TIMEOUT_MILLIS;
    assertEquals(List.of(Kind.UNKNOWN_ORDER), listKinds(table.checkTable(false)));
    applyEvents(table, 1, truncate.withEmission(60_000));
    assertEquals(List.of(), table.checkTable(false));
    assertEquals(Set.of(), table.getRows());
  }

  @Test
  void rowsOfAnEarlierReleaseAreUpdatedDeletedAndTruncated() {
    for (int keyColumn = 0; keyColumn < 2; keyColumn++) {
      MergedTable table = createUpgradedTable(keyColumn);
      applyEvents(
          table,
          0,
          createEvent(UPDATE, 110, createRow(1, 1, OMITTED)),
          createEvent(DELETE, 120, createRow(2, 2, null)),
          createEvent(CREATE, 120, createRow(4, 4, OMITTED)));
      assertEquals(
          Set.of(createRow(1, 1, "row 1"), createRow(4, 4, "row 2"), createRow(3, 3, "row 3")),
          table.getRows());
      applyEvents(table, 1, createTruncate(createPosition(115, 115)));
      assertEquals(Set.of(createRow(4, 4, "row 2")), table.getRows());
    }
  }

  @Test
  void rowsOfAnEarlierReleaseAreNeverGuessed() {
    MergedTable table = createUpgradedTable(1);
    var tombstone =
        new SourceEvent(TOMBSTONE, SourcePosition.UNKNOWN, 1L, null, null, SnapshotPart.NONE);
    assertEquals(List.of(Kind.OMITTED_VALUES), listKinds(table.applyEvent(0, tombstone)));
    assertEquals(
        SqlState.INTEGRITY_CONSTRAINT_VIOLATION,
        assertThrows(
                TermflowException.class,
                () -> table.applyEvent(0, createTruncate(createPosition(90, 90))))
            .getSqlState());
  }

  @Test
  void rowOfAnEarlierReleaseIsNotIdentifiedByAZeroOrByItsNewKey() {
    MergedTable table = createUpgradedTable(1);
    table.rows.putRow(createRow(4, 0, null).toArray(Value[]::new));
    Set<List<Value>> rows = table.getRows();
    for (SourceEvent event :
        List.of(
            createEvent(DELETE, 110, createRow(3, 0, null)),
            createEvent(UPDATE, 120, createRow(3, 9, "a")))) {
      assertEquals(List.of(Kind.OMITTED_VALUES), listKinds(table.applyEvent(0, event)));
      assertEquals(rows, table.getRows());
    }
    applyEvents(table, 0, createEvent(DELETE, 130, createRow(4, 0, null)));
    assertEquals(3, table.getRows().size());
  }

  @Test
  void repeatOfWhatAnEarlierReleaseHasReadIsSkipped() {
    MergedTable table = createUpgradedTable(0);
    table.partitionCount = 1;
    Set<List<Value>> rows = table.getRows();
    // It has swapped the keys 1 and 2, by way of 0.
    long[][] keyChanges = {{80, 1, 0}, {90, 2, 1}, {100, 0, 2}};
    long offset = 10;
    for (long[] keyChange : keyChanges) {
      for (SourceEvent event :
          List.of(
              createEvent(DELETE, keyChange[0], createRow(keyChange[1], 0, null)),
              createEvent(CREATE, keyChange[0], createRow(keyChange[2], keyChange[2], OMITTED)))) {
        UntrackedOrder order =
            keyChange[0] < 100 ? UntrackedOrder.BEFORE : UntrackedOrder.AT_HIGHEST_OFFSET;
        assertEquals(
            List.of(),
            table.applyChange(
                0, event, event.toChange(table.table, offset++).withDoubts(false, order)));
      }
    }
    assertEquals(rows, table.getRows());
  }

  @Test
  void repeatIsAppliedIfCompactionCanHaveRemovedItsFirstEmission() {
    var table = new MergedTable(0, 1);
    table.canBeCompacted = true;
    table.seekPartition(0, 2);
    for (long id : new long[] {3, 1, 2, 3}) {
      applyEvents(table, 0, createEvent(CREATE, 10 * id, createRow(id, 0, "a")));
    }
    assertEquals(3, table.getRows().size());
  }

  @Test
  void compressedTransactionCanMakeOneChangeTwice() {
    var table = new MergedTable(0, 1);
    applyEvents(
        table,
        0,
        createEvent(
            CREATE, new SourcePosition(Log.BINLOG, 1, 0, 0, 1, 1, 0, 0), createRow(1, 0, "a")));
    var position = new SourcePosition(Log.BINLOG, 2, 0, 0, 2, 2, 0, 0);
    for (int count = 0; count < 5; count++) {
      List<Value> newRow = createRow(1, 1 - count % 2, "a");
      applyEvents(
          table,
          0,
          new SourceEvent(
              UPDATE, position, 1L, createRow(1, count % 2, "a"), newRow, SnapshotPart.NONE));
      assertEquals(Set.of(newRow), table.getRows());
    }
  }

  @Test
  void snapshotWithoutALastRowIsCheckedOnceAChangeFollowsIt() {
    var table = new MergedTable(0, 1);
    applyEvents(
        table,
        0,
        createEvent(CREATE, 10, createRow(1, 0, "deleted")),
        createSnapshotRow(20, SnapshotPart.FIRST, createRow(2, 0, "a")));
    table.nowMillis += TableCheck.SNAPSHOT_DELAY_MILLIS;
    assertEquals(List.of(), table.checkTable(false));
    applyEvents(table, 0, createEvent(CREATE, 30, createRow(3, 0, "b")));
    assertEquals(List.of(Kind.UNFINISHED_SNAPSHOT), listKinds(table.checkTable(false)));
    table.runSweep(new SweepRows(0, null, table.createContext()));
    assertEquals(Set.of(createRow(2, 0, "a"), createRow(3, 0, "b")), table.getRows());
  }

  private static MergedTable createUpgradedTable(int keyColumn) {
    var table = new MergedTable(keyColumn, 2);
    table.untrackedBound = createPosition(100, 100);
    for (long id = 1; id <= 3; id++) {
      table.rows.putRow(createRow(id, id, "row " + id).toArray(Value[]::new));
    }
    return table;
  }
}
