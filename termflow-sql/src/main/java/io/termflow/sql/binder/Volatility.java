package io.termflow.sql.binder;

import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Decides which expressions PostgreSQL folds to constants. It folds immutable functions and casts,
 * but not stable ones, and that decides which expressions denote a key of grouping sets.
 */
final class Volatility {
  private static final Set<String> STABLE_FUNCTIONS =
      Set.of(
          "array_to_json",
          "array_to_string",
          "concat",
          "concat_ws",
          "convert_from",
          "convert_to",
          "format",
          "format_type",
          "json_build_array",
          "json_build_object",
          "jsonb_build_array",
          "jsonb_build_object",
          "make_timestamptz",
          "to_char",
          "to_date",
          "to_json",
          "to_jsonb");

  private static final Set<TypeKind> TEXT_KINDS =
      Set.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.CHAR);

  /** The types whose text depends on a setting. */
  private static final Set<TypeKind> STYLED_KINDS =
      Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ, TypeKind.INTERVAL);

  private Volatility() {}

  /** Applies {@link #markStable} to {@code call}, which was resolved from {@code arguments}. */
  static Expression markCall(String name, List<Expression> arguments, Expression call) {
    if ((name.equals(Expressions.CASE) || name.equals(Expressions.COALESCE))
        && arguments.size() > 1) {
      // Folding can discard the branch that has a stable cast.
      List<Expression> branches = new ArrayList<>(Expressions.getArguments(call));
      for (int index = 0; index < branches.size(); index++) {
        if (isStableCast(arguments.get(index).type(), branches.get(index).type())) {
          branches.set(index, markStable(branches.get(index)));
        }
      }
      return new Expression.Call(name, branches, call.type());
    }
    return isStableCall(name, arguments, call.type()) ? markStable(call) : call;
  }

  /** {@code arguments} precede their implicit casts, which count as a part of the call. */
  private static boolean isStableCall(
      String name, List<Expression> arguments, DataType resultType) {
    List<TypeKind> kinds =
        arguments.stream().map(argument -> argument.type().getElementType().kind()).toList();
    boolean hasInstant = kinds.contains(TypeKind.TIMESTAMPTZ);
    boolean hasDate = kinds.contains(TypeKind.DATE);
    boolean returnsInstant = resultType.kind() == TypeKind.TIMESTAMPTZ;
    return switch (name) {
      case "to_timestamp" -> arguments.size() == 2;
      case "date_part", "extract" -> hasInstant;
      case "date_trunc", "+", "-" -> returnsInstant || hasInstant && hasLocalTime(kinds);
      case "timezone" -> hasDate;
      case "age" -> hasLocalTime(kinds) && (hasInstant || !kinds.contains(TypeKind.TIMESTAMP));
      case "||", "quote_literal" ->
          arguments.stream().anyMatch(argument -> isStableCast(argument.type(), resultType));
      default ->
          STABLE_FUNCTIONS.contains(name)
              || (hasLocalTime(kinds) && (hasInstant || returnsInstant));
    };
  }

  static boolean isStableCast(DataType source, DataType target) {
    TypeKind from = source.getElementType().kind();
    TypeKind to = target.getElementType().kind();
    if (from == TypeKind.UNKNOWN) {
      return false;
    }
    if (source.kind().isArray() != target.kind().isArray()) {
      return !target.kind().isArray() || TEXT_KINDS.contains(from);
    }
    return TEXT_KINDS.contains(from)
        ? STYLED_KINDS.contains(to) || to == TypeKind.TIME
        : TEXT_KINDS.contains(to)
            ? STYLED_KINDS.contains(from)
            : (from == TypeKind.TIMESTAMPTZ) != (to == TypeKind.TIMESTAMPTZ);
  }

  /**
   * Distinguishes the result of a stable operation on constants from an equal constant, which it
   * may already have become. The planner removes the marker when it folds constants.
   */
  static Expression markStable(Expression value) {
    return Expressions.containsNode(value, Volatility::isVariable)
        ? value
        : Expressions.createCall(Expressions.COALESCE, value.type(), value);
  }

  static boolean isMarkedLiteral(Expression value) {
    return isMarker(value)
        && (Expressions.getArguments(value).getFirst() instanceof Expression.Literal
            || isMarkedLiteral(Expressions.getArguments(value).getFirst()));
  }

  /** A parameter counts as a constant, as in a plan for its values. */
  static boolean foldsToConstant(Expression expression, ZoneId zone) {
    Expression opaque =
        Expressions.rewriteNodes(
            expression, node -> isMarker(node) ? new Expression.Column(0, node.type()) : node);
    return !Expressions.containsNode(opaque, Volatility::isVariable)
        || Expressions.foldConstants(opaque, zone) instanceof Expression.Literal;
  }

  private static boolean isMarker(Expression node) {
    return Expressions.isCall(node, Expressions.COALESCE)
        && Expressions.getArguments(node).size() == 1;
  }

  private static boolean isVariable(Expression node) {
    return node instanceof Expression.Column || node instanceof Expression.Now;
  }

  private static boolean hasLocalTime(List<TypeKind> kinds) {
    return kinds.contains(TypeKind.DATE) || kinds.contains(TypeKind.TIMESTAMP);
  }
}
