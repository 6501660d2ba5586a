package io.termflow.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One change of a relation's name, columns or indexes. */
public sealed interface SchemaAction {
  record AddColumn(StatementNode.ColumnNode column, boolean isIfNotExists)
      implements SchemaAction {}

  record DropColumn(String name, boolean isIfExists, boolean isCascade) implements SchemaAction {}

  record RenameColumn(String name, String newName) implements SchemaAction {}

  record RenameRelation(String newName) implements SchemaAction {}

  record IndexColumn(String name, boolean isDescending, boolean areNullsFirst) {}

  record AddIndex(@Nullable String name, List<IndexColumn> columns, boolean isIfNotExists)
      implements SchemaAction {}
}
