package io.termflow.sql.binder;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a plan does with each column of its inputs: the operands, keys and result columns that
 * derive from it. Planners of different releases produce different plans for one query, but those
 * agree on most roles.
 */
final class ColumnRoles {
  record SourceColumn(long relationId, int position) {}

  /** Planners reorder the operands of these functions. */
  private static final Set<String> COMMUTATIVE_NAMES =
      Set.of(
          Expressions.AND,
          Expressions.OR,
          Expressions.EQUAL,
          Expressions.NOT_EQUAL,
          Expressions.IS_NOT_DISTINCT,
          Expressions.GREATEST,
          Expressions.LEAST,
          "+",
          "*");

  private final DataflowPlan plan;
  private final Map<SourceColumn, Set<String>> rolesByColumn = new HashMap<>();

  ColumnRoles(DataflowPlan plan) {
    this.plan = plan;
    List<Set<SourceColumn>> result = traceNode(plan.root());
    for (int index = 0; index < result.size(); index++) {
      addRole(result.get(index), "result " + index);
    }
  }

  /**
   * Returns whether exchanging two columns of a relation would make this plan agree with {@code
   * stored} on more roles, and on none fewer. A mere difference is no proof, because the planner
   * can have caused it.
   */
  boolean hasExchangedColumns(ColumnRoles stored, long relationId) {
    List<SourceColumn> columns =
        rolesByColumn.keySet().stream()
            .filter(column -> column.relationId() == relationId)
            .toList();
    for (SourceColumn first : columns) {
      for (SourceColumn second : stored.rolesByColumn.keySet()) {
        if (second.relationId() == relationId
            && !listSharedRoles(first, stored, first)
                .containsAll(listSharedRoles(first, stored, second))
            && listSharedRoles(first, stored, second)
                .containsAll(listSharedRoles(first, stored, first))
            && listSharedRoles(second, stored, first)
                .containsAll(listSharedRoles(second, stored, second))) {
          return true;
        }
      }
    }
    return false;
  }

  private Set<String> listSharedRoles(
      SourceColumn own, ColumnRoles other, SourceColumn otherColumn) {
    Set<String> shared = new HashSet<>(rolesByColumn.getOrDefault(own, Set.of()));
    shared.retainAll(other.rolesByColumn.getOrDefault(otherColumn, Set.of()));
    return shared;
  }

  private void addRole(Set<SourceColumn> columns, String role) {
    columns.forEach(
        column -> rolesByColumn.computeIfAbsent(column, _ -> new HashSet<>()).add(role));
  }

  /** Returns the source columns from which each output column of {@code node} derives. */
  private List<Set<SourceColumn>> traceNode(PlanNode node) {
    List<List<Set<SourceColumn>>> inputs = node.getInputs().stream().map(this::traceNode).toList();
    List<Set<SourceColumn>> input = inputs.stream().flatMap(List::stream).toList();
    List<Set<SourceColumn>> output = new ArrayList<>(input);
    switch (node) {
      case PlanNode.Scan scan -> {
        DataflowPlan.Source source = plan.sources().get(scan.sourceIndex());
        source
            .scan()
            .columns()
            .forEach(
                position -> output.add(Set.of(new SourceColumn(source.relationId(), position))));
        // The filter of a scan refers to the relation's columns.
        if (source.scan().filter() instanceof Expression filter) {
          List<Set<SourceColumn>> stored = new ArrayList<>();
          for (int position = 0;
              position < Expressions.collectColumns(filter).length();
              position++) {
            stored.add(Set.of(new SourceColumn(source.relationId(), position)));
          }
          traceCondition(filter, stored);
        }
      }
      case PlanNode.Filter filter -> traceCondition(filter.predicate(), input);
      case PlanNode.Project project -> {
        return project.expressions().stream()
            .map(expression -> traceExpression(expression, input))
            .toList();
      }
      case PlanNode.Union _ -> {
        output.clear();
        for (int index = 0; index < inputs.getFirst().size(); index++) {
          output.add(new HashSet<>());
          for (int branch = 0; branch < inputs.size(); branch++) {
            output.getLast().addAll(inputs.get(branch).get(index));
            addRole(inputs.get(branch).get(index), "branch " + branch + " column " + index);
          }
        }
      }
      case PlanNode.Aggregate aggregate -> {
        return traceAggregate(aggregate.groupKeys(), aggregate.calls(), input);
      }
      case PlanNode.SlidingAggregate aggregate -> {
        addRole(input.get(aggregate.expiryColumn()), "expiry");
        return traceAggregate(aggregate.groupKeys(), aggregate.calls(), input);
      }
      case PlanNode.TopN top -> traceOrder(top.groupKeys(), top.order(), input);
      case PlanNode.Window window -> {
        traceOrder(window.groupKeys(), window.order(), input);
        if (window.isRowPerGroup()) {
          output.clear();
          window.groupKeys().forEach(key -> output.add(input.get(key)));
        }
        window
            .calls()
            .forEach(
                call ->
                    output.add(traceArguments(call.kind().name(), call.argumentColumns(), input)));
      }
      case PlanNode.TableFunction function ->
          output.add(traceArguments(function.kind().name(), function.argumentColumns(), input));
      case PlanNode.TemporalFilter filter -> {
        addRole(traceExpression(filter.validFrom(), input), "start");
        addRole(traceExpression(filter.expiry(), input), "expiry");
      }
      case PlanNode.Expire expire -> addRole(traceExpression(expire.expiry(), input), "expiry");
      case PlanNode.Delay delay -> addRole(input.get(delay.startColumn()), "start");
      case PlanNode.PackedJoin join -> traceKeys(join.stream(), join.table(), inputs);
      case PlanNode.LookupJoin join -> {
        traceKeys(join.left(), join.right(), inputs);
        traceCondition(join.residual(), input);
      }
      case PlanNode.Join join -> {
        traceKeys(join.left(), join.right(), inputs);
        traceCondition(join.residual(), input);
        if (!join.kind().hasRightColumns()) {
          output.subList(inputs.getFirst().size(), output.size()).clear();
        }
      }
      default -> {}
    }
    int columnCount = node.getOutputTypes().size();
    while (output.size() < columnCount) {
      output.add(Set.of());
    }
    return output.subList(0, columnCount);
  }

  private List<Set<SourceColumn>> traceAggregate(
      List<Integer> groupKeys, List<AggregateCall> calls, List<Set<SourceColumn>> input) {
    traceOrder(groupKeys, List.of(), input);
    List<Set<SourceColumn>> output = new ArrayList<>(groupKeys.stream().map(input::get).toList());
    for (AggregateCall call : calls) {
      output.add(
          traceArguments(
              call.kind().name(),
              call.argumentColumn() < 0 ? List.of() : List.of(call.argumentColumn()),
              input));
    }
    return output;
  }

  private Set<SourceColumn> traceArguments(
      String function, List<Integer> argumentColumns, List<Set<SourceColumn>> input) {
    Set<SourceColumn> all = new HashSet<>();
    for (int index = 0; index < argumentColumns.size(); index++) {
      addRole(input.get(argumentColumns.get(index)), function + " " + index);
      all.addAll(input.get(argumentColumns.get(index)));
    }
    return all;
  }

  private void traceOrder(
      List<Integer> groupKeys, List<SortKey> order, List<Set<SourceColumn>> input) {
    groupKeys.forEach(key -> addRole(input.get(key), "group key"));
    for (int index = 0; index < order.size(); index++) {
      addRole(input.get(order.get(index).column()), "sort key " + index);
    }
  }

  private void traceKeys(
      PlanNode.JoinInput left, PlanNode.JoinInput right, List<List<Set<SourceColumn>>> inputs) {
    for (int index = 0; index < left.keys().size(); index++) {
      Set<SourceColumn> leftKey = inputs.getFirst().get(left.keys().get(index));
      Set<SourceColumn> rightKey = inputs.getLast().get(right.keys().get(index));
      rightKey.forEach(column -> addRole(leftKey, "joined with " + column));
      leftKey.forEach(column -> addRole(rightKey, "joined with " + column));
    }
  }

  private void traceCondition(@Nullable Expression condition, List<Set<SourceColumn>> input) {
    addRole(traceExpression(condition, input), "condition");
  }

  private Set<SourceColumn> traceExpression(
      @Nullable Expression expression, List<Set<SourceColumn>> input) {
    if (expression instanceof Expression.Column column) {
      return input.get(column.index());
    }
    Set<SourceColumn> all = new HashSet<>();
    if (expression instanceof Expression.Call call) {
      for (int index = 0; index < call.arguments().size(); index++) {
        Set<SourceColumn> operand = traceExpression(call.arguments().get(index), input);
        addRole(operand, describeOperand(call, index));
        all.addAll(operand);
      }
    }
    return all;
  }

  /** Includes the call's constants, so that the columns of {@code a > 1 AND b > 2} differ. */
  private static String describeOperand(Expression.Call call, int index) {
    List<Expression> constants =
        call.arguments().stream().filter(Expression.Literal.class::isInstance).toList();
    if (COMMUTATIVE_NAMES.contains(call.name())) {
      return call.name() + constants;
    }
    return Expressions.isComparison(call.name()) && index == 1
        ? Expressions.commuteComparison(call.name()) + " 0" + constants
        : call.name() + " " + index + constants;
  }
}
