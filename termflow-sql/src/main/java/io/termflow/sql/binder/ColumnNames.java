package io.termflow.sql.binder;

import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.ExpressionNode.Case;
import io.termflow.sql.ast.ExpressionNode.Cast;
import io.termflow.sql.ast.ExpressionNode.Collate;
import io.termflow.sql.ast.ExpressionNode.ColumnReference;
import io.termflow.sql.ast.ExpressionNode.Exists;
import io.termflow.sql.ast.ExpressionNode.FunctionCall;
import io.termflow.sql.ast.ExpressionNode.ScalarSubquery;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's rules for the name of a result column that has no alias. */
final class ColumnNames {
  static final String ANONYMOUS = "?column?";

  private ColumnNames() {}

  /** {@code subqueryNames} gives the name of the column of a scalar subquery. */
  static String deriveName(ExpressionNode node, Function<ExpressionNode, String> subqueryNames) {
    String name = findStrongName(node, subqueryNames);
    return name != null
        ? name
        : switch (node) {
          case Cast cast -> cast.type().name();
          case Case _ -> "case";
          case Collate collate -> deriveName(collate.operand(), subqueryNames);
          case ExpressionNode.Subscript subscript -> deriveName(subscript.operand(), subqueryNames);
          default -> ANONYMOUS;
        };
  }

  /** Returns a name that takes precedence over that of an enclosing cast or CASE, or null. */
  private static @Nullable String findStrongName(
      @Nullable ExpressionNode node, Function<ExpressionNode, String> subqueryNames) {
    return switch (node) {
      case ColumnReference column -> column.name().getName();
      case FunctionCall call -> call.name().getName();
      case Exists _ -> "exists";
      case ExpressionNode.ArrayConstructor _, ExpressionNode.ArraySubquery _ -> "array";
      case ExpressionNode.Subscript subscript -> findStrongName(subscript.operand(), subqueryNames);
      case ScalarSubquery subquery -> subqueryNames.apply(subquery);
      case Cast cast -> findStrongName(cast.operand(), subqueryNames);
      case Collate collate -> findStrongName(collate.operand(), subqueryNames);
      case Case choice -> findStrongName(choice.otherwise(), subqueryNames);
      case null, default -> null;
    };
  }
}
