package io.termflow.coordinator;

import io.termflow.coordinator.state.RelationCatalog;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.core.codec.RecordCodec;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.ReplacePlainView;
import io.termflow.protocol.model.Relation;
import java.util.HashMap;
import java.util.Map;

/** Admits a new relation only if the catalog still fits in the leader's memory budget. */
final class CatalogMemory implements AutoCloseable {
  /** A definition is held as objects, and is encoded again for each snapshot and frontend. */
  private static final int BYTES_PER_ENCODED_BYTE = 32;

  private final RelationCatalog catalog;
  private final Reservation reservation;
  private Map<Long, Long> bytesByRelationId = new HashMap<>();
  private long pendingBytes;

  CatalogMemory(RelationCatalog catalog, Budget budget) {
    this.catalog = catalog;
    reservation = budget.createReservation("catalog");
  }

  /** Returns the bytes to pass to {@link #finishChange}, or fails with SQLSTATE 53200. */
  long admitChange(CatalogChange change) {
    long byteCount =
        switch (change) {
          case CreateRelation create -> estimateBytes(create.relation());
          case ReplacePlainView replace -> estimateBytes(replace.view());
          default -> 0;
        };
    measureCatalog();
    reservation.reserveBytes(byteCount);
    pendingBytes += byteCount;
    return byteCount;
  }

  void finishChange(long admittedBytes) {
    pendingBytes -= admittedBytes;
    measureCatalog();
  }

  @Override
  public void close() {
    reservation.close();
  }

  private void measureCatalog() {
    Map<Long, Long> measured = new HashMap<>();
    long totalBytes = pendingBytes;
    for (Relation relation : catalog.listRelations()) {
      Long knownBytes = bytesByRelationId.get(relation.id());
      long byteCount = knownBytes != null ? knownBytes : estimateBytes(relation);
      measured.put(relation.id(), byteCount);
      totalBytes += byteCount;
    }
    bytesByRelationId = measured;
    reservation.setReservedBytes(totalBytes);
  }

  private static long estimateBytes(Relation relation) {
    return (long) BYTES_PER_ENCODED_BYTE * RecordCodec.encode(Relation.class, relation).length;
  }
}
