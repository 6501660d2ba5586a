package io.termflow.frontend.session;

import io.termflow.core.TermflowException;
import io.termflow.frontend.statement.PreparedStatement;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.ast.UtilityStatement;
import org.jspecify.annotations.Nullable;

/**
 * Finds the failing statement of a batch before a FLUSH or another early commit publishes the
 * earlier changes. That commit is skipped, and the later statements are buffered and staged, as
 * long as they would have the same errors. Unless one fails, the {@link StatementBatch} then
 * replays all statements in order, so a speculation has no effect other than an earlier error.
 */
final class Speculation {
  /** The rows of a query are withheld until the replay. */
  private static final long MAX_RESULT_BYTES = 1 << 20;

  private final Session session;
  private final StatementBinder binder;
  private boolean hasSkippedFlush;

  /** Whether a FLUSH has run without the pending changes. */
  private boolean hasIncompleteFlush;

  Speculation(Session session, StatementBinder binder) {
    this.session = session;
    this.binder = binder;
  }

  /**
   * Returns the result of a FLUSH that is skipped, or null if it must run. While a publication is
   * skipped, it runs without a commit.
   */
  @Nullable Result trySkipFlush() {
    Transaction transaction = session.getTransaction();
    if (session.batch.isSpeculating() && !hasSkippedFlush) {
      hasIncompleteFlush = true;
      return null;
    }
    if (!session.batch.isSpeculating()
        && (!transaction.hasImplicitChanges()
            || !transaction.hasChangesToFlush()
            || session.batch.isLastStatement()
            || !tryStart())) {
      return null;
    }
    hasSkippedFlush = true;
    return Result.fromTag("FLUSH");
  }

  boolean hasSkippedFlush() {
    return hasSkippedFlush && session.batch.isSpeculating();
  }

  /**
   * Throws the error of a write. If a publication was skipped, it also builds the staged views. Any
   * error that the size of the speculation or a concurrent change can cause is left to the replay.
   */
  void checkChanges() {
    Transaction transaction = session.getTransaction();
    try {
      transaction.checkOutcomes();
    } catch (TermflowException failure) {
      if (failure.getSqlState().isDataError()) {
        throw failure;
      }
    }
    transaction.getWriteIds().loadRenamedTables();
    try {
      if (hasSkippedFlush) {
        // The replay commits its copies at the FLUSH, before it reaches the drops.
        transaction.fenceTables();
      } else {
        transaction.buildViews();
      }
    } catch (TermflowException failure) {
      if (!failure.getSqlState().getCode().startsWith("40")) {
        throw failure;
      }
    }
  }

  /** Returns false if the running statement needs the earlier changes to be published now. */
  boolean trySkipPublication() {
    return session.getTransaction().getWriteIds().withholdsDefinitions() || trySkipCommit();
  }

  /** Returns false if the running statement needs the earlier writes to commit now. */
  boolean trySkipCommit() {
    return session.batch.isSpeculating() || tryStart();
  }

  private boolean tryStart() {
    hasSkippedFlush = false;
    hasIncompleteFlush = false;
    return session.batch.tryStartSpeculation();
  }

  /** Ends the speculation if {@code statement} can depend on a skipped commit. */
  void checkStatement(PreparedStatement statement) {
    if (session.batch.isSpeculating() && !isIndependent(statement)) {
      throw StatementBatch.createConflictError();
    }
  }

  /**
   * Ends the speculation if {@code result}, which holds {@code byteCount}, is too large to
   * withhold.
   */
  void checkResult(Result result, long byteCount) {
    if (session.batch.isSpeculating()
        && result.columns() != null
        && (result.rows().hasRemainder() || byteCount > MAX_RESULT_BYTES)) {
      throw StatementBatch.createConflictError();
    }
  }

  private boolean isIndependent(PreparedStatement statement) {
    StatementNode node = statement.parsed.node;
    if (node == null || node instanceof UtilityStatement || statement.readsClientData()) {
      return node instanceof UtilityStatement.Flush
          || node instanceof UtilityStatement.ChangeAccess
          || (!hasSkippedFlush && node instanceof UtilityStatement.SetVariable);
    }
    if (!hasSkippedFlush && !hasIncompleteFlush) {
      return true;
    }
    try {
      StatementPlan plan = binder.bindWithCachedCatalog(statement);
      if (!hasSkippedFlush) {
        return !readsUnflushedView(plan);
      }
      // A query needs a dry run of all earlier changes, which the skipped commits would have
      // bounded.
      return plan.query() == null
          && !statement.returnsRows()
          && !plan.binding().usesSessionFunctions()
          && !CommitPoints.hasImmediateEffect(plan.binding().statement());
    } catch (TermflowException failure) {
      // The caller reports the error when it binds the statement.
      return true;
    }
  }

  private boolean readsUnflushedView(StatementPlan plan) {
    Transaction transaction = session.getTransaction();
    return plan.query() instanceof StatementPlan.PlannedQuery query
        && (!plan.epochArguments().isEmpty()
            ? transaction.hasWrites()
            : query.relations().stream()
                .anyMatch(
                    relation ->
                        relation instanceof Relation.View
                            && (transaction.getDefinitions().hasRuntimeChange()
                                || transaction.hasWritesTo(
                                    plan.catalog().listUpstream(relation)))));
  }
}
