package io.termflow.sql.binder;

import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.FromNode;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.TypeName;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares the syntax of two queries apart from their names. Equal plans do not suffice to exchange
 * two texts: a cast or literal that has no effect now gets one when an input changes its type.
 */
final class QuerySyntax {
  /** Replaces a name, a position in the select list, or a list of only such items. */
  private static final String REFERENCE = "reference";

  private QuerySyntax() {}

  static boolean differOnlyInNames(QueryNode first, QueryNode second) {
    return removeNames(first).equals(removeNames(second));
  }

  /** Returns nested lists that are equal for equal syntax. */
  private static Object removeNames(@Nullable Object node) {
    return switch (node) {
      case null -> List.of();
      case List<?> items -> items.stream().map(QuerySyntax::removeNames).toList();
      case ExpressionNode.ColumnReference _, ExpressionNode.Star _, FromNode.NamedTable _ ->
          REFERENCE;
      case FromNode.DerivedTable table -> removeNames(table.query());
      case FromNode.FunctionTable table -> removeNames(List.of(table.name(), table.arguments()));
      case FromNode.AliasedJoin join -> removeNames(join.join());
      case FromNode.Join join ->
          removeNames(Arrays.asList(join.kind(), join.left(), join.right(), join.condition()));
      case QueryNode.CommonTable table -> removeNames(table.query());
      // The plan has the value of a typed literal.
      case ExpressionNode.Cast(ExpressionNode.StringConstant _, TypeName type) -> type;
      case QueryNode query -> {
        List<QueryNode.SelectItem> items =
            query.body() instanceof QueryNode.Select select ? select.items() : List.of();
        yield removeNames(
            Arrays.asList(
                query.commonTables(),
                query.body(),
                replaceReferences(
                    query.order().stream().map(QueryNode.SortItem::expression).toList(), items),
                query.limit(),
                query.offset()));
      }
      case QueryNode.Select select -> {
        List<Object> items =
            select.items().stream().map(item -> removeNames(item.expression())).toList();
        yield removeNames(
            Arrays.asList(
                items.stream().allMatch(REFERENCE::equals) ? REFERENCE : items,
                replaceReferences(select.distinctOn(), select.items()),
                select.from(),
                select.where(),
                select.groupBy() instanceof QueryNode.GroupBy groupBy
                    ? replaceReferences(groupBy.items(), select.items())
                    : null,
                select.having(),
                select.windows()));
      }
      case Record other -> removeNames(listComponents(other));
      default -> node;
    };
  }

  /** A key can name an item of the select list by its position, or repeat its expression. */
  private static List<Object> replaceReferences(
      List<ExpressionNode> keys, List<QueryNode.SelectItem> items) {
    if (keys.isEmpty()) {
      return List.of();
    }
    List<Object> itemSyntax = items.stream().map(item -> removeNames(item.expression())).toList();
    return keys.stream()
        .<Object>map(
            key ->
                key instanceof ExpressionNode.NumberConstant
                        || itemSyntax.contains(removeNames(key))
                    ? REFERENCE
                    : key)
        .toList();
  }

  private static List<Object> listComponents(Record node) {
    List<Object> components = new ArrayList<>(List.of(node.getClass()));
    for (RecordComponent component : node.getClass().getRecordComponents()) {
      try {
        components.add(component.getAccessor().invoke(node));
      } catch (ReflectiveOperationException failure) {
        throw new IllegalStateException("cannot read " + component, failure);
      }
    }
    return components;
  }
}
