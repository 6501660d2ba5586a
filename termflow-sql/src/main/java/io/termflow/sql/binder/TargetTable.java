package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Relation.ColumnDefinition;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.RelationKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The table that a statement writes, and the conversion of values to its columns. */
record TargetTable(Relation.Table table, BindContext context) {
  static TargetTable resolveName(QualifiedName name, BindContext context) {
    Relation relation = context.getRelation(name);
    if (!(relation instanceof Relation.Table table)) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot change "
              + RelationKind.fromRelation(relation).getDisplayName()
              + " "
              + quoteName(name));
    }
    checkNotVirtual(table, name);
    if (table.kafka() != null) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot change table "
              + quoteName(name)
              + ", which reads from Kafka; write to its topic");
    }
    if (table.source() != null) {
      throw createError(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot change table "
              + quoteName(name)
              + ", which replicates "
              + table.source().name()
              + " of its source; write to that table");
    }
    return new TargetTable(table, context);
  }

  static void checkNotVirtual(Relation relation, QualifiedName name) {
    if (relation.id() < 0) {
      throw createError(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied: " + quoteName(name) + " is a system table");
    }
  }

  /** Applies an assignment cast. */
  static Expression coerceToColumn(
      Expression value, String columnName, DataType type, BindContext context) {
    if (!FunctionResolver.canCast(value.type(), type, CastContext.ASSIGNMENT)) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "column "
              + quoteName(columnName)
              + " is of type "
              + type.kind().getSqlName()
              + " but expression is of type "
              + value.type().kind().getSqlName());
    }
    return context.coerceTo(value, type, CastContext.ASSIGNMENT);
  }

  int getPosition(String columnName) {
    return getPosition(table, columnName);
  }

  static int getPosition(Relation relation, String columnName) {
    int position = relation.findPosition(columnName);
    if (position < 0) {
      throw createError(
          SqlState.UNDEFINED_COLUMN,
          "column "
              + quoteName(columnName)
              + " of relation "
              + quoteName(relation.name())
              + " does not exist");
    }
    return position;
  }

  /** Returns the positions of a column list; all positions if it is empty. */
  List<Integer> getPositions(List<String> columnNames) {
    if (columnNames.isEmpty()) {
      return table.listVisiblePositions();
    }
    Set<Integer> positions = new LinkedHashSet<>();
    for (String name : columnNames) {
      if (!positions.add(getPosition(name))) {
        throw createError(
            SqlState.DUPLICATE_COLUMN, "column " + quoteName(name) + " specified more than once");
      }
    }
    return List.copyOf(positions);
  }

  static boolean isRandomUuid(ExpressionNode node, DataType columnType) {
    return columnType.equals(DataType.UUID)
        && node.equals(ExpressionNode.FunctionCall.of("gen_random_uuid", List.of()));
  }

  /** Refuses values that a plan or the log server would have to draw. */
  static void checkNotVolatile(List<Expression> values, String construct) {
    if (values.contains(ColumnDefinition.RANDOM_UUID)) {
      throw TermflowException.createUnsupported("gen_random_uuid() in " + construct);
    }
  }

  Expression getDefault(int position) {
    ColumnDefinition column = table.columns().get(position);
    return column.defaultValue() == null
        ? Expressions.createNull(column.type())
        : column.defaultValue();
  }

  /** Returns a mutable row of the defaults. */
  List<Expression> createDefaultRow() {
    return IntStream.range(0, table.columns().size())
        .mapToObj(this::getDefault)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  Expression coerceValue(Expression value, int position) {
    ColumnDefinition column = table.columns().get(position);
    return coerceToColumn(value, column.name(), column.type(), context);
  }

  /** Binds a value for a column, or the keyword DEFAULT. */
  Expression bindValue(ExpressionNode node, int position, ExpressionBinder binder) {
    return node instanceof ExpressionNode.DefaultValue
        ? getDefault(position)
        : isRandomUuid(node, table.columns().get(position).type())
            ? ColumnDefinition.RANDOM_UUID
            : coerceValue(binder.bindExpression(node), position);
  }

  /** Returns a scope in which the table's columns have the indexes from {@code firstIndex}. */
  Scope createScope(String name, int firstIndex) {
    List<Scope.Field> fields = new ArrayList<>();
    for (ColumnDefinition column : table.columns()) {
      fields.add(
          new Scope.Field(
              column.name(), new Expression.Column(firstIndex + fields.size(), column.type())));
    }
    return Scope.createForRelation(name, fields, List.of());
  }
}
