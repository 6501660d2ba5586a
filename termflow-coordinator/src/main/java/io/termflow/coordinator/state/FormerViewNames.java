package io.termflow.coordinator.state;

import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The names under which a subscriber can know a view that no longer has them. A subscriber resumes
 * with only a name and an epoch number, so another view that takes such a name moves to a range of
 * numbers that no view has used. So does a view whose column is renamed, and one whose local name
 * another search path resolves to another view.
 */
final class FormerViewNames {
  private static final int MAX_NAME_COUNT = 10_000;

  record FormerName(String name, long firstViewId) {
    static FormerName fromView(Relation.View view) {
      return new FormerName(view.name(), view.getFirstViewId());
    }
  }

  /** What a subscriber resumes with. */
  private record LocalRange(String localName, long range) {
    static LocalRange fromView(Relation.View view) {
      return new LocalRange(
          view.getLocalName(), view.getEpochOffset() / Predecessor.EPOCHS_PER_RANGE);
    }
  }

  record Image(List<FormerName> names, long rangeCount) {}

  /** The {@link Relation.View#getFirstViewId} of the last view with each name, oldest first. */
  private final LinkedHashMap<String, Long> firstViewIds = new LinkedHashMap<>();

  private long rangeCount;

  /**
   * Follows a change of {@code catalog}.
   *
   * @param oldViews the materialized views before the change, by id
   * @param subscribedIds those of them that have had a subscriber
   */
  void handleChange(
      Map<Long, Relation.View> oldViews, Set<Long> subscribedIds, RelationCatalog catalog) {
    Map<Long, Relation.View> newViews = catalog.getViewsById();
    for (Relation.View oldView : oldViews.values()) {
      Relation.View view = newViews.get(oldView.id());
      // The first subscription of a renamed view can have been bound to its old name.
      if (view == null
          ? subscribedIds.contains(oldView.id())
          : !oldView.isReplacement() && !view.name().equals(oldView.name())) {
        firstViewIds.putLast(oldView.name(), oldView.getFirstViewId());
      }
    }
    for (Relation.View view : newViews.values()) {
      Relation.View oldView = oldViews.get(view.id());
      // A frontend chooses the range of a new view.
      rangeCount = Math.max(rangeCount, view.getEpochOffset() / Predecessor.EPOCHS_PER_RANGE);
      Long formerId = firstViewIds.get(view.name());
      if (formerId != null
          && formerId != view.getFirstViewId()
          && (oldView == null || !oldView.name().equals(view.name()))) {
        moveToUnusedRange(view, catalog);
        firstViewIds.putLast(view.name(), view.getFirstViewId());
      }
    }
    while (firstViewIds.size() > MAX_NAME_COUNT) {
      firstViewIds.pollFirstEntry();
    }
  }

  /**
   * Follows {@link #handleChange}, from feature version 2 on.
   *
   * @param hasAccessChanged whether a search path can have changed, or the use of a schema
   */
  void separateAmbiguousViews(
      Map<Long, Relation.View> oldViews, boolean hasAccessChanged, RelationCatalog catalog) {
    Collection<Relation.View> newViews = catalog.getViewsById().values();
    Set<FormerName> oldNames = listNames(oldViews.values());
    Set<FormerName> newNames = listNames(newViews);
    // The views of an earlier feature version can share a local name and a range.
    Map<LocalRange, List<Relation.View>> oldGroups =
        oldViews.values().stream().collect(Collectors.groupingBy(LocalRange::fromView));
    Map<LocalRange, Long> newCounts =
        newViews.stream()
            .collect(Collectors.groupingBy(LocalRange::fromView, Collectors.counting()));
    for (Relation.View view : newViews) {
      LocalRange range = LocalRange.fromView(view);
      List<Relation.View> oldGroup = oldGroups.getOrDefault(range, List.of());
      boolean isAmbiguous =
          oldNames.contains(FormerName.fromView(view))
              ? oldGroup.size() > 1
                  && (hasAccessChanged || !newNames.containsAll(listNames(oldGroup)))
              : newCounts.getOrDefault(range, 0L) > 1 || hasOtherViewHadLocalName(view);
      if (!view.isReplacement()
          && (isAmbiguous
              || (oldViews.get(view.id()) instanceof Relation.View oldView
                  && !listColumnNames(oldView).equals(listColumnNames(view))))) {
        moveToUnusedRange(view, catalog);
      }
    }
  }

  private boolean hasOtherViewHadLocalName(Relation.View view) {
    String localName = view.getLocalName();
    String suffix = "." + localName;
    return firstViewIds.entrySet().stream()
        .anyMatch(
            former ->
                former.getValue() != view.getFirstViewId()
                    && (former.getKey().equals(localName) || former.getKey().endsWith(suffix)));
  }

  private static Set<FormerName> listNames(Collection<Relation.View> views) {
    return views.stream().map(FormerName::fromView).collect(Collectors.toSet());
  }

  private static List<String> listColumnNames(Relation.View view) {
    return view.columns().stream().map(Relation.ColumnDefinition::name).toList();
  }

  private void moveToUnusedRange(Relation.View view, RelationCatalog catalog) {
    catalog.setEpochOffset(view.id(), ++rangeCount * Predecessor.EPOCHS_PER_RANGE);
  }

  Image createImage() {
    return new Image(
        firstViewIds.entrySet().stream()
            .map(entry -> new FormerName(entry.getKey(), entry.getValue()))
            .toList(),
        rangeCount);
  }

  void loadImage(Image image) {
    image.names().forEach(former -> firstViewIds.put(former.name(), former.firstViewId()));
    rangeCount = image.rangeCount();
  }
}
