package io.termflow.protocol.catalog;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.AccessLevel;
import io.termflow.protocol.model.Password;
import io.termflow.protocol.model.SqlRole;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The replicated roles. A method that throws has changed nothing. */
final class RoleTable {
  private static final int MAX_ROLE_COUNT = 10_000;

  private Map<String, SqlRole> roles =
      new TreeMap<>(Map.of(SqlRole.INITIAL.name(), SqlRole.INITIAL));

  /** In the order of their names. */
  List<SqlRole> listRoles() {
    return List.copyOf(roles.values());
  }

  void loadRoles(List<SqlRole> savedRoles) {
    roles.clear();
    savedRoles.forEach(role -> roles.put(role.name(), role));
  }

  /** {@code newRoleId} becomes the id of a created role. */
  void applyChange(CatalogMessage.RoleChange change, long newRoleId) {
    Map<String, SqlRole> changed = new TreeMap<>(roles);
    switch (change) {
      case CatalogMessage.AddRole(String name, CatalogMessage.RoleAttributes attributes) -> {
        if (changed.containsKey(name)) {
          throw new TermflowException(
              SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
        }
        if (changed.size() >= MAX_ROLE_COUNT) {
          throw new TermflowException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "cannot create role \"" + name + "\": the limit is " + MAX_ROLE_COUNT + " roles");
        }
        changed.put(
            name,
            applyAttributes(
                new SqlRole(
                    newRoleId, name, AccessLevel.READ_ONLY, false, new Password.NoPassword()),
                attributes));
      }
      case CatalogMessage.UpdateRole(String name, CatalogMessage.RoleAttributes attributes) ->
          changed.put(name, applyAttributes(getRole(name), attributes));
      case CatalogMessage.RemoveRoles(List<String> names, boolean isIfExists) ->
          names.forEach(name -> changed.remove(isIfExists ? name : getRole(name).name()));
    }
    if (changed.values().stream().noneMatch(RoleTable::isUsableAdministrator)) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot remove the last administrator "
              + roles.values().stream()
                  .filter(RoleTable::isUsableAdministrator)
                  .map(SqlRole::name)
                  .toList()
              + "; first create another role with ADMINISTRATOR, LOGIN and a PASSWORD");
    }
    roles = changed;
  }

  private SqlRole getRole(String name) {
    SqlRole role = roles.get(name);
    if (role == null) {
      throw new TermflowException(
          SqlState.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
    }
    return role;
  }

  private static SqlRole applyAttributes(SqlRole role, CatalogMessage.RoleAttributes attributes) {
    return new SqlRole(
        role.id(),
        role.name(),
        Objects.requireNonNullElse(attributes.level(), role.level()),
        Objects.requireNonNullElse(attributes.canLogin(), role.canLogin()),
        Objects.requireNonNullElse(attributes.password(), role.password()));
  }

  private static boolean isUsableAdministrator(SqlRole role) {
    return role.level() == AccessLevel.ADMINISTRATOR && role.canLogin() && role.hasPassword();
  }
}
