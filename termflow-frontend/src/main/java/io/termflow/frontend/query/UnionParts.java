package io.termflow.frontend.query;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.sql.planner.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits a UNION ALL that is sorted by the index of its inputs, so that it needs no common sort.
 */
final class UnionParts {
  private UnionParts() {}

  /**
   * Returns queries whose concatenated rows are those of {@code query} before its OFFSET and LIMIT,
   * or none if {@code query} is no such union.
   */
  static List<QueryPlan> splitQuery(QueryPlan query) {
    if (query.order().isEmpty() || query.order().getFirst().isDescending()) {
      return List.of();
    }
    DataflowPlan plan = query.plan();
    List<QueryPlan> parts = new ArrayList<>();
    long previousIndex = Long.MIN_VALUE;
    for (PlanNode input : splitNode(plan.root())) {
      if (!(findConstant(input, query.order().getFirst().column())
              instanceof Literal(Value.LongValue(long index), DataType type))
          || !type.equals(DataType.BIGINT)
          || index <= previousIndex) {
        return List.of();
      }
      previousIndex = index;
      List<SortKey> order =
          query.order().stream().filter(key -> findConstant(input, key.column()) == null).toList();
      parts.add(
          new QueryPlan(
              new DataflowPlan(plan.sources(), input, null, null, plan.timeZone()),
              order,
              0,
              -1,
              query.visibleColumnCount()));
    }
    return parts.size() > 1 ? parts : List.of();
  }

  private static List<PlanNode> splitNode(PlanNode node) {
    return switch (node) {
      case PlanNode.Union union when union.negatedInputs().isEmpty() ->
          union.inputs().stream().flatMap(input -> splitNode(input).stream()).toList();
      case PlanNode.Project project ->
          splitNode(project.input()).stream()
              .<PlanNode>map(input -> new PlanNode.Project(input, project.expressions()))
              .toList();
      case PlanNode.Filter filter ->
          splitNode(filter.input()).stream()
              .<PlanNode>map(input -> new PlanNode.Filter(input, filter.predicate()))
              .toList();
      default -> List.of(node);
    };
  }

  private static @Nullable Literal findConstant(PlanNode node, int column) {
    return switch (node) {
      case PlanNode.Filter filter -> findConstant(filter.input(), column);
      case PlanNode.Values values when values.rows().size() == 1 ->
          new Literal(values.rows().getFirst().get(column), values.types().get(column));
      case PlanNode.Project project ->
          switch (project.expressions().get(column)) {
            case Literal literal -> literal;
            case Expression.Column source -> findConstant(project.input(), source.index());
            default -> null;
          };
      default -> null;
    };
  }
}
