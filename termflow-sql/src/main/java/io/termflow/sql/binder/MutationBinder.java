package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.createSyntaxError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.message.LogMessage.ConflictAction;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.FromNode;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.StatementNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Binds UPDATE, DELETE and ON CONFLICT, whose expressions the log server evaluates. */
final class MutationBinder {
  private final TargetTable target;
  private final Relation.Table table;
  private final String alias;
  private final Scope scope;

  MutationBinder(TargetTable target, FromNode.NamedTable name) {
    this.target = target;
    this.table = target.table();
    this.alias = name.alias() == null ? name.name().getName() : name.alias().name();
    Scope columns = target.createScope(alias, 0);
    this.scope = name.alias() == null ? columns.withSchema(table.getSchemaName()) : columns;
  }

  BoundStatement bindUpdate(StatementNode.Update update) {
    ExpressionBinder binder = createBinder(scope, "UPDATE");
    Expression filter = bindFilter(update.where(), binder);
    List<Expression> values = bindAssignments(update.assignments(), binder);
    recordReadIf(binder.getClause().isReferenced());
    return new BoundStatement.Update(table, filter, values, bindReturning(update));
  }

  BoundStatement bindDelete(StatementNode.Delete delete) {
    ExpressionBinder binder = createBinder(scope, "DELETE");
    Expression filter = bindFilter(delete.where(), binder);
    recordReadIf(binder.getClause().isReferenced());
    return new BoundStatement.Delete(table, filter, bindReturning(delete));
  }

  /** A write needs SELECT only if it names a column of the stored rows. */
  private void recordReadIf(boolean readsColumn) {
    if (readsColumn) {
      target.context().recordRead(table);
    }
  }

  /** Returns null for DO NOTHING on a stream, in which no row conflicts. */
  @Nullable ConflictAction bindOnConflict(StatementNode.OnConflict onConflict) {
    String constraint = onConflict.constraintName();
    Set<Integer> positions =
        onConflict.columnNames().stream().map(target::getPosition).collect(Collectors.toSet());
    if (constraint != null
        && (table.primaryKey().isEmpty() || !constraint.equals(table.getLocalName() + "_pkey"))) {
      throw createError(
          SqlState.UNDEFINED_OBJECT,
          "constraint "
              + quoteName(constraint)
              + " for table "
              + quoteName(table.name())
              + " does not exist");
    }
    if (!positions.isEmpty() && !positions.equals(Set.copyOf(table.primaryKey()))) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "there is no unique or exclusion constraint matching the ON CONFLICT specification");
    }
    recordReadIf(constraint != null || !positions.isEmpty());
    if (onConflict.assignments().isEmpty()) {
      return table.primaryKey().isEmpty() ? null : new ConflictAction(List.of(), null);
    }
    if (constraint == null && positions.isEmpty()) {
      throw createSyntaxError(
          "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    ExpressionBinder binder =
        createBinder(
            scope.concatenate(target.createScope("excluded", table.columns().size())),
            "ON CONFLICT");
    return new ConflictAction(
        bindAssignments(onConflict.assignments(), binder), bindFilter(onConflict.where(), binder));
  }

  private ExpressionBinder createBinder(Scope visible, String construct) {
    if (table.primaryKey().isEmpty()) {
      throw TermflowException.createUnsupported(
          construct
              + " on append-only table "
              + quoteName(table.name())
              + ", which has no primary key,");
    }
    return new ExpressionBinder(
        Clause.createWithoutSubqueries(
            Environment.createRoot(target.context()), visible, construct));
  }

  private List<Expression> bindAssignments(
      List<StatementNode.Assignment> assignments, ExpressionBinder binder) {
    List<Expression> values =
        scope.fields().stream()
            .map(Scope.Field::value)
            .collect(Collectors.toCollection(ArrayList::new));
    Set<Integer> assigned = new HashSet<>();
    for (StatementNode.Assignment assignment : assignments) {
      int position = target.getPosition(assignment.columnName());
      if (!assigned.add(position)) {
        throw createSyntaxError(
            "multiple assignments to same column " + quoteName(assignment.columnName()));
      }
      values.set(position, target.bindValue(assignment.value(), position, binder));
    }

    TargetTable.checkNotVolatile(values, "SET");
    return values;
  }

  private static @Nullable Expression bindFilter(
      @Nullable ExpressionNode where, ExpressionBinder binder) {
    return where == null ? null : binder.bindCondition(where, "WHERE");
  }

  List<BoundStatement.ReturnedColumn> bindReturning(StatementNode statement) {
    ExpressionBinder binder =
        new ExpressionBinder(
            Clause.createWithoutSubqueries(
                Environment.createRoot(target.context()), scope, "RETURNING"));
    List<BoundStatement.ReturnedColumn> columns = new ArrayList<>();
    for (QueryNode.SelectItem item : statement.returning()) {
      if (item.expression() instanceof ExpressionNode.Star star
          && (star.relation() == null || star.relation().getName().equals(alias))) {
        recordReadIf(true);
        target.table().listVisiblePositions().stream()
            .map(scope.fields()::get)
            .forEach(
                field ->
                    columns.add(new BoundStatement.ReturnedColumn(field.name(), field.value())));
      } else {
        columns.add(
            new BoundStatement.ReturnedColumn(
                item.alias() != null
                    ? item.alias()
                    : ColumnNames.deriveName(item.expression(), _ -> ColumnNames.ANONYMOUS),
                binder.bindTyped(item.expression())));
      }
    }
    recordReadIf(binder.getClause().isReferenced());
    return columns;
  }
}
