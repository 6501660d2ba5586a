package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.cluster.ViewWaiter;
import io.termflow.frontend.definition.StagedDefinitions;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.frontend.system.SystemTables;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.UtilityStatement;
import io.termflow.sql.binder.BoundStatement;
import java.util.List;

/**
 * Commits the earlier changes of a {@link Transaction} for the statements that cannot run without.
 */
final class CommitPoints {
  private final Session session;
  private final Transaction transaction;
  private final StagedDefinitions definitions;
  private final Speculation speculation;

  CommitPoints(Session session, Speculation speculation) {
    this.session = session;
    this.speculation = speculation;
    transaction = session.getTransaction();
    definitions = transaction.getDefinitions();
  }

  void prepareUtility(UtilityStatement statement) {
    if (session.isInBlock()) {
      if (statement instanceof UtilityStatement.Flush && hasOnlyInheritedChanges()) {
        commitWithoutDrops();
      }
      return;
    }
    switch (statement) {
      case UtilityStatement.Deallocate _ -> session.batch.releaseResponses();
      // A release could commit writes that exceed a limit, so their error is raised first.
      case UtilityStatement.Rollback _ -> {
        transaction.checkOutcomes();
        session.batch.releaseResponses();
      }
      case UtilityStatement.Commit _ -> transaction.commitBatch();
      case UtilityStatement.Flush _ -> commitWithoutDrops();
      case UtilityStatement.Discard _ -> transaction.commitWritesEarly();
      default -> {}
    }
  }

  /**
   * Returns true if it has published the definitions, so that the statement must be bound again.
   */
  boolean prepareStatement(Execution execution) {
    BoundStatement statement = execution.plan.binding().statement();
    boolean hadDefinitions = !definitions.isEmpty();
    if (session.isInBlock()) {
      prepareInBlock(statement, execution);
    } else if (hasImmediateEffect(statement) || statement instanceof BoundStatement.Subscribe) {
      commitWithoutDrops();
    }
    if (!definitions.isEmpty()) {
      transaction.runWithUnrepeatableCommits(
          () -> prepareForStagedDefinitions(statement, execution));
    }
    return hadDefinitions && definitions.isEmpty();
  }

  /** Follows a statement that has succeeded. */
  void finishStatement(Execution execution) {
    if (hasImmediateEffect(execution.plan.binding().statement())) {
      transaction.recordEarlyCommit();
    }
  }

  /** Returns whether {@code statement} changes the cluster in a way that cannot be staged. */
  static boolean hasImmediateEffect(BoundStatement statement) {
    return statement instanceof BoundStatement.CallProcedure
        || statement instanceof BoundStatement.ResumeTable;
  }

  /** Returns whether a query that has exceeded a limit can read its views' results instead. */
  boolean tryPublishViews(StatementPlan plan, TermflowException failure) {
    if (session.isInBlock()
        || !exceedsLimit(failure)
        || plan.query() == null
        || !plan.readsStagedView()) {
      return false;
    }
    transaction.runWithUnrepeatableCommits(
        () -> transaction.commitEarly(/* publishesDefinitions= */ true));
    return true;
  }

  private static boolean exceedsLimit(TermflowException failure) {
    return failure.getSqlState() == SqlState.OUT_OF_MEMORY
        || failure.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED;
  }

  /**
   * The definitions stay staged if one of them would destroy something that a later error needs.
   */
  private void commitWithoutDrops() {
    transaction.commitEarly(/* publishesDefinitions= */ !definitions.hasDestructiveChange());
  }

  private boolean hasOnlyInheritedChanges() {
    TransactionBlock block = transaction.findBlock();
    return block != null && !block.isFailed() && transaction.hasChanges() && !block.hasOwnChanges();
  }

  /** Commits inherited writes that would make the block refuse {@code statement}. */
  private void prepareInBlock(BoundStatement statement, Execution execution) {
    TransactionBlock block = transaction.findBlock();
    if (block == null || !hasOnlyInheritedChanges()) {
      return;
    }
    boolean startsWriteId =
        session.getPendingWriteId().peekId() != null
            && (statement instanceof BoundStatement.Insert
                || statement instanceof BoundStatement.Update
                || statement instanceof BoundStatement.Delete
                || statement instanceof BoundStatement.CopyFrom);
    if (startsWriteId
        || (execution.plan.query() != null
            && block.isRepeatableRead()
            && transaction.listWrites().stream().anyMatch(PendingWrites::hasChangedRows))) {
      transaction.commitWritesEarly();
    }
  }

  private void prepareForStagedDefinitions(BoundStatement statement, Execution execution) {
    Relation target =
        switch (statement) {
          case BoundStatement.ResumeTable resume -> resume.table();
          case BoundStatement.Subscribe subscribe -> subscribe.view();
          case BoundStatement.ExplainView explain when explain.isAnalyzed() -> explain.view();
          case BoundStatement.Explain _ -> null;
          default ->
              execution.views.views().stream()
                  .filter(ProvisionalIds::isProvisional)
                  .findFirst()
                  .orElse(null);
        };
    if (target != null && ProvisionalIds.isProvisional(target)) {
      checkOutsideBlock("\"" + target.name() + "\" does not run");
      transaction.commitEarly(/* publishesDefinitions= */ true);
    } else if (!(statement instanceof BoundStatement.Explain)) {
      prepareQuery(execution);
    }
  }

  private void prepareQuery(Execution execution) {
    List<Relation> relations = execution.getRelations();
    for (Relation relation : relations) {
      // Only the committed name fences the writers of the old one, whose rows this query would
      // miss.
      if (relation instanceof Relation.Table table
          && !ProvisionalIds.isProvisional(table)
          && !table.name().equals(definitions.getCommittedName(table))) {
        checkOutsideBlock("table \"" + table.name() + "\" cannot be read under its new name");
        publishAfterSpeculation();
        return;
      }
    }
    if (!session.isInBlock() && relations.stream().anyMatch(SystemTables::isClusterTable)) {
      publishAfterSpeculation();
    } else if (execution.plan.query() != null
        && execution.plan.readsStagedView()
        && !execution.views.viewIds().isEmpty()) {
      awaitInputViews(execution);
    }
  }

  /** A new view contains all earlier writes, also those that reach it through other views. */
  private void awaitInputViews(Execution execution) {
    if (!session.isInBlock()
        && execution.views.views().stream()
            .flatMap(view -> execution.plan.catalog().listUpstream(view).stream())
            .anyMatch(input -> transaction.findWrites(input.id()) != null)) {
      transaction.commitWritesEarly();
    }
    ViewWaiter.awaitViews(
        execution.cluster,
        execution.plan.catalog().getCommitted(),
        execution.views.viewIds(),
        execution.cancellation);
    execution.loadEpochs();
  }

  /**
   * The rest of the batch first runs on the staged definitions, so that its errors change nothing.
   */
  private void publishAfterSpeculation() {
    if (!speculation.trySkipPublication()) {
      transaction.commitEarly(/* publishesDefinitions= */ true);
    }
  }

  private void checkOutsideBlock(String problem) {
    if (session.isInBlock()) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          problem + " before its transaction block commits; commit first");
    }
  }
}
