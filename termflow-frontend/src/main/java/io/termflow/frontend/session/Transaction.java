package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.definition.DeferredDrops;
import io.termflow.frontend.definition.StagedDefinitions;
import io.termflow.frontend.definition.ViewBuilder;
import io.termflow.frontend.security.CommitPrivileges;
import io.termflow.frontend.security.ErrorFilter;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.statement.RequestDigest;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.TransactionLimitException;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.frontend.write.WriteIdScope;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The uncommitted writes and definitions of a session. They commit at the end of the {@link
 * StatementBatch}, or at COMMIT once BEGIN has added a {@link TransactionBlock}, so a failed
 * statement leaves none of them. {@link CommitPoints} lists the statements that need an earlier
 * commit.
 */
public final class Transaction {
  /** The session's state at the first change. */
  private record Start(
      Settings.Savepoint settings, @Nullable WriteId writeId, @Nullable WriteIdScope scope) {}

  /** Ends the retries of a commit, which would not repeat the running statement. */
  private static final class StaleInputException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Session session;
  private final StagedDefinitions definitions;
  private final TransactionWrites writes;

  /** The relations and columns that an early publication has renamed instead of dropping them. */
  private final List<String> retainedNames = new ArrayList<>();

  /** The committed tables that the batch's writes with an id have read. */
  private final Set<Relation.Table> readTables = new LinkedHashSet<>();

  /** Those of {@link #readTables} whose rows can have gone into a repeated write. */
  private final Set<Relation.Table> uncopiedTables = new LinkedHashSet<>();

  private final CommitPrivileges commitPrivileges = new CommitPrivileges();
  private @Nullable TransactionBlock block;
  private @Nullable Start start;
  private @Nullable WriteIdScope scope;
  private @Nullable Long startMicros;

  /**
   * Covers the definitions and the writes without an id of their own, all of which the repeat of a
   * block skips. It is 0 without any.
   */
  private long otherDigest;

  /** Whether the batch or block has updated a table whose keys its role may not read. */
  private boolean hidesKeys;

  private boolean hasCommittedEarly;
  private boolean hasDeferredDrops;
  private boolean hasDependentStatement;
  private boolean isCommitUnrepeatable;

  Transaction(Session session) {
    this.session = session;
    definitions = new StagedDefinitions(session.services);
    writes = new TransactionWrites(session, definitions);
  }

  public @Nullable TransactionBlock findBlock() {
    return block;
  }

  public StagedDefinitions getDefinitions() {
    return definitions;
  }

  public CommitPrivileges getCommitPrivileges() {
    return commitPrivileges;
  }

  /** Returns the value of now(), which the first call fixes. */
  long getStartMicros(long wallMicros) {
    if (startMicros == null) {
      startMicros = wallMicros;
    }
    return startMicros;
  }

  public boolean hasWrites() {
    return !writes.isEmpty();
  }

  boolean hasChanges() {
    return hasWrites() || !definitions.isEmpty();
  }

  public boolean hasWritesTo(List<Relation> relations) {
    return relations.stream().anyMatch(relation -> findWrites(relation.id()) != null);
  }

  /**
   * Returns false if a FLUSH has nothing to commit, because a drop keeps the definitions staged.
   */
  boolean hasChangesToFlush() {
    return hasWrites()
        || !definitions.hasDestructiveChange()
        || definitions.hasRuntimeChange()
        || definitions.findRenamedTable(definitions.listViewInputs()) != null;
  }

  ViewBuilder createViewBuilder() {
    return new ViewBuilder(
        session.services,
        definitions,
        session.getCancellation(),
        message -> session.client.sendWarning(SqlState.WARNING, message),
        session::filterError);
  }

  /** Starts the staged materialized views, and throws the error of one that fails on its input. */
  ViewBuilder buildViews() {
    ViewBuilder views = createViewBuilder();
    if (definitions.hasViews()) {
      views.buildViews();
    }
    return views;
  }

  /** Returns whether the end of the batch has something to commit. */
  public boolean hasImplicitChanges() {
    return block == null && hasChanges();
  }

  /** Returns whether a definition is its whole transaction, so that it need not be staged. */
  public boolean isSingleStatement() {
    return block == null
        && !hasChanges()
        && uncopiedTables.isEmpty()
        && session.batch.isLastStatement();
  }

  /** Returns whether an earlier statement's write id covers the next write. */
  public boolean isCoveredByWriteId() {
    return block == null
        ? scope != null
        : writes.listWrites().stream().anyMatch(pending -> pending.getWriteId() != null);
  }

  /** Returns null if no statement of the transaction has written to the table. */
  public @Nullable PendingWrites findWrites(long tableId) {
    PendingWrites pending = writes.findWrites(tableId);
    return pending == null || pending.getTable() == null ? null : pending;
  }

  List<PendingWrites> listWrites() {
    return writes.listWrites();
  }

  /** Returns the provisional id of a relation that {@code change} creates. */
  public long stageChange(String command, CatalogChange change, List<Relation> boundRelations) {

    if (block != null) {
      block.beginDefinition(command, change, boundRelations);
    }
    recordStart(session.getPendingWriteId().peekId());
    commitPrivileges.addDefinition(
        session.getSettings().getCurrentRoleName(),
        boundRelations,
        session.services.catalogCache().getCached());
    long relationId = definitions.addChange(change, boundRelations);
    for (Relation.Table table : uncopiedTables) {
      if (definitions.isDropped(table)) {
        throw new TermflowException(
            SqlState.INVALID_PARAMETER_VALUE,
            "table \""
                + table.name()
                + "\" cannot be dropped, because the write that reads it repeats an earlier termflow.write_id and has stored none of its current rows");
      }
    }
    return relationId;
  }

  /** Follows a write with an id, whose query reads {@code inputs}. */
  public void recordInputs(PendingWrites pending, List<Relation> inputs) {
    List<Relation.Table> tables =
        inputs.stream()
            .filter(
                input ->
                    input instanceof Relation.Table
                        && input.id() > 0
                        && !ProvisionalIds.isProvisional(input))
            .map(Relation.Table.class::cast)
            .toList();
    readTables.addAll(tables);
    // The rows can have passed through a table that the batch has created.
    if (!inputs.isEmpty() && !readTables.isEmpty() && pending.findOriginal() != null) {
      uncopiedTables.addAll(readTables);
    }
  }

  private void recordStart(@Nullable WriteId writeId) {
    if (!hasChanges()) {
      start = new Start(session.getSettings().createSavepoint(), writeId, scope);
    }
  }

  /**
   * Commits the earlier writes if a statement on {@code table} cannot be part of the same write.
   */
  public void prepareWrite(Relation.Table table, @Nullable WriteId writeId, boolean hasReturning) {
    PendingWrites pending = writes.findWrites(table.id());
    if (pending != null && (writeId != null || (pending.hasClientWriteId() && hasReturning))) {
      commitWritesEarly();
    }
  }

  public PendingWrites beginWrite(Relation.Table table, @Nullable WriteId writeId) {
    if (block != null) {
      block.beginWrite(table, writeId);
    }
    recordStart(writeId);
    PendingWrites pending = writes.openWrites(table, block == null);
    if (block == null && writeId == null && scope != null && pending.getTable() == null) {
      long tableId = definitions.prepareWrite(table).id();
      pending.beginWithDerivedId(table, scope.deriveId(tableId));
      scope = scope.countPart(tableId);
    } else {
      pending.beginStatement(table, writeId);
    }
    if (block == null && writeId != null) {
      scope =
          session.getCreatedTables().hasStatement(table.name())
              ? WriteIdScope.fromTableName(writeId, table.name())
              : WriteIdScope.fromTableId(writeId, definitions.prepareWrite(table).id());
    }
    return pending;
  }

  /** Follows a write statement that a write id covers. */
  public void recordRequest(PendingWrites pending, Relation.Table table, long requestDigest) {
    if (pending.getWriteId() == null) {
      otherDigest = RequestDigest.combineValues(otherDigest, requestDigest);
      return;
    }
    long digest = requestDigest;
    if (scope != null && session.getCreatedTables().hasStatement(table.name())) {
      scope = scope.addInput(requestDigest);
    } else if (scope != null) {
      digest = scope.extendDigest(requestDigest);
    }
    pending.recordRequest(digest, session.getCreatedTables().containsTable(table));
  }

  /** Follows a definition, also one that IF EXISTS has skipped. */
  void recordDefinition(long textDigest) {
    otherDigest = RequestDigest.combineValues(otherDigest, textDigest);
  }

  /**
   * Determines the outcomes of all statements outside a block. If the log cannot compute them in
   * one dry run, the writes commit.
   */
  public void resolveOutcomes() {
    if (block != null) {
      return;
    }
    try {
      writes.listWrites().forEach(PendingWrites::resolveOutcomes);
    } catch (TransactionLimitException excess) {
      markIncomplete();
      hasCommittedEarly |= commitChanges(/* publishesDefinitions= */ false);
    }
  }

  /** Precedes a commit that a limit forces, and that a retry can reach at another statement. */
  public void markIncomplete() {
    writes.listWrites().forEach(PendingWrites::markIncomplete);
  }

  /**
   * Runs {@code action}, whose commits depend on the catalog. A retry of the batch can lack them,
   * and would then divide a table's writes differently, so the log must refuse it.
   */
  <T> T runWithUnrepeatableCommits(Supplier<T> action) {
    isCommitUnrepeatable = true;
    try {
      return action.get();
    } finally {
      isCommitUnrepeatable = false;
    }
  }

  public void prepareRead(List<Relation> relations) {
    for (Relation relation : relations) {
      if (block == null && findWrites(relation.id()) instanceof PendingWrites pending) {
        pending.markRead();
      }
    }
  }

  /**
   * Lets a new view start on the rows that precede it in staged tables, so that it has a result
   * even if a later row suspends it. A savepoint could not undo those writes, and the retry of a
   * write id would not separate them.
   */
  public void storeViewInput(List<Relation> inputs) {
    if (block == null && scope == null) {
      writes.storeStagedWrites(inputs);
    }
  }

  public void checkOutcomes() {
    writes.listWrites().forEach(PendingWrites::checkOutcomes);
  }

  /** Commits the writes so far, although more statements follow. The definitions stay staged. */
  public void commitWritesEarly() {
    commitEarly(/* publishesDefinitions= */ false);
  }

  /** Commits the changes so far, although more statements follow. */
  void commitEarly(boolean publishesDefinitions) {
    runEarlyCommit(() -> hasCommittedEarly |= commitChanges(publishesDefinitions));
  }

  /** Commits the changes so far, except that those which destroy data remain staged. */
  void publishWithoutDrops() {
    if (!definitions.hasDestructiveChange()) {
      commitEarly(/* publishesDefinitions= */ true);
      return;
    }
    runEarlyCommit(
        () -> {
          DeferredDrops drops = new DeferredDrops(definitions);
          hasCommittedEarly |= commitChanges(/* publishesDefinitions= */ true, drops);
          hasDeferredDrops = true;
          retainedNames.addAll(drops.listDescriptions());
          recordStart(session.getPendingWriteId().peekId());
          try {
            drops.stageDrops(session.services.catalogCache().getCached());
          } catch (TermflowException failure) {
            throw UnknownOutcomes.createError("the definitions were applied in part", failure);
          }
        });
  }

  /** Follows the start of a subscription, after which the batch can only end with an error. */
  public void commitDeferredDrops() {
    if (hasDeferredDrops && (block == null || !block.hasOwnChanges())) {
      commitEarly(/* publishesDefinitions= */ true);
    }
  }

  private void runEarlyCommit(Runnable commit) {
    if (block == null) {
      session.batch.commitChanges(session, commit);
    } else {
      commit.run();
      block.handleEarlyCommit();
    }
  }

  /** Publishes the runtime changes that precede BEGIN, if any, and keeps the others staged. */
  void publishRuntimeChanges() {
    publishSeparately(
        count -> definitions.publishRuntimeChanges(count, this::handlePublishedChange));
  }

  /** Publishes the renames of tables that precede BEGIN, if any, and keeps the others staged. */
  void publishRenames() {
    publishSeparately(count -> definitions.publishRenames(count, this::handlePublishedChange));
  }

  private void handlePublishedChange(Relation altered) {
    recordEarlyCommit();
    if (findWrites(altered.id()) instanceof PendingWrites pending) {
      pending.followRename(altered.name());
    }
  }

  /** {@code publisher} receives the number of changes that no savepoint or ROLLBACK must undo. */
  private void publishSeparately(IntConsumer publisher) {
    if (block == null) {
      session.batch.releaseResponses();
      publisher.accept(definitions.getPosition().changeCount());
    } else {
      publisher.accept(block.getInheritedDefinitionCount());
    }
  }

  /** Commits the changes of a batch that has left no block open. */
  public void commitBatch() {
    session.batch.commitChanges(
        session,
        () -> {
          if (block == null) {
            commitChanges(/* publishesDefinitions= */ true);
          }
        });
  }

  /** Returns whether other sessions can see a change. */
  private boolean commitChanges(boolean publishesDefinitions) {
    return commitChanges(publishesDefinitions, /* deferredDrops= */ null);
  }

  private boolean commitChanges(
      boolean publishesDefinitions, @Nullable DeferredDrops deferredDrops) {
    if (isCommitUnrepeatable) {
      markIncomplete();
    }
    boolean hasWrites = !writes.listWrites().isEmpty();
    boolean hasVisibleEffect = false;
    if (hasWrites || (publishesDefinitions && !definitions.isEmpty())) {
      TransactionCommit commit = new TransactionCommit(session, writes, definitions, deferredDrops);
      commit.commitChanges(publishesDefinitions);
      hasVisibleEffect = commit.hasVisibleEffect();
    }
    if (publishesDefinitions) {
      definitions.clear();
      if (deferredDrops == null) {
        hasDeferredDrops = false;
        retainedNames.clear();
      }
    }
    if (block != null) {
      writes.clear();
    } else {
      writes.close();
      if (hasVisibleEffect) {
        session.getSettings().beginTransaction();
      }
    }
    return hasVisibleEffect;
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

  /** Runs BEGIN. The block includes the earlier changes, except writes with a write id. */
  public void beginBlock() {
    if (writes.listWrites().stream().anyMatch(pending -> pending.getWriteId() != null)) {
      commitWritesEarly();
    }
    session.batch.releaseResponses();
    writes.listWrites().forEach(PendingWrites::convertToBlock);
    getStartMicros(session.services.cluster().getWallMicros());
    block = new TransactionBlock(writes, definitions, session.getSettings());
  }

  /**
   * Runs COMMIT or ROLLBACK. A block ends also if its commit fails. Outside a block, {@link
   * CommitPoints} has committed the changes already.
   */
  public void finishExplicitly(boolean isCommit) {
    try {
      if (isCommit && block != null) {
        for (PendingWrites pending : writes.listWrites()) {
          if (pending.getWriteId() != null && TransactionWrites.isStaged(pending)) {
            pending.coverStatements(otherDigest);
          }
        }
        commitChanges(/* publishesDefinitions= */ true);
      }
    } finally {
      block = null;
      startMicros = null;
      commitPrivileges.clear();
      discardChanges();
    }
    if (isCommit) {
      // The client now expects all earlier changes to be stored.
      scope = null;
      hasCommittedEarly = false;
    }
  }

  /** Follows an error. A block keeps its changes only if a savepoint can still need them. */
  void abortChanges() {
    if (block != null) {
      block.markFailed();
    }
    if (block == null || !block.hasSavepoints()) {
      discardChanges();
    }
  }

  /**
   * Returns the session to its state before the first change, so that the statements can run again.
   */
  public void restartTransaction() {
    if (hasDependentStatement) {
      throw new StaleInputException();
    }
    Start first = requireNonNull(start);
    discardChanges();
    session.getSettings().restoreSavepoint(first.settings());
    session.getPendingWriteId().restoreId(first.writeId());
    scope = first.scope();
  }

  /** Returns the error for the client. Any error but 40003 would mean that nothing has changed. */
  public TermflowException describeFailure(TermflowException cause) {
    TermflowException failure = hidesKeys ? ErrorFilter.removeKey(cause) : cause;
    return hasCommittedEarly
        ? UnknownOutcomes.createError(
            "a part of the query or pipeline was applied before it failed with "
                + failure.getSqlState().getCode()
                + (retainedNames.isEmpty()
                    ? ""
                    : ", and the data that it drops remains in "
                        + String.join(", ", retainedNames)),
            failure)
        : failure;
  }

  void hideKeys() {
    hidesKeys = true;
  }

  void recordEarlyCommit() {
    hasCommittedEarly = true;
  }

  public boolean hasCommittedEarly() {
    return hasCommittedEarly;
  }

  void finishBatch() {
    scope = null;
    hasCommittedEarly = false;
    retainedNames.clear();
    readTables.clear();
    uncopiedTables.clear();
    if (block == null) {
      startMicros = null;
      otherDigest = 0;
      commitPrivileges.clear();
      hidesKeys = false;
    }
  }

  void discardChanges() {
    writes.close();
    definitions.clear();
    hasDeferredDrops = false;
    otherDigest = 0;
  }
}
