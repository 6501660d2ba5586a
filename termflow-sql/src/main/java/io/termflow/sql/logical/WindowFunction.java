package io.termflow.sql.logical;

import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.sql.ast.WindowNode.BoundKind;
import io.termflow.sql.ast.WindowNode.Exclusion;
import io.termflow.sql.ast.WindowNode.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call of a window function, or of an aggregate with an OVER clause.
 *
 * @param column receives the result
 */
public record WindowFunction(
    Column column,
    String name,
    List<Expression> arguments,
    @Nullable Expression filter,
    Frame frame) {
  /** The rows of the partition that a function sees. */
  public record Frame(Unit unit, Bound start, Bound end, Exclusion exclusion) {
    public static final Frame DEFAULT =
        new Frame(
            Unit.RANGE,
            new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
            new Bound(BoundKind.CURRENT_ROW, null),
            Exclusion.NO_OTHERS);
  }

  /**
   * One end of a frame.
   *
   * @param offset a constant, with PRECEDING and FOLLOWING only: a bigint for ROWS and GROUPS; for
   *     RANGE, a value that can be added to the order key
   */
  public record Bound(BoundKind kind, @Nullable Expression offset) {}
}
