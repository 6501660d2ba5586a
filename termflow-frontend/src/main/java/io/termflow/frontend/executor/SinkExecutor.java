package io.termflow.frontend.executor;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.cluster.ViewWaiter;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.sink.SinkConnectors;
import io.termflow.frontend.statement.Result;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.ChangeMode;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Sink;
import io.termflow.sql.binder.BoundStatement;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the statements that define sinks, and the option retain_changes. */
final class SinkExecutor {
  private final Execution execution;
  private final Session session;
  private final CatalogVersion catalog;

  SinkExecutor(Execution execution) {
    this.execution = execution;
    session = execution.session;
    catalog = execution.plan.catalog();
  }

  Result createSink(BoundStatement.CreateSink create) {
    String command = "CREATE SINK";
    session.checkWritable(command);
    Relation.View view = create.view();
    checkNotReplacement(view);
    ChangeMode mode =
        SinkConnectors.getConnector(create.connector())
            .checkDefinition(
                create.options(),
                view.columns(),
                create.keyPositions(),
                execution.cluster.getConfig());
    if (mode.needsUniqueKey() && create.keyPositions().isEmpty()) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "sink \""
              + create.name()
              + "\" needs the option \"key\", with the columns that identify a row of \""
              + view.name()
              + "\"");
    }
    if (!ProvisionalIds.isProvisional(view)) {
      execution.checkPlanDefects(view);
    }
    if (!create.hasSnapshot() && catalog.findSink(create.name()) == null) {
      awaitEarlierWrites(view);
    }
    Sink sink =
        new Sink(
            create.name(),
            create.connector(),
            create.options(),
            view.columns().stream().map(column -> column.withComment(null)).toList(),
            create.keyPositions(),
            mode,
            create.hasSnapshot(),
            /* isRestored= */ false);
    try {
      return applyChange(command, new CatalogMessage.CreateSink(view.id(), sink));
    } catch (TermflowException failure) {
      if (!create.isIfNotExists() || failure.getSqlState() != SqlState.DUPLICATE_OBJECT) {
        throw failure;
      }
      session.client.sendNotice(failure.getMessage() + ", skipping");
      return Result.fromTag(command);
    }
  }

  /** A sink without a snapshot would deliver the earlier writes that {@code view} still lacks. */
  private void awaitEarlierWrites(Relation.View view) {
    List<Relation> inputs =
        Stream.concat(Stream.of(view), catalog.listUpstream(view).stream())
            .filter(relation -> !ProvisionalIds.isProvisional(relation))
            .toList();
    String problem =
        "a sink without a snapshot would deliver earlier writes to \"" + view.name() + "\"";
    if (!session.hasSkippedFlush() && session.getTransaction().hasWritesTo(inputs)) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          problem
              + ", which are not committed; run CREATE SINK in a query of its own, or after FLUSH");
    }
    List<Relation.View> skippedViews =
        ViewWaiter.awaitViews(
            execution.cluster,
            catalog.getCommitted(),
            inputs.stream().filter(Relation.View.class::isInstance).map(Relation::id).toList(),
            execution.cancellation);
    if (!skippedViews.isEmpty()) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          problem
              + ", because \""
              + skippedViews.getFirst().name()
              + "\" is suspended; create the sink once that view runs, or with a snapshot");
    }
  }

  /** A delivery cannot be rolled back, so this is refused in a transaction. */
  Result resumeSink(BoundStatement.ResumeSink resume) {
    String command = "ALTER SINK";
    session.checkWritable(command);
    session.checkOutsideTransaction(command);
    ChangeLog log = findSink(resume.name(), resume.isIfExists());
    if (log != null && catalog.getCommitted().getChangeLogs().contains(log)) {
      execution.cluster.changeCatalog(new CatalogMessage.ResumeSink(log.id()));
    }
    return Result.fromTag(command);
  }

  Result dropSinks(BoundStatement.DropSinks drop) {
    return dropLogs(
        "DROP SINK",
        drop.names().stream().distinct().map(name -> findSink(name, drop.isIfExists())));
  }

  Result retainChanges(BoundStatement.RetainChanges alter) {
    String command = "ALTER MATERIALIZED VIEW";
    checkNotReplacement(alter.view());
    return alter.retentionMillis() == 0
        ? dropLogs(command, Stream.ofNullable(catalog.findRetainedChanges(alter.view())))
        : applyChange(
            command, new CatalogMessage.RetainChanges(alter.view().id(), alter.retentionMillis()));
  }

  private Result dropLogs(String command, Stream<@Nullable ChangeLog> logs) {
    session.checkWritable(command);
    List<Long> logIds = logs.filter(Objects::nonNull).map(ChangeLog::id).toList();
    return logIds.isEmpty()
        ? Result.fromTag(command)
        : applyChange(command, new CatalogMessage.DropChangeLogs(logIds));
  }

  private Result applyChange(String command, CatalogMessage.CatalogChange change) {
    return new CatalogExecutor(execution).applyChange(command, change);
  }

  private @Nullable ChangeLog findSink(String name, boolean isIfExists) {
    ChangeLog log = catalog.findSink(name);
    String problem = "sink \"" + name + "\" does not exist";
    if (log == null && !isIfExists) {
      throw new TermflowException(SqlState.UNDEFINED_OBJECT, problem);
    } else if (log == null) {
      session.client.sendNotice(problem + ", skipping");
    }
    return log;
  }

  private static void checkNotReplacement(Relation.View view) {
    if (view.isReplacement()) {
      throw new TermflowException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the changes of the unfinished replacement \"" + view.name() + "\" cannot be stored");
    }
  }
}
