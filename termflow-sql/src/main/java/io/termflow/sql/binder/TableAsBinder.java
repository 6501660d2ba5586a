package io.termflow.sql.binder;

import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.logical.Assignment;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Binds CREATE TABLE AS. */
final class TableAsBinder {
  private final BindContext context;

  TableAsBinder(BindContext context) {
    this.context = context;
  }

  BoundStatement bindCreate(StatementNode.CreateTableAs create) {
    DefinitionBinder definitions = new DefinitionBinder(context);
    BoundStatement.Query source =
        definitions.bindViewQuery(create.name().getName(), create.query(), create.columnNames());
    Set<Column> storedColumns = findStoredColumns(source);
    List<Column> columns = source.plan().getColumns();
    List<Expression> values = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      Column column = columns.get(index);
      // A derived precision or length bounds only the query's own values, and not later rows.
      boolean hasDerivedPrecision =
          !column.type().equals(DataType.of(column.type().kind()))
              && !storedColumns.contains(column)
              && !isCast(create.query(), index, columns.size());
      values.add(
          hasDerivedPrecision
              ? context.coerceTo(column, DataType.of(column.type().kind()), CastContext.ASSIGNMENT)
              : column);
    }
    var query =
        new BoundStatement.Query(
            context.createProject(source.plan(), values), source.columnNames(), source.relations());
    BoundStatement.CreateTable table =
        definitions.bindTable(
            new StatementNode.CreateTable(
                create.name(), create.isIfNotExists(), List.of(), List.of(), create.options()),
            definitions.bindAccess(create.name(), ObjectKind.TABLE),
            query.getColumns());
    if (table.table().kafka() != null) {
      throw TermflowException.createUnsupported("a connector in CREATE TABLE AS");
    }
    return new BoundStatement.CreateTableAs(table, query, create.hasData());
  }

  /** Returns the columns of the plan that are unchanged columns of a table. */
  private Set<Column> findStoredColumns(BoundStatement.Query query) {
    Set<Long> tableIds =
        query.relations().stream()
            .filter(Relation.Table.class::isInstance)
            .map(Relation::id)
            .collect(Collectors.toSet());
    List<LogicalPlan> nodes = new ArrayList<>();
    Plans.visitNodes(query.plan(), nodes::add);
    Set<Column> columns = new HashSet<>();
    // In this order, each node follows its inputs.
    for (LogicalPlan node : nodes.reversed()) {
      if (node instanceof LogicalPlan.Scan scan && tableIds.contains(scan.relationId())) {
        scan.columns().stream().filter(column -> !context.isComputed(column)).forEach(columns::add);
      }
      List<Assignment> assignments =
          switch (node) {
            case LogicalPlan.Project project -> project.assignments();
            case LogicalPlan.Aggregate aggregate -> aggregate.keys();
            default -> List.of();
          };
      for (Assignment assignment : assignments) {
        if (assignment.expression() instanceof Column input
            && columns.contains(input)
            && !context.isComputed(assignment.column())) {
          columns.add(assignment.column());
        }
      }
    }
    return columns;
  }

  /** Returns whether the select item at {@code index} is a cast to a type with a precision. */
  private static boolean isCast(QueryNode query, int index, int columnCount) {
    if (!(query.body() instanceof QueryNode.Select select)) {
      return false;
    }
    List<ExpressionNode> items =
        select.items().stream().map(QueryNode.SelectItem::expression).toList();
    List<Integer> starIndexes =
        IntStream.range(0, items.size())
            .filter(item -> items.get(item) instanceof ExpressionNode.Star)
            .boxed()
            .toList();
    // Only the items before the first star and after the last have a known column.
    int itemIndex =
        starIndexes.isEmpty() || index < starIndexes.getFirst()
            ? index
            : index - columnCount + items.size();
    return (itemIndex == index || itemIndex > starIndexes.getLast())
        && items.get(itemIndex) instanceof ExpressionNode.Cast cast
        && !cast.type().modifiers().isEmpty();
  }
}
