package io.termflow.coordinator.state;

import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.model.Relation;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Collects the materialized views that one change of the catalog creates, alters or removes. */
final class ChangedViews implements RelationCatalog.Listener {
  private final RelationCatalog catalog;
  private final LongPredicate hasSubscriber;
  private final Set<Long> relationIds = new TreeSet<>();
  private final Map<Long, Relation.View> oldViews = new TreeMap<>();
  private final Set<Long> subscribedIds = new HashSet<>();

  ChangedViews(RelationCatalog catalog, LongPredicate hasSubscriber) {
    this.catalog = catalog;
    this.hasSubscriber = hasSubscriber;
  }

  @Override
  public void handleRelationChange(long relationId, @Nullable Relation previous) {
    if (relationIds.add(relationId) && previous instanceof Relation.View view) {
      oldViews.put(relationId, view);
      if (hasSubscriber.test(relationId)) {
        subscribedIds.add(relationId);
      }
    }
  }

  /** Returns the altered and removed views as they were before the change, ordered by id. */
  Collection<Relation.View> getOldViews() {
    return oldViews.values();
  }

  /** Returns the created and altered views, ordered by id. */
  Collection<Relation.View> listNewViews() {
    return relationIds.stream()
        .map(catalog::findRelationById)
        .filter(Relation.View.class::isInstance)
        .map(Relation.View.class::cast)
        .toList();
  }

  /** Returns whether the change has created {@code view}, or given it another name. */
  boolean hasNewName(Relation.View view) {
    Relation.View oldView = oldViews.get(view.id());
    return oldView == null ? relationIds.contains(view.id()) : !oldView.name().equals(view.name());
  }

  /** Returns whether the change has given a column of {@code view} another name. */
  boolean hasRenamedColumn(Relation.View view) {
    Relation.View oldView = oldViews.get(view.id());
    return oldView != null
        && !oldView.isReplacement()
        && !listColumnNames(oldView).equals(listColumnNames(view));
  }

  private static List<String> listColumnNames(Relation.View view) {
    return view.columns().stream().map(Relation.ColumnDefinition::name).toList();
  }

  /** Returns whether one of {@link #getOldViews} had had a subscriber before the change. */
  boolean wasSubscribed(long viewId) {
    return subscribedIds.contains(viewId);
  }
}
