package io.termflow.connector.kafka;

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
import org.jspecify.annotations.Nullable;

/** A test overrides the methods that it expects to be called. */
class UnsupportedContext implements ConnectorContext {
  @Override
  public void changeCatalog(CatalogMessage.CatalogChange change) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getWallMicros() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Budget getMemoryBudget() {
    throw new UnsupportedOperationException();
  }

  @Override
  public NodeConfig getConfig() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getCatalogVersion() {
    throw new UnsupportedOperationException();
  }

  @Override
  public <R extends Message> R callCoordinator(Request<R> request) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <R extends Message> List<Optional<R>> callNodes(
      List<Address> nodes, IntFunction<Request<R>> requests) {
    throw new UnsupportedOperationException();
  }

  @Override
  public WriteResult write(Relation.Table table, Mutation mutation, @Nullable WriteId writeId) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<WriteResult> startWrite(
      Relation.Table table, Mutation mutation, @Nullable WriteId writeId) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int getLogGroupCount(Relation.Table table) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Map<String, Long> getSequences(Relation.Table table) {
    throw new UnsupportedOperationException();
  }

  @Override
  public LogPositions getPositions(List<Relation.Table> tables) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<PartitionRange> getOffsets(List<Relation.Table> tables) {
    throw new UnsupportedOperationException();
  }

  @Override
  public PartitionData fetch(PartitionRead read) {
    throw new UnsupportedOperationException();
  }
}
