package io.termflow.coordinator.state;

import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.model.Predecessor;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The names under which a subscriber can know a view that no longer has them. A subscriber resumes
 * with only a name and an epoch number, so another view that takes such a name moves to a range of
 * numbers that no view has used. So does a view that shares its local name with one of another
 * schema, because a search path resolves it to either, and a view whose column is renamed.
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
  void handleChange(
      ChangedViews changes, RelationCatalog catalog, boolean tracksSchemasAndColumns) {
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
      boolean takesFormerName =
          formerId != null && formerId != view.getFirstViewId() && changes.hasNewName(view);
      if (takesFormerName
          || (tracksSchemasAndColumns
              && !view.isReplacement()
              && (changes.hasRenamedColumn(view)
                  || (changes.hasNewName(view) && isLocalNameAmbiguous(view, catalog))))) {
        catalog.setEpochOffset(view.id(), ++rangeCount * Predecessor.EPOCHS_PER_RANGE);
        firstViewIds.putLast(view.name(), view.getFirstViewId());
      }
    }
    isRangeCountCurrent = true;
    while (firstViewIds.size() > MAX_NAME_COUNT) {
      firstViewIds.pollFirstEntry();
    }
  }

  /** Returns whether an epoch of a view with that local name in another schema can be in range. */
  private boolean isLocalNameAmbiguous(Relation.View view, RelationCatalog catalog) {
    String localName = view.getLocalName();
    for (Schema schema : catalog.getAccess().listSchemas()) {
      if (catalog.findRelation(Schema.qualifyName(schema.name(), localName))
              instanceof Relation.View other
          && other.id() != view.id()
          && other.getEpochRange() == view.getEpochRange()) {
        return true;
      }
    }
    // A view that has had this name before was checked then. The schema of a former name can be
    // dropped.
    String suffix = "." + localName;
    return !firstViewIds.containsKey(view.name())
        && firstViewIds.entrySet().stream()
            .anyMatch(
                former ->
                    (former.getKey().equals(localName) || former.getKey().endsWith(suffix))
                        && former.getValue() != view.getFirstViewId());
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
