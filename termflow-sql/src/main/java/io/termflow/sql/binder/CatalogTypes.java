package io.termflow.sql.binder;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.ast.TypeName;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Binds the catalog types name and "char", which are represented by text, and oid and regclass,
 * which are represented by bigint. The result of a cast has such a type, and so have the columns
 * and calls that return it. If a statement passes that result on, it may not contain an operation
 * on a value of unknown origin for which the type would matter.
 */
final class CatalogTypes {
  private enum Type {
    NAME,
    CHAR,
    OID,
    REGCLASS
  }

  /** A value of a catalog type. */
  private static final class Result {
    final Type type;

    /** False if the value has inherited its type. */
    final boolean isCast;

    /** The value without the check that a "char" sorts like its text. */
    final Expression uncheckedValue;

    /** Whether it can be an oid that equals a negative integer. */
    final boolean canWrap;

    /** Whether an operation that knows the type has consumed it. */
    boolean isConsumed;

    Result(Type type, boolean isCast, Expression uncheckedValue, boolean canWrap) {
      this.type = type;
      this.isCast = isCast;
      this.isConsumed = !isCast;
      this.uncheckedValue = uncheckedValue;
      this.canWrap = canWrap;
    }
  }

  private static final Map<String, Type> TYPES_BY_NAME =
      Map.of("name", Type.NAME, "char", Type.CHAR, "oid", Type.OID);
  private static final Set<TypeKind> SIGNED_KINDS = Set.of(TypeKind.SMALLINT, TypeKind.INTEGER);
  private static final Set<TypeKind> TEXT_KINDS =
      Set.of(TypeKind.UNKNOWN, TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.CHAR);
  private static final Map<Type, Set<TypeKind>> IMPLICIT_SOURCES =
      Map.of(
          Type.NAME,
          TEXT_KINDS,
          Type.OID,
          Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT));
  private static final Set<String> EQUALITIES =
      Set.of(Expressions.IN, Expressions.IS_NOT_DISTINCT, Expressions.NULLIF, "!=");
  private static final String JSON_CONVERSIONS =
      "(array_)?to_jsonb?|jsonb?_(build_\\w+|(object_)?agg)";

  private static final Set<String> TEXT_CONVERSIONS = Set.of("||", "concat", "concat_ws", "format");

  private final BindContext context;

  private final Map<Column, Result> resultsByColumn = new HashMap<>();

  @SuppressWarnings("IdentityHashMapUsage") // An equal expression can have another type.
  private final Map<Expression, Result> results = new IdentityHashMap<>();

  CatalogTypes(BindContext context) {
    this.context = context;
  }

  static boolean isCatalogType(TypeName name) {
    return TYPES_BY_NAME.containsKey(name.name());
  }

  /** A stored column would accept the values of the representing type. */
  static void checkColumnType(String columnName, TypeName name) {
    if (isCatalogType(name)) {
      throw TermflowException.createUnsupported(
          "column %s of type %s (use %s)"
              .formatted(
                  Errors.quoteName(columnName),
                  Errors.quoteName(name.name()),
                  TypeBinder.bindType(name)));
    }
  }

  /** {@code oid} is the result of a cast to regclass. */
  Expression markRegclass(Expression oid) {
    results.put(oid, new Result(Type.REGCLASS, /* isCast= */ false, oid, /* canWrap= */ false));
    return oid;
  }

  private boolean isRegclass(Expression value) {
    return !results.isEmpty()
        && findResult(value) instanceof Result result
        && result.type == Type.REGCLASS;
  }

  /** Returns the relation's name if {@code value} is a regclass and {@code target} is text. */
  Expression convertRegclass(Expression value, DataType target) {
    if (!isRegclass(value) || !TEXT_KINDS.contains(target.getElementType().kind())) {
      return value;
    }
    if (value.type().kind().isArray()) {
      throw TermflowException.createUnsupported(
          "the text of an array of regclass (cast its elements to text)");
    }
    return context.getCatalog().formatRelation(value);
  }

  /** Returns {@code plan} with the name in place of each regclass that it sends to the client. */
  LogicalPlan convertOutput(LogicalPlan plan) {
    return context.getStoredNames() != null
            || plan.getColumns().stream().noneMatch(this::isRegclass)
        ? plan
        : context.createProject(
            plan,
            Lists.mapList(plan.getColumns(), column -> convertRegclass(column, DataType.TEXT)));
  }

  /** Binds any explicit cast. */
  Expression bindCast(Expression operand, TypeName name) {
    DataType type = TypeBinder.bindType(name);
    if (isRegclass(operand) && !operand.type().kind().isArray()) {
      // The result must be another object, which has no catalog type.
      return bindCast(
          TEXT_KINDS.contains(type.kind())
              ? convertRegclass(operand, type)
              : operand instanceof Literal(Value oid, DataType oidType)
                  ? new Literal(oid, oidType)
                  : context.resolveCall("+", operand, Expressions.createBigint(0)),
          name);
    }
    Type target = TYPES_BY_NAME.get(name.name());
    Result source = findResult(operand);
    Expression value = source == null ? operand : source.uncheckedValue;
    if (source != null) {
      source.isConsumed = true;
    }
    if (target != null) {
      return canConvert(target, value) || context.hasStrictInput()
          ? convertTo(target, value, type, /* isCast= */ true)
          : context.resolveCast(value, type);
    }
    if (type.getElementType().kind() == TypeKind.INTEGER) {
      if (source != null && source.type != Type.NAME && source.type != Type.REGCLASS) {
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
    if (TEXT_CONVERSIONS.contains(name)
        && arguments.stream().anyMatch(this::isRegclass)
        && arguments.stream().noneMatch(argument -> argument.type().kind().isArray())) {
      return Lists.mapList(arguments, argument -> convertRegclass(argument, DataType.TEXT));
    }
    if (name.matches(JSON_CONVERSIONS)) {
      return Lists.mapList(
          arguments, argument -> convertForJson(convertRegclass(argument, DataType.TEXT)));
    }
    PolymorphicCall call = PolymorphicCall.create(name, arguments);
    List<Expression> values = Lists.mapList(call.indexes(), arguments::get);
    if (findCommonType(values) instanceof Type type) {
      List<Expression> converted = new ArrayList<>(arguments);
      boolean hasArray = values.stream().anyMatch(value -> value.type().kind().isArray());
      for (int index : call.indexes()) {
        boolean isArray = call.isArray(index, hasArray);
        converted.set(index, convertAlternative(type, arguments.get(index), isArray));
      }
      return converted;
    }
    return arguments;
  }

  /** Gives {@code result} the catalog type of the converted {@code arguments} that it returns. */
  <T extends Expression> T inheritFromCall(T result, String name, List<Expression> arguments) {
    if (results.isEmpty()) {
      return result;
    }
    PolymorphicCall call = PolymorphicCall.create(name, arguments);
    List<Expression> values = Lists.mapList(call.indexes(), arguments::get);
    // PostgreSQL computes the extremes of name and "char" as text.
    boolean isExtreme = name.equals("min") || name.equals("max");
    return isExtreme && findCommonType(values) != Type.OID ? result : inheritType(result, values);
  }

  /** Gives {@code result}, which is one of {@code values} or holds them, their catalog type. */
  <T extends Expression> T inheritType(T result, List<? extends Expression> values) {
    if (findCommonType(values) instanceof Type type
        && result.type().getElementType().kind() == getRepresentation(type).kind()
        && findResult(result) == null) {
      Result inherited = new Result(type, /* isCast= */ false, result, type == Type.OID);
      if (result instanceof Column column) {
        resultsByColumn.put(column, inherited);
      } else {
        results.put(result, inherited);
      }
    }
    return result;
  }

  /** Converts the alternative {@code values} of one result to their common catalog type. */
  List<Expression> convertAlternatives(List<Expression> values) {
    if (findCommonType(values) instanceof Type type) {
      boolean isArray = values.stream().anyMatch(value -> value.type().kind().isArray());
      return Lists.mapList(values, value -> convertAlternative(type, value, isArray));
    }
    return values;
  }

  /** Converts {@code operand}, an array if {@code isArray}, for a comparison with {@code other}. */
  Expression convertOperand(Expression operand, boolean isArray, Expression other) {
    if (findResult(other) instanceof Result known
        && known.type != Type.REGCLASS
        && (known.type == Type.OID
            ? canBeNegativeInteger(operand) || isUntypedLiteral(operand)
            : BindContext.isUntyped(operand))) {
      DataType type = getRepresentation(known.type);
      Expression converted =
          convertTo(known.type, operand, isArray ? type.getArrayType() : type, known.isCast);
      results.remove(converted);
      return converted;
    }
    return operand;
  }

  private @Nullable Result findResult(Expression value) {
    return value instanceof Column column ? resultsByColumn.get(column) : results.get(value);
  }

  /** Returns null unless PostgreSQL resolves {@code values} to a catalog type. */
  private @Nullable Type findCommonType(List<? extends Expression> values) {
    if (results.isEmpty()) {
      return null;
    }
    Type common = null;
    Set<TypeKind> otherKinds = EnumSet.noneOf(TypeKind.class);
    for (Expression value : values) {
      Result result = findResult(value);
      if (result == null) {
        otherKinds.add(value.type().getElementType().kind());
      } else if (common == null) {
        // The types name and text convert to each other, so the earlier one prevails.
        if (otherKinds.contains(TypeKind.TEXT)) {
          return null;
        }
        common = result.type;
      } else if (common != result.type) {
        return null;
      }
    }
    otherKinds.remove(TypeKind.UNKNOWN);
    return common != null && IMPLICIT_SOURCES.getOrDefault(common, Set.of()).containsAll(otherKinds)
        ? common
        : null;
  }

  private Expression convertAlternative(Type type, Expression value, boolean isArray) {
    if (type == Type.REGCLASS
        || findResult(value) != null
        || value.equals(Expressions.createNull(DataType.UNKNOWN))) {
      return value;
    }
    DataType element = getRepresentation(type);
    DataType target =
        BindContext.isUntyped(value) && isArray
            ? element.getArrayType()
            : withShapeOf(value, element);
    return convertTo(type, value, target, /* isCast= */ false);
  }

  private List<Expression> convertOperands(List<Expression> operands, boolean isReturned) {
    List<Expression> known =
        operands.stream().filter(operand -> findResult(operand) != null).toList();
    if (known.isEmpty()) {
      if (operands.stream().anyMatch(operand -> operand.type().kind() == TypeKind.BIGINT)
          && operands.stream().anyMatch(CatalogTypes::canBeNegativeInteger)) {
        refuseIfPassedOn(result -> result.canWrap, "a comparison of bigint and integer", "oid");
      }
      return operands;
    }
    known.forEach(operand -> requireNonNull(findResult(operand)).isConsumed |= !isReturned);
    Expression first = known.getFirst();
    return Lists.mapList(
        operands, operand -> convertOperand(operand, first.type().kind().isArray(), first));
  }

  /** An oid is a string in JSON. */
  private Expression convertForJson(Expression argument) {
    if (findResult(argument) instanceof Result result && result.type == Type.OID) {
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

  /** Without {@code isCast}, release 9ed61b1f omitted the conversion. */
  private Expression convertTo(Type target, Expression operand, DataType type, boolean isCast) {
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
        isScalarText && isCast ? PlanDefect.CATALOG_TYPE_RANGE : PlanDefect.CATALOG_TYPE_CONVERSION;
    Expression value =
        switch (target) {
          case NAME ->
              applyConversion(Expressions.CAST_TO_NAME, context.resolveCast(operand, type), defect);
          case CHAR ->
              isText
                  ? applyConversion(
                      Expressions.CAST_TO_CHAR, context.resolveCast(operand, type), defect)
                  : applyConversion(Expressions.INTEGER_TO_CHAR, operand, defect);
          case OID, REGCLASS ->
              applyConversion(
                  source == TypeKind.BIGINT ? Expressions.BIGINT_TO_OID : Expressions.CAST_TO_OID,
                  context.resolveCast(operand, type),
                  defect);
        };
    Expression checked =
        target == Type.CHAR && context.hasStrictInput()
            ? foldLiteral(context.resolveCall(Expressions.CHECK_ASCII_CHAR, value))
            : value;
    results.put(
        checked, new Result(target, isCast, value, target == Type.OID && canWrap(operand, value)));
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

  private static boolean isUntypedLiteral(Expression operand) {
    return operand instanceof Literal && BindContext.isUntyped(operand);
  }

  private static DataType getRepresentation(Type type) {
    return type == Type.OID || type == Type.REGCLASS ? DataType.BIGINT : DataType.TEXT;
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
