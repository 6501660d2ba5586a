package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.ProvisionalIds;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.binder.BoundStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A transaction block. It pins the epoch of each view at its first use, and changes nothing before
 * COMMIT. It accepts only what COMMIT can apply atomically: writes to one table; or drops and new
 * tables, with writes to one of those; or one other definition.
 */
public final class Transaction implements AutoCloseable {

  private record Savepoint(
      String name,
      long number,
      PendingWrites.Position writes,
      PendingTables tables,
      @Nullable String deferredCommand,
      Settings.Savepoint settings) {}

  private static final int SAVEPOINT_BYTES = 512;

  public final PendingWrites writes;
  final long startMicros;
  public final PinnedViews pinnedViews = new PinnedViews();
  public final Map<Long, List<PartitionRange>> pinnedTables = new HashMap<>();
  boolean isFailed;

  /** The latest definition, which COMMIT authorizes again. */
  @Nullable StatementNode deferredNode;

  private final MemoryPool.Reservation memory;
  private final List<Savepoint> savepoints = new ArrayList<>();

  /** By name, the relation that the block's first query with that name used. */
  private final Map<String, RelationIdentity> readRelations = new HashMap<>();

  private PendingTables tables = PendingTables.NONE;
  private @Nullable CatalogVersion provisionalCatalog;
  private @Nullable String deferredCommand;
  private Runnable deferredAction = () -> {};

  /** The end of the writes that preceded BEGIN in its query or pipeline. */
  private PendingWrites.Position inheritedEnd;

  public Transaction(long startMicros, PendingWrites writes) {
    this.startMicros = startMicros;
    this.writes = writes;
    memory = writes.getMemory();
    inheritedEnd = writes.getPosition();
  }

  /**
   * Commits the writes that preceded BEGIN if they are the block's only ones, and the statement
   * cannot be atomic with them.
   */
  void commitInheritedWrites(Session session, StatementNode node, @Nullable BoundStatement bound) {
    Relation.Table table = writes.getTable();
    if (table == null || isFailed || !inheritedEnd.equals(writes.getPosition())) {
      return;
    }
    Relation.Table target =
        switch (bound) {
          case BoundStatement.Insert insert -> insert.table();
          case BoundStatement.Update update -> update.table();
          case BoundStatement.Delete delete -> delete.table();
          case BoundStatement.CopyFrom copy -> copy.table();
          case null, default -> null;
        };
    boolean isCompatible =
        switch (node) {
          case UtilityStatement.Flush _ -> false;
          case UtilityStatement _ -> true;
          case StatementNode.Query _, StatementNode.CopyTo _, StatementNode.Explain _ ->
              !writes.hasChangedRows()
                  || !session
                      .getSettings()
                      .getValue("transaction_isolation")
                      .equals("repeatable read");
          default ->
              target != null
                  && target.id() == table.id()
                  && session.getPendingWriteId().peekId() == null;
        };
    if (!isCompatible) {
      commitChanges(session);
      session.implicit.recordEarlyCommit();
      inheritedEnd = PendingWrites.START;
      writes.restorePosition(inheritedEnd);
      savepoints.replaceAll(
          saved ->
              new Savepoint(
                  saved.name(),
                  saved.number(),
                  inheritedEnd,
                  saved.tables(),
                  saved.deferredCommand(),
                  saved.settings()));
    }
  }

  /** Returns {@code committed} with the block's own drops and tables. */
  CatalogVersion getCatalog(CatalogVersion committed) {
    if (tables.isEmpty()) {
      return committed;
    }
    if (provisionalCatalog == null || provisionalCatalog.getVersion() != committed.getVersion()) {
      provisionalCatalog = tables.applyTo(committed);
    }
    return provisionalCatalog;
  }

  /** Throws if an earlier query used the name of {@code relation} for another relation. */
  public void pinName(Relation relation, CatalogVersion catalog) {
    if (ProvisionalIds.isProvisional(relation)) {
      return;
    }
    RelationIdentity identity = RelationIdentity.fromRelation(relation, catalog);
    if (!identity.equals(readRelations.computeIfAbsent(relation.name(), _ -> identity))) {
      throw new TermflowException(
          SqlState.SERIALIZATION_FAILURE,
          "\""
              + relation.name()
              + "\" is no longer the relation that this transaction block has read under that name");
    }
  }

  public void changeTables(String command, UnaryOperator<PendingTables> change) {
    PendingTables changed = change.apply(tables);
    Relation.Table written = writes.getTable();
    if (written != null && !changed.createdTables().contains(written)) {
      throw createNotAtomicError(command);
    }
    tables = changed;
    provisionalCatalog = null;
  }

  public void beginWrite(Relation.Table table, @Nullable WriteId writeId) {
    if (!tables.isEmpty() && !ProvisionalIds.isProvisional(table)) {
      throw createNotAtomicError("a write to the existing table \"" + table.name() + "\"");
    }
    writes.beginStatement(table, writeId);
  }

  /**
   * Refuses {@code command} unless running it on {@code table} at COMMIT keeps the block atomic and
   * isolated.
   */
  public void checkDeferrable(String command, Relation.@Nullable Table table, Settings settings) {
    Relation.Table written = writes.getTable();
    if (table == null ? hasChanges() : written != null && written.id() != table.id()) {
      throw createNotAtomicError(command);
    }
    if (settings.getValue("transaction_isolation").equals("repeatable read")
        && !(pinnedViews.isEmpty() && pinnedTables.isEmpty())) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          command
              + " cannot follow a query in a REPEATABLE READ transaction block, because it does not use that query's snapshot");
    }
  }

  /** The dry run that reads the block's changes sees the latest rows, and a repeat's original. */
  public void checkChangesAreReadable(Relation.Table table, Settings settings) {
    if (writes.getWriteId() != null
        || settings.getValue("transaction_isolation").equals("repeatable read")) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "with REPEATABLE READ or termflow.write_id, a transaction block cannot read \""
              + table.name()
              + "\" after UPDATE, DELETE or ON CONFLICT; commit first");
    }
  }

  /**
   * Accompanies a dry run that returns the latest rows of {@code table}. After ROLLBACK TO has
   * undone the changes, a query at the pinned offsets would return older ones.
   */
  public void unpinTable(Relation.Table table) {
    pinnedTables.remove(table.id());
  }

  private static TermflowException createNotAtomicError(String command) {
    return new TermflowException(
        SqlState.ACTIVE_SQL_TRANSACTION,
        command
            + " cannot commit atomically with the earlier changes of its transaction block; commit first, or enable autocommit in the client");
  }

  public void deferStatement(String command, Runnable action) {
    deferredCommand = command;
    deferredAction = action;
  }

  /** Refuses a statement that would not see the effect of the deferred one. */
  void checkNothingDeferred() {
    if (deferredCommand != null) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          deferredCommand
              + " takes effect at COMMIT, so it must be the last statement of its transaction block; commit after it, or enable autocommit in the client");
    }
  }

  boolean hasChanges() {
    return writes.getTable() != null || !tables.isEmpty() || deferredCommand != null;
  }

  public void commitChanges(Session session) {
    Consumer<Relation.Table> writer =
        table ->
            session
                .getSettings()
                .setLastWrite(writes.commitWrites(table, session.getZone().getId()));
    writes.updateDefinition(session.services.catalogCache().getCached());
    Relation.Table written = writes.getTable();
    if (deferredCommand == null && tables.isEmpty()) {
      if (written != null) {
        writer.accept(written);
      }
      return;
    }
    Relation.Table original = written == null ? null : findTableWithWriteId(session, written);
    if (original != null) {
      // The log reports the original's position, or refuses an older id.
      session
          .getSettings()
          .setLastWrite(
              session
                  .services
                  .cluster()
                  .write(original, new RecordWriteId(0, List.of()), writes.getWriteIdWithDigest()));
      return;
    }
    UnknownOutcomes.applyStatement(
        new UtilityStatement.Commit(),
        () -> {
          if (deferredCommand != null) {
            deferredAction.run();
          } else {
            tables.commitChanges(session, written, writer);
          }
          return Message.DONE;
        });
  }

  /**
   * Returns the table that {@code created} would replace, if it has recorded the block's write id
   * or a later one. The log keeps ids by table, so it cannot detect a repeat on the new table.
   */
  private Relation.@Nullable Table findTableWithWriteId(Session session, Relation.Table created) {
    WriteId writeId = writes.getWriteId();
    if (writeId == null
        || !(session.services.catalogCache().getCached().findRelation(created.name())
            instanceof Relation.Table replaced)) {
      return null;
    }
    long sequence =
        session.services.cluster().getSequences(replaced).getOrDefault(writeId.producer(), -1L);
    return sequence >= writeId.sequence() ? replaced : null;
  }

  boolean hasSavepoints() {
    return !savepoints.isEmpty();
  }

  public void createSavepoint(String name, long number, Settings settings) {
    Settings.Savepoint values = settings.createSavepoint();
    memory.reserveBytes(SAVEPOINT_BYTES + 2L * (name.length() + values.toString().length()));
    savepoints.add(
        new Savepoint(name, number, writes.getPosition(), tables, deferredCommand, values));
  }

  public void releaseSavepoint(String name) {
    savepoints.subList(findSavepoint(name), savepoints.size()).clear();
  }

  /** Returns the number of the savepoint. */
  public long rollBackToSavepoint(String name, Settings settings) {
    savepoints.subList(findSavepoint(name) + 1, savepoints.size()).clear();
    Savepoint savepoint = savepoints.getLast();
    writes.restorePosition(savepoint.writes());
    tables = savepoint.tables();
    provisionalCatalog = null;
    deferredCommand = savepoint.deferredCommand();
    settings.restoreSavepoint(savepoint.settings());
    isFailed = false;
    return savepoint.number();
  }

  private int findSavepoint(String name) {
    for (int index = savepoints.size() - 1; index >= 0; index--) {
      if (savepoints.get(index).name().equals(name)) {
        return index;
      }
    }
    throw new TermflowException(
        SqlState.INVALID_SAVEPOINT_SPECIFICATION, "savepoint \"" + name + "\" does not exist");
  }

  /** Keeps the changes only if a savepoint can still need them. */
  void markFailed() {
    isFailed = true;
    if (savepoints.isEmpty()) {
      close();
    }
  }

  @Override
  public void close() {
    writes.restorePosition(PendingWrites.START);
    deferredAction = () -> {};
    memory.close();
  }
}
