package io.termflow.dataflow.operator;

import io.termflow.core.batch.Vector;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.expression.SumBounds;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.RowReader;
import io.termflow.dataflow.state.RowStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds computed columns to another reader, so that a projection of a table needs no second table.
 */
public final class ProjectedReader implements RowReader {
  /** An expression on a batch of the reader's {@code inputColumns}. */
  private record Computation(
      List<Integer> inputColumns, CompiledExpression expression, boolean canFail) {}

  private final RowReader base;
  private final int baseColumnCount;
  private final List<Computation> computations = new ArrayList<>();
  private final List<Integer> projectedColumns = new ArrayList<>();

  /** {@code expressions} read the columns of {@code base}, which are the output of {@code node}. */
  public ProjectedReader(
      RowReader base, PlanNode node, List<Expression> expressions, OperatorContext context) {
    this.base = base;
    baseColumnCount = node.getOutputTypes().size();
    for (Expression expression : expressions) {
      if (expression instanceof Expression.Column column) {
        projectedColumns.add(column.index());
        continue;
      }
      List<Integer> inputs = Expressions.listColumns(expression);
      projectedColumns.add(baseColumnCount + computations.size());
      computations.add(
          new Computation(
              inputs,
              context.compileExpression(Expressions.remapColumns(expression, inputs::indexOf)),
              SumBounds.canFail(expression, node)));
    }
  }

  /** Returns whether {@code expression} is constant over time and cheap enough for every read. */
  public static boolean canCompute(Expression expression) {
    return expression instanceof Expression.Column
        || !Expressions.containsNode(
            expression,
            node ->
                node instanceof Expression.Now
                    || !(node.type().isLong()
                        || node.type().kind() == TypeKind.NUMERIC
                        || node.type().kind() == TypeKind.INTERVAL));
  }

  /** Returns this reader's column for each of the expressions. */
  public List<Integer> getProjectedColumns() {
    return projectedColumns;
  }

  /** Raises the errors that reading the computed columns of the rows would raise. */
  public void checkRows(RowStore store, int[] rows, int count) {
    for (int index = 0; count > 0 && index < computations.size(); index++) {
      if (computations.get(index).canFail) {
        readColumn(baseColumnCount + index, store, rows, count);
      }
    }
  }

  @Override
  public Vector readColumn(int column, RowStore store, int[] rows, int count) {
    if (column < baseColumnCount) {
      return base.readColumn(column, store, rows, count);
    }
    Computation computation = computations.get(column - baseColumnCount);
    return computation.expression.evaluate(
        base.readRows(computation.inputColumns, store, rows, count), 0);
  }

  @Override
  public boolean hasSameValue(
      int column, RowStore store, int row, RowStore otherStore, int otherRow) {
    if (column < baseColumnCount) {
      return base.hasSameValue(column, store, row, otherStore, otherRow);
    }
    List<Integer> inputColumns = computations.get(column - baseColumnCount).inputColumns;
    for (int index = 0; index < inputColumns.size(); index++) {
      if (!base.hasSameValue(inputColumns.get(index), store, row, otherStore, otherRow)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public int getWeightColumn() {
    return base.getWeightColumn();
  }
}
