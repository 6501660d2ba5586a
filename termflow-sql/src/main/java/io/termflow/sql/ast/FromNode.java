package io.termflow.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The syntax of an item of a FROM clause. */
public sealed interface FromNode {
  record Alias(String name, List<String> columnNames) {}

  record NamedTable(QualifiedName name, @Nullable Alias alias) implements FromNode {}

  record DerivedTable(QueryNode query, boolean isLateral, @Nullable Alias alias)
      implements FromNode {}

  /** {@code columnTypes} are those of a column definition list, whose names {@code alias} has. */
  record FunctionTable(
      QualifiedName name,
      List<ExpressionNode> arguments,
      boolean hasOrdinality,
      @Nullable Alias alias,
      List<TypeName> columnTypes)
      implements FromNode {}

  enum JoinKind {
    INNER,
    LEFT,
    RIGHT,
    FULL
  }

  /** A cross join has no condition and no {@code usingColumns}, and is not natural. */
  record Join(
      JoinKind kind,
      FromNode left,
      FromNode right,
      @Nullable ExpressionNode condition,
      List<String> usingColumns,
      boolean isNatural)
      implements FromNode {}

  /** A parenthesized join with an alias, which hides the names of the joined relations. */
  record AliasedJoin(FromNode join, Alias alias) implements FromNode {}
}
