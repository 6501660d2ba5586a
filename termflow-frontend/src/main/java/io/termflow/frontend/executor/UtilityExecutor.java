package io.termflow.frontend.executor;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.ViewWaiter;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.session.Transaction;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.ResultColumns;
import io.termflow.frontend.write.PendingWriteId;
import io.termflow.frontend.write.PendingWrites;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.UtilityStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the statements that name no relation: settings, transaction control and FLUSH. */
final class UtilityExecutor {

  private final Session session;
  private final Settings settings;
  private final ClusterGateway cluster;

  UtilityExecutor(Session session) {
    this.session = session;
    settings = session.getSettings();
    cluster = session.services.cluster();
  }

  Result executeStatement(UtilityStatement statement) {
    return switch (statement) {
      case UtilityStatement.SetVariable set ->
          setVariable("SET", set.name(), set.value(), set.isLocal());
      case UtilityStatement.ResetVariable reset ->
          reset.name().equals("all")
              ? resetAll("RESET")
              : setVariable("RESET", reset.name(), null, false);
      case UtilityStatement.ShowVariable show -> showVariable(show.name());
      case UtilityStatement.SetTransaction set -> setModes("SET", set.modes(), set.isSession());
      case UtilityStatement.Begin begin -> beginTransaction(begin);
      case UtilityStatement.Commit _ -> finishTransaction(!session.isTransactionFailed());
      case UtilityStatement.Rollback _ -> finishTransaction(false);
      case UtilityStatement.Deallocate deallocate -> deallocateStatement(deallocate.name());
      case UtilityStatement.Discard discard -> discardState(discard.target());
      case UtilityStatement.CreateSavepoint(String name) -> {
        getTransaction("SAVEPOINT").createSavepoint(name, ++session.savepointCount, settings);
        session.getPendingWriteId().handleSavepoint();
        yield Result.fromTag("SAVEPOINT");
      }
      case UtilityStatement.ReleaseSavepoint(String name) -> {
        getTransaction("RELEASE SAVEPOINT").releaseSavepoint(name);
        yield Result.fromTag("RELEASE");
      }
      case UtilityStatement.RollbackToSavepoint(String name) -> {
        session.restoredSavepoint =
            getTransaction("ROLLBACK TO SAVEPOINT").rollBackToSavepoint(name, settings);
        session.getPendingWriteId().handleRollbackToSavepoint();
        yield Result.fromTag("ROLLBACK");
      }
      case UtilityStatement.ReleaseResources(String tag) -> Result.fromTag(tag);
      case UtilityStatement.Flush _ -> flushViews();
      case UtilityStatement.RoleStatement role ->
          UnknownOutcomes.applyStatement(
              role, () -> new RoleExecutor(session).executeStatement(role));
    };
  }

  private Transaction getTransaction(String command) {
    if (session.transaction == null) {
      throw new TermflowException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, command + " can only be used in transaction blocks");
    }
    return session.transaction;
  }

  private Result setVariable(String tag, String name, @Nullable String value, boolean isLocal) {
    // An implicit transaction pins nothing, so it has no isolation level.
    if (isLocal
        && !session.isInTransaction()
        && (name.equals("transaction_isolation")
            || (session.batch.isFirstStatement() && session.batch.isLastStatement()))) {
      session.client.sendWarning(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "SET LOCAL can only be used in transaction blocks");
    } else if (name.equals(PendingWriteId.SETTING_NAME)) {
      session.getPendingWriteId().setValue(value, isLocal, session.isInTransaction());
    } else {
      settings.setValue(name, value, isLocal);
    }
    return Result.fromTag(tag);
  }

  private Result resetAll(String tag) {
    settings.resetAll();
    session.getPendingWriteId().discardId();
    return Result.fromTag(tag);
  }

  private Result showVariable(String name) {

    List<List<Value>> rows =
        switch (name) {
          case "all" ->
              settings.getAllValues().entrySet().stream()
                  .map(entry -> List.of(Value.of(entry.getKey()), Value.of(entry.getValue())))
                  .toList();
          case PendingWriteId.SETTING_NAME ->
              List.of(List.of(Value.of(session.getPendingWriteId().formatValue())));
          default -> List.of(List.of(Value.of(settings.getValue(name))));
        };
    return Result.fromRows("SHOW", ResultColumns.describeShow(name), rows);
  }

  private Result setModes(String tag, UtilityStatement.TransactionModes modes, boolean isSession) {
    String prefix = isSession ? "default_transaction_" : "transaction_";
    if (modes.isolationLevel() != null) {
      setVariable(tag, prefix + "isolation", modes.isolationLevel(), !isSession);
    }
    if (modes.isReadOnly() != null) {
      setVariable(tag, prefix + "read_only", modes.isReadOnly().toString(), !isSession);
    }
    return Result.fromTag(tag);
  }

  private Result beginTransaction(UtilityStatement.Begin begin) {
    if (session.isInTransaction()) {
      session.client.sendWarning(
          SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    } else {
      PendingWrites inherited = session.implicit.transferToBlock();
      session.transaction =
          new Transaction(
              session.implicit.getStartMicros(cluster.getWallMicros()),
              inherited != null
                  ? inherited
                  : new PendingWrites(session.services, session.createReservation(), false));
      settings.beginBlock();
    }
    return setModes(begin.commandTag(), begin.modes(), false);
  }

  /** The block ends also if its write fails. */
  private Result finishTransaction(boolean isCommit) {
    Transaction transaction = session.transaction;
    session.implicit.clearStartTime();
    if (transaction == null) {
      session.client.sendWarning(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
      if (isCommit) {
        settings.finishTransaction(true);
        session.getPendingWriteId().finishTransaction(true);
      } else {
        session.abortTransaction();
      }
    } else {
      session.transaction = null;
      boolean isCommitted = false;
      try (transaction) {
        if (isCommit) {
          transaction.commitChanges(session);
        }
        isCommitted = isCommit;
      } finally {
        settings.finishTransaction(isCommitted);
        session.getPendingWriteId().finishTransaction(isCommitted);
      }
    }
    if (isCommit) {
      session.implicit.recordExplicitCommit();
    }
    return Result.fromTag(isCommit ? "COMMIT" : "ROLLBACK");
  }

  private Result deallocateStatement(@Nullable String name) {
    if (name == null) {
      session.getPreparedStatements().removeAll();
      return Result.fromTag("DEALLOCATE ALL");
    }
    session.getPreparedStatements().getStatement(name);
    session.getPreparedStatements().removeStatement(name);
    return Result.fromTag("DEALLOCATE");
  }

  private Result discardState(String target) {
    if (!target.equals("ALL")) {
      return Result.fromTag("DISCARD " + target);
    }
    session.checkOutsideTransaction("DISCARD ALL");
    session.getPreparedStatements().removeAll();
    return resetAll("DISCARD ALL");
  }

  private Result flushViews() {
    for (Relation.View view :
        ViewWaiter.flushViews(
            cluster, session.services.catalogCache(), session.getCancellation())) {
      session.unflushedViewIds.add(view.getFirstViewId());
      session.client.sendWarning(
          SqlState.WARNING,
          "FLUSH skipped materialized view \""
              + view.name()
              + "\", because it or one of its inputs is suspended; see termflow.views");
    }
    return Result.fromTag("FLUSH");
  }
}
