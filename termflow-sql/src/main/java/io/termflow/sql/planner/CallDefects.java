package io.termflow.sql.planner;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.Intervals;
import io.termflow.dataflow.value.TimeZones;
import io.termflow.dataflow.value.ZoneHistory;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.logical.LogicalPlan;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Finds the defects of stored plans that only resolved calls, including implicit casts, reveal. */
final class CallDefects {
  /** A square was always rounded correctly. */
  private static final Expression TWO =
      new Literal(Value.of(Double.doubleToLongBits(2)), DataType.DOUBLE);

  private static final Set<String> ZONE_INDEPENDENT_FUNCTIONS =
      Set.of(
          Expressions.CASE,
          Expressions.COALESCE,
          Expressions.GREATEST,
          Expressions.LEAST,
          Expressions.IN,
          Expressions.IS_NULL,
          Expressions.IS_NOT_DISTINCT,
          Expressions.MICROSECONDS_BETWEEN,
          "date_bin",
          "isfinite",
          "timezone");

  private CallDefects() {}

  static void recordDefects(LogicalPlan root, PlannerContext context) {
    Plans.visitNodes(
        root,
        node ->
            Plans.getExpressions(node)
                .forEach(
                    expression ->
                        Expressions.visitNodes(
                            expression,
                            part -> {
                              if (part instanceof Call call) {
                                recordDefects(call, context);
                              }
                            })));
  }

  private static void recordDefects(Call call, PlannerContext context) {
    String name = call.name();
    Set<PlanDefect> defects = context.avoidedDefects();
    if (name.matches(Expressions.ROUNDED_PREFIX + "(cbrt|\\w+h)")) {
      defects.add(PlanDefect.HYPERBOLIC_LAST_BIT);
    } else if (name.startsWith(Expressions.ROUNDED_PREFIX)
        && !(name.equals(Expressions.ROUNDED_POWER)
            && context.foldConstants(call.arguments().getLast()).equals(TWO))) {
      defects.add(PlanDefect.LAST_BIT);
    } else if (name.equals("format_type")) {
      defects.add(PlanDefect.TYPE_MODIFIER);
    }
    if (context.zone() instanceof ZoneOffset offset
        && offset.getTotalSeconds() != 0
        && readsFixedOffset(call)) {
      defects.add(PlanDefect.OPPOSITE_OFFSET);
    }
    if (readsChangedZone(call, context)) {
      defects.add(PlanDefect.ZONE_HISTORY);
    }
  }

  private static boolean readsFixedOffset(Call call) {
    List<Expression> arguments = call.arguments();
    boolean isIndependent =
        switch (call.name()) {
          case "+", "-" ->
              arguments.stream()
                  .allMatch(
                      argument ->
                          argument.type().kind() != TypeKind.INTERVAL
                              || (argument instanceof Literal(Value.BytesValue interval, _)
                                  && Intervals.fromValue(interval).months() == 0));
          case Expressions.CAST -> arguments.getFirst().type().kind() == call.type().kind();
          case "date_trunc" -> arguments.size() == 3;
          case "to_timestamp" -> arguments.size() == 1;
          default ->
              Expressions.isComparison(call.name())
                  || ZONE_INDEPENDENT_FUNCTIONS.contains(call.name());
        };
    return !isIndependent && hasInstant(call);
  }

  private static boolean hasInstant(Call call) {
    return Stream.concat(Stream.of(call), call.arguments().stream())
        .anyMatch(value -> value.type().getElementType().kind() == TypeKind.TIMESTAMPTZ);
  }

  private static boolean readsChangedZone(Call call, PlannerContext context) {
    List<Expression> arguments = call.arguments();
    boolean isZoneFirst = call.name().equals("timezone");
    if (isZoneFirst
        || (call.name().equals("date_trunc") && arguments.size() == 3)
        || (call.name().endsWith("make_timestamptz") && arguments.size() == 7)) {
      Expression name =
          context.foldConstants(isZoneFirst ? arguments.getFirst() : arguments.getLast());
      return name.type().kind() != TypeKind.INTERVAL
          && (!(name instanceof Literal(Value.BytesValue text, _))
              || (TimeZones.findZone(text.getString()) instanceof ZoneId zone
                  && ZoneHistory.differsFromRuntime(zone)));
    }
    return !Expressions.isComparison(call.name())
        && !(Columns.readsNone(call) && Expressions.containsNow(call))
        && hasInstant(call)
        && ZoneHistory.differsFromRuntime(context.zone());
  }
}
