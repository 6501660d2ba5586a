package io.termflow.sql.analysis;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.value.ValueOrder;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.ColumnAllocator;
import io.termflow.sql.logical.LogicalPlan;
import java.time.ZoneId;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the rewrites of one query share.
 *
 * @param avoidedDefects receives each defect whose correction this query needs
 * @param appliedRules receives the class of each optional rewrite that changes the plan
 * @param disabledRules the optional rewrites that are turned off
 * @param unusedIds the columns of the bound plan on which its result does not depend
 */
public record PlannerContext(
    ColumnAllocator allocator,
    ZoneId zone,
    FunctionResolver resolver,
    Set<PlanDefect> avoidedDefects,
    Set<Class<?>> appliedRules,
    Set<Class<?>> disabledRules,
    BitSet unusedIds,
    PartialSums partialSums) {
  public static PlannerContext create(LogicalPlan root, String timeZone) {
    ZoneId zone = ZoneId.of(timeZone);
    return new PlannerContext(
        Plans.createAllocator(root),
        zone,
        new FunctionResolver(zone),
        EnumSet.noneOf(PlanDefect.class),
        new HashSet<>(),
        new HashSet<>(),
        Plans.collectUnusedIds(root),
        new PartialSums());
  }

  /**
   * Records {@code defect}, which needs a skipped row; without a partial function only an overflow
   * skips one.
   */
  void recordSkipDefect(PlanDefect defect, boolean hasPartialFunction) {
    avoidedDefects.add(hasPartialFunction ? defect : PlanDefect.SKIPPED_OVERFLOW);
  }

  public boolean isEnabled(Class<?> rule) {
    return !disabledRules.contains(rule);
  }

  /** Returns true for a column that the planner created. */
  public boolean isUsed(Column column) {
    return !unusedIds.get(column.index());
  }

  public Column createColumn(DataType type) {
    return allocator.createColumn(type);
  }

  public Assignment createAssignment(Expression expression) {
    return new Assignment(createColumn(expression.type()), expression);
  }

  public Expression createCall(String name, Expression... arguments) {
    return resolver.resolveCall(name, arguments);
  }

  public Expression foldConstants(Expression expression) {
    return Expressions.foldConstants(expression, zone);
  }

  /** Evaluates the argument of {@code clause}, which must be the same for all rows and times. */
  public Value evaluateConstant(Expression expression, String clause) {
    if (!Columns.readsNone(expression) || Expressions.containsNow(expression)) {
      throw TermflowException.createUnsupported(clause + " that depends on a column or on now()");
    }
    return ExpressionCompiler.evaluateConstant(expression, zone, 0);
  }

  /**
   * Returns, for each of {@code values} whose type has several representations of one value, an
   * expression that distinguishes them: '1 month' from '30 days', 1.0 from 1.00, or 0 from -0.
   */
  public List<Expression> listRepresentations(List<? extends Expression> values) {
    return values.stream()
        .filter(value -> !ValueOrder.isCanonical(value.type()))
        .map(
            value ->
                value.type().kind() == TypeKind.CHAR
                    ? createCall("octet_length", value)
                    : resolver.resolveCast(value, DataType.TEXT))
        .toList();
  }

  /** Returns keys that are equal in two rows only if {@code values} are identical. */
  public List<Expression> addRepresentations(List<? extends Expression> values) {
    return Lists.concatenate(values, listRepresentations(values));
  }
}
