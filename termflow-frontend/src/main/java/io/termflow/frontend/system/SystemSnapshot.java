package io.termflow.frontend.system;

import io.termflow.connector.kafka.KafkaService;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.GatewayContext;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.query.BatchSource;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.ReadMessage.RefusalCount;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.message.StatusMessage.GetClusterProgress;
import io.termflow.protocol.message.StatusMessage.GetProcessUsage;
import io.termflow.protocol.message.StatusMessage.ProcessUsage;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SqlRole;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** What the system tables of one statement are computed from. */
public final class SystemSnapshot {
  private final ClusterGateway cluster;
  private final Cancellation cancellation;
  private final MemoryPool.Reservation memory;
  private final CatalogVersion catalog;
  private final Map<String, String> settings;
  private final LongFunction<@Nullable String> planWarnings;
  private final ViewNameMapping viewNames;
  private @Nullable ClusterStatus status;

  public SystemSnapshot(
      ClusterGateway cluster,
      Cancellation cancellation,
      MemoryPool.Reservation memory,
      CatalogVersion catalog,
      Map<String, String> settings,
      LongFunction<@Nullable String> planWarnings,
      Function<String, @Nullable String> visibleViewNames) {
    viewNames = new ViewNameMapping(visibleViewNames);
    this.planWarnings = planWarnings;
    this.cluster = cluster;
    this.cancellation = cancellation;
    this.memory = memory;
    this.catalog = catalog;
    this.settings = settings;
  }

  MemoryPool.Reservation getMemory() {
    return memory;
  }

  List<Relation> getRelations() {
    return catalog.getRelations();
  }

  List<SqlRole> getRoles() {
    return catalog.getRoles();
  }

  Map<String, String> getSettings() {
    return settings;
  }

  ClusterStatus getStatus() {
    if (status == null) {
      status = viewNames.applyTo(cluster.callCoordinator(new GetClusterStatus(), cancellation));
    }
    return status;
  }

  /** Returns the error of the view, or else the warning of a defect in its plan. */
  @Nullable String findLastError(ViewStatus view) {
    return view.lastError() != null ? view.lastError() : planWarnings.apply(view.viewId());
  }

  ClusterProgress getProgress() {
    return viewNames.applyTo(cluster.callCoordinator(new GetClusterProgress(), cancellation));
  }

  List<List<RefusalCount>> getRefusals(List<NodeInfo> workers) {
    return cluster.getRefusals(workers.stream().map(NodeInfo::address).toList(), cancellation);
  }

  List<Optional<ProcessUsage>> getUsage(List<NodeInfo> nodes) {
    return cluster.callNodes(
        nodes.stream().map(NodeInfo::address).toList(), _ -> new GetProcessUsage(), cancellation);
  }

  List<KafkaService.PlacedReader> getKafkaReaders() {
    return KafkaService.listReaders(new GatewayContext(cluster, cancellation));
  }

  BatchSource openKafkaErrors(Relation.Table table) {
    return KafkaErrorSource.openLatest(cluster, cancellation, memory, table);
  }
}
