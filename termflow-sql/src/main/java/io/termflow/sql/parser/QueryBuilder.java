package io.termflow.sql.parser;

import static io.termflow.sql.parser.NameBuilder.buildFunctionName;
import static io.termflow.sql.parser.NameBuilder.buildName;
import static io.termflow.sql.parser.NameBuilder.buildNames;
import static io.termflow.sql.parser.NameBuilder.buildOptionalName;
import static io.termflow.sql.parser.NameBuilder.buildQualifiedName;
import static io.termflow.sql.parser.NameBuilder.hasText;

import io.termflow.core.TermflowException;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.FromNode;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.QueryNode.CommonTable;
import io.termflow.sql.ast.QueryNode.NamedWindow;
import io.termflow.sql.ast.QueryNode.Select;
import io.termflow.sql.ast.QueryNode.SelectItem;
import io.termflow.sql.ast.QueryNode.SetOperation;
import io.termflow.sql.ast.QueryNode.SetOperator;
import io.termflow.sql.ast.QueryNode.SortItem;
import io.termflow.sql.ast.QueryNode.Values;
import io.termflow.sql.ast.TypeName;
import io.termflow.sql.ast.WindowNode;
import io.termflow.sql.grammar.PostgresParser.ColumnDefinitionsContext;
import io.termflow.sql.grammar.PostgresParser.CommonTableContext;
import io.termflow.sql.grammar.PostgresParser.DerivedTableContext;
import io.termflow.sql.grammar.PostgresParser.FrameBoundContext;
import io.termflow.sql.grammar.PostgresParser.FrameContext;
import io.termflow.sql.grammar.PostgresParser.FromItemContext;
import io.termflow.sql.grammar.PostgresParser.FromPrimaryContext;
import io.termflow.sql.grammar.PostgresParser.FunctionTableContext;
import io.termflow.sql.grammar.PostgresParser.JoinContext;
import io.termflow.sql.grammar.PostgresParser.LimitContext;
import io.termflow.sql.grammar.PostgresParser.NamedTableContext;
import io.termflow.sql.grammar.PostgresParser.NestedJoinContext;
import io.termflow.sql.grammar.PostgresParser.NestedQueryContext;
import io.termflow.sql.grammar.PostgresParser.OrderByContext;
import io.termflow.sql.grammar.PostgresParser.QueryBodyContext;
import io.termflow.sql.grammar.PostgresParser.QueryContext;
import io.termflow.sql.grammar.PostgresParser.QueryStatementContext;
import io.termflow.sql.grammar.PostgresParser.SelectContext;
import io.termflow.sql.grammar.PostgresParser.SelectItemContext;
import io.termflow.sql.grammar.PostgresParser.SetOperationContext;
import io.termflow.sql.grammar.PostgresParser.SortItemContext;
import io.termflow.sql.grammar.PostgresParser.TableAliasContext;
import io.termflow.sql.grammar.PostgresParser.TableQueryContext;
import io.termflow.sql.grammar.PostgresParser.ValuesContext;
import io.termflow.sql.grammar.PostgresParser.ValuesRowContext;
import io.termflow.sql.grammar.PostgresParser.WindowSpecificationContext;
import io.termflow.sql.grammar.PostgresParser.WithClauseContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Converts the parse trees of queries. */
final class QueryBuilder {
  private final String sql;
  private final ExpressionBuilder expressions;

  QueryBuilder(String sql) {
    this.sql = sql;
    expressions = new ExpressionBuilder(sql, this);
  }

  SelectItem buildSelectItem(SelectItemContext item) {
    return item.expression() == null
        ? new SelectItem(new ExpressionNode.Star(null), null)
        : new SelectItem(
            expressions.buildExpression(item.expression()),
            item.getChildCount() == 1 ? null : item.getStop().getText());
  }

  ExpressionBuilder getExpressionBuilder() {
    return expressions;
  }

  /** As in PostgreSQL, clauses outside parentheses are merged into the query inside them. */
  QueryNode buildQuery(QueryContext context) {
    QueryNode query = buildBody(context.queryBody());
    LimitContext limit = context.limit();
    checkSingleClause(!query.order().isEmpty(), context.orderBy(), "ORDER BY");
    checkSingleClause(query.limit() != null, limit, "LIMIT");
    checkSingleClause(query.offset() != null, context.offset(), "OFFSET");
    List<SortItem> order =
        context.orderBy() == null ? query.order() : buildOrder(context.orderBy());
    if (limit != null && limit.ties != null && order.isEmpty()) {
      throw SyntaxException.createNear(
          "WITH TIES cannot be specified without ORDER BY clause", sql, limit.ties);
    }
    return addCommonTables(
        context.withClause(),
        new QueryNode(
            query.commonTables(),
            query.body(),
            order,
            limit == null ? query.limit() : buildLimit(limit),
            context.offset() == null
                ? query.offset()
                : expressions.buildExpression(context.offset().expression()),
            limit == null ? query.isWithTies() : limit.ties != null));
  }

  QueryNode addCommonTables(@Nullable WithClauseContext context, QueryNode query) {
    if (context == null) {
      return query;
    }
    checkSingleClause(!query.commonTables().isEmpty(), context, "WITH");
    List<CommonTable> tables = new ArrayList<>();
    for (CommonTableContext table : context.commonTable()) {
      if (!(table.statement() instanceof QueryStatementContext statement)) {
        throw TermflowException.createUnsupported("a data-modifying statement in WITH");
      }
      tables.add(
          new CommonTable(
              buildName(table.identifier()),
              buildNames(table.identifierList()),
              buildQuery(statement.query()),
              context.recursive != null,
              table.materialized != null));
    }
    return new QueryNode(
        tables, query.body(), query.order(), query.limit(), query.offset(), query.isWithTies());
  }

  /** Returns {@code SELECT columns FROM name}; all columns if {@code columnNames} is empty. */
  static QueryNode createTableQuery(QualifiedName name, List<String> columnNames) {
    List<SelectItem> items =
        columnNames.isEmpty()
            ? List.of(new SelectItem(new ExpressionNode.Star(null), null))
            : columnNames.stream()
                .map(
                    column ->
                        new SelectItem(
                            new ExpressionNode.ColumnReference(QualifiedName.of(column)), null))
                .toList();
    return QueryNode.of(
        new Select(
            false,
            List.of(),
            items,
            List.of(new FromNode.NamedTable(name, null)),
            null,
            null,
            null,
            List.of()));
  }

  List<SortItem> buildOrder(@Nullable OrderByContext context) {
    if (context == null) {
      return List.of();
    }
    return buildSortItems(context.sortItem());
  }

  List<SortItem> buildSortItems(List<SortItemContext> contexts) {
    List<SortItem> items = new ArrayList<>();
    for (SortItemContext item : contexts) {
      boolean isDescending = hasText(item.direction, "desc") || hasText(item.direction, ">");
      items.add(
          new SortItem(
              expressions.buildExpression(item.expression()),
              isDescending,
              item.nulls == null ? isDescending : hasText(item.nulls, "first")));
    }
    return items;
  }

  WindowNode buildWindow(WindowSpecificationContext context) {
    return new WindowNode(
        buildOptionalName(context.identifier()),
        false,
        expressions.buildList(context.expressionList()),
        buildOrder(context.orderBy()),
        context.frame() == null ? null : buildFrame(context.frame()));
  }

  private WindowNode.Frame buildFrame(FrameContext context) {
    List<FrameBoundContext> bounds = context.frameBound();
    WindowNode.Exclusion exclusion =
        context.exclusion == null
            ? WindowNode.Exclusion.NO_OTHERS
            : hasText(context.exclusion, "current")
                ? WindowNode.Exclusion.CURRENT_ROW
                : WindowNode.Exclusion.valueOf(toUpperCase(context.exclusion));
    return new WindowNode.Frame(
        WindowNode.Unit.valueOf(toUpperCase(context.unit)),
        buildBound(bounds.getFirst()),
        bounds.size() == 1
            ? new WindowNode.Bound(WindowNode.BoundKind.CURRENT_ROW, null)
            : buildBound(bounds.getLast()),
        exclusion);
  }

  private WindowNode.Bound buildBound(FrameBoundContext context) {
    String kind =
        context.direction == null
            ? "CURRENT_ROW"
            : (context.unbounded == null ? "" : "UNBOUNDED_") + toUpperCase(context.direction);
    return new WindowNode.Bound(
        WindowNode.BoundKind.valueOf(kind), expressions.buildOptional(context.operand()));
  }

  private ExpressionNode buildLimit(LimitContext context) {
    if (context.fetch != null) {
      return context.operand() == null
          ? new ExpressionNode.NumberConstant("1")
          : expressions.buildExpression(context.operand());
    }
    return context.expression() == null
        ? new ExpressionNode.StringConstant(null)
        : expressions.buildExpression(context.expression());
  }

  private void checkSingleClause(
      boolean isInInnerQuery, @Nullable ParserRuleContext clause, String name) {
    if (isInInnerQuery && clause != null) {
      throw SyntaxException.createNear(
          "multiple " + name + " clauses not allowed", sql, clause.getStart());
    }
  }

  private QueryNode buildBody(QueryBodyContext context) {
    expressions.changeDepth(1);
    QueryNode query =
        switch (context) {
          case SelectContext select -> QueryNode.of(buildSelect(select));
          case ValuesContext values -> QueryNode.of(buildValues(values));
          case TableQueryContext table ->
              createTableQuery(buildQualifiedName(table.qualifiedName()), List.of());
          case NestedQueryContext nested -> buildQuery(nested.query());
          case SetOperationContext operation -> QueryNode.of(buildSetOperation(operation));
          default -> throw ExpressionBuilder.createUnexpected(context);
        };
    expressions.changeDepth(-1);
    return query;
  }

  private Values buildValues(ValuesContext context) {
    List<List<ExpressionNode>> rows = new ArrayList<>();
    for (ValuesRowContext row : context.valuesRow()) {
      rows.add(
          row.getChildCount() == 1
              ? ((SqlToken) row.getStart()).getRow()
              : expressions.buildList(row.expressionList()));
      if (rows.getLast().size() != rows.getFirst().size()) {
        throw SyntaxException.createNear(
            "VALUES lists must all be the same length", sql, row.getStart());
      }
    }
    return new Values(rows);
  }

  private SetOperation buildSetOperation(SetOperationContext context) {
    List<QueryNode> inputs = new ArrayList<>();
    QueryBodyContext left = context;
    while (left instanceof SetOperationContext chain
        && chain.operator.getType() == context.operator.getType()
        && (chain.all == null) == (context.all == null)) {
      inputs.add(buildBody(chain.queryBody(1)));
      left = chain.queryBody(0);
    }
    inputs.add(buildBody(left));
    return new SetOperation(
        SetOperator.valueOf(toUpperCase(context.operator)),
        context.all != null,
        List.copyOf(inputs.reversed()));
  }

  private Select buildSelect(SelectContext context) {
    List<SelectItem> items = context.selectItem().stream().map(this::buildSelectItem).toList();
    if (items.isEmpty() && context.distinct != null) {
      throw SyntaxException.createNear(
          "SELECT DISTINCT requires a select list", sql, context.distinct);
    }
    List<FromNode> from = new ArrayList<>();
    if (context.fromClause() != null) {
      context.fromClause().fromItem().forEach(item -> from.add(buildFromItem(item)));
    }
    List<NamedWindow> windows = new ArrayList<>();
    context
        .namedWindow()
        .forEach(
            window ->
                windows.add(
                    new NamedWindow(
                        buildName(window.identifier()),
                        buildWindow(window.windowSpecification()))));
    return new Select(
        context.distinct != null,
        expressions.buildList(context.expressionList()),
        items,
        from,
        expressions.buildWhere(context.whereClause()),
        context.groupBy() == null
            ? null
            : new GroupingSetBuilder(expressions).buildGroupBy(context.groupBy()),
        expressions.buildOptional(context.having),
        windows);
  }

  private FromNode buildFromItem(FromItemContext context) {
    List<JoinContext> joins = context.join();
    expressions.changeDepth(joins.size() + 1);
    FromNode node = buildFromPrimary(context.fromPrimary());
    for (JoinContext join : joins) {
      FromNode.JoinKind kind =
          join.joinKind() == null
              ? FromNode.JoinKind.INNER
              : FromNode.JoinKind.valueOf(toUpperCase(join.joinKind().getStart()));
      FromNode right =
          join.fromItem() == null
              ? buildFromPrimary(join.fromPrimary())
              : buildFromItem(join.fromItem());
      node =
          new FromNode.Join(
              kind,
              node,
              right,
              expressions.buildOptional(join.expression()),
              buildNames(join.identifierList()),
              join.natural != null);
    }
    expressions.changeDepth(-joins.size() - 1);
    return node;
  }

  private FromNode buildFromPrimary(FromPrimaryContext context) {
    return switch (context) {
      case NamedTableContext table ->
          new FromNode.NamedTable(
              buildQualifiedName(table.qualifiedName()), buildAlias(table.tableAlias()));
      case DerivedTableContext table ->
          new FromNode.DerivedTable(
              buildQuery(table.query()), table.lateral != null, buildAlias(table.tableAlias()));
      case FunctionTableContext table -> buildFunctionTable(table);
      case NestedJoinContext nested -> {
        FromNode join = buildFromItem(nested.fromItem());
        if (!(join instanceof FromNode.Join)) {
          throw SyntaxException.createNear(
              "syntax error", sql, ((TerminalNode) nested.getChild(2)).getSymbol());
        }
        FromNode.Alias alias = buildAlias(nested.tableAlias());
        yield alias == null ? join : new FromNode.AliasedJoin(join, alias);
      }
      default -> throw ExpressionBuilder.createUnexpected(context);
    };
  }

  private FromNode buildFunctionTable(FunctionTableContext table) {
    QualifiedName name = buildFunctionName(table.functionName());
    FromNode.Alias alias = buildAlias(table.tableAlias());
    List<TypeName> columnTypes = List.of();
    if (table.columnDefinitions() instanceof ColumnDefinitionsContext columns) {
      alias =
          new FromNode.Alias(
              columns.alias == null ? name.getName() : buildName(columns.alias),
              columns.names.stream().map(NameBuilder::buildName).toList());
      columnTypes = columns.typeName().stream().map(NameBuilder::buildType).toList();
    }
    return new FromNode.FunctionTable(
        name,
        expressions.buildArguments(name, table.argument()),
        table.ordinality != null,
        alias,
        columnTypes);
  }

  private static FromNode.@Nullable Alias buildAlias(@Nullable TableAliasContext context) {
    return context == null
        ? null
        : new FromNode.Alias(buildName(context.identifier()), buildNames(context.identifierList()));
  }

  private static String toUpperCase(Token keyword) {
    return keyword.getText().toUpperCase(Locale.ROOT);
  }
}
