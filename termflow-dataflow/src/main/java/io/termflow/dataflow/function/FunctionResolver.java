package io.termflow.dataflow.function;

import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression;
import java.time.ZoneId;
import java.util.List;

/**
 * Types calls and casts by PostgreSQL's rules. A literal or parameter of type UNKNOWN comes back as
 * a literal or parameter of the type that its context needs.
 */
public final class FunctionResolver {
  /** Creates a resolver that reads timestamptz literals in {@code zone}. */
  public FunctionResolver(ZoneId zone) {}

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
    throw TermflowException.createUnsupported("function " + name);
  }

  public Expression resolveCall(String name, Expression... arguments) {
    return resolveCall(name, List.of(arguments));
  }

  /**
   * Resolves {@code CAST(operand AS type)}. A cast to unconstrained numeric keeps the precision and
   * scale that the operand is known to have.
   */
  public Expression resolveCast(Expression operand, DataType type) {
    throw TermflowException.createUnsupported("cast");
  }

  /** Converts {@code operand} to exactly {@code type}, or fails if {@code context} has no cast. */
  public Expression coerceTo(Expression operand, DataType type, CastContext context) {
    throw TermflowException.createUnsupported("cast");
  }

  /** Gives an operand of type UNKNOWN the type text, as a select list does. */
  public Expression resolveUnknown(Expression operand) {
    return operand.type().kind() == TypeKind.UNKNOWN
        ? coerceTo(operand, DataType.TEXT, CastContext.IMPLICIT)
        : operand;
  }

  /**
   * Returns the type that holds all {@code types}; {@code construct}, such as UNION, is for errors.
   */
  public static DataType findCommonType(String construct, List<DataType> types) {
    throw TermflowException.createUnsupported(construct);
  }

  public static boolean canCast(DataType source, DataType target, CastContext context) {
    throw TermflowException.createUnsupported("cast");
  }
}
