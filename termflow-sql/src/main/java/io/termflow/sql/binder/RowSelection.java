package io.termflow.sql.binder;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The part of a materialized view that a subscription receives. The columns of the expressions are
 * positions in the view.
 *
 * @param filter null for all rows
 */
public record RowSelection(
    @Nullable Expression filter, List<Expression> outputs, List<String> columnNames) {
  public List<DataType> getColumnTypes() {
    return outputs.stream().map(Expression::type).toList();
  }

  public RowSelection rewriteExpressions(UnaryOperator<Expression> rewriter) {
    return new RowSelection(
        filter == null ? null : rewriter.apply(filter),
        outputs.stream().map(rewriter).toList(),
        columnNames);
  }
}
