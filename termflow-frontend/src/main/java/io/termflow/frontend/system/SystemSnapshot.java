package io.termflow.frontend.system;

import io.termflow.connector.kafka.KafkaService;
import io.termflow.frontend.activity.ClusterSessions;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.cluster.GatewayContext;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.query.BatchSource;
import io.termflow.frontend.security.ErrorFilter;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.GetClusterStatus;
import io.termflow.protocol.message.MembershipMessage.NodeInfo;
import io.termflow.protocol.message.MembershipMessage.NodeStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.ReadMessage.RefusalCount;
import io.termflow.protocol.message.SessionMessage;
import io.termflow.protocol.message.SinkMessage;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.message.StatusMessage.GetClusterProgress;
import io.termflow.protocol.message.StatusMessage.GetProcessUsage;
import io.termflow.protocol.message.StatusMessage.ProcessUsage;
import io.termflow.protocol.model.AccessCatalog;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.ObjectKind;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.SqlRole;
import io.termflow.sql.binder.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the system tables of one statement are computed from. */
public final class SystemSnapshot {
  private final ClusterGateway cluster;
  private final Cancellation cancellation;
  private final MemoryPool.Reservation memory;
  private final CatalogVersion catalog;
  private final Authority authority;
  private final Function<CatalogVersion, Catalog> storedNames;
  private final Map<String, String> settings;
  private final LongFunction<@Nullable String> planWarnings;
  private final ViewNameMapping viewNames;
  private @Nullable ClusterStatus status;

  public SystemSnapshot(
      ClusterGateway cluster,
      Cancellation cancellation,
      MemoryPool.Reservation memory,
      CatalogVersion catalog,
      Authority authority,
      Function<CatalogVersion, Catalog> storedNames,
      Map<String, String> settings,
      LongFunction<@Nullable String> planWarnings,
      Function<String, @Nullable String> visibleViewNames) {
    this.authority = authority;
    this.storedNames = storedNames;
    viewNames =
        new ViewNameMapping(
            storedName ->
                visibleViewNames.apply(storedName) instanceof String name && isMonitored(name)
                    ? name
                    : null);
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

  AccessCatalog getAccess() {
    return catalog.getAccess();
  }

  /** Returns that of the statement's role. */
  Authority getAuthority() {
    return authority;
  }

  Authority getAuthority(String roleName) {
    return catalog.getAuthority(roleName);
  }

  boolean hasAnyPrivilege(Acl acl, ObjectKind kind) {
    return authority.isOwner(acl) || authority.getPrivileges(acl, kind) != 0;
  }

  /** Returns whether the role may see the state of the view {@code name}. */
  private boolean isMonitored(String name) {
    return authority.canMonitor()
        || (catalog.findRelation(name) instanceof Relation view
            && hasAnyPrivilege(view.getAccess().acl(), ObjectKind.TABLE));
  }

  /** Fails with 42501 unless the role may see the nodes. */
  List<NodeStatus> getNodes() {
    if (!authority.canMonitor()) {
      throw authority.createDenial(
          "for the nodes of the cluster", "is not a member of " + SqlRole.MONITOR);
    }
    return getStatus().nodes();
  }

  ErrorFilter getErrorFilter() {
    return new ErrorFilter(authority, catalog, storedNames);
  }

  @Nullable Relation findRelation(String name) {
    return catalog.findRelation(name);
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
    return view.lastError() != null
        ? getErrorFilter().filterError(findRelation(view.name()), view.state(), view.lastError())
        : planWarnings.apply(view.viewId());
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
    return KafkaService.listReaders(new GatewayContext(cluster, cancellation)).stream()
        .filter(
            reader ->
                authority.readsAllData()
                    || (catalog.findRelation(reader.table().id()) instanceof Relation table
                        && authority.canRead(table)))
        .toList();
  }

  Stream<SessionMessage.SessionStatus> streamSessions() {
    return new ClusterSessions(cluster, cancellation).streamSessions();
  }

  /** A sink's error can quote its view's rows and name its brokers. */
  List<SinkMessage.SinkStatus> getSinks() {
    return authority.readsAllData()
        ? cluster.callCoordinator(new SinkMessage.GetSinks(), cancellation).sinks()
        : List.of();
  }

  /** A source's error can quote its tables' values and name its server. */
  List<SourceMessage.SourceStatus> getSources() {
    return authority.readsAllData() ? cluster.getSources(cancellation).sources() : List.of();
  }

  BatchSource openKafkaErrors(Relation.Table table) {
    return KafkaErrorSource.openLatest(cluster, cancellation, memory, table);
  }
}
