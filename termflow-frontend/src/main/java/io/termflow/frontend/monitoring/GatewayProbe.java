package io.termflow.frontend.monitoring;

import io.termflow.dataflow.function.Identifiers;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.CatalogCache;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.service.DefectiveViews;
import io.termflow.protocol.message.MembershipMessage.ClusterStatus;
import io.termflow.protocol.message.MembershipMessage.ViewStatus;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.SinkMessage;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.message.StatusMessage.GetClusterProgress;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.planner.Planner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/** Probes the cluster over the frontend's own connections. */
record GatewayProbe(
    ClusterGateway cluster,
    CatalogCache catalogCache,
    DefectiveViews defectiveViews,
    Address sqlAddress)
    implements ClusterProbe {
  private static final long TIMEOUT_MILLIS = 3000;

  @Override
  public Address getSqlAddress() {
    return sqlAddress;
  }

  @Override
  public void checkCoordinator() {
    cluster.getEpochs(List.of(), createTimeout());
  }

  @Override
  public ClusterProgress getProgress() {
    ClusterProgress progress = cluster.callCoordinator(new GetClusterProgress(), createTimeout());
    CatalogVersion catalog = catalogCache.getAtLeast(progress.catalogVersion(), createTimeout());
    ClusterStatus status = progress.status();
    List<ViewStatus> views =
        status.views().stream()
            .map(
                view ->
                    view.lastError() == null
                        ? view.withLastError(defectiveViews.findError(catalog, view.viewId()))
                        : view)
            .toList();
    return new ClusterProgress(
        progress.wallMicros(),
        progress.catalogVersion(),
        new ClusterStatus(status.nodes(), views, status.resets(), status.version()),
        progress.views(),
        progress.history());
  }

  @Override
  public List<SinkMessage.SinkStatus> getSinks() {
    return cluster.callCoordinator(new SinkMessage.GetSinks(), createTimeout()).sinks();
  }

  @Override
  public List<SourceMessage.SourceStatus> getSources() {
    return cluster.getSources(createTimeout()).sources();
  }

  @Override
  public ViewDefinition getViewDefinition(long catalogVersion, long viewId) {
    CatalogVersion catalog = catalogCache.getAtLeast(catalogVersion, createTimeout());
    Relation.View view = (Relation.View) catalog.getRelation(viewId);
    return new ViewDefinition(
        Identifiers.quoteQualifiedName(view.getSchemaName(), view.getLocalName()),
        view.query(),
        Planner.explainPlan(view.plan(), catalog::getRelation));
  }

  @Override
  public Map<Long, List<String>> getInputNames(long catalogVersion) {
    CatalogVersion catalog = catalogCache.getAtLeast(catalogVersion, createTimeout());
    Map<Long, List<String>> inputNames = new HashMap<>();
    for (Relation relation : catalog.getRelations()) {
      if (relation instanceof Relation.View) {
        inputNames.put(
            relation.id(),
            relation.listDependencyIds().stream()
                .map(catalog::getRelation)
                .filter(input -> !input.isFunction())
                .map(Relation::name)
                .toList());
      }
    }
    return inputNames;
  }

  @Override
  public List<TableEnd> getTableEnds(long catalogVersion) {
    List<Relation.Table> tables =
        catalogCache.getAtLeast(catalogVersion, createTimeout()).getRelations().stream()
            .filter(Relation.Table.class::isInstance)
            .map(Relation.Table.class::cast)
            .toList();
    Map<Long, Long> offsets = new HashMap<>();
    cluster
        .getOffsets(tables, createTimeout())
        .forEach(range -> offsets.merge(range.relationId(), range.endOffset(), Long::sum));
    return tables.stream()
        .map(table -> new TableEnd(table.id(), table.name(), offsets.getOrDefault(table.id(), 0L)))
        .toList();
  }

  @Override
  public <R extends Message> List<Optional<R>> callNodes(
      List<Address> nodes, IntFunction<Request<R>> requests) {
    return cluster.callNodes(nodes, requests, createTimeout());
  }

  private static Cancellation createTimeout() {
    Cancellation cancellation = new Cancellation();
    cancellation.beginStatement(TIMEOUT_MILLIS);
    return cancellation;
  }
}
