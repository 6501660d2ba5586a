package io.termflow.frontend.access;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.privilege.AclEditor;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.privilege.ObjectIds;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.AccessEntry;
import io.termflow.protocol.model.DefaultPrivileges;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Privilege;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.sql.ast.AccessStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Creates, renames and drops schemas, and moves relations between them. */
final class SchemaEdits {
  private final AccessEdit edit;
  private final Authority authority;

  SchemaEdits(AccessEdit edit) {
    this.edit = edit;
    authority = edit.authority;
  }

  void createSchema(AccessStatement.CreateSchema create) {
    String owner =
        (create.owner() == null ? authority.getRole() : edit.getRole(create.owner())).name();
    String name = Objects.requireNonNullElse(create.name(), owner);
    authority.checkDatabasePrivilege(Privilege.CREATE);
    authority.checkMemberOf(owner);
    checkNotReserved(name);
    if (create.isIfNotExists() && hasSchema(name)) {
      edit.addNotice(null, "schema \"" + name + "\" already exists, skipping");
      return;
    }
    checkNameIsFree(name);
    AccessCatalog access = edit.getAccess();
    edit.putEntry(
        new Schema(
            ObjectIds.drawUnusedId(access),
            name,
            AclEditor.createAcl(access, owner, null, ObjectKind.SCHEMA)));
  }

  void renameSchema(AccessStatement.RenameSchema rename) {
    Schema schema = edit.getAccess().getSchema(rename.name());
    String newName = rename.newName();
    checkNameIsFree(newName);
    authority.checkOwner(schema.acl(), schema.getKey());
    authority.checkDatabasePrivilege(Privilege.CREATE);
    checkNotReserved(newName);
    List<DefaultPrivileges> defaults = listDefaults(schema);
    edit.replaceEntries(List.of(schema), List.of(new Schema(schema.id(), newName, schema.acl())));
    edit.replaceEntries(
        defaults,
        defaults.stream()
            .map(
                entry ->
                    new DefaultPrivileges(entry.owner(), newName, entry.kind(), entry.grants()))
            .toList());
    edit.listRelations().stream()
        .filter(relation -> relation.getSchemaName().equals(schema.name()))
        .forEach(relation -> edit.setAccess(relation, relation.getAccess().withSchema(newName)));
  }

  void dropSchemas(AccessStatement.DropSchemas drop) {
    List<Schema> schemas = new ArrayList<>();
    for (String name : drop.names()) {
      if (drop.isIfExists() && !hasSchema(name)) {
        edit.addNotice(null, "schema \"" + name + "\" does not exist, skipping");
      } else {
        Schema schema = edit.getAccess().getSchema(name);
        authority.checkOwner(schema.acl(), schema.getKey());
        schemas.add(schema);
      }
    }
    removeSchemas(schemas, drop.isCascade());
  }

  /** Without {@code isCascade}, each relation in {@code schemas} must be dropped already. */
  void removeSchemas(List<Schema> schemas, boolean isCascade) {
    for (Schema schema : schemas) {
      edit.catalog.getRelations().stream()
          .filter(relation -> relation.getSchemaName().equals(schema.name()))
          .forEach(relation -> edit.dropDependent(relation, schema.getKey(), isCascade));
      edit.replaceEntries(
          Stream.<AccessEntry>concat(Stream.of(schema), listDefaults(schema).stream()).toList(),
          List.of());
    }
    edit.dropRelations(_ -> false, isCascade);
  }

  void moveRelation(AccessStatement.SetRelationSchema alter) {
    if (edit.findOwnedRelation(alter.target()) instanceof Relation relation) {
      authority.checkSchemaPrivilege(alter.schema(), Privilege.CREATE);
      String name = Schema.qualifyName(alter.schema(), relation.getLocalName());
      if (relation.isFunction()
          && !name.equals(relation.name())
          && edit.catalog.findRelation(name) != null) {
        throw new TermflowException(
            SqlState.DUPLICATE_FUNCTION, "function \"" + name + "\" already exists");
      }
      edit.setAccess(relation, relation.getAccess().withSchema(alter.schema()));
    }
  }

  private List<DefaultPrivileges> listDefaults(Schema schema) {
    return edit.getAccess().listDefaultPrivileges().stream()
        .filter(entry -> schema.name().equals(entry.schema()))
        .toList();
  }

  private boolean hasSchema(String name) {
    return Schema.SYSTEM_NAMES.contains(name) || edit.getAccess().findSchema(name) != null;
  }

  private void checkNameIsFree(String name) {
    if (hasSchema(name)) {
      throw new TermflowException(
          SqlState.DUPLICATE_SCHEMA, "schema \"" + name + "\" already exists");
    }
  }

  private static void checkNotReserved(String name) {
    if (name.startsWith("pg_") || name.contains(Relation.REPLACEMENT_SUFFIX)) {
      throw new TermflowException(
          SqlState.RESERVED_NAME, "schema name \"" + name + "\" is reserved");
    }
  }
}
