package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.protocol.model.Schema;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.ExpressionNode.CallModifiers;
import io.termflow.sql.ast.ExpressionNode.FunctionCall;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.TypeName;
import io.termflow.sql.logical.AggregateSignatures;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.parser.SqlParser;
import io.termflow.sql.parser.UnsupportedSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;

/** Binds calls of scalar, aggregate, window and set-returning functions. */
final class CallBinder {
  /** Names of calls that only the binder and the planner create. */
  private static final Set<String> INTERNAL_NAMES =
      Set.of(
          Expressions.AND,
          Expressions.OR,
          Expressions.NOT,
          Expressions.CASE,
          Expressions.IN,
          Expressions.ARRAY,
          Expressions.SUBSCRIPT,
          Expressions.ANY_ELEMENT,
          Expressions.ALL_ELEMENTS,
          Expressions.JSON_ELEMENTS,
          Expressions.JSON_MEMBERS,
          Expressions.CHECK_JSON_RECORDS,
          Expressions.IS_NULL,
          Expressions.IS_NOT_DISTINCT,
          Expressions.SQRT_AT_SCALE,
          Expressions.VARIANCE_OF_SUMS,
          Expressions.SHORTEST_DECIMAL,
          Expressions.NEAREST_DOUBLE,
          Expressions.SUM_OF_COPIES,
          Expressions.PARTIAL_SUM_OF_COPIES,
          Expressions.ADD_SATURATING,
          Expressions.TIME_BOUNDARY,
          Expressions.HASH_BUCKET,
          Expressions.CAST_TO_NAME,
          Expressions.CAST_TO_CHAR,
          Expressions.CAST_TO_OID,
          Expressions.BIGINT_TO_OID,
          Expressions.OID_TO_INTEGER,
          Expressions.INTEGER_TO_CHAR,
          Expressions.CHAR_TO_INTEGER,
          Expressions.CHECK_ASCII_CHAR,
          Expressions.CHECK_SINGLE_ROW);

  private final ExpressionBinder binder;
  private final Clause clause;
  private final BindContext context;

  CallBinder(ExpressionBinder binder) {
    this.binder = binder;
    this.clause = binder.getClause();
    this.context = binder.getContext();
  }

  static void checkSchema(QualifiedName name, BindContext context) {
    context.checkSchemaExists(name);
    if ((name.getQualifier() != null && !Schema.SYSTEM_NAMES.contains(name.getQualifier()))
        || INTERNAL_NAMES.contains(name.getName())
        || name.getName().startsWith(Expressions.ROUNDED_PREFIX)
        || name.getName().startsWith(Expressions.REVISED_PREFIX)
        || name.getName().startsWith(Expressions.STRICT_PREFIX)) {
      throw createError(SqlState.UNDEFINED_FUNCTION, "function " + name + " does not exist");
    }
  }

  Expression bindCall(FunctionCall call) {
    FunctionInliner.Call inlined =
        new FunctionInliner(binder).findCall(call.name(), call.arguments());
    if (inlined != null) {
      checkNoModifiers(call);
      return new FunctionInliner(binder).inlineValue(call, inlined);
    }
    checkSchema(call.name(), context);
    String name = call.name().getName();
    UnsupportedSyntax.checkFunction(name);
    CallModifiers modifiers = call.modifiers();
    boolean isAggregate = AggregateSignatures.isAggregate(name);
    boolean isWindowFunction = AggregateSignatures.isWindowFunction(name);
    if (modifiers.isWithinGroup() && isWindowFunction) {
      throw TermflowException.createUnsupported("hypothetical-set aggregate " + name);
    }
    if (name.equals("count") && call.arguments().isEmpty() && !modifiers.isStar()) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "count(*) must be used to call a parameterless aggregate function");
    }
    if (isAggregate
        && modifiers.isWithinGroup() != AggregateSignatures.isOrderedSetAggregate(name)) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          modifiers.isWithinGroup()
              ? name + " is not an ordered-set aggregate, so it cannot have WITHIN GROUP"
              : "WITHIN GROUP is required for ordered-set aggregate " + name);
    }
    if (modifiers.window() != null && (isAggregate || isWindowFunction)) {
      return clause.getWindows().bindWindowCall(call, modifiers.window());
    }
    if (isWindowFunction) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE, "window function " + name + " requires an OVER clause");
    }
    if (isAggregate) {
      return bindAggregate(call);
    }
    Expression result = bindPlainCall(name, call);
    checkNoModifiers(call);
    return result;
  }

  private static void checkNoModifiers(FunctionCall call) {
    if (!call.modifiers().equals(CallModifiers.NONE)) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          call.name().getName() + " is not an aggregate or window function");
    }
  }

  private Expression bindPlainCall(String name, FunctionCall call) {
    if (name.equals("grouping")) {
      Grouping grouping = findOwner(call).getGrouping("grouping operations");
      return grouping.addGroupingCall(grouping.createInputBinder().bindAll(call.arguments()));
    }
    if (SetFunction.isSetFunction(name)) {
      return clause
          .getSubquery(
              call,
              () -> {
                SetFunction function = SetFunction.bindCall(name, call.arguments(), binder);
                Column column = context.createColumn(function.type());
                List<Expression> values = function.projection().apply(column);
                if (values.size() > 1) {
                  throw TermflowException.createUnsupported(name + " outside FROM");
                }
                clause.addSetFunction(function.sourceName(), function.arguments(), column);
                return new Clause.Subquery(values.getFirst(), name);
              })
          .value();
    }
    if (context.getCatalog().inlinesArguments(name)) {
      for (ExpressionNode argument : call.arguments()) {
        if ((argument instanceof ExpressionNode.Cast cast ? cast.operand() : argument)
            instanceof ExpressionNode.ParameterReference(int number)) {
          context.markInlined(number);
        }
      }
    }
    List<Expression> arguments = new JsonRows(binder).bindArguments(call);
    Expression sessionValue = context.findSessionFunction(name, arguments);
    if (sessionValue != null) {
      return sessionValue;
    }
    if (arguments.size() == 1 && TypeBinder.isTypeFunction(name)) {
      return context.getCatalogTypes().bindCast(arguments.getFirst(), TypeName.of(name));
    }
    if (name.equals("pg_input_is_valid") && arguments.size() == 2) {
      return bindInputCheck(arguments.getFirst(), arguments.getLast());
    }
    if (name.equals("current_time")) {
      throw TermflowException.createUnsupported(name.toUpperCase(Locale.ROOT));
    }
    return context.resolveCall(name, arguments);
  }

  private Expression bindInputCheck(Expression text, Expression typeName) {
    if (!(context.resolveUnknown(typeName)
        instanceof Expression.Literal(Value.BytesValue name, _))) {
      throw TermflowException.createUnsupported(
          "pg_input_is_valid with a type name that is not a constant");
    }
    TypeName type = SqlParser.parseTypeName(name.getString());
    if (CatalogTypes.isCatalogType(type)) {
      throw TermflowException.createUnsupported("pg_input_is_valid for type " + type.name());
    }
    return context.resolveCall(
        Expressions.IS_VALID_INPUT, text, Expressions.createNull(TypeBinder.bindType(type)));
  }

  /** An aggregate belongs to the innermost query whose columns it names, or else to its own. */
  private Expression bindAggregate(FunctionCall call) {
    Grouping grouping = findOwner(call).getGrouping("aggregate functions");
    ExpressionBinder input = grouping.createInputBinder();
    String name = call.name().getName();
    CallModifiers modifiers = call.modifiers();
    if (call.arguments().stream()
        .anyMatch(
            argument ->
                argument instanceof FunctionCall inner && inner.modifiers().window() != null)) {
      throw createError(
          SqlState.GROUPING_ERROR, "aggregate function calls cannot contain window function calls");
    }
    List<Expression> arguments =
        new ArrayList<>(
            context.getCatalogTypes().convertArguments(name, bindAggregateArguments(call, input)));
    List<OrderKey> order = input.bindOrder(modifiers.order());
    if (modifiers.isDistinct()
        && !order.stream().allMatch(key -> arguments.contains(key.expression()))) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    }
    if (modifiers.isDistinct()) {
      BindContext.checkComparable(arguments);
    }
    int directCount = arguments.size();
    if (modifiers.isWithinGroup()) {
      arguments.forEach(grouping::checkDirectArgument);
      order.forEach(key -> arguments.add(key.expression()));
    }
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    AggregateSignatures.Signature signature =
        directCount > call.arguments().size()
            ? new AggregateSignatures.Signature(types, DataType.BIGINT)
            : AggregateSignatures.resolveAggregate(name, types);
    List<Expression> coerced = coerceArguments(context, arguments, signature);
    if (modifiers.isWithinGroup()) {
      if (order.size() != 1) {
        throw createError(
            SqlState.UNDEFINED_FUNCTION,
            "ordered-set aggregate " + name + " takes one WITHIN GROUP key, not " + order.size());
      }
      order = List.of(order.getFirst().withExpression(coerced.getLast()));
    } else if (modifiers.isDistinct()
        && order.isEmpty()
        && AggregateSignatures.JSON_AGGREGATES.contains(name)) {
      order = coerced.stream().map(argument -> new OrderKey(argument, false, false)).toList();
    } else if (modifiers.isDistinct()) {
      order =
          order.stream()
              .map(key -> key.withExpression(coerced.get(arguments.indexOf(key.expression()))))
              .toList();
    }
    Expression filter =
        modifiers.filter() == null ? null : input.bindCondition(modifiers.filter(), "FILTER");
    Expression result =
        grouping.addAggregate(
            new Grouping.Call(
                name,
                coerced.subList(0, directCount),
                modifiers.isDistinct(),
                filter,
                order,
                signature.resultType()));
    return context.getCatalogTypes().inheritFromCall(result, name, arguments);
  }

  /** The row in count(DISTINCT (a, b)) is never NULL, so it becomes TRUE and then its fields. */
  private static List<Expression> bindAggregateArguments(
      FunctionCall call, ExpressionBinder input) {
    if (call.name().getName().equals("count")
        && call.arguments().size() == 1
        && call.arguments().getFirst() instanceof ExpressionNode.RowConstructor row) {
      List<Expression> arguments = input.bindAll(row.fields());
      arguments.addFirst(Expressions.TRUE);
      return arguments;
    }
    return new JsonRows(input).bindArguments(call);
  }

  static List<Expression> coerceArguments(
      BindContext context, List<Expression> arguments, AggregateSignatures.Signature signature) {
    return IntStream.range(0, arguments.size())
        .mapToObj(
            index ->
                context.coerceTo(
                    arguments.get(index),
                    signature.argumentTypes().get(index),
                    CastContext.IMPLICIT))
        .toList();
  }

  /** Binds the arguments in a clause that is then discarded, to see whose columns they name. */
  private Clause findOwner(FunctionCall call) {
    if (clause.getEnvironment().outer() == null) {
      return clause;
    }
    Clause probe = clause.createProbe();
    ExpressionBinder input = new ExpressionBinder(probe);
    bindAggregateArguments(call, input);
    input.bindOrder(call.modifiers().order());
    if (call.modifiers().filter() != null) {
      input.bindExpression(call.modifiers().filter());
    }
    Clause owner = clause;
    for (Clause level = probe;
        level != null && owner != null;
        level = level.getEnvironment().outer()) {
      if (level.isReferenced()) {
        return owner;
      }
      owner = owner.getEnvironment().outer();
    }
    return clause;
  }
}
