package io.termflow.frontend.backup;

import io.termflow.frontend.privilege.ObjectIds;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.AccessEntry;
import io.termflow.protocol.model.DefaultPrivileges;
import io.termflow.protocol.model.Schema;
import io.termflow.protocol.model.SqlRole;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The roles, schemas and privileges of a backup, merged into those of the target cluster. */
final class RestoredAccess {
  private final List<SqlRole> roles = new ArrayList<>();
  private final List<AccessEntry> otherEntries = new ArrayList<>();

  void addEntry(AccessEntry entry) {
    if (entry instanceof SqlRole role) {
      roles.add(role.withLevel(role.level()));
    } else {
      otherEntries.add(entry);
    }
  }

  /** Returns the entries of the source cluster, with which its views were bound. */
  AccessCatalog createSourceCatalog() {
    return AccessCatalog.fromStored(
        roles.isEmpty() ? List.of(SqlRole.INITIAL) : roles, otherEntries);
  }

  /**
   * An existing role keeps its level, login and password, so that a restore cannot lock out the
   * cluster's administrator.
   */
  AccessCatalog mergeInto(AccessCatalog target, Consumer<String> warningSink) {
    List<AccessEntry> entries =
        new ArrayList<>(
            otherEntries.isEmpty() && target.findSchema(Schema.PUBLIC) == null
                ? List.of(Schema.INITIAL)
                : otherEntries);
    Set<Long> usedIds =
        target.listRoles().stream().map(SqlRole::id).collect(Collectors.toCollection(HashSet::new));
    for (SqlRole saved : roles) {
      SqlRole role = saved.withMembership(saved.name(), null);
      if (!role.equals(saved)) {
        warningSink.accept(
            "role "
                + role.name()
                + " is no member of the predefined role with its name; grant it the privileges that it needs");
      }
      SqlRole existing = target.findStoredRole(role.name());
      if (existing == null) {
        long id = role.id();
        while (!usedIds.add(id)) {
          id = ObjectIds.drawId();
        }
        entries.add(role.withId(id));
        continue;
      }
      SqlRole merged =
          role.withId(existing.id())
              .withLevel(existing.level())
              .withLogin(existing.canLogin(), existing.password());
      if (!merged.equals(role.withId(existing.id()))) {
        warningSink.accept(
            "role "
                + role.name()
                + " already exists, and keeps its access level, login and password");
      }
      entries.add(merged);
    }
    return target.replaceEntries(listDroppedEntries(target), entries);
  }

  /**
   * Returns the initial schema of {@code target} if the saved cluster has dropped or renamed it.
   */
  private List<AccessEntry> listDroppedEntries(AccessCatalog target) {
    if (createSourceCatalog().findSchema(Schema.PUBLIC) != null) {
      return List.of();
    }
    return target.listOtherEntries().stream()
        .filter(
            entry ->
                (entry instanceof Schema schema && schema.name().equals(Schema.PUBLIC))
                    || (entry instanceof DefaultPrivileges defaults
                        && Schema.PUBLIC.equals(defaults.schema())))
        .toList();
  }
}
