package io.termflow.dataflow.join;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.operator.FailureSite;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes and emits the weights of a join's pairs, and limits their sum, so that no later operator
 * overflows when it adds weights. Only pairs with a large weight are stored and counted. Copies
 * that exceed the limit are withheld, and their pair is a failing row until they fit or are
 * retracted. Emitted copies are withdrawn only after an increase of the parallelism has lowered the
 * limit.
 */
public final class MultiplicityLimiter {
  private static final int MAX_SMALL_WEIGHT_BITS = 32;

  private record LargeChange(int position, BigInteger oldWeight, BigInteger newWeight) {}

  private final OperatorContext context;
  private final FailureSite failures;
  private final long maxRowCount;
  private final boolean isAppendOnly;

  /** Follows the pair's columns, and precedes the low and the high word of the withheld weight. */
  private final int emittedColumn;

  private final List<LargeChange> largeChanges = new ArrayList<>();
  private @Nullable StateTable table;
  private boolean isTotalComputed;
  private long emittedTotal;
  private boolean hasTotalDecreased;

  /** {@code partitionKeys} are output columns of {@code join}. */
  public MultiplicityLimiter(OperatorContext context, PlanNode join, List<Integer> partitionKeys) {
    this.context = context;
    failures = context.failures().createSite(join);
    maxRowCount = context.failures().getMaxJoinRowCount();
    isAppendOnly =
        join instanceof PlanNode.Join hashJoin
            && hashJoin.kind() == JoinKind.INNER
            && Stream.of(hashJoin.left(), hashJoin.right())
                .allMatch(input -> input.isAppendOnly() && input.expiry() == null);
    List<DataType> types = new ArrayList<>(join.getOutputTypes());
    emittedColumn = types.size();
    types.addAll(Collections.nCopies(3, TableSpec.WORD));
    TableSpec spec =
        new TableSpec(types).setKeyCount(emittedColumn).setPartitionColumns(partitionKeys);
    context.failures().getTable().deferTableCreation(spec, created -> table = created);
  }

  /**
   * Returns the weight for {@code position} of the batch of the next {@link #emitPairs}. The pair
   * has a row of {@code otherWeight}, and one that changes from {@code oldWeight} to {@code
   * newWeight}. No argument is negative.
   */
  public long computeWeight(int position, long oldWeight, long newWeight, long otherWeight) {
    if (Long.numberOfLeadingZeros(oldWeight | newWeight) + Long.numberOfLeadingZeros(otherWeight)
        < 2 * Long.SIZE - MAX_SMALL_WEIGHT_BITS) {
      addLargeChange(position, oldWeight, newWeight, BigInteger.valueOf(otherWeight));
    }
    return (newWeight - oldWeight) * otherWeight;
  }

  /** Emits {@code pairs}, whose weights are from {@link #computeWeight} and are overwritten. */
  public void emitPairs(Batch pairs) {
    if (largeChanges.isEmpty()) {
      context.emitBatch(pairs);
      return;
    }
    long[] weights = requireNonNull(pairs.weights());
    for (LargeChange change : largeChanges) {
      int position = change.position();
      weights[position] =
          updatePair(
              pairs.slice(position, position + 1),
              change.oldWeight(),
              change.newWeight(),
              /* keepsEmittedCopies= */ true);
    }
    largeChanges.clear();
    int[] positions =
        IntStream.range(0, pairs.rowCount()).filter(position -> weights[position] != 0).toArray();
    context.emitBatch(pairs.gather(positions, positions.length));
  }

  /** Emits the withheld copies that fit now. Must follow the last pair of each epoch. */
  public void emitWithheldPairs() {
    withdrawExcessPairs();
    if (!hasTotalDecreased) {
      return;
    }
    for (int[] row = {-1}; getTable().scanRows(row[0] + 1, row) > 0; ) {
      if (readWithheldWeight(row[0]).signum() > 0) {
        Batch pair = getTable().gatherRows(emittedColumn, row, 1, null);
        long weight =
            updatePair(pair, BigInteger.ZERO, BigInteger.ZERO, /* keepsEmittedCopies= */ true);
        if (weight != 0) {
          context.emitBatch(new Batch(1, pair.columns(), new long[] {weight}));
        }
      }
    }
    hasTotalDecreased = false;
  }

  /** Retracts and withholds restored pairs until the rest fits this task's share of the limit. */
  private void withdrawExcessPairs() {
    computeTotal();
    if (emittedTotal > maxRowCount && isAppendOnly) {
      throw createOverflow();
    }
    for (int[] row = {-1};
        emittedTotal > maxRowCount && getTable().scanRows(row[0] + 1, row) > 0; ) {
      Batch pair = getTable().gatherRows(emittedColumn, row, 1, null);
      long weight =
          updatePair(pair, BigInteger.ZERO, BigInteger.ZERO, /* keepsEmittedCopies= */ false);
      if (weight != 0) {
        context.emitBatch(new Batch(1, pair.columns(), new long[] {weight}));
      }
    }
  }

  private static TermflowException createOverflow() {
    return new TermflowException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "row count of a join is out of range");
  }

  private void addLargeChange(int position, long oldWeight, long newWeight, BigInteger factor) {
    largeChanges.add(
        new LargeChange(
            position,
            factor.multiply(BigInteger.valueOf(oldWeight)),
            factor.multiply(BigInteger.valueOf(newWeight))));
  }

  /** Changes the weight of the single row of {@code pair}, and returns the weight to emit. */
  private long updatePair(
      Batch pair, BigInteger oldWeight, BigInteger newWeight, boolean keepsEmittedCopies) {
    computeTotal();
    int[] rows = new int[1];
    getTable().findOrInsertRows(pair, rows);
    int row = rows[0];
    long oldEmitted = getTable().getWord(row, emittedColumn);
    BigInteger oldWithheld = readWithheldWeight(row);
    long smallChange = getSmallPart(newWeight) - getSmallPart(oldWeight);
    BigInteger weight =
        oldWithheld
            .add(newWeight.subtract(oldWeight))
            .add(BigInteger.valueOf(oldEmitted - smallChange));
    long otherTotal = emittedTotal - oldEmitted;
    boolean fits =
        weight.add(BigInteger.valueOf(otherTotal)).compareTo(BigInteger.valueOf(maxRowCount)) <= 0;
    long keptCount = keepsEmittedCopies ? Math.max(0, oldEmitted - smallChange) : 0;
    BigInteger emitted = fits ? weight : weight.min(BigInteger.valueOf(keptCount));
    BigInteger withheld = weight.subtract(emitted);

    emittedTotal = otherTotal + emitted.longValue();
    hasTotalDecreased |= emitted.longValue() < oldEmitted;
    getTable().markUpdated(row);
    getTable().setWord(row, emittedColumn, emitted.longValue());
    getTable().setWord(row, emittedColumn + 1, withheld.longValue());
    getTable().setWord(row, emittedColumn + 2, withheld.shiftRight(Long.SIZE).longValue());
    if (weight.signum() == 0) {
      getTable().deleteRows(rows, 1);
    }
    if (withheld.signum() != oldWithheld.signum()) {
      failures.addRow(pair, 0, withheld.signum() - oldWithheld.signum(), createOverflow());
    }
    return emitted.longValue() - oldEmitted + smallChange;
  }

  private static long getSmallPart(BigInteger weight) {
    return weight.bitLength() <= MAX_SMALL_WEIGHT_BITS ? weight.longValue() : 0;
  }

  private BigInteger readWithheldWeight(int row) {
    long low = getTable().getWord(row, emittedColumn + 1);
    long high = getTable().getWord(row, emittedColumn + 2) + (low >>> (Long.SIZE - 1));
    return BigInteger.valueOf(high).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low));
  }

  private void computeTotal() {
    for (int[] row = {-1}; !isTotalComputed && getTable().scanRows(row[0] + 1, row) > 0; ) {
      emittedTotal += getTable().getWord(row[0], emittedColumn);
    }
    isTotalComputed = true;
  }

  private StateTable getTable() {
    return requireNonNull(table);
  }
}
