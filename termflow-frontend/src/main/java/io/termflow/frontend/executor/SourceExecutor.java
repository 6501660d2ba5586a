package io.termflow.frontend.executor;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.session.Execution;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.source.SourceConnectors;
import io.termflow.frontend.statement.Result;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.SourceMessage.SourceState;
import io.termflow.protocol.message.SourceMessage.SourceStatus;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Source;
import io.termflow.sql.binder.BoundStatement;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Runs the statements that define sources and their tables. */
final class SourceExecutor {
  private static final long RELEASE_TIMEOUT_MILLIS = 10_000;
  private static final long POLL_NANOS = 20_000_000;

  private final Execution execution;
  private final Session session;
  private final ClusterGateway cluster;

  SourceExecutor(Execution execution) {
    this.execution = execution;
    session = execution.session;
    cluster = execution.cluster;
  }

  Result createSource(BoundStatement.CreateSource create) {
    String command = checkImmediateChange("CREATE SOURCE");
    try {
      var source =
          new Source(
              Source.generateId(ThreadLocalRandom.current()),
              create.name(),
              create.connector(),
              create.options());
      if (findSource(create.name()) != null) {
        throw new TermflowException(
            SqlState.DUPLICATE_OBJECT, "source \"" + create.name() + "\" already exists");
      }
      SourceConnectors.getConnector(source.connector())
          .checkDefinition(source, cluster.getConfig());
      cluster.changeCatalog(new CatalogMessage.CreateSource(source, /* restoredNumber= */ null));
    } catch (TermflowException failure) {
      if (!create.isIfNotExists() || failure.getSqlState() != SqlState.DUPLICATE_OBJECT) {
        throw failure;
      }
      session.client.sendNotice(failure.getMessage() + ", skipping");
    }
    return Result.fromTag(command);
  }

  Result createTable(BoundStatement.CreateSourceTable statement) {
    session.checkWritable("CREATE TABLE");
    Relation.Table table = statement.create().table();
    Source source = requireNonNull(resolveSource(statement.sourceName(), false));
    if (execution.plan.catalog().findRelation(table.name()) instanceof Relation existing) {
      String problem = "relation \"" + existing.name() + "\" already exists";
      if (!statement.create().isIfNotExists()) {
        throw new TermflowException(SqlState.DUPLICATE_TABLE, problem);
      }
      session.client.sendNotice(problem + ", skipping");
      return Result.fromTag("CREATE TABLE");
    }
    return new CatalogExecutor(execution)
        .createTable(
            new BoundStatement.CreateTable(
                SourceConnectors.getConnector(source.connector())
                    .resolveTable(source, table, statement.externalName(), cluster.getConfig()),
                statement.create().isIfNotExists()));
  }

  Result resumeSource(BoundStatement.ResumeSource resume) {
    String command = checkImmediateChange("ALTER SOURCE");
    if (resolveSource(resume.name(), resume.isIfExists()) instanceof Source source) {
      resumeTables(source.id(), 0);
    }
    return Result.fromTag(command);
  }

  /** Resumes the table with {@code tableId}, or with 0 the whole source. */
  void resumeTables(long sourceId, long tableId) {
    SourceStatus status =
        cluster.getSources(execution.cancellation).findSource(source -> source.id() == sourceId);
    cluster.changeCatalog(new CatalogMessage.ResumeSource(sourceId, tableId));
    if (status != null && status.getState() == SourceState.FAILING) {
      session.client.sendWarning(
          SqlState.WARNING,
          "source \"%s\" continues by itself once this failure ends: %s"
              .formatted(status.task().source().name(), status.findError()));
    }
  }

  /** No drop may take effect before the rest of its query has succeeded. */
  Result dropSource(BoundStatement.DropSource drop) {
    String command = checkImmediateChange("DROP SOURCE");
    if (!session.batch.isLastStatement() || !session.getTransaction().getDefinitions().isEmpty()) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "DROP SOURCE cannot be rolled back, so it must be the only statement of its query");
    }
    if (resolveSource(drop.name(), drop.isIfExists()) instanceof Source source) {
      cluster.changeCatalog(new CatalogMessage.DropSource(source.id(), drop.isCascade()));
      if (!awaitRelease(source)) {
        session.client.sendWarning(
            SqlState.WARNING,
            "the replication slot of source \""
                + source.name()
                + "\" is dropped once its database answers; until then termflow.sources shows the state DROPPING");
      }
    }
    return Result.fromTag(command);
  }

  /** The source is already dropped, so a failure here is not one of the statement. */
  private boolean awaitRelease(Source source) {
    long deadlineMillis = cluster.getMonotonicMillis() + RELEASE_TIMEOUT_MILLIS;
    try {
      while (cluster.getSources(execution.cancellation).sources().stream()
          .anyMatch(status -> status.task().source().id() == source.id())) {
        if (cluster.getMonotonicMillis() >= deadlineMillis) {
          return false;
        }
        LockSupport.parkNanos(POLL_NANOS);
      }
      return true;
    } catch (TermflowException _) {
      return false;
    }
  }

  private String checkImmediateChange(String command) {
    session.checkWritable(command);
    session.checkOutsideTransaction(command);
    return command;
  }

  private @Nullable Source findSource(String name) {
    SourceStatus status =
        cluster.getSources(execution.cancellation).findSource(source -> source.name().equals(name));
    return status == null ? null : status.task().source();
  }

  private @Nullable Source resolveSource(String name, boolean isIfExists) {
    Source source = findSource(name);
    String problem = "source \"" + name + "\" does not exist";
    if (source == null && !isIfExists) {
      throw new TermflowException(SqlState.UNDEFINED_OBJECT, problem);
    } else if (source == null) {
      session.client.sendNotice(problem + ", skipping");
    }
    return source;
  }
}
