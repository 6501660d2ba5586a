package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Apply;
import io.termflow.sql.logical.LogicalPlan.DistinctOn;
import io.termflow.sql.logical.LogicalPlan.Filter;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Scan;
import io.termflow.sql.logical.LogicalPlan.SetOperation;
import io.termflow.sql.logical.LogicalPlan.Sort;
import io.termflow.sql.logical.LogicalPlan.Values;
import io.termflow.sql.logical.LogicalPlan.Window;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.logical.WindowFunction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Evaluates a bound plan by the definitions of its nodes, with nested loops and no rewrites. */
final class ReferenceEvaluator {
  private final TestDatabase database;
  private final long nowMicros;
  private final Map<Integer, Value> outerValues = new HashMap<>();

  ReferenceEvaluator(TestDatabase database, long nowMicros) {
    this.database = database;
    this.nowMicros = nowMicros;
  }

  static Comparator<List<Value>> createComparator(List<SortKey> order, List<DataType> types) {
    Comparator<List<Value>> comparator = (_, _) -> 0;
    for (SortKey key : order) {
      Comparator<Value> values = ValueOrder.of(types.get(key.column()))::compareValues;
      values = key.isDescending() ? values.reversed() : values;
      comparator =
          comparator.thenComparing(
              row -> row.get(key.column()).isNull() ? null : row.get(key.column()),
              key.areNullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values));
    }
    return comparator;
  }

  List<List<Value>> evaluatePlan(LogicalPlan plan) {
    return switch (plan) {
      case Scan scan -> database.getRows(scan.relationId());
      case Values values -> Lists.mapList(values.rows(), this::evaluateConstants);
      case Filter filter ->
          filterRows(filter.input().getColumns(), evaluatePlan(filter.input()), filter.predicate());
      case Project project ->
          evaluateRows(
              project.input().getColumns(),
              evaluatePlan(project.input()),
              Assignment.getExpressions(project.assignments()));
      case Join join -> evaluateJoin(join);
      case Apply apply ->
          evaluatePlan(apply.left()).stream()
              .flatMap(row -> evaluateApply(apply, row).stream())
              .toList();
      case Aggregate aggregate -> evaluateAggregate(aggregate);
      case DistinctOn distinct ->
          Lists.mapList(
              sortGroups(distinct.input(), distinct.keys(), distinct.order()), List::getFirst);
      case Window window -> evaluateRowNumbers(window);
      case Sort sort ->
          sortRows(sort.input().getColumns(), evaluatePlan(sort.input()), sort.order()).stream()
              .skip(evaluateCount(sort.offset(), 0))
              .limit(evaluateCount(sort.limit(), Long.MAX_VALUE))
              .toList();
      case SetOperation operation -> evaluateSetOperation(operation);
      default -> throw new IllegalArgumentException("no reference for " + plan.getClass());
    };
  }

  private List<List<Value>> evaluateJoin(Join join) {
    List<List<Value>> rightRows = evaluatePlan(join.right());
    List<List<Value>> unmatchedRight = new ArrayList<>(rightRows);
    List<List<Value>> rows = new ArrayList<>();
    for (List<Value> left : evaluatePlan(join.left())) {
      bindRow(join.left(), left);
      List<List<Value>> matches =
          filterRows(join.right().getColumns(), rightRows, join.condition());
      unmatchedRight.removeAll(matches);
      rows.addAll(combineRows(left, matches, join.kind().isLeftPreserved() ? join.right() : null));
    }
    if (join.kind().isRightPreserved()) {
      rows.addAll(combineRows(createNullRow(join.left()), unmatchedRight, null));
    }
    return rows;
  }

  private List<List<Value>> evaluateApply(Apply apply, List<Value> left) {
    bindRow(apply.left(), left);
    List<List<Value>> rightRows = evaluatePlan(apply.right());
    List<List<Value>> matches =
        filterRows(apply.right().getColumns(), rightRows, apply.condition());
    if (apply.markColumn() == null) {
      assertTrue(
          apply.kind() != Apply.Kind.SCALAR || matches.size() <= 1,
          "a scalar subquery has several rows");
      return combineRows(left, matches, apply.kind() == Apply.Kind.INNER ? null : apply.right());
    }
    boolean isUnknown =
        matches.isEmpty()
            && !filterRows(
                    apply.right().getColumns(),
                    rightRows,
                    Expressions.createIsNull(apply.condition()))
                .isEmpty();
    return combineRows(
        left, List.of(List.of(isUnknown ? Value.NULL : Value.of(!matches.isEmpty()))), null);
  }

  private List<List<Value>> evaluateAggregate(Aggregate aggregate) {
    List<Column> columns = aggregate.input().getColumns();
    List<Expression> keys = Assignment.getExpressions(aggregate.keys());
    List<List<List<Value>>> groups =
        keys.isEmpty()
            ? List.of(evaluatePlan(aggregate.input()))
            : sortGroups(aggregate.input(), keys, List.of());
    return Lists.mapList(
        groups,
        rows ->
            Lists.concatenate(
                keys.isEmpty() ? List.of() : evaluateRows(columns, rows, keys).getFirst(),
                Lists.mapList(
                    aggregate.functions(), function -> evaluateFunction(function, columns, rows))));
  }

  private Value evaluateFunction(
      AggregateFunction function, List<Column> columns, List<List<Value>> group) {
    List<List<Value>> rows =
        function.filter() == null ? group : filterRows(columns, group, function.filter());
    Expression argument =
        function.arguments().isEmpty() ? Expressions.TRUE : function.arguments().getFirst();
    Stream<Value> present =
        evaluateRows(columns, rows, List.of(argument)).stream()
            .map(List::getFirst)
            .filter(value -> !value.isNull());
    List<Value> values = (function.isDistinct() ? present.distinct() : present).toList();
    if (function.name().equals("count") || values.isEmpty()) {
      return function.name().equals("count") ? Value.of(values.size()) : Value.NULL;
    }
    Comparator<Value> order = ValueOrder.of(argument.type())::compareValues;
    Supplier<Expression> sum =
        () ->
            new Expression.Literal(
                Numerics.toValue(
                    values.stream()
                        .map(value -> Numerics.fromValue(value, argument.type()))
                        .reduce(BigDecimal.ZERO, BigDecimal::add),
                    DataType.NUMERIC),
                DataType.NUMERIC);
    return switch (function.name()) {
      case "min", "bool_and" -> Collections.min(values, order);
      case "max", "bool_or" -> Collections.max(values, order);
      case "sum" ->
          evaluateConstants(List.of(Expressions.createCast(sum.get(), function.column().type())))
              .getFirst();
      case "avg" ->
          evaluateConstants(
                  List.of(
                      new FunctionResolver(database.zone)
                          .resolveCall("/", sum.get(), Expressions.createBigint(values.size()))))
              .getFirst();
      default -> throw new IllegalArgumentException("no reference for " + function.name());
    };
  }

  private List<List<Value>> evaluateRowNumbers(Window window) {
    assertEquals(List.of("row_number"), Lists.mapList(window.functions(), WindowFunction::name));
    return sortGroups(window.input(), window.partitionKeys(), window.order()).stream()
        .flatMap(
            rows ->
                IntStream.range(0, rows.size())
                    .mapToObj(
                        index ->
                            Lists.<Value>concatenate(
                                rows.get(index), List.of(Value.of(index + 1)))))
        .toList();
  }

  private List<List<Value>> evaluateSetOperation(SetOperation operation) {
    List<List<Value>> left = evaluatePlan(operation.left());
    List<List<Value>> right = new ArrayList<>(evaluatePlan(operation.right()));
    Predicate<List<Value>> isInRight = operation.isAll() ? right::remove : right::contains;
    Stream<List<Value>> rows =
        switch (operation.kind()) {
          case UNION -> Stream.concat(left.stream(), right.stream());
          case INTERSECT -> left.stream().filter(isInRight);
          case EXCEPT -> left.stream().filter(isInRight.negate());
        };
    return (operation.isAll() ? rows : rows.distinct()).toList();
  }

  private List<List<List<Value>>> sortGroups(
      LogicalPlan input, List<Expression> keys, List<OrderKey> order) {
    List<List<Value>> rows = sortRows(input.getColumns(), evaluatePlan(input), order);
    List<List<Value>> keyRows =
        evaluateRows(input.getColumns(), rows, Lists.mapList(keys, Expressions::canonicalizeKey));
    Map<List<Value>, List<List<Value>>> groups = new LinkedHashMap<>();
    for (int index = 0; index < rows.size(); index++) {
      groups.computeIfAbsent(keyRows.get(index), _ -> new ArrayList<>()).add(rows.get(index));
    }
    return List.copyOf(groups.values());
  }

  private List<List<Value>> sortRows(
      List<Column> columns, List<List<Value>> rows, List<OrderKey> order) {
    List<Expression> keys = Lists.mapList(order, OrderKey::expression);
    List<List<Value>> keyRows = evaluateRows(columns, rows, keys);
    List<SortKey> sortKeys =
        IntStream.range(0, order.size())
            .mapToObj(
                index ->
                    new SortKey(
                        index, order.get(index).isDescending(), order.get(index).areNullsFirst()))
            .toList();
    return IntStream.range(0, rows.size())
        .boxed()
        .sorted(
            Comparator.comparing(
                keyRows::get, createComparator(sortKeys, Lists.mapList(keys, Expression::type))))
        .map(rows::get)
        .toList();
  }

  private List<List<Value>> filterRows(
      List<Column> columns, List<List<Value>> rows, Expression predicate) {
    List<List<Value>> results = evaluateRows(columns, rows, List.of(predicate));
    return IntStream.range(0, rows.size())
        .filter(index -> results.get(index).getFirst().equals(Value.of(true)))
        .mapToObj(rows::get)
        .toList();
  }

  private List<List<Value>> evaluateRows(
      List<Column> columns, List<List<Value>> rows, List<Expression> expressions) {
    if (rows.isEmpty()) {
      return rows;
    }
    Batch input = Batch.fromRows(Lists.mapList(columns, Column::type), rows);
    Function<Column, Expression> resolver =
        column ->
            columns.contains(column)
                ? new Column(columns.indexOf(column), column.type())
                : new Expression.Literal(outerValues.get(column.index()), column.type());
    Batch output =
        new Batch(
            rows.size(),
            Lists.mapList(
                expressions,
                expression ->
                    ExpressionCompiler.compile(
                            Expressions.substituteColumns(expression, resolver), database.zone)
                        .evaluate(input, nowMicros)),
            null);
    return IntStream.range(0, rows.size()).mapToObj(output::getRow).toList();
  }

  private List<Value> evaluateConstants(List<Expression> expressions) {
    return evaluateRows(List.of(), List.of(List.of()), expressions).getFirst();
  }

  private long evaluateCount(Expression count, long defaultCount) {
    return count == null ? defaultCount : evaluateConstants(List.of(count)).getFirst().getLong();
  }

  private void bindRow(LogicalPlan plan, List<Value> row) {
    IntStream.range(0, row.size())
        .forEach(index -> outerValues.put(plan.getColumns().get(index).index(), row.get(index)));
  }

  /** Without matches, pads {@code left} with a NULL row of {@code padding}, if that is given. */
  private static List<List<Value>> combineRows(
      List<Value> left, List<List<Value>> matches, LogicalPlan padding) {
    return Lists.mapList(
        matches.isEmpty() && padding != null ? List.of(createNullRow(padding)) : matches,
        (List<Value> right) -> Lists.concatenate(left, right));
  }

  private static List<Value> createNullRow(LogicalPlan plan) {
    return Collections.nCopies(plan.getColumns().size(), Value.NULL);
  }
}
