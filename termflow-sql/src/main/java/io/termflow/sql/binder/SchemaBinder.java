package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.index.KeyEncoder;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.protocol.model.Comment;
import io.termflow.protocol.model.KafkaSource;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Relation.ColumnDefinition;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.RelationKind;
import io.termflow.sql.ast.SchemaAction;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.parser.SqlLimits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds one statement that changes a relation's name, columns or indexes. */
final class SchemaBinder {
  private static final int MAX_COMMENT_LENGTH = 10_000;

  private final BindContext context;
  private final DefinitionBinder definitions;
  private final List<String> notices = new ArrayList<>();
  private final List<Relation> droppedViews = new ArrayList<>();

  SchemaBinder(BindContext context) {
    this.context = context;
    definitions = new DefinitionBinder(context);
  }

  BoundStatement bindAlter(StatementNode.AlterSchema alter) {
    RelationKind kind = alter.kind();
    String tag = kind == null ? "CREATE INDEX" : "ALTER " + kind.getKeywords();
    if (alter.isIfExists() && context.findRelation(alter.name()) == null) {
      return new BoundStatement.Skipped(
          tag, "relation " + quoteName(alter.name()) + " does not exist, skipping");
    }
    context.checkSchemaExists(alter.name());
    Relation original = context.getRelation(alter.name());
    // As in PostgreSQL, ALTER TABLE also renames views.
    Relation relation =
        DefinitionBinder.checkKind(
            original,
            alter.name(),
            kind == null || kind == RelationKind.TABLE
                ? RelationKind.fromRelation(original)
                : kind);
    for (SchemaAction action : alter.actions()) {
      relation =
          switch (action) {
            case SchemaAction.AddColumn add -> addColumn(getTable(relation), add);
            case SchemaAction.DropColumn drop -> dropColumn(original, getTable(relation), drop);
            case SchemaAction.RenameColumn rename -> renameColumn(relation, rename);
            case SchemaAction.RenameRelation(String name)
                when name.equals(original.getLocalName()) ->
                throw createError(
                    SqlState.DUPLICATE_TABLE, "relation " + quoteName(name) + " already exists");
            case SchemaAction.RenameRelation(String name) ->
                replaceSchema(
                    relation,
                    DefinitionBinder.bindNewName(relation.getAccess(), name),
                    relation.columns());
            case SchemaAction.AddIndex add -> addIndex(relation, add);
          };
    }
    return relation.equals(original) && notices.size() == 1
        ? new BoundStatement.Skipped(tag, notices.getFirst())
        : new BoundStatement.AlterSchema(tag, relation, droppedViews, notices);
  }

  BoundStatement bindDropIndex(StatementNode.DropIndex drop) {
    context.checkDatabase(drop.name());
    String name = drop.name().getName();
    List<String> schemas =
        drop.name().getQualifier() instanceof String schema
            ? List.of(schema)
            : context.getCatalog().getSearchPath();
    Relation.View view =
        schemas.stream()
            .map(schema -> findIndexedView(schema, name))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (view == null) {
      if (!drop.isIfExists()) {
        context.checkSchemaExists(drop.name());
      }
      skipOrFail(
          drop.isIfExists(),
          SqlState.UNDEFINED_OBJECT,
          "index " + quoteName(name) + " does not exist");
      return new BoundStatement.Skipped("DROP INDEX", notices.getFirst());
    }
    List<Relation.Index> indexes =
        view.indexes().stream().filter(index -> !index.name().equals(name)).toList();
    return new BoundStatement.AlterSchema(
        "DROP INDEX", view.withSchema(view.name(), view.columns(), indexes), List.of(), List.of());
  }

  BoundStatement bindComment(StatementNode.Comment comment) {
    QualifiedName name = comment.name();
    if (comment.kind() == null) {
      if (name.getQualifier() == null) {
        throw Errors.createSyntaxError("column name " + quoteName(name) + " must be qualified");
      }
      name = new QualifiedName(name.parts().subList(0, name.parts().size() - 1));
    }
    if (comment.text() != null && comment.text().length() > MAX_COMMENT_LENGTH) {
      throw createError(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the comment on "
              + quoteName(comment.name())
              + " exceeds the limit of "
              + MAX_COMMENT_LENGTH
              + " characters");
    }
    context.checkSchemaExists(name);
    Relation relation = context.getRelation(name);
    DefinitionBinder.checkKind(
        relation,
        name,
        Objects.requireNonNullElse(comment.kind(), RelationKind.fromRelation(relation)));
    return new BoundStatement.SetComment(
        new Comment(
            relation.id(),
            comment.kind() == null
                ? TargetTable.getPosition(relation, comment.name().getName())
                : Comment.RELATION,
            comment.text()));
  }

  private Relation addColumn(Relation.Table table, SchemaAction.AddColumn add) {
    ColumnDefinition column = definitions.bindColumn(add.column(), false);
    definitions.checkSessionIndependent("a DEFAULT expression");
    if (table.findPosition(column.name()) >= 0) {
      skipOrFail(
          add.isIfNotExists(),
          SqlState.DUPLICATE_COLUMN,
          describeColumn(table, column.name()) + " already exists");
      return table;
    }
    if (table.columns().size() >= SqlLimits.MAX_COLUMN_COUNT) {
      throw createError(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "tables can have at most "
              + SqlLimits.MAX_COLUMN_COUNT
              + " columns, including dropped ones");
    }
    if (ColumnDefinition.RANDOM_UUID.equals(column.defaultValue())) {
      throw TermflowException.createUnsupported("adding a column with a volatile DEFAULT");
    }
    if (table.source() != null) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "cannot add a column to table "
              + quoteName(table.name())
              + ", whose snapshot lacks its values; create another table from the source");
    }
    if (table.kafka() != null && column.defaultValue() != null) {
      throw TermflowException.createUnsupported("a column DEFAULT on a Kafka table");
    }
    List<ColumnDefinition> columns = new ArrayList<>(table.columns());
    columns.add(
        column.withMissingValue(
            Objects.requireNonNullElse(
                column.defaultValue(), Expressions.createNull(column.type()))));
    Relation.Table altered =
        KafkaColumns.checkColumns(
            KafkaColumns.bindGeneratedColumns(
                table.withSchema(table.name(), columns), List.of(add.column()), context));
    if (add.column().generation() != null
        && !Objects.requireNonNull(table.kafka()).isEnabled(KafkaSource.ALLOW_MISSING_VALUES)) {
      throw createError(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "generated "
              + describeColumn(table, column.name())
              + " would be NULL in the rows that the table has already read; compute it in a view, or set allow_missing_values = true");
    }
    return altered;
  }

  private Relation dropColumn(
      Relation original, Relation.Table table, SchemaAction.DropColumn drop) {
    String description = describeColumn(table, drop.name());
    int position = table.findPosition(drop.name());
    if (position < 0) {
      skipOrFail(drop.isIfExists(), SqlState.UNDEFINED_COLUMN, description + " does not exist");
      return table;
    }
    if (table.primaryKey().contains(position) || table.listVisiblePositions().size() == 1) {
      throw TermflowException.createUnsupported(
          "dropping the "
              + (table.primaryKey().contains(position) ? "primary key " : "only ")
              + description);
    }
    KafkaColumns.checkNotRead(
        table,
        position,
        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
        "the statement drops " + description);
    for (Relation view : context.getCatalog().listRelations()) {
      if (ViewDefinition.usesColumn(view, original, position, context.getCatalog())) {
        // Nothing can finish the replacement of a view that no longer exists.
        boolean isOrphaned =
            view.isReplacement() && view.findReplaced(context.getCatalog().listRelations()) == null;
        String kind = view.isFunction() ? "function" : "view";
        if (!drop.isCascade() && !isOrphaned) {
          throw createError(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "cannot drop "
                  + description
                  + " because "
                  + kind
                  + " "
                  + quoteName(view.name())
                  + " depends on it; replace that "
                  + kind
                  + " first, or use CASCADE to drop it");
        }
        droppedViews.add(view);
        notices.add("drop cascades to " + kind + " " + quoteName(view.name()));
      }
    }
    return replaceColumn(table, position, table.columns().get(position).markDropped());
  }

  private static Relation renameColumn(Relation relation, SchemaAction.RenameColumn rename) {
    int position = TargetTable.getPosition(relation, rename.name());
    if (relation.findPosition(rename.newName()) >= 0) {
      throw createError(
          SqlState.DUPLICATE_COLUMN,
          describeColumn(relation, rename.newName()) + " already exists");
    }
    if (relation instanceof Relation.Table table && table.source() != null) {
      throw TermflowException.createUnsupported(
          "renaming " + describeColumn(table, rename.name()) + ", which its source fills by name,");
    }
    if (relation instanceof Relation.Table table
        && table.kafka() != null
        && table.kafka().format() != KafkaSource.Format.CSV
        && table.columns().get(position).isMember()) {
      throw TermflowException.createUnsupported(
          "renaming " + describeColumn(table, rename.name()) + ", which its topic fills by name,");
    }
    return replaceColumn(
        relation, position, relation.columns().get(position).withName(rename.newName()));
  }

  private Relation addIndex(Relation relation, SchemaAction.AddIndex add) {
    Map<Integer, SortKey> keys = new LinkedHashMap<>();
    for (SchemaAction.IndexColumn column : add.columns()) {
      int position = TargetTable.getPosition(relation, column.name());
      keys.putIfAbsent(
          position, new SortKey(position, column.isDescending(), column.areNullsFirst()));
    }
    if (relation instanceof Relation.Table) {
      notices.add(
          "table "
              + quoteName(relation.name())
              + " is read from its log, which has no indexes, skipping; index a materialized view instead");
      return relation;
    }
    Relation.View view =
        (Relation.View)
            DefinitionBinder.checkKind(
                relation, QualifiedName.of(relation.name()), RelationKind.MATERIALIZED_VIEW);
    for (int position : keys.keySet()) {
      ColumnDefinition column = view.columns().get(position);
      if (!KeyEncoder.canEncode(column.type())) {
        throw TermflowException.createUnsupported(
            "an index on column " + quoteName(column.name()) + " of type " + column.type());
      }
    }
    String name =
        Objects.requireNonNullElse(
            add.name(),
            view.getLocalName()
                + "_"
                + String.join(
                    "_", add.columns().stream().map(SchemaAction.IndexColumn::name).toList())
                + "_idx");
    if (findIndexedView(view.getSchemaName(), name) != null
        || context.getCatalog().findStoredRelation(view.getSchemaName(), name) != null) {
      skipOrFail(
          add.isIfNotExists(),
          SqlState.DUPLICATE_TABLE,
          "relation " + quoteName(name) + " already exists");
      return view;
    }
    return view.withSchema(
        view.name(),
        view.columns(),
        Stream.concat(
                view.indexes().stream(),
                Stream.of(new Relation.Index(name, List.copyOf(keys.values()))))
            .toList());
  }

  private Relation.@Nullable View findIndexedView(String schema, String indexName) {
    for (Relation relation : context.getCatalog().listRelations()) {
      if (relation instanceof Relation.View view
          && view.getSchemaName().equals(schema)
          && view.indexes().stream().anyMatch(index -> index.name().equals(indexName))) {
        return view;
      }
    }
    return null;
  }

  private void skipOrFail(boolean isSkipped, SqlState sqlState, String problem) {
    if (!isSkipped) {
      throw createError(sqlState, problem);
    }
    notices.add(problem + ", skipping");
  }

  private static Relation.Table getTable(Relation relation) {
    var table =
        (Relation.Table)
            DefinitionBinder.checkKind(
                relation, QualifiedName.of(relation.name()), RelationKind.TABLE);
    if (table.kafka() != null && table.kafka().format() == KafkaSource.Format.CSV) {
      throw TermflowException.createUnsupported(
          "adding or dropping a column of table "
              + quoteName(table.name())
              + ", which its topic fills by position,");
    }
    return table;
  }

  private static String describeColumn(Relation relation, String name) {
    return "column " + quoteName(name) + " of relation " + quoteName(relation.name());
  }

  private static Relation replaceColumn(Relation relation, int position, ColumnDefinition column) {
    List<ColumnDefinition> columns = new ArrayList<>(relation.columns());
    columns.set(position, column);
    return replaceSchema(relation, relation.name(), columns);
  }

  private static Relation replaceSchema(
      Relation relation, String name, List<ColumnDefinition> columns) {
    return switch (relation) {
      case Relation.Table table -> table.withSchema(name, columns);
      case Relation.PlainView view -> view.withSchema(name, columns);
      case Relation.View view -> view.withSchema(name, columns, view.indexes());
    };
  }
}
