package io.termflow.frontend.security;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.privilege.Requirement;
import io.termflow.frontend.settings.Settings;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Privilege;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.sql.binder.Binding;
import io.termflow.sql.binder.BoundStatement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the uncommitted changes of a transaction were allowed by, and the commit checks again. It
 * omits the privileges that the transaction has granted itself.
 */
public final class CommitPrivileges {
  private record Use(String roleName, long relationId, int privileges) {}

  private final Set<Use> writes = new HashSet<>();
  private final Set<Use> viewInputs = new HashSet<>();

  /** By the name of each demoted administrator, the objects that it has passed to another one. */
  private final Map<String, Set<String>> reassignedObjects = new HashMap<>();

  private final Set<Requirement> writeRequirements = new HashSet<>();
  private final Set<Requirement> definitionRequirements = new HashSet<>();

  /** Follows the successful check of a statement that is bound to {@code catalog}. */
  public void addStatement(Settings settings, CatalogVersion catalog, Binding binding) {
    CatalogVersion committed = catalog.getCommitted();
    if (Privileges.findWrite(binding.statement()) instanceof Privileges.TableWrite write) {
      Authority authority =
          Privileges.getAuthority(settings, catalog, createRecorder(writeRequirements, committed));
      authority.recordRequirement(Requirement.Kind.SCHEMA_USAGE, write.table().getSchemaName());
      addUse(writes, authority, write.table(), write.privileges(), committed);
    } else if (!Privileges.isRead(binding.statement())) {
      Authority authority = beginDefinition(settings, catalog);
      Privileges.checkStatement(authority, catalog, binding);
      if (binding.statement() instanceof BoundStatement.CreateView) {
        binding
            .readRelations()
            .forEach(
                input ->
                    addUse(viewInputs, authority, input, Privilege.SELECT.getMask(), committed));
      }
    }
  }

  private static void addUse(
      Set<Use> uses, Authority authority, Relation relation, int mask, CatalogVersion committed) {
    String roleName = authority.getRole().name();
    if (committed.findRelation(relation.id()) instanceof Relation stored) {
      uses.add(
          new Use(
              roleName,
              stored.id(),
              mask & committed.getAuthority(roleName).getPrivileges(stored)));
    }
  }

  /** Follows a statement that has passed all objects of {@code roleName} to another role. */
  public void addReassignment(String roleName, CatalogVersion committed) {
    reassignedObjects.put(roleName, listOwnedObjects(roleName, committed));
  }

  private static Set<String> listOwnedObjects(String roleName, CatalogVersion catalog) {
    AccessCatalog access = catalog.getAccess();
    return Stream.concat(
            catalog.getRelations().stream()
                .filter(
                    relation ->
                        !relation.isReplacement()
                            && access.getOwner(relation.getAccess().acl()).equals(roleName))
                .map(Authority::describeRelation),
            access.listSchemas().stream()
                .filter(schema -> access.getOwner(schema.acl()).equals(roleName))
                .map(Schema::getKey))
        .collect(Collectors.toSet());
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
    for (Set<Use> uses : List.of(writes, viewInputs)) {
      for (Use use : uses) {
        if (committed.findRelation(use.relationId()) instanceof Relation relation) {
          committed.getAuthority(use.roleName()).checkPrivileges(relation, use.privileges());
        }
      }
    }
    reassignedObjects.forEach(
        (roleName, objects) -> {
          if (!objects.containsAll(listOwnedObjects(roleName, committed))) {
            throw new TermflowException(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access, because role \""
                    + roleName
                    + "\" has gained an object since this transaction demoted it");
          }
        });
  }

  /** Follows the commit of the writes. */
  public void clearWrites() {
    writes.clear();
    writeRequirements.clear();
  }

  public void clear() {
    clearWrites();
    definitionRequirements.clear();
    viewInputs.clear();
    reassignedObjects.clear();
  }
}
