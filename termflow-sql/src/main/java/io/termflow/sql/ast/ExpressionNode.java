package io.termflow.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax of an expression. Special forms such as EXTRACT are reduced to function calls. */
public sealed interface ExpressionNode {
  /** A string constant, or NULL. */
  record StringConstant(@Nullable String text) implements ExpressionNode {}

  record NumberConstant(String text) implements ExpressionNode {}

  record BooleanConstant(boolean value) implements ExpressionNode {}

  /** {@code number} counts from 1. */
  record ParameterReference(int number) implements ExpressionNode {}

  /** The keyword DEFAULT in INSERT or UPDATE. */
  record DefaultValue() implements ExpressionNode {}

  record ColumnReference(QualifiedName name) implements ExpressionNode {}

  /** {@code *} or {@code relation.*}. */
  record Star(@Nullable QualifiedName relation) implements ExpressionNode {}

  record Cast(ExpressionNode operand, TypeName type) implements ExpressionNode {}

  record Collate(ExpressionNode operand, String collation) implements ExpressionNode {}

  /** A prefix or infix operator. LIKE and its variants use PostgreSQL's symbols, such as ~~. */
  record Operation(String symbol, List<ExpressionNode> operands) implements ExpressionNode {}

  record Logical(boolean isAnd, List<ExpressionNode> operands) implements ExpressionNode {}

  record Not(ExpressionNode operand) implements ExpressionNode {}

  record NullTest(ExpressionNode operand, boolean isNegated) implements ExpressionNode {}

  /** IS TRUE, IS FALSE or, with a null {@code value}, IS UNKNOWN. */
  record BooleanTest(ExpressionNode operand, @Nullable Boolean value) implements ExpressionNode {}

  record IsDistinct(ExpressionNode left, ExpressionNode right) implements ExpressionNode {}

  record Between(
      ExpressionNode operand, ExpressionNode low, ExpressionNode high, boolean isSymmetric)
      implements ExpressionNode {}

  record InList(ExpressionNode operand, List<ExpressionNode> items) implements ExpressionNode {}

  /** {@code left symbol ANY (array)}, or ALL. */
  record ArrayComparison(ExpressionNode left, String symbol, boolean isAll, ExpressionNode array)
      implements ExpressionNode {}

  /** {@code left symbol ANY (query)}, or ALL; IN is = ANY. */
  record SubqueryComparison(ExpressionNode left, String symbol, boolean isAll, QueryNode query)
      implements ExpressionNode {}

  record Exists(QueryNode query) implements ExpressionNode {}

  record ScalarSubquery(QueryNode query) implements ExpressionNode {}

  record RowConstructor(List<ExpressionNode> fields) implements ExpressionNode {}

  record ArrayConstructor(List<ExpressionNode> elements) implements ExpressionNode {}

  record ArraySubquery(QueryNode query) implements ExpressionNode {}

  /**
   * A subscript, or with {@code upper} a slice.
   *
   * @param isChained whether it directly follows another subscript
   */
  record Subscript(
      ExpressionNode operand,
      ExpressionNode lower,
      @Nullable ExpressionNode upper,
      boolean isChained)
      implements ExpressionNode {}

  record Case(
      @Nullable ExpressionNode subject, List<When> branches, @Nullable ExpressionNode otherwise)
      implements ExpressionNode {}

  record When(ExpressionNode condition, ExpressionNode result) {}

  /** {@code name => value} in the call of a SQL function. */
  record NamedArgument(String name, ExpressionNode value) implements ExpressionNode {}

  /** A call of a scalar, aggregate or window function. */
  record FunctionCall(QualifiedName name, List<ExpressionNode> arguments, CallModifiers modifiers)
      implements ExpressionNode {
    public static FunctionCall of(String name, List<ExpressionNode> arguments) {
      return new FunctionCall(QualifiedName.of(name), arguments, CallModifiers.NONE);
    }
  }

  /** The clauses of an aggregate or window call; {@code order} may come from WITHIN GROUP. */
  record CallModifiers(
      boolean isStar,
      boolean isDistinct,
      List<QueryNode.SortItem> order,
      boolean isWithinGroup,
      @Nullable ExpressionNode filter,
      @Nullable WindowNode window) {
    public static final CallModifiers NONE =
        new CallModifiers(false, false, List.of(), false, null, null);
  }
}
