package io.termflow.connector.sink;

import io.termflow.protocol.model.ChangeMode;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.NodeConfig;
import java.util.List;
import java.util.Map;

/** One kind of target, such as Kafka. It is thread-safe. */
public interface SinkConnector {
  /** Returns the value of the option {@code connector}, in lower case. */
  String getName();

  /**
   * Validates a definition without contacting the target, and returns the changes that its writers
   * need. Errors are {@code TermflowException}s, and quote no value that can be a secret.
   *
   * @param options those of the statement, except {@code connector}, {@code key} and {@code
   *     snapshot}
   */
  ChangeMode checkDefinition(
      Map<String, String> options,
      List<Relation.ColumnDefinition> columns,
      List<Integer> keyIndexes,
      NodeConfig node);

  /**
   * Fences the sink's earlier writers. Like every method of the result, it blocks until the target
   * answers or the thread is interrupted. A {@link SinkStoppedException} stops the sink, and any
   * other exception is retried. Users see the messages, so they contain no secret.
   */
  SinkWriter openWriter(SinkContext context);

  /** Fences the writers of a dropped sink, and removes its progress from the target. */
  void releaseSink(SinkContext context);
}
