package io.termflow.frontend.definition;

import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.protocol.message.CatalogMessage.AlterAccess;
import io.termflow.protocol.message.CatalogMessage.RelationAccessChange;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.AccessEntry;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.Grant;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Privilege;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.RelationAccess;
import io.termflow.protocol.model.Schema;
import io.termflow.protocol.model.SqlRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The part of a transaction's definitions that takes read access away. It commits before the
 * transaction's writes, which a role could otherwise read although their revocation precedes them.
 */
final class Revocations {
  private static final int READ_MASK =
      Privilege.createMask(Privilege.SELECT, Privilege.USAGE, Privilege.EXECUTE);

  private Revocations() {}

  /** Returns the change of the committed catalog that {@code staged} is based on. */
  static AlterAccess createChange(CatalogVersion staged) {
    CatalogVersion committed = staged.getCommitted();
    AccessCatalog access = committed.getAccess();
    List<AccessEntry> entries = new ArrayList<>();
    for (AccessEntry entry : access.listEntriesNotIn(staged.getAccess())) {
      AccessEntry later = staged.getAccess().findEntry(entry.getKey());
      if (entry instanceof Schema schema && later instanceof Schema laterSchema) {
        entries.add(
            schema.withAcl(
                restrictAcl(schema.acl(), laterSchema.acl(), ObjectKind.SCHEMA, staged)));
      } else if (entry instanceof SqlRole role && later instanceof SqlRole laterRole) {
        entries.add(restrictRole(role, laterRole));
      }
    }
    List<RelationAccessChange> relations = new ArrayList<>();
    for (Relation relation : committed.getRelations()) {
      Relation later = staged.findRelation(relation.id());
      if (later == null && relation instanceof Relation.View view) {
        later = staged.findViewOrSuccessor(view);
      }
      RelationAccess old = relation.getAccess();
      Acl acl =
          later == null
              ? old.acl()
              : restrictAcl(old.acl(), later.getAccess().acl(), relation.getObjectKind(), staged);
      if (!acl.equals(old.acl())) {
        relations.add(new RelationAccessChange(relation.id(), old, old.withAcl(acl)));
      }
    }
    return AlterAccess.fromDifference(access, access.replaceEntries(List.of(), entries), relations);
  }

  static AlterAccess invertChange(AlterAccess change) {
    return new AlterAccess(
        change.newEntries(),
        change.oldEntries(),
        change.relations().stream()
            .map(
                update ->
                    new RelationAccessChange(
                        update.relationId(), update.newAccess(), update.oldAccess()))
            .toList());
  }

  private static SqlRole restrictRole(SqlRole role, SqlRole later) {
    SqlRole restricted = role;
    for (String groupName : role.memberships().keySet()) {
      restricted =
          later.memberships().containsKey(groupName)
              ? restricted
              : restricted.withMembership(groupName, null);
    }
    return restricted;
  }

  /** The owner keeps its privileges, on which its views depend until they have their next owner. */
  private static Acl restrictAcl(Acl acl, Acl later, ObjectKind kind, CatalogVersion staged) {
    if (acl.equals(later)) {
      return acl;
    }
    AccessCatalog access = staged.getCommitted().getAccess();
    Set<String> readers =
        staged.getAccess().listGrants(later, kind).stream()
            .filter(grant -> (grant.privileges() & READ_MASK) != 0)
            .map(Grant::grantee)
            .collect(Collectors.toSet());
    List<Grant> grants =
        access.listGrants(acl, kind).stream()
            .map(
                grant ->
                    readers.contains(grant.grantee())
                            || grant.grantee().equals(access.getOwner(acl))
                        ? grant
                        : new Grant(
                            grant.grantee(),
                            grant.grantor(),
                            grant.privileges() & ~READ_MASK,
                            grant.grantOptions() & ~READ_MASK))
            .filter(grant -> grant.privileges() != 0)
            .toList();
    return grants.equals(access.listGrants(acl, kind))
        ? acl
        : new Acl(access.getOwner(acl), grants);
  }
}
