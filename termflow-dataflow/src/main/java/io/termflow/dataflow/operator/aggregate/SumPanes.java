package io.termflow.dataflow.operator.aggregate;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import java.util.Arrays;
import java.util.List;

/**
 * The partial counts and sums of a sliding window, which are subtracted from their group when they
 * expire. A field is 0 without a value, and otherwise its encoded total plus 1. A total that would
 * exceed {@link #MAX_TOTAL} continues in another pane of the same second. The first word of a
 * group's sum counts the panes that have a value.
 */
final class SumPanes extends PaneLists {
  private static final int MAX_TOTAL_BITS = 61;
  private static final long MAX_TOTAL = 1L << MAX_TOTAL_BITS;

  private final List<Accumulator> inputs;
  private final int[] stateColumns;
  private final boolean[] isSum;

  /** The fields to add to one pane. */
  private final long[] addends;

  /**
   * Creates the lists for some calls, whose accumulators are {@code inputs} in the layout of the
   * partial states and {@code outputs} in that of the groups.
   */
  SumPanes(
      StateStore state,
      AggregateLayout layout,
      StateTable groups,
      int endsWord,
      List<Accumulator> inputs,
      List<Accumulator> outputs) {
    super(state, layout, groups, endsWord, inputs.size());
    this.inputs = inputs;
    stateColumns = outputs.stream().mapToInt(output -> output.column).toArray();
    isSum = new boolean[inputs.size()];
    for (int call = 0; call < isSum.length; call++) {
      isSum[call] = inputs.get(call) instanceof FixedPointSum;
    }
    addends = new long[inputs.size()];
  }

  @Override
  void addRows(int[] groupRows, long[] seconds, Batch batch, boolean hasStates) {
    groups.markUpdated(groupRows, batch.rowCount());
    long[][] fields = new long[addends.length][];
    for (int call = 0; call < fields.length; call++) {
      fields[call] =
          isSum[call]
              ? readSums(call, groupRows, seconds, batch, hasStates)
              : readCounts(call, groupRows, seconds, batch, hasStates);
    }
    for (int position = 0; position < batch.rowCount(); position++) {
      long bits = 0;
      for (int call = 0; call < fields.length; call++) {
        addends[call] = fields[call][position];
        bits |= addends[call];
      }
      if (bits != 0) {
        addFields(groupRows[position], seconds[position]);
      }
    }
  }

  @Override
  void retractPane(int group) {
    for (int call = 0; call < addends.length; call++) {
      if (current[call + 1] != 0) {
        addToGroup(group, call, -decodeTotal(current[call + 1]), -1);
      }
    }
  }

  private long[] readCounts(
      int call, int[] groupRows, long[] seconds, Batch batch, boolean hasStates) {
    Accumulator input = inputs.get(call);
    long[] counts = hasStates ? Accumulator.getWords(batch, input.column) : batch.weights();
    boolean[] nulls =
        hasStates || input.argument < 0 ? null : batch.getColumn(input.argument).nulls();
    long[] fields = new long[batch.rowCount()];
    for (int position = 0; position < fields.length; position++) {
      long count = nulls != null && nulls[position] ? 0 : counts == null ? 1 : counts[position];
      for (; count > MAX_TOTAL; count -= MAX_TOTAL) {
        addSingleField(call, groupRows[position], seconds[position], MAX_TOTAL);
      }
      fields[position] = count == 0 ? 0 : encodeTotal(count);
    }
    return fields;
  }

  /** Returns the field of each row, after adding the part of its value that a field cannot hold. */
  private long[] readSums(
      int call, int[] groupRows, long[] seconds, Batch batch, boolean hasStates) {
    Accumulator input = inputs.get(call);
    LongVector values = (LongVector) batch.getColumn(hasStates ? input.column + 1 : input.argument);
    long[] presences = hasStates ? Accumulator.getWords(batch, input.column) : null;
    long[] highDigits = hasStates ? Accumulator.getWords(batch, input.column + 2) : null;
    long[] fields = new long[batch.rowCount()];
    for (int position = 0; position < fields.length; position++) {
      if (presences == null ? values.isNull(position) : presences[position] == 0) {
        continue;
      }
      long value = values.values()[position];
      long weight = batch.getWeight(position);
      long low = value * weight;
      long high =
          highDigits != null
              ? highDigits[position]
              : Math.multiplyHigh(value, weight) + (low >>> 63);
      long excessCount =
          Math.multiplyExact(high, 1 << (Long.SIZE - MAX_TOTAL_BITS)) + low / MAX_TOTAL;
      for (long part = 0; part < Math.abs(excessCount); part++) {
        addSingleField(
            call, groupRows[position], seconds[position], Long.signum(excessCount) * MAX_TOTAL);
      }
      fields[position] = encodeTotal(low % MAX_TOTAL);
    }
    return fields;
  }

  private void addSingleField(int call, int group, long second, long total) {
    Arrays.fill(addends, 0);
    addends[call] = encodeTotal(total);
    addFields(group, second);
  }

  private void addFields(int group, long second) {
    boolean isMerged = seekPane(group, second) && current[0] == second;
    for (int call = 0; isMerged && call < addends.length; call++) {
      long total = decodeTotal(current[call + 1]) + decodeTotal(addends[call]);
      replacement[call + 1] = addends[call] == 0 ? current[call + 1] : encodeTotal(total);
      isMerged = Math.abs(total) <= MAX_TOTAL;
    }
    for (int call = 0; call < addends.length; call++) {
      if (addends[call] != 0) {
        addToGroup(
            group, call, decodeTotal(addends[call]), isMerged && current[call + 1] != 0 ? 0 : 1);
      }
      if (!isMerged) {
        replacement[call + 1] = addends[call];
      }
    }
    replacement[0] = second;
    replacePanes(group, isMerged ? cursorIndex : cursorIndex + 1);
  }

  private void addToGroup(int group, int call, long total, int paneCountChange) {
    long[] page = groups.getPage(group);
    int offset = groups.getOffset(group) + stateColumns[call];
    if (isSum[call]) {
      page[offset] += paneCountChange;
      SumAccumulator.addDigit(page, offset + 1, offset + 2, total);
    } else {
      page[offset] += total;
    }
  }

  private static long encodeTotal(long total) {
    return PaneChunks.encodeSigned(total) + 1;
  }

  private static long decodeTotal(long field) {
    return field == 0 ? 0 : PaneChunks.decodeSigned(field - 1);
  }
}
