package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.definition.StagedDefinitions;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What BEGIN adds to a {@link Transaction}: pinned reads, savepoints, and the refusal of changes
 * that COMMIT could not apply atomically. A block can write to one existing table; or it can have
 * any definitions, and write to the tables that it creates. The changes that precede BEGIN in its
 * query or pipeline are inherited, and exempt from that rule.
 */
public final class TransactionBlock {
  private record Position(
      Map<Long, PendingWrites.Position> writes, StagedDefinitions.Position definitions) {}

  private record Savepoint(
      String name, long number, Position position, Settings.Savepoint settings) {}

  private static final int SAVEPOINT_BYTES = 512;
  private static final int SAVEPOINT_BYTES_PER_TABLE = 128;

  private final TransactionWrites writes;
  private final StagedDefinitions definitions;
  private final Settings settings;
  private final PinnedViews pinnedViews = new PinnedViews();
  private final Map<Long, List<PartitionRange>> pinnedTables = new HashMap<>();
  private final List<Savepoint> savepoints = new ArrayList<>();

  /** By name, the relation that the block's first query with that name used. */
  private final Map<String, RelationIdentity> readRelations = new HashMap<>();

  private Position inheritedEnd;
  private boolean isFailed;

  TransactionBlock(TransactionWrites writes, StagedDefinitions definitions, Settings settings) {
    this.writes = writes;
    this.definitions = definitions;
    this.settings = settings;
    inheritedEnd = getPosition();
  }

  private Position getPosition() {
    return new Position(writes.getPositions(), definitions.getPosition());
  }

  public PinnedViews getPinnedViews() {
    return pinnedViews;
  }

  /** Returns the mutable map of the offsets that the block reads, by table id. */
  public Map<Long, List<PartitionRange>> getPinnedTables() {
    return pinnedTables;
  }

  boolean isFailed() {
    return isFailed;
  }

  void markFailed() {
    isFailed = true;
  }

  /** Returns the writes to which a statement after BEGIN has added. */
  private List<PendingWrites> listOwnWrites() {
    return writes.listWrites().stream()
        .filter(
            pending ->
                !pending
                    .getPosition()
                    .equals(inheritedEnd.writes().get(requireNonNull(pending.getTable()).id())))
        .toList();
  }

  public boolean hasOwnWrites() {
    return !listOwnWrites().isEmpty();
  }

  int getInheritedDefinitionCount() {
    return inheritedEnd.definitions().changeCount();
  }

  private boolean hasOwnDefinitions() {
    return definitions.getPosition().changeCount() > inheritedEnd.definitions().changeCount();
  }

  boolean hasOwnChanges() {
    return hasOwnDefinitions() || hasOwnWrites();
  }

  /** Follows a commit of inherited changes, which a rollback to a savepoint cannot undo. */
  void handleEarlyCommit() {
    inheritedEnd = getPosition();
    savepoints.replaceAll(
        saved -> new Savepoint(saved.name(), saved.number(), inheritedEnd, saved.settings()));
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

  void checkDefinition(String command) {
    if (!listOwnWrites().stream().allMatch(TransactionWrites::isStaged)) {
      throw createNotAtomicError(command);
    }
  }

  void beginDefinition(CatalogMessage.CatalogChange change, List<Relation> boundRelations) {
    if (!(change instanceof CatalogMessage.AlterSchema alter)) {
      return;
    }
    Relation altered = boundRelations.getFirst();
    if (hasSavepoints()
        && altered instanceof Relation.Table table
        && alter.columns().size() > table.columns().size()
        && ((writes.findWrites(table.id()) instanceof PendingWrites pending
                && pending.getStatementCount() > 0)
            || (ProvisionalIds.isProvisional(table) && definitions.isStored(table)))) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "after a savepoint, a column cannot be added to table \""
              + table.name()
              + "\", to which this transaction has written; add it before the writes");
    }
    if (!alter.name().equals(altered.name())) {
      readRelations.remove(alter.name());
    }
  }

  /** Throws if a write to {@code table} cannot commit atomically with the earlier changes. */
  void checkWrite(Relation.Table table) {
    if (hasOwnDefinitions() && !ProvisionalIds.isProvisional(table)) {
      throw createNotAtomicError("a write to the existing table \"" + table.name() + "\"");
    }
    if (findSeparateTable(table) instanceof Relation.Table other) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a transaction block cannot write to both \""
              + other.name()
              + "\" and \""
              + table.name()
              + "\" atomically; commit between the writes");
    }
  }

  void checkWriteId(Relation.Table table, @Nullable WriteId writeId) {
    if (writeId != null
        && (hasOwnWrites()
            || (writes.findWrites(table.id()) instanceof PendingWrites pending
                && pending.getStatementCount() > 0))) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a transaction block is one write; set termflow.write_id before its first write statement");
    }
  }

  /**
   * Returns a table whose writes in this block could not commit atomically with those to {@code
   * table}.
   */
  private Relation.@Nullable Table findSeparateTable(Relation.Table table) {
    for (PendingWrites pending : listOwnWrites()) {
      Relation.Table other = requireNonNull(pending.getTable());
      if (other.id() != table.id()
          && !(ProvisionalIds.isProvisional(other) && ProvisionalIds.isProvisional(table))) {
        return other;
      }
    }
    return null;
  }

  /** Refuses an UPDATE, DELETE or upsert that cannot commit atomically with the earlier writes. */
  void checkMutation(String command, Relation.Table table) {
    if (findSeparateTable(table) != null) {
      throw createNotAtomicError(command);
    }
  }

  /** Refuses an UPDATE, DELETE or upsert unless running it at COMMIT keeps the block isolated. */
  void checkIsolation(String command, Relation.Table table) {
    if (isRepeatableRead()
        && !ProvisionalIds.isProvisional(table)
        && !(pinnedViews.isEmpty() && pinnedTables.isEmpty())) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          command
              + " cannot follow a query in a REPEATABLE READ transaction block, because it does not use that query's snapshot");
    }
  }

  boolean isRepeatableRead() {
    return settings.getValue("transaction_isolation").equals("repeatable read");
  }

  /** The dry run that reads the block's changes sees the latest rows, and a repeat's original. */
  public void checkChangesAreReadable(Relation.Table table, PendingWrites pending) {
    if ((pending.getWriteId() != null || isRepeatableRead())
        && !ProvisionalIds.isProvisional(table)) {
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

  boolean hasSavepoints() {
    return !savepoints.isEmpty();
  }

  void createSavepoint(String name, long number) {
    Settings.Savepoint values = settings.createSavepoint();
    Position position = getPosition();
    writes
        .getMemory()
        .reserveBytes(
            SAVEPOINT_BYTES
                + (long) SAVEPOINT_BYTES_PER_TABLE * position.writes().size()
                + 2L * (name.length() + values.toString().length()));
    savepoints.add(new Savepoint(name, number, position, values));
  }

  void releaseSavepoint(String name) {
    savepoints.subList(findSavepoint(name), savepoints.size()).clear();
  }

  /** Returns the number of the savepoint. */
  long rollBackToSavepoint(String name) {
    savepoints.subList(findSavepoint(name) + 1, savepoints.size()).clear();
    Savepoint savepoint = savepoints.getLast();
    writes.restorePositions(savepoint.position().writes());
    definitions.restorePosition(savepoint.position().definitions());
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
}
