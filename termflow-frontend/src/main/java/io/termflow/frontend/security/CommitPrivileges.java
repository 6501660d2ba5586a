package io.termflow.frontend.security;

import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.privilege.Requirement;
import io.termflow.frontend.settings.Settings;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.Binding;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What the uncommitted changes of a transaction were allowed by, and the commit checks again. It
 * omits the privileges that the transaction has granted itself.
 */
public final class CommitPrivileges {
  private record Write(String roleName, long tableId, int privileges) {}

  private final Set<Write> writes = new HashSet<>();
  private final Set<Requirement> writeRequirements = new HashSet<>();
  private final Set<Requirement> definitionRequirements = new HashSet<>();

  /** Follows the successful check of a statement that is bound to {@code catalog}. */
  public void addStatement(Settings settings, CatalogVersion catalog, Binding binding) {
    CatalogVersion committed = catalog.getCommitted();
    if (Privileges.findWrite(binding.statement()) instanceof Privileges.TableWrite write) {
      Authority authority =
          Privileges.getAuthority(settings, catalog, createRecorder(writeRequirements, committed));
      authority.recordRequirement(Requirement.Kind.SCHEMA_USAGE, write.table().getSchemaName());
      String roleName = authority.getRole().name();
      if (committed.findRelation(write.table().id()) instanceof Relation table) {
        writes.add(
            new Write(
                roleName,
                table.id(),
                write.privileges() & committed.getAuthority(roleName).getPrivileges(table)));
      }
    } else if (!Privileges.isRead(binding.statement())) {
      Privileges.checkStatement(beginDefinition(settings, catalog), catalog, binding);
    }
  }

  /** Returns the authority of current_user. The commit repeats each check that it passes. */
  public Authority beginDefinition(Settings settings, CatalogVersion catalog) {
    Authority authority =
        Privileges.getAuthority(
            settings, catalog, createRecorder(definitionRequirements, catalog.getCommitted()));
    // An administrator skips the other checks.
    authority.recordRequirement(Requirement.Kind.ADMINISTRATOR, "");
    return authority;
  }

  /** Adds the relations that a staged change has named. */
  public void addDefinition(
      String roleName, List<Relation> boundRelations, CatalogVersion committed) {
    Authority authority =
        committed
            .getAuthority(roleName)
            .withRecorder(createRecorder(definitionRequirements, committed));
    for (Relation relation : boundRelations) {
      authority.recordRequirement(
          Requirement.Kind.ROLE_PRIVILEGES,
          committed.getAccess().getOwner(relation.getAccess().acl()));
      authority.recordRequirement(Requirement.Kind.SCHEMA_USAGE, relation.getSchemaName());
    }
  }

  private static Consumer<Requirement> createRecorder(
      Set<Requirement> requirements, CatalogVersion committed) {
    return requirement -> {
      if (!requirements.contains(requirement)
          && requirement.isMetBy(committed.getAuthority(requirement.roleName()))) {
        requirements.add(requirement);
      }
    };
  }

  /** Fails with 42501 if {@code committed} has revoked one of the privileges. */
  public void checkPrivileges(CatalogVersion committed) {
    for (Set<Requirement> requirements : List.of(definitionRequirements, writeRequirements)) {
      requirements.forEach(
          requirement -> requirement.check(committed.getAuthority(requirement.roleName())));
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
    writeRequirements.clear();
  }

  public void clear() {
    clearWrites();
    definitionRequirements.clear();
  }
}
