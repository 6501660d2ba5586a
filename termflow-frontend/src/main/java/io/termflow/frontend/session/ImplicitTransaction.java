package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.security.Privileges;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.UtilityStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a {@link StatementBatch} outside a transaction block. They commit at its end, so a
 * failed statement leaves none of them. A statement that needs them committed, such as FLUSH or
 * most definitions, commits them early.
 */
public final class ImplicitTransaction {
  /** The session's state at the first write. */
  private record Start(Settings.Savepoint settings, @Nullable WriteId writeId) {}

  private final Session session;

  /** In the order of their latest statements, in which they commit. */
  private final SequencedMap<Long, PendingWrites> writesByTable = new LinkedHashMap<>();

  /** By table, how many statements the write id of its writes covers. */
  private final Map<Long, Integer> coveredCounts = new HashMap<>();

  private MemoryPool.@Nullable Reservation memory;
  private @Nullable Start start;
  private boolean hasCommittedEarly;

  /** Whether the batch has committed early only because of its size. */
  private boolean isSplit;

  ImplicitTransaction(Session session) {
    this.session = session;
  }

  public boolean isEmpty() {
    return writesByTable.isEmpty();
  }

  @Nullable PendingWrites findWrites(long tableId) {
    return writesByTable.get(tableId);
  }

  /**
   * Commits the earlier writes if a statement on {@code table} cannot be part of the same write.
   */
  void prepareWrite(Relation.Table table, @Nullable WriteId writeId, boolean hasReturning) {
    PendingWrites writes = findWrites(table.id());
    if (writes != null
        && (writeId != null
            || (writes.getWriteId() != null
                && (hasReturning
                    || writes.getStatementCount()
                        >= coveredCounts.computeIfAbsent(
                            table.id(), _ -> countCoveredStatements(writes)))))) {
      commitEarly();
    }
  }

  /** A statement that the original of a repeat did not have is a new write. */
  private static int countCoveredStatements(PendingWrites writes) {
    ProducerPosition original = writes.findOriginal();
    return original == null ? Integer.MAX_VALUE : original.outcomes().size();
  }

  /** The rows of a repeat are already stored, so a query cannot add them to the table's. */
  void prepareRead(List<Relation> relations) {
    if (!isEmpty()
        && relations.stream()
            .map(relation -> findWrites(relation.id()))
            .anyMatch(writes -> writes != null && writes.getWriteId() != null)) {
      commitEarly();
    }
  }

  PendingWrites beginWrite(Relation.Table table, @Nullable WriteId writeId) {
    if (memory == null) {
      memory = session.createReservation();
      start = new Start(session.getSettings().createSavepoint(), writeId);
    }
    PendingWrites writes = findWrites(table.id());
    if (writes == null) {
      writes = new PendingWrites(session.services, memory, true);
    }
    writesByTable.putLast(table.id(), writes);
    writes.beginStatement(table, writeId);
    return writes;
  }

  /** Commits the writes so far, although more statements of the batch follow. */
  void commitEarly() {
    boolean hasWrites = !isEmpty();
    session.batch.commitWrites(session);
    hasCommittedEarly |= hasWrites;
  }

  void recordEarlyCommit() {
    hasCommittedEarly = true;
  }

  /** Like {@link #commitEarly}, because the transaction has reached a limit. */
  void commitAtLimit() {
    commitEarly();
    isSplit = true;
  }

  /**
   * Returns the writes that BEGIN makes part of its block. It commits those that a block cannot
   * hold.
   */
  @Nullable PendingWrites transferToBlock() {
    if (writesByTable.size() != 1 || writesByTable.firstEntry().getValue().getWriteId() != null) {
      commitEarly();
      return null;
    }
    session.batch.releaseResponses();
    PendingWrites writes = writesByTable.firstEntry().getValue();
    writes.convertToBlock();
    memory = null;
    discardWrites();
    return writes;
  }

  /**
   * Each table's writes are atomic. Those of later tables are checked first, so that only a fault
   * or a concurrent write separates them.
   */
  public void commitWrites() {
    List<PendingWrites> tableWrites =
        writesByTable.values().stream().filter(writes -> writes.getStatementCount() > 0).toList();
    if (!tableWrites.isEmpty()) {
      CatalogVersion catalog = session.services.catalogCache().getCurrent(new Cancellation());
      Privileges.checkStatement(
          session.getSettings().getLoginRole(), catalog, new UtilityStatement.Commit(), true);
      tableWrites.forEach(writes -> writes.updateDefinition(catalog));
      tableWrites.subList(1, tableWrites.size()).forEach(PendingWrites::checkCommit);
    }
    List<String> committedNames = new ArrayList<>();
    for (PendingWrites writes : tableWrites) {
      Relation.Table table = requireNonNull(writes.getTable());
      try {
        session.getSettings().setLastWrite(writes.commitWrites(table, session.getZone().getId()));
      } catch (TermflowException failure) {
        throw committedNames.isEmpty()
            ? failure
            : UnknownOutcomes.createError(
                "the writes to the tables "
                    + committedNames
                    + " were applied, and then those to \""
                    + table.name()
                    + "\" failed",
                failure);
      }
      committedNames.add(table.name());
    }
    discardWrites();
    if (!session.isInTransaction()) {
      session.getSettings().beginTransaction();
    }
  }

  /**
   * Returns the session to its state before the first write, so that the statements can run again.
   */
  public void restartTransaction() {
    Start first = requireNonNull(start);
    discardWrites();
    session.getSettings().restoreSavepoint(first.settings());
    session.getPendingWriteId().restoreId(first.writeId());
  }

  /**
   * Returns the error for the client, which must not retry a batch of which a part has committed.
   */
  public TermflowException describeFailure(TermflowException failure) {
    boolean invitesRetry =
        failure.getSqlState().isRetryable() || failure.getSqlState().getCode().startsWith("40");
    return isSplit || (hasCommittedEarly && invitesRetry)
        ? UnknownOutcomes.createError(
            "a part of the query or pipeline was applied before it failed", failure)
        : failure;
  }

  public boolean hasCommittedEarly() {
    return hasCommittedEarly;
  }

  void finishBatch() {
    hasCommittedEarly = false;
    isSplit = false;
  }

  void discardWrites() {
    writesByTable.clear();
    coveredCounts.clear();
    if (memory != null) {
      memory.close();
      memory = null;
    }
  }
}
