package io.termflow.dataflow.plan;

import io.termflow.core.schema.Added;
import io.termflow.core.type.DataType;

/**
 * An aggregate that the operator maintains directly. NULL arguments are ignored. The planner
 * reduces avg, FILTER, DISTINCT and the statistical aggregates to these.
 *
 * @param argumentColumn the input column; -1 for count(*)
 * @param type the result type; a sum that does not fit it is an error
 * @param hasCompactState false in stored plans whose exact floating-point sums have all digits in
 *     the row
 * @param isPartialSum whether only another sum reads the result, which on overflow is then a marker
 *     of {@code SumOverflows}
 */
public record AggregateCall(
    Kind kind,
    int argumentColumn,
    DataType type,
    @Added boolean hasCompactState,
    @Added boolean isPartialSum) {
  public AggregateCall(Kind kind, int argumentColumn, DataType type) {
    this(kind, argumentColumn, type, kind == Kind.SUM, false);
  }

  public enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX
  }
}
