package io.termflow.sql.normalizer;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Scan;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.LogicalPlan.Union;
import io.termflow.sql.logical.LogicalPlan.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Finds the aggregate calls that a normalized plan computes more than once, and whose copies it
 * compares with each other. Copies come from decorrelation, from a WITH query with several
 * references, or from repeated text.
 */
final class ComparedCopies {
  /**
   * One evaluation of a call.
   *
   * @param columnIds the result columns of the call, and of the calls that it aggregates
   */
  private record Copy(int hash, int sequenceNumber, BitSet columnIds) {}

  /**
   * The origin of a value or of a set of rows.
   *
   * @param hash equal for equal computations, whatever their column ids
   * @param copies the calls that the value, or the selection of the rows, depends on
   */
  private record Lineage(int hash, Set<Copy> copies) {
    static Lineage combineParts(Object operation, List<Lineage> parts) {
      Set<Copy> copies = new HashSet<>();
      parts.forEach(part -> copies.addAll(part.copies));
      return new Lineage(Objects.hash(operation, Lists.mapList(parts, Lineage::hash)), copies);
    }
  }

  /** Which calls count as compared copies. */
  enum Scope {
    EQUAL_PLANS,
    /** All calls of one function on the same columns; different plans can select the same rows. */
    EQUAL_COLUMNS,
    /** The same, without the calls that arithmetic combines with a constant. */
    UNSCALED
  }

  private record Output(Lineage rows, Map<Integer, Lineage> columnsById) {}

  private final Predicate<AggregateFunction> isTracked;
  private final boolean requiresEqualPlans;
  private final boolean ignoresScaledCalls;
  private final BitSet comparedIds = new BitSet();
  private int copyCount;

  private ComparedCopies(Predicate<AggregateFunction> isTracked, Scope scope) {
    this.isTracked = isTracked;
    requiresEqualPlans = scope == Scope.EQUAL_PLANS;
    ignoresScaledCalls = scope == Scope.UNSCALED;
  }

  /**
   * Returns the ids of the result columns of such calls, among those that satisfy {@code
   * isTracked}.
   */
  static BitSet findCalls(LogicalPlan plan, Predicate<AggregateFunction> isTracked, Scope scope) {
    ComparedCopies search = new ComparedCopies(isTracked, scope);
    if (search.hasTrackedCall(plan)) {
      search.traceNode(plan);
    }
    return search.comparedIds;
  }

  private boolean hasTrackedCall(LogicalPlan plan) {
    return (plan instanceof Aggregate aggregate
            && aggregate.functions().stream().anyMatch(isTracked))
        || (plan instanceof Window window
            && PartitionAggregates.listAggregates(window).stream().anyMatch(isTracked))
        || Plans.getInputs(plan).stream().anyMatch(this::hasTrackedCall);
  }

  private Output traceNode(LogicalPlan node) {
    List<Output> inputs = Lists.mapList(Plans.getInputs(node), this::traceNode);
    Map<Integer, Lineage> columns = new HashMap<>();
    inputs.forEach(input -> columns.putAll(input.columnsById()));
    List<Lineage> operands =
        Lists.mapList(
            Plans.getExpressions(node), expression -> traceExpression(expression, columns));
    List<Column> outputs = node.getColumns();
    Map<Integer, Lineage> results = new HashMap<>();
    if (node instanceof TopN topN && topN.isFence()) {
      return inputs.getFirst();
    }
    if (node instanceof Project) {
      for (int index = 0; index < outputs.size(); index++) {
        results.put(outputs.get(index).index(), operands.get(index));
      }
      return new Output(inputs.getFirst().rows(), results);
    }
    Lineage selection =
        Lineage.combineParts(
            node instanceof Scan scan ? scan.relationId() : node.getClass().getName(),
            Lists.concatenate(
                Lists.mapList(inputs, Output::rows),
                node instanceof Aggregate aggregate
                    ? operands.subList(0, aggregate.keys().size())
                    : operands));
    Lineage rows =
        requiresEqualPlans || node instanceof Scan ? selection : new Lineage(0, selection.copies());
    if (node instanceof Aggregate || node instanceof TopN || node instanceof Window) {
      // These compare the values of different rows, which can come from the inputs of a union.
      operands.forEach(this::recordComparison);
    }
    for (int index = 0; index < outputs.size(); index++) {
      int id = outputs.get(index).index();
      Lineage value =
          switch (node) {
            case Aggregate aggregate ->
                index < aggregate.keys().size()
                    ? operands.get(index)
                    : traceCall(
                        aggregate.functions().get(index - aggregate.keys().size()),
                        rows,
                        inputs.getFirst());
            case Window window when !columns.containsKey(id) ->
                PartitionAggregates.listAggregates(window).stream()
                    .filter(call -> call.column().index() == id)
                    .map(call -> traceCall(call, rows, inputs.getFirst()))
                    .findFirst()
                    .orElse(Lineage.combineParts(index, List.of(rows)));
            case Union union -> traceUnionColumn(union, index, inputs);
            default ->
                columns.getOrDefault(
                    id,
                    Lineage.combineParts(
                        requiresEqualPlans || node instanceof Scan ? index : 0, List.of(rows)));
          };
      results.put(
          id, new Lineage(value.hash(), Lineage.combineParts("", List.of(value, rows)).copies()));
    }
    return new Output(rows, results);
  }

  private Lineage traceUnionColumn(Union union, int index, List<Output> inputs) {
    List<Lineage> values = new ArrayList<>();
    for (int input = 0; input < inputs.size(); input++) {
      values.add(
          traceExpression(
              union.inputColumns().get(input).get(index), inputs.get(input).columnsById()));
    }
    return Lineage.combineParts("union", values);
  }

  private Lineage traceCall(AggregateFunction call, Lineage groups, Output input) {
    Lineage value =
        Lineage.combineParts(
            call.name(),
            Lists.concatenate(
                List.of(groups),
                Lists.mapList(
                    call.arguments(), argument -> traceExpression(argument, input.columnsById()))));
    if (!isTracked.test(call)) {
      return value;
    }
    BitSet columnIds = Expressions.collectColumns(call.column());
    value.copies().forEach(copy -> columnIds.or(copy.columnIds()));
    return new Lineage(value.hash(), Set.of(new Copy(value.hash(), copyCount++, columnIds)));
  }

  private Lineage traceExpression(Expression expression, Map<Integer, Lineage> columnsById) {
    return switch (expression) {
      case Column column -> Objects.requireNonNull(columnsById.get(column.index()));
      case Expression.Call call -> {
        Lineage result =
            Lineage.combineParts(
                call.name(),
                Lists.mapList(
                    call.arguments(), argument -> traceExpression(argument, columnsById)));
        if (call.type().equals(DataType.BOOLEAN)) {
          recordComparison(result);
        }
        yield ignoresScaledCalls && appliesConstant(call)
            ? new Lineage(result.hash(), Set.of())
            : result;
      }
      default -> Lineage.combineParts(expression, List.of());
    };
  }

  private static boolean appliesConstant(Expression.Call call) {
    return Set.of("+", "-", "*", "/").contains(call.name())
        && call.arguments().stream().anyMatch(Columns::readsNone);
  }

  private void recordComparison(Lineage operands) {
    for (List<Copy> copies :
        operands.copies().stream().collect(Collectors.groupingBy(Copy::hash)).values()) {
      if (copies.size() > 1) {
        copies.forEach(copy -> comparedIds.or(copy.columnIds()));
      }
    }
  }
}
