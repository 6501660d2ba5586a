package io.termflow.frontend.session;

import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.frontend.cluster.CatalogCache;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.read.ResultCache;
import io.termflow.frontend.security.AccessControl;
import io.termflow.frontend.security.ClientSecurity;
import org.jspecify.annotations.Nullable;

/** What all sessions of a frontend share. Every component is thread-safe. */
public record Services(
    ClusterGateway cluster,
    CatalogCache catalogCache,
    StatementCache statementCache,
    ResultCache resultCache,
    MemoryPool memoryPool,
    TaskProgram.Factory programs,
    AccessControl accessControl) {
  private static final long MAX_CACHE_BYTES = 256 << 20;

  /** Creates the services of a frontend without credentials. */
  public static Services create(ClusterGateway cluster, long memoryBytes) {
    return create(cluster, memoryBytes, null);
  }

  /** {@code memoryBytes} bounds the rows and query state of all running statements. */
  public static Services create(
      ClusterGateway cluster, long memoryBytes, @Nullable ClientSecurity security) {
    CatalogCache catalogCache = new CatalogCache(cluster);
    return new Services(
        cluster,
        catalogCache,
        new StatementCache(),
        new ResultCache(Math.min(memoryBytes / 8, MAX_CACHE_BYTES), cluster::getMonotonicMillis),
        new MemoryPool(memoryBytes),
        new TaskPrograms(),
        new AccessControl(catalogCache, security));
  }
}
