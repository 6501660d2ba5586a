package io.termflow.frontend.cluster;

import io.termflow.protocol.model.Relation;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/** The immutable relations of a {@link CatalogVersion}. */
sealed interface RelationIndex {
  List<Relation> getRelations();

  @Nullable Relation findByName(String name);

  @Nullable Relation findById(long relationId);

  /** Returns the SQL functions among the relations. */
  Collection<Relation> listFunctions();

  /** Returns the distinct values of {@link Relation.View#getEpochRange}. */
  Set<Long> listEpochRanges();

  /** Keeps the order of a list, as a transaction block needs for its provisional relations. */
  final class Listed implements RelationIndex {
    private final List<Relation> relations;
    private final Map<String, Relation> relationsByName = new HashMap<>();
    private final Map<Long, Relation> relationsById = new HashMap<>();

    Listed(List<Relation> relations) {
      this.relations = relations;
      for (Relation relation : relations) {
        relationsByName.put(relation.name(), relation);
        relationsById.put(relation.id(), relation);
      }
    }

    @Override
    public List<Relation> getRelations() {
      return relations;
    }

    @Override
    public @Nullable Relation findByName(String name) {
      return relationsByName.get(name);
    }

    @Override
    public @Nullable Relation findById(long relationId) {
      return relationsById.get(relationId);
    }

    @Override
    public Collection<Relation> listFunctions() {
      return relations.stream().filter(Relation::isFunction).toList();
    }

    @Override
    public Set<Long> listEpochRanges() {
      return relations.stream()
          .filter(Relation.View.class::isInstance)
          .map(view -> ((Relation.View) view).getEpochRange())
          .collect(Collectors.toSet());
    }
  }

  /**
   * The committed relations in the order of their ids. Successive versions share the nodes of their
   * maps, so a change takes logarithmic time and memory.
   */
  final class Persistent implements RelationIndex {
    static final Persistent EMPTY =
        new Persistent(
            TreePMap.empty(), HashTreePMap.empty(), TreePMap.empty(), HashTreePMap.empty());

    private final PMap<Long, Relation> relationsById;
    private final PMap<String, Relation> relationsByName;
    private final PMap<Long, Relation> functionsById;
    private final PMap<Long, Integer> viewCountsByRange;

    /** Built at its first use. */
    private volatile @Nullable List<Relation> relations;

    private Persistent(
        PMap<Long, Relation> relationsById,
        PMap<String, Relation> relationsByName,
        PMap<Long, Relation> functionsById,
        PMap<Long, Integer> viewCountsByRange) {
      this.relationsById = relationsById;
      this.relationsByName = relationsByName;
      this.functionsById = functionsById;
      this.viewCountsByRange = viewCountsByRange;
    }

    /** Removes all old definitions first, because a relation can take the name of another. */
    Persistent applyChanges(Collection<Relation> changed, Collection<Long> droppedIds) {
      Persistent index = this;
      for (long relationId : droppedIds) {
        index = index.removeRelation(relationId);
      }
      for (Relation relation : changed) {
        index = index.removeRelation(relation.id());
      }
      for (Relation relation : changed) {
        index =
            new Persistent(
                index.relationsById.plus(relation.id(), relation),
                index.relationsByName.plus(relation.name(), relation),
                relation.isFunction()
                    ? index.functionsById.plus(relation.id(), relation)
                    : index.functionsById,
                index.changeViewCount(relation, 1));
      }
      return index;
    }

    private Persistent removeRelation(long relationId) {
      Relation relation = findById(relationId);
      return relation == null
          ? this
          : new Persistent(
              relationsById.minus(relationId),
              relationsByName.minus(relation.name()),
              functionsById.minus(relationId),
              changeViewCount(relation, -1));
    }

    private PMap<Long, Integer> changeViewCount(Relation relation, int difference) {
      if (!(relation instanceof Relation.View view)) {
        return viewCountsByRange;
      }
      long range = view.getEpochRange();
      int viewCount = Objects.requireNonNullElse(viewCountsByRange.get(range), 0) + difference;
      return viewCount == 0
          ? viewCountsByRange.minus(range)
          : viewCountsByRange.plus(range, viewCount);
    }

    @Override
    public List<Relation> getRelations() {
      List<Relation> list = relations;
      if (list == null) {
        list = List.copyOf(relationsById.values());
        relations = list;
      }
      return list;
    }

    @Override
    public @Nullable Relation findByName(String name) {
      return relationsByName.get(name);
    }

    @Override
    public @Nullable Relation findById(long relationId) {
      return relationsById.get(relationId);
    }

    @Override
    public Collection<Relation> listFunctions() {
      return functionsById.values();
    }

    @Override
    public Set<Long> listEpochRanges() {
      return viewCountsByRange.keySet();
    }
  }
}
