package io.termflow.frontend.access;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.privilege.ObjectIds;
import io.termflow.frontend.security.ScramVerifier;
import io.termflow.frontend.settings.Settings;
import io.termflow.protocol.catalog.AccessRules;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.AccessLevel;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.Password;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.ast.AccessStatement;
import io.termflow.sql.ast.AccessStatement.RoleOptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Creates, alters and drops roles and memberships. A password leaves it only as a verifier. */
final class RoleEdits {
  private static final int MAX_PASSWORD_LENGTH = 1024;

  private final AccessEdit edit;
  private final Authority authority;

  RoleEdits(AccessEdit edit) {
    this.edit = edit;
    authority = edit.authority;
  }

  void createRole(AccessStatement.CreateRole create) {
    String name = create.name();
    checkManager(
        "to create role \"" + name + "\"", create.options().level() == AccessLevel.ADMINISTRATOR);
    if (name.startsWith("pg_") || name.equals("public") || name.equals("none")) {
      throw createReservedError(name);
    }
    if (edit.getAccess().findRole(name) != null) {
      throw new TermflowException(
          SqlState.DUPLICATE_OBJECT, "role \"" + name + "\" already exists");
    }
    edit.putEntry(
        applyOptions(
            SqlRole.create(ObjectIds.drawUnusedId(edit.getAccess()), name), create.options()));
    create.memberships().forEach(this::changeMembership);
  }

  void alterRole(AccessStatement.AlterRole alter) {
    SqlRole role = getStoredRole(alter.role());
    if (!(isCurrent(role) && alter.options().hasOnlyPassword())) {
      checkManager(
          "to alter " + role.getKey(),
          role.isAdministrator() || alter.options().level() == AccessLevel.ADMINISTRATOR);
    }
    SqlRole altered = applyOptions(role, alter.options());
    AccessLevel level = alter.options().level();
    if (role.isAdministrator() && (level == AccessLevel.READ_ONLY || level == AccessLevel.WRITER)) {
      reassignObjects(altered);
    }
    edit.putEntry(altered);
  }

  /** As an owner, a former administrator could still write, alter and drop what it has created. */
  private void reassignObjects(SqlRole demoted) {
    AccessCatalog changed = edit.getAccess().replaceEntries(List.of(), List.of(demoted));
    AccessRules.checkAdministratorRemains(edit.getAccess(), changed);
    String owner = changed.getOwner(Acl.INITIAL);
    new OwnerEdits(edit).reassignObjects(List.of(demoted.name()), owner);
    edit.addDemotedRole(demoted);
    edit.addNotice(
        null, "the objects of " + demoted.getKey() + " now belong to role \"" + owner + "\"");
  }

  void alterSetting(AccessStatement.AlterRoleSetting alter) {
    SqlRole role = getStoredRole(alter.role());
    if (!isCurrent(role)) {
      checkManager("to alter " + role.getKey(), role.isAdministrator());
    }
    if (alter.database() != null) {
      AccessEdit.checkDatabase(alter.database());
    }
    if (alter.name().equals("session_authorization") || alter.name().startsWith("transaction_")) {
      throw new TermflowException(
          SqlState.CANT_CHANGE_RUNTIME_PARAM,
          "parameter \"" + alter.name() + "\" cannot be set for a role");
    }
    Map<String, String> settings =
        new TreeMap<>(alter.name().equals("all") ? Map.of() : role.settings());
    settings.compute(alter.name(), (_, _) -> alter.value());
    SqlRole altered = role.withSettings(settings);
    // An invalid value fails here, and not at each login.
    Settings.fromRole(altered);
    edit.putEntry(altered);
  }

  void dropRoles(AccessStatement.DropRoles drop) {
    checkManager("to drop a role", /* needsAdministrator= */ false);
    AccessCatalog access = edit.getAccess();
    Map<String, SqlRole> dropped = new LinkedHashMap<>();
    for (String name : drop.names()) {
      if (drop.isIfExists() && access.findRole(name) == null) {
        edit.addNotice(null, "role \"" + name + "\" does not exist, skipping");
      } else {
        dropped.put(name, access.getRole(name));
      }
    }
    for (SqlRole role : dropped.values()) {
      checkManager("to drop " + role.getKey(), role.isAdministrator());
    }
    List<SqlRole> members = new ArrayList<>();
    for (SqlRole role : access.listRoles()) {
      SqlRole member = role;
      for (String groupName : role.memberships().keySet()) {
        if (dropped.containsKey(groupName) && SqlRole.findPredefined(groupName) == null) {
          member = member.withMembership(groupName, null);
        }
      }
      if (!dropped.containsKey(role.name()) && !member.equals(role)) {
        members.add(member);
      }
    }
    edit.replaceEntries(List.copyOf(dropped.values()), members);
    AccessRules.checkAdministratorRemains(access, edit.getAccess());
    for (SqlRole role : dropped.values()) {
      if (edit.isInUse(role)) {
        throw new TermflowException(
            SqlState.OBJECT_IN_USE, "cannot drop " + role.getKey() + ", which this session uses");
      }
      if (SqlRole.PREDEFINED.contains(role)) {
        throw new TermflowException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST, "cannot drop the predefined " + role.getKey());
      }
    }
    access
        .listOtherEntries()
        .forEach(
            entry -> checkIndependent(entry.getKey(), entry.listRoleNames(), dropped.keySet()));
    edit.listRelations()
        .forEach(
            relation ->
                checkIndependent(
                    Authority.describeRelation(relation),
                    relation.getAccess().acl().listRoleNames(),
                    dropped.keySet()));
  }

  private static void checkIndependent(
      String object, List<String> roleNames, Set<String> droppedNames) {
    for (String name : roleNames) {
      if (droppedNames.contains(name)) {
        throw new TermflowException(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "role \""
                + name
                + "\" cannot be dropped, because it owns or has privileges in "
                + object
                + "; run REASSIGN OWNED and DROP OWNED first");
      }
    }
  }

  void changeMembership(AccessStatement.ChangeMembership change) {
    List<String> memberNames =
        change.members().stream().map(name -> getStoredRole(name).name()).distinct().toList();
    for (AccessStatement.RoleName groupName : change.groups()) {
      SqlRole group = requireNonNull(edit.getAccess().findGroup(edit.getRole(groupName).name()));
      if (group.isAdministrator() || !authority.hasAdminOption(group.name())) {
        checkManager(
            "to grant or revoke " + group.getKey() + " without its admin option",
            group.isAdministrator());
      }
      if (change.grantor() != null && !isCurrent(edit.getRole(change.grantor()))) {
        authority.checkAdministrator("to set the grantor");
      }
      List<SqlRole> enclosingRoles =
          edit.getAccess().listGroups(group, /* isInheritedOnly= */ false);
      List<SqlRole> members = new ArrayList<>();
      for (String name : memberNames) {
        if (change.isGrant() && enclosingRoles.contains(edit.getAccess().getRole(name))) {
          throw new TermflowException(
              SqlState.INVALID_GRANT_OPERATION,
              group.getKey() + " is a member of role \"" + name + "\"");
        }
        members.add(changeMember(edit.getAccess().getRole(name), group, change));
      }
      edit.replaceEntries(List.of(), members);
    }
  }

  private SqlRole changeMember(
      SqlRole member, SqlRole group, AccessStatement.ChangeMembership change) {
    Boolean hasAdminOption = member.memberships().get(group.name());
    if (!change.isGrant()) {
      if (hasAdminOption == null) {
        edit.addNotice(SqlState.WARNING, member.getKey() + " is not a member of " + group.getKey());
        return member;
      }
      return member.withMembership(group.name(), change.hasAdminOption() ? false : null);
    }
    if (hasAdminOption != null && (hasAdminOption || !change.hasAdminOption())) {
      edit.addNotice(null, member.getKey() + " is already a member of " + group.getKey());
      return member;
    }
    return member.withMembership(group.name(), change.hasAdminOption());
  }

  private boolean isCurrent(SqlRole role) {
    return role.name().equals(authority.getRole().name());
  }

  private void checkManager(String action, boolean needsAdministrator) {
    if (needsAdministrator) {
      authority.checkAdministrator(action);
    } else if (!authority.canCreateRoles()) {
      throw authority.createDenial(action, "lacks CREATEROLE");
    }
  }

  private SqlRole getStoredRole(AccessStatement.RoleName name) {
    SqlRole role = edit.getRole(name);
    if (SqlRole.PREDEFINED.contains(role)) {
      throw createReservedError(role.name());
    }
    return role;
  }

  private static TermflowException createReservedError(String name) {
    return new TermflowException(SqlState.RESERVED_NAME, "role name \"" + name + "\" is reserved");
  }

  private static SqlRole applyOptions(SqlRole role, RoleOptions options) {
    return role.withLevel(Objects.requireNonNullElse(options.level(), role.level()))
        .withLogin(
            Objects.requireNonNullElse(options.canLogin(), role.canLogin()),
            options.password() == null
                ? role.password()
                : convertPassword(role.name(), options.password()))
        .withOptions(
            Objects.requireNonNullElse(options.isNoInherit(), role.isNoInherit()),
            Objects.requireNonNullElse(options.canCreateRoles(), role.canCreateRoles()),
            Objects.requireNonNullElse(options.connectionLimit(), role.connectionLimit()));
  }

  /**
   * {@code text} is a password, or a verifier that the client derived, as psql's \password does.
   */
  private static Password convertPassword(String roleName, String text) {
    if (text.isEmpty()) {
      return new Password.NoPassword();
    }
    if (text.length() > MAX_PASSWORD_LENGTH) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "the password of role \""
              + roleName
              + "\" is longer than "
              + MAX_PASSWORD_LENGTH
              + " characters");
    }
    if (text.matches("md5\\p{XDigit}{32}")) {
      throw TermflowException.createUnsupported("an MD5 password hash");
    }
    ScramVerifier verifier = ScramVerifier.parseText(text);
    return new Password.StoredPassword(
        (verifier != null ? verifier : ScramVerifier.fromPassword(text)).encodeText());
  }
}
