package io.termflow.frontend.source;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.SourceMessage.SourceState;
import io.termflow.protocol.message.SourceMessage.SourceStatus;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SourceCommit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the commit at which a query reads the tables of a source. */
public final class SourceReads {
  private static final long POLL_NANOS = 50_000_000;

  private SourceReads() {}

  /**
   * Returns the latest commit that has all of {@code tables}, and waits for a snapshot in progress.
   * {@code warningSink} receives why the commit is stale.
   */
  public static SourceCommit awaitCommit(
      ClusterGateway cluster,
      Cancellation cancellation,
      long sourceId,
      List<Relation.Table> tables,
      Consumer<String> warningSink) {
    List<Long> tableIds = tables.stream().map(Relation::id).toList();
    while (true) {
      SourceStatus status =
          cluster.getSources(cancellation).findSource(source -> source.id() == sourceId);
      if (status == null
          || !status.tables().stream()
              .map(Relation::id)
              .collect(Collectors.toSet())
              .containsAll(tableIds)) {
        throw new TermflowException(
            SqlState.UNDEFINED_TABLE, "a table of the query's source was dropped");
      }
      String error = findFirst(tables, status.task()::findTableError);
      if (status.task().progress().findCommit(tableIds) instanceof SourceCommit commit) {
        if ((error != null ? error : findFirst(tables, status::findStaleCause))
            instanceof String cause) {
          warningSink.accept(cause);
        }
        return commit;
      }
      if (error != null || status.getState() == SourceState.FAILING) {
        throw new TermflowException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the tables of source \"%s\" in this query have no snapshot at a common commit: %s"
                .formatted(
                    status.task().source().name(), error != null ? error : status.findError()));
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
  }

  private static @Nullable String findFirst(
      List<Relation.Table> tables, Function<Relation.Table, @Nullable String> errors) {
    return tables.stream().map(errors).filter(Objects::nonNull).findFirst().orElse(null);
  }
}
