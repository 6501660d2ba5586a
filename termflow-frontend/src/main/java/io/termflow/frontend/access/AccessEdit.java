package io.termflow.frontend.access;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.statement.SessionCatalog;
import io.termflow.frontend.system.SystemTables;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.RelationAccessChange;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.AccessEntry;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.Privilege;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.ast.AccessStatement;
import io.termflow.sql.ast.AccessStatement.RoleName;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.RelationKind;
import io.termflow.sql.binder.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The effect of one {@link AccessStatement} on one version of the catalog. */
public final class AccessEdit {
  /** A message for the client; {@code warningState} is null for a notice. */
  public record Notice(@Nullable SqlState warningState, String text) {}

  final CatalogVersion catalog;
  final Authority authority;
  private final Settings settings;
  private final SessionCatalog names;
  private final Map<Long, RelationAccess> relationAccess = new TreeMap<>();
  private final Map<Long, Relation> droppedRelations = new TreeMap<>();
  private final List<Notice> notices = new ArrayList<>();
  private final List<String> demotedNames = new ArrayList<>();
  private AccessCatalog access;
  private boolean dropsDependents;

  public AccessEdit(CatalogVersion catalog, Settings settings, Authority authority) {
    this.catalog = catalog;
    this.settings = settings;
    this.authority = authority;
    names = new SessionCatalog(catalog, settings);
    access = catalog.getAccess();
  }

  public static String getCommandTag(AccessStatement statement) {
    return switch (statement) {
      case AccessStatement.CreateRole _ -> "CREATE ROLE";
      case AccessStatement.AlterRole _, AccessStatement.AlterRoleSetting _ -> "ALTER ROLE";
      case AccessStatement.DropRoles _ -> "DROP ROLE";
      case AccessStatement.ChangeMembership change ->
          change.isGrant() ? "GRANT ROLE" : "REVOKE ROLE";
      case AccessStatement.ChangePrivileges change ->
          change.change().isGrant() ? "GRANT" : "REVOKE";
      case AccessStatement.AlterDefaultPrivileges _ -> "ALTER DEFAULT PRIVILEGES";
      case AccessStatement.CreateSchema _ -> "CREATE SCHEMA";
      case AccessStatement.RenameSchema _, AccessStatement.SetSchemaOwner _ -> "ALTER SCHEMA";
      case AccessStatement.DropSchemas _ -> "DROP SCHEMA";
      case AccessStatement.SetRelationOwner alter -> "ALTER " + alter.target().kind().getKeywords();
      case AccessStatement.SetRelationSchema alter ->
          "ALTER " + alter.target().kind().getKeywords();
      case AccessStatement.ReassignOwned _ -> "REASSIGN OWNED";
      case AccessStatement.DropOwned _ -> "DROP OWNED";
    };
  }

  /** Fails if the session's role may not run {@code statement}. */
  public void applyStatement(AccessStatement statement) {
    switch (statement) {
      case AccessStatement.CreateRole create -> new RoleEdits(this).createRole(create);
      case AccessStatement.AlterRole alter -> new RoleEdits(this).alterRole(alter);
      case AccessStatement.AlterRoleSetting alter -> new RoleEdits(this).alterSetting(alter);
      case AccessStatement.DropRoles drop -> new RoleEdits(this).dropRoles(drop);
      case AccessStatement.ChangeMembership change -> new RoleEdits(this).changeMembership(change);
      case AccessStatement.ChangePrivileges change ->
          new GrantEdits(this, change.change()).changePrivileges(change);
      case AccessStatement.AlterDefaultPrivileges alter ->
          new GrantEdits(this, alter.change()).alterDefaults(alter);
      case AccessStatement.CreateSchema create -> new SchemaEdits(this).createSchema(create);
      case AccessStatement.RenameSchema rename -> new SchemaEdits(this).renameSchema(rename);
      case AccessStatement.DropSchemas drop -> new SchemaEdits(this).dropSchemas(drop);
      case AccessStatement.SetRelationSchema alter -> new SchemaEdits(this).moveRelation(alter);
      case AccessStatement.SetSchemaOwner alter -> new OwnerEdits(this).setSchemaOwner(alter);
      case AccessStatement.SetRelationOwner alter -> new OwnerEdits(this).setRelationOwner(alter);
      case AccessStatement.ReassignOwned reassign -> new OwnerEdits(this).reassignOwned(reassign);
      case AccessStatement.DropOwned drop -> new OwnerEdits(this).dropOwned(drop);
    }
  }

  /** Returns whether the drop may also remove dependents that are not relations. */
  public boolean dropsDependents() {
    return dropsDependents;
  }

  /** Includes their dependent views. Their drop precedes {@link #createChange}. */
  public List<Relation> listDroppedRelations() {
    return List.copyOf(droppedRelations.values());
  }

  public CatalogMessage.AlterAccess createChange() {
    List<RelationAccessChange> changes = new ArrayList<>();
    relationAccess.forEach(
        (id, newAccess) -> {
          RelationAccess oldAccess = catalog.getRelation(id).getAccess();
          if (!droppedRelations.containsKey(id) && !oldAccess.equals(newAccess)) {
            changes.add(new RelationAccessChange(id, oldAccess, newAccess));
          }
        });
    return CatalogMessage.AlterAccess.fromDifference(catalog.getAccess(), access, changes);
  }

  /** Returns the former administrators that must own no object after the change. */
  public List<String> listDemotedNames() {
    return demotedNames;
  }

  void addDemotedRole(SqlRole role) {
    demotedNames.add(role.name());
  }

  public List<Notice> listNotices() {
    return notices;
  }

  void addNotice(@Nullable SqlState warningState, String text) {
    notices.add(new Notice(warningState, text));
  }

  /** Returns the entries with the changes so far. */
  AccessCatalog getAccess() {
    return access;
  }

  void putEntry(AccessEntry entry) {
    replaceEntries(List.of(), List.of(entry));
  }

  void replaceEntries(List<? extends AccessEntry> removed, List<? extends AccessEntry> added) {
    access = access.replaceEntries(removed, added);
  }

  RelationAccess getAccess(Relation relation) {
    return relationAccess.getOrDefault(relation.id(), relation.getAccess());
  }

  void setAccess(Relation relation, RelationAccess newAccess) {
    relationAccess.put(relation.id(), newAccess);
  }

  /**
   * Without {@code isCascade}, it fails with 2BP01 if another view or a sink depends on one of
   * them.
   */
  void dropRelations(Predicate<Relation> isSelected, boolean isCascade) {
    dropsDependents = isCascade;
    // The catalog lists each view after its inputs.
    for (Relation relation : catalog.getRelations()) {
      if (isSelected.test(relation)) {
        droppedRelations.put(relation.id(), relation);
      } else if (relation.listDependencyIds().stream().anyMatch(droppedRelations::containsKey)) {
        dropDependent(relation, "a dropped relation", isCascade);
      }
    }
    for (ChangeLog log : catalog.getChangeLogs()) {
      if (log.sink() != null && droppedRelations.containsKey(catalog.getViewOf(log).id())) {
        String description = "sink \"" + log.sink().name() + "\"";
        if (!isCascade) {
          throw new TermflowException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              description + " depends on a dropped relation; use CASCADE to drop it too");
        }
        addNotice(null, "drop cascades to " + description);
      }
    }
  }

  /** An unfinished replacement never prevents a drop. */
  void dropDependent(Relation relation, String dependency, boolean isCascade) {
    if (droppedRelations.put(relation.id(), relation) != null || relation.isReplacement()) {
      return;
    }
    if (!isCascade) {
      throw new TermflowException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          Authority.describeRelation(relation)
              + " depends on "
              + dependency
              + "; use CASCADE to drop it too");
    }
    addNotice(null, "drop cascades to " + Authority.describeRelation(relation));
  }

  /** Omits the relations under reserved names, which get their privileges with their final ones. */
  List<Relation> listRelations() {
    return catalog.getRelations().stream().filter(relation -> !relation.isReplacement()).toList();
  }

  SqlRole getRole(RoleName name) {
    return access.getRole(
        !name.isKeyword()
            ? name.name()
            : name.name().equals("session_user")
                ? settings.getSessionRoleName()
                : authority.getRole().name());
  }

  /** Returns whether the session has logged in as {@code role}, or acts as it. */
  boolean isInUse(SqlRole role) {
    return List.of(
            settings.getLoginRole().name(),
            settings.getSessionRoleName(),
            settings.getCurrentRoleName())
        .contains(role.name());
  }

  /** Returns null if it does not exist and {@code isIfExists}. */
  @Nullable Relation findRelation(QualifiedName name, boolean isIfExists) {
    if (name.parts().size() > 2) {
      checkDatabase(String.join(".", name.parts().subList(0, name.parts().size() - 2)));
    }
    Relation relation = names.findRelation(name.getQualifier(), name.getName());
    if (relation != null
        && (SystemTables.isSystemTable(relation.id()) || relation.isReplacement())) {
      throw authority.createDenial(
          "for \"" + name + "\"",
          "cannot change the privileges of a system table or unfinished replacement");
    }
    if (relation != null) {
      authority.checkSchemaPrivilege(relation.getSchemaName(), Privilege.USAGE);
    } else if (isIfExists) {
      addNotice(null, "relation \"" + name + "\" does not exist, skipping");
    } else {
      if (name.getQualifier() instanceof String schema && !names.hasSchema(schema)) {
        access.getSchema(schema);
      }
      throw new TermflowException(
          SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
    }
    return relation;
  }

  /** Returns the relation of an ALTER statement, which the role must own, or null to skip it. */
  @Nullable Relation findOwnedRelation(AccessStatement.RelationTarget target) {
    Relation relation = findRelation(target.name(), target.isIfExists());
    if (relation != null) {
      authority.checkOwner(relation);
      // As in PostgreSQL, ALTER TABLE also applies to views.
      if (target.kind() != RelationKind.TABLE
          && target.kind() != RelationKind.fromRelation(relation)) {
        throw new TermflowException(
            SqlState.WRONG_OBJECT_TYPE,
            "\"" + target.name() + "\" is not a " + target.kind().getDisplayName());
      }
    }
    return relation;
  }

  static void checkDatabase(String name) {
    if (!name.equals(Catalog.DATABASE_NAME)) {
      throw new TermflowException(
          SqlState.INVALID_CATALOG_NAME, "database \"" + name + "\" does not exist");
    }
  }
}
