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
import io.termflow.frontend.write.WriteFences;
import io.termflow.frontend.write.WriteIdScope;
import io.termflow.frontend.write.WriteRequest;
import io.termflow.protocol.message.CatalogMessage.CatalogChange;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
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
      Settings.Savepoint settings,
      @Nullable WriteId writeId,
      List<WriteIdScope> scopes,
      long otherDigest) {}

  /** Ends the retries of a commit, which would not repeat the running statement. */
  private static final class StaleInputException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Session session;
  private final StagedDefinitions definitions;
  private final TransactionWrites writes;
  private final BatchWriteIds writeIds;
  private final WriteFences fences;

  /** The relations and columns that an early publication has renamed instead of dropping them. */
  private final List<String> retainedNames = new ArrayList<>();

  private final RepeatableReads repeatableReads = new RepeatableReads();
  private final CommitPrivileges commitPrivileges = new CommitPrivileges();
  private @Nullable TransactionBlock block;
  private @Nullable Start start;
  private @Nullable Long startMicros;

  /**
   * Covers the definitions, and a block's writes to any table but the first. It is 0 without any.
   */
  private long otherDigest;

  /** Whether the batch or block has updated a table whose keys its role may not read. */
  private boolean hidesKeys;

  private boolean hasCommittedEarly;
  private boolean hasDeferredDrops;
  private boolean hasDependentStatement;

  /** Whether the block has a change that only its repeat can have, so COMMIT must store nothing. */
  private boolean isBlockRepeat;

  Transaction(Session session) {
    this.session = session;
    definitions = new StagedDefinitions(session.services);
    fences = new WriteFences(session.services);
    writes = new TransactionWrites(session, definitions, fences);
    writeIds = new BatchWriteIds(session.services, definitions);
  }

  public WriteFences getFences() {
    return fences;
  }

  public RepeatableReads getRepeatableReads() {
    return repeatableReads;
  }

  BatchWriteIds getWriteIds() {
    return writeIds;
  }

  long getOtherDigest() {
    return otherDigest;
  }

  boolean isBlockRepeat() {
    return isBlockRepeat;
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
        && writeIds.findScope() == null
        && session.batch.isLastStatement();
  }

  /** Returns whether an earlier statement's write id covers the next write. */
  public boolean isCoveredByWriteId() {
    return block == null ? writeIds.findScope() != null : findIdentifiedWrites() != null;
  }

  /** Returns whether an earlier attempt has applied a statement of the batch. */
  public boolean isRetry() {
    return writeIds.isRetry();
  }

  /** Returns the writes of the statement that has consumed the block's write id. */
  @Nullable PendingWrites findIdentifiedWrites() {
    return writes.listWrites().stream()
        .filter(pending -> pending.getWriteId() != null)
        .findFirst()
        .orElse(null);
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
    if (block instanceof TransactionBlock open) {
      checkUnlessRepeat(() -> open.checkDefinition(command), /* newWrites= */ null);
      open.beginDefinition(change, boundRelations);
    }
    recordStart(session.getPendingWriteId().peekId());
    commitPrivileges.addDefinition(
        session.getSettings().getCurrentRoleName(),
        boundRelations,
        session.services.catalogCache().getCached());
    return definitions.addChange(change, boundRelations);
  }

  /**
   * Runs a block's {@code check} of atomicity. The original of a repeat has passed it, because the
   * tables that exist now were new then.
   */
  private void checkUnlessRepeat(Runnable check, @Nullable PendingWrites newWrites) {
    try {
      check.run();
    } catch (TermflowException refusal) {
      PendingWrites identified = newWrites != null ? newWrites : findIdentifiedWrites();
      if (!isBlockRepeat && (identified == null || identified.findOriginal() == null)) {
        throw refusal;
      }
      isBlockRepeat = true;
    }
  }

  /** Precedes an UPDATE, DELETE or upsert. */
  public void checkMutation(String command, Relation.Table table) {
    if (block instanceof TransactionBlock open) {
      checkUnlessRepeat(() -> open.checkMutation(command, table), /* newWrites= */ null);
      open.checkIsolation(command, table);
    } else {
      repeatableReads.checkMutation(command, table);
    }
  }

  /** Precedes the query of a write to {@code target}, which a later drop must not outrun. */
  public void recordInputs(Relation.Table target, List<Relation> inputs) {
    if (block == null
        ? session.batch.isKnownLastStatement() && definitions.isEmpty() && !isCoveredByWriteId()
        : !ProvisionalIds.isProvisional(target)) {
      return;
    }
    for (Relation input : inputs) {
      if (input instanceof Relation.Table
          && session.services.catalogCache().getCached().findRelation(input.id())
              instanceof Relation.Table table
          && table.kafka() == null
          && table.source() == null) {
        fences.recordRead(
            table,
            block == null ? null : block.getPinnedTables().get(table.id()),
            session.getCancellation());
      }
    }
  }

  /** Fences and returns the tables whose copied values the definitions drop or rename. */
  List<Relation.Table> fenceTables() {
    List<Relation.Table> tables = new ArrayList<>();
    if (!definitions.hasUnrepeatableChange() || writeIds.withholdsDefinitions()) {
      return tables;
    }
    for (Relation relation : session.services.catalogCache().getCached().getRelations()) {
      boolean isDerived =
          fences.isObserved(relation.id())
              || (findWrites(relation.id()) instanceof PendingWrites pending
                  && pending.hasChangedRows());
      if (isDerived
          && relation instanceof Relation.Table table
          && (definitions.isDropped(table)
              ? fences.isRead(table.id())
              : definitions.removesColumnName(table))) {
        fences.fenceTable(table);
        tables.add(table);
      }
    }
    return tables;
  }

  private void recordStart(@Nullable WriteId writeId) {
    if (!hasChanges()) {
      start =
          new Start(
              session.getSettings().createSavepoint(), writeId, writeIds.copyScopes(), otherDigest);
    }
  }

  /** Returns whether {@code statement} on {@code table} cannot commit with the earlier writes. */
  boolean closesCycle(Relation.Table table, boolean isMutation) {
    return block == null
        && (isMutation || isCoveredByWriteId())
        && writes.getOrder().closesCycle(table.id());
  }

  /**
   * Commits the earlier writes if a statement on {@code table} cannot be part of the same write.
   */
  public void prepareWrite(Relation.Table table, @Nullable WriteId writeId) {
    PendingWrites pending = writes.findWrites(table.id());
    if (pending != null
        && (writeId != null
            || (pending.getScope() != null && pending.getScope() != writeIds.findScope()))) {
      commitWritesEarly();
    }
  }

  /**
   * Precedes {@link #beginWrite} if a write id covers the statement. Returns the row count of its
   * original, or null if the statement must run.
   */
  public @Nullable Long tryRepeatWrite(
      Relation.Table table,
      @Nullable WriteId writeId,
      WriteRequest request,
      List<Relation> inputs) {
    if (block != null) {
      return null;
    }
    recordStart(writeId);
    if (writeId != null) {
      writeIds.beginScope(writeId, writes.listWrites());
    }
    if (findWrites(table.id()) instanceof PendingWrites pending && pending.getScope() == null) {
      return null;
    }
    WriteIdScope.Repeat repeat = writeIds.tryRepeatStatement(table, request, expandInputs(inputs));
    if (repeat == null) {
      return null;
    }
    writes.recordRepeat();
    session.getSettings().setLastWrite(repeat.position());
    return repeat.rowCount();
  }

  private Set<Long> expandInputs(List<Relation> inputs) {
    return inputs.isEmpty()
        ? Set.of()
        : writes.getOrder().expandInputs(inputs.stream().map(Relation::id).toList());
  }

  public PendingWrites beginWrite(Relation.Table table, @Nullable WriteId writeId) {
    if (block instanceof TransactionBlock open) {
      return beginBlockWrite(open, table, writeId);
    }
    WriteIdScope scope = writeIds.findScope();
    if (scope == null) {
      recordStart(writeId);
    }
    PendingWrites pending = writes.openWrites(table, /* isImplicit= */ true);
    if (scope == null) {
      pending.beginStatement(table, null);
    } else {
      pending.beginInScope(table, scope);
    }
    return pending;
  }

  /** The block's id covers every table that it writes, unless that has inherited writes. */
  private PendingWrites beginBlockWrite(
      TransactionBlock open, Relation.Table table, @Nullable WriteId writeId) {
    open.checkWriteId(table, writeId);
    WriteId id =
        findIdentifiedWrites() instanceof PendingWrites first ? first.getWriteId() : writeId;
    PendingWrites pending = writes.openWrites(table, /* isImplicit= */ false);
    pending.beginStatement(table, id);
    checkUnlessRepeat(() -> open.checkWrite(table), writeId == null ? null : pending);
    return pending;
  }

  /**
   * Follows a write statement.
   *
   * @param request null unless a write id covers it
   * @param inputs the relations that its query reads
   */
  public void finishWrite(
      PendingWrites pending,
      @Nullable WriteRequest request,
      List<Relation> inputs,
      boolean isMutation) {
    Relation.Table table = requireNonNull(pending.getTable());
    writes
        .getOrder()
        .addStatement(table.id(), expandInputs(inputs), isMutation || pending.getScope() != null);
    if (request == null) {
      return;
    }
    if (block != null && pending != findIdentifiedWrites()) {
      otherDigest = RequestDigest.combineValues(otherDigest, request.value());
    }
    pending.recordRequest(request, session.getCreatedTables().containsTable(table));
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
      hasCommittedEarly |= commitChanges(/* publishesDefinitions= */ false, /* isFinal= */ false);
    }
  }

  public void prepareRead(List<Relation> relations) {
    for (Relation relation : relations) {
      if (block == null && findWrites(relation.id()) instanceof PendingWrites pending) {
        pending.markExclusive();
      }
    }
  }

  /**
   * Lets a new view start on the rows that precede it in staged tables, so that it has a result
   * even if a later row suspends it. A savepoint could not undo those writes.
   */
  public void storeViewInput(List<Relation> inputs) {
    if (block == null) {
      writes.listWrites().forEach(pending -> pending.setProgress(0, /* isFinal= */ false));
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
    runEarlyCommit(
        () -> hasCommittedEarly |= commitChanges(publishesDefinitions, /* isFinal= */ false));
  }

  /** Commits the changes so far, except that those which destroy data remain staged. */
  void publishWithoutDrops() {
    if (!definitions.hasDestructiveChange()) {
      commitEarly(/* publishesDefinitions= */ true);
      return;
    }
    runEarlyCommit(() -> commitAndDeferDrops(/* isFinal= */ false));
  }

  private void commitAndDeferDrops(boolean isFinal) {
    DeferredDrops drops = new DeferredDrops(definitions);
    hasCommittedEarly |= commitChanges(/* publishesDefinitions= */ true, isFinal, drops);
    hasDeferredDrops = true;
    retainedNames.addAll(drops.listDescriptions());
    recordStart(session.getPendingWriteId().peekId());
    try {
      drops.stageDrops(session.services.catalogCache().getCached());
    } catch (TermflowException failure) {
      throw UnknownOutcomes.createError("the definitions were applied in part", failure);
    }
  }

  boolean hasLateWrites() {
    return !writes.listLateWrites().isEmpty();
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
            commitAll();
          }
        });
  }

  /**
   * Commits a pipeline at a Sync that its driver has inserted into a longer batch. Its write id
   * also covers the next pipeline, unless {@link #endWriteId} precedes that.
   */
  public void commitBatchPart() {
    if (block != null || writeIds.findScope() == null || !definitions.isEmpty()) {
      commitBatch();
      return;
    }
    session.batch.commitChanges(
        session,
        () -> {
          writeIds.checkNoRecordIsDivided();
          commitChanges(/* publishesDefinitions= */ true, /* isFinal= */ false);
        });
    writeIds.retainScope();
  }

  public void endWriteId() {
    writeIds.clear();
  }

  /** No drop precedes a write, so writes that must follow the publication divide it in two. */
  private void commitAll() {
    if (!definitions.hasDestructiveChange() || !hasLateWrites()) {
      commitChanges(/* publishesDefinitions= */ true, /* isFinal= */ true);
      return;
    }
    commitAndDeferDrops(/* isFinal= */ true);
    try {
      commitChanges(/* publishesDefinitions= */ true, /* isFinal= */ true);
    } catch (TermflowException failure) {
      throw UnknownOutcomes.createError("the writes were applied, and then a drop failed", failure);
    }
  }

  /** Returns whether other sessions can see a change. */
  private boolean commitChanges(boolean publishesDefinitions, boolean isFinal) {
    return commitChanges(publishesDefinitions, isFinal, /* deferredDrops= */ null);
  }

  private boolean commitChanges(
      boolean publishesDefinitions, boolean isFinal, @Nullable DeferredDrops deferredDrops) {
    boolean hasWrites = !writes.listWrites().isEmpty();
    boolean hasVisibleEffect = false;
    if (hasWrites || (publishesDefinitions && !definitions.isEmpty())) {
      TransactionCommit commit = new TransactionCommit(session, writes, definitions, deferredDrops);
      commit.commitChanges(publishesDefinitions, isFinal);
      hasVisibleEffect = commit.hasVisibleEffect();
    } else if (isFinal) {
      writeIds.checkCommit(List.of(), otherDigest, publishesDefinitions, /* isFinal= */ true);
      if (hasDeferredDrops && definitions.isEmpty()) {
        writeIds.recordPublication(List.of(), otherDigest, /* isFinal= */ true);
      }
    }
    fences.markCommitted();
    if (publishesDefinitions) {
      clearDefinitions();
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

  /** Follows a publication or a rollback. */
  void clearDefinitions() {
    definitions.clear();
    writeIds.forgetStagedTables();
    writes.getOrder().clear();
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
    if (findIdentifiedWrites() != null || writeIds.isRetry()) {
      runEarlyCommit(
          () ->
              hasCommittedEarly |=
                  commitChanges(/* publishesDefinitions= */ false, /* isFinal= */ true));
    }
    writeIds.clear();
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
        commitAll();
      }
    } finally {
      block = null;
      startMicros = null;
      isBlockRepeat = false;
      commitPrivileges.clear();
      discardChanges();
      fences.forgetTables();
      repeatableReads.clear();
    }
    if (isCommit) {
      // The client now expects all earlier changes to be stored.
      writeIds.clear();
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
    writeIds.restoreScopes(first.scopes());
    repeatableReads.clear();
    otherDigest = first.otherDigest();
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
    writeIds.finishBatch();
    repeatableReads.clear();
    hasCommittedEarly = false;
    retainedNames.clear();
    fences.releaseFences();
    if (block == null) {
      fences.forgetTables();
      startMicros = null;
      otherDigest = 0;
      commitPrivileges.clear();
      hidesKeys = false;
    }
  }

  void discardChanges() {
    writes.close();
    clearDefinitions();
    fences.discardUncommitted();
    hasDeferredDrops = false;
    otherDigest = 0;
  }
}
