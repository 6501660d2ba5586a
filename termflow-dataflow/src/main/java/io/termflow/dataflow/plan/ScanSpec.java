package io.termflow.dataflow.plan;

import io.termflow.core.schema.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What to read from a table or view; it is evaluated where the rows are stored.
 *
 * @param columns the relation's columns to return
 * @param filter a predicate on the relation's columns, without now()
 * @param order with {@code limit}, on the relation's columns; empty in the plan of a view
 * @param limit the reader needs only the first rows in {@code order}; -1 for all
 * @param timeZone the time zone in which {@code filter} is evaluated
 * @param hashIndexes always empty; stored plans of earlier releases have this component
 * @param index the columns of the view's ordered index that the read uses, or none
 */
public record ScanSpec(
    List<Integer> columns,
    @Nullable Expression filter,
    List<SortKey> order,
    long limit,
    String timeZone,
    @Added List<List<Integer>> hashIndexes,
    @Added List<SortKey> index) {
  public ScanSpec(
      List<Integer> columns,
      @Nullable Expression filter,
      List<SortKey> order,
      long limit,
      String timeZone) {
    this(columns, filter, order, limit, timeZone, List.of(), List.of());
  }

  public ScanSpec withIndex(List<SortKey> newIndex) {
    return new ScanSpec(columns, filter, order, limit, timeZone, hashIndexes, newIndex);
  }

  public ScanSpec withFilter(@Nullable Expression newFilter) {
    return new ScanSpec(columns, newFilter, order, limit, timeZone, hashIndexes, index);
  }

  public ScanSpec withLimit(List<SortKey> newOrder, long newLimit) {
    return new ScanSpec(columns, filter, newOrder, newLimit, timeZone, hashIndexes, index);
  }
}
