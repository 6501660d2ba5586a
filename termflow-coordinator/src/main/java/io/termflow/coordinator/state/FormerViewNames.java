package io.termflow.coordinator.state;

import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The names under which a subscriber can know a view that no longer has them. A subscriber resumes
 * with only a name and an epoch number, so another view that takes such a name moves to a range of
 * numbers that no view has used.
 */
final class FormerViewNames {
  private static final int MAX_NAME_COUNT = 10_000;

  record FormerName(String name, long firstViewId) {}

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
        catalog.setEpochOffset(view.id(), ++rangeCount * Predecessor.EPOCHS_PER_RANGE);
        firstViewIds.putLast(view.name(), view.getFirstViewId());
      }
    }
    while (firstViewIds.size() > MAX_NAME_COUNT) {
      firstViewIds.pollFirstEntry();
    }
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
