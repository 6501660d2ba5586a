package io.termflow.protocol.catalog;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.AccessEntry;
import io.termflow.protocol.model.AccessLevel;
import io.termflow.protocol.model.DefaultPrivileges;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SqlRole;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rules for changing an {@link AccessCatalog}. */
public final class AccessRules {
  private static final int MAX_ROLE_COUNT = 10_000;
  private static final int MAX_SCHEMA_COUNT = 10_000;

  private AccessRules() {}

  /** Returns {@code access} with the entries of {@code change}. */
  static AccessCatalog applyChange(AccessCatalog access, CatalogMessage.AlterAccess change) {
    Set<String> oldKeys = new HashSet<>();
    for (AccessEntry entry : change.oldEntries()) {
      oldKeys.add(entry.getKey());
      if (!entry.equals(access.findEntry(entry.getKey()))) {
        throw createConflict(entry.getKey());
      }
    }
    AccessCatalog changed = access.replaceEntries(change.oldEntries(), change.newEntries());
    for (AccessEntry entry : change.newEntries()) {
      if ((!oldKeys.contains(entry.getKey()) && access.findEntry(entry.getKey()) != null)
          || (entry instanceof SqlRole role && changed.isInCycle(role))) {
        throw createConflict(entry.getKey());
      }
    }
    checkCount("roles", changed.listRoles().size(), MAX_ROLE_COUNT);
    checkCount("schemas", changed.listSchemas().size(), MAX_SCHEMA_COUNT);
    checkAdministratorRemains(access, changed);
    return changed;
  }

  /** Replays an entry of an earlier release. {@code newRoleId} is the id of a created role. */
  static AccessCatalog applyChange(
      AccessCatalog access, CatalogMessage.RoleChange change, long newRoleId) {
    AccessCatalog changed =
        switch (change) {
          case CatalogMessage.AddRole(String name, CatalogMessage.RoleAttributes attributes) -> {
            SqlRole role = SqlRole.create(newRoleId, name).withLevel(AccessLevel.READ_ONLY);
            if (access.findEntry(role.getKey()) != null) {
              throw new TermflowException(
                  SqlState.DUPLICATE_OBJECT, role.getKey() + " already exists");
            }
            yield access.replaceEntries(List.of(), List.of(applyAttributes(role, attributes)));
          }
          case CatalogMessage.UpdateRole(String name, CatalogMessage.RoleAttributes attributes) ->
              access.replaceEntries(
                  List.of(), List.of(applyAttributes(access.getRole(name), attributes)));
          case CatalogMessage.RemoveRoles(List<String> names, boolean isIfExists) ->
              access.replaceEntries(
                  names.stream()
                      .filter(name -> !isIfExists || access.findRole(name) != null)
                      .map(access::getRole)
                      .toList(),
                  List.of());
        };
    checkCount("roles", changed.listRoles().size(), MAX_ROLE_COUNT);
    checkAdministratorRemains(access, changed);
    return changed;
  }

  /** The result does not depend on earlier levels, like that of a role from a snapshot. */
  private static SqlRole applyAttributes(SqlRole role, CatalogMessage.RoleAttributes attributes) {
    return (attributes.level() == null
            ? role
            : SqlRole.create(role.id(), role.name()).withLevel(attributes.level()))
        .withLogin(
            Objects.requireNonNullElse(attributes.canLogin(), role.canLogin()),
            Objects.requireNonNullElse(attributes.password(), role.password()));
  }

  private static void checkCount(String kind, int count, int maxCount) {
    if (count > maxCount) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "cannot create more than " + maxCount + " " + kind);
    }
  }

  /** Fails with 55000 if no role of {@code changed} could administer the cluster. */
  public static void checkAdministratorRemains(AccessCatalog access, AccessCatalog changed) {
    if (changed.listRoles().stream().noneMatch(AccessRules::isUsableAdministrator)) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot remove the last administrator "
              + access.listRoles().stream()
                  .filter(AccessRules::isUsableAdministrator)
                  .map(SqlRole::name)
                  .toList()
              + "; first create another role with ADMINISTRATOR, LOGIN and a PASSWORD");
    }
  }

  private static boolean isUsableAdministrator(SqlRole role) {
    return role.isAdministrator() && role.canLogin() && role.hasPassword();
  }

  /** Throws unless the roles and schemas to which {@code entries} refer exist. */
  static void checkReferences(AccessCatalog access, List<AccessEntry> entries) {
    for (AccessEntry entry : entries) {
      checkReferences(
          access,
          entry instanceof DefaultPrivileges defaults ? defaults.schema() : null,
          entry.listRoleNames());
    }
  }

  /** A relation under a reserved name can precede the roles and schemas of its transaction. */
  static void checkReferences(AccessCatalog access, Relation relation) {
    if (!relation.isReplacement()) {
      checkReferences(access, relation.getSchemaName(), relation.getAccess().acl().listRoleNames());
    }
  }

  private static void checkReferences(
      AccessCatalog access, @Nullable String schema, List<String> roleNames) {
    if (schema != null && access.findSchema(schema) == null) {
      throw createConflict("schema \"" + schema + "\"");
    }
    for (String name : roleNames) {
      if (access.findRole(name) == null) {
        throw createConflict("role \"" + name + "\"");
      }
    }
  }

  static TermflowException createConflict(String object) {
    return new TermflowException(
        SqlState.STALE_CATALOG,
        "could not serialize access, because a concurrent statement has changed or used " + object);
  }
}
