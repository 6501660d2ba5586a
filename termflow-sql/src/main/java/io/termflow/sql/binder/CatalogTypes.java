package io.termflow.sql.binder;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.ast.TypeName;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Binds the catalog types name and "char", which are represented by text, and oid, which is
 * represented by bigint. Only the result of a cast is known to have such a type. If a statement
 * passes that result on, it may not contain an operation for which the type would matter.
 */
final class CatalogTypes {
  private enum Type {
    NAME,
    CHAR,
    OID
  }

  /** The result of a cast. */
  private static final class Result {
    final Type type;

    /** The value without the check that a "char" sorts like its text. */
    final Expression uncheckedValue;

    /** Whether it can be an oid that equals a negative integer. */
    final boolean canWrap;

    /** Whether an operation that knows the type has consumed it. */
    boolean isConsumed;

    Result(Type type, Expression uncheckedValue, boolean canWrap) {
      this.type = type;
      this.uncheckedValue = uncheckedValue;
      this.canWrap = canWrap;
    }
  }

  private static final Map<String, Type> TYPES_BY_NAME =
      Map.of("name", Type.NAME, "char", Type.CHAR, "oid", Type.OID);
  private static final Set<TypeKind> SIGNED_KINDS = Set.of(TypeKind.SMALLINT, TypeKind.INTEGER);
  private static final Set<TypeKind> TEXT_KINDS =
      Set.of(TypeKind.UNKNOWN, TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.CHAR);
  private static final Set<String> EQUALITIES =
      Set.of(Expressions.IN, Expressions.IS_NOT_DISTINCT, Expressions.NULLIF, "!=");
  private static final String JSON_CONVERSIONS =
      "(array_)?to_jsonb?|jsonb?_(build_\\w+|(object_)?agg)";

  private final BindContext context;

  @SuppressWarnings("IdentityHashMapUsage") // An equal expression can have another type.
  private final Map<Expression, Result> results = new IdentityHashMap<>();

  CatalogTypes(BindContext context) {
    this.context = context;
  }

  /** A stored column would accept the values of the representing type. */
  static void checkColumnType(String columnName, TypeName name) {
    if (TYPES_BY_NAME.containsKey(name.name())) {
      throw TermflowException.createUnsupported(
          "column %s of type %s (use %s)"
              .formatted(
                  Errors.quoteName(columnName),
                  Errors.quoteName(name.name()),
                  TypeBinder.bindType(name)));
    }
  }

  /** Binds any explicit cast. */
  Expression bindCast(Expression operand, TypeName name) {
    DataType type = TypeBinder.bindType(name);
    Type target = TYPES_BY_NAME.get(name.name());
    Result source = results.get(operand);
    Expression value = source == null ? operand : source.uncheckedValue;
    if (source != null) {
      source.isConsumed = true;
    }
    if (target != null) {
      return canConvert(target, value) || context.hasStrictInput()
          ? convertTo(target, value, type)
          : context.resolveCast(value, type);
    }
    if (type.getElementType().kind() == TypeKind.INTEGER) {
      if (source != null && source.type != Type.NAME) {
        value =
            applyConversion(
                source.type == Type.CHAR ? Expressions.CHAR_TO_INTEGER : Expressions.OID_TO_INTEGER,
                value,
                PlanDefect.CATALOG_TYPE_CONVERSION);
      } else if (source == null
          && value.type().getElementType().kind() == TypeKind.TEXT
          && !(value instanceof Literal)) {
        refuseIfPassedOn(
            result -> result.type == Type.CHAR, "a cast of text to integer", "\"char\"");
      }
    }
    return context.resolveCast(value, type);
  }

  /** Returns the arguments with which the representing types give the result of {@code name}. */
  List<Expression> convertArguments(String name, List<Expression> arguments) {
    if (results.isEmpty()) {
      return arguments;
    }
    if (Expressions.isComparison(name) || EQUALITIES.contains(name)) {
      return convertOperands(arguments, name.equals(Expressions.NULLIF));
    }
    return name.matches(JSON_CONVERSIONS)
        ? Lists.mapList(arguments, this::convertForJson)
        : arguments;
  }

  private List<Expression> convertOperands(List<Expression> operands, boolean isReturned) {
    List<Result> known = operands.stream().map(results::get).filter(Objects::nonNull).toList();
    if (known.isEmpty()) {
      if (operands.stream().anyMatch(operand -> operand.type().kind() == TypeKind.BIGINT)
          && operands.stream().anyMatch(CatalogTypes::canBeNegativeInteger)) {
        refuseIfPassedOn(result -> result.canWrap, "a comparison of bigint and integer", "oid");
      }
      return operands;
    }
    known.forEach(result -> result.isConsumed |= !isReturned);
    Type type = known.getFirst().type;
    return Lists.mapList(
        operands,
        operand -> {
          if (type == Type.OID
              ? canBeNegativeInteger(operand)
              : operand instanceof Literal && BindContext.isUntyped(operand)) {
            Expression converted =
                convertTo(type, operand, type == Type.OID ? DataType.BIGINT : DataType.TEXT);
            results.remove(converted);
            return converted;
          }
          return operand;
        });
  }

  /** An oid is a string in JSON. */
  private Expression convertForJson(Expression argument) {
    if (results.get(argument) instanceof Result result && result.type == Type.OID) {
      result.isConsumed = true;
      context.getAvoidedDefects().add(PlanDefect.CATALOG_TYPE_CONVERSION);
      return context.resolveCast(argument, withShapeOf(argument, DataType.TEXT));
    }
    if (argument.type().getElementType().kind() == TypeKind.BIGINT) {
      refuseIfPassedOn(result -> result.type == Type.OID, "a conversion of bigint to JSON", "oid");
    }
    return argument;
  }

  /** Earlier releases accepted every cast to the representing type. */
  private static boolean canConvert(Type target, Expression operand) {
    TypeKind source = operand.type().getElementType().kind();
    return target == Type.NAME
        || TEXT_KINDS.contains(source)
        || source == TypeKind.INTEGER
        || (target == Type.OID && (source == TypeKind.SMALLINT || source == TypeKind.BIGINT));
  }

  private Expression convertTo(Type target, Expression operand, DataType type) {
    TypeKind source = operand.type().getElementType().kind();
    boolean isText = TEXT_KINDS.contains(source);
    if (!canConvert(target, operand)) {
      throw Errors.createError(
          SqlState.CANNOT_COERCE,
          "cannot cast type "
              + operand.type()
              + " to "
              + (target == Type.OID ? "oid" : "\"char\""));
    }
    boolean isScalarText =
        (isText || target == Type.NAME) && target != Type.OID && !type.kind().isArray();
    PlanDefect defect =
        isScalarText ? PlanDefect.CATALOG_TYPE_RANGE : PlanDefect.CATALOG_TYPE_CONVERSION;
    Expression value =
        switch (target) {
          case NAME ->
              applyConversion(Expressions.CAST_TO_NAME, context.resolveCast(operand, type), defect);
          case CHAR ->
              isText
                  ? applyConversion(
                      Expressions.CAST_TO_CHAR, context.resolveCast(operand, type), defect)
                  : applyConversion(Expressions.INTEGER_TO_CHAR, operand, defect);
          case OID ->
              applyConversion(
                  source == TypeKind.BIGINT ? Expressions.BIGINT_TO_OID : Expressions.CAST_TO_OID,
                  context.resolveCast(operand, type),
                  defect);
        };
    Expression checked =
        target == Type.CHAR && context.hasStrictInput()
            ? foldLiteral(context.resolveCall(Expressions.CHECK_ASCII_CHAR, value))
            : value;
    results.put(checked, new Result(target, value, target == Type.OID && canWrap(operand, value)));
    return checked;
  }

  /** The oids of the catalog, which drivers pass as parameters, are less than 2^31. */
  private boolean canWrap(Expression operand, Expression oid) {
    if (oid instanceof Literal(Value value, DataType type) && !type.kind().isArray()) {
      return !value.isNull() && value.getLong() > Integer.MAX_VALUE;
    }
    return !(operand instanceof Expression.Parameter)
        && (canBeNegativeInteger(operand) || !context.getDependencyIds().isEmpty());
  }

  /** Returns a new object. It records {@code defect} unless the conversion keeps a constant. */
  private Expression applyConversion(String name, Expression operand, PlanDefect defect) {
    Expression converted = foldLiteral(context.resolveCall(name, operand));
    if (!(converted instanceof Literal result
        && operand instanceof Literal input
        && result.value().equals(input.value()))) {
      context.getAvoidedDefects().add(defect);
    }
    return converted;
  }

  private Expression foldLiteral(Expression call) {
    return Expressions.getArguments(call).getFirst() instanceof Literal
        ? Expressions.foldConstants(call, context.getZone())
        : call;
  }

  /** The text of a stored view stays valid. */
  private void refuseIfPassedOn(Predicate<Result> isAffected, String operation, String typeName) {
    if (results.values().stream().anyMatch(result -> !result.isConsumed && isAffected.test(result))
        && context.getStoredNames() == null) {
      throw TermflowException.createUnsupported(
          operation + " in a statement that passes on a value of type " + typeName);
    }
  }

  private static boolean canBeNegativeInteger(Expression operand) {
    return SIGNED_KINDS.contains(operand.type().kind())
        && !(operand instanceof Literal(Value value, _)
            && (value.isNull() || value.getLong() >= 0));
  }

  private static DataType withShapeOf(Expression value, DataType elementType) {
    return value.type().kind().isArray() ? elementType.getArrayType() : elementType;
  }
}
