package io.termflow.frontend.session;

import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The epochs that a transaction block has pinned, with the definitions that produced them. */
public final class PinnedViews {
  /**
   * A pinned epoch.
   *
   * @param catalog has the inputs of {@code definition}
   * @param pinnedMillis monotonic time
   */
  public record Pin(
      Relation.View definition, CatalogVersion catalog, ViewEpoch epoch, long pinnedMillis) {
    public long getExpiryMillis() {
      return pinnedMillis + CommittedEpoch.PIN_MILLIS;
    }
  }

  /** By {@link Relation.View#getFirstViewId}. */
  private final Map<Long, Pin> pins = new HashMap<>();

  boolean isEmpty() {
    return pins.isEmpty();
  }

  @Nullable Pin findPin(Relation.View view) {
    return ProvisionalIds.isProvisional(view) ? null : pins.get(view.getFirstViewId());
  }

  void addPin(Pin pin) {
    pins.put(pin.definition().getFirstViewId(), pin);
  }

  public void removePin(Relation.View view) {
    pins.remove(view.getFirstViewId());
  }

  /** Returns {@code catalog} with the pinned definition of each view that was replaced since. */
  CatalogVersion applyTo(CatalogVersion catalog) {
    if (pins.values().stream()
        .allMatch(pin -> pin.catalog().getVersion() == catalog.getVersion())) {
      return catalog;
    }
    Map<Long, Pin> pinnedByCurrentId = new HashMap<>();
    // For each replaced view and each plain view on it, the catalog at the time of the pin.
    Map<Long, CatalogVersion> pinnedCatalogs = new HashMap<>();
    List<Relation> relations = new ArrayList<>();
    for (Relation relation : catalog.getRelations()) {
      Pin pin = relation instanceof Relation.View view ? findPin(view) : null;
      if (pin != null && pin.definition().id() != relation.id()) {
        Relation.View pinned = pin.definition();
        pinnedByCurrentId.put(relation.id(), pin);
        pinnedCatalogs.put(relation.id(), pin.catalog());
        relations.add(
            pinned
                .withSchema(relation.name(), pinned.columns(), pinned.indexes())
                .inheritAccess(relation));
      } else if (relation instanceof Relation.PlainView view) {
        List<Relation.ColumnDefinition> columns = view.columns();
        for (long inputId : view.inputIds()) {
          CatalogVersion earlier = pinnedCatalogs.get(inputId);
          if (earlier != null
              && earlier.findRelation(view.name()) instanceof Relation.PlainView original
              && original.query().equals(view.query())) {
            pinnedCatalogs.put(view.id(), earlier);
            columns = original.columns();
          }
        }
        relations.add(
            view.withSchema(view.name(), columns)
                .withInputBindings(
                    view.inputBindings().stream()
                        .map(
                            binding ->
                                bindToPinned(
                                    view, binding, pinnedByCurrentId.get(binding.relationId())))
                        .toList()));
      } else {
        relations.add(relation);
      }
    }
    return pinnedByCurrentId.isEmpty() ? catalog : catalog.createProvisional(relations);
  }

  /**
   * Columns can have been renamed since {@code pin}, so this uses the binding that {@code view} had
   * then, or the names in its query if it is newer.
   */
  private static InputBinding bindToPinned(
      Relation.PlainView view, InputBinding binding, @Nullable Pin pin) {
    if (pin == null) {
      return binding;
    }
    return pin.catalog().getRelations().stream()
        .filter(
            relation ->
                relation instanceof Relation.PlainView original
                    && original.query().equals(view.query()))
        .sorted(Comparator.comparing(original -> !original.name().equals(view.name())))
        .flatMap(original -> ((Relation.PlainView) original).inputBindings().stream())
        .filter(
            original ->
                original.relationId() == pin.definition().id()
                    && original.name().equals(binding.name()))
        .findFirst()
        .orElseGet(() -> bindByName(binding, pin.definition()));
  }

  private static InputBinding bindByName(InputBinding binding, Relation.View pinned) {
    List<String> names = binding.columnNames();
    return new InputBinding(
            binding.name(), pinned.id(), names, IntStream.range(0, names.size()).boxed().toList())
        .mapColumns(pinned.id(), index -> pinned.findPosition(names.get(index)));
  }
}
