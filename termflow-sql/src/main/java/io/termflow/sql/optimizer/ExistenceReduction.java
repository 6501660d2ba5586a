package io.termflow.sql.optimizer;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.EquiCondition;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.normalizer.Streams;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reduces a stream to one row per key where only the existence of a match counts: on the right of a
 * semi, anti or mark join. One inequality holds for some row exactly if it holds for the extreme.
 */
public final class ExistenceReduction {
  private final PlannerContext context;

  public ExistenceReduction(PlannerContext context) {
    this.context = context;
  }

  public LogicalPlan optimizePlan(LogicalPlan plan) {
    return Plans.rewriteNodes(
        plan,
        node ->
            switch (node) {
              case Join join -> reduceRightInput(join);
              case Filter(Join join, Expression predicate) when join.kind() == JoinKind.LEFT ->
                  findAntiJoin(join, predicate);
              default -> node;
            });
  }

  /** A left join whose filter accepts only padded rows is an anti join. */
  private LogicalPlan findAntiJoin(Join join, Expression predicate) {
    BitSet notNullIds = PlanProperties.getNotNullIds(join.right());
    List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(predicate));
    for (Column column : join.right().getColumns()) {
      if ((notNullIds.get(column.index())
              || Columns.rejectsNulls(join.condition(), Expressions.collectColumns(column)))
          && conjuncts.remove(Expressions.createIsNull(column))) {
        return Plans.addFilter(
            Plans.addColumns(
                reduceRightInput(
                    new Join(JoinKind.ANTI, join.left(), join.right(), join.condition())),
                Lists.mapList(
                    join.right().getColumns(),
                    padded -> new Assignment(padded, Expressions.createNull(padded.type())))),
            conjuncts);
      }
    }
    return new Filter(join, predicate);
  }

  private Join reduceRightInput(Join join) {
    if (join.kind().hasRightColumns() || !Streams.hasRowPerEvent(join.right())) {
      return join;
    }
    BitSet rightIds = Columns.getOutputIds(join.right());
    List<Assignment> keys = new ArrayList<>();
    List<AggregateFunction> extremes = new ArrayList<>();
    List<Expression> condition = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(join.condition())) {
      EquiCondition equality = EquiCondition.match(conjunct, rightIds);
      if (equality != null && !Expressions.containsNow(equality.inside())) {
        keys.add(context.createAssignment(equality.inside()));
        condition.add(
            Expressions.createCall(
                ((Call) conjunct).name(),
                DataType.BOOLEAN,
                keys.getLast().column(),
                equality.outside()));
      } else {
        Expression rewritten =
            Columns.readsAny(conjunct, rightIds)
                ? compareExtremes(conjunct, rightIds, extremes)
                : conjunct;
        if (rewritten == null) {
          return join;
        }
        condition.add(rewritten);
      }
    }
    if (keys.isEmpty()) {
      // Without a key, an aggregate has a row even if its input has none.
      keys.add(context.createAssignment(Expressions.TRUE));
    }
    return new Join(
        join.kind(),
        join.left(),
        new Aggregate(join.right(), keys, extremes),
        Expressions.joinConjuncts(condition),
        join.markColumn());
  }

  /** Returns null unless {@code conjunct} is the first inequality between the two inputs. */
  private @Nullable Expression compareExtremes(
      Expression conjunct, BitSet rightIds, List<AggregateFunction> extremes) {
    if (!extremes.isEmpty()
        || !(conjunct instanceof Call call)
        || !Expressions.isComparison(call.name())) {
      return null;
    }
    int side = Columns.readsAny(call.arguments().getFirst(), rightIds) ? 0 : 1;
    Expression value = call.arguments().get(side);
    Expression bound = call.arguments().get(1 - side);
    if (!Failures.canEvaluateEarly(value, rightIds) || Columns.readsAny(bound, rightIds)) {
      return null;
    }
    String comparison = side == 0 ? call.name() : Expressions.commuteComparison(call.name());
    List<String> names =
        switch (comparison) {
          case Expressions.LESS, Expressions.LESS_OR_EQUAL -> List.of("min");
          case Expressions.GREATER, Expressions.GREATER_OR_EQUAL -> List.of("max");
          default -> List.of("min", "max");
        };
    names.forEach(
        name ->
            extremes.add(
                new AggregateFunction(context.createColumn(value.type()), name, List.of(value))));
    return Expressions.joinDisjuncts(
        Lists.mapList(
            extremes,
            extreme ->
                Expressions.createCall(comparison, DataType.BOOLEAN, extreme.column(), bound)));
  }
}
