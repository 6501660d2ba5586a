package io.termflow.frontend.executor;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.ViewWaiter;
import io.termflow.frontend.security.Privileges;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.settings.Settings;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.ResultColumns;
import io.termflow.frontend.write.PendingWriteId;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.UtilityStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the statements without expressions: settings, transaction control and FLUSH. */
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
        session.createSavepoint(name);
        session.getPendingWriteId().handleSavepoint();
        yield Result.fromTag("SAVEPOINT");
      }
      case UtilityStatement.ReleaseSavepoint(String name) -> {
        session.releaseSavepoint(name);
        yield Result.fromTag("RELEASE");
      }
      case UtilityStatement.RollbackToSavepoint(String name) -> {
        session.rollBackToSavepoint(name);
        session.getPendingWriteId().handleRollbackToSavepoint();
        yield Result.fromTag("ROLLBACK");
      }
      case UtilityStatement.NoOperation(String tag) -> Result.fromTag(tag);
      case UtilityStatement.Flush _ -> flushViews();
      case UtilityStatement.ChangeAccess change ->
          new AccessExecutor(session, change).executeStatement();
    };
  }

  private Result setVariable(String tag, String name, @Nullable String value, boolean isLocal) {
    // An implicit transaction pins nothing, so it has no isolation level.
    if (isLocal
        && !session.isInBlock()
        && (name.equals("transaction_isolation")
            || (session.batch.isFirstStatement() && session.batch.isLastStatement()))) {
      session.client.sendWarning(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "SET LOCAL can only be used in transaction blocks");
    } else if (name.equals(PendingWriteId.SETTING_NAME)) {
      session.getPendingWriteId().setValue(value, isLocal, session.isInBlock());
    } else if (name.equals("role") || name.equals("session_authorization")) {
      setRole(name, value, isLocal);
    } else {
      settings.setValue(name, value, isLocal);
    }
    return Result.fromTag(tag);
  }

  /** The failure of the statement restores the settings. */
  private void setRole(String name, @Nullable String value, boolean isLocal) {
    CatalogVersion catalog = session.getVisibleCatalog();
    if (value != null && !value.equals("none") && catalog.getAccess().findRole(value) == null) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE, "role \"" + value + "\" does not exist");
    }
    settings.setValue(name, value, isLocal);
    if (name.equals("session_authorization")) {
      settings.setValue("role", value == null ? null : "none", isLocal);
    }
    settings.setSuperuser(Privileges.getAuthority(settings, catalog).isAdministrator(), isLocal);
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
    if (session.isInBlock()) {
      session.client.sendWarning(
          SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    } else {
      session.getTransaction().beginBlock();
      settings.beginBlock();
    }
    return setModes(begin.commandTag(), begin.modes(), false);
  }

  /** The block ends also if its write fails. */
  private Result finishTransaction(boolean isCommit) {
    boolean isInBlock = session.isInBlock();
    if (!isInBlock) {
      session.client.sendWarning(
          SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    boolean isCommitted = false;
    try {
      session.getTransaction().finishExplicitly(isCommit);
      isCommitted = isCommit;
    } finally {
      settings.finishTransaction(isCommitted);
      if (isInBlock || isCommit) {
        session.getPendingWriteId().finishTransaction(isCommitted);
      }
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
    setRole("session_authorization", null, false);
    return resetAll("DISCARD ALL");
  }

  private Result flushViews() {
    for (Relation.View view :
        ViewWaiter.flushViews(
            cluster, session.services.catalogCache(), session.getCancellation())) {
      session.recordUnflushedView(view);
      session.client.sendWarning(
          SqlState.WARNING,
          "FLUSH skipped materialized view \""
              + view.name()
              + "\", because it or one of its inputs is suspended, stopped or waiting for a snapshot; see termflow.views");
    }
    return Result.fromTag("FLUSH");
  }
}
