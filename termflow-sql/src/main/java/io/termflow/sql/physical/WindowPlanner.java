package io.termflow.sql.physical;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.dataflow.plan.WindowCall;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.FrameOffsets;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.ast.WindowNode.BoundKind;
import io.termflow.sql.ast.WindowNode.Unit;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.logical.WindowFunction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Plans window functions, and the aggregates that need all rows of a group in order. */
public final class WindowPlanner {
  private static final long MAX_FRAME_OFFSET = Integer.MAX_VALUE;

  /** The provisional position of the first call, until the width of the layout is known. */
  private static final int FIRST_CALL_POSITION = 1 << 20;

  private static final Set<String> RANKING_FUNCTIONS =
      Set.of("row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile");

  /** The functions that return their first argument as one row of the partition has it. */
  public static final Set<String> VALUE_FUNCTIONS =
      Set.of("lag", "lead", "first_value", "last_value", "nth_value");

  private final PlannerContext context;
  private final Layout layout = new Layout();

  WindowPlanner(PlannerContext context) {
    this.context = context;
  }

  Dataflow planWindow(Dataflow source, LogicalPlan.Window window, BitSet usedIds) {
    List<Integer> groupKeys =
        layout.addKeys(source, window.partitionKeys()).stream().distinct().toList();
    List<SortKey> order = layout.addOrder(source, window.order(), List.of());
    List<SortKey> tieBreakers = layout.addOrder(source, window.tieBreakers(), List.of());
    List<WindowCall> calls = new ArrayList<>();
    List<Expression> results =
        Lists.mapList(
            window.functions(), function -> planFunction(source, function, window.order(), calls));
    Map<Integer, Expression> definitions = source.addColumns(layout, usedIds, true);
    Dataflow input = source.materializeColumns(layout, new BitSet()).colocateRows(groupKeys);
    int width = layout.getExpressions().size();
    for (int index = 0; index < results.size(); index++) {
      definitions.put(
          window.functions().get(index).column().index(),
          Expressions.remapColumns(
              results.get(index),
              position ->
                  position < FIRST_CALL_POSITION
                      ? position
                      : position - FIRST_CALL_POSITION + width));
    }
    return new Dataflow(
        new PlanNode.Window(
            input.node(),
            groupKeys,
            order,
            tieBreakers,
            calls,
            false,
            input.expiry(),
            input.partitionings().getFirst(),
            input.isAppendOnly()),
        definitions,
        null,
        false,
        input.partitionings());
  }

  /**
   * Appends the calls that {@code function} needs, and returns its value. A value or default that
   * can fail is computed above the window, and so only for the rows that are returned.
   */
  private Expression planFunction(
      Dataflow source, WindowFunction function, List<OrderKey> order, List<WindowCall> calls) {
    List<Expression> arguments = Lists.mapList(function.arguments(), source::resolveColumns);
    WindowCall.Frame frame = planFrame(source, function, order);
    BiFunction<List<Expression>, DataType, Expression> addCall =
        (operands, type) -> {
          calls.add(
              new WindowCall(
                  WindowCall.Kind.valueOf(function.name().toUpperCase(Locale.ROOT)),
                  Lists.mapList(operands, layout::addColumn),
                  frame,
                  type));
          return new Column(FIRST_CALL_POSITION + calls.size() - 1, type);
        };
    DataType type = function.column().type();
    if (!VALUE_FUNCTIONS.contains(function.name())
        || arguments.stream().noneMatch(Failures::canFailInRange)) {
      return addCall.apply(arguments, type);
    }
    if (arguments.stream().anyMatch(Failures::hasPartialFunction)) {
      context.avoidedDefects().add(PlanDefect.NEEDLESS_SKIP);
    }
    List<Expression> offset = arguments.subList(1, Math.min(2, arguments.size()));
    Map<Expression, Expression> values = new HashMap<>();
    UnaryOperator<Expression> readValue =
        operand ->
            values.computeIfAbsent(
                operand,
                _ -> addCall.apply(Lists.concatenate(List.of(operand), offset), operand.type()));
    UnaryOperator<Expression> storeColumns =
        value ->
            Expressions.substituteColumns(
                value, column -> new Column(layout.addColumn(column), column.type()));
    Expression missing = Expressions.createNull(type);
    if (arguments.size() > 2) {
      // A NULL offset yields NULL instead of the default.
      missing =
          Expressions.createIf(
              Expressions.createIsNotNull(storeColumns.apply(offset.getFirst())),
              storeColumns.apply(arguments.getLast()),
              missing);
    }
    return Expressions.createCall(
        Expressions.CASE,
        type,
        readValue.apply(Expressions.TRUE),
        Expressions.substituteColumns(arguments.getFirst(), readValue::apply),
        missing);
  }

  Dataflow planOrderedAggregate(Dataflow expiringSource, LogicalPlan.Aggregate aggregate) {
    // Expiring the rows first leaves one sorted row per value, instead of one per value and second.
    Dataflow source =
        expiringSource.retractExpiredRows(Columns.collectIds(Plans.getExpressions(aggregate)));
    List<Integer> keyPositions =
        layout.addKeys(source, Assignment.getExpressions(aggregate.keys()));
    List<Integer> groupKeys = keyPositions.stream().distinct().toList();
    List<SortKey> order =
        layout.addOrder(source, aggregate.functions().getFirst().order(), List.of());
    List<WindowCall> calls =
        Lists.mapList(
            aggregate.functions(),
            function ->
                createCall(
                    source,
                    function.name(),
                    function.arguments(),
                    WindowCall.Frame.WHOLE_GROUP,
                    function.column()));
    Map<Integer, Expression> definitions =
        Dataflow.definePositions(
            Lists.mapList(aggregate.functions(), AggregateFunction::column), groupKeys.size());
    for (int index = 0; index < keyPositions.size(); index++) {
      Assignment key = aggregate.keys().get(index);
      int position = keyPositions.get(index);
      if (!ValueOrder.isCanonical(key.column().type())) {
        position = groupKeys.size() + calls.size();
        calls.add(
            createCall(
                source,
                "min",
                List.of(key.expression()),
                WindowCall.Frame.WHOLE_GROUP,
                key.column()));
      }
      definitions.put(key.column().index(), new Column(position, key.column().type()));
    }
    Dataflow input = source.materializeColumns(layout, new BitSet()).colocateRows(groupKeys);
    return new Dataflow(
        new PlanNode.Window(
            input.node(),
            groupKeys,
            order,
            List.of(),
            calls,
            true,
            input.expiry(),
            input.partitionings().getFirst(),
            // Equal values must be merged into one row.
            false),
        definitions,
        null,
        false,
        List.of(input.partitionings().getFirst()));
  }

  private WindowCall createCall(
      Dataflow source,
      String name,
      List<Expression> arguments,
      WindowCall.Frame frame,
      Column result) {
    return new WindowCall(
        WindowCall.Kind.valueOf(name.toUpperCase(Locale.ROOT)),
        Lists.mapList(arguments, argument -> layout.addColumn(source.resolveColumns(argument))),
        frame,
        result.type());
  }

  private WindowCall.Frame planFrame(
      Dataflow source, WindowFunction function, List<OrderKey> order) {
    if (function.name().equals("lag") || function.name().equals("lead")) {
      Expression offset =
          function.arguments().size() > 1
              ? function.arguments().get(1)
              : Expressions.createBigint(1);
      int direction = function.name().equals("lag") ? -1 : 1;
      return offset instanceof Expression.Literal(Value.LongValue(long distance), _)
          ? new WindowCall.Frame(
              new WindowCall.RowOffset(Math.min(0, direction * distance)),
              new WindowCall.RowOffset(Math.max(0, direction * distance)),
              WindowCall.Exclusion.NO_OTHERS)
          : WindowCall.Frame.WHOLE_GROUP;
    }
    if (RANKING_FUNCTIONS.contains(function.name())) {
      return WindowCall.Frame.WHOLE_GROUP;
    }
    WindowFunction.Frame frame = function.frame();
    return new WindowCall.Frame(
        planBound(source, frame.unit(), frame.start(), order, /* isStart= */ true),
        planBound(source, frame.unit(), frame.end(), order, /* isStart= */ false),
        WindowCall.Exclusion.valueOf(frame.exclusion().name()));
  }

  private WindowCall.Bound planBound(
      Dataflow source,
      Unit unit,
      WindowFunction.Bound bound,
      List<OrderKey> order,
      boolean isStart) {
    if (bound.kind() == BoundKind.UNBOUNDED_PRECEDING
        || bound.kind() == BoundKind.UNBOUNDED_FOLLOWING) {
      return new WindowCall.Unbounded();
    }
    Expression offset = bound.offset();
    long distance = 0;
    if (offset != null) {
      Expression.Literal literal = evaluateOffset(offset);
      if (unit == Unit.RANGE) {
        return planValueBound(
            source, order.getFirst(), literal, bound.kind() == BoundKind.FOLLOWING, isStart);
      }
      distance =
          Math.min(literal.value().getLong(), MAX_FRAME_OFFSET)
              * (bound.kind() == BoundKind.PRECEDING ? -1 : 1);
    }
    return unit == Unit.ROWS
        ? new WindowCall.RowOffset(distance)
        : new WindowCall.PeerGroupOffset(distance);
  }

  private Expression.Literal evaluateOffset(Expression offset) {
    Expression.Literal literal =
        new Expression.Literal(context.evaluateConstant(offset, "a frame offset"), offset.type());
    FrameOffsets.checkOffset(literal);
    return literal;
  }

  private static boolean isPositiveInfinity(Expression.Literal offset) {
    return (offset.type().kind() == TypeKind.DOUBLE || offset.type().kind() == TypeKind.REAL)
        && offset.value().equals(createInfinity(true).value());
  }

  private static Expression.Literal createInfinity(boolean isPositive) {
    double value = isPositive ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY;
    return new Expression.Literal(Value.of(Double.doubleToLongBits(value)), DataType.DOUBLE);
  }

  private WindowCall.Bound planValueBound(
      Dataflow source,
      OrderKey order,
      Expression.Literal offset,
      boolean isFollowing,
      boolean isStart) {
    Expression key = source.resolveColumns(order.expression());
    // A wider type keeps the bound of an extreme key from overflowing.
    Expression widened =
        switch (key.type().kind()) {
          case SMALLINT, INTEGER ->
              offset.type().isLong() && offset.value().getLong() > Long.MAX_VALUE / 2
                  ? context.resolver().resolveCast(key, DataType.NUMERIC)
                  : Expressions.createCast(key, DataType.BIGINT);
          case BIGINT -> context.resolver().resolveCast(key, DataType.NUMERIC);
          default -> key;
        };
    Expression bound =
        context.createCall(isFollowing == order.isDescending() ? "-" : "+", widened, offset);
    if (isPositiveInfinity(offset)) {
      // The sum of opposite infinities is NaN, but as a bound it admits every number.
      bound =
          Expressions.createIf(
              context.createCall("=", key, createInfinity(isFollowing == order.isDescending())),
              createInfinity(isStart == order.isDescending()),
              context.resolver().resolveCast(bound, DataType.DOUBLE));
    }
    List<Expression> operands = Expressions.getArguments(context.createCall("<", key, bound));
    // Months and days vary in length, and infinite floats give NaN.
    boolean isMonotonic =
        offset.type().kind() == TypeKind.INTERVAL
            ? Intervals.fromValue(offset.value()).hasFixedLength()
                && key.type().kind() != TypeKind.TIME
            : ValueOrder.of(key.type()) == ValueOrder.INTEGER;
    return new WindowCall.ValueBound(
        layout.addColumn(operands.getFirst()), layout.addColumn(operands.getLast()), isMonotonic);
  }
}
