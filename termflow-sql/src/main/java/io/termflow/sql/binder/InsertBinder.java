package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createSyntaxError;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.ExpressionNode.BooleanConstant;
import io.termflow.sql.ast.ExpressionNode.Cast;
import io.termflow.sql.ast.ExpressionNode.DefaultValue;
import io.termflow.sql.ast.ExpressionNode.NumberConstant;
import io.termflow.sql.ast.ExpressionNode.StringConstant;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.logical.LogicalPlan;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds INSERT. */
final class InsertBinder {
  private final StatementNode.Insert insert;
  private final BindContext context;
  private final TargetTable target;
  private final List<DataType> types;
  private final List<Integer> positions;
  private final List<Integer> randomUuidPositions = new ArrayList<>();

  InsertBinder(StatementNode.Insert insert, BindContext context) {
    this.insert = insert;
    this.context = context;
    this.target = TargetTable.resolveName(insert.target().name(), context);
    this.types = target.table().getColumnTypes();
    this.positions = target.getPositions(insert.columnNames());
  }

  BoundStatement bindInsert() {
    QueryNode query = insert.source();
    BoundStatement.InsertSource source =
        query == null
            ? bindValues(List.of(List.of()))
            : query.hasOnlyBody() && query.body() instanceof QueryNode.Values values
                ? bindValues(values.rows())
                : bindQuery(query);
    return new BoundStatement.Insert(
        target.table(),
        source,
        insert.onConflict() == null
            ? null
            : new MutationBinder(target, insert.target()).bindOnConflict(insert.onConflict()),
        new MutationBinder(target, insert.target()).bindReturning(insert));
  }

  private BoundStatement.InsertSource bindQuery(QueryNode query) {
    BoundRelation relation = QueryBinder.bindQuery(query, Environment.createRoot(context));
    List<Expression> values = relation.getValues();
    checkValueCount(values.size());
    List<Expression> row = target.createDefaultRow();
    for (int index = 0; index < values.size(); index++) {
      row.set(positions.get(index), target.coerceValue(values.get(index), positions.get(index)));
    }
    for (int position; (position = row.indexOf(Relation.ColumnDefinition.RANDOM_UUID)) >= 0; ) {
      row.set(position, Expressions.createNull(DataType.UUID));
      randomUuidPositions.add(position);
    }
    return createQueryRows(context.createProject(relation.plan(), row));
  }

  private BoundStatement.InsertSource bindValues(List<List<ExpressionNode>> nodeRows) {
    checkValueCount(nodeRows.getFirst().size());
    Batch constants = convertConstants(nodeRows);
    if (constants != null) {
      return new BoundStatement.ConstantRows(constants);
    }
    Environment environment = Environment.createRoot(context);
    List<Expression> defaults = target.createDefaultRow();
    List<QueryBinder.Row> rows = new ArrayList<>(nodeRows.size());
    for (List<ExpressionNode> nodes : nodeRows) {
      ExpressionBinder binder =
          new ExpressionBinder(new Clause(environment, Scope.EMPTY, "VALUES"));
      List<Expression> row = new ArrayList<>(defaults);
      for (int index = 0; index < nodes.size(); index++) {
        row.set(
            positions.get(index), target.bindValue(nodes.get(index), positions.get(index), binder));
      }
      rows.add(new QueryBinder.Row(row, binder.getClause()));
    }
    LogicalPlan plan = QueryBinder.createValuesPlan(rows, types, context);
    if (plan instanceof LogicalPlan.Values values) {
      return new BoundStatement.ExpressionRows(values.rows());
    }
    rows.forEach(row -> TargetTable.checkNotVolatile(row.values(), "VALUES with a subquery"));
    return createQueryRows(plan);
  }

  /**
   * Converts the rows straight to vectors; returns null if a value or default is not a constant.
   */
  private @Nullable Batch convertConstants(List<List<ExpressionNode>> rows) {
    ExpressionBinder binder = ExpressionBinder.createForConstants(context, "VALUES");
    ExpressionNode defaultNode = new DefaultValue();
    List<Vector> columns = new ArrayList<>(types.size());
    for (int position = 0; position < types.size(); position++) {
      int index = positions.indexOf(position);
      DataType type = types.get(position);
      ValueFormat format = ValueFormat.create(type, context.getZone());
      VectorBuilder builder = VectorBuilder.create(type, rows.size());
      for (List<ExpressionNode> row : rows) {
        ExpressionNode node = index < 0 || index >= row.size() ? defaultNode : row.get(index);
        String text = getInputText(node, type);
        if (text != null) {
          byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
          format.parseText(bytes, 0, bytes.length, builder);
        } else if (isConstant(node)
            && target.bindValue(node, position, binder) instanceof Expression.Literal literal) {
          builder.appendValue(literal.value());
        } else {
          return null;
        }
      }
      columns.add(builder.build());
    }
    return new Batch(rows.size(), columns, null);
  }

  /**
   * Returns the text of a constant if parsing it as {@code type} equals its assignment cast, or
   * null.
   */
  private static @Nullable String getInputText(ExpressionNode node, DataType type) {
    if (!(node instanceof NumberConstant(String text))) {
      return node instanceof StringConstant string ? string.text() : null;
    }
    boolean isEquivalent =
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT ->
              text.indexOf('.') < 0 && text.indexOf('e') < 0 && text.indexOf('E') < 0;
          // A number constant has no negative zero.
          case REAL, DOUBLE -> !text.startsWith("-") || Double.parseDouble(text) != 0;
          case NUMERIC -> true;
          default -> false;
        };
    return isEquivalent ? text : null;
  }

  private static boolean isConstant(ExpressionNode node) {
    return switch (node) {
      case StringConstant _, NumberConstant _, BooleanConstant _, DefaultValue _ -> true;
      case Cast cast -> isConstant(cast.operand());
      default -> false;
    };
  }

  private void checkValueCount(int valueCount) {
    if (valueCount > positions.size()) {
      throw createSyntaxError("INSERT has more expressions than target columns");
    }
    if (valueCount < insert.columnNames().size()) {
      throw createSyntaxError("INSERT has more target columns than expressions");
    }
  }

  private BoundStatement.InsertSource createQueryRows(LogicalPlan plan) {
    return new BoundStatement.QueryRows(
        new BoundStatement.Query(
            plan,
            target.table().columns().stream().map(Relation.ColumnDefinition::name).toList(),
            context.getRelations()),
        randomUuidPositions);
  }
}
