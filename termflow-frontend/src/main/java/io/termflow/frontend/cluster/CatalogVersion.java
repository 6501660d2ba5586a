package io.termflow.frontend.cluster;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.CatalogMessage.CatalogSnapshot;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SqlRole;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The tables, views and roles at one version of the catalog. It is immutable. */
public final class CatalogVersion {
  private final long version;

  /** Null unless this is a transaction block's variant of that catalog. */
  private final @Nullable CatalogVersion committed;

  private final List<Relation> relations;
  private final Map<String, Relation> relationsByName = new HashMap<>();
  private final Map<Long, Relation> relationsById = new HashMap<>();

  private final Map<String, SqlRole> rolesByName = new LinkedHashMap<>();

  public CatalogVersion(long version, List<Relation> relations, List<SqlRole> roles) {
    this(version, relations, roles, null);
  }

  private CatalogVersion(
      long version,
      List<Relation> relations,
      List<SqlRole> roles,
      @Nullable CatalogVersion committed) {
    this.committed = committed;
    roles.forEach(role -> rolesByName.put(role.name(), role));
    this.version = version;
    this.relations = relations;
    for (Relation relation : relations) {
      relationsByName.put(relation.name(), relation);
      relationsById.put(relation.id(), relation);
    }
  }

  /**
   * Shares the plans of materialized views with this version, which a prepared statement can
   * retain. The plan of a view id never changes.
   */
  CatalogVersion createSuccessor(CatalogSnapshot snapshot) {
    List<Relation> shared = new ArrayList<>(snapshot.relations().size());
    for (Relation relation : snapshot.relations()) {
      shared.add(
          relation instanceof Relation.View view
                  && relationsById.get(view.id()) instanceof Relation.View previous
              ? view.withPlan(previous.plan())
              : relation);
    }
    return new CatalogVersion(snapshot.version(), List.copyOf(shared), snapshot.roles());
  }

  /** Returns this version as one transaction block sees it. */
  public CatalogVersion createProvisional(List<Relation> visibleRelations) {
    return createProvisional(visibleRelations, getRoles());
  }

  public CatalogVersion createProvisional(
      List<Relation> visibleRelations, List<SqlRole> visibleRoles) {
    return new CatalogVersion(version, visibleRelations, visibleRoles, getCommitted());
  }

  /** Returns this version without the changes of a transaction block. */
  public CatalogVersion getCommitted() {
    return committed == null ? this : committed;
  }

  /** Returns whether a plan for this catalog is valid for {@code other}. */
  public boolean isEquivalentTo(CatalogVersion other) {
    return this == other
        || (version == other.version && committed == null && other.committed == null);
  }

  public long getVersion() {
    return version;
  }

  public List<Relation> getRelations() {
    return relations;
  }

  public List<SqlRole> getRoles() {
    return List.copyOf(rolesByName.values());
  }

  public @Nullable SqlRole findRole(String name) {
    return rolesByName.get(name);
  }

  public @Nullable Relation findRelation(String name) {
    return relationsByName.get(name);
  }

  public @Nullable Relation findRelation(long relationId) {
    return relationsById.get(relationId);
  }

  /**
   * Returns {@code dropped}, followed by the dependents that are unfinished replacements of views
   * that do not remain. Nothing can finish those, so they must not prevent the drop.
   */
  public List<Relation> listWithOrphanedReplacements(List<Relation> dropped) {
    Map<Long, Relation> droppedById = new LinkedHashMap<>();
    dropped.forEach(relation -> droppedById.put(relation.id(), relation));
    for (Relation relation : relations) {
      if (relation.isReplacement()
          && relation.listDependencyIds().stream().anyMatch(droppedById::containsKey)) {
        Relation replaced = findRelation(relation.name().replace(Relation.REPLACEMENT_SUFFIX, ""));
        if (replaced == null || droppedById.containsKey(replaced.id())) {
          droppedById.putIfAbsent(relation.id(), relation);
        }
      }
    }
    return List.copyOf(droppedById.values());
  }

  public boolean hasViewOrSuccessor(Relation.View view) {
    return findViewOrSuccessor(view) != null;
  }

  public Relation.@Nullable View findViewOrSuccessor(Relation.View view) {
    for (Relation relation : relations) {
      if (relation instanceof Relation.View other
          && other.getFirstViewId() == view.getFirstViewId()) {
        return other;
      }
    }
    return null;
  }

  /** Returns the relations on which {@code view} depends. */
  public List<Relation> listDependencies(Relation view) {
    return view.listDependencyIds().stream().map(this::getRelation).toList();
  }

  /** Returns the relations on which {@code view} depends, directly or through other views. */
  public List<Relation> listUpstream(Relation view) {
    Set<Long> ids = new HashSet<>(view.listDependencyIds());
    List<Relation> upstream = new ArrayList<>();
    // Each view is listed after its inputs.
    for (Relation relation : relations.reversed()) {
      if (ids.contains(relation.id())) {
        upstream.add(relation);
        ids.addAll(relation.listDependencyIds());
      }
    }
    return upstream;
  }

  public Relation getRelation(long relationId) {
    Relation relation = relationsById.get(relationId);
    if (relation == null) {
      throw new TermflowException(
          SqlState.UNDEFINED_TABLE, "relation with id " + relationId + " does not exist");
    }
    return relation;
  }

  /** Resolves a function argument: the exact name of a view, or its name as written in SQL. */
  public Relation.View getView(String name) {
    Relation relation = relationsByName.get(name);
    if (relation == null) {
      String identifier = name.replaceFirst("^public\\.", "");
      boolean isQuoted = identifier.matches("\".+\"");
      relation =
          relationsByName.get(
              isQuoted
                  ? identifier.substring(1, identifier.length() - 1).replace("\"\"", "\"")
                  : identifier.toLowerCase(Locale.ROOT));
    }
    if (relation instanceof Relation.View view) {
      return view;
    }
    throw relation == null
        ? new TermflowException(
            SqlState.UNDEFINED_TABLE, "materialized view \"" + name + "\" does not exist")
        : new TermflowException(
            SqlState.WRONG_OBJECT_TYPE, "\"" + name + "\" is not a materialized view");
  }
}
