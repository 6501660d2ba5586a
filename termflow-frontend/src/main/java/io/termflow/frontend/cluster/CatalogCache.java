package io.termflow.frontend.cluster;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.CatalogMessage.CatalogSnapshot;
import io.termflow.protocol.message.CatalogMessage.GetCatalog;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/** The newest catalog that this frontend has seen. Each statement checks that it is current. */
public final class CatalogCache {
  private static final long REFRESH_TIMEOUT_MILLIS = 1000;

  private final ClusterGateway cluster;
  private final AtomicReference<CatalogVersion> cached =
      new AtomicReference<>(
          new CatalogVersion(-1, List.of(), AccessCatalog.create(List.of()), List.of()));
  private final Lock downloadLock = new ReentrantLock();

  public CatalogCache(ClusterGateway cluster) {
    this.cluster = cluster;
  }

  /** The result can be stale. */
  public CatalogVersion getCached() {
    return requireNonNull(cached.get());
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
          CatalogSnapshot snapshot = cluster.callCoordinator(new GetCatalog(), cancellation);
          cached.accumulateAndGet(
              getCached().createSuccessor(snapshot),
              (current, next) -> next.getVersion() > current.getVersion() ? next : current);
        }
      } finally {
        downloadLock.unlock();
      }
    }
    return getCached();
  }

  /** Avoids the download of all plans after each view of a long script, if no change intervened. */
  public void addCreatedRelation(long version, Relation relation) {
    CatalogVersion current = getCached();
    if (current.getVersion() == version - 1) {
      cached.compareAndSet(
          current,
          new CatalogVersion(
              version,
              Stream.concat(current.getRelations().stream(), Stream.of(relation)).toList(),
              current.getAccess(),
              current.getChangeLogs()));
    }
  }
}
