package io.termflow.frontend.executor;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.function.Identifiers;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.definition.StagedDefinitions;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.session.Session;
import io.termflow.frontend.session.Transaction;
import io.termflow.protocol.model.Relation;
import java.util.List;

/**
 * Finds out whether a staged materialized view fails on the uncommitted writes of its transaction,
 * which its workers cannot see, by running its query on the frontend.
 */
final class PendingRowCheck {
  private PendingRowCheck() {}

  /** Throws the error of the staged view {@code name}, if it has pending input. */
  static void checkView(Session session, String name) {
    Transaction transaction = session.getTransaction();
    StagedDefinitions definitions = transaction.getDefinitions();
    CatalogVersion catalog = definitions.getCatalog(session.services.catalogCache().getCached());
    Relation.View view = (Relation.View) requireNonNull(catalog.findRelation(name));
    List<Relation> upstream = catalog.listUpstream(view);
    if (session.hasSkippedFlush()
        || view.skipsFailingRows()
        || !transaction.hasWritesTo(upstream)) {
      return;
    }
    // The result of a committed view lacks the pending rows.
    boolean isEvaluable =
        upstream.stream()
            .noneMatch(
                input ->
                    input instanceof Relation.View inputView
                        && (ProvisionalIds.isProvisional(input)
                            ? inputView.skipsFailingRows()
                                || !inputView.plan().timeZone().equals(view.plan().timeZone())
                            : transaction.hasWritesTo(catalog.listUpstream(input))));
    definitions.setViewCheck(
        view.id(),
        isEvaluable && tryEvaluate(session, view)
            ? StagedDefinitions.ViewCheck.EVALUATED
            : StagedDefinitions.ViewCheck.AFTER_WRITES);
    transaction.storeViewInput(upstream);
  }

  /** Returns false if the frontend cannot run the query, for example within its memory limit. */
  private static boolean tryEvaluate(Session session, Relation view) {
    String name = Identifiers.quoteQualifiedName(view.getSchemaName(), view.getLocalName());
    try (MemoryPool.Reservation memory = session.createReservation()) {
      BatchSource rows =
          new QueryExecutor(session.bindQuery("TABLE " + name, memory)).computeRows();
      while (rows.readBatch() != null) {
        session.getCancellation().throwIfCanceled();
      }
      return true;
    } catch (TermflowException failure) {
      SqlState state = failure.getSqlState();
      if (state.isDataError()
          || state.isRetryable()
          || state.getCode().startsWith("40")
          || state == SqlState.QUERY_CANCELED) {
        throw failure;
      }
      return false;
    }
  }
}
