package io.termflow.sql.parser;

import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.grammar.PostgresParser.GroupByContext;
import io.termflow.sql.grammar.PostgresParser.GroupingElementContext;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Expands a GROUP BY clause into its grouping sets. */
final class GroupingSetBuilder {
  private final ExpressionBuilder expressions;
  private final List<ExpressionNode> items = new ArrayList<>();

  GroupingSetBuilder(ExpressionBuilder expressions) {
    this.expressions = expressions;
  }

  QueryNode.GroupBy buildGroupBy(GroupByContext context) {
    if (context.groupingElement().size() > SqlLimits.MAX_COLUMN_COUNT) {
      throw SqlLimits.createTooComplex(SqlLimits.MAX_COLUMN_COUNT, "GROUP BY elements");
    }
    List<List<ExpressionNode>> sets = List.of(List.of());
    for (GroupingElementContext element : context.groupingElement()) {
      sets = combineSets(sets, expandElement(element));
    }
    return new QueryNode.GroupBy(items, sets, context.distinct != null);
  }

  private List<List<ExpressionNode>> expandElement(GroupingElementContext context) {
    if (context.kind == null) {
      return List.of(
          context.expression() == null
              ? List.of()
              : addItems(expressions.buildExpression(context.expression())));
    }
    List<List<ExpressionNode>> sets = new ArrayList<>();
    if (context.expressionList() == null) {
      for (GroupingElementContext element : context.groupingElement()) {
        sets.addAll(expandElement(element));
        checkSetCount(sets.size());
      }
      return sets;
    }
    sets.add(List.of());
    for (ExpressionNode item : expressions.buildList(context.expressionList())) {
      if (NameBuilder.hasText(context.kind, "rollup")) {
        sets.addFirst(concatenateKeys(sets.getFirst(), addItems(item)));
        checkSetCount(sets.size());
      } else {
        sets = combineSets(sets, List.of(addItems(item), List.of()));
      }
    }
    return sets;
  }

  private static List<List<ExpressionNode>> combineSets(
      List<List<ExpressionNode>> first, List<List<ExpressionNode>> second) {
    checkSetCount(first.size() * second.size());
    List<List<ExpressionNode>> sets = new ArrayList<>();
    first.forEach(left -> second.forEach(right -> sets.add(concatenateKeys(left, right))));
    return sets;
  }

  private static List<ExpressionNode> concatenateKeys(
      List<ExpressionNode> first, List<ExpressionNode> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private List<ExpressionNode> addItems(ExpressionNode node) {
    List<ExpressionNode> keys =
        node instanceof ExpressionNode.RowConstructor(List<ExpressionNode> fields)
            ? fields
            : List.of(node);
    items.addAll(keys);
    return keys;
  }

  private static void checkSetCount(int setCount) {
    if (setCount > SqlLimits.MAX_GROUPING_SET_COUNT) {
      throw SqlLimits.createTooComplex(SqlLimits.MAX_GROUPING_SET_COUNT, "grouping sets");
    }
  }
}
