package io.termflow.frontend.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.termflow.protocol.message.CatalogMessage.CatalogCursor;
import io.termflow.protocol.message.CatalogMessage.CatalogUpdate;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Relation;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CatalogReplicaTest {
  private final List<Relation> tables =
      List.of(createTable(1, "first"), createTable(2, "second"), createTable(3, "third"));
  private final CatalogReplica initial = CatalogReplica.EMPTY.applyUpdate(createSnapshot(tables));

  private static Relation createTable(long id, String name) {
    return new Relation.Table(id, name, List.of(), List.of(), 1, -1);
  }

  private static CatalogUpdate createSnapshot(List<Relation> relations) {
    return CatalogUpdate.createComplete(
        new CatalogCursor(1, 0), 1, relations, AccessCatalog.INITIAL.listEntries(), List.of());
  }

  private CatalogVersion applyDelta(List<Relation> relations, List<Long> droppedIds) {
    return initial
        .applyUpdate(
            new CatalogUpdate(new CatalogCursor(1, 1), 2, false, relations, droppedIds, null, null))
        .catalog();
  }

  @Test
  void relationsExchangeTheirNames() {
    CatalogVersion catalog =
        applyDelta(List.of(createTable(1, "second"), createTable(2, "first")), List.of());
    assertEquals(2, catalog.findRelation("first").id());
    assertEquals(1, catalog.findRelation("second").id());
    assertEquals(tables, initial.catalog().getRelations());
    assertEquals(1, initial.catalog().findRelation("first").id());
  }

  @Test
  void relationTakesTheNameOfADroppedOne() {
    CatalogVersion catalog = applyDelta(List.of(createTable(1, "third")), List.of(3L, 99L));
    assertEquals(List.of(createTable(1, "third"), tables.get(1)), catalog.getRelations());
    assertEquals(1, catalog.findRelation("third").id());
    assertNull(catalog.findRelation("first"));
    assertEquals(AccessCatalog.INITIAL.listEntries(), catalog.getAccess().listEntries());
  }

  @Test
  void completeUpdateRemovesTheRelationsThatItOmits() {
    CatalogVersion catalog = initial.applyUpdate(createSnapshot(tables.subList(0, 1))).catalog();
    assertEquals(tables.subList(0, 1), catalog.getRelations());
    assertNull(catalog.findRelation("second"));
  }
}
