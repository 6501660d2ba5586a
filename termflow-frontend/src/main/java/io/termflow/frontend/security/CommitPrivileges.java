package io.termflow.frontend.security;

import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.privilege.Authority;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.Relation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What the uncommitted changes of a transaction were allowed by, and the commit checks again. It
 * omits the privileges that the transaction has granted itself.
 */
public final class CommitPrivileges {
  private record Write(String roleName, long tableId, int privileges) {}

  private final Set<Write> writes = new HashSet<>();
  private final Set<String> administratorNames = new HashSet<>();

  /** A role, and the owner of a relation that it has changed or used. */
  private record Ownership(String roleName, String ownerName) {}

  private final Set<Ownership> ownerships = new HashSet<>();

  public void addWrite(Authority authority, Privileges.TableWrite write, CatalogVersion committed) {
    String roleName = authority.getRole().name();
    if (committed.findRelation(write.table().id()) instanceof Relation table) {
      writes.add(
          new Write(
              roleName,
              table.id(),
              write.privileges() & committed.getAuthority(roleName).getPrivileges(table)));
    }
  }

  public void addDefinition(
      String roleName, List<Relation> boundRelations, CatalogVersion committed) {
    Authority authority = committed.getAuthority(roleName);
    if (authority.isAdministrator()) {
      administratorNames.add(roleName);
      return;
    }
    boundRelations.stream()
        .map(relation -> committed.getAccess().getOwner(relation.getAccess().acl()))
        .filter(authority::hasPrivilegesOf)
        .forEach(ownerName -> ownerships.add(new Ownership(roleName, ownerName)));
  }

  /** Fails with 42501 if {@code committed} has revoked one of the privileges. */
  public void checkPrivileges(CatalogVersion committed) {
    administratorNames.forEach(
        name -> committed.getAuthority(name).checkAdministrator("to commit its definitions"));
    for (Ownership ownership : ownerships) {
      committed
          .getAuthority(ownership.roleName())
          .checkOwner(new Acl(ownership.ownerName(), null), "a relation of this transaction");
    }
    for (Write write : writes) {
      if (committed.findRelation(write.tableId()) instanceof Relation table) {
        committed.getAuthority(write.roleName()).checkPrivileges(table, write.privileges());
      }
    }
  }

  /** Follows the commit of the writes. */
  public void clearWrites() {
    writes.clear();
  }

  public void clear() {
    writes.clear();
    ownerships.clear();
    administratorNames.clear();
  }
}
