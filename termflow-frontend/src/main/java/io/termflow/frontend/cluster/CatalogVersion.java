package io.termflow.frontend.cluster;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.privilege.Authority;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables, views, roles and schemas at one version of the catalog. It is immutable. */
public final class CatalogVersion {
  private final long version;

  /** Null unless this is a transaction block's variant of that catalog. */
  private final @Nullable CatalogVersion committed;

  private final RelationIndex relations;
  private final List<ChangeLog> changeLogs;

  private final AccessCatalog access;
  private final Map<String, Authority> authorities = new ConcurrentHashMap<>();
  private final Set<Long> authorizedViewIds = ConcurrentHashMap.newKeySet();

  public CatalogVersion(
      long version, List<Relation> relations, AccessCatalog access, List<ChangeLog> changeLogs) {
    this(version, new RelationIndex.Listed(relations), access, changeLogs, null);
  }

  CatalogVersion(
      long version,
      RelationIndex relations,
      AccessCatalog access,
      List<ChangeLog> changeLogs,
      @Nullable CatalogVersion committed) {
    this.changeLogs = changeLogs;
    this.committed = committed;
    this.access = access;
    this.version = version;
    this.relations = relations;
  }

  /** Returns this version as one transaction block sees it. */
  public CatalogVersion createProvisional(List<Relation> visibleRelations) {
    return createProvisional(visibleRelations, access, changeLogs);
  }

  public CatalogVersion createProvisional(
      List<Relation> visibleRelations, AccessCatalog visibleAccess, List<ChangeLog> visibleLogs) {
    return new CatalogVersion(
        version,
        new RelationIndex.Listed(visibleRelations),
        visibleAccess,
        visibleLogs,
        getCommitted());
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
    return relations.getRelations();
  }

  /** Returns the predecessor that gives a new view its epoch numbers. */
  public Predecessor createInitialPredecessor() {
    return Predecessor.createInitial(relations.listEpochRanges(), ThreadLocalRandom.current());
  }

  public AccessCatalog getAccess() {
    return access;
  }

  public List<ChangeLog> getChangeLogs() {
    return changeLogs;
  }

  public @Nullable ChangeLog findSink(String name) {
    return changeLogs.stream()
        .filter(log -> log.sink() != null && log.sink().name().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the log of the option retain_changes of {@code view}, or null. */
  public @Nullable ChangeLog findRetainedChanges(Relation.View view) {
    return changeLogs.stream()
        .filter(log -> log.sink() == null && log.firstViewId() == view.getFirstViewId())
        .findFirst()
        .orElse(null);
  }

  /** Returns the view whose changes {@code log} stores. */
  public Relation.View getViewOf(ChangeLog log) {
    for (Relation relation : getRelations()) {
      if (relation instanceof Relation.View view && view.getFirstViewId() == log.firstViewId()) {
        return view;
      }
    }
    throw new IllegalArgumentException("change log " + log.id() + " has no view");
  }

  /** A role that does not exist has the privileges of PUBLIC. */
  public Authority getAuthority(String roleName) {
    Authority authority = authorities.get(roleName);
    return authority != null
        ? authority
        : authorities.computeIfAbsent(
            roleName,
            _ ->
                new Authority(
                    access,
                    Objects.requireNonNullElseGet(
                        access.findRole(roleName), () -> SqlRole.create(0, roleName))));
  }

  public Authority getOwnerAuthority(Acl acl) {
    return getAuthority(access.getOwner(acl));
  }

  /** Returns the mutable set of the views whose owners are known to have SELECT on their inputs. */
  public Set<Long> getAuthorizedViewIds() {
    return authorizedViewIds;
  }

  public @Nullable Relation findRelation(String schema, String localName) {
    Relation relation = relations.findByName(Schema.qualifyName(schema, localName));
    return relation != null && relation.getSchemaName().equals(schema) ? relation : null;
  }

  public @Nullable Relation findRelation(String name) {
    return relations.findByName(name);
  }

  public @Nullable Relation findRelation(long relationId) {
    return relations.findById(relationId);
  }

  /**
   * Returns {@code dropped}, followed by the dependents that are unfinished replacements of views
   * that do not remain. Nothing can finish those, so they must not prevent the drop.
   */
  public List<Relation> listWithOrphanedReplacements(List<Relation> dropped) {
    Map<Long, Relation> droppedById = new LinkedHashMap<>();
    dropped.forEach(relation -> droppedById.put(relation.id(), relation));
    for (Relation relation : getRelations()) {
      if (relation.isReplacement()
          && relation.listDependencyIds().stream().anyMatch(droppedById::containsKey)) {
        Relation replaced = relation.findReplaced(getRelations());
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
    for (Relation relation : getRelations()) {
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
    for (Relation relation : getRelations().reversed()) {
      if (ids.contains(relation.id())) {
        upstream.add(relation);
        ids.addAll(relation.listDependencyIds());
      }
    }
    return upstream;
  }

  public Relation getRelation(long relationId) {
    Relation relation = relations.findById(relationId);
    if (relation == null) {
      throw new TermflowException(
          SqlState.UNDEFINED_TABLE, "relation with id " + relationId + " does not exist");
    }
    return relation;
  }

  /**
   * Resolves a function argument: the exact name of a view, or its name as written in SQL. {@code
   * searchPath} has the schemas of an unqualified name.
   */
  public Relation.View getView(String name, List<String> searchPath) {
    QualifiedName parsed = QualifiedName.parseName(name);
    Relation relation =
        Stream.of(
                searchPath.stream().map(schema -> findRelation(schema, name)),
                Stream.ofNullable(
                    parsed.getQualifier() == null ? null : relations.findByName(name)),
                (parsed.getQualifier() == null
                        ? searchPath.stream()
                        : Stream.of(parsed.getQualifier()))
                    .map(schema -> findRelation(schema, parsed.getName())))
            .flatMap(Function.identity())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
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
