package io.termflow.sql.logical;

import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call of an aggregate, with arguments of the types that {@link AggregateSignatures} resolved.
 *
 * @param column receives the result
 * @param arguments empty for count(*); for an ordered-set aggregate, its direct arguments
 * @param order the call's ORDER BY, or its WITHIN GROUP clause
 */
public record AggregateFunction(
    Column column,
    String name,
    List<Expression> arguments,
    boolean isDistinct,
    @Nullable Expression filter,
    List<OrderKey> order) {
  /** Creates a call without DISTINCT, FILTER and ORDER BY. */
  public AggregateFunction(Column column, String name, List<Expression> arguments) {
    this(column, name, arguments, false, null, List.of());
  }
}
