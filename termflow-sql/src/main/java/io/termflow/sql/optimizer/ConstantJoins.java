package io.termflow.sql.optimizer;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.JoinCondition;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.TableFunction;
import io.termflow.sql.logical.LogicalPlan.Values;
import io.termflow.sql.normalizer.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the inner join of a stream with a short VALUES list or a constant series by a function
 * of each event. The constant rows never change, so no event needs to be stored or exchanged.
 */
public final class ConstantJoins {
  /** Each event is compared with each row. */
  private static final int MAX_ROW_COUNT = 16;

  private final PlannerContext context;

  public ConstantJoins(PlannerContext context) {
    this.context = context;
  }

  public LogicalPlan optimizePlan(LogicalPlan plan) {
    return Plans.rewriteNodes(
        plan,
        node -> {
          if (!(node instanceof Join join)
              || join.kind() != JoinKind.INNER
              || Expressions.containsNow(join.condition())
              || !Failures.isSafeInside(join.condition(), join)) {
            return node;
          }
          boolean isLeft = Streams.isStream(join.left());
          LogicalPlan stream = isLeft ? join.left() : join.right();
          LogicalPlan pairs =
              Streams.isStream(stream)
                      // A join would not evaluate such a column for a row without a match.
                      && stream.getColumns().stream()
                          .noneMatch(column -> Failures.canFailInside(column, stream))
                  ? appendRows(
                      stream,
                      isLeft ? join.right() : join.left(),
                      JoinCondition.split(join).listLeftKeys().isEmpty())
                  : null;
          return pairs == null
              ? node
              : Plans.addFilter(pairs, Expressions.splitConjuncts(join.condition()));
        });
  }

  /** A series can be long, so it qualifies only if the join would form all pairs too. */
  private @Nullable LogicalPlan appendRows(
      LogicalPlan stream, LogicalPlan constants, boolean formsAllPairs) {
    return switch (constants) {
      case Values values when values.equals(LogicalPlan.SINGLE_ROW) -> stream;
      case Values values when !values.rows().isEmpty() && values.rows().size() <= MAX_ROW_COUNT ->
          appendValues(stream, values);
      case TableFunction function
          when formsAllPairs
              && function.input().equals(LogicalPlan.SINGLE_ROW)
              && function.arguments().stream().allMatch(Expression.Literal.class::isInstance)
              && !Failures.hasPartialFunction(function) ->
          new TableFunction(
              stream,
              function.name(),
              function.arguments(),
              function.column(),
              function.ordinality());
      case Project project
          when project.assignments().stream()
                  .allMatch(
                      output ->
                          output.expression() instanceof Column
                              || output.expression() instanceof Expression.Literal)
              && appendRows(stream, project.input(), formsAllPairs) instanceof LogicalPlan pairs ->
          new Project(
              pairs,
              Lists.concatenate(
                  Assignment.createIdentities(stream.getColumns()), project.assignments()));
      default -> null;
    };
  }

  private LogicalPlan appendValues(LogicalPlan stream, Values values) {
    Column rowIndex = context.createColumn(DataType.BIGINT);
    List<Expression> indexes =
        IntStream.range(0, values.rows().size())
            .<Expression>mapToObj(Expressions::createBigint)
            .toList();
    List<Assignment> columns = new ArrayList<>();
    for (Column column : values.columns()) {
      List<Expression> operands = new ArrayList<>();
      for (int row = 0; row < indexes.size(); row++) {
        operands.add(context.createCall("=", rowIndex, indexes.get(row)));
        operands.add(
            Expressions.createCast(values.rows().get(row).get(columns.size()), column.type()));
      }
      operands.add(Expressions.createNull(column.type()));
      columns.add(
          new Assignment(column, new Expression.Call(Expressions.CASE, operands, column.type())));
    }
    return Plans.addColumns(new TableFunction(stream, "unnest", indexes, rowIndex, null), columns);
  }
}
