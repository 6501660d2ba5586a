package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.createSyntaxError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.binder.GroupingSetKeys.Item;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.AggregateSignatures;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The group keys and aggregates of one SELECT, and the mapping of later expressions onto them. */
final class Grouping {
  private static final int MAX_GROUPING_ARGUMENT_COUNT = 31;

  /** An aggregate call; equal calls share one result column. */
  record Call(
      String name,
      List<Expression> arguments,
      boolean isDistinct,
      @Nullable Expression filter,
      List<OrderKey> order,
      DataType type) {
    AggregateFunction createFunction(Column column) {
      return new AggregateFunction(column, name, arguments, isDistinct, filter, order);
    }
  }

  private final BindContext context;
  private final Scope scope;
  private final Clause inputClause;
  private final Map<Expression, Column> keys = new LinkedHashMap<>();
  private final List<Set<Expression>> sets = new ArrayList<>();
  private final Map<Call, Column> aggregates = new LinkedHashMap<>();
  private final Map<List<Expression>, Column> groupingCalls = new LinkedHashMap<>();
  private final List<Expression> correlatedValues = new ArrayList<>();
  private final BitSet inputColumns = new BitSet();
  private final Set<Expression> constantKeys = new HashSet<>();
  private final Set<Expression> dependentKeys = new LinkedHashSet<>();
  private List<Item> items = List.of();
  private List<List<Item>> itemSets = List.of();
  private boolean hasDistinctSets;

  /** Null with fewer than two sets, and until the select list is bound. */
  private @Nullable GroupingSetKeys setKeys;

  private boolean isExplicit;

  Grouping(Environment environment, Scope scope) {
    this.context = environment.context();
    this.scope = scope;
    this.inputClause = new Clause(environment, scope, "GROUP BY or the argument of an aggregate");
  }

  /**
   * Returns the clause of the group keys and aggregate arguments, which is evaluated before
   * grouping.
   */
  Clause getInputClause() {
    return inputClause;
  }

  ExpressionBinder createInputBinder() {
    return new ExpressionBinder(inputClause);
  }

  /** Sets the grouping sets; HAVING without GROUP BY has one that is empty. */
  void defineSets(List<Item> allItems, List<List<Item>> keySets, boolean isDistinct) {
    BindContext.checkComparable(Lists.mapList(allItems, Item::value));
    isExplicit = true;
    items = allItems;
    itemSets = keySets;
    hasDistinctSets = isDistinct;
    items.stream().filter(Item::isConstant).forEach(item -> constantKeys.add(item.value()));
    createSets(Item::value);
  }

  private void createSets(Function<Item, Expression> getKey) {
    sets.clear();
    for (List<Item> itemSet : itemSets) {
      Set<Expression> set = new LinkedHashSet<>(Lists.mapList(itemSet, getKey));
      set.addAll(dependentKeys);
      set.forEach(this::addKey);
      if (!hasDistinctSets || !sets.contains(set)) {
        sets.add(set);
      }
    }
  }

  /** Returns the select list, with the column of each key of several sets in place of its entry. */
  List<Expression> resolveTargets(List<Expression> targets) {
    if (itemSets.size() < 2) {
      return targets;
    }
    GroupingSetKeys resolved = new GroupingSetKeys(context, items, itemSets, targets);
    setKeys = resolved;
    createSets(resolved::getKey);
    return IntStream.range(0, targets.size())
        .mapToObj(
            index ->
                resolved.findTargetKey(index) instanceof Expression key
                    ? addKey(key)
                    : targets.get(index))
        .toList();
  }

  /** Like {@link #resolveTargets}, for a key of ORDER BY, DISTINCT ON or a window. */
  Expression resolveSortKey(Expression value) {
    if (setKeys == null || !(setKeys.findSortKey(value) instanceof Expression key)) {
      return value;
    }
    recordDefectIf(value instanceof Expression.Literal, value);
    return addKey(key);
  }

  /** Returns whether {@code expression} denotes a key, where it is not the key's own entry. */
  private boolean denotesKey(Expression expression) {
    if (!keys.containsKey(expression)) {
      return false;
    }
    boolean isConstant = constantKeys.contains(expression);
    recordDefectIf(isConstant || Volatility.isMarkedLiteral(expression), expression);
    return !isConstant;
  }

  private void recordDefectIf(boolean wasMatchedOtherwise, Expression value) {
    if (wasMatchedOtherwise && setKeys != null && setKeys.canBeAbsent(value)) {
      context.getAvoidedDefects().add(PlanDefect.KEY_MATCHED_BY_VALUE);
    }
  }

  boolean isAggregated() {
    return isExplicit || !aggregates.isEmpty();
  }

  Column addAggregate(Call call) {
    return aggregates.computeIfAbsent(call, _ -> context.createColumn(call.type()));
  }

  Column addGroupingCall(List<Expression> arguments) {
    if (arguments.isEmpty() || arguments.size() > MAX_GROUPING_ARGUMENT_COUNT) {
      throw createSyntaxError(
          "GROUPING must have between 1 and " + MAX_GROUPING_ARGUMENT_COUNT + " arguments");
    }
    if (!keys.keySet().containsAll(arguments)) {
      throw createError(
          SqlState.GROUPING_ERROR,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    return groupingCalls.computeIfAbsent(arguments, _ -> context.createColumn(DataType.INTEGER));
  }

  /** Checks that a direct argument of an ordered-set aggregate has one value per group. */
  void checkDirectArgument(Expression argument) {
    correlatedValues.add(argument);
  }

  /**
   * Maps a column that a subquery names. Without GROUP BY, it is an error only if an aggregate
   * appears.
   */
  Expression rewriteCorrelated(Expression value) {
    if (isExplicit) {
      return rewriteExpression(value);
    }
    correlatedValues.add(value);
    return value;
  }

  /**
   * Replaces the group keys in {@code expression} by their columns; any other input column is an
   * error.
   */
  Expression rewriteExpression(Expression expression) {
    if (!isAggregated() || expression instanceof Expression.Literal) {
      return expression;
    }
    // The expression must be valid as written, even if it denotes a key after folding.
    Expression rewritten = rewriteAsWritten(expression);
    if (setKeys != null && setKeys.findFoldedKey(expression) instanceof Expression key) {
      context.getAvoidedDefects().add(PlanDefect.KEY_MATCHED_BY_VALUE);
      return addKey(key);
    }
    return rewritten;
  }

  private Expression rewriteAsWritten(Expression expression) {
    if (denotesKey(expression)) {
      return addKey(expression);
    }
    if (expression
        instanceof Expression.Call(String name, List<Expression> arguments, DataType type)) {
      List<Expression> rewritten = new ArrayList<>(arguments.size());
      for (Expression argument : nestKeys(name, arguments)) {
        rewritten.add(rewriteExpression(argument));
      }
      return new Expression.Call(name, rewritten, type);
    }
    return expression instanceof Column column && isInputColumn(column)
        ? addDependentKey(column)
        : expression;
  }

  /**
   * Returns the plan of the groups. Call it after every expression has been rewritten once, because
   * that can add keys.
   */
  LogicalPlan createPlan(LogicalPlan from) {
    if (!isAggregated()) {
      return from;
    }
    correlatedValues.forEach(this::rewriteExpression);
    LogicalPlan input = inputClause.attachSteps(from);
    List<Column> outputs =
        Stream.of(keys.values(), aggregates.values(), groupingCalls.values())
            .flatMap(Collection::stream)
            .toList();
    if (sets.size() <= 1 && groupingCalls.isEmpty()) {
      return new LogicalPlan.Aggregate(
          input,
          keys.entrySet().stream()
              .map(key -> new Assignment(key.getValue(), key.getKey()))
              .toList(),
          aggregates.entrySet().stream()
              .map(aggregate -> aggregate.getKey().createFunction(aggregate.getValue()))
              .toList());
    }
    LogicalPlan union =
        context.createUnionAll(sets.stream().map(set -> createSetPlan(input, set)).toList());
    List<Column> columns = union.getColumns();
    return new LogicalPlan.Project(
        union,
        IntStream.range(0, columns.size())
            .mapToObj(index -> new Assignment(outputs.get(index), columns.get(index)))
            .toList());
  }

  /**
   * Restores the keys of all grouping sets that were flattened into the operands of an AND or OR.
   */
  private List<Expression> nestKeys(String name, List<Expression> arguments) {
    if (!name.equals(Expressions.AND) && !name.equals(Expressions.OR)) {
      return arguments;
    }
    List<Expression> operands = new ArrayList<>(arguments);
    for (Expression key : keys.keySet()) {
      if (Expressions.isCall(key, name) && sets.stream().allMatch(set -> set.contains(key))) {
        List<Expression> parts = Expressions.getArguments(key);
        for (int start = Collections.indexOfSubList(operands, parts);
            start >= 0;
            start = Collections.indexOfSubList(operands, parts)) {
          operands.subList(start + 1, start + parts.size()).clear();
          operands.set(start, key);
        }
      }
    }
    return operands;
  }

  private LogicalPlan createSetPlan(LogicalPlan input, Set<Expression> set) {
    List<Assignment> assignments = new ArrayList<>();
    List<AggregateFunction> functions = new ArrayList<>();
    List<Expression> outputs = new ArrayList<>();
    for (Expression key : keys.keySet()) {
      if (set.contains(key)) {
        assignments.add(new Assignment(context.createColumn(key.type()), key));
      }
      outputs.add(
          set.contains(key) ? assignments.getLast().column() : Expressions.createNull(key.type()));
    }
    for (Call call : aggregates.keySet()) {
      functions.add(
          maskDirectArguments(call, set).createFunction(context.createColumn(call.type())));
      outputs.add(functions.getLast().column());
    }
    for (List<Expression> arguments : groupingCalls.keySet()) {
      long mask = 0;
      for (Expression argument : arguments) {
        mask =
            mask << 1
                | (set.contains(setKeys == null ? argument : setKeys.getFirstKey(argument))
                    ? 0
                    : 1);
      }
      outputs.add(new Expression.Literal(Value.of(mask), DataType.INTEGER));
    }
    return context.createProject(new LogicalPlan.Aggregate(input, assignments, functions), outputs);
  }

  /** The direct arguments of an ordered-set aggregate read the keys of its group. */
  private Call maskDirectArguments(Call call, Set<Expression> set) {
    if (!AggregateSignatures.isOrderedSetAggregate(call.name())) {
      return call;
    }
    return new Call(
        call.name(),
        call.arguments().stream().map(argument -> maskKeys(argument, set)).toList(),
        call.isDistinct(),
        call.filter(),
        call.order(),
        call.type());
  }

  /** Replaces the keys that {@code set} lacks by NULL. */
  private Expression maskKeys(Expression expression, Set<Expression> set) {
    if (set.contains(expression) || expression instanceof Expression.Literal) {
      return expression;
    }
    if (denotesKey(expression)) {
      context.getAvoidedDefects().add(PlanDefect.PERCENTILE_OF_ABSENT_KEY);
      return Expressions.createNull(expression.type());
    }
    return expression
            instanceof Expression.Call(String name, List<Expression> arguments, DataType type)
        ? new Expression.Call(
            name, arguments.stream().map(argument -> maskKeys(argument, set)).toList(), type)
        : expression;
  }

  private boolean isInputColumn(Column column) {
    if (inputColumns.isEmpty()) {
      Stream.concat(
              scope.fields().stream(),
              scope.relations().stream().flatMap(relation -> relation.fields().stream()))
          .forEach(field -> inputColumns.or(Expressions.collectColumns(field.value())));
    }
    return inputColumns.get(column.index());
  }

  /** A column of a table whose primary key is in every grouping set can be a key as well. */
  private Column addDependentKey(Column column) {
    Scope.NamedRelation owner = scope.findOwner(column);
    if (owner == null
        || owner.primaryKey().isEmpty()
        || sets.isEmpty()
        || !sets.stream().allMatch(set -> set.containsAll(owner.primaryKey()))) {
      throw createError(
          SqlState.GROUPING_ERROR,
          "column "
              + quoteName(scope.describeColumn(column))
              + " must appear in the GROUP BY clause or be used in an aggregate function");
    }
    dependentKeys.add(column);
    sets.forEach(set -> set.add(column));
    return addKey(column);
  }

  private Column addKey(Expression key) {
    return keys.computeIfAbsent(key, _ -> context.createColumn(key.type()));
  }
}
