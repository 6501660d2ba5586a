package io.termflow.dataflow.window;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.join.KeyedRows;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.WindowCall;
import io.termflow.dataflow.state.IntList;
import io.termflow.dataflow.state.Thresholds;
import io.termflow.dataflow.window.SliceMemory.WordList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the changes of a window with only lag and lead at constant offsets. Each result is a
 * column of a neighbouring row, so it compares row ids and then gathers whole columns, where {@link
 * GroupDifference} evaluates each value.
 */
final class ShiftDifference {
  private static final int MAX_ROW_COUNT = Thresholds.selectValue(4 * Batch.TARGET_ROW_COUNT, 12);
  private static final int NO_ROW = -1;

  private final KeyedRows input;
  private final List<WindowCall> calls;
  private final int[] offsets;
  private final IntList oldRows = new IntList();
  private final IntList newRows = new IntList();
  private final IntList outputRows = new IntList();
  private final IntList outputWeights = new IntList();

  /** For each call and output row, the row that has the result, or {@link #NO_ROW}. */
  private final IntList[] sourceRows;

  ShiftDifference(PlanNode.Window window, KeyedRows input) {
    this.input = input;
    calls = window.calls();
    offsets =
        calls.stream()
            .mapToInt(
                call ->
                    (int)
                        (((WindowCall.RowOffset) call.frame().start()).offset()
                            + ((WindowCall.RowOffset) call.frame().end()).offset()))
            .toArray();
    sourceRows = new IntList[offsets.length];
    Arrays.setAll(sourceRows, _ -> new IntList());
  }

  static boolean canCompute(PlanNode.Window window) {
    return window.calls().stream()
        .allMatch(
            call ->
                (call.kind() == WindowCall.Kind.LAG || call.kind() == WindowCall.Kind.LEAD)
                    && call.frame().hasSmallRowOffsets());
  }

  /** Returns null if the slices are too long for one step, or if a row has several copies. */
  @Nullable Batch computeChanges(WordList storedRows, IntList sliceEnds) {
    if (storedRows.getSize() > MAX_ROW_COUNT) {
      return null;
    }
    outputRows.clear();
    outputWeights.clear();
    Arrays.stream(sourceRows).forEach(IntList::clear);
    for (int slice = 0, start = 0; slice < sliceEnds.size(); start = sliceEnds.get(slice++)) {
      if (!listVersions(storedRows, start, sliceEnds.get(slice))) {
        return null;
      }
      compareVersions(storedRows, start, sliceEnds.get(slice));
    }
    int count = outputRows.size();
    List<Vector> columns =
        new ArrayList<>(input.gatherRows(outputRows.getArray(), count).columns());
    for (int call = 0; call < offsets.length; call++) {
      columns.add(gatherResults(calls.get(call).argumentColumns(), sourceRows[call], columns));
    }
    long[] weights = new long[count];
    Arrays.setAll(weights, outputWeights::get);
    return new Batch(count, columns, weights);
  }

  private boolean listVersions(WordList storedRows, int start, int end) {
    oldRows.clear();
    newRows.clear();
    for (int index = start; index < end; index++) {
      int row = storedRows.getInt(index);
      long oldWeight = input.getWeight(row);
      long newWeight = oldWeight + input.getDelta(row);
      if ((oldWeight | newWeight) >>> 1 != 0) {
        return false;
      }
      if (oldWeight == 1) {
        oldRows.add(row);
      }
      if (newWeight == 1) {
        newRows.add(row);
      }
    }
    return true;
  }

  private void compareVersions(WordList storedRows, int start, int end) {
    for (int index = start, oldPosition = 0, newPosition = 0; index < end; index++) {
      int row = storedRows.getInt(index);
      boolean isOld = getRow(oldRows, oldPosition) == row;
      boolean isNew = getRow(newRows, newPosition) == row;
      boolean isChanged = isOld != isNew;
      for (int call = 0; isOld && !isChanged && call < offsets.length; call++) {
        isChanged =
            getRow(oldRows, oldPosition + offsets[call])
                != getRow(newRows, newPosition + offsets[call]);
      }
      if (isChanged && isOld) {
        addOutputRow(oldRows, oldPosition, -1);
      }
      if (isChanged && isNew) {
        addOutputRow(newRows, newPosition, 1);
      }
      oldPosition += isOld ? 1 : 0;
      newPosition += isNew ? 1 : 0;
    }
  }

  private void addOutputRow(IntList version, int position, int weight) {
    outputRows.add(version.get(position));
    outputWeights.add(weight);
    for (int call = 0; call < offsets.length; call++) {
      sourceRows[call].add(getRow(version, position + offsets[call]));
    }
  }

  private static int getRow(IntList version, int position) {
    return position >= 0 && position < version.size() ? version.get(position) : NO_ROW;
  }

  /** A third argument is the result of a row that has no source. */
  private Vector gatherResults(List<Integer> arguments, IntList sources, List<Vector> ownColumns) {
    int count = sources.size();
    int[] rows = new int[count];
    long[] hasSource = new long[count];
    for (int index = 0; index < count; index++) {
      hasSource[index] = sources.get(index) == NO_ROW ? 0 : 1;
      rows[index] = hasSource[index] == 0 ? outputRows.get(index) : sources.get(index);
    }
    Vector values = input.getStore().gatherColumn(arguments.getFirst(), rows, count);
    if (arguments.size() < 3) {
      return Batches.setNullUnless(values, hasSource);
    }
    Arrays.setAll(rows, index -> hasSource[index] == 0 ? count + index : index);
    return Batch.concatenate(
            List.of(
                new Batch(count, List.of(values), null),
                new Batch(count, List.of(ownColumns.get(arguments.getLast())), null)))
        .getColumn(0)
        .gather(rows, count);
  }
}
