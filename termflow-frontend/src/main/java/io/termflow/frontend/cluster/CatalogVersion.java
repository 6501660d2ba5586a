package io.termflow.frontend.cluster;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.privilege.Authority;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.FunctionSignature;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tables, views, roles and schemas at one version of the catalog. It is immutable. */
public final class CatalogVersion {
  private final long version;

  /** Null unless this is a transaction block's variant of that catalog. */
  private final @Nullable CatalogVersion committed;

  private final RelationIndex relations;
  private final List<ChangeLog> changeLogs;

  private final Map<List<String>, List<Relation.PlainView>> functionsBySchemaAndName =
      new HashMap<>();
  private final AccessCatalog access;
  private final Map<String, Authority> authorities = new ConcurrentHashMap<>();
  private final Set<Long> authorizedViewIds = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Map<Long, List<Relation.Table>> tablesByOriginId;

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
    for (Relation relation : relations.listFunctions()) {
      if (relation.signature() instanceof FunctionSignature signature
          && signature.findFunctionName(relation.getLocalName()) instanceof String name) {
        functionsBySchemaAndName
            .computeIfAbsent(List.of(relation.getSchemaName(), name), _ -> new ArrayList<>())
            .add((Relation.PlainView) relation);
      }
    }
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

  /** Returns {@link #getRelations} without the SQL functions. */
  public List<Relation> listTablesAndViews() {
    return getRelations().stream().filter(relation -> !relation.isFunction()).toList();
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
    return relation != null && !relation.isFunction() && relation.getSchemaName().equals(schema)
        ? relation
        : null;
  }

  private @Nullable Relation findRelation(List<String> schemas, String localName) {
    for (String schema : schemas) {
      if (findRelation(schema, localName) instanceof Relation relation) {
        return relation;
      }
    }
    return null;
  }

  /** Returns the overloads of the SQL function {@code name}. */
  public List<Relation.PlainView> listFunctions(String schema, String name) {
    return functionsBySchemaAndName.getOrDefault(List.of(schema, name), List.of());
  }

  /** Returns the tables that TRUNCATE has created, and that have this origin. */
  public List<Relation.Table> listTablesWithOrigin(long originId) {
    Map<Long, List<Relation.Table>> tables = tablesByOriginId;
    if (tables == null) {
      tables =
          getRelations().stream()
              .filter(relation -> relation instanceof Relation.Table table && table.originId() != 0)
              .map(Relation.Table.class::cast)
              .collect(Collectors.groupingBy(Relation.Table::originId));
      tablesByOriginId = tables;
    }
    return tables.getOrDefault(originId, List.of());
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
    String qualifier = parsed.getQualifier();
    Relation relation = findRelation(searchPath, name);
    if (relation == null && qualifier != null) {
      relation = relations.findByName(name);
    }
    if (relation == null) {
      relation =
          findRelation(qualifier == null ? searchPath : List.of(qualifier), parsed.getName());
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
