package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.UNKNOWN;
import static io.termflow.dataflow.function.Overload.ANY;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.plan.Expression.Parameter;
import io.termflow.dataflow.value.Numerics;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Types calls and casts by PostgreSQL's rules. A literal or parameter of type UNKNOWN comes back as
 * a literal or parameter of the type that its context needs.
 */
public final class FunctionResolver {
  private static final Set<String> VOLATILE_FUNCTIONS =
      Set.of(
          "random",
          "random_normal",
          "setseed",
          "gen_random_uuid",
          "uuid_generate_v1",
          "uuid_generate_v4",
          "clock_timestamp",
          "timeofday",
          "nextval",
          "currval",
          "setval",
          "lastval",
          "pg_sleep");

  /** PostgreSQL's functions that need a missing type or are not implemented. */
  private static final String UNSUPPORTED_FUNCTIONS =
      "(array|json|jsonb|postgis|regexp|st|ts|xml)_\\w+|row_to_json|to_number|to_tsvector|to_tsquery|convert|[gs]et_bit|set_byte|current_time|overlaps|factorial|quote_nullable";

  /** The functions that see the padding of a char value as their first argument. */
  private static final Set<String> PADDING_FUNCTIONS =
      Set.of("~~", "~~*", "!~~", "!~~*", "~", "~*", "!~", "!~*", "octet_length");

  private final ZoneId literalZone;
  private final @Nullable ZoneId zone;
  private final boolean hasStrictInput;
  private final ComparisonResolver comparisons = new ComparisonResolver(this);

  /** Creates a resolver that reads timestamptz literals in {@code zone}. */
  public FunctionResolver(ZoneId zone) {
    this(zone, zone);
  }

  /**
   * Reads timestamptz literals in {@code literalZone}, and evaluates other constant casts in {@code
   * zone}. Without {@code zone}, the casts that depend on one remain calls.
   */
  public FunctionResolver(ZoneId literalZone, @Nullable ZoneId zone) {
    this(literalZone, zone, true);
  }

  private FunctionResolver(ZoneId literalZone, @Nullable ZoneId zone, boolean hasStrictInput) {
    this.literalZone = literalZone;
    this.zone = zone;
    this.hasStrictInput = hasStrictInput;
  }

  /** Without {@code isStrict}, casts and literals accept the text that release 9ed61b1f did. */
  public FunctionResolver withStrictInput(boolean isStrict) {
    return new FunctionResolver(literalZone, zone, isStrict);
  }

  /**
   * Resolves a scalar function by its lower-case name, an operator by its symbol (one argument for
   * a prefix operator), or a special call that {@code Expressions} names (AND, OR, NOT, CASE,
   * COALESCE, NULLIF, GREATEST, LEAST, IS_NULL, IN, IS_NOT_DISTINCT and the comparisons).
   *
   * <p>SQL syntax maps to PostgreSQL's own functions: LIKE is "~~", ILIKE "~~*", their negations
   * "!~~" and "!~~*"; ESCAPE wraps the pattern in like_escape(pattern, escape); SIMILAR TO is "~"
   * with similar_to_escape(pattern[, escape]); and extract(field text, value), timezone(zone,
   * value), position(string, substring), substring, overlay, btrim, ltrim and rtrim. now(),
   * current_timestamp, current_date and localtimestamp are calls without arguments.
   */
  public Expression resolveCall(String name, List<Expression> arguments) {
    if (VOLATILE_FUNCTIONS.contains(name)) {
      throw TermflowException.createUnsupported("non-deterministic function " + name + "()");
    }
    if (arguments.isEmpty()) {
      return resolveOverload(name, arguments);
    }
    if (arguments.size() == 2
        && (Expressions.isComparison(name) || name.equals(Expressions.IS_NOT_DISTINCT))) {
      return new Call(name, comparisons.alignOperands(name, arguments), DataType.BOOLEAN);
    }
    Expression arrayCall = new ArrayResolver(this).tryResolveCall(name, arguments);
    if (arrayCall != null) {
      return arrayCall;
    }
    return switch (name) {
      case "!=" -> resolveCall(Expressions.NOT_EQUAL, arguments);
      case Expressions.AND -> Expressions.joinConjuncts(coerceConditions(name, arguments));
      case Expressions.OR -> Expressions.joinDisjuncts(coerceConditions(name, arguments));
      case Expressions.NOT -> Expressions.createNot(coerceConditions(name, arguments).getFirst());
      case Expressions.CASE -> resolveCase(arguments);
      case Expressions.COALESCE, Expressions.GREATEST, Expressions.LEAST -> {
        List<Expression> unified = unifyTypes(name, arguments);
        if (!name.equals(Expressions.COALESCE)) {
          checkComparable(unified.getFirst().type());
        }
        yield unified.size() == 1
            ? unified.getFirst()
            : new Call(name, unified, unified.getFirst().type());
      }
      case Expressions.NULLIF -> comparisons.resolveNullIf(arguments);
      case Expressions.IN -> comparisons.resolveIn(arguments);
      default -> resolveOverload(name, arguments);
    };
  }

  public Expression resolveCall(String name, Expression... arguments) {
    return resolveCall(name, List.of(arguments));
  }

  /**
   * Resolves {@code CAST(operand AS type)}. A cast to unconstrained numeric keeps the precision and
   * scale that the operand is known to have.
   */
  public Expression resolveCast(Expression operand, DataType type) {
    if (!type.equals(DataType.NUMERIC)) {
      return coerceTo(operand, type, CastContext.EXPLICIT);
    }
    Expression cast =
        coerceTo(operand, TypeRules.toNumericType(operand.type()), CastContext.EXPLICIT);
    return cast instanceof Literal(Value value, DataType castType) && !value.isNull()
        ? Expressions.createNumeric(Numerics.fromValue(value, castType))
        : cast;
  }

  /** Converts {@code operand} to exactly {@code type}, or fails if {@code context} has no cast. */
  public Expression coerceTo(Expression operand, DataType type, CastContext context) {
    DataType source = operand.type();
    if (source.equals(type)) {
      return operand;
    }
    if (!canCast(source, type, context)) {
      throw new TermflowException(
          context == CastContext.EXPLICIT ? SqlState.CANNOT_COERCE : SqlState.DATATYPE_MISMATCH,
          "cannot cast type "
              + source.kind().getSqlName()
              + " to "
              + type.kind().getSqlName()
              + (context == CastContext.EXPLICIT ? "" : " without an explicit cast"));
    }
    if (type.kind().isArray() && !source.kind().isArray() && type.precision() >= 0) {
      // Parsing refuses a long element, which an explicit cast truncates.
      return coerceTo(coerceTo(operand, DataType.of(type.kind()), context), type, context);
    }
    if (source.kind() == UNKNOWN && operand instanceof Parameter parameter) {
      return coerceTo(new Parameter(parameter.index(), DataType.of(type.kind())), type, context);
    }
    Expression cast =
        TypeRules.getBaseKind(type.getElementType()) == TypeKind.TEXT
                && type.precision() >= 0
                && context != CastContext.EXPLICIT
            ? Expressions.createCall(
                CoreFunctions.ASSIGN_VARCHAR, type, convertToText(operand, type, context))
            : createCast(operand, type);
    if (!(operand instanceof Literal)) {
      return cast;
    }
    if (source.kind() == UNKNOWN) {
      return new Literal(ExpressionCompiler.evaluateConstant(cast, literalZone, 0), type);
    } else if (zone != null) {
      return Expressions.foldConstants(cast, zone);
    }
    return source.getElementType().kind() == TypeKind.TIMESTAMPTZ
            || type.getElementType().kind() == TypeKind.TIMESTAMPTZ
        ? cast
        : Expressions.foldConstants(cast, literalZone);
  }

  private Expression createCast(Expression operand, DataType type) {
    if (hasStrictInput && Casts.needsStrictCast(operand.type(), type)) {
      return Expressions.createCall(Expressions.STRICT_CAST, type, operand);
    }
    // A plain cast reads an untyped literal strictly, but not a text.
    return Expressions.createCall(
        Expressions.CAST,
        type,
        !hasStrictInput
                && operand instanceof Literal(Value value, DataType source)
                && source.kind() == UNKNOWN
                && Casts.needsStrictCast(DataType.TEXT, type)
            ? new Literal(value, DataType.TEXT)
            : operand);
  }

  /** An element's cast to text can differ from its form in an array's text, as true does from t. */
  private Expression convertToText(Expression operand, DataType target, CastContext context) {
    return coerceTo(
        target.kind().isArray()
            ? coerceTo(operand, DataType.TEXT.getArrayType(), context)
            : operand,
        DataType.TEXT,
        context);
  }

  /** Gives an operand of type UNKNOWN the type text, as a select list does. */
  public Expression resolveUnknown(Expression operand) {
    return operand.type().kind() == UNKNOWN
        ? coerceTo(operand, DataType.TEXT, CastContext.IMPLICIT)
        : operand;
  }

  /**
   * Returns the type that holds all {@code types}; {@code construct}, such as UNION, is for errors.
   * An UNKNOWN among them removes the precision, so leave out the types of NULL literals.
   */
  public static DataType findCommonType(String construct, List<DataType> types) {
    return TypeRules.findCommonType(construct, types);
  }

  /**
   * Returns the index of the best of {@code signatures} for a call of {@code name}, or -1 if none
   * accepts {@code arguments}. With {@code includesBuiltIn}, it is also -1 if a built-in function
   * is better, or has the same parameter types.
   */
  public static int selectSignature(
      String name,
      List<List<TypeKind>> signatures,
      boolean includesBuiltIn,
      List<Expression> arguments) {
    return OverloadSelector.selectSignature(name, signatures, includesBuiltIn, arguments);
  }

  public static boolean canCast(DataType source, DataType target, CastContext context) {
    return TypeRules.canCast(source.kind(), target.kind(), context);
  }

  /** Fails unless values of {@code type} can be sorted and grouped. */
  public static void checkComparable(DataType type) {
    if (!isComparable(type)) {
      throw new TermflowException(
          SqlState.UNDEFINED_FUNCTION,
          "could not identify an equality or ordering operator for type " + type + "; use jsonb");
    }
  }

  static boolean isComparable(DataType type) {
    return type.kind().getElementKind() != TypeKind.JSON;
  }

  private Expression resolveOverload(String name, List<Expression> arguments) {
    if (name.equals(Expressions.CAST)
        || name.equals(Expressions.CANONICAL_KEY)
        || name.equals(Expressions.SHAPE_BOUND)
        || name.equals(Expressions.MICROSECONDS_BETWEEN)
        || name.equals(Expressions.MICROSECONDS_TO_INTERVAL)
        || name.equals(CoreFunctions.ASSIGN_VARCHAR)) {
      throw OverloadSelector.createError(SqlState.UNDEFINED_FUNCTION, name, arguments);
    }
    if (Functions.listOverloads(name).isEmpty() && name.matches(UNSUPPORTED_FUNCTIONS)) {
      throw TermflowException.createUnsupported("function " + name + "()");
    }
    Overload overload = OverloadSelector.selectOverload(name, arguments);
    List<Expression> coerced = new ArrayList<>();
    for (Expression argument : arguments) {
      TypeKind parameter = overload.getParameter(coerced.size());
      boolean keepsPadding =
          coerced.isEmpty() && isChar(argument) && PADDING_FUNCTIONS.contains(name);
      coerced.add(
          parameter == ANY || keepsPadding
              ? resolveUnknown(argument)
              : coerceKind(argument, parameter));
    }
    return overload.createCall(name, coerced);
  }

  Expression coerceKind(Expression operand, TypeKind kind) {
    return TypeRules.getBaseKind(operand.type()) == kind && !isChar(operand)
        ? operand
        : resolveCast(operand, DataType.of(kind));
  }

  static boolean isChar(Expression operand) {
    return operand.type().kind() == TypeKind.CHAR;
  }

  List<Expression> coerceAll(List<Expression> operands, DataType type) {
    return operands.stream().map(operand -> coerceTo(operand, type, CastContext.IMPLICIT)).toList();
  }

  private List<Expression> coerceConditions(String construct, List<Expression> conditions) {
    for (Expression condition : conditions) {
      if (!canCast(condition.type(), DataType.BOOLEAN, CastContext.IMPLICIT)) {
        throw new TermflowException(
            SqlState.DATATYPE_MISMATCH,
            "argument of "
                + construct.toUpperCase(Locale.ROOT)
                + " must be type boolean, not type "
                + condition.type().kind().getSqlName());
      }
    }
    return coerceAll(conditions, DataType.BOOLEAN);
  }

  private List<Expression> unifyTypes(String construct, List<Expression> operands) {
    List<DataType> types =
        operands.stream()
            .filter(operand -> !operand.equals(Expressions.createNull(DataType.UNKNOWN)))
            .map(Expression::type)
            .toList();
    return coerceAll(operands, findCommonType(construct.toUpperCase(Locale.ROOT), types));
  }

  private Expression resolveCase(List<Expression> arguments) {
    List<Expression> results = new ArrayList<>(List.of(arguments.getLast()));
    for (int index = 1; index < arguments.size(); index += 2) {
      results.add(arguments.get(index));
    }
    List<Expression> unified = unifyTypes(Expressions.CASE, results);
    List<Expression> resolved = new ArrayList<>();
    for (int index = 0; index + 1 < arguments.size(); index += 2) {
      resolved.addAll(coerceConditions("CASE/WHEN", List.of(arguments.get(index))));
      resolved.add(unified.get(1 + index / 2));
    }
    resolved.add(unified.getFirst());
    return new Call(Expressions.CASE, resolved, unified.getFirst().type());
  }
}
