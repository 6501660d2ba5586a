package io.termflow.frontend.privilege;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.Grant;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Privilege;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.ast.RelationKind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What one role may do under one version of the catalog. Thread-safe. */
public final class Authority {
  private final AccessCatalog access;
  private final SqlRole role;

  /** The role, and those whose privileges it inherits, nearest first. */
  private final Set<String> inheritedNames;

  private final Set<String> groupNames;

  /** The predefined roles whose privileges it inherits. */
  private final Set<String> predefinedNames;

  /** By relation id. A list can have thousands of grantees, and each read needs the result. */
  private final Map<Long, Integer> relationPrivileges;

  private final Map<String, Boolean> schemaUsage;
  private final @Nullable Consumer<Requirement> recorder;

  public Authority(AccessCatalog access, SqlRole role) {
    this.access = access;
    this.role = role;
    List<SqlRole> inherited = access.listGroups(role, /* isInheritedOnly= */ true);
    inheritedNames = listNames(inherited);
    groupNames = listNames(access.listGroups(role, /* isInheritedOnly= */ false));
    predefinedNames =
        inherited.stream()
            .filter(SqlRole.PREDEFINED::contains)
            .map(SqlRole::name)
            .collect(Collectors.toSet());
    relationPrivileges = new ConcurrentHashMap<>();
    schemaUsage = new ConcurrentHashMap<>();
    recorder = null;
  }

  private Authority(Authority original, Consumer<Requirement> recorder) {
    access = original.access;
    role = original.role;
    inheritedNames = original.inheritedNames;
    groupNames = original.groupNames;
    predefinedNames = original.predefinedNames;
    relationPrivileges = original.relationPrivileges;
    schemaUsage = original.schemaUsage;
    this.recorder = recorder;
  }

  /** Omits a predefined role whose name means a stored role in grants, owners and SET ROLE. */
  private Set<String> listNames(List<SqlRole> groups) {
    return groups.stream()
        .filter(group -> group.equals(role) || group.equals(access.findRole(group.name())))
        .map(SqlRole::name)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** Returns an authority that passes each property that it confirms to {@code newRecorder}. */
  public Authority withRecorder(@Nullable Consumer<Requirement> newRecorder) {
    return newRecorder == null ? this : new Authority(this, newRecorder);
  }

  /** The recorder ignores a requirement that the role does not meet. */
  public void recordRequirement(Requirement.Kind kind, String objectName) {
    if (recorder != null) {
      recorder.accept(new Requirement(role.name(), kind, objectName));
    }
  }

  public SqlRole getRole() {
    return role;
  }

  Set<String> getInheritedNames() {
    return inheritedNames;
  }

  public boolean isAdministrator() {
    return role.isAdministrator();
  }

  public boolean canCreateRoles() {
    recordRequirement(Requirement.Kind.CREATE_ROLES, "");
    return isAdministrator() || role.canCreateRoles();
  }

  public boolean hasPredefinedRole(String roleName) {
    return isAdministrator() || predefinedNames.contains(roleName);
  }

  public boolean hasPrivilegesOf(String roleName) {
    recordRequirement(Requirement.Kind.ROLE_PRIVILEGES, roleName);
    return isAdministrator() || inheritedNames.contains(roleName);
  }

  /** Returns whether it may SET ROLE to {@code roleName}. */
  public boolean isMemberOf(String roleName) {
    recordRequirement(Requirement.Kind.MEMBERSHIP, roleName);
    return isAdministrator() || groupNames.contains(roleName);
  }

  public boolean hasAdminOption(String roleName) {
    recordRequirement(Requirement.Kind.ADMIN_OPTION, roleName);
    return isAdministrator()
        || groupNames.stream()
            .anyMatch(name -> access.getRole(name).memberships().getOrDefault(roleName, false));
  }

  public boolean readsAllData() {
    return hasPredefinedRole(SqlRole.READ_ALL_DATA);
  }

  /** Returns whether it may see the state of all nodes and views. */
  public boolean canMonitor() {
    return readsAllData() || hasPredefinedRole(SqlRole.MONITOR);
  }

  public boolean isOwner(Acl acl) {
    return hasPrivilegesOf(access.getOwner(acl));
  }

  /** Returns a mask of {@link Privilege}. */
  public int getPrivileges(Acl acl, ObjectKind kind) {
    int mask =
        isAdministrator() ? -1 : collectMasks(access.listGrants(acl, kind), Grant::privileges);
    if (readsAllData()) {
      mask |= Privilege.createMask(Privilege.SELECT, Privilege.USAGE);
    }
    if (hasPredefinedRole(SqlRole.WRITE_ALL_DATA)) {
      mask |=
          Privilege.createMask(
              Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE, Privilege.USAGE);
    }
    return mask & kind.getAllPrivileges();
  }

  public int getGrantOptions(Acl acl, ObjectKind kind) {
    return isOwner(acl)
        ? kind.getAllPrivileges()
        : collectMasks(access.listGrants(acl, kind), Grant::grantOptions);
  }

  private int collectMasks(List<Grant> grants, ToIntFunction<Grant> getMask) {
    int mask = 0;
    for (Grant grant : grants) {
      if (grant.grantee().equals(Grant.PUBLIC) || inheritedNames.contains(grant.grantee())) {
        mask |= getMask.applyAsInt(grant);
      }
    }
    return mask;
  }

  /**
   * Every role may read the system tables, which filter their rows. The grants of a relation under
   * a reserved name are not final, so they apply only to its owner.
   */
  public int getPrivileges(Relation relation) {
    if (isAdministrator()) {
      return ObjectKind.TABLE.getAllPrivileges();
    }
    if (relation.id() < 0) {
      return Privilege.SELECT.getMask();
    }
    Acl acl = relation.getAccess().acl();
    return relationPrivileges.computeIfAbsent(
        relation.id(),
        _ -> relation.isReplacement() && !isOwner(acl) ? 0 : getPrivileges(acl, ObjectKind.TABLE));
  }

  /** Returns whether it has SELECT on {@code relation}, and USAGE on its schema. */
  public boolean canRead(Relation relation) {
    return isAdministrator()
        || (Privilege.SELECT.isIn(getPrivileges(relation))
            && canUseSchema(relation.getSchemaName()));
  }

  /** Returns false if {@code name} does not exist. */
  public boolean canUseSchema(String name) {
    return Schema.SYSTEM_NAMES.contains(name)
        || (access.findSchema(name) instanceof Schema schema
            && schemaUsage.computeIfAbsent(
                name, _ -> Privilege.USAGE.isIn(getPrivileges(schema.acl(), ObjectKind.SCHEMA))));
  }

  /** Returns false if {@code name} does not exist. */
  boolean lacksSchemaPrivilege(String name, Privilege privilege) {
    return access.findSchema(name) instanceof Schema schema
        && !privilege.isIn(getPrivileges(schema.acl(), ObjectKind.SCHEMA));
  }

  public void checkSchemaPrivilege(String name, Privilege privilege) {
    recordRequirement(
        privilege == Privilege.CREATE
            ? Requirement.Kind.SCHEMA_CREATE
            : Requirement.Kind.SCHEMA_USAGE,
        name);
    if (lacksSchemaPrivilege(access.getSchema(name).name(), privilege)) {
      throw createDenial("for schema \"" + name + "\"", "lacks " + privilege);
    }
  }

  boolean hasDatabasePrivilege(Privilege privilege) {
    return privilege.isIn(getPrivileges(access.getDatabase().acl(), ObjectKind.DATABASE));
  }

  public void checkDatabasePrivilege(Privilege privilege) {
    if (privilege == Privilege.CREATE) {
      recordRequirement(Requirement.Kind.DATABASE_CREATE, "");
    }
    if (!hasDatabasePrivilege(privilege)) {
      throw createDenial("for " + access.getDatabase().getKey(), "lacks " + privilege);
    }
  }

  /** Fails with 42501 unless it has all privileges of {@code mask}. */
  public void checkPrivileges(Relation relation, int mask) {
    int missingMask = mask & ~getPrivileges(relation);
    if (missingMask != 0) {
      throw createDenial(
          "for " + describeRelation(relation),
          "lacks " + Privilege.listPrivileges(missingMask).getFirst());
    }
  }

  public void checkOwner(Relation relation) {
    checkOwner(relation.getAccess().acl(), describeRelation(relation));
  }

  public void checkOwner(Acl acl, String object) {
    if (!isOwner(acl)) {
      throw createDenial("for " + object, "must be its owner");
    }
  }

  /** {@code action} is such as "to create a sink". */
  public void checkAdministrator(String action) {
    recordRequirement(Requirement.Kind.ADMINISTRATOR, "");
    if (!isAdministrator()) {
      throw createDenial(action, "is not an administrator");
    }
  }

  public void checkMemberOf(String roleName) {
    if (!isMemberOf(roleName)) {
      throw createDenial("to act as role \"" + roleName + "\"", "is not a member of it");
    }
  }

  /** {@code cause} follows the role's name. */
  public TermflowException createDenial(String action, String cause) {
    return new TermflowException(
        SqlState.INSUFFICIENT_PRIVILEGE,
        "permission denied " + action + ": " + role.getKey() + " " + cause);
  }

  public static String describeRelation(Relation relation) {
    return RelationKind.fromRelation(relation).getDisplayName() + " \"" + relation.name() + "\"";
  }
}
