package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.createSyntaxError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.protocol.model.InputBinding;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The context of the expressions of one clause: the names that they can use, and the plan nodes
 * that compute their subqueries, window functions and set-returning function.
 */
final class Clause {
  /**
   * A plan node that adds columns to each row. It applies {@code rewrite} to its expressions over
   * {@code input}.
   */
  interface Step {
    LogicalPlan attachTo(LogicalPlan input, UnaryOperator<Expression> rewrite);
  }

  /** The result of a subquery, and the name of its first column. */
  record Subquery(Expression value, String name) {}

  private final Environment environment;
  private final Scope scope;
  private final String name;
  private final List<Step> steps = new ArrayList<>();
  private final Map<ExpressionNode, Subquery> subqueries = new HashMap<>();

  /** The subqueries whose steps follow a window step, so that no window function can read them. */
  private final Set<ExpressionNode> lateSubqueries = new HashSet<>();

  /**
   * The subqueries that are evaluated before grouping, so that expressions on them match group
   * keys.
   */
  private final Set<ExpressionNode> inputSubqueries = new HashSet<>();

  /** By the result of an input subquery, how to bind it again for a use outside a group key. */
  private final Map<Expression, Supplier<Subquery>> rebinders = new HashMap<>();

  private final Map<Expression, Expression> reboundValues = new HashMap<>();
  private boolean isRebinding;
  private int firstWindowIndex = -1;
  private final BitSet correlatedColumns = new BitSet();
  private @Nullable Grouping grouping;
  private @Nullable WindowBinder windows;
  private @Nullable Step setFunction;
  private boolean isSetFunctionAllowed;
  private boolean areSubqueriesAllowed = true;
  private boolean isReferenced;
  private int setFunctionColumn = -1;

  /** {@code name}, such as WHERE, is for error messages. */
  Clause(Environment environment, Scope scope, String name) {
    this.environment = environment;
    this.scope = scope;
    this.name = name;
  }

  /** Creates a clause that is evaluated outside a plan, and so cannot have subqueries. */
  static Clause createWithoutSubqueries(Environment environment, Scope scope, String name) {
    Clause clause = new Clause(environment, scope, name);
    clause.areSubqueriesAllowed = false;
    return clause;
  }

  /**
   * Makes this a clause that is evaluated after {@code blockGrouping}, if the query is aggregated.
   */
  void allowAggregates(Grouping blockGrouping) {
    grouping = blockGrouping;
    subqueries.putAll(blockGrouping.getInputClause().subqueries);
    inputSubqueries.addAll(subqueries.keySet());
  }

  void allowSelectListFunctions(WindowBinder windowBinder) {
    windows = windowBinder;
    isSetFunctionAllowed = true;
  }

  Environment getEnvironment() {
    return environment;
  }

  Scope getScope() {
    return scope;
  }

  Grouping getGrouping(String construct) {
    if (grouping == null) {
      throw createError(SqlState.GROUPING_ERROR, construct + " are not allowed in " + name);
    }
    return grouping;
  }

  /**
   * Returns a copy of the names of this clause and its outer ones, in which binding has no effect
   * on them.
   */
  Clause createProbe() {
    Clause outer = environment.outer();
    Clause probe =
        new Clause(
            outer == null ? environment : environment.withOuter(outer.createProbe()), scope, name);
    probe.grouping = new Grouping(probe.environment, scope);
    return probe;
  }

  WindowBinder getWindows() {
    if (windows == null) {
      throw createError(SqlState.WINDOWING_ERROR, "window functions are not allowed in " + name);
    }
    return windows;
  }

  /** Returns whether a column of this clause's scope has been named, also by a subquery. */
  boolean isReferenced() {
    return isReferenced;
  }

  /** Returns the ids of the columns of this clause's scope that its subqueries name. */
  BitSet getCorrelatedColumns() {
    return correlatedColumns;
  }

  Expression resolveColumn(QualifiedName column) {
    if (column.parts().size() > 4) {
      throw createSyntaxError("improper qualified name (too many dotted names): " + column);
    }
    for (Clause clause = this; clause != null; clause = clause.environment.outer()) {
      Expression value =
          clause.scope.findColumn(environment.context().removeIgnoredSchema(column, 2));
      if (value != null) {
        environment.context().recordColumn(value);
        return useValue(clause, value);
      }
    }
    if (column.getQualifier() != null) {
      throw createMissingRelation(column.getQualifier());
    }
    if (scope.findRelation(column) != null) {
      throw TermflowException.createUnsupported("whole-row reference " + quoteName(column));
    }
    throw createError(SqlState.UNDEFINED_COLUMN, "column " + quoteName(column) + " does not exist");
  }

  /** Returns the fields of {@code relation.*}, or of {@code *} if {@code relation} is null. */
  List<Scope.Field> expandStar(@Nullable QualifiedName relation) {
    if (relation == null) {
      return selectStarFields(scope.fields());
    }
    for (Clause clause = this; clause != null; clause = clause.environment.outer()) {
      Scope.NamedRelation found =
          clause.scope.findRelation(environment.context().removeIgnoredSchema(relation, 1));
      if (found != null) {
        Clause owner = clause;
        return selectStarFields(found.fields()).stream()
            .map(field -> new Scope.Field(field.name(), useValue(owner, field.value())))
            .toList();
      }
    }
    throw createMissingRelation(relation.getName());
  }

  private List<Scope.Field> selectStarFields(List<Scope.Field> fields) {
    List<Scope.Field> selected =
        fields.stream().filter(field -> !InputBinding.isRemoved(field.name())).toList();
    selected.forEach(field -> environment.context().recordColumn(field.value()));
    return selected;
  }

  /** Returns the environment of a subquery of this clause. */
  Environment enterSubquery() {
    if (!areSubqueriesAllowed) {
      throw TermflowException.createUnsupported("a subquery in " + name);
    }
    return environment.withOuter(this);
  }

  /** Returns the result of binding {@code node}; equal nodes of a clause share one result. */
  Subquery getSubquery(ExpressionNode node, Supplier<Subquery> binder) {
    Subquery subquery = subqueries.get(node);
    if (subquery == null || (isInWindowCall() && lateSubqueries.remove(node))) {
      subquery = binder.get();
      subqueries.put(node, subquery);
      if (firstWindowIndex >= 0 && !isInWindowCall()) {
        lateSubqueries.add(node);
      }
    } else if (inputSubqueries.contains(node)) {
      rebinders.putIfAbsent(subquery.value(), binder);
    }
    return subquery;
  }

  /** Makes the input subqueries that {@code grouped} still reads subqueries of this clause. */
  Expression rebindSubqueries(Expression grouped) {
    return rebinders.isEmpty()
        ? grouped
        : Expressions.substituteColumns(grouped, this::rebindSubquery);
  }

  private Expression rebindSubquery(Column column) {
    Supplier<Subquery> binder = rebinders.get(column);
    if (binder == null) {
      return column;
    }
    isRebinding = true;
    Expression value = reboundValues.computeIfAbsent(column, _ -> binder.get().value());
    isRebinding = false;
    return value;
  }

  /** Applies {@code rewrite} to the expressions of all steps, including those that it adds. */
  void visitSteps(UnaryOperator<Expression> rewrite) {
    int stepCount;
    do {
      stepCount = steps.size();
      attachSteps(LogicalPlan.SINGLE_ROW, rewrite);
    } while (stepCount < steps.size());
  }

  boolean hasSetFunction() {
    return setFunction != null;
  }

  boolean readsSetFunction(Expression expression) {
    return setFunctionColumn >= 0 && Expressions.collectColumns(expression).get(setFunctionColumn);
  }

  String getSubqueryName(ExpressionNode node) {
    Subquery subquery = subqueries.get(node);
    return subquery == null ? ColumnNames.ANONYMOUS : subquery.name();
  }

  /** Returns the steps in the order of evaluation. */
  List<Step> getSteps() {
    return steps;
  }

  /** A subquery inside a window function precedes all window steps. */
  void addStep(Step step) {
    environment.context().getComplexity().countJoin();
    steps.add(
        isRebinding
            ? 0
            : firstWindowIndex >= 0 && isInWindowCall() ? firstWindowIndex++ : steps.size(),
        step);
  }

  void addWindowStep(Step step) {
    firstWindowIndex = firstWindowIndex < 0 ? steps.size() : firstWindowIndex;
    addStep(step);
  }

  private boolean isInWindowCall() {
    return windows != null && windows.isInCall();
  }

  /** Adds the set-returning function, which is evaluated after all steps. */
  void addSetFunction(String functionName, List<Expression> arguments, Column column) {
    if (!isSetFunctionAllowed) {
      throw TermflowException.createUnsupported(
          "set-returning function " + functionName + " in " + name);
    }
    if (setFunction != null) {
      throw TermflowException.createUnsupported(
          "more than one set-returning function in a select list");
    }
    setFunction =
        (input, rewrite) ->
            new LogicalPlan.TableFunction(
                input, functionName, arguments.stream().map(rewrite).toList(), column, null);
    setFunctionColumn = column.index();
  }

  LogicalPlan attachSteps(LogicalPlan input) {
    return attachSteps(input, expression -> expression);
  }

  LogicalPlan attachSteps(LogicalPlan input, UnaryOperator<Expression> rewrite) {
    return attachSteps(input, rewrite, UnaryOperator.identity());
  }

  /** {@code selectRows} is applied after all steps, and before the set-returning function. */
  LogicalPlan attachSteps(
      LogicalPlan input, UnaryOperator<Expression> rewrite, UnaryOperator<LogicalPlan> selectRows) {
    LogicalPlan plan = input;
    for (Step step : List.copyOf(steps)) {
      plan =
          step.attachTo(
              plan,
              expression -> {
                if (readsSetFunction(expression)) {
                  throw TermflowException.createUnsupported(
                      "a set-returning function in a window function or subquery comparison");
                }
                return rewrite.apply(expression);
              });
    }
    plan = selectRows.apply(plan);
    return setFunction == null ? plan : setFunction.attachTo(plan, rewrite);
  }

  private Expression useValue(Clause owner, Expression value) {
    owner.isReferenced = true;
    if (owner.equals(this)) {
      return value;
    }
    owner.correlatedColumns.or(Expressions.collectColumns(value));
    return owner.grouping == null ? value : owner.grouping.rewriteCorrelated(value);
  }

  private static TermflowException createMissingRelation(String relationName) {
    return createError(
        SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for table " + quoteName(relationName));
  }
}
