package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;
import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.protocol.model.FunctionSignature;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.parser.SqlParser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the calls of SQL functions in one clause by their bodies. A body is bound with a
 * placeholder column for each argument that reads a column, so that no expression of the body is
 * mistaken for a group key of the caller.
 */
final class FunctionInliner {
  /** A resolved call. {@code arguments}, by parameter index, omits the defaults. */
  record Call(Relation.PlainView function, Map<Integer, Expression> arguments) {
    FunctionSignature getSignature() {
      return requireNonNull(function.signature());
    }

    /** A result that is not declared as a table has the name {@code alias}. */
    List<String> listColumnNames(String alias) {
      return function.columns().stream()
          .map(column -> column.name().equals(ColumnNames.ANONYMOUS) ? alias : column.name())
          .toList();
    }
  }

  /** {@code positions} has the index of the parameter that receives each argument. */
  private record Candidate(
      Relation.PlainView function, List<Integer> positions, List<TypeKind> kinds) {}

  /** A bound body, with the argument that each placeholder column stands for. */
  private record Body(
      LogicalPlan plan, Map<Column, Expression> arguments, Expression hasNullArgument) {
    Expression substituteArguments(Expression expression, UnaryOperator<Expression> rewrite) {
      return Expressions.substituteColumns(
          expression,
          column ->
              arguments.get(column) instanceof Expression argument
                  ? rewrite.apply(argument)
                  : column);
    }

    LogicalPlan substituteArguments(LogicalPlan root, UnaryOperator<Expression> rewrite) {
      return Plans.rewriteExpressions(root, expression -> substituteArguments(expression, rewrite));
    }
  }

  /**
   * In a body with grouping sets, a constant needs a placeholder too. Otherwise equal arguments
   * would make another expression equal to a key, and so NULL in the sets without that key.
   */
  private static final Pattern GROUPING_SET_KEYWORD =
      Pattern.compile("(?i)\\b(rollup|cube|sets)\\b");

  private final ExpressionBinder binder;
  private final Clause clause;
  private final BindContext context;

  FunctionInliner(ExpressionBinder binder) {
    this.binder = binder;
    clause = binder.getClause();
    context = binder.getContext();
  }

  /** Returns null unless the call means a SQL function. */
  @Nullable Call findCall(QualifiedName name, List<ExpressionNode> nodes) {
    List<Relation.PlainView> functions = context.listFunctions(name);
    if (functions.isEmpty()) {
      return null;
    }
    context.checkDatabase(name);
    List<Candidate> candidates = listCandidates(functions, nodes);
    if (candidates.isEmpty()) {
      return null;
    }
    List<Expression> values =
        binder.bindAll(
            nodes.stream()
                .map(
                    node ->
                        node instanceof ExpressionNode.NamedArgument named ? named.value() : node)
                .toList());
    boolean includesBuiltIn =
        name.getQualifier() == null
            && nodes.stream().noneMatch(ExpressionNode.NamedArgument.class::isInstance);
    int selectedIndex =
        FunctionResolver.selectSignature(
            name.getName(),
            candidates.stream().map(Candidate::kinds).toList(),
            includesBuiltIn,
            values);
    if (selectedIndex < 0) {
      return null;
    }
    Candidate selected = candidates.get(selectedIndex);
    List<DataType> types = requireNonNull(selected.function().signature()).listParameterTypes();
    Map<Integer, Expression> arguments = new HashMap<>();
    for (int index = 0; index < values.size(); index++) {
      int position = selected.positions().get(index);
      arguments.put(position, convertValue(context, values.get(index), types.get(position)));
    }
    context.recordCall(selected.function());
    return new Call(selected.function(), arguments);
  }

  /** A function hides those of later schemas that take the same types. */
  private static List<Candidate> listCandidates(
      List<Relation.PlainView> functions, List<ExpressionNode> nodes) {
    List<Candidate> candidates = new ArrayList<>();
    for (Relation.PlainView function : functions) {
      if (matchArguments(function, nodes) instanceof Candidate candidate
          && candidates.stream()
              .noneMatch(
                  earlier ->
                      earlier.kinds().equals(candidate.kinds())
                          && !earlier
                              .function()
                              .getSchemaName()
                              .equals(function.getSchemaName()))) {
        candidates.add(candidate);
      }
    }
    return candidates;
  }

  /** Returns null unless each parameter receives one argument, or has a default. */
  private static @Nullable Candidate matchArguments(
      Relation.PlainView function, List<ExpressionNode> nodes) {
    FunctionSignature signature = requireNonNull(function.signature());
    List<FunctionSignature.Parameter> parameters = signature.parameters();
    List<Integer> positions = new ArrayList<>();
    for (ExpressionNode node : nodes) {
      int position =
          node instanceof ExpressionNode.NamedArgument named
              ? signature.findParameter(named.name())
              : positions.size();
      if (position < 0 || position >= parameters.size() || positions.contains(position)) {
        return null;
      }
      positions.add(position);
    }
    return IntStream.range(0, parameters.size())
            .allMatch(
                position ->
                    positions.contains(position) || parameters.get(position).defaultText() != null)
        ? new Candidate(
            function,
            positions,
            positions.stream().map(position -> parameters.get(position).type().kind()).toList())
        : null;
  }

  /** Keeps a known precision of {@code value}, because a declared type has none. */
  private static Expression convertValue(BindContext context, Expression value, DataType type) {
    return value.type().kind() == type.kind() ? value : context.resolveCast(value, type);
  }

  /** Binds {@code node}, the call of a function in an expression. */
  Expression inlineValue(ExpressionNode node, Call call) {
    if (call.getSignature().returnsSet()) {
      throw TermflowException.createUnsupported(
          "set-returning function " + quoteName(call.function().name()) + " outside FROM");
    }
    Body body = bindCall(call);
    Expression value = findExpression(body.plan());
    if (value == null) {
      // A clause can ask for a second copy of a subquery, which needs columns of its own.
      Deque<Body> unusedBodies = new ArrayDeque<>(List.of(body));
      value =
          clause
              .getSubquery(
                  node,
                  () ->
                      addSubquery(
                          call, unusedBodies.isEmpty() ? bindCall(call) : unusedBodies.pop()))
              .value();
    }
    if (!body.hasNullArgument().equals(Expressions.FALSE)) {
      value =
          Expressions.createIf(body.hasNullArgument(), Expressions.createNull(value.type()), value);
    }
    Expression result = body.substituteArguments(value, UnaryOperator.identity());
    context.getComplexity().countInlinedTree(result);
    return result;
  }

  /** Returns the value of a plan that computes one expression from no input, or else null. */
  private static @Nullable Expression findExpression(LogicalPlan plan) {
    Expression value = plan.getColumns().getFirst();
    LogicalPlan node = plan;
    while (node instanceof LogicalPlan.Project(LogicalPlan input, List<Assignment> assignments)
        && assignments.size() == 1) {
      Assignment assignment = assignments.getFirst();
      value =
          Expressions.substituteColumns(
              value,
              column -> column.equals(assignment.column()) ? assignment.expression() : column);
      node = input;
    }
    return node.equals(LogicalPlan.SINGLE_ROW) ? value : null;
  }

  private Clause.Subquery addSubquery(Call call, Body body) {
    clause.enterSubquery();
    LogicalPlan plan = selectFirstRow(body.plan());
    countPlan(body.substituteArguments(plan, UnaryOperator.identity()));
    clause.addStep(
        (input, rewrite) ->
            new LogicalPlan.Apply(
                LogicalPlan.Apply.Kind.SCALAR,
                input,
                body.substituteArguments(plan, rewrite),
                Expressions.TRUE,
                null));
    return new Clause.Subquery(plan.getColumns().getFirst(), call.function().name());
  }

  /** Binds the call of a function in FROM. The clause has the subqueries of its arguments. */
  LogicalPlan inlineRows(ExpressionNode node, Call call) {
    if (!call.getSignature().returnsSet()) {
      Expression value = inlineValue(node, call);
      return context.createProject(clause.attachSteps(LogicalPlan.SINGLE_ROW), List.of(value));
    }
    context.getComplexity().countJoin();
    Body body = bindCall(call);
    LogicalPlan plan =
        body.substituteArguments(
            body.hasNullArgument().equals(Expressions.FALSE)
                ? body.plan()
                : new LogicalPlan.Filter(
                    body.plan(), Expressions.createNot(body.hasNullArgument())),
            UnaryOperator.identity());
    countPlan(plan);
    return clause.getSteps().isEmpty()
        ? plan
        : context.createProject(
            new LogicalPlan.Apply(
                LogicalPlan.Apply.Kind.INNER,
                clause.attachSteps(LogicalPlan.SINGLE_ROW),
                plan,
                Expressions.TRUE,
                null),
            plan.getColumns());
  }

  private void countPlan(LogicalPlan plan) {
    Plans.visitNodes(
        plan,
        node -> Plans.getExpressions(node).forEach(context.getComplexity()::countInlinedTree));
  }

  /** Applies LIMIT 1, unless {@code plan} has at most one row already. */
  private static LogicalPlan selectFirstRow(LogicalPlan plan) {
    LogicalPlan node = plan;
    while (node instanceof LogicalPlan.Project project) {
      node = project.input();
    }
    Expression one = Expressions.createBigint(1);
    boolean hasOneRow =
        (node instanceof LogicalPlan.Aggregate aggregate && aggregate.keys().isEmpty())
            || (node instanceof LogicalPlan.Sort sort
                && one.equals(sort.limit())
                && !sort.isWithTies());
    return hasOneRow ? plan : new LogicalPlan.Sort(plan, List.of(), null, one, false);
  }

  private Body bindCall(Call call) {
    Relation.PlainView function = call.function();
    FunctionSignature signature = call.getSignature();
    boolean mayHaveGroupingSets = GROUPING_SET_KEYWORD.matcher(function.query()).find();
    Map<Column, Expression> placeholders = new HashMap<>();
    List<Expression> values = new ArrayList<>();
    for (int position = 0; position < signature.parameters().size(); position++) {
      Expression value = call.arguments().get(position);
      if (value == null) {
        FunctionSignature.Parameter parameter = signature.parameters().get(position);
        value = context.bindStoredQuery(function, null, _ -> bindDefault(context, parameter));
      }
      if (mayHaveGroupingSets || !Expressions.collectColumns(value).isEmpty()) {
        Column placeholder = context.createColumn(value.type());
        placeholders.put(placeholder, value);
        value = placeholder;
      }
      values.add(value);
    }
    LogicalPlan plan =
        context.bindStoredQuery(
            function,
            FunctionArguments.create(function.name(), function.getSchemaName(), signature, values),
            query -> bindBody(context, function.name(), signature, query));
    return new Body(
        plan,
        placeholders,
        Expressions.joinDisjuncts(
            signature.isStrict()
                ? values.stream().map(Expressions::createIsNull).toList()
                : List.of()));
  }

  static Expression bindDefault(BindContext context, FunctionSignature.Parameter parameter) {
    var query =
        (StatementNode.Query)
            SqlParser.parseStatements("SELECT " + parameter.defaultText()).getFirst();
    ExpressionNode node = ((QueryNode.Select) query.query().body()).items().getFirst().expression();
    return context.coerceArgument(
        ExpressionBinder.createForConstants(context, "DEFAULT expressions").bindExpression(node),
        parameter.type(),
        "DEFAULT");
  }

  /** Returns the plan of {@code query}, with the result types of the function {@code name}. */
  static LogicalPlan bindBody(
      BindContext context, String name, FunctionSignature signature, QueryNode query) {
    LogicalPlan plan = QueryBinder.bindQuery(query, Environment.createRoot(context)).plan();
    List<DataType> types = signature.resultTypes();
    List<Column> columns = plan.getColumns();
    if (columns.size() != types.size()) {
      throw createMismatch(
          name, "the body returns " + columns.size() + " columns instead of " + types.size());
    }
    List<Expression> values = new ArrayList<>();
    for (int index = 0; index < types.size(); index++) {
      Column column = columns.get(index);
      if (!FunctionResolver.canCast(column.type(), types.get(index), CastContext.ASSIGNMENT)) {
        throw createMismatch(
            name,
            "column "
                + (index + 1)
                + " has type "
                + column.type().kind().getSqlName()
                + " instead of "
                + types.get(index).kind().getSqlName());
      }
      values.add(convertValue(context, column, types.get(index)));
    }
    return values.equals(columns) ? plan : context.createProject(plan, values);
  }

  private static TermflowException createMismatch(String name, String cause) {
    return createError(
        SqlState.INVALID_FUNCTION_DEFINITION,
        "return type mismatch in function " + quoteName(name) + ": " + cause);
  }
}
