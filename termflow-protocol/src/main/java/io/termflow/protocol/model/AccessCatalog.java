package io.termflow.protocol.model;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The roles, the schemas, and the privileges that belong to no relation. It is immutable. */
public final class AccessCatalog {
  /** That of a new cluster. */
  public static final AccessCatalog INITIAL =
      create(List.of(SqlRole.INITIAL, Schema.INITIAL, DatabaseAccess.INITIAL));

  private final TreeMap<String, AccessEntry> entries;
  private final TreeMap<String, SqlRole> roles;
  private final TreeMap<String, Schema> schemas;

  /** The owner of the objects whose {@link Acl} has none. */
  private final String defaultOwner;

  private AccessCatalog(
      TreeMap<String, AccessEntry> entries,
      TreeMap<String, SqlRole> roles,
      TreeMap<String, Schema> schemas) {
    this.entries = entries;
    this.roles = roles;
    this.schemas = schemas;
    defaultOwner =
        roles.values().stream()
            .filter(SqlRole::isAdministrator)
            .min(Comparator.comparingLong(SqlRole::id))
            .orElse(SqlRole.INITIAL)
            .name();
  }

  public static AccessCatalog create(List<? extends AccessEntry> entries) {
    return new AccessCatalog(new TreeMap<>(), new TreeMap<>(), new TreeMap<>())
        .replaceEntries(List.of(), entries);
  }

  /** {@code otherEntries} is empty in the data of the releases without schemas and grants. */
  public static AccessCatalog fromStored(List<SqlRole> roles, List<AccessEntry> otherEntries) {
    return create(otherEntries.isEmpty() ? INITIAL.listOtherEntries() : otherEntries)
        .replaceEntries(
            List.of(), roles.stream().map(role -> role.withLevel(role.level())).toList());
  }

  /** An entry of {@code added} replaces the one with its key. */
  public AccessCatalog replaceEntries(
      List<? extends AccessEntry> removed, List<? extends AccessEntry> added) {
    if (removed.isEmpty() && added.isEmpty()) {
      return this;
    }
    TreeMap<String, AccessEntry> newEntries = new TreeMap<>(entries);
    TreeMap<String, SqlRole> newRoles = new TreeMap<>(roles);
    TreeMap<String, Schema> newSchemas = new TreeMap<>(schemas);
    for (AccessEntry entry : removed) {
      newEntries.remove(entry.getKey());
      if (entry instanceof SqlRole role) {
        newRoles.remove(role.name());
      } else if (entry instanceof Schema schema) {
        newSchemas.remove(schema.name());
      }
    }
    for (AccessEntry entry : added) {
      newEntries.put(entry.getKey(), entry);
      if (entry instanceof SqlRole role) {
        newRoles.put(role.name(), role);
      } else if (entry instanceof Schema schema) {
        newSchemas.put(schema.name(), schema);
      }
    }
    return new AccessCatalog(newEntries, newRoles, newSchemas);
  }

  public List<AccessEntry> listEntries() {
    return List.copyOf(entries.values());
  }

  /** Returns the entries that are not roles. */
  public List<AccessEntry> listOtherEntries() {
    return entries.values().stream().filter(entry -> !(entry instanceof SqlRole)).toList();
  }

  /** Returns the entries that {@code other} lacks or has with another value. */
  public List<AccessEntry> listEntriesNotIn(AccessCatalog other) {
    // Both share most objects, which this skips without comparing keys.
    Set<AccessEntry> shared =
        Collections.newSetFromMap(new IdentityHashMap<>(other.entries.size()));
    shared.addAll(other.entries.values());
    return entries.values().stream()
        .filter(entry -> !shared.contains(entry) && !entry.equals(other.findEntry(entry.getKey())))
        .toList();
  }

  public @Nullable AccessEntry findEntry(String key) {
    return entries.get(key);
  }

  /** In the order of their names, without the predefined ones. */
  public List<SqlRole> listRoles() {
    return List.copyOf(roles.values());
  }

  /** Also finds the predefined roles. */
  public @Nullable SqlRole findRole(String name) {
    SqlRole role = findStoredRole(name);
    return role != null ? role : SqlRole.findPredefined(name);
  }

  /** Release 9ed61b1f allowed the names of the predefined roles. */
  public @Nullable SqlRole findStoredRole(String name) {
    return roles.get(name);
  }

  public SqlRole getRole(String name) {
    SqlRole role = findRole(name);
    if (role == null) {
      throw new TermflowException(
          SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
    }
    return role;
  }

  /**
   * Returns {@code role} and then the roles of which it is a member, nearest first. With {@code
   * isInheritedOnly}, it omits those whose privileges need SET ROLE.
   */
  public List<SqlRole> listGroups(SqlRole role, boolean isInheritedOnly) {
    return listGroups(role, isInheritedOnly, this::findGroup);
  }

  /** Follows the names of the memberships, of which that of a stored role means that role. */
  public boolean isInCycle(SqlRole role) {
    return listGroups(role, /* isInheritedOnly= */ false, this::findRole).stream()
        .anyMatch(group -> group.memberships().containsKey(role.name()));
  }

  private static List<SqlRole> listGroups(
      SqlRole role, boolean isInheritedOnly, Function<String, @Nullable SqlRole> findGroup) {
    List<SqlRole> groups = new ArrayList<>(List.of(role));
    Set<String> names = new HashSet<>();
    for (int index = 0; index < groups.size(); index++) {
      SqlRole member = groups.get(index);
      if (!(isInheritedOnly && member.isNoInherit())) {
        member.memberships().keySet().stream()
            .filter(names::add)
            .map(findGroup)
            .filter(Objects::nonNull)
            .forEach(groups::add);
      }
    }
    return groups;
  }

  /** A membership is in the predefined role, also if a stored role has its name. */
  public @Nullable SqlRole findGroup(String name) {
    SqlRole predefined = SqlRole.findPredefined(name);
    return predefined != null ? predefined : findStoredRole(name);
  }

  /** In the order of their names, without the system schemas. */
  public List<Schema> listSchemas() {
    return List.copyOf(schemas.values());
  }

  public @Nullable Schema findSchema(String name) {
    return schemas.get(name);
  }

  /** Fails with 42501 for a system schema, which no statement can change. */
  public Schema getSchema(String name) {
    Schema schema = findSchema(name);
    if (schema == null) {
      throw Schema.SYSTEM_NAMES.contains(name)
          ? new TermflowException(
              SqlState.INSUFFICIENT_PRIVILEGE,
              "permission denied: \"" + name + "\" is a system schema")
          : new TermflowException(
              SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
    }
    return schema;
  }

  public DatabaseAccess getDatabase() {
    return (DatabaseAccess)
        entries.getOrDefault(DatabaseAccess.INITIAL.getKey(), DatabaseAccess.INITIAL);
  }

  public List<DefaultPrivileges> listDefaultPrivileges() {
    return entries.values().stream()
        .filter(DefaultPrivileges.class::isInstance)
        .map(DefaultPrivileges.class::cast)
        .toList();
  }

  public @Nullable DefaultPrivileges findDefaultPrivileges(
      String owner, @Nullable String schema, ObjectKind kind) {
    return (DefaultPrivileges)
        entries.get(new DefaultPrivileges(owner, schema, kind, List.of()).getKey());
  }

  public String getOwner(Acl acl) {
    return Objects.requireNonNullElse(acl.owner(), defaultOwner);
  }

  /** Only the initial schema has neither an owner nor grants, and every role may use it. */
  public List<Grant> listGrants(Acl acl, ObjectKind kind) {
    if (acl.grants() != null) {
      return acl.grants();
    }
    List<Grant> grants = kind.listInitialGrants(getOwner(acl));
    return kind == ObjectKind.SCHEMA && acl.owner() == null
        ? List.of(
            grants.getFirst(), new Grant(Grant.PUBLIC, defaultOwner, Privilege.USAGE.getMask(), 0))
        : grants;
  }
}
