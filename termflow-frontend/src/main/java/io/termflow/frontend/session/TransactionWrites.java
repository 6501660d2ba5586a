package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.definition.StagedDefinitions;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The buffered writes of a {@link Transaction}, by table. Those to one table commit atomically. */
final class TransactionWrites {
  private final Session session;
  private final StagedDefinitions definitions;

  /** In the order of their latest statements, in which they commit. */
  private final SequencedMap<Long, PendingWrites> writesByTable = new LinkedHashMap<>();

  private MemoryPool.@Nullable Reservation memory;

  TransactionWrites(Session session, StagedDefinitions definitions) {
    this.session = session;
    this.definitions = definitions;
  }

  boolean isEmpty() {
    return writesByTable.isEmpty();
  }

  @Nullable PendingWrites findWrites(long tableId) {
    return writesByTable.get(tableId);
  }

  /** Omits the tables whose statements have all failed or been rolled back. */
  List<PendingWrites> listWrites() {
    if (writesByTable.isEmpty()) {
      return List.of();
    }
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
              session.services, definitions, getMemory(), session.getCancellation(), isImplicit);
    }
    writesByTable.putLast(table.id(), writes);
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
   * Brings the writes up to date with {@code catalog}, and returns those that must be stored. The
   * statements on a table that the transaction has dropped only report their outcomes.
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
    return remaining;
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
        session.getSettings().setLastWrite(writes.commitWrites(session.getZone().getId()));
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
  }

  void close() {
    clear();
    if (memory != null) {
      memory.close();
      memory = null;
    }
  }
}
