package io.termflow.connector;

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

/**
 * The cluster as seen from the threads of a connector. Methods block unless they say otherwise, and
 * throw a {@code TermflowException} if the cluster refuses or does not answer.
 */
public interface ConnectorContext {
  long getWallMicros();

  Budget getMemoryBudget();

  NodeConfig getConfig();

  /** Returns a version that includes every change of the catalog that has been acknowledged. */
  long getCatalogVersion();

  /** Cannot be canceled, because the change could still take effect. */
  void changeCatalog(CatalogMessage.CatalogChange change);

  <R extends Message> R callCoordinator(Request<R> request);

  /** Sends each node the request for its index. A node that does not answer has no response. */
  <R extends Message> List<Optional<R>> callNodes(
      List<Address> nodes, IntFunction<Request<R>> requests);

  WriteResult write(Relation.Table table, Mutation mutation, @Nullable WriteId writeId);

  /** Does not block. The result completes on an event loop. */
  CompletableFuture<WriteResult> startWrite(
      Relation.Table table, Mutation mutation, @Nullable WriteId writeId);

  int getLogGroupCount(Relation.Table table);

  /** Returns the latest sequence of each producer of {@code table}, by name. */
  Map<String, Long> getSequences(Relation.Table table);

  LogPositions getPositions(List<Relation.Table> tables);

  List<PartitionRange> getOffsets(List<Relation.Table> tables);

  PartitionData fetch(PartitionRead read);
}
