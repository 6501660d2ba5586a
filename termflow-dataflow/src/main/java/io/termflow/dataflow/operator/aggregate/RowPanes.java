package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import java.util.Arrays;
import java.util.List;

/**
 * The rows of a stream, one per pane. The first field has a NULL flag for each packed column and
 * the weight minus 1. A timestamp is stored as its distance from the row's expiry.
 */
final class RowPanes extends PaneLists {
  static final long MAX_WEIGHT = Long.MAX_VALUE >> PlanNode.PackedJoin.MAX_PACKED_COLUMN_COUNT;

  private static final long MICROS_PER_SECOND = 1_000_000;

  private final List<Integer> groupColumns;
  private final List<Integer> packedColumns;

  /** For each packed column, what one expiry second contributes to its value. */
  private final long[] secondFactors;

  /** The group, the second and the fields of each row that {@link #takeRows} will return. */
  private final IntList collectedGroups = new IntList();

  private final long[][] collectedPanes;

  RowPanes(
      StateStore state,
      AggregateLayout layout,
      StateTable groups,
      List<DataType> types,
      List<Integer> packedColumns) {
    super(state, layout, groups, layout.types.size(), packedColumns.size() + 1);
    groupColumns = layout.inputColumns;
    this.packedColumns = packedColumns;
    secondFactors =
        packedColumns.stream()
            .mapToLong(
                column -> types.get(column).kind() == TypeKind.TIMESTAMPTZ ? MICROS_PER_SECOND : 0)
            .toArray();
    collectedPanes = new long[current.length][Batch.TARGET_ROW_COUNT];
  }

  /** Adds each row of {@code batch} to the list of its group. */
  void addRows(int[] groupRows, long[] seconds, Batch batch) {
    LongVector[] vectors =
        packedColumns.stream()
            .map(column -> (LongVector) batch.getColumn(column))
            .toArray(LongVector[]::new);
    for (int position = 0; position < batch.rowCount(); position++) {
      replacement[0] = seconds[position];
      replacement[1] = Math.multiplyExact(batch.getWeight(position) - 1, 1 << vectors.length);
      for (int index = 0; index < vectors.length; index++) {
        boolean isNull = vectors[index].isNull(position);
        replacement[1] |= isNull ? 1L << index : 0;
        replacement[index + 2] =
            isNull
                ? 0
                : PaneChunks.encodeSigned(
                    vectors[index].values()[position] - secondFactors[index] * seconds[position]);
      }
      appendPane(groupRows[position]);
    }
  }

  @Override
  void retractPane(int group) {
    collectRow(group);
  }

  void collectChunk(int group, int chunk) {
    for (int index = chunks.getStart(chunk); index < chunks.getEnd(chunk); index++) {
      chunks.readPane(chunk, index, current);
      collectRow(group);
    }
  }

  int getCollectedRowCount() {
    return collectedGroups.size();
  }

  /** Returns the rows that have expired or were collected since the last call. */
  Batch takeRows() {
    int count = collectedGroups.size();
    Vector[] columns = new Vector[groupColumns.size() + packedColumns.size()];
    for (int key = 0; key < groupColumns.size(); key++) {
      columns[groupColumns.get(key)] = groups.gatherColumn(key, collectedGroups.getArray(), count);
    }
    for (int index = 0; index < packedColumns.size(); index++) {
      columns[packedColumns.get(index)] = unpackColumn(index, count);
    }
    long[] weights = new long[count];
    for (int row = 0; row < count; row++) {
      weights[row] = (collectedPanes[1][row] >> secondFactors.length) + 1;
    }
    collectedGroups.clear();
    return new Batch(count, List.of(columns), weights);
  }

  private Vector unpackColumn(int index, int count) {
    long[] values = new long[count];
    boolean[] nulls = new boolean[count];
    boolean hasNull = false;
    for (int row = 0; row < count; row++) {
      values[row] =
          PaneChunks.decodeSigned(collectedPanes[index + 2][row])
              + secondFactors[index] * collectedPanes[0][row];
      nulls[row] = ((collectedPanes[1][row] >> index) & 1) != 0;
      hasNull |= nulls[row];
    }
    return new LongVector(values, hasNull ? nulls : null);
  }

  private void collectRow(int group) {
    int row = collectedGroups.size();
    collectedGroups.add(group);
    for (int field = 0; field < current.length; field++) {
      if (row == collectedPanes[field].length) {
        collectedPanes[field] = Arrays.copyOf(collectedPanes[field], 2 * row);
      }
      collectedPanes[field][row] = current[field];
    }
  }
}
