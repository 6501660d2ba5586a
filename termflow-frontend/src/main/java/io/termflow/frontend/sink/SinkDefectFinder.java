package io.termflow.frontend.sink;

import io.termflow.frontend.changelog.ChangeRecorder;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.replacement.ViewRepair;
import io.termflow.frontend.service.DefectiveViews;
import io.termflow.frontend.service.Services;
import io.termflow.protocol.model.ChangeProgress;
import io.termflow.protocol.model.Relation;
import org.jspecify.annotations.Nullable;

/** Applies the check of every read to the epochs of one sink. */
final class SinkDefectFinder implements ChangeRecorder.DefectFinder {
  private final Services services;
  private long checkedViewId = -1;
  private boolean isSuspect;
  private @Nullable String error;

  /** If an earlier term has skipped epochs, their view can be gone before this one checks it. */
  SinkDefectFinder(Services services, ChangeProgress progress) {
    this.services = services;
    if (progress.recorded().isBefore(progress.checked())) {
      checkedViewId = progress.checked().viewId();
      isSuspect = true;
      error = "the view's last epochs before its replacement cannot be delivered";
    }
  }

  /** A view that has been replaced keeps its last result. */
  @Override
  public @Nullable String findDefect(long viewId, Cancellation cancellation) {
    if (viewId == checkedViewId && !isSuspect) {
      return error;
    }
    CatalogVersion catalog = services.catalogCache().getCurrent(cancellation);
    if (catalog.findRelation(viewId) instanceof Relation.View view) {
      DefectiveViews.Defect defect =
          ViewRepair.findCurrentDefect(services, catalog, view, cancellation);
      error = defect == null ? null : defect.message();
      isSuspect = !services.defectiveViews().listSuspects(catalog, viewId).isEmpty();
    } else {
      error = viewId == checkedViewId ? error : null;
      isSuspect = false;
    }
    checkedViewId = viewId;
    return error;
  }
}
