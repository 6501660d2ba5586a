package io.termflow.coordinator;

import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage.CatalogCursor;
import io.termflow.protocol.message.CatalogMessage.CatalogUpdate;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Records which parts of the catalog have changed under this leader, so that a frontend downloads
 * only those. It is not replicated: a cursor of another leader gets the whole catalog.
 */
final class CatalogJournal implements RelationCatalog.Listener {
  /** Bounds the entries of dropped relations. An older cursor gets the whole catalog. */
  static final int MAX_RELATION_COUNT = 10_000;

  private final RelationCatalog catalog;
  private final RandomGenerator random;

  /** Differs from that of every other leader, also after a restore; 0 before the first update. */
  private long journalId;

  /** By relation id, the sequence number of its last change, in ascending order of that. */
  private final LinkedHashMap<Long, Long> relationSequences = new LinkedHashMap<>();

  private long sequence;
  private long truncatedSequence;
  private AccessCatalog access;
  private long accessSequence;
  private List<ChangeLog> changeLogs;
  private long changeLogSequence;

  CatalogJournal(RelationCatalog catalog, RandomGenerator random) {
    this.catalog = catalog;
    this.random = random;
    access = catalog.getAccess();
    changeLogs = catalog.listChangeLogs();
  }

  @Override
  public void handleRelationChange(long relationId, @Nullable Relation previous) {
    relationSequences.putLast(relationId, ++sequence);
    if (relationSequences.size() > MAX_RELATION_COUNT) {
      truncatedSequence = relationSequences.pollFirstEntry().getValue();
    }
  }

  /** Returns what has changed since {@code cursor}; everything if that is null or unknown. */
  CatalogUpdate createUpdate(@Nullable CatalogCursor cursor) {
    if (journalId == 0) {
      journalId = random.nextLong() | 1;
    }
    recordOtherChanges();
    CatalogCursor current = new CatalogCursor(journalId, sequence);
    if (cursor == null
        || cursor.journalId() != journalId
        || cursor.sequence() < truncatedSequence) {
      return CatalogUpdate.createComplete(
          current, catalog.getVersion(), catalog.listRelations(), access.listEntries(), changeLogs);
    }
    Set<Long> changedIds = new TreeSet<>();
    for (Map.Entry<Long, Long> change : relationSequences.reversed().entrySet()) {
      if (change.getValue() <= cursor.sequence()) {
        break;
      }
      changedIds.add(change.getKey());
    }
    List<Relation> relations = new ArrayList<>();
    List<Long> droppedIds = new ArrayList<>();
    for (long relationId : changedIds) {
      if (catalog.findRelationById(relationId) instanceof Relation relation) {
        relations.add(relation);
      } else {
        droppedIds.add(relationId);
      }
    }
    return new CatalogUpdate(
        current,
        catalog.getVersion(),
        /* isComplete= */ false,
        relations,
        droppedIds,
        accessSequence > cursor.sequence() ? access.listEntries() : null,
        changeLogSequence > cursor.sequence() ? changeLogs : null);
  }

  private void recordOtherChanges() {
    if (!catalog.getAccess().equals(access)) {
      access = catalog.getAccess();
      accessSequence = ++sequence;
    }
    List<ChangeLog> currentLogs = catalog.listChangeLogs();
    if (!currentLogs.equals(changeLogs)) {
      changeLogs = currentLogs;
      changeLogSequence = ++sequence;
    }
  }
}
