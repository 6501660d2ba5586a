package io.termflow.connector.source;

import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Source;
import io.termflow.protocol.runtime.NodeConfig;

/** A kind of source. Frontends find the implementations with {@link java.util.ServiceLoader}. */
public interface SourceConnector {
  /** Returns the value of the option {@code connector}. */
  String getName();

  /** Throws unless the database of {@code source} can be replicated. */
  void checkDefinition(Source source, NodeConfig node);

  /**
   * Returns {@code declared} as the replica of {@code externalName}, with that table's key and, if
   * it has no columns, with that table's columns.
   */
  Relation.Table resolveTable(
      Source source, Relation.Table declared, String externalName, NodeConfig node);

  /** Replicates until the term ends or the source stops, and retries after failures. */
  void runTask(SourceContext context);

  /** Removes what a dropped source has created in its database. After a failure it is repeated. */
  void releaseSource(Source source, NodeConfig node);
}
