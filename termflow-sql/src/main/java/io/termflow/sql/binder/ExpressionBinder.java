package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createSyntaxError;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.ExpressionNode.ArrayComparison;
import io.termflow.sql.ast.ExpressionNode.ArrayConstructor;
import io.termflow.sql.ast.ExpressionNode.Between;
import io.termflow.sql.ast.ExpressionNode.BooleanConstant;
import io.termflow.sql.ast.ExpressionNode.BooleanTest;
import io.termflow.sql.ast.ExpressionNode.Case;
import io.termflow.sql.ast.ExpressionNode.Cast;
import io.termflow.sql.ast.ExpressionNode.Collate;
import io.termflow.sql.ast.ExpressionNode.ColumnReference;
import io.termflow.sql.ast.ExpressionNode.DefaultValue;
import io.termflow.sql.ast.ExpressionNode.Exists;
import io.termflow.sql.ast.ExpressionNode.FunctionCall;
import io.termflow.sql.ast.ExpressionNode.InList;
import io.termflow.sql.ast.ExpressionNode.IsDistinct;
import io.termflow.sql.ast.ExpressionNode.Logical;
import io.termflow.sql.ast.ExpressionNode.Not;
import io.termflow.sql.ast.ExpressionNode.NullTest;
import io.termflow.sql.ast.ExpressionNode.NumberConstant;
import io.termflow.sql.ast.ExpressionNode.Operation;
import io.termflow.sql.ast.ExpressionNode.ParameterReference;
import io.termflow.sql.ast.ExpressionNode.RowConstructor;
import io.termflow.sql.ast.ExpressionNode.ScalarSubquery;
import io.termflow.sql.ast.ExpressionNode.Star;
import io.termflow.sql.ast.ExpressionNode.StringConstant;
import io.termflow.sql.ast.ExpressionNode.SubqueryComparison;
import io.termflow.sql.ast.ExpressionNode.When;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.OrderKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Binds the expressions of one clause. A result names the columns of the FROM clause, even after
 * aggregation; {@link Grouping} then maps it to the group keys.
 */
final class ExpressionBinder {
  private final Clause clause;
  private final BindContext context;

  ExpressionBinder(Clause clause) {
    this.clause = clause;
    this.context = clause.getEnvironment().context();
  }

  /** Creates a binder for expressions without columns and subqueries. */
  static ExpressionBinder createForConstants(BindContext context, String clauseName) {
    return new ExpressionBinder(
        Clause.createWithoutSubqueries(Environment.createRoot(context), Scope.EMPTY, clauseName));
  }

  Clause getClause() {
    return clause;
  }

  BindContext getContext() {
    return context;
  }

  /** The result has the type UNKNOWN if its context is to decide the type. */
  Expression bindExpression(ExpressionNode node) {
    return switch (node) {
      case StringConstant(String text) -> new Literal(Value.of(text), DataType.UNKNOWN);
      case NumberConstant(String text) -> Expressions.createNumber(text);
      case BooleanConstant(boolean value) -> value ? Expressions.TRUE : Expressions.FALSE;
      case ParameterReference(int number) -> context.getParameters().createParameter(number);
      default -> {
        context.getComplexity().countNodes(1);
        context.getComplexity().changeDepth(1);
        Expression expression = bindCompound(node);
        context.getComplexity().changeDepth(-1);
        yield expression;
      }
    };
  }

  /** Binds an expression that is text unless it has a type of its own. */
  Expression bindTyped(ExpressionNode node) {
    return context.resolveUnknown(bindExpression(node));
  }

  /** Binds an expression by which rows are sorted or partitioned. */
  Expression bindKey(ExpressionNode node) {
    Expression value = bindExpression(node);
    // An untyped literal does not denote a key of grouping sets, which has a type.
    Expression key =
        context.markIfStable(
            value instanceof Literal && BindContext.isUntyped(value),
            context.resolveUnknown(value));
    FunctionResolver.checkComparable(key.type());
    return key;
  }

  Expression bindCondition(ExpressionNode node, String construct) {
    return context.coerceArgument(bindExpression(node), DataType.BOOLEAN, construct);
  }

  List<Expression> bindAll(List<ExpressionNode> nodes) {
    context.getComplexity().countNodes(nodes.size());
    List<Expression> expressions = new ArrayList<>(nodes.size());
    for (ExpressionNode node : nodes) {
      expressions.add(bindExpression(node));
    }
    return expressions;
  }

  List<OrderKey> bindOrder(List<QueryNode.SortItem> items) {
    return items.stream()
        .map(
            item ->
                new OrderKey(bindKey(item.expression()), item.isDescending(), item.areNullsFirst()))
        .toList();
  }

  private Expression bindCompound(ExpressionNode node) {
    return switch (node) {
      case ColumnReference(QualifiedName name) -> clause.resolveColumn(name);
      case Operation(String symbol, List<ExpressionNode> operands) ->
          operands.size() == 2
              ? new ComparisonBinder(this)
                  .bindOperator(symbol, operands.getFirst(), operands.getLast())
              : context.resolveCall(symbol, bindAll(operands));
      case Logical(boolean isAnd, List<ExpressionNode> operands) ->
          context.resolveCall(isAnd ? Expressions.AND : Expressions.OR, bindAll(operands));
      case Not(ExpressionNode operand) ->
          context.resolveCall(Expressions.NOT, bindCondition(operand, "NOT"));
      case FunctionCall call -> new CallBinder(this).bindCall(call);
      case Cast cast -> bindCast(cast);
      case Collate(ExpressionNode operand, String collation) -> {
        Expression value = bindExpression(operand);
        TypeBinder.checkCollation(collation, value.type());
        yield value;
      }
      case BooleanTest test -> bindBooleanTest(test);
      case Case choice -> bindCase(choice);
      case NullTest test -> new ComparisonBinder(this).bindNullTest(test);
      case IsDistinct test ->
          Expressions.createNot(
              new ComparisonBinder(this)
                  .bindOperator(Expressions.IS_NOT_DISTINCT, test.left(), test.right()));
      case Between between -> new ComparisonBinder(this).bindBetween(between);
      case InList in -> new ComparisonBinder(this).bindInList(in);
      case ArrayComparison comparison -> new ComparisonBinder(this).bindArrayComparison(comparison);
      case ScalarSubquery subquery ->
          clause.getSubquery(node, () -> bindScalarSubquery(subquery)).value();
      case Exists exists ->
          clause
              .getSubquery(
                  node,
                  () ->
                      addApply(
                          LogicalPlan.Apply.Kind.EXISTS,
                          bindSubquery(exists.query()),
                          Expressions.TRUE))
              .value();
      case SubqueryComparison comparison ->
          negateIf(
              comparison.isAll(),
              clause.getSubquery(node, () -> bindSubqueryComparison(comparison)).value());
      case DefaultValue _ -> throw createSyntaxError("DEFAULT is not allowed in this context");
      case Star _ -> throw TermflowException.createUnsupported("a whole-row reference");
      case RowConstructor _ ->
          throw TermflowException.createUnsupported("a row value outside a comparison");
      case ArrayConstructor array -> new ArrayBinder(this).bindConstructor(array, null);
      case ExpressionNode.ArraySubquery array -> {
        Expression elements = clause.getSubquery(node, () -> bindArraySubquery(array)).value();
        Expression empty = ArrayBinder.createEmptyArray(elements.type());
        yield context.resolveCall(
            Expressions.COALESCE,
            elements,
            context.getCatalogTypes().inheritType(empty, List.of(elements)));
      }
      case ExpressionNode.Subscript subscript -> new ArrayBinder(this).bindSubscript(subscript);
      case StringConstant _, NumberConstant _, BooleanConstant _, ParameterReference _ ->
          bindExpression(node);
    };
  }

  private Expression bindCast(Cast cast) {
    if (TypeBinder.isObjectIdentifierType(cast.type()) && !cast.type().isArray()) {
      if (cast.operand() instanceof ParameterReference(int number)) {
        context.getParameters().markInlined(number);
      }
      Expression operand = bindExpression(cast.operand());
      if (cast.type().name().equals("regclass")
          && cast.operand() instanceof StringConstant
          && operand instanceof Expression.Literal(Value.BytesValue name, _)) {
        operand = Expressions.createText(context.bindRelationConstant(name.getString()));
      }
      Expression result = context.findSessionFunction(cast.type().name(), List.of(operand));
      if (result != null) {
        return context.getCatalogTypes().markRegclass(result);
      }
    }
    DataType type = TypeBinder.bindType(cast.type());
    return context
        .getCatalogTypes()
        .bindCast(
            cast.operand() instanceof ArrayConstructor array && type.kind().isArray()
                ? new ArrayBinder(this).bindConstructor(array, type.getElementType())
                : bindExpression(cast.operand()),
            cast.type());
  }

  private Expression bindBooleanTest(BooleanTest test) {
    Boolean value = test.value();
    Expression operand =
        bindCondition(
            test.operand(), value == null ? "IS UNKNOWN" : value ? "IS TRUE" : "IS FALSE");
    return value == null
        ? Expressions.createIsNull(operand)
        : context.resolveCall(Expressions.COALESCE, negateIf(!value, operand), Expressions.FALSE);
  }

  private Expression bindCase(Case choice) {
    ExpressionNode subject = choice.subject();
    List<Expression> arguments = new ArrayList<>();
    for (When branch : choice.branches()) {
      // Binding the subject once per branch keeps the node count equal to the size of the result.
      arguments.add(
          subject == null
              ? bindExpression(branch.condition())
              : context.resolveCall(
                  Expressions.EQUAL, bindTyped(subject), bindExpression(branch.condition())));
      arguments.add(bindExpression(branch.result()));
    }
    arguments.add(
        choice.otherwise() == null
            ? Expressions.createNull(DataType.UNKNOWN)
            : bindExpression(choice.otherwise()));
    return context.resolveCall(Expressions.CASE, arguments);
  }

  private BoundRelation bindSubquery(QueryNode query) {
    return QueryBinder.bindQuery(query, clause.enterSubquery());
  }

  private BoundRelation bindSingleColumn(QueryNode query) {
    BoundRelation relation = bindSubquery(query);
    if (relation.names().size() != 1) {
      throw createSyntaxError("subquery must return only one column");
    }
    return relation;
  }

  private Clause.Subquery bindScalarSubquery(ScalarSubquery subquery) {
    return addApply(
        LogicalPlan.Apply.Kind.SCALAR, bindSingleColumn(subquery.query()), Expressions.TRUE);
  }

  /** The planner gives the aggregate the order of the subquery. */
  private Clause.Subquery bindArraySubquery(ExpressionNode.ArraySubquery subquery) {
    BoundRelation relation = bindSingleColumn(subquery.query());
    Column element = relation.plan().getColumns().getFirst();
    AggregateFunction function =
        new AggregateFunction(
            context.createColumn(element.type().getArrayType()), "array_agg", List.of(element));
    context.getCatalogTypes().inheritType(function.column(), List.of(element));
    LogicalPlan plan = new LogicalPlan.Aggregate(relation.plan(), List.of(), List.of(function));
    return addApply(
        LogicalPlan.Apply.Kind.SCALAR,
        new BoundRelation(plan, relation.names(), Map.of()),
        Expressions.TRUE);
  }

  /** Binds ANY, or the negation of ALL. */
  private Clause.Subquery bindSubqueryComparison(SubqueryComparison comparison) {
    BoundRelation relation = bindSubquery(comparison.query());
    List<Expression> left = bindAll(ComparisonBinder.getFields(comparison.left()));
    List<Expression> right = List.copyOf(relation.plan().getColumns());
    if (left.size() != right.size()) {
      throw createSyntaxError(
          "subquery has too " + (left.size() < right.size() ? "many" : "few") + " columns");
    }
    Expression condition = new ComparisonBinder(this).compareRows(comparison.symbol(), left, right);
    return addApply(LogicalPlan.Apply.Kind.ANY, relation, negateIf(comparison.isAll(), condition));
  }

  private Clause.Subquery addApply(
      LogicalPlan.Apply.Kind kind, BoundRelation relation, Expression condition) {
    Column mark =
        kind == LogicalPlan.Apply.Kind.SCALAR ? null : context.createColumn(DataType.BOOLEAN);
    clause.addStep(
        (input, rewrite) ->
            new LogicalPlan.Apply(kind, input, relation.plan(), rewrite.apply(condition), mark));
    return mark == null
        ? new Clause.Subquery(relation.plan().getColumns().getFirst(), relation.names().getFirst())
        : new Clause.Subquery(mark, ColumnNames.ANONYMOUS);
  }

  private static Expression negateIf(boolean isNegated, Expression condition) {
    return isNegated ? Expressions.createNot(condition) : condition;
  }
}
