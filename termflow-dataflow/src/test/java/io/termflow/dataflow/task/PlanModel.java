package io.termflow.dataflow.task;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.ColumnLists;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.value.Interval;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.Numerics;
import io.termflow.dataflow.value.ValueOrder;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Evaluates a plan from scratch over lists of rows. */
final class PlanModel {
  private final List<List<Value>> sourceRows;
  private final long timeMicros;

  PlanModel(List<List<Value>> sourceRows, long timeMicros) {
    this.sourceRows = sourceRows;
    this.timeMicros = timeMicros;
  }

  List<List<Value>> evaluateNode(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan _ -> sourceRows;
      case PlanNode.Values values -> values.rows();
      case PlanNode.Clock _ -> List.of(List.of(Value.of(timeMicros)));
      case PlanNode.Exchange exchange -> evaluateNode(exchange.input());
      case PlanNode.Project project ->
          evaluateNode(project.input()).stream()
              .map(
                  row ->
                      project.expressions().stream().map(column -> getValue(row, column)).toList())
              .toList();
      case PlanNode.Union union ->
          union.inputs().stream().flatMap(input -> evaluateNode(input).stream()).toList();
      case PlanNode.TemporalFilter filter ->
          selectLiveRows(filter, filter.expiry()).stream()
              .filter(row -> hasStarted(row, filter.validFrom()))
              .toList();
      case PlanNode.Aggregate aggregate -> evaluateAggregate(aggregate);
      case PlanNode.SlidingAggregate sliding ->
          evaluateAggregate(
              new PlanNode.Aggregate(
                  sliding.input(),
                  sliding.groupKeys(),
                  sliding.calls(),
                  true,
                  sliding.getPanes().expiry(),
                  sliding.partitionKeys()));
      case PlanNode.Delay delay ->
          evaluateNode(
              new PlanNode.TemporalFilter(
                  delay.input(),
                  new Expression.Column(delay.startColumn(), DataType.TIMESTAMPTZ),
                  null,
                  null));
      case PlanNode.PackedJoin join -> evaluateJoin(join.stream(), join.table());
      case PlanNode.KeyedTable table -> evaluateNode(table.input());
      case PlanNode.LookupJoin join ->
          evaluateMarkedJoin(
              new PlanNode.Join(
                  join.kind(), join.left(), join.right(), join.areNullsEqual(), join.residual()));
      case PlanNode.Expire expire -> selectLiveRows(expire, expire.expiry());
      case PlanNode.TopN topN -> evaluateTopN(topN);
      case PlanNode.Window window ->
          groupRows(window, window.groupKeys(), window.expiry()).values().stream()
              .flatMap(group -> WindowModel.evaluateGroup(window, group).stream())
              .toList();
      case PlanNode.Join join when join.nearestColumn() >= 0 -> evaluateNearestJoin(join);
      case PlanNode.Join join ->
          evaluateMarkedJoin(join).stream().map(row -> row.subList(0, row.size() - 1)).toList();
      default -> throw new IllegalArgumentException("the model lacks " + node);
    };
  }

  /** Returns the order of {@code keys} alone. */
  static Comparator<List<Value>> createOrder(List<DataType> types, List<SortKey> keys) {
    Comparator<List<Value>> order = (_, _) -> 0;
    for (SortKey key : keys) {
      Comparator<Value> ascending = ValueOrder.of(types.get(key.column()))::compareValues;
      Comparator<Value> values = key.isDescending() ? ascending.reversed() : ascending;
      order =
          order
              .thenComparing(row -> row.get(key.column()).isNull() != key.areNullsFirst())
              .thenComparing(
                  row -> row.get(key.column()),
                  (left, right) -> left.isNull() ? 0 : values.compare(left, right));
    }
    return order;
  }

  /** Returns the order of {@code keys}, and then of all columns. */
  static Comparator<List<Value>> createTotalOrder(List<DataType> types, List<SortKey> keys) {
    return createOrder(
        types,
        Stream.concat(
                keys.stream(),
                IntStream.range(0, types.size())
                    .mapToObj(column -> new SortKey(column, false, false)))
            .toList());
  }

  private static Value getValue(List<Value> row, Expression expression) {
    return expression instanceof Expression.Literal literal
        ? literal.value()
        : row.get(((Expression.Column) expression).index());
  }

  private boolean hasStarted(List<Value> row, @Nullable Expression validFrom) {
    return validFrom == null
        || (!getValue(row, validFrom).isNull() && getValue(row, validFrom).getLong() <= timeMicros);
  }

  private List<List<Value>> selectLiveRows(PlanNode.Unary node, @Nullable Expression expiry) {
    return evaluateNode(node.input()).stream()
        .filter(
            row ->
                expiry == null
                    || (!getValue(row, expiry).isNull()
                        && timeMicros < getValue(row, expiry).getLong()))
        .toList();
  }

  private Map<List<Value>, List<List<Value>>> groupRows(
      PlanNode.Unary node, List<Integer> keys, @Nullable Expression expiry) {
    return new HashMap<>(
        selectLiveRows(node, expiry).stream()
            .collect(Collectors.groupingBy(row -> ColumnLists.selectItems(row, keys))));
  }

  private List<List<Value>> evaluateAggregate(PlanNode.Aggregate node) {
    Map<List<Value>, List<List<Value>>> groups = groupRows(node, node.groupKeys(), node.expiry());
    if (node.groupKeys().isEmpty()) {
      groups.putIfAbsent(List.of(), List.of());
    }
    List<DataType> types = node.input().getOutputTypes();
    List<List<Value>> output = new ArrayList<>();
    groups.forEach(
        (key, rows) ->
            output.add(
                Stream.concat(
                        key.stream(),
                        node.calls().stream().map(call -> evaluateCall(call, types, rows)))
                    .toList()));
    return output;
  }

  static Value evaluateCall(AggregateCall call, List<DataType> types, List<List<Value>> rows) {
    if (call.argumentColumn() < 0) {
      return Value.of(rows.size());
    }
    List<Value> values =
        rows.stream()
            .map(row -> row.get(call.argumentColumn()))
            .filter(value -> !value.isNull())
            .toList();
    DataType type = types.get(call.argumentColumn());
    return switch (call.kind()) {
      case COUNT -> Value.of(values.size());
      case MIN -> values.stream().min(ValueOrder.of(type)::compareValues).orElse(Value.NULL);
      case MAX -> values.stream().max(ValueOrder.of(type)::compareValues).orElse(Value.NULL);
      case SUM -> values.isEmpty() ? Value.NULL : sumValues(values, type, call.type());
    };
  }

  private static Value sumValues(List<Value> values, DataType type, DataType resultType) {
    if (type.equals(DataType.INTERVAL)) {
      return Intervals.toValue(
          values.stream()
              .map(Intervals::fromValue)
              .reduce(
                  new Interval(0, 0, 0),
                  (left, right) ->
                      new Interval(
                          left.months() + right.months(),
                          left.days() + right.days(),
                          left.micros() + right.micros())));
    }
    boolean isFloat = type.equals(DataType.DOUBLE);
    BigDecimal sum =
        values.stream()
            .map(
                value ->
                    isFloat
                        ? new BigDecimal(Double.longBitsToDouble(value.getLong()))
                        : Numerics.fromValue(value, type))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    if (isFloat) {
      return Value.of(Double.doubleToLongBits(sum.doubleValue()));
    }
    return resultType.equals(DataType.BIGINT)
        ? Value.of(sum.longValueExact())
        : Numerics.toValue(sum, resultType);
  }

  private List<List<Value>> evaluateTopN(PlanNode.TopN node) {
    List<DataType> types = node.input().getOutputTypes();
    List<List<Value>> output = new ArrayList<>();
    for (List<List<Value>> group : groupRows(node, node.groupKeys(), node.expiry()).values()) {
      List<List<Value>> sorted =
          group.stream().sorted(createTotalOrder(types, node.order())).toList();
      long position = 0;
      for (int index = 0; index < sorted.size(); index++) {
        if (index == 0
            || node.ranking() == Ranking.ROW_NUMBER
            || createOrder(types, node.order()).compare(sorted.get(index - 1), sorted.get(index))
                != 0) {
          position = node.ranking() == Ranking.DENSE_RANK ? position + 1 : index + 1L;
        }
        if (position <= node.offset()
            || (node.limit() >= 0 && position > node.offset() + node.limit())) {
          continue;
        }
        List<Value> row = new ArrayList<>(sorted.get(index));
        if (node.hasRowNumber()) {
          row.add(Value.of(index + 1L));
        }
        output.add(row);
      }
    }
    return output;
  }

  private List<List<Value>> evaluateJoin(PlanNode.JoinInput stream, PlanNode.JoinInput table) {
    List<List<Value>> tableRows = evaluateNode(table.node());
    List<List<Value>> pairs = new ArrayList<>();
    for (List<Value> left : evaluateInput(stream)) {
      List<Value> key = ColumnLists.selectItems(left, stream.keys());
      for (List<Value> right : tableRows) {
        if (!key.contains(Value.NULL) && key.equals(ColumnLists.selectItems(right, table.keys()))) {
          pairs.add(Stream.concat(left.stream(), right.stream()).toList());
        }
      }
    }
    return pairs;
  }

  private List<List<Value>> evaluateInput(PlanNode.JoinInput input) {
    return evaluateNode(new PlanNode.TemporalFilter(input.node(), null, input.expiry(), null));
  }

  /** The residual compares an integer or time of the left input with one of the right input. */
  private List<List<Value>> evaluateNearestJoin(PlanNode.Join join) {
    Expression.Call residual = (Expression.Call) requireNonNull(join.residual());
    boolean isProbeLeft = join.nearestColumn() >= join.left().node().getOutputTypes().size();
    PlanNode.JoinInput probes = isProbeLeft ? join.left() : join.right();
    PlanNode.JoinInput candidates = isProbeLeft ? join.right() : join.left();
    Map<List<Value>, List<List<Value>>> groups =
        evaluateInput(candidates).stream()
            .collect(Collectors.groupingBy(row -> ColumnLists.selectItems(row, candidates.keys())));
    List<List<Value>> output = new ArrayList<>();
    for (List<Value> probe : evaluateInput(probes)) {
      List<Value> key = ColumnLists.selectItems(probe, probes.keys());
      if (key.contains(Value.NULL) && !join.areNullsEqual().getFirst()) {
        continue;
      }
      TreeMap<Long, List<List<Value>>> pairsByDistance = new TreeMap<>();
      for (List<Value> candidate : groups.getOrDefault(key, List.of())) {
        List<Value> pair = new ArrayList<>(probe);
        pair.addAll(isProbeLeft ? pair.size() : 0, candidate);
        Value left = getValue(pair, residual.arguments().getFirst());
        Value right = getValue(pair, residual.arguments().getLast());
        if (!left.isNull() && !right.isNull()) {
          long difference = left.getLong() - right.getLong();
          if (residual.name().contains(difference < 0 ? "<" : difference > 0 ? ">" : "=")) {
            pairsByDistance.computeIfAbsent(Math.abs(difference), _ -> new ArrayList<>()).add(pair);
          }
        }
      }
      pairsByDistance.values().stream().findFirst().ifPresent(output::addAll);
    }
    return output;
  }

  /**
   * Appends whether each row is a match. The residual is absent, or bounds one column by another.
   */
  private List<List<Value>> evaluateMarkedJoin(PlanNode.Join join) {
    Map<List<Value>, List<List<Value>>> rightRows =
        evaluateInput(join.right()).stream()
            .collect(
                Collectors.groupingBy(row -> ColumnLists.selectItems(row, join.right().keys())));
    Set<List<Value>> matchedRightRows = new HashSet<>();
    List<List<Value>> output = new ArrayList<>();
    for (List<Value> left : evaluateInput(join.left())) {
      List<Value> key = ColumnLists.selectItems(left, join.left().keys());
      List<List<Value>> matches =
          key.contains(Value.NULL) && !join.areNullsEqual().getFirst()
              ? List.of()
              : rightRows.getOrDefault(key, List.of()).stream()
                  .filter(right -> isAtMost(createPair(left, right, true), join.residual()))
                  .toList();
      matchedRightRows.addAll(matches);
      if (matches.isEmpty() && join.kind().isLeftPreserved()) {
        output.add(createPair(left, createNulls(join.right()), false));
      } else if (join.kind() != JoinKind.ANTI) {
        matches.forEach(right -> output.add(createPair(left, right, true)));
      }
    }
    rightRows.values().stream()
        .flatMap(List::stream)
        .filter(right -> join.kind().isRightPreserved() && !matchedRightRows.contains(right))
        .forEach(right -> output.add(createPair(createNulls(join.left()), right, false)));
    return output;
  }

  private static List<Value> createPair(List<Value> left, List<Value> right, boolean isMatch) {
    return Stream.of(left, right, List.of(Value.of(isMatch))).<Value>flatMap(List::stream).toList();
  }

  private static List<Value> createNulls(PlanNode.JoinInput input) {
    return Collections.nCopies(input.node().getOutputTypes().size(), Value.NULL);
  }

  private static boolean isAtMost(List<Value> row, @Nullable Expression comparison) {
    if (comparison == null) {
      return true;
    }
    List<Expression> operands = Expressions.getArguments(comparison);
    Value left = getValue(row, operands.getFirst());
    Value right = getValue(row, operands.getLast());
    return !left.isNull()
        && !right.isNull()
        && ValueOrder.of(operands.getFirst().type()).compareValues(left, right) <= 0;
  }
}
