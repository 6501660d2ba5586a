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
import io.termflow.frontend.write.TruncatedWriteIds;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One commit of a {@link Transaction}. No commit spans two tables' logs or the catalog, so it first
 * does everything that can fail without a fault or a concurrent change, then stores the writes to
 * existing tables, and publishes the definitions last.
 */
final class TransactionCommit {
  private final Session session;
  private final TransactionWrites writes;
  private final StagedDefinitions definitions;
  private final @Nullable DeferredDrops deferredDrops;
  private boolean hasVisibleEffect;

  TransactionCommit(
      Session session,
      TransactionWrites writes,
      StagedDefinitions definitions,
      @Nullable DeferredDrops deferredDrops) {
    this.deferredDrops = deferredDrops;
    this.session = session;
    this.writes = writes;
    this.definitions = definitions;
  }

  /** Returns whether other sessions can see a change. */
  boolean hasVisibleEffect() {
    return hasVisibleEffect;
  }

  /** Without {@code publishesDefinitions}, the definitions stay staged. */
  void commitChanges(boolean publishesDefinitions) {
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
    if (session.isInBlock() && stagedWrites.stream().anyMatch(this::tryRepeatBlock)) {
      return;
    }
    visibleWrites.stream().skip(1).forEach(PendingWrites::checkCommit);
    if (!publishesDefinitions || definitions.isEmpty()) {
      // A view that starts later would miss the rows that retention removes meanwhile.
      session.getTransaction().buildViews();
      writes.commitTables(stagedWrites);
      commitVisibleWrites(visibleWrites, publishesDefinitions);
      hasVisibleEffect = !visibleWrites.isEmpty();
      return;
    }
    session.getCancellation().restartTimeout();
    // The views of a table that is truncated and filled must not fail because it was empty between.
    Map<Boolean, List<PendingWrites>> stagedWritesByRefill =
        stagedWrites.stream()
            .collect(
                Collectors.partitioningBy(
                    pending -> requireNonNull(pending.getTable()).originId() != 0));
    writes.commitTables(requireNonNull(stagedWritesByRefill.get(true)));
    List<PendingWrites> laterWrites = requireNonNull(stagedWritesByRefill.get(false));
    ViewBuilder views = session.getTransaction().createViewBuilder();
    // The views fail the commit only on the rows that precede them.
    views.buildViews();
    views.runCommit(
        Stream.concat(laterWrites.stream(), visibleWrites.stream())
            .map(pending -> requireNonNull(pending.getTable()).id())
            .toList(),
        () -> writeAndPublish(views, laterWrites, visibleWrites));
    IndexBuilds.awaitNewIndexes(session.services, catalog, session.getCancellation());
  }

  private void writeAndPublish(
      ViewBuilder views, List<PendingWrites> stagedWrites, List<PendingWrites> visibleWrites) {
    Cancellation cancellation = session.getCancellation();
    if (!stagedWrites.isEmpty()) {
      writes.commitTables(stagedWrites);
      views.awaitViews();
    }
    copyTruncatedWriteIds();
    if (!visibleWrites.isEmpty()) {
      definitions.getCatalog(session.services.catalogCache().getCurrent(cancellation));
      commitVisibleWrites(visibleWrites, /* publishesDefinitions= */ true);
    }
    try {
      new Publication(session.services, definitions, views, deferredDrops, cancellation)
          .publishDefinitions(/* followsWrites= */ !visibleWrites.isEmpty());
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
  }

  /** Follows the writes to the new tables, which would otherwise repeat those of the old ones. */
  private void copyTruncatedWriteIds() {
    definitions
        .listTruncatedTables()
        .forEach(
            (truncated, successor) ->
                TruncatedWriteIds.copyIds(
                    session.services.cluster(),
                    truncated,
                    definitions.prepareWrite(successor),
                    session.getCancellation()));
  }

  /** A block's own revocations wait for its commit, because a rollback must undo them. */
  private void commitVisibleWrites(
      List<PendingWrites> visibleWrites, boolean publishesDefinitions) {
    Transaction transaction = session.getTransaction();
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
   * Returns true if the table that a block's new table would replace has recorded the block's write
   * id or a later one. The log keeps ids by table, so it cannot detect a repeat on the new table.
   */
  private boolean tryRepeatBlock(PendingWrites staged) {
    WriteId writeId = staged.getWriteIdWithDigest();
    if (writeId == null
        || !(session
                .services
                .catalogCache()
                .getCached()
                .findRelation(requireNonNull(staged.getTable()).name())
            instanceof Relation.Table replaced)
        || session.services.cluster().getSequences(replaced).getOrDefault(writeId.producer(), -1L)
            < writeId.sequence()) {
      return false;
    }
    // The log reports the original's position, or refuses an older id.
    session
        .getSettings()
        .setLastWrite(
            session.services.cluster().write(replaced, new RecordWriteId(0, List.of()), writeId));
    return true;
  }
}
