package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BIGINT;
import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.DATE;
import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.INTERVAL;
import static io.termflow.core.type.TypeKind.JSON;
import static io.termflow.core.type.TypeKind.JSONB;
import static io.termflow.core.type.TypeKind.NUMERIC;
import static io.termflow.core.type.TypeKind.REAL;
import static io.termflow.core.type.TypeKind.SMALLINT;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.core.type.TypeKind.TIME;
import static io.termflow.core.type.TypeKind.TIMESTAMP;
import static io.termflow.core.type.TypeKind.TIMESTAMPTZ;
import static io.termflow.core.type.TypeKind.UNKNOWN;
import static io.termflow.core.type.TypeKind.VARCHAR;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.Numerics;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** PostgreSQL's type categories, cast contexts and common types. */
final class TypeRules {
  static final List<TypeKind> INTEGER_KINDS = List.of(SMALLINT, INTEGER, BIGINT);

  /** In these categories, a type converts implicitly to each later one. */
  private static final List<TypeKind> NUMBER_KINDS =
      List.of(SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE);

  private static final List<TypeKind> TIME_KINDS = List.of(DATE, TIMESTAMP, TIMESTAMPTZ);

  /** Far enough below the limit of numerics that no quotient can exceed it. */
  private static final int MAX_BOUNDED_PRECISION = 64;

  private TypeRules() {}

  /** Returns the kind that selects overloads, in which varchar and char are text. */
  static TypeKind getBaseKind(DataType type) {
    return isString(type.kind()) ? TEXT : type.kind();
  }

  private static boolean isString(TypeKind kind) {
    return kind == VARCHAR || kind == TypeKind.CHAR;
  }

  /** Returns the preferred type of the category of {@code kind}, which identifies the category. */
  static TypeKind getPreferredKind(TypeKind kind) {
    if (kind.isArray()) {
      return getPreferredKind(kind.getElementKind()).getArrayKind();
    }
    return NUMBER_KINDS.contains(kind)
        ? DOUBLE
        : TIME_KINDS.contains(kind) ? TIMESTAMPTZ : isString(kind) ? TEXT : kind;
  }

  static boolean isInteger(DataType type) {
    return INTEGER_KINDS.contains(type.kind());
  }

  static boolean canCast(TypeKind source, TypeKind target, CastContext context) {
    TypeKind sourceCategory = getPreferredKind(source);
    TypeKind targetCategory = getPreferredKind(target);
    if (source == UNKNOWN || source == target) {
      return true;
    }
    if (source.isArray() && target.isArray()) {
      return canCast(source.getElementKind(), target.getElementKind(), context);
    }
    if ((source == TIME && target == INTERVAL)
        || (target.isShape() && (source == TypeKind.GEOMETRY || source == TypeKind.BYTEA))
        || (target == TypeKind.GEOMETRY && sourceCategory == TEXT)) {
      return true;
    }
    if ((source.isShape() && (target == TypeKind.BYTEA || target == TypeKind.GEOMETRY))
        || (source == TypeKind.GEOMETRY && (target == JSON || target == JSONB))) {
      return context == CastContext.EXPLICIT;
    }
    if (sourceCategory == targetCategory) {
      List<TypeKind> order = sourceCategory == DOUBLE ? NUMBER_KINDS : TIME_KINDS;
      return context != CastContext.IMPLICIT || order.indexOf(source) <= order.indexOf(target);
    }
    if (targetCategory == TEXT
        || (target == TIME && (source == INTERVAL || source == TIMESTAMP || source == TIMESTAMPTZ))
        || (source == JSON && target == JSONB)
        || (source == JSONB && target == JSON)) {
      return context != CastContext.IMPLICIT;
    }
    return context == CastContext.EXPLICIT
        && (sourceCategory == TEXT
            || (source == BOOLEAN && target == INTEGER)
            || (source == INTEGER && target == BOOLEAN)
            || (source == JSONB && (target == BOOLEAN || targetCategory == DOUBLE)));
  }

  /** Returns the narrowest numeric type that holds every value of {@code type} unchanged. */
  static DataType toNumericType(DataType type) {
    return switch (type.kind()) {
      case SMALLINT -> DataType.ofNumeric(5, 0);
      case INTEGER -> DataType.ofNumeric(10, 0);
      case BIGINT -> DataType.ofNumeric(19, 0);
      case NUMERIC -> type;
      default -> DataType.NUMERIC;
    };
  }

  /** Returns a numeric type with these digit counts, or the unconstrained one if they are large. */
  static DataType createNumericType(int integerDigits, int scale) {
    return integerDigits + scale > Numerics.MAX_DIGITS
        ? DataType.NUMERIC
        : DataType.ofNumeric(Math.max(1, integerDigits + scale), scale);
  }

  static int getIntegerDigits(DataType numeric) {
    return numeric.precision() - numeric.scale();
  }

  static DataType findCommonType(String construct, List<DataType> types) {
    TypeKind common = UNKNOWN;
    for (DataType type : types) {
      TypeKind kind = type.kind();
      if (kind != UNKNOWN
          && common != UNKNOWN
          && getPreferredKind(kind) != getPreferredKind(common)) {
        throw new TermflowException(
            SqlState.DATATYPE_MISMATCH,
            construct
                + " types "
                + common.getSqlName()
                + " and "
                + kind.getSqlName()
                + " cannot be matched");
      }
      if (!canCast(kind, common, CastContext.IMPLICIT) || common == UNKNOWN) {
        common = kind;
      }
    }
    if (common == NUMERIC) {
      List<DataType> numerics = types.stream().map(TypeRules::toNumericType).toList();
      int scale = numerics.getFirst().scale();
      return scale >= 0 && numerics.stream().allMatch(type -> type.scale() == scale)
          ? Collections.max(numerics, Comparator.comparingInt(DataType::precision))
          : DataType.NUMERIC;
    }
    return common == UNKNOWN
        ? DataType.TEXT
        : types.stream().distinct().count() == 1 ? types.getFirst() : DataType.of(common);
  }

  /** Returns whether {@code call} divides a number of few digits by an integer other than 0. */
  static boolean isBoundedQuotient(Expression.Call call) {
    DataType dividend = toNumericType(removeWidening(call.arguments().getFirst()).type());
    Expression divisor = removeWidening(call.arguments().getLast());
    return call.name().equals("/")
        && dividend.precision() >= 0
        && dividend.precision() <= MAX_BOUNDED_PRECISION
        && isInteger(divisor.type())
        && Expressions.isCall(divisor, Expressions.NULLIF)
        && Expressions.getArguments(divisor).getLast()
            instanceof Expression.Literal(Value.LongValue(long excluded), _)
        && excluded == 0;
  }

  /** Returns the operand of a cast to numeric that keeps its value and scale. */
  private static Expression removeWidening(Expression expression) {
    if (!(expression instanceof Expression.Call cast
        && cast.name().equals(Expressions.CAST)
        && cast.type().kind() == TypeKind.NUMERIC
        && Casts.isInfallible(cast))) {
      return expression;
    }
    Expression operand = cast.arguments().getFirst();
    return cast.type().scale() < 0 || cast.type().scale() == toNumericType(operand.type()).scale()
        ? removeWidening(operand)
        : expression;
  }
}
