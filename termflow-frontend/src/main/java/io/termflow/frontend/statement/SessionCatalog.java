package io.termflow.frontend.statement;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.system.Descriptions;
import io.termflow.frontend.system.EpochTable;
import io.termflow.frontend.system.SystemTables;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.binder.Catalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The names that one statement can use: relations, system tables and session functions. */
public final class SessionCatalog implements Catalog {

  private final CatalogVersion catalog;
  private final Settings settings;
  private final Map<Long, Expression> epochArguments = new HashMap<>();

  private final Map<String, Relation> namedRelations = new HashMap<>();
  private final boolean isRestoring;

  /** False for a definition, in which statement_timestamp() is now(). */
  private boolean hasStatementTime;

  private boolean expandsStagedViews;

  SessionCatalog(CatalogVersion catalog, Settings settings) {
    this(catalog, settings, /* isRestoring= */ false);
  }

  private SessionCatalog(CatalogVersion catalog, Settings settings, boolean isRestoring) {
    this.catalog = catalog;
    this.settings = settings;
    this.isRestoring = isRestoring;
  }

  /**
   * Returns a catalog in which current_setting and a cast to regclass yield NULL. A restore needs
   * only their types, and the setting or relation that a plain view names may not exist.
   */
  public static SessionCatalog createForRestore(CatalogVersion catalog, Settings settings) {
    return new SessionCatalog(catalog, settings, /* isRestoring= */ true);
  }

  /** Returns a catalog for binding stored views outside a session. */
  public static SessionCatalog createForStoredViews(CatalogVersion catalog) {
    return createForRestore(
        catalog, Settings.fromStartup(SqlRole.INITIAL, Map.of("database", DATABASE_NAME)));
  }

  void enableStatementTime() {
    hasStatementTime = true;
  }

  /** A materialized view has no result before its transaction commits, so a read runs its query. */
  void expandStagedViews() {
    expandsStagedViews = !catalog.equals(catalog.getCommitted());
  }

  private Relation expandIfStaged(Relation relation) {
    return expandsStagedViews
            && relation instanceof Relation.View view
            && ProvisionalIds.isProvisional(view)
        ? new Relation.PlainView(
            view.id(),
            view.name(),
            view.columns(),
            view.query(),
            view.plan().timeZone(),
            view.listDependencyIds(),
            view.inputBindings(),
            view.comment(),
            view.hasStrictInput())
        : relation;
  }

  Map<Long, Expression> getEpochArguments() {
    return epochArguments;
  }

  /** Returns the user's relations whose names were resolved. */
  List<Relation> listNamedRelations() {
    return List.copyOf(namedRelations.values());
  }

  @Override
  public List<Relation> listRelations() {
    return expandsStagedViews
        ? catalog.getRelations().stream().map(this::expandIfStaged).toList()
        : catalog.getRelations();
  }

  @Override
  public @Nullable Relation findRelation(@Nullable String schema, String name) {
    if (schema != null && !schema.equals(USER_SCHEMA)) {
      return SystemTables.findRelation(schema, name);
    }
    Relation relation = catalog.findRelation(name);
    if (relation == null) {
      return schema == null ? SystemTables.findRelation("pg_catalog", name) : null;
    }
    namedRelations.put(name, relation);
    return expandIfStaged(relation);
  }

  @Override
  public @Nullable Relation findTableFunction(QualifiedName name, List<Expression> arguments) {
    Relation relation = EpochTable.createRelation(name, epochArguments.size());
    if (relation == null || arguments.size() != 1) {
      return null;
    }
    epochArguments.put(
        relation.id(),
        new FunctionResolver(settings.getZone())
            .coerceTo(arguments.getFirst(), DataType.TEXT, CastContext.IMPLICIT));
    return relation;
  }

  @Override
  public @Nullable Expression findFunction(String name, List<Expression> arguments) {
    if (isRestoring && (name.equals("current_setting") || name.equals("regclass"))) {
      return Expressions.createNull(name.equals("regclass") ? DataType.BIGINT : DataType.TEXT);
    }
    return switch (name + "/" + arguments.size()) {
      case "version/0" ->
          Expressions.createText(
              "PostgreSQL " + settings.getValue("server_version") + " (Termflow)");
      case "current_database/0", "current_catalog/0" ->
          Expressions.createText(Catalog.DATABASE_NAME);
      case "statement_timestamp/0" ->
          hasStatementTime
              ? new Expression.Literal(
                  Value.of(settings.getStatementStartMicros()), DataType.TIMESTAMPTZ)
              : null;
      case "current_schema/0" -> Expressions.createText(USER_SCHEMA);
      case "current_user/0", "current_role/0", "session_user/0", "user/0" ->
          Expressions.createText(settings.getLoginRole().name());
      case "pg_get_userbyid/1" -> Expressions.createText(SqlRole.INITIAL.name());
      case "pg_type_is_visible/1" -> Expressions.TRUE;
      case "pg_advisory_unlock_all/0" -> Expressions.createText("");
      case "pg_is_in_recovery/0", "pg_is_other_temp_schema/1" -> Expressions.FALSE;
      case "obj_description/1", "obj_description/2" ->
          arguments.size() == 2
                  && !getConstant(name, arguments.get(1)).getString().equals("pg_class")
              ? Expressions.createNull(DataType.TEXT)
              : Descriptions.createLookup(
                  listRelations(), arguments.getFirst(), Expressions.createNumber("0"));
      case "col_description/2" ->
          Descriptions.createLookup(listRelations(), arguments.getFirst(), arguments.getLast());
      case "shobj_description/2" -> Expressions.createNull(DataType.TEXT);
      case "pg_table_is_visible/1" ->
          new FunctionResolver(settings.getZone())
              .resolveCall(
                  Expressions.GREATER,
                  arguments.getFirst(),
                  Expressions.createBigint(SystemTables.getOid(0)));
      case "current_setting/1" ->
          Expressions.createText(
              settings.getValue(getConstant(name, arguments.getFirst()).getString()));
      case "current_setting/2" ->
          findSetting(getConstant(name, arguments.getFirst()).getString(), arguments.get(1));
      case "pg_typeof/1" -> Expressions.createText(arguments.getFirst().type().kind().getSqlName());
      // The statement is bound again with the parameter's value.
      case "regclass/1" ->
          arguments.getFirst() instanceof Expression.Parameter
              ? Expressions.createNull(DataType.BIGINT)
              : findOid(getConstant(name, arguments.getFirst()));
      default -> null;
    };
  }

  private Expression findSetting(String name, Expression isMissingOk) {
    return new Expression.Literal(
        Value.of(
            isMissingOk.equals(Expressions.TRUE)
                ? settings.findValue(name)
                : settings.getValue(name)),
        DataType.TEXT);
  }

  private Expression findOid(Value name) {
    QualifiedName parsed = QualifiedName.parseConstant(name.getString());
    Relation relation = findRelation(parsed.getQualifier(), parsed.getName());
    if (relation == null) {
      throw new TermflowException(
          SqlState.UNDEFINED_TABLE, "relation \"" + name.getString() + "\" does not exist");
    }
    return Expressions.createBigint(SystemTables.getOid(relation.id()));
  }

  private static Value getConstant(String function, Expression argument) {
    if (argument instanceof Expression.Literal(Value.BytesValue value, _)) {
      return value;
    }
    throw TermflowException.createUnsupported(
        function + " with an argument that is not a string literal");
  }
}
