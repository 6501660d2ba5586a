package io.termflow.sql.binder;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.sql.ast.FromNode;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import java.time.ZoneId;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves the names and types of statements by PostgreSQL's rules. */
public final class Binder {
  private final BindContext context;

  private Binder(BindContext context, @Nullable StoredNames storedNames) {
    this.context = context;
    context.setStoredNames(storedNames);
  }

  /**
   * Binds one statement. The result is valid until the catalog or the time zone changes.
   *
   * @param parameterTypes the declared types; UNKNOWN or a missing entry is inferred
   * @param zone the session's time zone, in which timestamptz literals are read
   */
  public static Binding bindStatement(
      StatementNode statement, List<DataType> parameterTypes, Catalog catalog, ZoneId zone) {
    return bindStatement(statement, parameterTypes, Map.of(), catalog, zone);
  }

  /**
   * Binds a statement for one execution with array parameters.
   *
   * @param inlinedValues the value for each of {@link Binding#inlinedIndexes}
   */
  public static Binding bindStatement(
      StatementNode statement,
      List<DataType> parameterTypes,
      Map<Integer, Value> inlinedValues,
      Catalog catalog,
      ZoneId zone) {
    return bindStatement(statement, parameterTypes, inlinedValues, null, catalog, zone);
  }

  /** {@code storedNames} is null unless {@code statement} is the text of a stored view. */
  static Binding bindStatement(
      StatementNode statement,
      List<DataType> parameterTypes,
      Map<Integer, Value> inlinedValues,
      @Nullable StoredNames storedNames,
      Catalog catalog,
      ZoneId zone) {
    Set<QueryNode.CommonTable> sharedTables = Collections.newSetFromMap(new IdentityHashMap<>());
    Map<Long, QueryNode> viewQueries = new HashMap<>();
    BindContext context =
        new BindContext(
            catalog,
            zone,
            new StatementParameters(parameterTypes, inlinedValues),
            sharedTables,
            viewQueries);
    BoundStatement bound = new Binder(context, storedNames).bindNode(statement);
    if (context.getParameters().hasUntypedParameter() || !sharedTables.isEmpty()) {
      // The first pass inferred the parameter types and counted the references to WITH queries.
      context =
          new BindContext(
              catalog,
              zone,
              new StatementParameters(context.getParameters().getParameterTypes(), inlinedValues),
              sharedTables,
              viewQueries);
      bound = new Binder(context, storedNames).bindNode(statement);
    }
    return new Binding(
        bound,
        context.getParameters().getParameterTypes(),
        context.getParameters().getInlinedIndexes(),
        context.getSessionFunction() != null,
        context.getExpandedLength(),
        context.getAvoidedDefects(),
        context.listReadRelations(),
        context.getReferences(),
        context.listFallibleViews());
  }

  private BoundStatement bindNode(StatementNode statement) {
    return switch (statement) {
      case StatementNode.Query query -> bindQuery(query.query());
      case StatementNode.Insert insert -> new InsertBinder(insert, context).bindInsert();
      case StatementNode.Update update -> createMutationBinder(update.target()).bindUpdate(update);
      case StatementNode.Delete delete -> createMutationBinder(delete.target()).bindDelete(delete);
      case StatementNode.CreateTable create ->
          new DefinitionBinder(context).bindCreateTable(create);
      case StatementNode.CreateView create -> new DefinitionBinder(context).bindCreateView(create);
      case StatementNode.CreatePlainView create ->
          new DefinitionBinder(context).bindCreatePlainView(create);
      case StatementNode.AlterRelation alter -> new DefinitionBinder(context).bindAlter(alter);
      case StatementNode.CreateSink create -> SinkBinder.bindCreateSink(context, create);
      case StatementNode.CreateSource create -> SourceBinder.bindCreateSource(create);
      case StatementNode.CreateSourceTable create -> SourceBinder.bindCreateTable(context, create);
      case StatementNode.ResumeSource resume ->
          new BoundStatement.ResumeSource(resume.name(), resume.isIfExists());
      case StatementNode.DropSource drop ->
          new BoundStatement.DropSource(drop.name(), drop.isIfExists(), drop.isCascade());
      case StatementNode.ResumeSink resume ->
          new BoundStatement.ResumeSink(resume.name(), resume.isIfExists());
      case StatementNode.DropSinks drop ->
          new BoundStatement.DropSinks(drop.names(), drop.isIfExists());
      case StatementNode.ResumeTable resume -> KafkaOptions.bindResume(context, resume);
      case StatementNode.AlterSchema alter -> new SchemaBinder(context).bindAlter(alter);
      case StatementNode.Comment comment -> new SchemaBinder(context).bindComment(comment);
      case StatementNode.DropIndex drop -> new SchemaBinder(context).bindDropIndex(drop);
      case StatementNode.DropRelations drop -> new DefinitionBinder(context).bindDrop(drop);
      case StatementNode.CopyFrom copy -> bindCopyFrom(copy);
      case StatementNode.CopyTo copy -> {
        BoundStatement.Query query = bindQuery(copy.query());
        yield new BoundStatement.CopyTo(
            query, new CopyOptionsBinder(copy.options(), query.columnNames(), false).bindOptions());
      }
      case StatementNode.Subscribe subscribe ->
          SubscriptionBinder.bindSubscribe(context, subscribe);
      case StatementNode.CallProcedure call ->
          new BoundStatement.CallProcedure(
              call.name(),
              call.arguments().stream()
                  .map(ExpressionBinder.createForConstants(context, "CALL arguments")::bindTyped)
                  .toList());
      case StatementNode.Explain explain -> bindExplain(explain);
      case StatementNode.ExplainView explain -> {
        boolean isAnalyzed = parseExplainOptions(explain.options());
        yield new BoundStatement.ExplainView(
            new DefinitionBinder(context).getView(explain.name()), isAnalyzed);
      }
      case UtilityStatement utility -> new BoundStatement.Utility(utility);
      case StatementNode.Unsupported(String message) ->
          throw new TermflowException(SqlState.FEATURE_NOT_SUPPORTED, message);
    };
  }

  private BoundStatement.Query bindQuery(QueryNode query) {
    BoundRelation relation = QueryBinder.bindQuery(query, Environment.createRoot(context));
    return new BoundStatement.Query(
        context.getCatalogTypes().convertOutput(relation.plan()),
        relation.names(),
        context.getRelations());
  }

  private MutationBinder createMutationBinder(FromNode.NamedTable target) {
    return new MutationBinder(TargetTable.resolveName(target.name(), context), target);
  }

  private BoundStatement bindCopyFrom(StatementNode.CopyFrom copy) {
    TargetTable target = TargetTable.resolveName(copy.name(), context);
    List<Integer> positions = target.getPositions(copy.columnNames());
    List<String> names =
        positions.stream().map(position -> target.table().columns().get(position).name()).toList();
    return new BoundStatement.CopyFrom(
        target.table(),
        positions,
        new CopyOptionsBinder(copy.options(), names, true).bindOptions());
  }

  private BoundStatement bindExplain(StatementNode.Explain explain) {
    if (parseExplainOptions(explain.options())) {
      throw TermflowException.createUnsupported(
          "EXPLAIN ANALYZE of anything but a running MATERIALIZED VIEW");
    }
    return switch (explain.statement()) {
      case StatementNode.Query query -> new BoundStatement.Explain(bindQuery(query.query()), false);
      case StatementNode.CreateView create ->
          new BoundStatement.Explain(
              new DefinitionBinder(context).bindCreateView(create).query(), true);
      default ->
          throw TermflowException.createUnsupported(
              "EXPLAIN of anything but a query or a materialized view");
    };
  }

  /** Returns whether ANALYZE is set. */
  private static boolean parseExplainOptions(List<StatementNode.Option> given) {
    Options options = new Options(given, SqlState.SYNTAX_ERROR);
    String format = options.takeText("format");
    boolean isAnalyzed = options.takeBoolean("analyze");
    if (format != null && !format.equals("text")) {
      throw TermflowException.createUnsupported("EXPLAIN format " + format);
    }
    for (String ignored : List.of("verbose", "costs", "settings", "buffers", "timing", "summary")) {
      options.takeBoolean(ignored);
    }
    options.checkAllTaken();
    return isAnalyzed;
  }
}
