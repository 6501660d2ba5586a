package io.termflow.frontend.system;

import static io.termflow.frontend.system.SystemTable.createRow;
import static io.termflow.frontend.system.SystemTable.define;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.settings.Settings;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.DefaultPrivileges;
import io.termflow.protocol.model.Grant;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Privilege;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.binder.Catalog;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables of pg_catalog and information_schema that describe roles, schemas and privileges. */
public final class AccessTables {
  private static final String PG_CATALOG = "pg_catalog";
  private static final String INFORMATION_SCHEMA = "information_schema";
  private static final long INITIAL_ROLE_OID = 10;
  private static final long INITIAL_SCHEMA_OID = 14;
  private static final long OID_OFFSET = 1 << 13;
  private static final String GRANT_COLUMNS =
      "grantor, grantee, table_catalog, table_schema, table_name, privilege_type, is_grantable, with_hierarchy";

  static final List<SystemTable> TABLES =
      List.of(
          define(
              PG_CATALOG,
              "pg_namespace",
              "oid bigint, nspname, nspowner bigint, nspacl text_array",
              snapshot ->
                  listSchemas(snapshot.getAccess()).stream()
                      .map(
                          schema ->
                              createRow(
                                  getOid(schema),
                                  schema.name(),
                                  findOwnerOid(schema.acl(), snapshot.getAccess()),
                                  formatAcl(
                                      schema.acl(), ObjectKind.SCHEMA, snapshot.getAccess())))),
          define(
              PG_CATALOG,
              "pg_roles",
              "oid bigint, rolname, rolsuper boolean, rolinherit boolean, rolcreaterole boolean, rolcreatedb boolean, rolcanlogin boolean, rolreplication boolean, rolconnlimit integer, rolpassword, rolvaliduntil timestamptz, rolbypassrls boolean, rolconfig text_array",
              snapshot ->
                  listRoles(snapshot.getAccess()).stream()
                      .map(
                          role ->
                              createRow(
                                  getOid(role),
                                  role.name(),
                                  role.isAdministrator(),
                                  !role.isNoInherit(),
                                  role.canCreateRoles(),
                                  false,
                                  role.canLogin(),
                                  false,
                                  role.connectionLimit(),
                                  "********",
                                  null,
                                  false,
                                  formatSettings(role)))),
          define(
              PG_CATALOG,
              "pg_user",
              "usename, usesysid bigint, usecreatedb boolean, usesuper boolean, userepl boolean, usebypassrls boolean, passwd, valuntil timestamptz, useconfig text_array",
              snapshot ->
                  snapshot.getAccess().listRoles().stream()
                      .filter(SqlRole::canLogin)
                      .map(
                          role ->
                              createRow(
                                  role.name(),
                                  getOid(role),
                                  false,
                                  role.isAdministrator(),
                                  false,
                                  false,
                                  "********",
                                  null,
                                  formatSettings(role)))),
          define(
              PG_CATALOG,
              "pg_auth_members",
              "roleid bigint, member bigint, admin_option boolean",
              snapshot ->
                  snapshot.getAccess().listRoles().stream()
                      .flatMap(
                          role ->
                              role.memberships().entrySet().stream()
                                  .map(
                                      group ->
                                          createRow(
                                              getOid(snapshot.getAccess().getRole(group.getKey())),
                                              getOid(role),
                                              group.getValue())))),
          define(
              PG_CATALOG,
              "pg_db_role_setting",
              "setdatabase bigint, setrole bigint, setconfig text_array",
              snapshot ->
                  snapshot.getAccess().listRoles().stream()
                      .filter(role -> !role.settings().isEmpty())
                      .map(role -> createRow(0, getOid(role), formatSettings(role)))),
          define(
              PG_CATALOG,
              "pg_default_acl",
              "defaclrole bigint, defaclnamespace bigint, defaclobjtype, defaclacl text_array",
              snapshot ->
                  snapshot.getAccess().listDefaultPrivileges().stream()
                      .map(entry -> describeDefaults(entry, snapshot.getAccess()))),
          define(
              INFORMATION_SCHEMA,
              "schemata",
              "catalog_name, schema_name, schema_owner",
              snapshot ->
                  listSchemas(snapshot.getAccess()).stream()
                      .filter(schema -> snapshot.hasAnyPrivilege(schema.acl(), ObjectKind.SCHEMA))
                      .map(
                          schema ->
                              createRow(
                                  Catalog.DATABASE_NAME,
                                  schema.name(),
                                  snapshot.getAccess().getOwner(schema.acl())))),
          define(
              INFORMATION_SCHEMA,
              "table_privileges",
              GRANT_COLUMNS,
              snapshot -> listTableGrants(snapshot, /* includesPublic= */ true)),
          define(
              INFORMATION_SCHEMA,
              "role_table_grants",
              GRANT_COLUMNS,
              snapshot -> listTableGrants(snapshot, /* includesPublic= */ false)));

  private AccessTables() {}

  /** Returns the expression of pg_get_userbyid. */
  public static Expression createRoleNameLookup(AccessCatalog access, Expression oid) {
    return Lookups.createTextLookup(
        oid,
        listRoles(access).stream()
            .collect(Collectors.toMap(role -> String.valueOf(getOid(role)), SqlRole::name)));
  }

  static List<SqlRole> listRoles(AccessCatalog access) {
    return Stream.concat(
            access.listRoles().stream(),
            SqlRole.PREDEFINED.stream().filter(role -> access.findStoredRole(role.name()) == null))
        .toList();
  }

  /** Includes the system schemas, which have the privileges of the initial one. */
  static List<Schema> listSchemas(AccessCatalog access) {
    return Stream.concat(
            Schema.SYSTEM_NAMES.stream().map(AccessTables::createSystemSchema),
            access.listSchemas().stream())
        .toList();
  }

  private static Schema createSystemSchema(String name) {
    return new Schema(
        Schema.SYSTEM_NAMES.indexOf(name) - (long) Schema.SYSTEM_NAMES.size(), name, Acl.INITIAL);
  }

  static long getOid(SqlRole role) {
    return role.id() == 0 ? INITIAL_ROLE_OID : OID_OFFSET + role.id();
  }

  static long getOid(Schema schema) {
    return schema.id() <= 0 ? INITIAL_SCHEMA_OID + schema.id() : schema.id();
  }

  /** Returns null for the schema of a relation whose transaction has not committed. */
  static @Nullable Long findSchemaOid(String name, AccessCatalog access) {
    Schema schema =
        Schema.SYSTEM_NAMES.contains(name) ? createSystemSchema(name) : access.findSchema(name);
    return schema == null ? null : getOid(schema);
  }

  /** Returns null for the owner of a relation whose transaction has not committed. */
  static @Nullable Long findOwnerOid(Acl acl, AccessCatalog access) {
    return access.findRole(access.getOwner(acl)) instanceof SqlRole owner ? getOid(owner) : null;
  }

  static Acl getAcl(Relation relation, AccessCatalog access) {
    return SystemTables.isSystemTable(relation.id())
        ? new Acl(
            null,
            List.of(
                new Grant(
                    Grant.PUBLIC, access.getOwner(Acl.INITIAL), Privilege.SELECT.getMask(), 0)))
        : relation.getAccess().acl();
  }

  /** Returns an array of the texts of PostgreSQL's aclitem, or NULL for the initial grants. */
  static Value formatAcl(Acl acl, ObjectKind kind, AccessCatalog access) {
    List<Grant> grants = access.listGrants(acl, kind);
    return acl.grants() == null && grants.equals(kind.listInitialGrants(access.getOwner(acl)))
        ? Value.NULL
        : createArray(grants.stream().map(AccessTables::formatGrant));
  }

  private static String formatGrant(Grant grant) {
    return quoteRole(grant.grantee())
        + "="
        + Privilege.listPrivileges(grant.privileges()).stream()
            .map(
                privilege ->
                    privilege.getLetter() + (privilege.isIn(grant.grantOptions()) ? "*" : ""))
            .collect(Collectors.joining())
        + "/"
        + quoteRole(grant.grantor());
  }

  private static String quoteRole(String name) {
    return name.matches("\\w*") ? name : '"' + name.replace("\"", "\"\"") + '"';
  }

  private static Value formatSettings(SqlRole role) {
    return role.settings().isEmpty()
        ? Value.NULL
        : createArray(
            role.settings().entrySet().stream()
                .map(
                    setting ->
                        Settings.getDisplayName(setting.getKey()) + "=" + setting.getValue()));
  }

  private static Value createArray(Stream<String> elements) {
    return ArrayValue.toValue(elements.map(Value::of).toList(), DataType.TEXT.getArrayType());
  }

  private static List<?> describeDefaults(DefaultPrivileges entry, AccessCatalog access) {
    return createRow(
        getOid(access.getRole(entry.owner())),
        entry.schema() == null ? 0 : getOid(access.getSchema(entry.schema())),
        entry.kind() == ObjectKind.SCHEMA ? "n" : "r",
        createArray(entry.grants().stream().map(AccessTables::formatGrant)));
  }

  /** Lists the grants by and to the roles whose privileges the current role has. */
  private static Stream<List<?>> listTableGrants(SystemSnapshot snapshot, boolean includesPublic) {
    Authority authority = snapshot.getAuthority();
    return snapshot.getRelations().stream()
        .flatMap(
            relation ->
                snapshot
                    .getAccess()
                    .listGrants(relation.getAccess().acl(), ObjectKind.TABLE)
                    .stream()
                    .filter(
                        grant ->
                            authority.hasPrivilegesOf(grant.grantor())
                                || (grant.grantee().equals(Grant.PUBLIC)
                                    ? includesPublic
                                    : authority.hasPrivilegesOf(grant.grantee())))
                    .flatMap(grant -> describeGrant(relation, grant, snapshot)));
  }

  private static Stream<List<?>> describeGrant(
      Relation relation, Grant grant, SystemSnapshot snapshot) {
    boolean isOwner = snapshot.getAuthority(grant.grantee()).isOwner(relation.getAccess().acl());
    return Privilege.listPrivileges(grant.privileges()).stream()
        .map(
            privilege ->
                createRow(
                    grant.grantor(),
                    grant.grantee().equals(Grant.PUBLIC) ? "PUBLIC" : grant.grantee(),
                    Catalog.DATABASE_NAME,
                    relation.getSchemaName(),
                    relation.getLocalName(),
                    privilege,
                    isOwner || privilege.isIn(grant.grantOptions()) ? "YES" : "NO",
                    privilege == Privilege.SELECT ? "YES" : "NO"));
  }
}
