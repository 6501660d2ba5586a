package io.termflow.frontend.cluster;

import io.termflow.connector.ConnectorContext;
import io.termflow.core.budget.Budget;
import io.termflow.protocol.message.CatalogMessage;
import io.termflow.protocol.message.LogMessage.LogPositions;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.message.LogMessage.WriteResult;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives connectors the cluster through a frontend's gateway. */
public final class GatewayContext implements ConnectorContext {
  private final ClusterGateway cluster;
  private final Supplier<Cancellation> cancellations;

  /** For background threads, whose calls cannot be canceled. */
  public GatewayContext(ClusterGateway cluster) {
    this.cluster = cluster;
    cancellations = Cancellation::new;
  }

  /** For the thread of the statement that {@code cancellation} can end. */
  public GatewayContext(ClusterGateway cluster, Cancellation cancellation) {
    this.cluster = cluster;
    cancellations = () -> cancellation;
  }

  @Override
  public long getWallMicros() {
    return cluster.getWallMicros();
  }

  @Override
  public Budget getMemoryBudget() {
    return cluster.getMemoryBudget();
  }

  @Override
  public NodeConfig getConfig() {
    return cluster.getConfig();
  }

  @Override
  public long getCatalogVersion() {
    return cluster.getEpochs(List.of(), cancellations.get()).catalogVersion();
  }

  @Override
  public void changeCatalog(CatalogMessage.CatalogChange change) {
    cluster.changeCatalog(change);
  }

  @Override
  public <R extends Message> R callCoordinator(Request<R> request) {
    return cluster.callCoordinator(request, cancellations.get());
  }

  @Override
  public <R extends Message> List<Optional<R>> callNodes(
      List<Address> nodes, IntFunction<Request<R>> requests) {
    return cluster.callNodes(nodes, requests, cancellations.get());
  }

  @Override
  public WriteResult write(Relation.Table table, Mutation mutation, @Nullable WriteId writeId) {
    return cluster.write(table, mutation, writeId);
  }

  @Override
  public CompletableFuture<WriteResult> startWrite(
      Relation.Table table, Mutation mutation, @Nullable WriteId writeId) {
    return cluster.startWrite(table, mutation, writeId);
  }

  @Override
  public int getLogGroupCount(Relation.Table table) {
    return cluster.getLogGroupCount(table);
  }

  @Override
  public Map<String, Long> getSequences(Relation.Table table) {
    return cluster.getSequences(table);
  }

  @Override
  public LogPositions getPositions(List<Relation.Table> tables) {
    return cluster.getPositions(tables, cancellations.get());
  }

  @Override
  public List<PartitionRange> getOffsets(List<Relation.Table> tables) {
    return cluster.getOffsets(tables, cancellations.get());
  }

  @Override
  public PartitionData fetch(PartitionRead read) {
    return cluster.fetch(read, cancellations.get());
  }
}
