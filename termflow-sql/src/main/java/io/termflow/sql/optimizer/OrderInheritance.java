package io.termflow.sql.optimizer;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.AggregateSignatures;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.ColumnAllocator;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Sort;
import io.termflow.sql.logical.LogicalPlan.Window;
import io.termflow.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives a LIMIT, string_agg or window that has no ORDER BY the order of its sorted subquery. SQL
 * does not promise that order, but PostgreSQL keeps it and queries rely on it.
 */
final class OrderInheritance {
  /** A plan with further columns, on which {@code order} is defined. */
  private record Ordered(LogicalPlan plan, List<OrderKey> order) {}

  private final ColumnAllocator allocator;

  private OrderInheritance(ColumnAllocator allocator) {
    this.allocator = allocator;
  }

  static LogicalPlan rewritePlan(LogicalPlan root) {
    OrderInheritance inheritance = new OrderInheritance(Plans.createAllocator(root));
    LogicalPlan plan = Plans.rewriteNodes(root, inheritance::rewriteNode);
    return plan instanceof Sort ? plan : inheritance.sortResult(plan);
  }

  static LogicalPlan inheritOrders(LogicalPlan plan, ColumnAllocator allocator) {
    return Plans.rewriteNodes(plan, new OrderInheritance(allocator)::rewriteNode);
  }

  private LogicalPlan sortResult(LogicalPlan plan) {
    LogicalPlan top = plan;
    while (top instanceof Project project) {
      top = project.input();
    }
    return top instanceof Filter && findOrder(top, false) != null
        ? rewriteNode(new Sort(plan, List.of(), null, null, false))
        : plan;
  }

  private LogicalPlan rewriteNode(LogicalPlan node) {
    boolean needsOrder =
        switch (node) {
          case Sort sort -> sort.order().isEmpty();
          case Window window -> window.order().isEmpty();
          case Aggregate aggregate ->
              aggregate.functions().stream().anyMatch(OrderInheritance::needsOrder);
          default -> false;
        };
    Ordered input =
        needsOrder ? findOrder(Plans.getInputs(node).getFirst(), !(node instanceof Sort)) : null;
    if (input == null) {
      return node;
    }
    LogicalPlan ordered =
        switch (node) {
          case Sort sort ->
              new Sort(input.plan(), input.order(), sort.offset(), sort.limit(), false);
          case Window window ->
              new Window(
                  input.plan(),
                  window.partitionKeys(),
                  List.of(),
                  window.functions(),
                  input.order());
          case Aggregate aggregate ->
              new Aggregate(
                  input.plan(),
                  aggregate.keys(),
                  Lists.mapList(
                      aggregate.functions(),
                      function ->
                          needsOrder(function)
                              ? new AggregateFunction(
                                  function.column(),
                                  function.name(),
                                  function.arguments(),
                                  false,
                                  function.filter(),
                                  input.order())
                              : function));
          default -> node;
        };
    return new Project(ordered, Assignment.createIdentities(node.getColumns()));
  }

  /** With {@code usesPositions}, the rows of one call of a set-returning function are ordered. */
  private @Nullable Ordered findOrder(LogicalPlan plan, boolean usesPositions) {
    if (usesPositions
        && plan instanceof LogicalPlan.TableFunction function
        && isSingleRow(function.input())) {
      Expression.Column position =
          Objects.requireNonNullElseGet(
              function.ordinality(), () -> allocator.createColumn(DataType.BIGINT));
      return new Ordered(
          new LogicalPlan.TableFunction(
              function.input(), function.name(), function.arguments(), function.column(), position),
          List.of(new OrderKey(position, false, false)));
    }
    if (plan instanceof Sort sort) {
      return sort.order().isEmpty() ? null : new Ordered(sort, sort.order());
    }
    Ordered input =
        plan instanceof Project || plan instanceof Filter || isSubqueryExpression(plan)
            ? findOrder(Plans.getInputs(plan).getFirst(), usesPositions)
            : null;
    if (input != null && plan instanceof Apply apply) {
      return new Ordered(
          new Apply(
              apply.kind(), input.plan(), apply.right(), apply.condition(), apply.markColumn()),
          input.order());
    }
    if (input == null || !(plan instanceof Project project)) {
      return input == null
          ? null
          : new Ordered(Plans.mapInputs(plan, _ -> input.plan()), input.order());
    }
    List<Assignment> assignments = new ArrayList<>(project.assignments());
    List<OrderKey> order =
        Lists.mapList(
            input.order(),
            key -> {
              assignments.add(
                  new Assignment(
                      allocator.createColumn(key.expression().type()), key.expression()));
              return key.withExpression(assignments.getLast().column());
            });
    return new Ordered(new Project(input.plan(), assignments), order);
  }

  private static boolean isSingleRow(LogicalPlan plan) {
    return isSubqueryExpression(plan)
        ? isSingleRow(((Apply) plan).left())
        : plan.equals(LogicalPlan.SINGLE_ROW);
  }

  /**
   * Returns whether {@code plan} only adds the value of a subquery to each row of its left input.
   */
  private static boolean isSubqueryExpression(LogicalPlan plan) {
    return plan instanceof Apply apply
        && apply.kind() != Apply.Kind.INNER
        && apply.kind() != Apply.Kind.LEFT;
  }

  private static boolean needsOrder(AggregateFunction function) {
    return (function.name().equals("string_agg")
            || AggregateSignatures.JSON_AGGREGATES.contains(function.name()))
        && function.order().isEmpty()
        && !function.isDistinct();
  }
}
