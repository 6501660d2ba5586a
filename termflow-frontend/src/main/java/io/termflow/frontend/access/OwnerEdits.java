package io.termflow.frontend.access;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.privilege.AclEditor;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.statement.SessionCatalog;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.DatabaseAccess;
import io.termflow.protocol.model.DefaultPrivileges;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Privilege;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.protocol.model.Schema;
import io.termflow.sql.ast.AccessStatement;
import io.termflow.sql.binder.ViewDefinition;
import java.util.List;
import java.util.function.Predicate;

/** Changes the owners of objects, and drops what a role owns. */
final class OwnerEdits {
  private final AccessEdit edit;
  private final Authority authority;

  OwnerEdits(AccessEdit edit) {
    this.edit = edit;
    authority = edit.authority;
  }

  void setRelationOwner(AccessStatement.SetRelationOwner alter) {
    if (!(edit.findOwnedRelation(alter.target()) instanceof Relation relation)) {
      return;
    }
    String owner = edit.getRole(alter.owner()).name();
    if (!authority.isAdministrator()
        && !owner.equals(edit.getAccess().getOwner(relation.getAccess().acl()))) {
      authority.checkMemberOf(owner);
      edit.catalog
          .getAuthority(owner)
          .checkSchemaPrivilege(relation.getSchemaName(), Privilege.CREATE);
    }
    changeOwner(relation, owner);
  }

  private void changeOwner(Relation relation, String owner) {
    // A view of an earlier release has not recorded which inputs its owner must be able to read.
    RelationAccess access =
        relation instanceof Relation.Table || !relation.getAccess().searchPath().isEmpty()
            ? relation.getAccess()
            : ViewDefinition.findNamedInputs(
                relation, SessionCatalog.createForStoredViews(edit.catalog));
    edit.setAccess(
        relation,
        access.withAcl(
            AclEditor.changeOwner(edit.getAccess(), access.acl(), ObjectKind.TABLE, owner)));
  }

  void setSchemaOwner(AccessStatement.SetSchemaOwner alter) {
    String owner = edit.getRole(alter.owner()).name();
    changeOwner(edit.getAccess().getSchema(alter.name()), owner);
  }

  private void changeOwner(Schema schema, String owner) {
    if (!owner.equals(edit.getAccess().getOwner(schema.acl()))) {
      authority.checkOwner(schema.acl(), schema.getKey());
      authority.checkMemberOf(owner);
      authority.checkDatabasePrivilege(Privilege.CREATE);
      edit.putEntry(
          schema.withAcl(
              AclEditor.changeOwner(edit.getAccess(), schema.acl(), ObjectKind.SCHEMA, owner)));
    }
  }

  void reassignOwned(AccessStatement.ReassignOwned reassign) {
    reassignObjects(
        listInheritedRoles(reassign.oldOwners()),
        listInheritedRoles(List.of(reassign.newOwner())).getFirst());
  }

  void reassignObjects(List<String> oldOwners, String owner) {
    AccessCatalog access = edit.getAccess();
    Predicate<Acl> isOwned = acl -> oldOwners.contains(access.getOwner(acl));
    access.listSchemas().stream()
        .filter(schema -> isOwned.test(schema.acl()))
        .forEach(schema -> changeOwner(schema, owner));
    edit.listRelations().stream()
        .filter(relation -> isOwned.test(relation.getAccess().acl()))
        .forEach(relation -> changeOwner(relation, owner));
    if (isOwned.test(access.getDatabase().acl())) {
      edit.putEntry(
          new DatabaseAccess(
              AclEditor.changeOwner(
                  access, access.getDatabase().acl(), ObjectKind.DATABASE, owner)));
    }
  }

  void dropOwned(AccessStatement.DropOwned drop) {
    List<String> owners = listInheritedRoles(drop.owners());
    AccessCatalog access = edit.getAccess();
    if (owners.contains(access.getOwner(Acl.INITIAL))) {
      throw new TermflowException(
          SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
          "cannot drop the objects of the first administrator \""
              + access.getOwner(Acl.INITIAL)
              + "\"; use REASSIGN OWNED");
    }
    owners.forEach(this::revokeAll);
    Predicate<Acl> isOwned = acl -> owners.contains(access.getOwner(acl));
    edit.replaceEntries(
        access.listDefaultPrivileges().stream()
            .filter(entry -> owners.contains(entry.owner()))
            .toList(),
        List.of());
    edit.dropRelations(relation -> isOwned.test(relation.getAccess().acl()), drop.isCascade());
    new SchemaEdits(edit)
        .removeSchemas(
            access.listSchemas().stream().filter(schema -> isOwned.test(schema.acl())).toList(),
            drop.isCascade());
  }

  /** As in PostgreSQL, this removes only the grants that the current role can revoke. */
  private void revokeAll(String roleName) {
    AccessCatalog access = edit.getAccess();
    GrantEdits grants =
        new GrantEdits(
            edit,
            new AccessStatement.PrivilegeChange(
                /* isGrant= */ false,
                0,
                /* hasGrantOption= */ false,
                List.of(new AccessStatement.RoleName(roleName, false)),
                null,
                /* isCascade= */ true));
    Predicate<Acl> isListed =
        acl -> !roleName.equals(access.getOwner(acl)) && acl.listRoleNames().contains(roleName);
    grants.changeRelations(
        edit.listRelations().stream()
            .filter(relation -> isListed.test(edit.getAccess(relation).acl()))
            .toList());
    access.listSchemas().stream()
        .filter(schema -> isListed.test(schema.acl()))
        .forEach(schema -> grants.changeSchema(schema.name()));
    if (isListed.test(access.getDatabase().acl())) {
      grants.changeDatabase();
    }
    for (DefaultPrivileges entry : access.listDefaultPrivileges()) {
      if (isListed.test(new Acl(entry.owner(), entry.grants()))) {
        grants.changeDefaults(
            entry.owner(),
            entry.schema(),
            entry.kind(),
            List.of(roleName),
            entry.kind().getAllPrivileges());
      }
    }
  }

  private List<String> listInheritedRoles(List<AccessStatement.RoleName> names) {
    List<String> roleNames = names.stream().map(name -> edit.getRole(name).name()).toList();
    for (String name : roleNames) {
      if (!authority.hasPrivilegesOf(name)) {
        throw authority.createDenial(
            "for the objects of role \"" + name + "\"", "lacks its privileges");
      }
    }
    return roleNames;
  }
}
