package io.termflow.sql.analysis;

import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Calls of count, sum, min and max, split in two levels.
 *
 * @param partials computed on finer groups
 * @param merges combine the partial results, and have the columns of the original calls; a merged
 *     count is NULL without rows, which {@link #createAggregate} corrects
 */
public record PartialAggregation(List<AggregateFunction> partials, List<AggregateFunction> merges) {
  private static final int MAX_SUM_PRECISION = 38;
  private static final Set<String> MERGEABLE_NAMES = Set.of("count", "sum", "min", "max");

  public static boolean isMergeable(AggregateFunction function) {
    return MERGEABLE_NAMES.contains(function.name());
  }

  public static PartialAggregation split(
      List<AggregateFunction> functions, PlannerContext context) {
    List<AggregateFunction> partials = new ArrayList<>();
    List<AggregateFunction> merges = new ArrayList<>();
    for (AggregateFunction function : functions) {
      Column partial = context.createColumn(getPartialType(function));
      partials.add(new AggregateFunction(partial, function.name(), function.arguments()));
      context.partialSums().addPartial(partials.getLast());
      context.partialSums().addMerge(function);
      merges.add(
          new AggregateFunction(
              function.column(),
              function.name().equals("count") ? "sum" : function.name(),
              List.of(partial)));
    }
    return new PartialAggregation(partials, merges);
  }

  /** Returns the upper level, with the merges and {@code otherFunctions}. */
  public LogicalPlan createAggregate(
      LogicalPlan input, List<Assignment> keys, List<AggregateFunction> otherFunctions) {
    LogicalPlan aggregate =
        new LogicalPlan.Aggregate(input, keys, Lists.concatenate(merges, otherFunctions));
    List<Column> counts =
        IntStream.range(0, merges.size())
            .filter(index -> partials.get(index).name().equals("count"))
            .mapToObj(index -> merges.get(index).column())
            .toList();
    return keys.isEmpty() ? replaceNullCounts(aggregate, counts) : aggregate;
  }

  /** Redefines each of the columns {@code counts} as 0 where it is NULL. */
  public static LogicalPlan replaceNullCounts(LogicalPlan input, List<Column> counts) {
    return counts.isEmpty()
        ? input
        : new LogicalPlan.Project(
            input,
            Lists.mapList(
                input.getColumns(),
                column ->
                    new Assignment(
                        column, counts.contains(column) ? replaceNull(column) : column)));
  }

  public static Expression replaceNull(Column count) {
    return Expressions.createCall(
        Expressions.COALESCE, DataType.BIGINT, count, Expressions.createBigint(0));
  }

  /** A partial sum keeps a fixed scale, which makes it cheaper to add up. */
  public static DataType getPartialType(AggregateFunction function) {
    DataType type = function.column().type();
    if (function.name().equals("sum")
        && type.kind() == TypeKind.NUMERIC
        && function.arguments().getFirst().type().isLong()) {
      return DataType.ofNumeric(
          MAX_SUM_PRECISION, Math.max(0, function.arguments().getFirst().type().scale()));
    }
    return type;
  }

  public static List<Column> listCounts(List<AggregateFunction> functions) {
    return functions.stream()
        .filter(function -> function.name().equals("count"))
        .map(AggregateFunction::column)
        .toList();
  }
}
