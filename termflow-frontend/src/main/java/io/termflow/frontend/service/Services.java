package io.termflow.frontend.service;

import io.termflow.core.budget.Budget;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.frontend.activity.SessionRegistry;
import io.termflow.frontend.changefeed.EpochCache;
import io.termflow.frontend.cluster.CatalogCache;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.FenceWaiter;
import io.termflow.frontend.cluster.RenamedTableWrites;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.read.ResultCache;
import io.termflow.frontend.security.AccessControl;
import io.termflow.frontend.security.ClientSecurity;
import io.termflow.frontend.statement.StatementCache;
import org.jspecify.annotations.Nullable;

/** What all sessions of a frontend share. Every component is thread-safe. */
public record Services(
    ClusterGateway cluster,
    CatalogCache catalogCache,
    StatementCache statementCache,
    ResultCache resultCache,
    MemoryPool memoryPool,
    TaskProgram.Factory programs,
    AccessControl accessControl,
    DefectiveViews defectiveViews,
    RenamedTableWrites renamedTableWrites,
    FenceWaiter fenceWaiter,
    SessionRegistry sessions,
    EpochCache epochCache) {
  private static final long MAX_CACHE_BYTES = 256 << 20;

  /** Creates the services of a frontend without credentials. */
  public static Services create(ClusterGateway cluster, long memoryBytes) {
    return create(cluster, Budget.createMemoryBudget("the frontend", memoryBytes), null);
  }

  /** {@code budget} bounds the caches and the memory of all running statements. */
  public static Services create(
      ClusterGateway cluster, Budget budget, @Nullable ClientSecurity security) {
    long cacheBytes = Math.min(budget.getCapacityBytes() / 10, MAX_CACHE_BYTES);
    budget.createReservation("result_cache").reserveBytes(cacheBytes);
    long statementBytes = Math.min(budget.getCapacityBytes() / 20, MAX_CACHE_BYTES);
    budget.createReservation("statement_cache").reserveBytes(statementBytes);
    CatalogCache catalogCache = new CatalogCache(cluster);
    MemoryPool memoryPool = new MemoryPool(budget);
    return new Services(
        cluster,
        catalogCache,
        new StatementCache(statementBytes),
        new ResultCache(cacheBytes, cluster::getMonotonicMillis),
        memoryPool,
        new TaskPrograms(),
        new AccessControl(catalogCache, security),
        new DefectiveViews(),
        new RenamedTableWrites(cluster),
        new FenceWaiter(cluster, catalogCache),
        new SessionRegistry(cluster, budget, security != null),
        new EpochCache(cluster, catalogCache, memoryPool, budget));
  }
}
