package io.termflow.dataflow.plan;

import io.termflow.core.type.DataType;

/**
 * An aggregate that the operator maintains directly. NULL arguments are ignored. The planner
 * reduces avg, FILTER, DISTINCT and the statistical aggregates to these.
 *
 * @param argumentColumn the input column; -1 for count(*)
 * @param type the result type; a sum that does not fit it is an error
 */
public record AggregateCall(Kind kind, int argumentColumn, DataType type) {
  public enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX
  }
}
