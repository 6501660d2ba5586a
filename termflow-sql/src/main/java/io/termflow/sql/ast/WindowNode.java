package io.termflow.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A window specification.
 *
 * @param baseName the named window that it extends or, if {@code isReference}, stands for
 */
public record WindowNode(
    @Nullable String baseName,
    boolean isReference,
    List<ExpressionNode> partition,
    List<QueryNode.SortItem> order,
    @Nullable Frame frame) {
  public enum Unit {
    ROWS,
    RANGE,
    GROUPS
  }

  /** In order of position relative to the current row. */
  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  public enum Exclusion {
    NO_OTHERS,
    CURRENT_ROW,
    GROUP,
    TIES
  }

  public record Bound(BoundKind kind, @Nullable ExpressionNode offset) {}

  public record Frame(Unit unit, Bound start, Bound end, Exclusion exclusion) {}
}
