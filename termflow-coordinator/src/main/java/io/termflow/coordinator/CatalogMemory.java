package io.termflow.coordinator;

import io.termflow.coordinator.state.NodeTable;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.ByteSizes;
import io.termflow.core.budget.Reservation;
import io.termflow.core.codec.RecordCodec;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.CatalogMessage.AlterSchema;
import io.termflow.protocol.message.CatalogMessage.AttachKafkaSource;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.message.CatalogMessage.PublishDefinitions;
import io.termflow.protocol.message.CatalogMessage.PublishTables;
import io.termflow.protocol.message.CatalogMessage.ReplacePlainView;
import io.termflow.protocol.model.AccessEntry;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.MemoryShares;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Admits growth of the catalog only if it still fits in each coordinator's memory budget. */
final class CatalogMemory implements RelationCatalog.Listener, AutoCloseable {
  /** A definition is held as objects, and is encoded again for each snapshot and frontend. */
  private static final int BYTES_PER_ENCODED_BYTE = 32;

  private final RelationCatalog catalog;
  private final NodeTable nodes;
  private final Reservation reservation;

  private final Map<Long, Long> bytesByRelationId = new HashMap<>();
  private Set<Long> unmeasuredIds = new HashSet<>();
  private long relationBytes;

  /** A changed access entry or change log is another object. */
  private IdentityHashMap<Object, Long> bytesByDefinition = new IdentityHashMap<>();

  private long pendingBytes;

  CatalogMemory(RelationCatalog catalog, NodeTable nodes, Budget budget) {
    this.catalog = catalog;
    this.nodes = nodes;
    reservation = budget.createReservation("catalog");
    catalog.listRelations().forEach(relation -> unmeasuredIds.add(relation.id()));
  }

  @Override
  public void handleRelationChange(long relationId, @Nullable Relation previous) {
    unmeasuredIds.add(relationId);
  }

  /** Returns the bytes to pass to {@link #finishChange}, or fails with SQLSTATE 53200. */
  long admitChange(CatalogChange change) {
    long byteCount = Math.max(0, estimateGrowth(change));
    measureCatalog();
    reservation.reserveBytes(byteCount);
    long minMemoryBytes = nodes.getMinCoordinatorMemoryBytes();
    if (byteCount > 0
        && reservation.getReservedBytes()
            > MemoryShares.getBudgetBytes(Role.COORDINATOR, minMemoryBytes)) {
      reservation.releaseBytes(byteCount);
      throw new TermflowException(
          SqlState.OUT_OF_MEMORY,
          "the catalog would not fit on the coordinator that has only "
              + ByteSizes.formatSize(minMemoryBytes)
              + " of memory; raise its --memory, or drop relations");
    }
    pendingBytes += byteCount;
    return byteCount;
  }

  private long estimateGrowth(CatalogChange change) {
    return switch (change) {
      case CreateRelation create -> estimateBytes(create.relation());
      case CatalogMessage.CreateRestoredView create -> estimateBytes(create.view());
      case ReplacePlainView replace -> estimateGrowth(replace.viewId(), _ -> replace.view());
      case AlterSchema alter ->
          estimateGrowth(
                  alter.relationId(),
                  // A name has a bounded length, so a full catalog still allows a rename.
                  relation -> RelationCatalog.applySchema(relation, relation.name(), alter))
              - estimateDroppedBytes(alter.droppedViewIds());
      case PublishTables publish ->
          publish.tables().stream()
                  .mapToLong(
                      table ->
                          table.id() == 0
                              ? estimateBytes(table)
                              : estimateGrowth(table.id(), _ -> table))
                  .sum()
              + publish.comments().stream()
                  .mapToLong(comment -> estimateGrowth(comment.relationId(), comment::applyTo))
                  .sum()
              - estimateDroppedBytes(publish.droppedIds());
      case PublishDefinitions publish ->
          publish.relations().stream()
                  .mapToLong(
                      relation ->
                          relation.id() == 0
                              ? estimateBytes(relation)
                              : estimateGrowth(
                                  relation.id(),
                                  current -> RelationCatalog.mergeDefinition(current, relation)))
                  .sum()
              + publish.actions().stream().mapToLong(this::estimateGrowth).sum()
              - estimateDroppedBytes(publish.droppedIds());
      case AttachKafkaSource _, CatalogMessage.CreateSink _ ->
          (long) BYTES_PER_ENCODED_BYTE * RecordCodec.encode(CatalogChange.class, change).length;
      case CatalogMessage.AlterAccess alter ->
          alter.newEntries().stream().mapToLong(CatalogMemory::estimateBytes).sum()
              - alter.oldEntries().stream().mapToLong(CatalogMemory::estimateBytes).sum()
              + alter.relations().stream()
                  .mapToLong(
                      update ->
                          estimateGrowth(
                              update.relationId(),
                              relation -> relation.withAccess(update.newAccess())))
                  .sum();
      default -> 0;
    };
  }

  private long estimateGrowth(long relationId, UnaryOperator<Relation> update) {
    Relation relation = catalog.findRelationById(relationId);
    return relation == null ? 0 : estimateBytes(update.apply(relation)) - estimateBytes(relation);
  }

  private long estimateDroppedBytes(List<Long> relationIds) {
    return relationIds.stream()
        .distinct()
        .map(catalog::findRelationById)
        .filter(Objects::nonNull)
        .mapToLong(CatalogMemory::estimateBytes)
        .sum();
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
    for (long relationId : unmeasuredIds) {
      relationBytes -= Objects.requireNonNullElse(bytesByRelationId.remove(relationId), 0L);
      if (catalog.findRelationById(relationId) instanceof Relation relation) {
        long byteCount = estimateBytes(relation);
        bytesByRelationId.put(relationId, byteCount);
        relationBytes += byteCount;
      }
    }
    unmeasuredIds = new HashSet<>();
    IdentityHashMap<Object, Long> measured = new IdentityHashMap<>();
    for (AccessEntry entry : catalog.getAccess().listEntries()) {
      measured.put(entry, bytesByDefinition.computeIfAbsent(entry, _ -> estimateBytes(entry)));
    }
    for (ChangeLog log : catalog.listChangeLogs()) {
      measured.put(log, bytesByDefinition.computeIfAbsent(log, _ -> estimateBytes(log)));
    }
    bytesByDefinition = measured;
    long totalBytes =
        pendingBytes + relationBytes + measured.values().stream().mapToLong(Long::longValue).sum();
    reservation.setReservedBytes(totalBytes);
  }

  private static long estimateBytes(Relation relation) {
    return (long) BYTES_PER_ENCODED_BYTE * RecordCodec.encode(Relation.class, relation).length;
  }

  private static long estimateBytes(ChangeLog log) {
    return (long) BYTES_PER_ENCODED_BYTE * RecordCodec.encode(ChangeLog.class, log).length;
  }

  private static long estimateBytes(AccessEntry entry) {
    return (long) BYTES_PER_ENCODED_BYTE * RecordCodec.encode(AccessEntry.class, entry).length;
  }
}
