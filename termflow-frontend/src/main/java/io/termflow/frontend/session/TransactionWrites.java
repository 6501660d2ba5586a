package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.definition.RestrictedViews;
import io.termflow.frontend.definition.StagedDefinitions;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.frontend.write.WriteFences;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The buffered writes of a {@link Transaction}, by table. Those to one table commit atomically. */
final class TransactionWrites {
  private static final long NO_TABLE = 0;

  private final Session session;
  private final StagedDefinitions definitions;

  private final WriteFences fences;
  private final CommitOrder order;

  /** In the order of their first statements. */
  private final SequencedMap<Long, PendingWrites> writesByTable = new LinkedHashMap<>();

  private MemoryPool.@Nullable Reservation memory;

  /** The table of the latest statement, whose position termflow.last_write reports. */
  private long latestTableId;

  TransactionWrites(Session session, StagedDefinitions definitions, WriteFences fences) {
    this.fences = fences;
    order = new CommitOrder(definitions::isDropped);
    this.session = session;
    this.definitions = definitions;
  }

  CommitOrder getOrder() {
    return order;
  }

  /** Follows a repeated statement, which has set termflow.last_write. */
  void recordRepeat() {
    latestTableId = NO_TABLE;
  }

  boolean isEmpty() {
    return writesByTable.isEmpty();
  }

  @Nullable PendingWrites findWrites(long tableId) {
    return writesByTable.get(tableId);
  }

  /** Omits the tables whose statements have all failed or been rolled back. */
  List<PendingWrites> listWrites() {
    return writesByTable.values().stream()
        .filter(writes -> writes.getStatementCount() > 0)
        .toList();
  }

  MemoryPool.Reservation getMemory() {
    if (memory == null) {
      memory = session.createReservation();
    }
    return memory;
  }

  /** Returns the writes to which the next statement on {@code table} is added. */
  PendingWrites openWrites(Relation.Table table, boolean isImplicit) {
    PendingWrites writes = findWrites(table.id());
    if (writes == null) {
      writes =
          new PendingWrites(
              session.services,
              definitions,
              fences,
              getMemory(),
              session.getCancellation(),
              isImplicit);
      writesByTable.put(table.id(), writes);
    }
    latestTableId = table.id();
    return writes;
  }

  /** Returns the end of the writes, by table id. */
  Map<Long, PendingWrites.Position> getPositions() {
    Map<Long, PendingWrites.Position> positions = new HashMap<>();
    writesByTable.forEach((tableId, writes) -> positions.put(tableId, writes.getPosition()));
    return positions;
  }

  void restorePositions(Map<Long, PendingWrites.Position> positions) {
    writesByTable.forEach(
        (tableId, writes) ->
            writes.restorePosition(positions.getOrDefault(tableId, PendingWrites.START)));
  }

  /**
   * Brings the writes up to date with {@code catalog}, and returns those that must be stored, in
   * the order of their commits. The statements on a table that the transaction has dropped only
   * report their outcomes.
   */
  List<PendingWrites> prepareCommit(CatalogVersion catalog) {
    List<PendingWrites> remaining = new ArrayList<>();
    for (PendingWrites writes : listWrites()) {
      writes.updateDefinition(catalog);
      if (definitions.isDropped(requireNonNull(writes.getTable()))) {
        writes.checkOutcomes();
      } else {
        remaining.add(writes);
      }
    }
    if (latestTableId != NO_TABLE
        && !remaining.isEmpty()
        && remaining.stream().noneMatch(writes -> getTableId(writes) == latestTableId)) {
      latestTableId = getTableId(remaining.getLast());
    }
    return remaining.size() < 2 ? remaining : sortWrites(remaining);
  }

  private List<PendingWrites> sortWrites(List<PendingWrites> tableWrites) {
    Set<PendingWrites> sorted = new LinkedHashSet<>();
    for (PendingWrites writes : tableWrites) {
      Set<Long> predecessors = order.listPredecessors(getTableId(writes));
      if (predecessors.contains(getTableId(writes))) {
        throw new TermflowException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "table \""
                + requireNonNull(writes.getTable()).name()
                + "\" exchanges rows with another table, so no order of their commits is safe; commit before its last write");
      }
      if (!predecessors.isEmpty()) {
        tableWrites.stream()
            .filter(other -> predecessors.contains(getTableId(other)))
            .sorted(
                Comparator.comparingInt(other -> order.listPredecessors(getTableId(other)).size()))
            .forEach(sorted::add);
      }
      sorted.add(writes);
    }
    return List.copyOf(sorted);
  }

  /**
   * Returns the writes to existing tables that must follow the publication: those that can remove
   * rows or values whose copy is in a new table or column, and those that an old view would show to
   * another role.
   */
  Set<PendingWrites> listLateWrites() {
    Set<PendingWrites> lateWrites = new LinkedHashSet<>();
    if (definitions.isEmpty() || listWrites().stream().allMatch(TransactionWrites::isStaged)) {
      return lateWrites;
    }
    CatalogVersion catalog = definitions.getCatalog(session.services.catalogCache().getCached());
    Set<Long> restrictedIds = RestrictedViews.listInputIds(definitions, catalog.getCommitted());
    for (PendingWrites writes : listWrites()) {
      long tableId = getTableId(writes);
      Set<Long> predecessors = order.listPredecessors(tableId);
      predecessors.removeIf(id -> catalog.findRelation(id) == null);
      if (!isStaged(writes)
          && catalog.findRelation(tableId) != null
          && (restrictedIds.contains(tableId)
              || writes.movesValuesToNewColumn(catalog)
              || predecessors.stream()
                  .anyMatch(
                      id ->
                          definitions.hasNewColumn(id)
                              || (restrictedIds.contains(id) && findWrites(id) != null)))) {
        lateWrites.add(writes);
      }
    }
    return lateWrites;
  }

  static long getTableId(PendingWrites writes) {
    return requireNonNull(writes.getTable()).id();
  }

  static boolean isStaged(PendingWrites writes) {
    return ProvisionalIds.isProvisional(requireNonNull(writes.getTable()));
  }

  /** An error after the first table that other sessions can see is 40003. */
  void commitTables(List<PendingWrites> tableWrites) {
    List<String> committedNames = new ArrayList<>();
    for (PendingWrites writes : tableWrites) {
      String name = requireNonNull(writes.getTable()).name();
      try {
        WriteResult result = writes.commitWrites(session.getZone().getId());
        if (getTableId(writes) == latestTableId) {
          session.getSettings().setLastWrite(result);
        }
      } catch (TermflowException failure) {
        throw committedNames.isEmpty()
            ? failure
            : UnknownOutcomes.createError(
                "the writes to the tables "
                    + committedNames
                    + " were applied, and then those to \""
                    + name
                    + "\" failed",
                failure);
      }
      if (!isStaged(writes)) {
        committedNames.add(name);
      }
    }
  }

  /**
   * Stores the writes to the staged tables among {@code relations}, which no other session sees.
   */
  void storeStagedWrites(List<Relation> relations) {
    for (Relation relation : relations) {
      if (relation instanceof Relation.Table table
          && ProvisionalIds.isProvisional(table)
          && findWrites(table.id()) instanceof PendingWrites writes
          && writes.getStatementCount() > 0) {
        writes.updateDefinition(table);
        commitTables(List.of(writes));
        writesByTable.remove(table.id());
      }
    }
    if (isEmpty()) {
      close();
    }
  }

  /** Keeps the reservation of a block, which also covers its savepoints. */
  void clear() {
    writesByTable.clear();
    order.retainTables(definitions::hasNewColumn);
  }

  void close() {
    clear();
    if (memory != null) {
      memory.close();
      memory = null;
    }
  }
}
