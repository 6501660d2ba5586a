package io.termflow.frontend.access;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.privilege.AclEditor;
import io.termflow.frontend.privilege.Authority;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.DatabaseAccess;
import io.termflow.protocol.model.DefaultPrivileges;
import io.termflow.protocol.model.Grant;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Privilege;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.protocol.model.Schema;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.ast.AccessStatement;
import io.termflow.sql.ast.FunctionReference;
import io.termflow.sql.ast.QualifiedName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies one GRANT or REVOKE to objects, or to default privileges. */
final class GrantEdits {
  private final AccessEdit edit;
  private final AccessStatement.PrivilegeChange change;

  GrantEdits(AccessEdit edit, AccessStatement.PrivilegeChange change) {
    this.edit = edit;
    this.change = change;
  }

  void changePrivileges(AccessStatement.ChangePrivileges statement) {
    checkGrantor();
    List<String> localNames = statement.names().stream().map(QualifiedName::getName).toList();
    switch (statement.kind()) {
      case null -> {
        checkUsage(localNames);
        listGrantees();
      }
      case TABLE ->
          changeRelations(
              statement.isAllInSchemas()
                  ? listRelationsIn(localNames, ObjectKind.TABLE)
                  : statement.names().stream()
                      .map(name -> requireNonNull(edit.findRelation(name, /* isIfExists= */ false)))
                      .toList());
      case FUNCTION -> changeRelations(listRelationsIn(localNames, ObjectKind.FUNCTION));
      case SCHEMA -> {
        localNames.forEach(edit.getAccess()::getSchema);
        localNames.forEach(this::changeSchema);
      }
      case DATABASE -> {
        localNames.forEach(AccessEdit::checkDatabase);
        changeDatabase();
      }
    }
  }

  void changeFunctionPrivileges(List<FunctionReference> functions) {
    checkGrantor();
    changeRelations(functions.stream().map(edit::getFunction).toList());
  }

  private void checkGrantor() {
    if (change.grantor() != null
        && !edit.getRole(change.grantor()).equals(edit.authority.getRole())) {
      throw TermflowException.createUnsupported("a grantor other than the current user");
    }
  }

  private void checkUsage(List<String> schemas) {
    schemas.forEach(schema -> edit.authority.checkSchemaPrivilege(schema, Privilege.USAGE));
  }

  private List<Relation> listRelationsIn(List<String> schemas, ObjectKind kind) {
    checkUsage(schemas);
    getMask(kind);
    return edit.listRelations().stream()
        .filter(
            relation ->
                relation.getObjectKind() == kind && schemas.contains(relation.getSchemaName()))
        .toList();
  }

  void changeRelations(List<Relation> relations) {
    List<String> grantees = listGrantees();
    for (Relation relation : relations) {
      RelationAccess access = edit.getAccess(relation);
      edit.setAccess(
          relation,
          access.withAcl(
              changeAcl(
                  access.acl(),
                  relation.getObjectKind(),
                  grantees,
                  getMask(relation.getObjectKind()),
                  Authority.describeRelation(relation))));
    }
  }

  void changeSchema(String name) {
    Schema schema = edit.getAccess().getSchema(name);
    edit.putEntry(
        schema.withAcl(
            changeAcl(
                schema.acl(),
                ObjectKind.SCHEMA,
                listGrantees(),
                getMask(ObjectKind.SCHEMA),
                schema.getKey())));
  }

  void changeDatabase() {
    DatabaseAccess database = edit.getAccess().getDatabase();
    edit.putEntry(
        new DatabaseAccess(
            changeAcl(
                database.acl(),
                ObjectKind.DATABASE,
                listGrantees(),
                getMask(ObjectKind.DATABASE),
                database.getKey())));
  }

  /**
   * A role with some privilege on the object gets only a warning for those that it cannot grant.
   */
  private Acl changeAcl(Acl acl, ObjectKind kind, List<String> grantees, int mask, String object) {
    Authority authority = edit.authority;
    if ((authority.getPrivileges(acl, kind) | authority.getGrantOptions(acl, kind)) == 0) {
      throw authority.createDenial("for " + object, "has no privilege on it");
    }
    AclEditor editor = new AclEditor(edit.getAccess(), acl, kind);
    AclEditor.Grantor grantor = editor.selectGrantor(authority, mask);
    if (grantor.grantOptions() == 0
        || (change.privileges() != 0 && grantor.grantOptions() != mask)) {
      edit.addNotice(
          change.isGrant() ? SqlState.PRIVILEGE_NOT_GRANTED : SqlState.PRIVILEGE_NOT_REVOKED,
          (grantor.grantOptions() == 0 ? "no" : "not all")
              + " privileges "
              + (change.isGrant() ? "were granted" : "could be revoked")
              + " for "
              + object);
    }
    applyChange(editor, grantor.name(), grantees, grantor.grantOptions());
    return editor.toAcl();
  }

  private void applyChange(AclEditor editor, String grantor, List<String> grantees, int mask) {
    for (String grantee : grantees) {
      if (!change.isGrant()) {
        editor.removeGrant(
            new Grant(grantee, grantor, change.hasGrantOption() ? 0 : mask, mask),
            change.isCascade());
      } else if (change.hasGrantOption() && grantee.equals(Grant.PUBLIC)) {
        throw new TermflowException(
            SqlState.INVALID_GRANT_OPERATION,
            "grant options can only be granted to roles, and not to PUBLIC");
      } else {
        editor.addGrant(new Grant(grantee, grantor, mask, change.hasGrantOption() ? mask : 0));
      }
    }
  }

  void alterDefaults(AccessStatement.AlterDefaultPrivileges alter) {
    List<String> grantees = listGrantees();
    ObjectKind kind = alter.kind();
    int mask = kind == null ? 0 : getMask(kind);
    for (SqlRole owner :
        alter.owners().isEmpty()
            ? List.of(edit.authority.getRole())
            : alter.owners().stream().map(edit::getRole).toList()) {
      edit.authority.checkMemberOf(owner.name());
      alter.schemas().forEach(edit.getAccess()::getSchema);
      if (kind == ObjectKind.SCHEMA && !alter.schemas().isEmpty()) {
        throw new TermflowException(
            SqlState.INVALID_GRANT_OPERATION, "IN SCHEMA cannot be combined with ON SCHEMAS");
      }
      if (kind != null && alter.schemas().isEmpty()) {
        changeDefaults(owner.name(), null, kind, grantees, mask);
      } else if (kind != null) {
        alter
            .schemas()
            .forEach(schema -> changeDefaults(owner.name(), schema, kind, grantees, mask));
      }
    }
  }

  /** An entry without effect is removed, so that it prevents no drop of a role. */
  void changeDefaults(
      String owner, @Nullable String schema, ObjectKind kind, List<String> grantees, int mask) {
    List<Grant> initialGrants = schema == null ? kind.listInitialGrants(owner) : List.of();
    DefaultPrivileges current = edit.getAccess().findDefaultPrivileges(owner, schema, kind);
    AclEditor editor =
        new AclEditor(
            edit.getAccess(),
            new Acl(owner, current == null ? initialGrants : current.grants()),
            kind);
    applyChange(editor, owner, grantees, mask);
    var changed = new DefaultPrivileges(owner, schema, kind, editor.listGrants());
    edit.replaceEntries(
        List.of(changed), changed.grants().equals(initialGrants) ? List.of() : List.of(changed));
  }

  private List<String> listGrantees() {
    return change.grantees().stream()
        .map(name -> name.name().equals("public") ? Grant.PUBLIC : edit.getRole(name).name())
        .toList();
  }

  private int getMask(ObjectKind kind) {
    List<Privilege> invalid =
        Privilege.listPrivileges(change.privileges() & ~kind.getAllPrivileges());
    if (!invalid.isEmpty()) {
      throw new TermflowException(
          SqlState.INVALID_GRANT_OPERATION,
          "invalid privilege type " + invalid.getFirst() + " for a " + kind.getDisplayName());
    }
    return change.privileges() == 0 ? kind.getAllPrivileges() : change.privileges();
  }
}
