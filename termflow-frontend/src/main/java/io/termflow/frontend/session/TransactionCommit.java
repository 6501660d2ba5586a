package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.definition.DeferredDrops;
import io.termflow.frontend.definition.IndexBuilds;
import io.termflow.frontend.definition.Publication;
import io.termflow.frontend.definition.StagedDefinitions;
import io.termflow.frontend.definition.ViewBuilder;
import io.termflow.frontend.security.AuditLog;
import io.termflow.frontend.security.Privileges;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.frontend.write.WriteIdScope;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WriteDigest;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One commit of a {@link Transaction}. No commit spans two tables' logs or the catalog, so it first
 * does everything that can fail without a fault or a concurrent change, then stores the writes to
 * existing tables, and publishes the definitions. Only {@link TransactionWrites#listLateWrites}
 * follow those.
 */
final class TransactionCommit {
  private final Session session;
  private final Transaction transaction;
  private final TransactionWrites writes;
  private final StagedDefinitions definitions;
  private final @Nullable DeferredDrops deferredDrops;
  private List<WriteIdScope> recordedScopes = List.of();
  private List<Relation.Table> fencedTables = List.of();
  private boolean hasVisibleEffect;

  TransactionCommit(
      Session session,
      TransactionWrites writes,
      StagedDefinitions definitions,
      @Nullable DeferredDrops deferredDrops) {
    this.deferredDrops = deferredDrops;
    this.session = session;
    transaction = session.getTransaction();
    this.writes = writes;
    this.definitions = definitions;
  }

  /** Returns whether other sessions can see a change. */
  boolean hasVisibleEffect() {
    return hasVisibleEffect;
  }

  /**
   * Without {@code publishesDefinitions}, the definitions stay staged. {@code isFinal} tells
   * whether the write ids end with this commit.
   */
  void commitChanges(boolean publishesDefinitions, boolean isFinal) {
    // The statement that commits a block has just updated the cache.
    CatalogVersion catalog =
        session.isInBlock()
            ? session.services.catalogCache().getCached()
            : session.services.catalogCache().getCurrent(new Cancellation());
    checkPrivileges(catalog);
    List<PendingWrites> tableWrites = writes.prepareCommit(definitions.getCatalog(catalog));
    List<PendingWrites> stagedWrites =
        tableWrites.stream().filter(TransactionWrites::isStaged).toList();
    List<PendingWrites> visibleWrites =
        tableWrites.stream().filter(pending -> !TransactionWrites.isStaged(pending)).toList();
    long definitionDigest = transaction.getOtherDigest();
    if (session.isInBlock()
        ? tryRepeatBlock(tableWrites, definitionDigest)
        : transaction
            .getWriteIds()
            .checkCommit(visibleWrites, definitionDigest, publishesDefinitions, isFinal)) {
      return;
    }
    Set<PendingWrites> lateWrites = writes.listLateWrites();
    if (!publishesDefinitions && !lateWrites.isEmpty()) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "the writes to table \""
              + requireNonNull(lateWrites.iterator().next().getTable()).name()
              + "\" must commit before the end of their query or pipeline, but cannot precede its definitions; add COMMIT after the definitions");
    }
    for (PendingWrites pending : tableWrites) {
      boolean isPublished =
          definitions.isEmpty()
              || (publishesDefinitions
                  && (TransactionWrites.isStaged(pending) || lateWrites.contains(pending)));
      pending.setProgress(
          isPublished ? getPublishedDigest() : 0,
          transaction.getWriteIds().isFinal(pending, isFinal));
    }
    if (!visibleWrites.isEmpty()
        && (visibleWrites.size() > 1 || !definitions.isEmpty() || !isFinal)) {
      // Of two concurrent attempts, only the one that stores the first write continues.
      visibleWrites.getFirst().markExclusive();
    }
    List<PendingWrites> earlyWrites =
        visibleWrites.stream().filter(pending -> !lateWrites.contains(pending)).toList();
    for (PendingWrites pending : lateWrites) {
      Relation.Table table = requireNonNull(pending.getTable());
      if (pending.getScope() != null
          && earlyWrites.isEmpty()
          && definitions.removesColumnName(table)) {
        // No record would precede the publication, so a retry could migrate the table again.
        throw new TermflowException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "a write id cannot cover this migration of table \""
                + table.name()
                + "\", whose writes must follow its definitions; assign only the new columns in it, and send the other changes separately");
      }
    }
    visibleWrites.stream().skip(lateWrites.isEmpty() ? 1 : 0).forEach(PendingWrites::checkCommit);
    if (!publishesDefinitions || definitions.isEmpty()) {
      // A view that starts later would miss the rows that retention removes meanwhile.
      transaction.buildViews();
      fenceTables();
      writes.commitTables(stagedWrites);
      commitVisibleWrites(visibleWrites, publishesDefinitions);
      hasVisibleEffect = !visibleWrites.isEmpty();
      return;
    }
    session.getCancellation().restartTimeout();
    ViewBuilder views = transaction.createViewBuilder();
    // The views fail the commit only on the rows that precede them.
    views.buildViews();
    views.runCommit(
        Stream.concat(stagedWrites.stream(), earlyWrites.stream())
            .map(TransactionWrites::getTableId)
            .toList(),
        () -> writeAndPublish(views, stagedWrites, earlyWrites, isFinal));
    commitLateWrites(views, visibleWrites.stream().filter(lateWrites::contains).toList());
    fencedTables.forEach(table -> transaction.getFences().forgetTable(table.id()));
    if (isFinal || !fencedTables.isEmpty()) {
      transaction.getFences().releaseFences();
    }
    transaction.getWriteIds().recordPublication(recordedScopes, getPublishedDigest(), isFinal);
    IndexBuilds.awaitNewIndexes(session.services, catalog, session.getCancellation());
  }

  /** A retry must not take a publication without its drops for the whole. */
  private long getPublishedDigest() {
    return deferredDrops == null ? transaction.getOtherDigest() : 0;
  }

  private void fenceTables() {
    fencedTables = transaction.fenceTables();
    checkFences(session.services.catalogCache().getCached());
  }

  private void checkFences(CatalogVersion committed) {
    for (Relation.Table table : fencedTables) {
      transaction.getFences().checkFence(table, committed);
      // Another migration can share the fence. Its writes count only if it has changed the columns.
      if (definitions.isDropped(table)
          && !committed.getRelation(table.id()).columns().equals(table.columns())) {
        throw StatementBatch.createConflictError();
      }
    }
  }

  private void writeAndPublish(
      ViewBuilder views,
      List<PendingWrites> stagedWrites,
      List<PendingWrites> visibleWrites,
      boolean isFinal) {
    Cancellation cancellation = session.getCancellation();
    fenceTables();
    if (!stagedWrites.isEmpty()) {
      writes.commitTables(stagedWrites);
      views.awaitViews();
    }
    recordedScopes =
        transaction.getWriteIds().recordInStagedTables(stagedWrites, getPublishedDigest(), isFinal);
    if (!visibleWrites.isEmpty()) {
      definitions.getCatalog(session.services.catalogCache().getCurrent(cancellation));
      commitVisibleWrites(visibleWrites, /* publishesDefinitions= */ true);
    }
    try {
      var publication =
          new Publication(session.services, definitions, views, deferredDrops, cancellation);
      publication.setPrecondition(this::checkFences);
      publication.publishDefinitions(/* followsWrites= */ !visibleWrites.isEmpty());
    } catch (TermflowException failure) {
      AuditLog.recordCommit(session.getSettings(), failure.getSqlState().getCode());
      throw visibleWrites.isEmpty()
              || failure.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN
          ? failure
          : UnknownOutcomes.createError(
              "the writes were applied, and then the definitions failed", failure);
    }
    AuditLog.recordCommit(session.getSettings(), "ok");
    hasVisibleEffect = true;
    transaction.clearDefinitions();
  }

  private void commitLateWrites(ViewBuilder views, List<PendingWrites> lateWrites) {
    if (lateWrites.isEmpty()) {
      return;
    }
    try {
      CatalogVersion catalog = session.services.catalogCache().getCached();
      lateWrites.forEach(pending -> pending.followPublication(catalog));
      commitVisibleWrites(lateWrites, /* publishesDefinitions= */ true);
      views.awaitViews();
    } catch (TermflowException failure) {
      throw UnknownOutcomes.createError(
          "the definitions were applied, and the writes that follow them may have failed", failure);
    }
  }

  /** A block's own revocations wait for its commit, because a rollback must undo them. */
  private void commitVisibleWrites(
      List<PendingWrites> visibleWrites, boolean publishesDefinitions) {
    TransactionBlock block = transaction.findBlock();
    if (!visibleWrites.isEmpty()
        && (publishesDefinitions || block == null || !block.hasOwnChanges())
        && definitions.publishRevocations(visibleWrites.getFirst()::checkCommit)) {
      transaction.recordEarlyCommit();
    }
    writes.commitTables(visibleWrites);
    transaction.getCommitPrivileges().clearWrites();
  }

  private void checkPrivileges(CatalogVersion catalog) {
    Privileges.checkLogin(session.getSettings().getLoginRole(), catalog);
    session.getTransaction().getCommitPrivileges().checkPrivileges(catalog);
  }

  /**
   * Gives each new table the digest of the whole block. Returns true if a table with the name of a
   * written one has recorded the block's write id. The log keeps ids by table, so it cannot detect
   * a repeat on a new table, nor one whose original has created the table.
   */
  private boolean tryRepeatBlock(List<PendingWrites> tableWrites, long otherDigest) {
    PendingWrites first = transaction.findIdentifiedWrites();
    if (first == null || (otherDigest == 0 && !TransactionWrites.isStaged(first))) {
      return false;
    }
    WriteDigest blockDigest = first.getBlockDigest(otherDigest);
    WriteId writeId = requireNonNull(first.getWriteId());
    List<PendingWrites> identified =
        tableWrites.stream().filter(pending -> pending.getWriteId() != null).toList();
    if (identified.isEmpty() && definitions.hasUnrepeatableChange()) {
      throw BatchWriteIds.createUnstoredIdError(writeId);
    }
    for (PendingWrites pending : identified.reversed()) {
      if (TransactionWrites.isStaged(pending) || transaction.isBlockRepeat()) {
        pending.setCommitDigest(blockDigest);
        if (tryRepeatOn(
            requireNonNull(pending.getTable()).name(), writeId.withDigest(blockDigest))) {
          return true;
        }
      } else if (pending.findOriginal() instanceof ProducerPosition original) {
        if (definitions.hasUnrepeatableChange()) {
          // The definitions precede BEGIN, and no record tells whether they took effect.
          throw BatchWriteIds.createPartialRetryError(writeId, BatchWriteIds.UNREPEATABLE_EFFECT);
        }
        // Any other block on an existing table stores only the digest of its writes.
        if (original.digest() instanceof WriteDigest stored && blockDigest.isRepeatOf(stored)) {
          pending.setCommitDigest(blockDigest);
        }
      }
    }
    if (transaction.isBlockRepeat()) {
      throw writeId.createReuseError(requireNonNull(first.getTable()).name());
    }
    return false;
  }

  private boolean tryRepeatOn(String tableName, WriteId writeId) {
    if (!(session.services.catalogCache().getCached().findRelation(tableName)
            instanceof Relation.Table table)
        || session.services.cluster().getSequences(table).getOrDefault(writeId.producer(), -1L)
            < writeId.sequence()) {
      return false;
    }
    // The log reports the original's position, or refuses an older id or another digest.
    session
        .getSettings()
        .setLastWrite(
            session.services.cluster().write(table, new RecordWriteId(0, List.of()), writeId));
    return true;
  }
}
