package io.termflow.frontend.cluster;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.CatalogMessage.AlterSchema;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Ends the write fences that are above a table's {@link Relation.Table#renameCount} in the catalog,
 * or waits until their transactions have. It is thread-safe.
 */
public final class FenceWaiter {
  /** The frontend of a fence's transaction can have failed. */
  private static final long TIMEOUT_MILLIS = 20_000;

  private static final long POLL_NANOS = 10_000_000;

  private record Fence(long tableId, long count) {}

  private final ClusterGateway cluster;
  private final CatalogCache catalogCache;

  /** All writers share a timeout, because each can be canceled earlier. */
  private final Map<Fence, Long> deadlineMillisByFence = new ConcurrentHashMap<>();

  public FenceWaiter(ClusterGateway cluster, CatalogCache catalogCache) {
    this.cluster = cluster;
    this.catalogCache = catalogCache;
  }

  /** Follows the log's refusal of {@code table}. Returns once the catalog has a newer one. */
  public void awaitRelease(Relation.Table table, Cancellation cancellation) {
    var fence = new Fence(table.id(), table.renameCount() + 1);
    while (findFencedTable(catalogCache.getCurrent(cancellation), fence) != null) {
      long nowMillis = cluster.getMonotonicMillis();
      if (nowMillis
          > deadlineMillisByFence.computeIfAbsent(fence, _ -> nowMillis + TIMEOUT_MILLIS)) {
        releaseFence(fence.tableId(), fence.count());
      }
      LockSupport.parkNanos(POLL_NANOS);
      cancellation.throwIfCanceled();
    }
    deadlineMillisByFence.remove(fence);
  }

  /** Raises the table's count in the catalog to {@code fenceCount}, unless the table is dropped. */
  public void releaseFence(long tableId, long fenceCount) {
    while (true) {
      CatalogVersion catalog = catalogCache.getCurrent(new Cancellation());
      Relation.Table table = findFencedTable(catalog, new Fence(tableId, fenceCount));
      if (table == null) {
        return;
      }
      try {
        cluster.changeCatalog(
            new AlterSchema(
                catalog.getVersion(),
                tableId,
                table.name(),
                table.columns(),
                List.of(),
                List.of(),
                0,
                /* isRename= */ true,
                0,
                0));
      } catch (TermflowException failure) {
        if (failure.getSqlState() != SqlState.STALE_CATALOG
            && failure.getSqlState() != SqlState.UNDEFINED_TABLE) {
          throw failure;
        }
      }
    }
  }

  private static Relation.@Nullable Table findFencedTable(CatalogVersion catalog, Fence fence) {
    return catalog.findRelation(fence.tableId()) instanceof Relation.Table table
            && table.renameCount() < fence.count()
        ? table
        : null;
  }
}
