package io.termflow.sql.logical;

import io.termflow.dataflow.plan.Expression;

/** One item of an ORDER BY clause. */
public record OrderKey(Expression expression, boolean isDescending, boolean areNullsFirst) {
  public OrderKey withExpression(Expression replacement) {
    return new OrderKey(replacement, isDescending, areNullsFirst);
  }
}
