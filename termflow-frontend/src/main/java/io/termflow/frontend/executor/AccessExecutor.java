package io.termflow.frontend.executor;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.access.AccessEdit;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogCache;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.definition.StagedDefinitions;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.session.Transaction;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.write.UnknownOutcomes;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.UtilityStatement;
import java.util.List;

/** Runs a statement on roles, schemas, owners or privileges. */
final class AccessExecutor {
  private final Session session;
  private final Transaction transaction;
  private final CatalogCache catalogCache;
  private final UtilityStatement.ChangeAccess statement;
  private final String command;

  AccessExecutor(Session session, UtilityStatement.ChangeAccess statement) {
    this.session = session;
    this.statement = statement;
    transaction = session.getTransaction();
    catalogCache = session.services.catalogCache();
    command = AccessEdit.getCommandTag(statement.change());
  }

  /** It starts again if a concurrent change has made its decisions obsolete. */
  Result executeStatement() {
    session.checkWritable(command);
    StagedDefinitions.Position start = transaction.getDefinitions().getPosition();
    while (true) {
      CatalogVersion catalog = session.getVisibleCatalog();
      AccessEdit edit =
          new AccessEdit(
              catalog,
              session.getSettings(),
              transaction.getCommitPrivileges().beginDefinition(session.getSettings(), catalog));
      edit.applyStatement(statement.change());
      try {
        applyEdit(edit);
        edit.listDemotedNames()
            .forEach(
                name ->
                    transaction
                        .getCommitPrivileges()
                        .addReassignment(name, catalog.getCommitted()));
        edit.listNotices().forEach(this::sendNotice);
        return Result.fromTag(command);
      } catch (TermflowException failure) {
        transaction.getDefinitions().truncateChanges(start);
        if (failure.getSqlState() != SqlState.STALE_CATALOG
            || catalogCache.getCurrent(session.getCancellation()).getVersion()
                == catalog.getVersion()) {
          throw failure;
        }
      }
    }
  }

  /** A drop or a new name needs the publication of a transaction, also in a single statement. */
  private void applyEdit(AccessEdit edit) {
    CatalogMessage.AlterAccess change = edit.createChange();
    List<Relation> dropped = edit.listDroppedRelations();
    if (!dropped.isEmpty()) {
      transaction.stageChange(
          command,
          new CatalogMessage.DropRelations(
              dropped.stream().map(Relation::id).toList(), edit.dropsDependents()),
          dropped);
    }
    if (change.isEmpty()) {
      return;
    }
    if (!transaction.isSingleStatement() || change.movesRelation()) {
      transaction.stageChange(command, change, List.of());
    } else {
      UnknownOutcomes.applyStatement(
          statement,
          () ->
              catalogCache.getAtLeast(
                  session.services.cluster().changeCatalog(change).version(), new Cancellation()));
    }
  }

  private void sendNotice(AccessEdit.Notice notice) {
    if (notice.warningState() == null) {
      session.client.sendNotice(notice.text());
    } else {
      session.client.sendWarning(notice.warningState(), notice.text());
    }
  }
}
