package io.termflow.sql.analysis;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Project;
import io.termflow.sql.logical.LogicalPlan.Union;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Decides which expressions can raise an error on a row that the query would have discarded. */
public final class Failures {
  private static final Set<String> PARTIAL_FUNCTIONS =
      Set.of(
          Expressions.CHECK_SINGLE_ROW,
          Expressions.JSON_ELEMENTS,
          Expressions.JSON_MEMBERS,
          Expressions.ROUNDED_LN,
          Expressions.ROUNDED_PREFIX + "acos",
          Expressions.ROUNDED_PREFIX + "acosh",
          Expressions.ROUNDED_PREFIX + "atanh",
          Expressions.ROUNDED_PREFIX + "acosd",
          Expressions.ROUNDED_PREFIX + "asin",
          Expressions.ROUNDED_PREFIX + "asind",
          Expressions.ROUNDED_PREFIX + "log10",
          "acos",
          "acosd",
          "acosh",
          "asin",
          "asind",
          "atanh",
          "chr",
          "decode",
          "json_array_length",
          "jsonb_array_length",
          "ln",
          "log",
          "log10",
          "make_date",
          "make_time",
          "make_timestamp",
          "make_timestamptz",
          "sqrt",
          "to_date",
          "to_number",
          "to_timestamp",
          Expressions.REVISED_PREFIX + "to_timestamp",
          "width_bucket");

  private static final Set<String> OVERFLOWING_FUNCTIONS =
      Set.of("*", Expressions.CAST, Expressions.ROUNDED_EXP, Expressions.ROUNDED_POWER);
  private static final Set<TypeKind> BOUNDED_NUMBER_KINDS =
      Set.of(
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.NUMERIC,
          TypeKind.REAL,
          TypeKind.DOUBLE);

  private Failures() {}

  /**
   * Returns whether {@code conjunct} can be evaluated anywhere inside {@code plan}, with the
   * definitions of its columns inlined. A predicate on now() is what bounds the state of the plan,
   * so the overflow of a timestamp does not count for it.
   */
  public static boolean isSafeInside(Expression conjunct, LogicalPlan plan) {
    return !containsInside(
        conjunct,
        plan,
        Expressions.containsNow(conjunct) ? Failures::isPartialFunction : Expressions::canFail);
  }

  /**
   * Like {@link #isSafeInside}, but no call may fail depending on a row. The parts that read only
   * now() are computed apart from the rows, so they may.
   */
  public static boolean revealsNoRowInside(Expression conjunct, LogicalPlan plan) {
    return !containsInside(
        replaceConstants(conjunct, Expressions::containsNow), plan, Expressions::canFail);
  }

  /** Returns whether an error of {@code plan} can quote a value of a row. */
  public static boolean canQuoteRow(LogicalPlan plan) {
    return isPartialTableFunction(plan)
        || plan instanceof LogicalPlan.Window
        || (plan instanceof Aggregate aggregate
            && aggregate.functions().stream()
                .anyMatch(function -> function.name().startsWith("percentile_")))
        || Plans.getExpressions(plan).stream()
            .map(expression -> replaceConstants(expression, Expressions::canFail))
            .anyMatch(Expressions::canFail)
        || Plans.getInputs(plan).stream().anyMatch(Failures::canQuoteRow);
  }

  /** Puts a parameter in place of each largest part that reads no column and is selected. */
  private static Expression replaceConstants(
      Expression expression, Predicate<Expression> isSelected) {
    if (Columns.readsNone(expression)) {
      return isSelected.test(expression)
          ? new Expression.Parameter(0, expression.type())
          : expression;
    }
    return expression instanceof Call call
        ? new Call(
            call.name(),
            Lists.mapList(call.arguments(), argument -> replaceConstants(argument, isSelected)),
            call.type())
        : expression;
  }

  /**
   * Like {@link #hasPartialFunction}, with the definitions of the columns of {@code plan} inlined.
   */
  public static boolean hasPartialFunctionInside(Expression expression, LogicalPlan plan) {
    return containsInside(expression, plan, Failures::isPartialFunction);
  }

  /** Like {@link #canFailInRange}, with the definitions of the columns of {@code plan} inlined. */
  public static boolean canFailInside(Expression expression, LogicalPlan plan) {
    return containsInside(expression, plan, Failures::canFailInRange);
  }

  public static boolean hasPartialFunction(Expression expression) {
    return Expressions.containsNode(expression, Failures::isPartialFunction);
  }

  /** Returns whether ordinary values can make {@code node} itself fail. */
  public static boolean hasPartialFunction(LogicalPlan node) {
    return Plans.getExpressions(node).stream().anyMatch(Failures::hasPartialFunction)
        || isPartialTableFunction(node);
  }

  /** Returns whether an expression anywhere in {@code plan} can fail. */
  public static boolean canFail(LogicalPlan plan) {
    return Plans.getExpressions(plan).stream().anyMatch(Failures::canFailInRange)
        || Plans.getInputs(plan).stream().anyMatch(Failures::canFail);
  }

  /** Returns whether {@code predicate} has a conjunct from {@link #createIsFailing}. */
  public static boolean selectsFailingRows(Expression predicate) {
    return Expressions.splitConjuncts(predicate).stream()
        .anyMatch(
            conjunct ->
                Expressions.splitDisjuncts(conjunct).stream()
                    .allMatch(operand -> Expressions.isCall(operand, Expressions.IS_FAILING)));
  }

  /** Returns {@code expression}, but {@code fallback} for the rows on which it fails. */
  public static Expression replaceFailure(Expression expression, Expression fallback) {
    return Expressions.canFail(expression)
        ? Expressions.createIf(createIsFailing(List.of(expression)), fallback, expression)
        : expression;
  }

  public static boolean isPartialTableFunction(LogicalPlan node) {
    return node instanceof LogicalPlan.TableFunction function
        && (function.name().startsWith("jsonb_")
            || (function.name().equals("generate_series")
                && !Columns.readsNone(function.arguments().getLast())));
  }

  /** Returns a condition that is true for each row on which {@code expression} does not fail. */
  public static Expression createCheck(Expression expression) {
    return Expressions.createIsNotNull(Expressions.createIsNull(expression));
  }

  /** Returns a condition that is true for each row on which one of {@code expressions} fails. */
  public static Expression createIsFailing(List<Expression> expressions) {
    return Expressions.joinDisjuncts(
        Lists.mapList(
            expressions,
            expression ->
                Expressions.createCall(Expressions.IS_FAILING, DataType.BOOLEAN, expression)));
  }

  /**
   * Returns whether {@code expression} can fail, and only where an operator above {@code plan}
   * evaluates it. Reading its columns then raises no error inside {@code plan}.
   */
  public static boolean failsOnlyAbove(Expression expression, LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan _
          when Columns.countNodes(expression) > Columns.MAX_INLINED_NODE_COUNT
              || Expressions.containsNow(expression) ->
          false;
      case Project project ->
          failsOnlyAbove(
              Columns.createInliner(project.assignments()).apply(expression), project.input());
      case LogicalPlan.Filter filter -> failsOnlyAbove(expression, filter.input());
      case LogicalPlan.TopN fence when fence.isFence() -> failsOnlyAbove(expression, fence.input());
      default ->
          canFailInRange(expression)
              && !Expressions.containsNode(
                  expression,
                  node -> node instanceof Expression.Column && !isSafeInside(node, plan));
    };
  }

  /**
   * Returns {@code input} without the rows on which one of {@code expressions} fails. A failing row
   * is dropped by the operator that evaluates it, so a rewrite that copies {@code input} applies
   * this to each copy.
   */
  public static LogicalPlan dropFailingRows(
      LogicalPlan input, List<Expression> expressions, PlannerContext context) {
    List<Expression> checks =
        expressions.stream()
            .distinct()
            .filter(expression -> !isSafeInside(expression, input))
            .map(Failures::createCheck)
            .toList();
    if (checks.isEmpty()) {
      return input;
    }
    context.recordSkipDefect(
        PlanDefect.SKIPPED_ROW_COUNTED,
        checks.stream().anyMatch(check -> hasPartialFunctionInside(check, input)));
    // The fence keeps the checks above the joins of the input, which can discard a failing row.
    return Plans.addFilter(LogicalPlan.TopN.createFence(input), checks);
  }

  /**
   * Returns whether a rewrite may discard rows in favor of others on which {@code laterOperands}
   * are yet to be evaluated. It may not if those can fail, because the preferred rows can then be
   * skipped.
   */
  public static boolean allowsPruning(List<Expression> laterOperands, PlannerContext context) {
    if (laterOperands.stream().noneMatch(Failures::canFailInRange)) {
      return true;
    }
    context.recordSkipDefect(
        PlanDefect.SKIPPED_ROW_RANKED,
        laterOperands.stream().anyMatch(Failures::hasPartialFunction));
    return false;
  }

  private static boolean containsInside(
      Expression root, LogicalPlan plan, Predicate<Expression> isUnsafeCall) {
    BitSet unsafeIds = new BitSet();
    Predicate<Expression> isUnsafe =
        expression ->
            containsUnguarded(
                expression,
                node ->
                    node instanceof Expression.Column column
                        ? unsafeIds.get(column.index())
                        : isUnsafeCall.test(node));
    List<Assignment> definitions = new ArrayList<>();
    Plans.visitNodes(plan, node -> definitions.addAll(listDefinitions(node)));
    for (Assignment definition : definitions.reversed()) {
      if (isUnsafe.test(definition.expression())) {
        unsafeIds.set(definition.column().index());
      }
    }
    return isUnsafe.test(root);
  }

  /** Ignores the operands of {@link #createIsFailing}, which raise no error. */
  private static boolean containsUnguarded(Expression expression, Predicate<Expression> isUnsafe) {
    return !Expressions.isCall(expression, Expressions.IS_FAILING)
        && (isUnsafe.test(expression)
            || Expressions.getArguments(expression).stream()
                .anyMatch(argument -> containsUnguarded(argument, isUnsafe)));
  }

  /**
   * Returns whether a join input with the columns {@code ids} can compute it for unmatched rows.
   */
  public static boolean canEvaluateEarly(Expression expression, BitSet ids) {
    return Columns.readsOnly(expression, ids)
        && !Expressions.canFail(expression)
        && !Expressions.containsNow(expression);
  }

  /** Returns whether {@code expression} can fail other than by a numeric of over 1,000 digits. */
  public static boolean canFailInRange(Expression expression) {
    return expression instanceof Call call
            && call.type().equals(DataType.NUMERIC)
            && isTotalOnNumerics(call)
        ? call.arguments().stream().anyMatch(Failures::canFailInRange)
        : Expressions.canFail(expression);
  }

  private static boolean isTotalOnNumerics(Call call) {
    return switch (call.name()) {
      case "+", "-", "*", Expressions.VARIANCE_OF_SUMS, Expressions.SQRT_AT_SCALE -> true;
      case "/" -> excludesZero(call.arguments().getLast());
      default -> false;
    };
  }

  private static boolean excludesZero(Expression divisor) {
    List<Expression> operands = Expressions.getArguments(divisor);
    return Expressions.isCall(divisor, Expressions.CAST)
        ? operands.getFirst().type().equals(DataType.BIGINT) && excludesZero(operands.getFirst())
        : Expressions.isCall(divisor, Expressions.NULLIF)
            && operands.getLast() instanceof Expression.Literal(Value.LongValue(long value), _)
            && value == 0;
  }

  private static List<Assignment> listDefinitions(LogicalPlan plan) {
    return switch (plan) {
      case Project project -> project.assignments();
      case Aggregate aggregate -> aggregate.keys();
      case Union union ->
          union.inputColumns().stream()
              .flatMap(
                  columns ->
                      IntStream.range(0, columns.size())
                          .mapToObj(
                              index ->
                                  new Assignment(union.columns().get(index), columns.get(index))))
              .toList();
      default -> List.of();
    };
  }

  /**
   * Returns whether {@code expression} is a call that large numbers in the columns {@code ids}
   * overflow.
   */
  public static boolean canOverflowOn(Expression expression, BitSet ids) {
    return expression instanceof Call call
        && OVERFLOWING_FUNCTIONS.contains(call.name())
        && BOUNDED_NUMBER_KINDS.contains(call.type().kind())
        && !call.type().equals(DataType.NUMERIC)
        && !Expressions.containsNow(call)
        && Columns.readsAny(call, ids)
        && Expressions.canFail(call);
  }

  /**
   * Returns whether ordinary values can make a call fail. Overflow does not count: guarding a call
   * costs a stored copy of its input, which nearly all arithmetic would then pay.
   */
  public static boolean isPartialFunction(Expression expression) {
    if (!(expression instanceof Expression.Call call) || !Expressions.canFail(call)) {
      return false;
    }
    Expression operand = call.arguments().getLast();
    return switch (call.name()) {
      case "/", "%", "div", "mod" ->
          !(operand instanceof Expression.Literal)
              && !Expressions.containsNode(
                  operand, node -> Expressions.isCall(node, Expressions.NULLIF));
      case Expressions.CAST, Expressions.STRICT_CAST ->
          (!operand.type().isLong() && operand.type().kind() != TypeKind.NUMERIC)
              || call.type().kind() == TypeKind.SMALLINT;
      case "substr",
          "substring",
          "split_part",
          "power",
          "^",
          Expressions.ROUNDED_POWER,
          "timezone" ->
          !Columns.readsNone(
              call.name().equals("timezone") ? call.arguments().getFirst() : operand);
      default -> PARTIAL_FUNCTIONS.contains(call.name().replace(Expressions.STRICT_PREFIX, ""));
    };
  }
}
