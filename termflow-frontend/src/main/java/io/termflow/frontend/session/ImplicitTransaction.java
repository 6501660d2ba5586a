package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.security.Privileges;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.TransactionLimitException;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.frontend.write.WriteIdScope;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.UtilityStatement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a {@link StatementBatch} outside a transaction block. They commit at its end, so a
 * failed statement leaves none of them. A statement that needs them committed, such as FLUSH or
 * most definitions, commits them early.
 */
public final class ImplicitTransaction {
  /** The session's state at the first write. */
  private record Start(
      Settings.Savepoint settings, @Nullable WriteId writeId, @Nullable WriteIdScope scope) {}

  /** Ends the retries of a commit, which would not repeat the running statement. */
  private static final class StaleInputException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Session session;

  /** In the order of their latest statements, in which they commit. */
  private final SequencedMap<Long, PendingWrites> writesByTable = new LinkedHashMap<>();

  private MemoryPool.@Nullable Reservation memory;
  private @Nullable Start start;
  private @Nullable WriteIdScope scope;
  private @Nullable Long startMicros;
  private boolean hasCommittedEarly;
  private boolean hasDependentStatement;

  ImplicitTransaction(Session session) {
    this.session = session;
  }

  /** Returns the value of now(), which the first call fixes. BEGIN passes it to its block. */
  public long getStartMicros(long wallMicros) {
    if (startMicros == null) {
      startMicros = wallMicros;
    }
    return startMicros;
  }

  public void clearStartTime() {
    startMicros = null;
  }

  public boolean isEmpty() {
    return writesByTable.isEmpty();
  }

  /** Returns whether an earlier statement's write id covers the next write. */
  public boolean hasWriteIdScope() {
    return scope != null;
  }

  @Nullable PendingWrites findWrites(long tableId) {
    return writesByTable.get(tableId);
  }

  /**
   * Commits the earlier writes if a statement on {@code table} cannot be part of the same write.
   */
  public void prepareWrite(Relation.Table table, @Nullable WriteId writeId, boolean hasReturning) {
    PendingWrites writes = findWrites(table.id());
    if (writes != null && (writeId != null || (writes.hasClientWriteId() && hasReturning))) {
      commitEarly();
    }
  }

  /**
   * Precedes a statement that a failed write cannot undo, but that needs no rows and removes none.
   */
  void prepareIndependentStatement() {
    // Once their results are sent, a conflict could no longer run such writes again.
    if (writesByTable.values().stream().anyMatch(PendingWrites::hasChangedRows)) {
      commitEarly();
    } else {
      session.batch.releaseResponses();
    }
  }

  /**
   * Determines the outcomes of all statements. If the log cannot compute them in one dry run, the
   * writes commit.
   */
  public void resolveOutcomes() {
    try {
      writesByTable.values().forEach(PendingWrites::resolveOutcomes);
    } catch (TransactionLimitException excess) {
      markIncomplete();
      commitWrites();
      hasCommittedEarly = true;
    }
  }

  /** Precedes a commit that a limit forces, and that a retry can reach at another statement. */
  public void markIncomplete() {
    writesByTable.values().forEach(PendingWrites::markIncomplete);
  }

  public void prepareRead(List<Relation> relations) {
    for (Relation relation : relations) {
      PendingWrites writes = findWrites(relation.id());
      if (writes != null) {
        writes.markRead();
      }
    }
  }

  public void checkOutcomes() {
    writesByTable.values().forEach(PendingWrites::checkOutcomes);
  }

  public PendingWrites beginWrite(Relation.Table table, @Nullable WriteId writeId) {
    if (memory == null) {
      memory = session.createReservation();
      start = new Start(session.getSettings().createSavepoint(), writeId, scope);
    }
    PendingWrites writes = findWrites(table.id());
    if (writes == null) {
      writes = new PendingWrites(session.services, memory, true);
    }
    writesByTable.putLast(table.id(), writes);
    if (writeId == null && scope != null && writes.getTable() == null) {
      writes.beginWithDerivedId(table, scope.deriveId());
    } else {
      writes.beginStatement(table, writeId);
    }
    if (writeId != null) {
      scope = new WriteIdScope(writeId, table.id(), 0);
    }
    return writes;
  }

  /** Commits the writes so far, although more statements of the batch follow. */
  public void commitEarly() {
    boolean hasWrites = !isEmpty();
    session.batch.commitWrites(session);
    hasCommittedEarly |= hasWrites;
  }

  /**
   * Runs {@code action}, which can commit writes that the running statement has already read. If
   * they must run again, that statement fails with a write conflict, so the batch repeats it too.
   */
  public void runAfterRead(Runnable action) {
    hasDependentStatement = true;
    try {
      action.run();
    } catch (StaleInputException stale) {
      throw new TermflowException(
          SqlState.WRITE_CONFLICT, "could not serialize access due to a concurrent write", stale);
    } finally {
      hasDependentStatement = false;
    }
  }

  void recordEarlyCommit() {
    hasCommittedEarly = true;
  }

  /** Follows a COMMIT, after which the client expects all earlier writes to be stored. */
  public void recordExplicitCommit() {
    scope = null;
    hasCommittedEarly = false;
  }

  /**
   * Returns the writes that BEGIN makes part of its block. It commits those that a block cannot
   * hold.
   */
  public @Nullable PendingWrites transferToBlock() {
    if (writesByTable.size() != 1 || writesByTable.firstEntry().getValue().getWriteId() != null) {
      commitEarly();
      return null;
    }
    session.batch.releaseResponses();
    if (isEmpty()) {
      return null;
    }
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
      hasCommittedEarly |= writes.hasCommittedInParts();
    }
    discardWrites();
    if (scope != null && !tableWrites.isEmpty()) {
      scope = scope.countCommit();
    }
    if (!session.isInTransaction() && !tableWrites.isEmpty()) {
      session.getSettings().beginTransaction();
    }
  }

  /**
   * Returns the session to its state before the first write, so that the statements can run again.
   */
  public void restartTransaction() {
    if (hasDependentStatement) {
      throw new StaleInputException();
    }
    Start first = requireNonNull(start);
    discardWrites();
    session.getSettings().restoreSavepoint(first.settings());
    session.getPendingWriteId().restoreId(first.writeId());
    scope = first.scope();
  }

  /** Returns the error for the client. Any error but 40003 would mean that no write is stored. */
  public TermflowException describeFailure(TermflowException failure) {
    return hasCommittedEarly
        ? UnknownOutcomes.createError(
            "a part of the query or pipeline was applied before it failed with "
                + failure.getSqlState().getCode(),
            failure)
        : failure;
  }

  public boolean hasCommittedEarly() {
    return hasCommittedEarly;
  }

  void finishBatch() {
    scope = null;
    clearStartTime();
    hasCommittedEarly = false;
  }

  void discardWrites() {
    writesByTable.clear();

    if (memory != null) {
      memory.close();
      memory = null;
    }
  }
}
