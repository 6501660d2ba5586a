package io.termflow.protocol.model;

import io.termflow.core.schema.Added;
import io.termflow.core.schema.StoredName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A SQL user or group. A role that is created again has another {@code id}, so a session cannot
 * pass to it.
 *
 * @param memberships by the name of each role of which this is a member, whether it has the admin
 *     option
 * @param isNoInherit whether it needs SET ROLE to use the privileges of those roles
 * @param connectionLimit of sessions on one frontend; -1 for none
 * @param settings the initial values of run-time parameters, by lower-case name
 */
@StoredName("SqlRole")
public record SqlRole(
    long id,
    String name,
    AccessLevel level,
    boolean canLogin,
    Password password,
    @Added Map<String, Boolean> memberships,
    @Added boolean isNoInherit,
    @Added boolean canCreateRoles,
    @Added("-1") int connectionLimit,
    @Added Map<String, String> settings)
    implements AccessEntry {
  /** The only role of a new cluster. */
  public static final SqlRole INITIAL =
      new SqlRole(
          0, "termflow", AccessLevel.ADMINISTRATOR, true, new Password.CredentialsPassword());

  public static final String READ_ALL_DATA = "pg_read_all_data";
  public static final String WRITE_ALL_DATA = "pg_write_all_data";
  public static final String MONITOR = "pg_monitor";
  public static final String READ_ALL_STATS = "pg_read_all_stats";
  public static final String SIGNAL_BACKEND = "pg_signal_backend";

  /** The roles that always exist, and are not entries of the catalog. */
  public static final List<SqlRole> PREDEFINED =
      List.of(
          create(-1, READ_ALL_DATA),
          create(-2, WRITE_ALL_DATA),
          create(-3, MONITOR),
          create(-4, READ_ALL_STATS),
          create(-5, SIGNAL_BACKEND));

  public SqlRole(long id, String name, AccessLevel level, boolean canLogin, Password password) {
    this(id, name, level, canLogin, password, Map.of(), false, false, -1, Map.of());
  }

  /** Returns a role without privileges, login or password. */
  public static SqlRole create(long id, String name) {
    return new SqlRole(id, name, AccessLevel.REGULAR, false, new Password.NoPassword());
  }

  public static @Nullable SqlRole findPredefined(String name) {
    return PREDEFINED.stream().filter(role -> role.name.equals(name)).findFirst().orElse(null);
  }

  public boolean hasPassword() {
    return !(password instanceof Password.NoPassword);
  }

  public boolean isAdministrator() {
    return level == AccessLevel.ADMINISTRATOR;
  }

  /** Converts {@link AccessLevel#READ_ONLY} and {@link AccessLevel#WRITER} to memberships. */
  public SqlRole withLevel(AccessLevel newLevel) {
    Map<String, Boolean> newMemberships = new TreeMap<>(memberships);
    if (newLevel == AccessLevel.READ_ONLY || newLevel == AccessLevel.WRITER) {
      newMemberships.putIfAbsent(READ_ALL_DATA, false);
      newMemberships.compute(
          WRITE_ALL_DATA,
          (_, hasAdminOption) ->
              newLevel == AccessLevel.WRITER
                  ? Objects.requireNonNullElse(hasAdminOption, false)
                  : null);
    }
    return new SqlRole(
        id,
        name,
        newLevel == AccessLevel.ADMINISTRATOR ? newLevel : AccessLevel.REGULAR,
        canLogin,
        password,
        newMemberships,
        isNoInherit,
        canCreateRoles,
        connectionLimit,
        settings);
  }

  public SqlRole withId(long newId) {
    return new SqlRole(
        newId,
        name,
        level,
        canLogin,
        password,
        memberships,
        isNoInherit,
        canCreateRoles,
        connectionLimit,
        settings);
  }

  public SqlRole withLogin(boolean newCanLogin, Password newPassword) {
    return new SqlRole(
        id,
        name,
        level,
        newCanLogin,
        newPassword,
        memberships,
        isNoInherit,
        canCreateRoles,
        connectionLimit,
        settings);
  }

  public SqlRole withOptions(
      boolean newIsNoInherit, boolean newCanCreateRoles, int newConnectionLimit) {
    return new SqlRole(
        id,
        name,
        level,
        canLogin,
        password,
        memberships,
        newIsNoInherit,
        newCanCreateRoles,
        newConnectionLimit,
        settings);
  }

  /** A null {@code hasAdminOption} removes the membership in {@code groupName}. */
  public SqlRole withMembership(String groupName, @Nullable Boolean hasAdminOption) {
    Map<String, Boolean> newMemberships = new TreeMap<>(memberships);
    newMemberships.compute(groupName, (_, _) -> hasAdminOption);
    return new SqlRole(
        id,
        name,
        level,
        canLogin,
        password,
        newMemberships,
        isNoInherit,
        canCreateRoles,
        connectionLimit,
        settings);
  }

  public SqlRole withSettings(Map<String, String> newSettings) {
    return new SqlRole(
        id,
        name,
        level,
        canLogin,
        password,
        memberships,
        isNoInherit,
        canCreateRoles,
        connectionLimit,
        newSettings);
  }

  @Override
  public String getKey() {
    return "role \"" + name + "\"";
  }

  @Override
  public List<String> listRoleNames() {
    return List.copyOf(memberships.keySet());
  }
}
