package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.dataflow.operator.ExpiryFilter;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.Partitioner;
import io.termflow.dataflow.state.Segment;
import io.termflow.dataflow.state.SegmentRuns;
import io.termflow.dataflow.state.SegmentWriter;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an append-only, expiring input, in segments that are written once. A table row has a
 * {@link Segment} and the second at which its next rows expire; rows of earlier seconds are gone. A
 * segment has the input columns, the expiry second and the weight, and is ordered by that second.
 *
 * <p>A lookup finds a row from {@link #readInsertedRows} until {@link #readExpiredRows}.
 */
final class SealedRows {
  private static final int NEXT_SECOND_COLUMN = 1;
  private static final int MAX_STEP_BYTES = 2 << 20;

  private final PlanNode.JoinInput input;
  private final List<Integer> columns;
  private final int secondColumn;
  private final ExpiryFilter expiry;
  private final StateTable table;
  private final SegmentIndex index;
  private final SegmentSorter sorter;

  /** The segments of this epoch that have yet to be read, and moved to {@code table}. */
  private final StateTable newSegments;

  private final int[] expiredSegments = new int[Batch.TARGET_ROW_COUNT];
  private final int[] singleRow = new int[1];
  private int expiredSegmentCount;
  private long timeMicros;

  /** Without {@code partitionKeys}, any task may have any row. */
  SealedRows(
      OperatorContext context, PlanNode.JoinInput input, @Nullable List<Integer> partitionKeys) {
    this.input = input;
    int columnCount = input.node().getOutputTypes().size();
    secondColumn = columnCount;
    columns = ColumnLists.createRange(columnCount);
    expiry = new ExpiryFilter(input.node(), input.expiry(), context);
    TableSpec spec =
        new TableSpec(List.of(TableSpec.BLOB, TableSpec.WORD))
            .setImmutableCount(1)
            .setExpiryColumn(NEXT_SECOND_COLUMN)
            .setDerivedWordCount(SegmentIndex.DERIVED_WORD_COUNT);
    if (partitionKeys != null) {
      spec.setRowSplitter(
          new SegmentSplitter(ColumnLists.createRange(columnCount + 2), partitionKeys));
    }
    table = context.state().createTable(spec);
    index =
        table.obtainDerivedIndex(
            SegmentIndex.class, () -> new SegmentIndex(table, input.keys(), columnCount));
    sorter = new SegmentSorter(input.keys());
    newSegments = context.state().createTransientTable(new TableSpec(List.of(TableSpec.BLOB)));
  }

  private record SegmentSplitter(List<Integer> columns, List<Integer> partitionKeys)
      implements TableSpec.RowSplitter {
    @Override
    public Batch selectShares(Batch tableRows, int taskIndex, int taskCount) {
      BytesVector segments = (BytesVector) tableRows.getColumn(0);
      VectorBuilder shares = VectorBuilder.create(TableSpec.BLOB, tableRows.rowCount());
      for (int row = 0; row < tableRows.rowCount(); row++) {
        Segment segment = new Segment(segments.dictionary().data(), segments.getStart(row));
        Batch rows = segment.readRows(columns, 0, segment.getRowCount());
        int[] positions = new int[rows.rowCount()];
        int count =
            Partitioner.selectRows(
                Partitioner.assignTasks(rows, partitionKeys, taskCount), taskIndex, positions);
        shares.appendValue(
            count == 0
                ? Value.NULL
                : Value.of(SegmentWriter.encodeRows(rows.gather(positions, count))));
      }
      return new Batch(
          tableRows.rowCount(),
          List.of(shares.build(), tableRows.getColumn(NEXT_SECOND_COLUMN)),
          null);
    }
  }

  void beginEpoch(long epochTimeMicros) {
    timeMicros = epochTimeMicros;
  }

  void addRows(Batch batch) {
    if (sorter.addRows(expiry.selectLiveRows(batch, columns, timeMicros))) {
      sealRows();
    }
  }

  /** Must follow the last {@link #addRows} of an epoch. */
  void sealRows() {
    for (byte[] segment : sorter.takeSegments()) {
      newSegments.setBytes(insertRow(newSegments), 0, segment);
    }
  }

  /** Removes some expired rows, possibly none, and returns them; null if none is left. */
  @Nullable Batch readExpiredRows() {
    long second = OperatorContext.getEpochSecond(timeMicros);
    if (expiredSegmentCount == 0 && table.hasExpiredRows(second)) {
      expiredSegmentCount = table.pollExpiredRows(second, expiredSegments);
    } else if (expiredSegmentCount == 0 && !index.compactGenerations()) {
      return null;
    }
    SegmentRuns runs = new SegmentRuns();
    while (expiredSegmentCount > 0 && hasRoomForSegment(runs)) {
      expireRows(expiredSegments[--expiredSegmentCount], second, runs);
    }
    return readRows(runs);
  }

  /** Stores some rows of this epoch, and returns them; null if none is left. */
  @Nullable Batch readInsertedRows() {
    if (newSegments.getRowCount() == 0) {
      return null;
    }
    SegmentRuns runs = new SegmentRuns();
    IntList tableRows = new IntList();
    while (newSegments.getRowCount() > 0 && hasRoomForSegment(runs)) {
      int newRow = newSegments.getRowCount() - 1;
      int row = insertRow(table);
      table.copyValue(row, 0, newSegments, newRow, 0);
      deleteRow(newSegments, newRow);
      Segment segment = index.openSegment(row);
      table.setExpiry(row, segment.getLong(secondColumn, 0));
      addRun(runs, row, segment, 0, segment.getRowCount());
      tableRows.add(row);
    }
    Batch rows = readRows(runs);
    Batch keys = new Batch(rows.rowCount(), rows.selectColumns(input.keys()).columns(), null);
    for (int position = 0, start = 0; position < tableRows.size(); position++) {
      int end = start + index.openSegment(tableRows.get(position)).getRowCount();
      index.addSegment(tableRows.get(position), keys.slice(start, end));
      start = end;
    }
    return rows;
  }

  /** The rows must not change until the lookup has ended. */
  SegmentLookup startLookup(Batch keys, List<ValueRange> ranges) {
    return new SegmentLookup(this, index, input.keys(), keys, ranges);
  }

  /** Returns whether a row of the segment in {@code tableRow} has not been removed. */
  boolean isPresent(int tableRow, Segment segment, int row) {
    long nextSecond = table.getWord(tableRow, NEXT_SECOND_COLUMN);
    return !segment.mayHaveValues(secondColumn, Long.MIN_VALUE, nextSecond - 1)
        || segment.getLong(secondColumn, row) >= nextSecond;
  }

  static boolean hasRoomForSegment(SegmentRuns runs) {
    return runs.getRowCount() <= Batch.TARGET_ROW_COUNT - SegmentIndex.MAX_SEGMENT_ROW_COUNT
        && runs.getByteCount() < MAX_STEP_BYTES;
  }

  /** A spilled segment is a copy, so even a run of one row holds all of its bytes. */
  void addRun(SegmentRuns runs, int tableRow, Segment segment, int startRow, int endRow) {
    long segmentBytes = index.getSegmentBytes(tableRow);
    runs.addRun(segment, startRow, endRow);
    runs.addBytes(
        table.getSpace().getSpilledBytes() > 0
            ? segmentBytes
            : segmentBytes * (endRow - startRow) / segment.getRowCount());
  }

  Batch readRows(SegmentRuns runs) {
    if (runs.getRowCount() == 0) {
      return Batch.fromRows(input.node().getOutputTypes(), List.of());
    }
    return new Batch(
        runs.getRowCount(),
        columns.stream().map(runs::readColumn).toList(),
        ((LongVector) runs.readColumn(secondColumn + 1)).values());
  }

  private void expireRows(int row, long second, SegmentRuns runs) {
    Segment segment = index.openSegment(row);
    int rowCount = segment.getRowCount();
    int end = countRowsBefore(segment, second + 1);
    addRun(
        runs, row, segment, countRowsBefore(segment, table.getWord(row, NEXT_SECOND_COLUMN)), end);
    if (end < rowCount - rowCount / 8) {
      table.setExpiry(row, segment.getLong(secondColumn, end));
      return;
    }
    if (end < rowCount) {
      // A few rows that expire much later must not retain the whole segment.
      int remainder = insertRow(table);
      table.setBytes(
          remainder,
          0,
          SegmentWriter.encodeRows(
              segment.readRows(ColumnLists.createRange(secondColumn + 2), end, rowCount)));
      table.setExpiry(remainder, segment.getLong(secondColumn, end));
      index.addSegment(remainder);
    }
    index.removeSegment(row);
    deleteRow(table, row);
  }

  private int countRowsBefore(Segment segment, long second) {
    int low = 0;
    for (int high = segment.getRowCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (segment.getLong(secondColumn, middle) < second) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int insertRow(StateTable target) {
    target.insertRows(new Batch(1, List.of(), null), singleRow);
    return singleRow[0];
  }

  private void deleteRow(StateTable target, int row) {
    singleRow[0] = row;
    target.deleteRows(singleRow, 1);
  }
}
