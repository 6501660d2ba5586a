package io.termflow.frontend.monitoring;

import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.message.SinkMessage;
import io.termflow.protocol.message.SourceMessage;
import io.termflow.protocol.message.StatusMessage.ClusterProgress;
import io.termflow.protocol.model.Address;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/** The requests behind the dashboard and the metrics. Each blocks for a few seconds at most. */
interface ClusterProbe {
  /**
   * @param sqlName the qualified name, quoted for a statement
   * @param planLines those of EXPLAIN, with inputs indented below their operator
   */
  record ViewDefinition(String sqlName, String query, List<String> planLines) {}

  /** {@code endOffset} is the sum over the table's partitions. */
  record TableEnd(long tableId, String name, long endOffset) {}

  /** Returns the address at which this frontend serves SQL. */
  Address getSqlAddress();

  /** Fails unless a coordinator leader answers. */
  void checkCoordinator();

  ClusterProgress getProgress();

  List<SinkMessage.SinkStatus> getSinks();

  List<SourceMessage.SourceStatus> getSources();

  ViewDefinition getViewDefinition(long catalogVersion, long viewId);

  /** Returns, by the id of a materialized view, the names of the relations that it reads. */
  Map<Long, List<String>> getInputNames(long catalogVersion);

  List<TableEnd> getTableEnds(long catalogVersion);

  /** Sends each node the request for its index. A node that does not answer has no response. */
  <R extends Message> List<Optional<R>> callNodes(
      List<Address> nodes, IntFunction<Request<R>> requests);
}
