package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.createSyntaxError;
import static io.termflow.sql.binder.Errors.quoteName;
import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.QueryNode.GroupBy;
import io.termflow.sql.ast.QueryNode.Select;
import io.termflow.sql.ast.QueryNode.SelectItem;
import io.termflow.sql.ast.QueryNode.SortItem;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.parser.SqlLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds one SELECT together with the ORDER BY, OFFSET and LIMIT of its query. */
final class SelectBinder {
  /**
   * An entry of the select list: the syntax of an expression, or the value of a field of {@code *}.
   */
  private record Target(String name, @Nullable ExpressionNode node, @Nullable Expression value) {}

  private final QueryNode query;
  private final Select select;
  private final Environment environment;
  private final BindContext context;
  private final Scope scope;
  private final Grouping grouping;
  private final Clause outputClause;
  private final ExpressionBinder outputBinder;
  private final List<String> names = new ArrayList<>();

  /** The select list, followed by the sort and DISTINCT ON keys that are not in it. */
  private final List<Expression> outputs = new ArrayList<>();

  /** {@link #outputs} before the keys of grouping sets replace them. */
  private final List<Expression> outputValues = new ArrayList<>();

  private SelectBinder(QueryNode query, Select select, Environment environment, Scope scope) {
    this.query = query;
    this.select = select;
    this.environment = environment;
    this.context = environment.context();
    this.scope = scope;
    this.grouping = new Grouping(environment, scope);
    this.outputClause = new Clause(environment, scope, "the select list");
    this.outputBinder = new ExpressionBinder(outputClause);
  }

  /** {@code from} is the bound FROM clause of {@code select}. */
  static BoundRelation bindSelect(
      QueryNode query, Select select, FromBinder.Source from, Environment environment) {
    return new SelectBinder(query, select, environment, from.scope()).bindBlock(from.plan());
  }

  /** Binds an argument of LIMIT, OFFSET or a window frame, which can name no column. */
  static Expression bindRowCount(ExpressionNode node, Clause clause, String construct) {
    Clause argumentClause =
        Clause.createWithoutSubqueries(clause.getEnvironment(), clause.getScope(), construct);
    Expression count = new ExpressionBinder(argumentClause).bindExpression(node);
    if (argumentClause.isReferenced()) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "argument of " + construct + " must not contain variables");
    }
    if (!Expressions.collectColumns(count).isEmpty()) {
      throw TermflowException.createUnsupported("a column of an outer query in " + construct);
    }
    return count;
  }

  private BoundRelation bindBlock(LogicalPlan from) {
    List<Target> targets = expandTargets();
    LogicalPlan input = from;
    if (select.where() != null) {
      Clause where = new Clause(environment, scope, "WHERE");
      Expression predicate = new ExpressionBinder(where).bindCondition(select.where(), "WHERE");
      input = new LogicalPlan.Filter(where.attachSteps(from), predicate);
    }
    int depthChange = select.groupBy() != null && select.groupBy().sets().size() > 1 ? 1 : 0;
    context.changeGroupingSetDepth(depthChange);
    BoundRelation relation = bindOutputs(input, targets);
    context.changeGroupingSetDepth(-depthChange);
    return relation;
  }

  private BoundRelation bindOutputs(LogicalPlan input, List<Target> targets) {
    bindGroupBy(targets);
    outputClause.allowAggregates(grouping);
    outputClause.allowSelectListFunctions(
        new WindowBinder(outputBinder, select.windows(), grouping));
    for (Target target : targets) {
      ExpressionNode node = target.node();
      Expression value =
          node == null ? requireNonNull(target.value()) : outputBinder.bindExpression(node);
      outputValues.add(value);
      names.add(
          node == null || !target.name().isEmpty()
              ? target.name()
              : ColumnNames.deriveName(node, outputClause::getSubqueryName));
    }
    outputs.addAll(grouping.resolveTargets(outputValues));
    List<Integer> sortOutputs =
        query.order().stream()
            .map(item -> bindOutputReference(item.expression(), "ORDER BY"))
            .toList();
    List<Integer> distinctOutputs =
        select.distinctOn().stream().map(node -> bindOutputReference(node, "DISTINCT ON")).toList();
    checkDistinct(sortOutputs, distinctOutputs);
    BindContext.checkComparable(
        select.isDistinct() && distinctOutputs.isEmpty()
            ? outputs
            : Stream.concat(sortOutputs.stream(), distinctOutputs.stream())
                .map(outputs::get)
                .toList());

    Map<Integer, Expression> untypedValues = new HashMap<>();
    BiFunction<LogicalPlan, List<? extends Expression>, LogicalPlan> selectFirstRows =
        (rows, values) ->
            new LogicalPlan.DistinctOn(
                rows,
                distinctOutputs.stream().distinct().<Expression>map(values::get).toList(),
                createOrder(sortOutputs, values));
    // PostgreSQL expands the set after ORDER BY and DISTINCT ON, unless one of their keys reads it.
    boolean isSetPostponed =
        outputClause.hasSetFunction()
            && !distinctOutputs.isEmpty()
            && !sortOutputs.isEmpty()
            && Stream.concat(sortOutputs.stream(), distinctOutputs.stream())
                .map(outputs::get)
                .noneMatch(outputClause::readsSetFunction);
    if (isSetPostponed) {
      context.getAvoidedDefects().add(PlanDefect.DISTINCT_ON_ELEMENTS);
    }
    LogicalPlan plan =
        createOutputPlan(
            input, untypedValues, isSetPostponed ? selectFirstRows : (rows, _) -> rows);
    if (select.isDistinct() && distinctOutputs.isEmpty()) {
      List<? extends Expression> keys = plan.getColumns();
      if (keys.isEmpty()) {
        // Without a key, an aggregate has a row even if its input has none.
        context.getAvoidedDefects().add(PlanDefect.UNION_WITHOUT_COLUMNS);
        keys = List.of(Expressions.TRUE);
      }
      plan = new LogicalPlan.Aggregate(plan, context.createAssignments(keys), List.of());
    }
    List<Column> columns = plan.getColumns();
    List<OrderKey> order = createOrder(sortOutputs, columns);
    if (!distinctOutputs.isEmpty() && !isSetPostponed) {
      plan = selectFirstRows.apply(plan, columns);
    }
    if (!order.isEmpty() || query.offset() != null || query.limit() != null) {
      plan =
          new LogicalPlan.Sort(
              plan,
              order,
              bindLimit(query.offset(), "OFFSET"),
              bindLimit(query.limit(), "LIMIT"),
              query.isWithTies());
    }
    if (columns.size() > names.size()) {
      plan = context.createProject(plan, columns.subList(0, names.size()));
    }
    for (int index = 0; index < names.size(); index++) {
      context
          .getCatalogTypes()
          .inheritType(plan.getColumns().get(index), List.of(outputValues.get(index)));
    }
    return new BoundRelation(plan, names, untypedValues);
  }

  private List<OrderKey> createOrder(List<Integer> sortOutputs, List<? extends Expression> values) {
    List<OrderKey> order = new ArrayList<>();
    for (SortItem item : query.order()) {
      order.add(
          new OrderKey(
              values.get(sortOutputs.get(order.size())),
              item.isDescending(),
              item.areNullsFirst()));
    }
    return order;
  }

  /** A target has an empty name if it is an expression without an alias. */
  private List<Target> expandTargets() {
    List<Target> targets = new ArrayList<>();
    for (SelectItem item : select.items()) {
      if (item.expression() instanceof ExpressionNode.Star star) {
        if (star.relation() == null && select.from().isEmpty() && query.body() instanceof Select) {
          throw createSyntaxError("SELECT * with no tables specified is not valid");
        }
        outputClause
            .expandStar(star.relation())
            .forEach(field -> targets.add(new Target(field.name(), null, field.value())));
      } else {
        targets.add(new Target(item.alias() == null ? "" : item.alias(), item.expression(), null));
      }
      if (targets.size() > SqlLimits.MAX_COLUMN_COUNT) {
        throw createError(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "target lists can have at most " + SqlLimits.MAX_COLUMN_COUNT + " entries");
      }
    }
    return targets;
  }

  private void bindGroupBy(List<Target> targets) {
    GroupBy groupBy = select.groupBy();
    if (groupBy != null) {
      Map<ExpressionNode, GroupingSetKeys.Item> items = new LinkedHashMap<>();
      for (ExpressionNode node : groupBy.items()) {
        items.computeIfAbsent(node, _ -> bindGroupKey(node, targets));
      }
      grouping.defineSets(
          List.copyOf(items.values()),
          groupBy.sets().stream()
              .map(set -> Lists.mapList(set, node -> requireNonNull(items.get(node))))
              .toList(),
          groupBy.isDistinct());
    } else if (select.having() != null) {
      grouping.defineSets(List.of(), List.of(List.of()), false);
    }
  }

  /** A name is an input column if there is one, and otherwise an entry of the select list. */
  private GroupingSetKeys.Item bindGroupKey(ExpressionNode node, List<Target> targets) {
    ExpressionBinder binder = grouping.createInputBinder();
    Function<Target, Expression> bindTarget =
        target ->
            target.node() == null
                ? requireNonNull(target.value())
                : binder.bindTyped(target.node());
    if (node instanceof ExpressionNode.ColumnReference(QualifiedName name)
        && name.getQualifier() == null
        && scope.findColumn(name) == null) {
      List<Target> namedTargets =
          targets.stream()
              .filter(
                  target ->
                      name.getName()
                          .equals(
                              target.name().isEmpty()
                                  ? ColumnNames.deriveName(
                                      requireNonNull(target.node()), outputClause::getSubqueryName)
                                  : target.name()))
              .toList();
      List<Expression> matches = namedTargets.stream().map(bindTarget).distinct().toList();
      if (matches.size() > 1) {
        throw createError(
            SqlState.AMBIGUOUS_COLUMN, "GROUP BY " + quoteName(name) + " is ambiguous");
      }
      if (!matches.isEmpty()) {
        return createItem(
            matches.getFirst(),
            namedTargets.getFirst().node(),
            targets.indexOf(namedTargets.getFirst()));
      }
    }
    int position = findPosition(node, targets.size(), "GROUP BY");
    return position < 0
        ? createItem(binder.bindTyped(node), node, GroupingSetKeys.BY_VALUE)
        : createItem(
            bindTarget.apply(targets.get(position)), targets.get(position).node(), position);
  }

  private GroupingSetKeys.Item createItem(
      Expression value, @Nullable ExpressionNode node, int targetIndex) {
    return new GroupingSetKeys.Item(
        value,
        targetIndex,
        requireNonNull(select.groupBy()).sets().size() > 1
            && (Volatility.foldsToConstant(value, context.getZone())
                || (node != null && readsOnlySubqueries(node))));
  }

  /** PostgreSQL evaluates each copy of an uncorrelated subquery by itself, so none equals a key. */
  private boolean readsOnlySubqueries(ExpressionNode node) {
    if (grouping.getInputClause().getSteps().isEmpty()) {
      return false;
    }
    Clause probe = grouping.getInputClause().createProbe();
    new ExpressionBinder(probe).bindExpression(node);
    return !probe.isReferenced() && !probe.getSteps().isEmpty();
  }

  /** Returns the index in {@link #outputs} of an output name, a position or an expression. */
  private int bindOutputReference(ExpressionNode node, String construct) {
    int position = findPosition(node, names.size(), construct);
    if (node instanceof ExpressionNode.ColumnReference(QualifiedName name)
        && name.getQualifier() == null) {
      position = names.indexOf(name.getName());
      for (int index = position + 1; position >= 0 && index < names.size(); index++) {
        if (names.get(index).equals(name.getName())
            && !outputValues.get(index).equals(outputValues.get(position))) {
          throw createError(
              SqlState.AMBIGUOUS_COLUMN, construct + " " + quoteName(name) + " is ambiguous");
        }
      }
    }
    if (position >= 0) {
      return outputs.indexOf(outputs.get(position));
    }
    Expression value = outputBinder.bindTyped(node);
    if (!outputValues.contains(value)) {
      context.getComplexity().countNodes(outputs.size());
      outputValues.add(value);
      outputs.add(grouping.resolveSortKey(value));
    }
    return outputs.indexOf(outputs.get(outputValues.indexOf(value)));
  }

  /** Returns the zero-based position that a constant stands for, or -1 for any other node. */
  private static int findPosition(ExpressionNode node, int targetCount, String construct) {
    if (node instanceof ExpressionNode.NumberConstant(String text)
        && Expressions.createNumber(text).type().equals(DataType.INTEGER)) {
      long position = Expressions.createNumber(text).value().getLong();
      if (position < 1 || position > targetCount) {
        throw createError(
            SqlState.INVALID_COLUMN_REFERENCE,
            construct + " position " + position + " is not in select list");
      }
      return (int) position - 1;
    }
    if (node instanceof ExpressionNode.NumberConstant
        || node instanceof ExpressionNode.StringConstant
        || node instanceof ExpressionNode.BooleanConstant) {
      throw createSyntaxError("non-integer constant in " + construct);
    }
    return -1;
  }

  private void checkDistinct(List<Integer> sortOutputs, List<Integer> distinctOutputs) {
    if (select.isDistinct() && distinctOutputs.isEmpty() && outputs.size() > names.size()) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    Set<Integer> missingKeys = new HashSet<>(distinctOutputs);
    for (int output : sortOutputs) {
      if (!distinctOutputs.contains(output) && !missingKeys.isEmpty()) {
        throw createError(
            SqlState.INVALID_COLUMN_REFERENCE,
            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
      missingKeys.remove(output);
    }
  }

  /**
   * Returns the plan through grouping, HAVING and window functions, with {@link #outputs} as its
   * columns. {@code selectRows} receives the rows before the set-returning function, and the
   * outputs.
   */
  private LogicalPlan createOutputPlan(
      LogicalPlan input,
      Map<Integer, Expression> untypedValues,
      BiFunction<LogicalPlan, List<? extends Expression>, LogicalPlan> selectRows) {
    Clause havingClause = new Clause(environment, scope, "HAVING");
    havingClause.allowAggregates(grouping);
    UnaryOperator<Expression> rewriteHaving =
        value -> havingClause.rebindSubqueries(grouping.rewriteExpression(value));
    UnaryOperator<Expression> rewriteOutput =
        value -> outputClause.rebindSubqueries(grouping.rewriteExpression(value));
    Expression having =
        select.having() == null
            ? null
            : rewriteHaving.apply(
                new ExpressionBinder(havingClause).bindCondition(select.having(), "HAVING"));
    List<Expression> values = new ArrayList<>(outputs.size());
    for (Expression output : outputs) {
      // A parameter must stay undecided; the statement is bound again when its type is known.
      Expression typed =
          output instanceof Expression.Parameter && BindContext.isUntyped(output)
              ? Expressions.createNull(DataType.TEXT)
              : context.resolveUnknown(output);
      Expression value = outputClause.rebindSubqueries(grouping.rewriteExpression(typed));
      if (BindContext.isUntyped(output) && value.equals(typed)) {
        untypedValues.put(values.size(), output);
      }
      values.add(value);
    }
    // Rewriting a step can add a key that depends on a primary key, so it precedes the grouping's
    // plan.
    havingClause.visitSteps(rewriteHaving);
    outputClause.visitSteps(rewriteOutput);
    LogicalPlan plan = grouping.createPlan(input);
    if (having != null) {
      plan = new LogicalPlan.Filter(havingClause.attachSteps(plan, rewriteHaving), having);
    }
    return context.createProject(
        outputClause.attachSteps(plan, rewriteOutput, rows -> selectRows.apply(rows, values)),
        values);
  }

  private @Nullable Expression bindLimit(@Nullable ExpressionNode node, String construct) {
    return node == null
        ? null
        : context.coerceArgument(
            bindRowCount(node, outputClause, construct), DataType.BIGINT, construct);
  }
}
