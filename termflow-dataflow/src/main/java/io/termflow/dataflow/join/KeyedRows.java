package io.termflow.dataflow.join;

import static java.util.Objects.requireNonNull;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.operator.FailureSite;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.paging.PagedLongArray;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.ChainWalker;
import io.termflow.dataflow.state.GatherLimit;
import io.termflow.dataflow.state.PagedIntList;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored multiset of rows, chained by key, with the net change of each row in the current epoch.
 * Collecting the changes first cancels rows that arrive and are retracted within an epoch, and lets
 * the operator choose the order in which it applies the rest.
 */
public final class KeyedRows implements JoinSide {
  private static final long HAD_MATCH = 1;
  private static final int PREVIOUS_WEIGHT_SHIFT = 1;

  /** A match counter counts the pairs on which the join condition fails in multiples of this. */
  static final long FAILED_MATCH = 1L << 32;

  private final StateTable table;
  private final FailureSite failures;
  private final int columnCount;
  private final int[] keys;
  private final @Nullable CompiledExpression expiry;
  private final int weightColumn;
  private final int matchCountColumn;
  private final boolean mergesDuplicates;

  /** The derived word with the row's index among the touched rows plus 1, or 0. */
  private final int touchWord;

  private final int[] rowIds = new int[Batch.TARGET_ROW_COUNT];
  private final PagedIntList touchedRows;

  /**
   * For each touched row, its pending change and then its weight and flags at the start of the
   * epoch.
   */
  private final PagedLongArray touchStates;

  private long timeMicros;
  private final ChainWalker lookupWalker = new ChainWalker();
  private List<ValueRange> lookupRanges = List.of();

  /** Null until a lookup without keys has several ranges. */
  private @Nullable RangeIndex rangeIndex;

  private boolean isRangeLookup;
  private boolean isRetractionPass;
  private int passIndex;
  private int passLimit;

  /** With {@code countsMatches}, each row also has a checkpointed counter. */
  public KeyedRows(OperatorContext context, PlanNode.JoinInput input, boolean countsMatches) {
    this(context, input, countsMatches, 0);
  }

  /**
   * Each row has {@code extraWordCount} derived words for the caller's own index, which then
   * replaces the chains.
   */
  public KeyedRows(
      OperatorContext context,
      PlanNode.JoinInput input,
      boolean countsMatches,
      int extraWordCount) {
    List<DataType> types = new ArrayList<>(input.node().getOutputTypes());
    columnCount = types.size();
    failures = context.failures().createSite(input.node());
    keys = input.keys().stream().mapToInt(Integer::intValue).toArray();
    expiry =
        input.expiry() == null
            ? null
            : ExpressionCompiler.compile(input.expiry(), ZoneId.of(context.timeZone()));

    mergesDuplicates = input.ignoresDuplicates() && extraWordCount == 0;
    weightColumn = columnCount + (expiry == null ? 0 : 1);
    matchCountColumn = countsMatches ? weightColumn + 1 : -1;
    touchWord = Math.max(weightColumn, matchCountColumn) + 1;
    types.addAll(Collections.nCopies(touchWord - columnCount, TableSpec.WORD));
    TableSpec spec =
        new TableSpec(types)
            .setKeyCount(columnCount)

            // No retraction looks up a row of an append-only input.
            .setKeyPartial(input.isAppendOnly())
            .setImmutableCount(mergesDuplicates ? columnCount : weightColumn)
            .setExpiryColumn(expiry == null ? -1 : columnCount)
            .setWeightColumn(weightColumn)
            .setPartitionColumns(input.partitionKeys())
            .setDerivedWordCount(1 + extraWordCount);
    table =
        context
            .state()
            .createTable(extraWordCount == 0 ? spec.setChainColumns(input.keys()) : spec);
    touchedRows = new PagedIntList(table.getSpace());
    touchStates = new PagedLongArray(table.getSpace());
    table.setDerivedWordCleaner(this::clearTouchWords);
  }

  @Override
  public void beginEpoch(long newTimeMicros) {
    timeMicros = newTimeMicros;
  }

  public boolean hasExpiredRows() {
    return table.hasExpiredRows(OperatorContext.getEpochSecond(timeMicros));
  }

  /** Records the retraction of some expired rows. */
  public void expireRows() {
    int count = table.pollExpiredRows(OperatorContext.getEpochSecond(timeMicros), rowIds);
    for (int index = 0; index < count; index++) {
      int state = touchRow(rowIds[index]);
      touchStates.setWord(state, -getWeight(rowIds[index]));
    }
  }

  /** Records the changes of {@code input}, except those of rows that have expired. */
  @Override
  public void addChanges(Batch input) {
    CompiledExpression times = expiry;
    Batch batch =
        times == null
            ? input
            : failures.applyToValidRows(
                input, rows -> appendExpiry(rows, (LongVector) times.evaluate(rows, timeMicros)));
    if (mergesDuplicates) {
      batch = mergeDuplicates(batch);
    }
    // Each unmerged copy of a row would be paired with all of its matches again.
    table.storeRows(batch, rowIds, /* maxDuplicateCount= */ 0);
    for (int index = 0; index < batch.rowCount(); index++) {
      int state = touchRow(rowIds[index]);
      touchStates.addToWord(state, batch.getWeight(index));
    }
  }

  /** Returns the distinct rows whose weight or match count can differ from the last epoch's. */
  public PagedIntList getTouchedRows() {
    return touchedRows;
  }

  /** Returns the weight without the change that has yet to be applied; it is 0 for a new row. */
  @Override
  public long getWeight(int row) {
    return table.getWord(row, weightColumn);
  }

  public long getNewWeight(int row) {
    return getWeight(row) + getDelta(row);
  }

  public int getFirstExtraWord() {
    return touchWord + 1;
  }

  public StateTable getStore() {
    return table;
  }

  public long getDelta(int row) {
    int state = findState(row);
    return state < 0 ? 0 : touchStates.getWord(state);
  }

  @Override
  public void startPass(boolean isRetraction) {
    isRetractionPass = isRetraction;
    passIndex = 0;
    passLimit = touchedRows.size();
  }

  @Override
  public int applyChanges(int[] rows, long[] deltas) {
    if (passIndex == passLimit) {
      return -1;
    }
    int count = 0;
    GatherLimit limit = new GatherLimit(table);
    for (int end = Math.min(passLimit, passIndex + rows.length);
        passIndex < end && !limit.isReached();
        passIndex++) {
      long delta = touchStates.getWord(2 * passIndex);
      rows[count] = touchedRows.get(passIndex);
      deltas[count] = delta;
      if (isRetractionPass ? delta < 0 : delta > 0) {
        limit.addRow(table, rows[count++]);
      }
    }
    table.prefetchRows(rows, count);
    for (int index = 0; index < count; index++) {
      applyDelta(rows[index]);
    }
    return count;
  }

  @Override
  public void startLookup(Batch lookupKeys, List<ValueRange> ranges) {
    isRangeLookup =
        keys.length == 0 && ranges.size() > 1 && table.getRowCount() >= RangeIndex.MIN_ROW_COUNT;
    if (isRangeLookup) {
      rangeIndex = rangeIndex == null ? new RangeIndex(table, weightColumn, ranges) : rangeIndex;
      rangeIndex.startLookup(ranges, lookupKeys.rowCount());
      return;
    }
    lookupRanges = ranges;
    findChains(lookupKeys, lookupWalker.cursors);
    lookupWalker.startChains(lookupKeys.rowCount());
  }

  /** Adds the row's change to its weight, and returns the new weight. */
  public long applyDelta(int row) {
    long delta = getDelta(row);
    long weight = table.addWeight(row, delta);
    if (rangeIndex != null && weight == delta) {
      rangeIndex.recordInsertion(row);
    }
    Checks.checkState(
        weight >= 0, "an operator received the retraction of a row that it does not store");
    int state = findState(row);
    if (state >= 0) {
      touchStates.setWord(state, 0);
    }
    return weight;
  }

  /** Stores the first row, or -1, with the key of each row of {@code keyBatch}. */
  public void findChains(Batch keyBatch, int[] firstRows) {
    table.findChains(keyBatch, firstRows);
  }

  public int getNextInChain(int row) {
    return table.getNextInChain(row);
  }

  /**
   * Advances {@code walker} over these rows, and returns the number of pairs with a present row.
   */
  public int collectPairs(ChainWalker walker) {
    return walker.collectPairs(table, weightColumn);
  }

  @Override
  public int collectPairs(int[] probes, int[] rows) {
    if (isRangeLookup) {
      return requireNonNull(rangeIndex).collectPairs(probes, rows);
    } else if (!lookupWalker.hasRows()) {
      return -1;
    }
    int count = collectPairs(lookupWalker);
    System.arraycopy(lookupWalker.pairProbes, 0, probes, 0, count);
    System.arraycopy(lookupWalker.pairRows, 0, rows, 0, count);
    for (ValueRange range : lookupRanges) {
      int candidateCount = count;
      count =
          range.retainRows(
              column -> table.gatherColumn(column, rows, candidateCount), probes, rows, count);
    }
    return count;
  }

  @Override
  public Batch gatherKeys(int[] rows, int count) {
    List<Vector> columns = new ArrayList<>(keys.length);
    for (int key : keys) {
      columns.add(table.gatherColumn(key, rows, count));
    }
    return new Batch(count, columns, null);
  }

  @Override
  public Batch gatherRows(int[] rows, int count) {
    return table.gatherRows(columnCount, rows, count, null);
  }

  /** Removes up to a batch of rows from the touched ones, and returns their number. */
  public int takeTouchedRows(int[] rows) {
    GatherLimit limit = new GatherLimit(table);
    int count = 0;
    for (int maxCount = Math.min(touchedRows.size(), Batch.TARGET_ROW_COUNT);
        count < maxCount && !limit.isReached();
        count++) {
      limit.addRow(table, touchedRows.get(touchedRows.size() - 1 - count));
    }
    for (int index = count - 1; index >= 0; index--) {
      rows[index] = touchedRows.removeLast();
    }

    return count;
  }

  /** Ends the epoch of taken rows whose changes are applied. It overwrites {@code rows}. */
  public void finishRows(int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      table.setWord(rows[index], touchWord, 0);
    }
    if (touchedRows.isEmpty() && touchedRows.getCapacity() > 64 * Batch.TARGET_ROW_COUNT) {
      touchedRows.freePages();
      touchStates.freePages();
    }
    table.deleteZeroWeightRows(rows, count);
  }

  void addMatches(int row, long count) {
    touchRow(row);
    table.markUpdated(row);
    table.getPage(row)[table.getOffset(row) + matchCountColumn] += count;
  }

  /** Returns this epoch's change in the row's copies that have a match, or that have none. */
  long getChange(int row, boolean isMatched) {
    long previous = touchStates.getWord(findState(row) + 1);
    long oldWeight =
        ((previous & HAD_MATCH) != 0) == isMatched ? previous >>> PREVIOUS_WEIGHT_SHIFT : 0;
    return (hasMatch(row) == isMatched ? getWeight(row) : 0) - oldWeight;
  }

  /** The list's pages also hold the rows that were taken but not finished. */
  private void clearTouchWords() {
    if (rangeIndex != null) {
      rangeIndex.freePages();
    }
    touchStates.freePages();
    for (int index = 0; index < touchedRows.getCapacity(); index++) {
      int row = touchedRows.get(index);
      if (row < table.getRowLimit()) {
        table.setWord(row, touchWord, 0);
      }
    }
    touchedRows.freePages();
  }

  private boolean hasMatch(int row) {
    return matchCountColumn >= 0
        && (table.getWord(row, matchCountColumn) & (FAILED_MATCH - 1)) != 0;
  }

  boolean hasFailedMatch(int row) {
    return table.getWord(row, matchCountColumn) >= FAILED_MATCH;
  }

  /** Returns the row's offset in {@code touchStates}, which the call may replace. */
  private int touchRow(int row) {
    int state = findState(row);
    if (state < 0) {
      state = 2 * touchedRows.size();
      touchedRows.add(row);
      table.setWord(row, touchWord, touchedRows.size());
      touchStates.ensureCapacity(state + 2L);
      touchStates.setWord(state, 0);
      touchStates.setWord(
          state + 1, getWeight(row) << PREVIOUS_WEIGHT_SHIFT | (hasMatch(row) ? HAD_MATCH : 0));
    }
    return state;
  }

  /** Returns the row's offset in {@code touchStates}; negative if it is untouched. */
  private int findState(int row) {
    return 2 * ((int) table.getWord(row, touchWord) - 1);
  }

  private Batch appendExpiry(Batch batch, LongVector times) {
    long[] seconds = new long[batch.rowCount()];
    int count = 0;
    for (int index = 0; index < batch.rowCount(); index++) {
      long time = times.values()[index];
      if (time > timeMicros && !times.isNull(index)) {
        seconds[count] = OperatorContext.getExpirySecond(time);
        rowIds[count++] = index;
      }
    }
    Batch current = count == batch.rowCount() ? batch : batch.gather(rowIds, count);
    List<Vector> columns = new ArrayList<>(current.columns());
    columns.add(new LongVector(seconds, null));
    return new Batch(count, columns, current.weights());
  }

  /** Drops the rows that repeat the newest stored row of their key, and postpones its expiry. */
  private Batch mergeDuplicates(Batch batch) {
    table.findChains(batch.selectColumns(Arrays.stream(keys).boxed().toList()), rowIds);
    long[] seconds = ((LongVector) batch.getColumn(columnCount)).values();
    int count = 0;
    for (int position = 0; position < batch.rowCount(); position++) {
      int row = rowIds[position];
      boolean isDuplicate =
          row >= 0 && table.getWord(row, columnCount) > OperatorContext.getEpochSecond(timeMicros);
      for (int column = 0; isDuplicate && column < columnCount - 1; column++) {
        isDuplicate = table.hasValue(row, column, batch.getColumn(column), position);
      }
      if (!isDuplicate) {
        rowIds[count++] = position;
      } else if (seconds[position] > table.getWord(row, columnCount)) {
        table.markUpdated(row);
        table.setWord(row, columnCount, seconds[position]);
      }
    }
    return count == batch.rowCount() ? batch : batch.gather(rowIds, count);
  }
}
