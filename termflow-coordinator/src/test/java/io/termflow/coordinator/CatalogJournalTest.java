package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage.CatalogCursor;
import io.termflow.protocol.message.CatalogMessage.CatalogUpdate;
import io.termflow.protocol.message.CatalogMessage.DropRelations;
import io.termflow.protocol.message.CatalogMessage.RetainChanges;
import io.termflow.protocol.message.CatalogMessage.SetRetention;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class CatalogJournalTest {
  private final RelationCatalog catalog = new RelationCatalog();
  private final CatalogJournal journal = new CatalogJournal(catalog, new SplittableRandom(1));
  private final long tableId;

  CatalogJournalTest() {
    catalog.addListener(journal);
    tableId = catalog.createRelation(TestRelations.createTable("events").relation());
  }

  private long createView(String name, long inputId) {
    return catalog.createRelation(TestRelations.createView(name, inputId, 0).relation());
  }

  @Test
  void updateHasOnlyTheChangesAfterItsCursor() {
    createView("unchanged", tableId);
    long droppedId = createView("dropped", tableId);
    long dependentId = createView("dependent", droppedId);
    CatalogCursor cursor = journal.createUpdate(null).cursor();

    long createdId = createView("created", tableId);
    catalog.applyChange(new SetRetention(tableId, 1000));
    catalog.applyChange(new DropRelations(List.of(droppedId), true));
    CatalogUpdate update = journal.createUpdate(cursor);

    assertFalse(update.isComplete());
    assertEquals(catalog.getVersion(), update.version());
    assertEquals(
        List.of(catalog.getRelation(tableId), catalog.getRelation(createdId)), update.relations());
    assertEquals(List.of(droppedId, dependentId), update.droppedIds());
    assertNull(update.accessEntries());
    assertNull(update.changeLogs());
    assertEquals(List.<Relation>of(), journal.createUpdate(update.cursor()).relations());
  }

  @Test
  void everyOlderCursorReceivesTheChangedLogs() {
    long viewId = createView("totals", tableId);
    CatalogCursor cursor = journal.createUpdate(null).cursor();
    catalog.applyChange(new RetainChanges(viewId, 60_000));

    CatalogUpdate first = journal.createUpdate(cursor);
    assertEquals(1, first.changeLogs().size());
    assertEquals(first, journal.createUpdate(cursor));
    assertNull(journal.createUpdate(first.cursor()).changeLogs());
  }

  @Test
  void cursorOfAnotherLeaderReceivesTheWholeCatalog() {
    CatalogCursor cursor = journal.createUpdate(null).cursor();
    CatalogUpdate update =
        new CatalogJournal(catalog, new SplittableRandom(2)).createUpdate(cursor);
    assertTrue(update.isComplete());
    assertEquals(catalog.listRelations(), update.relations());
    assertEquals(catalog.getAccess().listEntries(), update.accessEntries());
  }

  @Test
  void truncatedCursorReceivesTheWholeCatalog() {
    CatalogCursor truncated = journal.createUpdate(null).cursor();
    createView("first", tableId);
    CatalogCursor retained = journal.createUpdate(null).cursor();
    for (int index = 0; index < CatalogJournal.MAX_RELATION_COUNT; index++) {
      createView("view_" + index, tableId);
    }
    assertEquals(catalog.listRelations(), journal.createUpdate(truncated).relations());
    assertEquals(
        CatalogJournal.MAX_RELATION_COUNT, journal.createUpdate(retained).relations().size());
  }
}
