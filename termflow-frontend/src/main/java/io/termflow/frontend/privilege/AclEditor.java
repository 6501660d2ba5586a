package io.termflow.frontend.privilege;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.DefaultPrivileges;
import io.termflow.protocol.model.Grant;
import io.termflow.protocol.model.ObjectKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The grants of one object while a statement changes them. */
public final class AclEditor {
  /** The role in whose name a statement grants, and the privileges that it may grant. */
  public record Grantor(String name, int grantOptions) {}

  private final AccessCatalog access;
  private final ObjectKind kind;
  private final String owner;

  /** By grantee and grantor, in the order of the first grant. */
  private final Map<List<String>, Grant> grants = new LinkedHashMap<>();

  public AclEditor(AccessCatalog access, Acl acl, ObjectKind kind) {
    this.access = access;
    this.kind = kind;
    owner = access.getOwner(acl);
    access.listGrants(acl, kind).forEach(this::mergeGrant);
  }

  /** Returns the list of an object that {@code owner} creates, with its default privileges. */
  public static Acl createAcl(
      AccessCatalog access, String owner, @Nullable String schema, ObjectKind kind) {
    DefaultPrivileges global = access.findDefaultPrivileges(owner, null, kind);
    AclEditor editor =
        new AclEditor(access, new Acl(owner, global == null ? null : global.grants()), kind);
    if (schema != null
        && access.findDefaultPrivileges(owner, schema, kind) instanceof DefaultPrivileges local) {
      local.grants().forEach(editor::mergeGrant);
    }
    // As in PostgreSQL, empty default privileges mean the initial ones.
    return editor.grants.isEmpty() || editor.listGrants().equals(kind.listInitialGrants(owner))
        ? new Acl(owner, null)
        : editor.toAcl();
  }

  /** Returns {@code acl} with {@code newOwner} in place of its owner, also in the grants. */
  public static Acl changeOwner(AccessCatalog access, Acl acl, ObjectKind kind, String newOwner) {
    String oldOwner = access.getOwner(acl);
    UnaryOperator<String> rename = name -> name.equals(oldOwner) ? newOwner : name;
    AclEditor editor = new AclEditor(access, new Acl(newOwner, List.of()), kind);
    for (Grant grant : access.listGrants(acl, kind)) {
      editor.mergeGrant(
          new Grant(
              rename.apply(grant.grantee()),
              rename.apply(grant.grantor()),
              grant.privileges(),
              grant.grantOptions()));
    }
    return acl.grants() == null && editor.listGrants().equals(kind.listInitialGrants(newOwner))
        ? new Acl(newOwner, null)
        : editor.toAcl();
  }

  public List<Grant> listGrants() {
    return List.copyOf(grants.values());
  }

  public Acl toAcl() {
    return new Acl(owner, listGrants());
  }

  /** Selects the nearest role of {@code authority} with the most grant options of {@code mask}. */
  public Grantor selectGrantor(Authority authority, int mask) {
    if (authority.isAdministrator()) {
      return new Grantor(owner, mask);
    }
    Grantor best = new Grantor(authority.getRole().name(), 0);
    for (String name : authority.getInheritedNames()) {
      int options =
          name.equals(owner)
              ? mask
              : mask
                  & grants.values().stream()
                      .filter(grant -> grant.grantee().equals(name))
                      .mapToInt(Grant::grantOptions)
                      .reduce(0, (left, right) -> left | right);
      if (Integer.bitCount(options) > Integer.bitCount(best.grantOptions())) {
        best = new Grantor(name, options);
      }
    }
    authority.recordRequirement(Requirement.Kind.ROLE_PRIVILEGES, best.name());
    return best;
  }

  public void addGrant(Grant grant) {
    if (grant.grantOptions() != 0 && !grant.grantor().equals(owner)) {
      checkNotCircular(grant);
    }
    mergeGrant(grant);
  }

  private void mergeGrant(Grant grant) {
    if (grant.privileges() != 0) {
      grants.merge(
          List.of(grant.grantee(), grant.grantor()),
          grant,
          (earlier, _) ->
              new Grant(
                  grant.grantee(),
                  grant.grantor(),
                  earlier.privileges() | grant.privileges(),
                  earlier.grantOptions() | grant.grantOptions()));
    }
  }

  /** The grantor must keep its options without those that it has through the grantee. */
  private void checkNotCircular(Grant grant) {
    AclEditor copy = new AclEditor(access, toAcl(), kind);
    for (Grant other : listGrants()) {
      if (other.grantee().equals(grant.grantee()) && other.grantOptions() != 0) {
        copy.removeGrant(other, /* isCascade= */ true);
      }
    }
    if ((grant.grantOptions() & ~copy.getGrantOptions(grant.grantor())) != 0) {
      throw new TermflowException(
          SqlState.INVALID_GRANT_OPERATION,
          "grant options cannot be granted back to your own grantor \"" + grant.grantee() + "\"");
    }
  }

  /** Also removes the grants that depend on a lost grant option, or fails with 2BP01. */
  public void removeGrant(Grant removed, boolean isCascade) {
    List<String> key = List.of(removed.grantee(), removed.grantor());
    Grant earlier = grants.get(key);
    if (earlier == null) {
      return;
    }
    int privileges = earlier.privileges() & ~removed.privileges();
    grants.compute(
        key,
        (_, _) ->
            privileges == 0
                ? null
                : new Grant(
                    earlier.grantee(),
                    earlier.grantor(),
                    privileges,
                    earlier.grantOptions() & ~removed.grantOptions()));
    int removedOptions = earlier.grantOptions() & removed.grantOptions();
    int lostOptions =
        removedOptions == 0 ? 0 : removedOptions & ~getGrantOptions(removed.grantee());
    for (Grant dependent : lostOptions == 0 ? List.<Grant>of() : listGrants()) {
      if (dependent.grantor().equals(removed.grantee())
          && (dependent.privileges() & lostOptions) != 0) {
        if (!isCascade) {
          throw new TermflowException(
              SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
              "dependent privileges exist, which role \""
                  + removed.grantee()
                  + "\" has granted; use CASCADE to revoke them too");
        }
        removeGrant(
            new Grant(dependent.grantee(), dependent.grantor(), lostOptions, lostOptions), true);
      }
    }
  }

  private int getGrantOptions(String roleName) {
    return new Authority(access, access.getRole(roleName)).getGrantOptions(toAcl(), kind);
  }
}
