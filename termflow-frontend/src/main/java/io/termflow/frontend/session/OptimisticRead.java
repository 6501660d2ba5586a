package io.termflow.frontend.session;

import io.termflow.client.read.EpochClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.statement.Result;
import io.termflow.frontend.statement.SignalCalls;
import io.termflow.frontend.system.SystemTables;
import io.termflow.protocol.message.CatalogMessage.Epochs;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import io.termflow.sql.binder.BoundStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query on the cached catalog and the last known epochs while the coordinator confirms them.
 * The confirmation is requested after the statement has arrived, and no row or error is returned
 * unless it equals what was assumed. The outcome is therefore one that the query could have had
 * after waiting for the confirmation. See journal/optimistic-reads.md.
 */
final class OptimisticRead {
  private final Execution execution;
  private final Cancellation cancellation;
  private final List<ViewEpoch> assumedEpochs;
  private final Runnable catalogCheckListener;

  private OptimisticRead(
      Execution execution, List<ViewEpoch> assumedEpochs, Runnable catalogCheckListener) {
    this.catalogCheckListener = catalogCheckListener;
    this.execution = execution;
    this.assumedEpochs = assumedEpochs;
    cancellation = execution.cancellation;
  }

  /**
   * Returns null if {@code execution} can have side effects, or an epoch is probably outdated.
   * {@code catalogCheckListener} runs once the plan's catalog is confirmed.
   */
  static @Nullable OptimisticRead tryCreate(Execution execution, Runnable catalogCheckListener) {
    if (!isRepeatable(execution)) {
      return null;
    }
    List<ViewEpoch> epochs = new ArrayList<>(execution.views.viewIds().size());
    for (long viewId : execution.views.viewIds()) {
      ViewEpoch epoch = execution.cluster.findRecentEpoch(viewId);
      if (epoch == null || causesWarning(epoch)) {
        return null;
      }
      epochs.add(epoch);
    }
    return new OptimisticRead(execution, epochs, catalogCheckListener);
  }

  private static boolean isRepeatable(Execution execution) {
    if (!(execution.plan.binding().statement() instanceof BoundStatement.Query)
        || execution.session.isInBlock()
        || execution.session.getTransaction().hasChanges()
        || execution.getRelations().isEmpty()
        || !SignalCalls.findCalls(execution.statement).isEmpty()) {
      return false;
    }
    for (Relation relation : execution.getRelations()) {
      // The read of a source's table can send a warning.
      if (relation instanceof Relation.Table table
          && (SystemTables.isSystemTable(table.id()) || table.source() != null)) {
        return false;
      }
    }
    return true;
  }

  private static boolean causesWarning(ViewEpoch epoch) {
    return epoch.state() == ViewState.SUSPENDED
        || epoch.errorState() != null
        || epoch.hasStoppedInput();
  }

  /**
   * Calls {@code query}, and again if an epoch has changed. Throws {@code STALE_CATALOG} if the
   * statement must be bound again.
   */
  Result runQuery(Supplier<Result> query) {
    CompletableFuture<Epochs> confirmation =
        execution.cluster.requestEpochs(execution.views.viewIds());
    CompletableFuture<?> validation = confirmation.thenAccept(this::validateAssumptions);
    execution.setEpochs(new Epochs(getCatalogVersion(), assumedEpochs, List.of()));
    try {
      Result result = cancellation.runWithPrecondition(validation, query);
      catalogCheckListener.run();
      return result;
    } catch (RuntimeException failure) {
      Epochs confirmed = cancellation.await(confirmation);
      if (confirmed.catalogVersion() > getCatalogVersion()) {
        throw createStaleError();
      }
      catalogCheckListener.run();
      if (hasAssumedEpochs(confirmed)) {
        throw failure;
      }
      execution.memory.releaseAll();
      execution.setEpochs(confirmed);
      return query.get();
    }
  }

  private long getCatalogVersion() {
    return execution.plan.catalog().getVersion();
  }

  private void validateAssumptions(Epochs confirmed) {
    if (confirmed.catalogVersion() > getCatalogVersion() || !hasAssumedEpochs(confirmed)) {
      throw createStaleError();
    }
  }

  private boolean hasAssumedEpochs(Epochs confirmed) {
    for (ViewEpoch assumed : assumedEpochs) {
      if (!assumed.equals(EpochClient.findView(confirmed, assumed.viewId()))) {
        return false;
      }
    }
    return true;
  }

  private static TermflowException createStaleError() {
    return new TermflowException(
        SqlState.STALE_CATALOG, "the assumed catalog version or epoch is outdated");
  }
}
