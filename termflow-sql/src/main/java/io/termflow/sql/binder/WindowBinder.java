package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.sql.analysis.FrameOffsets;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.WindowNode;
import io.termflow.sql.ast.WindowNode.BoundKind;
import io.termflow.sql.logical.AggregateSignatures;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.logical.WindowFunction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds the window functions of one SELECT. */
final class WindowBinder {
  /** The functions that share one partitioning and order. */
  private record WindowStep(
      List<Expression> partition,
      List<OrderKey> order,
      List<WindowFunction> functions,
      Grouping grouping)
      implements Clause.Step {
    @Override
    public LogicalPlan attachTo(LogicalPlan input, UnaryOperator<Expression> rewrite) {
      Function<Expression, Expression> rewriteKey = rewrite.compose(grouping::resolveSortKey);
      return new LogicalPlan.Window(
          input,
          partition.stream().map(rewriteKey).toList(),
          order.stream()
              .map(key -> key.withExpression(rewriteKey.apply(key.expression())))
              .toList(),
          functions.stream()
              .map(
                  function ->
                      new WindowFunction(
                          function.column(),
                          function.name(),
                          function.arguments().stream().map(rewrite).toList(),
                          function.filter() == null ? null : rewrite.apply(function.filter()),
                          function.frame()))
              .toList());
    }
  }

  private record WindowCall(
      String name,
      List<Expression> arguments,
      @Nullable Expression filter,
      List<Expression> partition,
      List<OrderKey> order,
      WindowFunction.Frame frame) {}

  private final ExpressionBinder binder;
  private final BindContext context;
  private final Grouping grouping;
  private final Map<String, WindowNode> namedWindows = new HashMap<>();
  private final Map<WindowCall, Column> calls = new HashMap<>();
  private boolean isInCall;

  WindowBinder(
      ExpressionBinder binder, List<QueryNode.NamedWindow> definitions, Grouping grouping) {
    this.binder = binder;
    this.grouping = grouping;
    this.context = binder.getContext();
    for (QueryNode.NamedWindow definition : definitions) {
      if (namedWindows.put(definition.name(), resolveWindow(definition.window())) != null) {
        throw createWindowError("window " + quoteName(definition.name()) + " is already defined");
      }
    }
  }

  Column bindWindowCall(ExpressionNode.FunctionCall call, WindowNode over) {
    String name = call.name().getName();
    ExpressionNode.CallModifiers modifiers = call.modifiers();
    if (isInCall) {
      throw createWindowError("window function calls cannot be nested");
    }
    if (modifiers.isDistinct() || !modifiers.order().isEmpty()) {
      throw TermflowException.createUnsupported(
          (modifiers.isDistinct() ? "DISTINCT" : "ORDER BY")
              + " in a call of window function "
              + name);
    }
    if (modifiers.filter() != null && !AggregateSignatures.isAggregate(name)) {
      throw TermflowException.createUnsupported(
          "FILTER with non-aggregate window function " + name);
    }
    WindowNode window = resolveWindow(over);
    isInCall = true;
    List<Expression> arguments =
        castStoredShiftArguments(
            name,
            context.getCatalogTypes().convertArguments(name, binder.bindAll(call.arguments())));
    AggregateSignatures.Signature signature =
        AggregateSignatures.resolveWindowFunction(
            name, arguments.stream().map(Expression::type).toList());
    if (arguments.size() == 3
        && arguments.getFirst().type().precision() >= 0
        && BindContext.isUntyped(arguments.getLast())
        && FunctionDefects.changesDefault(
            arguments.getLast(), arguments.getFirst().type(), context.getZone())) {
      context.getAvoidedDefects().add(PlanDefect.NARROWED_DEFAULT);
    }
    List<OrderKey> order = binder.bindOrder(window.order());
    WindowCall bound =
        new WindowCall(
            name,
            CallBinder.coerceArguments(context, arguments, signature),
            modifiers.filter() == null ? null : binder.bindCondition(modifiers.filter(), "FILTER"),
            window.partition().stream().map(binder::bindKey).toList(),
            order,
            bindFrame(window.frame(), order));
    isInCall = false;
    return calls.computeIfAbsent(
        bound,
        _ -> {
          Column column = context.createColumn(signature.resultType());
          getStep(bound.partition(), order)
              .functions()
              .add(
                  new WindowFunction(
                      column, name, bound.arguments(), bound.filter(), bound.frame()));
          return context.getCatalogTypes().inheritFromCall(column, name, arguments);
        });
  }

  /** In a stored view, gives lag and lead the argument types that release 6d0b823e resolved. */
  private List<Expression> castStoredShiftArguments(String name, List<Expression> arguments) {
    StoredNames stored = context.getStoredNames();
    if (stored == null || arguments.size() != 3 || !(name.equals("lag") || name.equals("lead"))) {
      return arguments;
    }
    Expression value = arguments.getFirst();
    Expression fallback = arguments.getLast();
    TypeKind fallbackKind = fallback.type().kind();
    if (value.type().kind() == TypeKind.INTERVAL && fallbackKind == TypeKind.TIME) {
      fallback = context.resolveCast(fallback, DataType.INTERVAL);
    } else if (stored.hasTextShifts()
        && BindContext.isUntyped(value)
        && (fallbackKind == TypeKind.VARCHAR || fallbackKind == TypeKind.CHAR)) {
      value = context.resolveCast(value, DataType.TEXT);
    }
    return List.of(value, arguments.get(1), fallback);
  }

  boolean isInCall() {
    return isInCall;
  }

  /** Functions with the same partitioning and order share a step, so they order ties alike. */
  private WindowStep getStep(List<Expression> partition, List<OrderKey> order) {
    for (Clause.Step step : binder.getClause().getSteps()) {
      if (step instanceof WindowStep window
          && window.partition().equals(partition)
          && window.order().equals(order)) {
        return window;
      }
    }
    WindowStep step = new WindowStep(partition, order, new ArrayList<>(), grouping);
    binder.getClause().addWindowStep(step);
    return step;
  }

  private WindowNode resolveWindow(WindowNode window) {
    if (window.baseName() == null) {
      return window;
    }
    WindowNode base = namedWindows.get(window.baseName());
    String name = quoteName(window.baseName());
    if (base == null) {
      throw createError(SqlState.UNDEFINED_OBJECT, "window " + name + " does not exist");
    }
    if (window.isReference()) {
      return base;
    }
    if (!window.partition().isEmpty() || (!window.order().isEmpty() && !base.order().isEmpty())) {
      throw createWindowError(
          "cannot override "
              + (window.partition().isEmpty() ? "ORDER" : "PARTITION")
              + " BY clause of window "
              + name);
    }
    if (base.frame() != null) {
      throw createWindowError("cannot copy window " + name + " because it has a frame clause");
    }
    return new WindowNode(
        null,
        false,
        base.partition(),
        window.order().isEmpty() ? base.order() : window.order(),
        window.frame());
  }

  private WindowFunction.Frame bindFrame(WindowNode.@Nullable Frame frame, List<OrderKey> order) {
    if (frame == null) {
      return WindowFunction.Frame.DEFAULT;
    }
    BoundKind start = frame.start().kind();
    BoundKind end = frame.end().kind();
    if (start == BoundKind.UNBOUNDED_FOLLOWING
        || end == BoundKind.UNBOUNDED_PRECEDING
        || start.compareTo(end) > 0) {
      throw createWindowError(
          "frame cannot start at "
              + start.name().replace('_', ' ')
              + " and end at "
              + end.name().replace('_', ' '));
    }
    if (frame.unit() == WindowNode.Unit.GROUPS && order.isEmpty()) {
      throw createWindowError("GROUPS mode requires an ORDER BY clause");
    }
    return new WindowFunction.Frame(
        frame.unit(),
        bindBound(frame.start(), frame.unit(), order),
        bindBound(frame.end(), frame.unit(), order),
        frame.exclusion());
  }

  private WindowFunction.Bound bindBound(
      WindowNode.Bound bound, WindowNode.Unit unit, List<OrderKey> order) {
    BoundKind kind = bound.kind();
    if (bound.offset() == null) {
      return new WindowFunction.Bound(kind, null);
    }
    Expression offset = SelectBinder.bindRowCount(bound.offset(), binder.getClause(), unit.name());
    if (unit != WindowNode.Unit.RANGE) {
      return createBound(kind, context.coerceArgument(offset, DataType.BIGINT, unit.name()));
    }
    if (order.size() != 1) {
      throw createWindowError(
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    TypeKind keyKind = order.getFirst().expression().type().kind();
    DataType type =
        switch (keyKind) {
          case SMALLINT, INTEGER, BIGINT -> DataType.BIGINT;
          case REAL, DOUBLE -> DataType.DOUBLE;
          case NUMERIC -> DataType.NUMERIC;
          case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> DataType.INTERVAL;
          default -> null;
        };
    if (type == null || !FunctionResolver.canCast(offset.type(), type, CastContext.IMPLICIT)) {
      throw TermflowException.createUnsupported(
          "RANGE with column type "
              + keyKind.getSqlName()
              + " and offset type "
              + offset.type().kind().getSqlName());
    }
    return createBound(kind, context.resolveCast(offset, type));
  }

  /** The planner checks only the offsets of the functions that read their frame. */
  private WindowFunction.Bound createBound(BoundKind kind, Expression offset) {
    if (context.hasStrictInput()
        && Expressions.foldConstants(offset, context.getZone())
            instanceof Expression.Literal literal) {
      FrameOffsets.checkOffset(literal);
    }
    return new WindowFunction.Bound(kind, offset);
  }

  private static TermflowException createWindowError(String message) {
    return createError(SqlState.WINDOWING_ERROR, message);
  }
}
