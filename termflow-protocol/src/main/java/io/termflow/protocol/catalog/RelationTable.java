package io.termflow.protocol.catalog;

import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The relations of a catalog in the order of their ids, with indexes by name and by dependency. */
final class RelationTable {
  private final Map<Long, Relation> relations = new TreeMap<>();
  private final Map<Long, Relation.Table> tables = new TreeMap<>();

  /** Two relations can share a name in the middle of a replacement or an exchange of names. */
  private final Map<String, List<Long>> idsByName = new HashMap<>();

  /** Built at its first use, because the catalog of a transaction rarely needs it. */
  private @Nullable Map<Long, NavigableSet<Long>> dependentIds;

  private final List<RelationCatalog.Listener> listeners = new ArrayList<>();

  void addListener(RelationCatalog.Listener listener) {
    listeners.add(listener);
  }

  void removeListener(RelationCatalog.Listener listener) {
    listeners.remove(listener);
  }

  Collection<Relation> getRelations() {
    return Collections.unmodifiableCollection(relations.values());
  }

  Set<Long> getIds() {
    return Collections.unmodifiableSet(relations.keySet());
  }

  List<Relation.Table> listTables() {
    return List.copyOf(tables.values());
  }

  @Nullable Relation findById(long relationId) {
    return relations.get(relationId);
  }

  @Nullable Relation findByName(String name) {
    List<Long> ids = idsByName.get(name);
    return ids == null ? null : relations.get(Collections.min(ids));
  }

  /**
   * Returns the relations that depend directly on {@code relationId}, in the order of their ids.
   */
  List<Relation> listDependents(long relationId) {
    if (dependentIds == null) {
      Map<Long, NavigableSet<Long>> index = new HashMap<>();
      relations.values().forEach(relation -> addDependent(index, relation));
      dependentIds = index;
    }
    return dependentIds.getOrDefault(relationId, Collections.emptyNavigableSet()).stream()
        .map(relations::get)
        .toList();
  }

  void putRelation(Relation relation) {
    Relation previous = removeFromIndexes(relation.id());
    relations.put(relation.id(), relation);
    if (relation instanceof Relation.Table table) {
      tables.put(table.id(), table);
    }
    idsByName.merge(
        relation.name(),
        List.of(relation.id()),
        (ids, addedIds) -> Stream.concat(ids.stream(), addedIds.stream()).toList());
    if (dependentIds != null) {
      addDependent(dependentIds, relation);
    }
    listeners.forEach(listener -> listener.handleRelationChange(relation.id(), previous));
  }

  /** Returns the removed relation, or null if there was none. */
  @Nullable Relation removeRelation(long relationId) {
    Relation previous = removeFromIndexes(relationId);
    if (previous != null) {
      listeners.forEach(listener -> listener.handleRelationChange(relationId, previous));
    }
    return previous;
  }

  private static void addDependent(Map<Long, NavigableSet<Long>> index, Relation relation) {
    for (long inputId : relation.listDependencyIds()) {
      index.computeIfAbsent(inputId, _ -> new TreeSet<>()).add(relation.id());
    }
  }

  private @Nullable Relation removeFromIndexes(long relationId) {
    Relation relation = relations.remove(relationId);
    if (relation == null) {
      return null;
    }
    tables.remove(relationId);
    idsByName.computeIfPresent(
        relation.name(),
        (_, ids) -> ids.size() == 1 ? null : ids.stream().filter(id -> id != relationId).toList());
    if (dependentIds != null) {
      for (long inputId : relation.listDependencyIds()) {
        dependentIds.computeIfPresent(
            inputId, (_, ids) -> ids.remove(relationId) && ids.isEmpty() ? null : ids);
      }
    }
    return relation;
  }
}
