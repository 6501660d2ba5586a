package io.termflow.sql.analysis;

import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.value.SumOverflows;
import io.termflow.sql.logical.AggregateFunction;
import java.util.BitSet;

/** The partial aggregates of a plan, and the calls that handle markers of {@link SumOverflows}. */
public final class PartialSums {
  private final BitSet partialIds = new BitSet();
  private final BitSet mergeIds = new BitSet();
  private final BitSet subsetKeyIds = new BitSet();

  /**
   * Declares a constant group key that stands for an arbitrary subset of each group, so that no
   * rule takes the other keys for unique.
   */
  public void addSubsetKey(Column key) {
    subsetKeyIds.set(key.index());
  }

  public boolean isSubsetKey(Column key) {
    return subsetKeyIds.get(key.index());
  }

  void addPartial(AggregateFunction function) {
    partialIds.set(function.column().index(), canOverflow(function));
  }

  public void addMerge(AggregateFunction function) {
    mergeIds.set(function.column().index(), canOverflow(function));
  }

  public boolean isPartial(AggregateFunction function) {
    return partialIds.get(function.column().index());
  }

  /** Returns whether {@code function} must fail on a marker, even in a group of one row. */
  public boolean isFinalMerge(AggregateFunction function) {
    return mergeIds.get(function.column().index()) && !isPartial(function);
  }

  private static boolean canOverflow(AggregateFunction function) {
    return function.name().equals("sum") && SumOverflows.hasMarker(function.column().type());
  }
}
