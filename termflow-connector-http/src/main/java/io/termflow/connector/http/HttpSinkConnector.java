package io.termflow.connector.http;

import io.termflow.connector.sink.SinkConnector;
import io.termflow.connector.sink.SinkContext;
import io.termflow.connector.sink.SinkWriter;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.model.ChangeMode;
import io.termflow.protocol.model.KafkaOptionFormat;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.runtime.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Delivers the changes of views to HTTP servers, in order and at least once. */
public final class HttpSinkConnector implements SinkConnector {
  /** Below the 1 MB that nginx accepts by default. */
  private static final int MAX_REQUEST_BYTES = 1_000_000;

  private static final int MIN_REQUEST_BYTES = 100;

  @Override
  public String getName() {
    return "http";
  }

  @Override
  public ChangeMode checkDefinition(
      Map<String, String> options,
      List<Relation.ColumnDefinition> columns,
      List<Integer> keyIndexes,
      NodeConfig node) {
    Map<String, String> remaining = new TreeMap<>(options);
    var _ = HttpTarget.load(remaining::remove, node);
    var _ = parseRequestBytes(remaining::remove);
    String envelope =
        KafkaOptionFormat.checkValue(
            "envelope", remaining.remove("envelope"), "(?i)changes|append", "changes or append");
    if (!remaining.isEmpty() || !keyIndexes.isEmpty()) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "option \""
              + remaining.keySet().stream().findFirst().orElse("key")
              + "\" not recognized by connector http");
    }
    return "append".equalsIgnoreCase(envelope) ? ChangeMode.INSERTIONS : ChangeMode.WEIGHTED_ROWS;
  }

  @Override
  public SinkWriter openWriter(SinkContext context) {
    Map<String, String> options = context.sink().options();
    return new HttpSinkWriter(
        context, HttpTarget.load(options::get, context.node()), parseRequestBytes(options::get));
  }

  /** The server has no state of the sink. */
  @Override
  public void releaseSink(SinkContext context) {}

  private static int parseRequestBytes(Function<String, @Nullable String> options) {
    String text = options.apply("max_request_bytes");
    int byteCount =
        text == null ? MAX_REQUEST_BYTES : text.matches("\\d{1,9}") ? Integer.parseInt(text) : 0;
    if (byteCount < MIN_REQUEST_BYTES || byteCount > MAX_REQUEST_BYTES) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid value for option \"max_request_bytes\": expected an integer from %s to %s"
              .formatted(MIN_REQUEST_BYTES, MAX_REQUEST_BYTES));
    }
    return byteCount;
  }
}
