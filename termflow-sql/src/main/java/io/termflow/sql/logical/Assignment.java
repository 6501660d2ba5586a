package io.termflow.sql.logical;

import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import java.util.List;

/**
 * Defines {@code column} as the value of {@code expression}. The column is new, unless the
 * expression is that same column.
 */
public record Assignment(Column column, Expression expression) {
  public static List<Assignment> createIdentities(List<Column> columns) {
    return columns.stream().map(column -> new Assignment(column, column)).toList();
  }

  public static List<Column> getColumns(List<Assignment> assignments) {
    return assignments.stream().map(Assignment::column).toList();
  }

  public static List<Expression> getExpressions(List<Assignment> assignments) {
    return assignments.stream().map(Assignment::expression).toList();
  }
}
