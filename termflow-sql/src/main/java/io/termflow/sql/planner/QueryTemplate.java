package io.termflow.sql.planner;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.plan.Expression.Parameter;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.analysis.RowLimit;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Scan;
import io.termflow.sql.logical.LogicalPlan.Sort;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.physical.PhysicalPlanner;
import io.termflow.sql.physical.ScanPlanner;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A one-off query with parameters, among which now() counts. Scans and their joins are planned once
 * and only have their expressions bound. Any other query is planned again with its values, which
 * costs little beside running its operators.
 */
final class QueryTemplate implements PreparedQuery {
  private static final Parameter NOW = new Parameter(-1, DataType.TIMESTAMPTZ);

  private final LogicalPlan root;
  private final String timeZone;
  private final ZoneId zone;
  private final boolean hasParameters;
  private final boolean usesNow;
  private final @Nullable QueryPlan template;

  QueryTemplate(LogicalPlan query, String timeZone) {
    this.timeZone = timeZone;
    zone = ZoneId.of(timeZone);
    root =
        Plans.rewriteExpressions(
            query,
            expression ->
                Expressions.rewriteNodes(
                    expression, node -> node instanceof Expression.Now ? NOW : node));
    List<LogicalPlan> nodes = new ArrayList<>();
    Plans.visitNodes(root, nodes::add);
    hasParameters =
        nodes.stream()
            .flatMap(node -> Plans.getExpressions(node).stream())
            .anyMatch(QueryTemplate::containsParameter);
    usesNow =
        nodes.stream()
            .flatMap(node -> Plans.getExpressions(node).stream())
            .anyMatch(expression -> Expressions.containsNode(expression, NOW::equals));
    QueryPlan plan =
        !hasParameters || nodes.stream().allMatch(QueryTemplate::isScanStep)
            ? createPlan(root)
            : null;
    template = plan != null && (!hasParameters || canBindPlan(plan)) ? plan : null;
  }

  @Override
  public QueryPlan bindParameters(List<Value> parameters, long nowMicros) {
    if (template != null && !hasParameters) {
      return template;
    }
    UnaryOperator<Expression> binder =
        expression ->
            Expressions.rewriteNodes(
                expression,
                node ->
                    node instanceof Parameter(int index, DataType type)
                        ? new Literal(
                            node.equals(NOW) ? Value.of(nowMicros) : parameters.get(index), type)
                        : node);
    QueryPlan bound = template == null ? null : bindScans(template, binder);
    return bound != null ? bound : createPlan(Plans.rewriteExpressions(root, binder));
  }

  @Override
  public boolean usesNow() {
    return usesNow;
  }

  /** Returns whether only the filters of the sources and the last projection have parameters. */
  private static boolean canBindPlan(QueryPlan query) {
    PlanNode root = query.plan().root();
    return lacksParameters(root instanceof PlanNode.Project project ? project.input() : root);
  }

  private static boolean lacksParameters(PlanNode node) {
    boolean hasNone =
        switch (node) {
          case PlanNode.Scan _, PlanNode.TopN _ -> true;
          case PlanNode.Filter filter -> !containsParameter(filter.predicate());
          case PlanNode.Project project ->
              project.expressions().stream().noneMatch(QueryTemplate::containsParameter);
          case PlanNode.Join join -> join.residual() == null || !containsParameter(join.residual());
          default -> false;
        };
    return hasNone && node.getInputs().stream().allMatch(QueryTemplate::lacksParameters);
  }

  /** Returns null if a bound filter can fail, and so must not run at its source. */
  private @Nullable QueryPlan bindScans(QueryPlan query, UnaryOperator<Expression> binder) {
    DataflowPlan plan = query.plan();
    List<DataflowPlan.Source> sources = new ArrayList<>(plan.sources().size());
    for (DataflowPlan.Source source : plan.sources()) {
      ScanSpec scan = source.scan();
      Expression filter =
          scan.filter() == null
              ? null
              : Expressions.foldConstants(binder.apply(scan.filter()), zone);
      if (filter != null && !ScanPlanner.canPushToSource(filter)) {
        return null;
      }
      sources.add(new DataflowPlan.Source(source.relationId(), scan.withFilter(filter)));
    }
    PlanNode node =
        plan.root() instanceof PlanNode.Project project
            ? new PlanNode.Project(project.input(), Lists.mapList(project.expressions(), binder))
            : plan.root();
    return new QueryPlan(
        new DataflowPlan(sources, node, null, null, plan.timeZone()),
        query.order(),
        query.offset(),
        query.limit(),
        query.visibleColumnCount());
  }

  private QueryPlan createPlan(LogicalPlan query) {
    PlannerContext context = PlannerContext.create(query, timeZone);
    List<Expression> outputs = new ArrayList<>(query.getColumns());
    int visibleColumnCount = outputs.size();
    LogicalPlan input = query;
    if (skipProjections(query) instanceof Sort) {
      for (; input instanceof Project project; input = project.input()) {
        outputs.replaceAll(Columns.createInliner(project.assignments()));
      }
    }
    List<OrderKey> order = List.of();
    RowLimit rows = new RowLimit(0, -1);
    if (input instanceof Sort sort) {
      order = sort.order();
      if (!sort.isWithTies()) {
        rows = RowLimit.evaluate(sort, context);
        input = rows.limit() == 0 && Failures.canFail(sort) ? sort : sort.input();
      }
    }
    List<SortKey> sortKeys = new ArrayList<>();
    for (OrderKey key : order) {
      if (!outputs.contains(key.expression())) {
        outputs.add(key.expression());
      }
      sortKeys.add(
          new SortKey(outputs.indexOf(key.expression()), key.isDescending(), key.areNullsFirst()));
    }
    outputs.replaceAll(output -> output instanceof Column ? output : context.foldConstants(output));
    DataflowPlan plan =
        new PhysicalPlanner(context, true)
            .planQuery(
                Planner.optimizePlan(input, context, /* isOneOff= */ true),
                outputs,
                order,
                rows.limit() < 0 ? -1 : rows.offset() + rows.limit());
    return new QueryPlan(plan, sortKeys, rows.offset(), rows.limit(), visibleColumnCount);
  }

  private static LogicalPlan skipProjections(LogicalPlan plan) {
    return plan instanceof Project project ? skipProjections(project.input()) : plan;
  }

  private static boolean isScanStep(LogicalPlan node) {
    return switch (node) {
      case Scan _, Filter _, Project _, LogicalPlan.Join _ -> true;
      case Sort sort ->
          Stream.of(sort.offset(), sort.limit())
              .noneMatch(count -> count != null && containsParameter(count));
      default -> false;
    };
  }

  private static boolean containsParameter(Expression expression) {
    return Expressions.containsNode(expression, node -> node instanceof Parameter);
  }
}
