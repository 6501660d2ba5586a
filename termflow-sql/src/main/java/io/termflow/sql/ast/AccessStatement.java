package io.termflow.sql.ast;

import io.termflow.protocol.model.AccessLevel;
import io.termflow.protocol.model.ObjectKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes roles, schemas, owners or privileges. */
public sealed interface AccessStatement {
  /** If {@code isKeyword}, {@code name} is current_user, current_role or session_user. */
  record RoleName(String name, boolean isKeyword) {}

  /** A component is null if it is absent. {@code password} is empty for PASSWORD NULL. */
  record RoleOptions(
      @Nullable String password,
      @Nullable AccessLevel level,
      @Nullable Boolean canLogin,
      @Nullable Boolean isNoInherit,
      @Nullable Boolean canCreateRoles,
      @Nullable Integer connectionLimit) {
    public boolean hasOnlyPassword() {
      return equals(new RoleOptions(password, null, null, null, null, null));
    }

    @Override
    public String toString() {
      return "RoleOptions[level=" + level + ", canLogin=" + canLogin + "]";
    }
  }

  /** CREATE USER implies LOGIN. {@code memberships} are those of IN ROLE, ADMIN and ROLE. */
  record CreateRole(String name, RoleOptions options, List<ChangeMembership> memberships)
      implements AccessStatement {}

  record AlterRole(RoleName role, RoleOptions options) implements AccessStatement {}

  /** A null {@code value} resets the parameter, or with the name "all" every one. */
  record AlterRoleSetting(
      RoleName role, @Nullable String database, String name, @Nullable String value)
      implements AccessStatement {}

  record DropRoles(List<String> names, boolean isIfExists) implements AccessStatement {}

  /** GRANT or REVOKE of {@code groups}. */
  record ChangeMembership(
      boolean isGrant,
      List<RoleName> groups,
      List<RoleName> members,
      boolean hasAdminOption,
      @Nullable RoleName grantor)
      implements AccessStatement {}

  /**
   * The part of GRANT or REVOKE that is the same for each object.
   *
   * @param privileges a mask; 0 for ALL
   * @param hasGrantOption WITH GRANT OPTION, or in REVOKE, GRANT OPTION FOR
   */
  record PrivilegeChange(
      boolean isGrant,
      int privileges,
      boolean hasGrantOption,
      List<RoleName> grantees,
      @Nullable RoleName grantor,
      boolean isCascade) {}

  /**
   * {@code kind} is null for sequences and procedures, of which no schema has any. With {@code
   * isAllInSchemas}, {@code names} are those of schemas.
   */
  record ChangePrivileges(
      PrivilegeChange change,
      @Nullable ObjectKind kind,
      boolean isAllInSchemas,
      List<QualifiedName> names)
      implements AccessStatement {}

  record ChangeFunctionPrivileges(PrivilegeChange change, List<FunctionReference> functions)
      implements AccessStatement {}

  /** {@code kind} is null for sequences, which cannot be created. */
  record AlterDefaultPrivileges(
      List<RoleName> owners,
      List<String> schemas,
      PrivilegeChange change,
      @Nullable ObjectKind kind)
      implements AccessStatement {}

  /** A null {@code name} is that of the owner. */
  record CreateSchema(@Nullable String name, @Nullable RoleName owner, boolean isIfNotExists)
      implements AccessStatement {}

  record RenameSchema(String name, String newName) implements AccessStatement {}

  record SetSchemaOwner(String name, RoleName owner) implements AccessStatement {}

  record DropSchemas(List<String> names, boolean isIfExists, boolean isCascade)
      implements AccessStatement {}

  /**
   * The relation of an ALTER statement. {@code parameterTypes} is as in {@link FunctionReference}.
   */
  record RelationTarget(
      QualifiedName name,
      RelationKind kind,
      boolean isIfExists,
      @Nullable List<TypeName> parameterTypes) {}

  record SetRelationOwner(RelationTarget target, RoleName owner) implements AccessStatement {}

  record SetRelationSchema(RelationTarget target, String schema) implements AccessStatement {}

  record ReassignOwned(List<RoleName> oldOwners, RoleName newOwner) implements AccessStatement {}

  record DropOwned(List<RoleName> owners, boolean isCascade) implements AccessStatement {}
}
