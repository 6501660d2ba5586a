package io.termflow.frontend.cluster;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.CatalogMessage.CatalogUpdate;
import io.termflow.protocol.message.CatalogMessage.GetCatalogUpdate;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** The newest catalog that this frontend has seen. Each statement checks that it is current. */
public final class CatalogCache {
  private static final long REFRESH_TIMEOUT_MILLIS = 1000;

  private final ClusterGateway cluster;
  private final Lock downloadLock = new ReentrantLock();

  /** Written under {@link #downloadLock}. */
  private volatile CatalogReplica replica = CatalogReplica.EMPTY;

  public CatalogCache(ClusterGateway cluster) {
    this.cluster = cluster;
  }

  /** The result can be stale. */
  public CatalogVersion getCached() {
    return replica.catalog();
  }

  /** Returns a catalog that includes every change acknowledged before this call. */
  public CatalogVersion getCurrent(Cancellation cancellation) {
    return getAtLeast(cluster.getEpochs(List.of(), cancellation).catalogVersion(), cancellation);
  }

  /**
   * Like {@link #getCurrent}, but keeps the cached catalog if no coordinator answers within {@link
   * #REFRESH_TIMEOUT_MILLIS}. This is for statements that affect only their session, which must
   * work without a coordinator.
   */
  public void refreshIfReachable() {
    Cancellation timeout = new Cancellation();
    timeout.beginStatement(REFRESH_TIMEOUT_MILLIS);
    try {
      getCurrent(timeout);
    } catch (TermflowException failure) {
      if (failure.getSqlState() != SqlState.QUERY_CANCELED) {
        throw failure;
      }
    }
  }

  /** Concurrent callers share one download. */
  public CatalogVersion getAtLeast(long version, Cancellation cancellation) {
    if (getCached().getVersion() < version) {
      cancellation.acquireLock(downloadLock);
      try {
        if (getCached().getVersion() < version) {
          CatalogUpdate update =
              cluster.callCoordinator(new GetCatalogUpdate(replica.cursor()), cancellation);
          if (update.version() > getCached().getVersion()) {
            replica = replica.applyUpdate(update);
          }
        }
      } finally {
        downloadLock.unlock();
      }
    }
    return getCached();
  }
}
