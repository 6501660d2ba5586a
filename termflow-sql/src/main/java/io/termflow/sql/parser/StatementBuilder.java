package io.termflow.sql.parser;

import static io.termflow.sql.parser.NameBuilder.buildName;
import static io.termflow.sql.parser.NameBuilder.buildNames;
import static io.termflow.sql.parser.NameBuilder.buildOptionalName;
import static io.termflow.sql.parser.NameBuilder.buildQualifiedName;
import static io.termflow.sql.parser.NameBuilder.buildType;
import static io.termflow.sql.parser.NameBuilder.hasText;
import static io.termflow.sql.parser.NameBuilder.parseInteger;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.FromNode;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.RelationKind;
import io.termflow.sql.ast.SchemaAction;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.StatementNode.AlterRelation;
import io.termflow.sql.ast.StatementNode.Assignment;
import io.termflow.sql.ast.StatementNode.CallProcedure;
import io.termflow.sql.ast.StatementNode.ColumnNode;
import io.termflow.sql.ast.StatementNode.CopyFrom;
import io.termflow.sql.ast.StatementNode.CopyTo;
import io.termflow.sql.ast.StatementNode.CreateTable;
import io.termflow.sql.ast.StatementNode.CreateView;
import io.termflow.sql.ast.StatementNode.Delete;
import io.termflow.sql.ast.StatementNode.DropRelations;
import io.termflow.sql.ast.StatementNode.Explain;
import io.termflow.sql.ast.StatementNode.ExplainView;
import io.termflow.sql.ast.StatementNode.Insert;
import io.termflow.sql.ast.StatementNode.OnConflict;
import io.termflow.sql.ast.StatementNode.Option;
import io.termflow.sql.ast.StatementNode.Query;
import io.termflow.sql.ast.StatementNode.Subscribe;
import io.termflow.sql.ast.StatementNode.Update;
import io.termflow.sql.grammar.PostgresParser;
import io.termflow.sql.grammar.PostgresParser.AlterRelationContext;
import io.termflow.sql.grammar.PostgresParser.AssignmentContext;
import io.termflow.sql.grammar.PostgresParser.AssignmentsContext;
import io.termflow.sql.grammar.PostgresParser.CallProcedureContext;
import io.termflow.sql.grammar.PostgresParser.ColumnConstraintContext;
import io.termflow.sql.grammar.PostgresParser.CopyQueryContext;
import io.termflow.sql.grammar.PostgresParser.CopyTableContext;
import io.termflow.sql.grammar.PostgresParser.CreatePlainViewContext;
import io.termflow.sql.grammar.PostgresParser.CreateTableContext;
import io.termflow.sql.grammar.PostgresParser.CreateViewContext;
import io.termflow.sql.grammar.PostgresParser.DeleteContext;
import io.termflow.sql.grammar.PostgresParser.DropRelationsContext;
import io.termflow.sql.grammar.PostgresParser.ExplainContext;
import io.termflow.sql.grammar.PostgresParser.IdentifierContext;
import io.termflow.sql.grammar.PostgresParser.InsertContext;
import io.termflow.sql.grammar.PostgresParser.OnConflictContext;
import io.termflow.sql.grammar.PostgresParser.QualifiedNameContext;
import io.termflow.sql.grammar.PostgresParser.QueryContext;
import io.termflow.sql.grammar.PostgresParser.QueryStatementContext;
import io.termflow.sql.grammar.PostgresParser.RootContext;
import io.termflow.sql.grammar.PostgresParser.StatementContext;
import io.termflow.sql.grammar.PostgresParser.SubscribeContext;
import io.termflow.sql.grammar.PostgresParser.TableElementContext;
import io.termflow.sql.grammar.PostgresParser.TargetTableContext;
import io.termflow.sql.grammar.PostgresParser.UpdateContext;
import io.termflow.sql.grammar.PostgresParser.WithClauseContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the parse tree of one statement. */
final class StatementBuilder {

  private final String sql;
  private final QueryBuilder queries;
  private final ExpressionBuilder expressions;

  StatementBuilder(String sql) {
    this.sql = sql;
    queries = new QueryBuilder(sql);
    expressions = queries.getExpressionBuilder();
  }

  StatementNode buildRoot(RootContext context) {
    return context.statement() == null
        ? UtilityBuilder.buildUtility(context.utilityStatement())
        : buildStatement(context.statement());
  }

  private StatementNode buildStatement(StatementContext context) {
    return switch (context) {
      case QueryStatementContext query -> new Query(queries.buildQuery(query.query()));
      case InsertContext insert ->
          new Insert(
              buildTarget(insert.qualifiedName(), insert.identifier()),
              buildNames(insert.identifierList()),
              insert.query() == null
                  ? null
                  : queries.addCommonTables(
                      insert.withClause(), queries.buildQuery(insert.query())),
              insert.onConflict() == null ? null : buildOnConflict(insert.onConflict()),
              buildReturning(insert.returning()));
      case UpdateContext update ->
          new Update(
              buildTarget(update.withClause(), update.targetTable()),
              buildAssignments(update.assignments()),
              expressions.buildWhere(update.whereClause()),
              buildReturning(update.returning()));
      case DeleteContext delete ->
          new Delete(
              buildTarget(delete.withClause(), delete.targetTable()),
              expressions.buildWhere(delete.whereClause()),
              buildReturning(delete.returning()));
      case CreateTableContext create ->
          create.externalTable() == null
              ? buildCreateTable(create)
              : new StatementNode.CreateSourceTable(
                  buildCreateTable(create),
                  buildName(create.externalTable().identifier()),
                  create.externalTable().STRING().getText());
      case PostgresParser.CreateTableAsContext create ->
          new StatementNode.CreateTableAs(
              buildQualifiedName(create.qualifiedName()),
              create.ifNotExists() != null,
              buildNames(create.identifierList()),
              OptionBuilder.buildOptions(create.optionList()),
              queries.buildQuery(create.query()),
              create.noData == null);
      case PostgresParser.TruncateContext truncate ->
          new StatementNode.Truncate(buildQualifiedName(truncate.qualifiedName()));
      case PostgresParser.DeclareCursorContext declare ->
          new StatementNode.DeclareCursor(
              buildName(declare.identifier()),
              declare.hold != null,
              queries.buildQuery(declare.query()));
      case PostgresParser.CreateSourceContext create ->
          new StatementNode.CreateSource(
              buildName(create.identifier()),
              create.ifNotExists() != null,
              OptionBuilder.buildOptions(create.optionList()));
      case PostgresParser.ResumeSourceContext resume ->
          new StatementNode.ResumeSource(buildName(resume.identifier()), resume.ifExists() != null);
      case PostgresParser.DropSourceContext drop ->
          new StatementNode.DropSource(
              buildName(drop.identifier()), drop.ifExists() != null, drop.cascade != null);
      case CreateViewContext create -> {
        if (create.noData != null) {
          throw TermflowException.createUnsupported("WITH NO DATA");
        }
        QueryContext query = create.query();
        yield new CreateView(
            buildQualifiedName(create.qualifiedName()),
            create.replace != null,
            create.ifNotExists() != null,
            buildNames(create.identifierList()),
            OptionBuilder.buildOptions(create.optionList()),
            queries.buildQuery(query),
            getText(query));
      }
      case CreatePlainViewContext create -> {
        OptionBuilder.buildOptions(create.optionList()).forEach(StatementBuilder::checkViewOption);
        yield new StatementNode.CreatePlainView(
            buildQualifiedName(create.qualifiedName()),
            create.replace != null,
            buildNames(create.identifierList()),
            queries.buildQuery(create.query()),
            getText(create.query()));
      }
      case PostgresParser.CreateFunctionContext create ->
          new FunctionBuilder(sql).buildCreate(create);
      case PostgresParser.DropFunctionsContext drop -> FunctionBuilder.buildDrop(drop);
      case PostgresParser.AlterSchemaContext alter ->
          new StatementNode.AlterSchema(
              buildQualifiedName(alter.qualifiedName()),
              buildKind(alter.relationKind()),
              alter.ifExists() != null,
              alter.schemaAction().stream().map(this::buildAction).toList());
      case PostgresParser.CommentContext comment ->
          new StatementNode.Comment(
              buildQualifiedName(comment.qualifiedName()),
              comment.column == null ? buildKind(comment.relationKind()) : null,
              comment.STRING() == null || comment.STRING().getText().isEmpty()
                  ? null
                  : comment.STRING().getText());
      case PostgresParser.CreateIndexContext create ->
          new StatementNode.AlterSchema(
              buildQualifiedName(create.qualifiedName()), null, false, List.of(buildIndex(create)));
      case PostgresParser.DropIndexContext drop ->
          new StatementNode.DropIndex(
              buildQualifiedName(drop.qualifiedName()), drop.ifExists() != null);
      case AlterRelationContext alter ->
          new AlterRelation(
              buildQualifiedName(alter.qualifiedName()),
              alter.relationKind().view != null,
              alter.ifExists() != null,
              alter.isReset != null,
              OptionBuilder.buildOptions(alter.optionList()));
      case PostgresParser.CreateSinkContext create ->
          new StatementNode.CreateSink(
              NameBuilder.buildName(create.identifier()),
              create.ifNotExists() != null,
              buildQualifiedName(create.qualifiedName()),
              OptionBuilder.buildOptions(create.optionList()));
      case PostgresParser.ResumeSinkContext resume ->
          new StatementNode.ResumeSink(
              NameBuilder.buildName(resume.identifier()), resume.ifExists() != null);
      case PostgresParser.DropSinksContext drop ->
          new StatementNode.DropSinks(buildNames(drop.identifier()), drop.ifExists() != null);
      case PostgresParser.ResumeTableContext resume ->
          new StatementNode.ResumeTable(
              buildQualifiedName(resume.qualifiedName()),
              resume.ifExists() != null,
              resume.partitionNumber == null ? null : resume.partitionNumber.getText(),
              resume.nextOffset == null ? null : resume.nextOffset.getText());
      case DropRelationsContext drop ->
          new DropRelations(
              drop.qualifiedName().stream().map(NameBuilder::buildQualifiedName).toList(),
              buildKind(drop.relationKind()),
              drop.ifExists() != null,
              drop.cascade != null);
      case CopyTableContext copy -> {
        QualifiedName name = buildQualifiedName(copy.qualifiedName());
        List<String> columnNames = buildNames(copy.identifierList());
        yield hasText(copy.direction, "from")
            ? new CopyFrom(name, columnNames, OptionBuilder.buildCopyOptions(copy.copyTail()))
            : new CopyTo(
                QueryBuilder.createTableQuery(name, columnNames),
                OptionBuilder.buildCopyOptions(copy.copyTail()));
      }
      case CopyQueryContext copy ->
          new CopyTo(
              queries.buildQuery(copy.query()), OptionBuilder.buildCopyOptions(copy.copyTail()));
      case SubscribeContext subscribe ->
          new Subscribe(
              subscribe.query() == null
                  ? QueryBuilder.createTableQuery(
                      buildQualifiedName(subscribe.qualifiedName()), List.of())
                  : queries.buildQuery(subscribe.query()),
              subscribe.INTEGER() == null
                  ? -1
                  : parseInteger(subscribe.INTEGER().getText(), Long.MAX_VALUE),
              OptionBuilder.buildOptions(subscribe.optionList()),
              OptionBuilder.buildCopyOptions(subscribe.copyTail()));
      case CallProcedureContext call ->
          new CallProcedure(
              buildQualifiedName(call.qualifiedName()),
              expressions.buildList(call.expressionList()));
      case ExplainContext explain -> {
        if (explain.statement() instanceof ExplainContext nested) {
          throw SyntaxException.createNear("syntax error", sql, nested.getStart());
        }
        List<Option> options =
            explain.analyze != null
                ? List.of(new Option("analyze", List.of()))
                : explain.copyOption().stream().map(OptionBuilder::buildCopyOption).toList();
        yield explain.statement() == null
            ? new ExplainView(buildQualifiedName(explain.qualifiedName()), options)
            : new Explain(buildStatement(explain.statement()), options);
      }
      default -> throw ExpressionBuilder.createUnexpected(context);
    };
  }

  static RelationKind buildKind(PostgresParser.@Nullable RelationKindContext context) {
    return context == null
        ? RelationKind.VIEW
        : context.view != null ? RelationKind.MATERIALIZED_VIEW : RelationKind.TABLE;
  }

  /** Every view is a security barrier for the roles that cannot read its inputs. */
  private static void checkViewOption(Option option) {
    if (!option.name().equals("security_barrier")) {
      throw TermflowException.createUnsupported("view option " + option.name());
    }
  }

  private SchemaAction buildAction(PostgresParser.SchemaActionContext context) {
    return switch (context) {
      case PostgresParser.AddColumnContext add -> {
        List<List<String>> keys = new ArrayList<>();
        ColumnNode column =
            add.tableElement().typeName() == null ? null : buildColumn(add.tableElement(), keys);
        if (column == null || !keys.isEmpty()) {
          throw TermflowException.createUnsupported("ALTER ... ADD PRIMARY KEY");
        }
        yield new SchemaAction.AddColumn(column, add.ifNotExists() != null);
      }
      case PostgresParser.DropColumnContext drop ->
          new SchemaAction.DropColumn(
              buildName(drop.identifier()), drop.ifExists() != null, drop.cascade != null);
      case PostgresParser.RenameContext rename ->
          rename.oldName == null
              ? new SchemaAction.RenameRelation(buildName(rename.newName))
              : new SchemaAction.RenameColumn(buildName(rename.oldName), buildName(rename.newName));
      default -> throw ExpressionBuilder.createUnexpected(context);
    };
  }

  private SchemaAction buildIndex(PostgresParser.CreateIndexContext context) {
    if (context.label() != null && !buildName(context.label()).matches("btree|hash")) {
      throw TermflowException.createUnsupported("index method " + buildName(context.label()));
    }
    List<SchemaAction.IndexColumn> columns = new ArrayList<>();
    for (QueryNode.SortItem item : queries.buildSortItems(context.sortItem())) {
      if (!(item.expression() instanceof ExpressionNode.ColumnReference column)) {
        throw TermflowException.createUnsupported("an index on an expression");
      }
      columns.add(
          new SchemaAction.IndexColumn(
              column.name().getName(), item.isDescending(), item.areNullsFirst()));
    }
    return new SchemaAction.AddIndex(
        buildOptionalName(context.identifier()), columns, context.ifNotExists() != null);
  }

  private String getText(QueryContext query) {
    return sql.substring(query.getStart().getStartIndex(), query.getStop().getStopIndex() + 1);
  }

  private static FromNode.NamedTable buildTarget(
      @Nullable WithClauseContext with, TargetTableContext context) {
    if (with != null) {
      throw TermflowException.createUnsupported("WITH in UPDATE or DELETE");
    }
    return buildTarget(context.qualifiedName(), context.identifier());
  }

  private static FromNode.NamedTable buildTarget(
      QualifiedNameContext name, @Nullable IdentifierContext alias) {
    return new FromNode.NamedTable(
        buildQualifiedName(name),
        alias == null ? null : new FromNode.Alias(buildName(alias), List.of()));
  }

  private List<QueryNode.SelectItem> buildReturning(
      PostgresParser.@Nullable ReturningContext context) {
    return context == null
        ? List.of()
        : context.selectItem().stream().map(queries::buildSelectItem).toList();
  }

  private OnConflict buildOnConflict(OnConflictContext context) {
    return new OnConflict(
        buildNames(context.identifierList()),
        buildOptionalName(context.identifier()),
        context.assignments() == null ? List.of() : buildAssignments(context.assignments()),
        expressions.buildWhere(context.whereClause()));
  }

  private List<Assignment> buildAssignments(AssignmentsContext context) {
    List<Assignment> assignments = new ArrayList<>();
    for (AssignmentContext assignment : context.assignment()) {
      ExpressionNode value = expressions.buildExpression(assignment.expression());
      if (assignment.identifier() != null) {
        assignments.add(new Assignment(buildName(assignment.identifier()), value));
        continue;
      }
      if (!(value instanceof ExpressionNode.RowConstructor(List<ExpressionNode> fields))) {
        throw TermflowException.createUnsupported(
            "a multiple-column assignment from anything but a row constructor");
      }
      List<String> names = buildNames(assignment.identifierList());
      if (names.size() != fields.size()) {
        throw SyntaxException.createNear(
            "number of columns does not match number of values", sql, assignment.getStart());
      }
      for (int index = 0; index < names.size(); index++) {
        assignments.add(new Assignment(names.get(index), fields.get(index)));
      }
    }
    return assignments;
  }

  private CreateTable buildCreateTable(CreateTableContext context) {
    QualifiedName name = buildQualifiedName(context.qualifiedName());
    List<ColumnNode> columns = new ArrayList<>();
    List<List<String>> keys = new ArrayList<>();
    for (TableElementContext element : context.tableElement()) {
      if (element.typeName() == null) {
        keys.add(buildNames(element.identifierList()));
      } else {
        columns.add(buildColumn(element, keys));
      }
    }
    if (keys.size() > 1) {
      throw new TermflowException(
          SqlState.INVALID_TABLE_DEFINITION,
          "multiple primary keys for table \"" + name.getName() + "\" are not allowed");
    }
    return new CreateTable(
        name,
        context.ifNotExists() != null,
        columns,
        keys.isEmpty() ? List.of() : keys.getFirst(),
        OptionBuilder.buildOptions(context.optionList()));
  }

  /** Adds a PRIMARY KEY constraint of the column to {@code keys}. */
  private ColumnNode buildColumn(TableElementContext context, List<List<String>> keys) {
    String name = buildName(context.identifier());
    Boolean isNotNull = null;
    ExpressionNode defaultValue = null;
    String collation = null;
    String metadataName = null;
    ExpressionNode generation = null;
    for (ColumnConstraintContext constraint : context.columnConstraint()) {
      if (constraint.key != null) {
        keys.add(List.of(name));
      } else if (constraint.qualifiedName() != null) {
        collation = buildQualifiedName(constraint.qualifiedName()).getName();
      } else if (constraint.expression() != null && generation == null && metadataName == null) {
        generation = expressions.buildExpression(constraint.expression());
      } else if (constraint.metadata != null && metadataName == null && generation == null) {
        metadataName = constraint.metadata.getText();
      } else if (constraint.operand() != null && defaultValue == null) {
        defaultValue = expressions.buildExpression(constraint.operand());
      } else if (constraint.operand() == null
          && constraint.metadata == null
          && constraint.expression() == null
          && (isNotNull == null || isNotNull == (constraint.not != null))) {
        isNotNull = constraint.not != null;
      } else {
        throw SyntaxException.createNear(
            "conflicting declarations for column \"" + name + "\"", sql, constraint.getStart());
      }
    }
    return new ColumnNode(
        name,
        buildType(context.typeName()),
        isNotNull != null && isNotNull,
        defaultValue,
        collation,
        metadataName,
        generation);
  }
}
