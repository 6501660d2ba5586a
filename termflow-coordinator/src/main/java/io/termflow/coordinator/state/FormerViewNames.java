package io.termflow.coordinator.state;

import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import java.util.LinkedHashMap;
import java.util.List;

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

  /** Whether {@link #rangeCount} covers the range of every view. Not in a snapshot. */
  private boolean isRangeCountCurrent;

  /** Follows a change of an earlier release, which tracks no names. */
  void handleUntrackedChange() {
    isRangeCountCurrent = false;
  }

  /** Follows a change of {@code catalog}. */
  void handleChange(ChangedViews changes, RelationCatalog catalog) {
    for (Relation.View oldView : changes.getOldViews()) {
      Relation view = catalog.findRelationById(oldView.id());
      // The first subscription of a renamed view can have been bound to its old name.
      if (view == null
          ? changes.wasSubscribed(oldView.id())
          : !oldView.isReplacement() && !view.name().equals(oldView.name())) {
        firstViewIds.putLast(oldView.name(), oldView.getFirstViewId());
      }
    }
    for (Relation.View view :
        isRangeCountCurrent ? changes.listNewViews() : catalog.getViewsById().values()) {
      // A frontend chooses the range of a new view.
      rangeCount = Math.max(rangeCount, view.getEpochRange());
      Long formerId = firstViewIds.get(view.name());
      if (formerId != null && formerId != view.getFirstViewId() && changes.hasNewName(view)) {
        catalog.setEpochOffset(view.id(), ++rangeCount * Predecessor.EPOCHS_PER_RANGE);
        firstViewIds.putLast(view.name(), view.getFirstViewId());
      }
    }
    isRangeCountCurrent = true;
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
