package io.termflow.frontend.statement;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.privilege.AclEditor;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.security.Privileges;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.system.AccessTables;
import io.termflow.frontend.system.Descriptions;
import io.termflow.frontend.system.EarlierColumns;
import io.termflow.frontend.system.EpochTable;
import io.termflow.frontend.system.Lookups;
import io.termflow.frontend.system.PrivilegeFunctions;
import io.termflow.frontend.system.RelationNames;
import io.termflow.frontend.system.SystemTables;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Privilege;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.binder.Catalog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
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

  private final Authority authority;
  private final List<String> searchPath;
  private final Set<String> usedSchemas = new HashSet<>();
  private final Map<Long, PlanScope.Barrier> barriers = new HashMap<>();
  private boolean dependsOnRole;
  private boolean isVolatile;

  public SessionCatalog(CatalogVersion catalog, Settings settings) {
    this(catalog, settings, /* isRestoring= */ false);
  }

  private SessionCatalog(CatalogVersion catalog, Settings settings, boolean isRestoring) {
    this.catalog = catalog;
    this.settings = settings;
    this.isRestoring = isRestoring;
    authority = catalog.getAuthority(settings.getCurrentRoleName());
    searchPath = settings.getSearchPath(authority);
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
    return createForRestore(catalog, Settings.fromRole(SqlRole.INITIAL));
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
            view.hasStrictInput(),
            view.access())
        : relation;
  }

  Map<Long, Expression> getEpochArguments() {
    return epochArguments;
  }

  /** Returns the user's relations whose names were resolved. */
  List<Relation> listNamedRelations() {
    return List.copyOf(namedRelations.values());
  }

  PlanScope createScope() {
    return new PlanScope(
        searchPath,
        dependsOnRole ? PlanScope.listRoleNames(settings) : List.of(),
        List.copyOf(usedSchemas),
        List.copyOf(barriers.values()),
        isVolatile);
  }

  @Override
  public boolean hasSchema(String schema) {
    return Schema.SYSTEM_NAMES.contains(schema) || catalog.getAccess().findSchema(schema) != null;
  }

  @Override
  public List<String> getSearchPath() {
    return searchPath;
  }

  @Override
  public Acl createAcl(String schema) {
    dependsOnRole = true;
    return AclEditor.createAcl(
        catalog.getAccess(), authority.getRole().name(), schema, ObjectKind.TABLE);
  }

  @Override
  public boolean needsBarrier(
      @Nullable Acl reader, Relation.PlainView view, boolean isMaterialized) {
    Authority role = reader == null ? authority : catalog.getOwnerAuthority(reader);
    if (isMaterialized) {
      return !Privileges.ownsInputs(role, catalog, view);
    }
    // The dependencies of a staged materialized view, which was expanded, omit those of its inputs.
    if (reader == null || (expandsStagedViews && ProvisionalIds.isProvisional(view))) {
      boolean isPresent = !Privileges.canSelectInputs(authority, catalog, view);
      barriers.put(view.id(), new PlanScope.Barrier(view, isPresent));
      if (isPresent) {
        return true;
      }
    }
    return !Privileges.canSelectInputs(role, catalog, view);
  }

  @Override
  public List<Relation> listRelations() {
    return expandsStagedViews
        ? catalog.getRelations().stream().map(this::expandIfStaged).toList()
        : catalog.getRelations();
  }

  @Override
  public @Nullable Relation findRelation(@Nullable String schema, String name) {
    if (schema != null
        && catalog.getAccess().findSchema(schema) != null
        && usedSchemas.add(schema)
        && !isRestoring) {
      authority.checkSchemaPrivilege(schema, Privilege.USAGE);
    }
    for (String candidate : schema == null ? searchPath : List.of(schema)) {
      if (findStoredRelation(candidate, name) instanceof Relation relation) {
        return relation;
      }
    }
    return null;
  }

  @Override
  public @Nullable Relation findStoredRelation(String schema, String name) {
    if (Schema.SYSTEM_NAMES.contains(schema)) {
      return SystemTables.findRelation(schema, name);
    }
    Relation relation = catalog.findRelation(schema, name);
    if (relation == null) {
      return null;
    }
    namedRelations.put(relation.name(), relation);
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
  public int countEarlierColumns(Relation table, boolean isFirstRelease) {
    return EarlierColumns.countColumns(table, isFirstRelease);
  }

  @Override
  public Expression formatRelation(Expression oid) {
    return RelationNames.createLookup(catalog, searchPath, oid);
  }

  @Override
  public boolean inlinesArguments(String functionName) {
    return PrivilegeFunctions.isPrivilegeFunction(functionName);
  }

  @Override
  public @Nullable Expression findFunction(String name, List<Expression> arguments) {
    SignalCalls.checkFunction(name);
    Expression value = findRoleFunction(name, arguments);
    if (value != null) {
      dependsOnRole = true;
      return value;
    }
    value = findOtherFunction(name, arguments);
    isVolatile |= value != null;
    return value;
  }

  /** These depend only on the catalog, the roles and the search path, so a plan can keep them. */
  private @Nullable Expression findRoleFunction(String name, List<Expression> arguments) {
    if (PrivilegeFunctions.isPrivilegeFunction(name)) {
      return isRestoring
          ? Expressions.createNull(DataType.BOOLEAN)
          : new PrivilegeFunctions(catalog, authority, this).bindCall(name, arguments);
    }
    return switch (name + "/" + arguments.size()) {
      case "current_user/0", "current_role/0", "user/0" ->
          Expressions.createText(settings.getCurrentRoleName());
      case "session_user/0" -> Expressions.createText(settings.getSessionRoleName());
      default -> null;
    };
  }

  /** Omits a pg_catalog that comes last, where the path has it without listing it. */
  private List<String> listExplicitSchemas() {
    return searchPath.getLast().equals("pg_catalog")
        ? searchPath.subList(0, searchPath.size() - 1)
        : searchPath;
  }

  private Expression listCurrentSchemas(Expression includesImplicit) {
    FunctionResolver resolver = new FunctionResolver(settings.getZone());
    Function<List<String>, Expression> createArray =
        names ->
            new Expression.Literal(
                ArrayValue.toValue(
                    names.stream().map(Value::of).toList(), DataType.TEXT.getArrayType()),
                DataType.TEXT.getArrayType());
    return Expressions.createIf(
        resolver.coerceTo(includesImplicit, DataType.BOOLEAN, CastContext.IMPLICIT),
        createArray.apply(searchPath),
        createArray.apply(listExplicitSchemas()));
  }

  /** Returns the OIDs of the user's relations that their unqualified names mean. */
  private List<Long> listVisibleOids() {
    return catalog.getRelations().stream()
        .filter(
            relation ->
                searchPath.stream()
                    .filter(schema -> catalog.findRelation(schema, relation.getLocalName()) != null)
                    .findFirst()
                    .equals(Optional.of(relation.getSchemaName())))
        .map(relation -> SystemTables.getOid(relation.id()))
        .toList();
  }

  private @Nullable Expression findOtherFunction(String name, List<Expression> arguments) {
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
      case "current_schema/0" ->
          listExplicitSchemas().isEmpty()
              ? Expressions.createNull(DataType.TEXT)
              : Expressions.createText(searchPath.getFirst());
      case "current_schemas/1" -> listCurrentSchemas(arguments.getFirst());
      case "pg_get_userbyid/1" ->
          AccessTables.createRoleNameLookup(catalog.getAccess(), arguments.getFirst());
      case "pg_backend_pid/0" ->
          new Expression.Literal(Value.of(settings.getBackendPid()), DataType.INTEGER);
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
          Lookups.createMembership(arguments.getFirst(), listVisibleOids());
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
