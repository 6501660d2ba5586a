package io.termflow.sql.binder;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.sql.ast.StatementNode;
import java.util.Locale;

/** Binds the statements that define sources and their tables. */
final class SourceBinder {
  private SourceBinder() {}

  static BoundStatement bindCreateSource(StatementNode.CreateSource create) {
    Options options = new Options(create.options(), SqlState.INVALID_PARAMETER_VALUE);
    String connector = options.takeText("connector");
    if (connector == null) {
      throw Errors.createError(
          SqlState.INVALID_PARAMETER_VALUE, "a source needs the option \"connector\"");
    }
    return new BoundStatement.CreateSource(
        create.name(),
        create.isIfNotExists(),
        connector.toLowerCase(Locale.ROOT),
        options.takeRemaining());
  }

  static BoundStatement bindCreateTable(
      BindContext context, StatementNode.CreateSourceTable create) {
    if (create.table().columns().stream().anyMatch(column -> column.defaultValue() != null)) {
      throw TermflowException.createUnsupported("a column DEFAULT on the table of a source");
    }
    var binder = new DefinitionBinder(context);
    return new BoundStatement.CreateSourceTable(
        create.table().columns().isEmpty() && create.table().primaryKey().isEmpty()
            ? binder.bindTableName(create.table())
            : binder.bindCreateTable(create.table()),
        create.sourceName(),
        create.externalName());
  }
}
