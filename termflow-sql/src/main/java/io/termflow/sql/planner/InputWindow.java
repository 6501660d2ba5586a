package io.termflow.sql.planner;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.analysis.TemporalBounds;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.normalizer.OrderInheritance;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One scan of a query, and when the query stops using each of its rows.
 *
 * @param expiries functions of one time column of the relation that never decrease; a row is unused
 *     from the earliest of them
 */
public record InputWindow(long relationId, List<Expression> expiries, ZoneId zone) {
  /** Returns an element for each scan of {@code query}. */
  public static List<InputWindow> listWindows(LogicalPlan query, String timeZone) {
    LogicalPlan root = OrderInheritance.rewritePlan(query);
    PlannerContext context = PlannerContext.create(root, timeZone);
    List<InputWindow> windows = new ArrayList<>();
    collectWindows(
        Planner.optimizePlan(root, context, /* isOneOff= */ false), List.of(), context, windows);
    return windows;
  }

  /** {@code conjuncts} are those of the filters directly above {@code node}. */
  private static void collectWindows(
      LogicalPlan node,
      List<Expression> conjuncts,
      PlannerContext context,
      List<InputWindow> windows) {
    if (node instanceof LogicalPlan.Scan scan) {
      List<Expression> expiries = new ArrayList<>();
      for (Expression conjunct : conjuncts) {
        if (TemporalBounds.solvePredicate(context.foldConstants(conjunct), context)
                instanceof TemporalBounds bounds
            && bounds.expiry() instanceof Expression expiry
            && TemporalBounds.risesWithColumn(expiry)) {
          expiries.add(
              Expressions.substituteColumns(
                  expiry,
                  column -> new Expression.Column(scan.columns().indexOf(column), column.type())));
        }
      }
      windows.add(new InputWindow(scan.relationId(), expiries, context.zone()));
      return;
    }
    List<Expression> inherited = new ArrayList<>();
    if (node instanceof LogicalPlan.Filter filter) {
      inherited.addAll(conjuncts);
      inherited.addAll(Expressions.splitConjuncts(filter.predicate()));
    }
    Plans.getInputs(node).forEach(input -> collectWindows(input, inherited, context, windows));
  }

  /**
   * Returns an expiry by which a row dated {@code nowMicros} is used, and one dated {@code
   * removedMicros} is not; or null. A column that is compared with now() itself holds deadlines,
   * which say nothing about the age of a row.
   */
  public @Nullable Expression findExpiryBetween(long removedMicros, long nowMicros) {
    return expiries.stream()
        .filter(
            expiry ->
                computeExpiry(expiry, removedMicros) <= nowMicros
                    && computeExpiry(expiry, nowMicros) > nowMicros + 1)
        .findFirst()
        .orElse(null);
  }

  private long computeExpiry(Expression expiry, long timeMicros) {
    Expression time = new Expression.Literal(Value.of(timeMicros), DataType.TIMESTAMPTZ);
    Expression result =
        Expressions.foldConstants(
            Expressions.substituteColumns(
                expiry, column -> Expressions.createCast(time, column.type())),
            zone);
    return result instanceof Expression.Literal(Value.LongValue(long micros), DataType type)
            && type.kind() == TypeKind.TIMESTAMPTZ
        ? micros
        : Long.MAX_VALUE;
  }
}
