package io.termflow.frontend.definition;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.service.Services;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Lets a statement that has created indexes return only when the workers have built them. */
public final class IndexBuilds {
  private static final long POLL_INTERVAL_NANOS = 10_000_000;

  private IndexBuilds() {}

  /**
   * Waits for the indexes that {@code previous} lacks. They exist already, so a cancellation or a
   * failure only ends the wait.
   */
  public static void awaitNewIndexes(
      Services services, CatalogVersion previous, Cancellation cancellation) {
    try {
      for (Relation relation : services.catalogCache().getCurrent(cancellation).getRelations()) {
        if (relation instanceof Relation.View view) {
          for (List<SortKey> keys : view.listIndexKeys()) {
            if (!(previous.findRelation(view.id()) instanceof Relation.View old
                && old.listIndexKeys().contains(keys))) {
              awaitIndex(services, view.id(), keys, cancellation);
            }
          }
        }
      }
    } catch (TermflowException _) {
      // The workers continue, and reads scan the view until they have finished.
    }
  }

  private static void awaitIndex(
      Services services, long viewId, List<SortKey> keys, Cancellation cancellation) {
    while (cancellation.await(services.cluster().requestIndex(viewId, keys))) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }
}
