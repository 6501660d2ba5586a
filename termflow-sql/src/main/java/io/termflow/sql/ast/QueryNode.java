package io.termflow.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The syntax of a query.
 *
 * @param isWithTies whether {@code limit} comes from FETCH ... WITH TIES
 */
public record QueryNode(
    List<CommonTable> commonTables,
    Body body,
    List<SortItem> order,
    @Nullable ExpressionNode limit,
    @Nullable ExpressionNode offset,
    boolean isWithTies) {
  public static QueryNode of(Body body) {
    return new QueryNode(List.of(), body, List.of(), null, null, false);
  }

  /** Returns whether the query consists of its body alone. */
  public boolean hasOnlyBody() {
    return commonTables.isEmpty() && order.isEmpty() && limit == null && offset == null;
  }

  public record CommonTable(
      String name,
      List<String> columnNames,
      QueryNode query,
      boolean isRecursive,
      boolean isMaterialized) {}

  public record SortItem(ExpressionNode expression, boolean isDescending, boolean areNullsFirst) {}

  public record SelectItem(ExpressionNode expression, @Nullable String alias) {}

  public record NamedWindow(String name, WindowNode window) {}

  public sealed interface Body {}

  /** {@code distinctOn} is empty for a plain DISTINCT. */
  public record Select(
      boolean isDistinct,
      List<ExpressionNode> distinctOn,
      List<SelectItem> items,
      List<FromNode> from,
      @Nullable ExpressionNode where,
      @Nullable GroupBy groupBy,
      @Nullable ExpressionNode having,
      List<NamedWindow> windows)
      implements Body {}

  /**
   * The grouping sets, with ROLLUP and CUBE expanded. A plain GROUP BY has one. {@code items} are
   * their keys in the order of the text.
   */
  public record GroupBy(
      List<ExpressionNode> items, List<List<ExpressionNode>> sets, boolean isDistinct) {}

  public record Values(List<List<ExpressionNode>> rows) implements Body {}

  public enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }

  /** Two or more inputs, combined from left to right. */
  public record SetOperation(SetOperator operator, boolean isAll, List<QueryNode> inputs)
      implements Body {}
}
