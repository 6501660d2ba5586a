package io.termflow.frontend.replacement;

import static java.util.Objects.requireNonNull;

import io.termflow.client.read.EpochClient;
import io.termflow.core.SqlState;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.service.DefectiveViews;
import io.termflow.frontend.service.Services;
import io.termflow.frontend.statement.SessionCatalog;
import io.termflow.protocol.message.CatalogMessage.ViewEpoch;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.message.StatusMessage.GetClusterProgress;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.binder.ViewDefinition;
import java.util.List;
import java.util.stream.IntStream;

/** Decides whether CREATE OR REPLACE MATERIALIZED VIEW can keep the view that it names. */
public final class UnchangedDefinition {
  private UnchangedDefinition() {}

  /**
   * Returns whether {@code definition}, which {@code create} yields, means what the stored query
   * means, and the running view needs no repair. Formatting, aliases and the planner's version do
   * not count.
   */
  public static boolean isUnchanged(
      Services services,
      CatalogVersion catalog,
      BoundStatement.CreateView create,
      Relation.View definition,
      Cancellation cancellation) {
    Relation.View view = requireNonNull(create.replaced());
    return !create.isRebuild()
        && view.plan().timeZone().equals(definition.plan().timeZone())
        && ViewDefinition.hasQuery(
            view, definition, create.query(), SessionCatalog.createForStoredViews(catalog))
        && (ProvisionalIds.isProvisional(view)
            || !(needsRepair(services, catalog, view, cancellation)
                || wouldSuspend(services, create, view, cancellation)));
  }

  /** Such a statement fails like a replacement, and changes nothing. */
  private static boolean wouldSuspend(
      Services services,
      BoundStatement.CreateView create,
      Relation.View view,
      Cancellation cancellation) {
    if (!view.skipsFailingRows() || !Boolean.FALSE.equals(create.skipsFailingRows())) {
      return false;
    }
    ClusterProgress progress =
        services.cluster().callCoordinator(new GetClusterProgress(), cancellation);
    return IntStream.range(0, progress.views().size())
        .anyMatch(
            index ->
                progress.status().views().get(index).viewId() == view.id()
                    && !progress.views().get(index).failedRows().isEmpty());
  }

  private static boolean needsRepair(
      Services services, CatalogVersion catalog, Relation.View view, Cancellation cancellation) {
    if (services.defectiveViews().needsReplacement(catalog, view)
        || ViewRepair.findCurrentDefect(services, catalog, view, cancellation)
                instanceof DefectiveViews.Defect defect
            && defect.view().id() == view.id()) {
      return true;
    }
    ViewEpoch epoch =
        EpochClient.findView(
            services.cluster().getEpochs(List.of(view.id()), cancellation), view.id());
    if (epoch == null || epoch.errorState() == null) {
      return false;
    }
    // A failing row, a lack of capacity and a suspended input all end without a replacement.
    SqlState error = epoch.errorState();
    return error == SqlState.VIEW_TIME_AHEAD
        || epoch.isLost()
        || (epoch.state() == ViewState.SUSPENDED
            && error == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
  }
}
