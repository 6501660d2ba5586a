package io.termflow.frontend.session;

import io.termflow.dataflow.expression.TimeDependence;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.statement.StatementPlan;
import io.termflow.protocol.model.Relation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides how a query reads the materialized views that its transaction has not committed. The
 * frontend evaluates their queries only if that yields the rows of the running views, because it
 * can include pending writes and creates nothing in the cluster.
 */
final class StagedViewReads {
  private final Transaction transaction;
  private final StatementPlan plan;
  private final CatalogVersion catalog;

  StagedViewReads(Transaction transaction, StatementPlan plan) {
    this.transaction = transaction;
    this.plan = plan;
    catalog = plan.catalog();
  }

  /** Returns the staged views that the query reads, also through other views. */
  List<Relation.View> listViews() {
    return plan.query() == null
        ? List.of()
        : plan.namedRelations().stream()
            .filter(
                relation ->
                    ProvisionalIds.isProvisional(relation) && !(relation instanceof Relation.Table))
            .flatMap(this::streamWithUpstream)
            .filter(StagedViewReads::isStagedView)
            .map(Relation.View.class::cast)
            .distinct()
            .toList();
  }

  private Stream<Relation> streamWithUpstream(Relation relation) {
    return Stream.concat(Stream.of(relation), catalog.listUpstream(relation).stream());
  }

  private static boolean isStagedView(Relation relation) {
    return relation instanceof Relation.View && ProvisionalIds.isProvisional(relation);
  }

  boolean isEvaluable(Relation.View view) {
    return !view.skipsFailingRows()
        && view.plan().timeZone().equals(plan.zone().getId())
        && !usesNow(view)
        && !hasOwnHistory(view)
        && readsOnePrefix(view);
  }

  /** The view's plan alone would also count a join's input that never expires. */
  private boolean usesNow(Relation.View view) {
    return plan.query() instanceof StatementPlan.PlannedQuery query
        && query.prepared().usesNow()
        && TimeDependence.usesTime(view.plan().root());
  }

  /** A running view can be suspended, or contain rows that retention has removed since. */
  private boolean hasOwnHistory(Relation.View view) {
    List<Relation> upstream = catalog.listUpstream(view);
    return transaction.getDefinitions().isStored(view.id())
        && (!transaction.hasWritesTo(upstream)
            || upstream.stream()
                .anyMatch(
                    input ->
                        input instanceof Relation.Table table && table.retentionMillis() >= 0));
  }

  /**
   * A committed view has its own prefix of each table, without the pending writes. No other input
   * of {@code view} may therefore read the same table.
   */
  private boolean readsOnePrefix(Relation.View view) {
    List<Relation> inputs =
        streamWithUpstream(view)
            .filter(StagedViewReads::isStagedView)
            .flatMap(staged -> ((Relation.View) staged).plan().sources().stream())
            .map(DataflowPlan.Source::relationId)
            .distinct()
            .map(catalog::getRelation)
            .filter(input -> !isStagedView(input))
            .toList();
    Set<Long> readIds = new HashSet<>();
    for (Relation input : inputs) {
      if (transaction.hasWritesTo(catalog.listUpstream(input))
          || !streamWithUpstream(input).allMatch(relation -> readIds.add(relation.id()))) {
        return false;
      }
    }
    return true;
  }
}
