package io.termflow.frontend.definition;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.service.Services;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.CatalogChanged;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction has created in the cluster ahead of its publication: relations under reserved
 * names, and the positions of added columns.
 */
final class HiddenRelations {
  /** The positions {@code [start, end)} of a table's reserved columns. */
  private record Reservation(int start, int end) {}

  private final Services services;

  /** By provisional id, in the order of creation. */
  private final SequencedMap<Long, Relation> relations = new LinkedHashMap<>();

  private final Map<Long, Reservation> reservationsByTableId = new HashMap<>();

  /** The cluster's ids of the views that have not failed on the input that precedes them. */
  private final Set<Long> checkedViewIds = new HashSet<>();

  HiddenRelations(Services services) {
    this.services = services;
  }

  boolean isEmpty() {
    return relations.isEmpty() && reservationsByTableId.isEmpty();
  }

  int getCount() {
    return relations.size();
  }

  /**
   * Returns the cluster's id for a provisional one, if it has one; otherwise {@code relationId}.
   */
  long getStoredId(long relationId) {
    Relation relation = relations.get(relationId);
    return relation == null ? relationId : relation.id();
  }

  boolean containsStoredId(long relationId) {
    return relations.values().stream().anyMatch(relation -> relation.id() == relationId);
  }

  boolean isChecked(Relation.View staged) {
    return checkedViewIds.contains(getStoredId(staged.id()));
  }

  void markChecked(Relation.View staged) {
    checkedViewIds.add(getStoredId(staged.id()));
  }

  /** Returns the final name for which a relation has the reserved name {@code hiddenName}. */
  static String getFinalName(String hiddenName) {
    return hiddenName.replace(Relation.REPLACEMENT_SUFFIX, "").replaceFirst(" \\(\\d+\\)$", "");
  }

  /**
   * Returns the relations of {@code committed} as they would be without this transaction. Fails
   * with 40001 if another session has dropped a hidden relation.
   */
  List<Relation> listOtherRelations(CatalogVersion committed) {
    Set<Long> hiddenIds = new HashSet<>();
    for (Relation relation : relations.values()) {
      if (committed.findRelation(relation.id()) == null) {
        throw StagedChange.createConflict("\"" + relation.name() + "\" was dropped");
      }
      hiddenIds.add(relation.id());
    }
    List<Relation> others = new ArrayList<>();
    for (Relation relation : committed.getRelations()) {
      Reservation reservation = reservationsByTableId.get(relation.id());
      if (hiddenIds.contains(relation.id())) {
        continue;
      }
      others.add(
          relation instanceof Relation.Table table
                  && reservation != null
                  && reservation.end() == table.columns().size()
              ? table.withSchema(table.name(), table.columns().subList(0, reservation.start()))
              : relation);
    }
    return others;
  }

  /**
   * Creates {@code staged}, whose inputs must exist, under a reserved name. That has a number if it
   * is in use, or if the coordinator would take the view for a replacement although {@code
   * replacedName} is null.
   */
  void createRelation(Relation staged, int parallelism, @Nullable String replacedName) {
    Relation stored = staged.mapIds(this::getStoredId);

    boolean needsNumber = staged instanceof Relation.View && replacedName == null;
    for (int number = needsNumber ? 1 : 0; ; number++) {
      String name =
          (replacedName != null ? replacedName : staged.name())
              + (number == 0 ? "" : " (" + number + ")")
              + Relation.REPLACEMENT_SUFFIX;
      Relation template = createTemplate(stored, name, replacedName != null);
      CatalogChanged created;
      try {
        created =
            services
                .cluster()
                .changeCatalog(new CatalogMessage.CreateRelation(template, parallelism));
      } catch (TermflowException failure) {
        if (failure.getSqlState() == SqlState.DUPLICATE_TABLE) {
          continue;
        }
        throw failure.getSqlState() == SqlState.UNDEFINED_TABLE
            ? StagedChange.createConflict(failure.getMessage())
            : failure;
      }
      Relation relation = template.mapIds(id -> id == staged.id() ? created.relationId() : id);
      relations.put(staged.id(), relation);
      services.catalogCache().getAtLeast(created.version(), new Cancellation());
      return;
    }
  }

  /** The input from Kafka starts with the publication. */
  private Relation createTemplate(Relation relation, String name, boolean isReplacement) {
    return switch (relation) {
      case Relation.Table table -> table.withKafka(null).withName(name);
      case Relation.PlainView view -> view.withName(name);
      case Relation.View view ->
          view.withSchema(name, view.columns(), List.of())
              .withPredecessor(
                  isReplacement
                      ? null
                      : services.catalogCache().getCached().createInitialPredecessor());
    };
  }

  /**
   * Appends placeholders for the added columns of {@code staged} to the cluster's table. Otherwise
   * another session could add a column of another type at a position that stored rows use. {@code
   * conflictCheck} throws if the staged changes conflict with a catalog.
   */
  void reserveColumns(Relation.Table staged, Consumer<CatalogVersion> conflictCheck) {
    long tableId = getStoredId(staged.id());
    while (true) {
      CatalogVersion catalog = services.catalogCache().getCurrent(new Cancellation());
      conflictCheck.accept(catalog);
      Relation.Table table = (Relation.Table) catalog.getRelation(tableId);
      int width = table.columns().size();
      List<Relation.ColumnDefinition> columns =
          Stream.concat(
                  table.columns().stream(),
                  staged.columns().stream()
                      .skip(width)
                      .map(Relation.ColumnDefinition::markReserved))
              .toList();
      long version;
      try {
        version =
            services
                .cluster()
                .changeCatalog(
                    new CatalogMessage.PublishDefinitions(
                        catalog.getVersion(),
                        List.of(),
                        List.of(),
                        List.of(table.withSchema(table.name(), columns)),
                        Map.of(),
                        CatalogMessage.ReplaceViews.NONE,
                        List.of()))
                .version();
      } catch (TermflowException failure) {
        if (failure.getSqlState() == SqlState.STALE_CATALOG) {
          continue;
        }
        throw failure;
      }
      Reservation earlier = reservationsByTableId.get(tableId);
      reservationsByTableId.put(
          tableId, new Reservation(earlier == null ? width : earlier.start(), columns.size()));
      services.catalogCache().getAtLeast(version, new Cancellation());
      return;
    }
  }

  /** Follows the publication, which has renamed or dropped every relation. */
  void forgetRelations() {
    relations.clear();
    checkedViewIds.clear();
  }

  /** Columns that were not published stay in their tables, like dropped ones. */
  void clearReservations() {
    reservationsByTableId.clear();
  }

  /**
   * Drops the relations that were created after the first {@code count}, latest first. One that a
   * publication of unknown outcome has renamed is kept. If the coordinator is unavailable, this
   * does not wait for it once for each relation.
   */
  void dropRelationsFrom(int count) {
    boolean isReachable = true;
    while (relations.size() > count) {
      Relation relation = relations.pollLastEntry().getValue();
      checkedViewIds.remove(relation.id());
      CatalogMessage.ChangeCatalog request =
          new CatalogMessage.ChangeCatalog(
              ThreadLocalRandom.current().nextLong(),
              new CatalogMessage.DropRelations(List.of(relation.id()), true),
              List.of(InputBinding.fromRelation(relation)));
      if (!isReachable) {
        services.cluster().notifyCoordinator(request);
        continue;
      }
      try {
        services.cluster().callCoordinator(request, new Cancellation());
      } catch (TermflowException failure) {
        isReachable = !failure.getSqlState().isRetryable();
      }
    }
  }
}
