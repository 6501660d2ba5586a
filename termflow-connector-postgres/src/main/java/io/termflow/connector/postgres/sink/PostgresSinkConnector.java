package io.termflow.connector.postgres.sink;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.postgres.PostgresEndpoint;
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

/** Delivers the changes of views to PostgreSQL tables, in PostgreSQL's transactions. */
public final class PostgresSinkConnector implements SinkConnector {
  private static final String TABLE_OPTION = "table";
  private static final String IDENTIFIER = "(?:\"(?:[^\"]|\"\"){1,63}+\"|[^\\s\".]{1,63})";

  @Override
  public String getName() {
    return "postgres";
  }

  @Override
  public ChangeMode checkDefinition(
      Map<String, String> options,
      List<Relation.ColumnDefinition> columns,
      List<Integer> keyIndexes,
      NodeConfig node) {
    Map<String, String> remaining = new TreeMap<>(options);
    String table =
        KafkaOptionFormat.checkValue(
            TABLE_OPTION,
            remaining.remove(TABLE_OPTION),
            IDENTIFIER + "(?:\\." + IDENTIFIER + ")?",
            "SCHEMA.TABLE or TABLE, quoted as in SQL");
    var _ = PostgresEndpoint.load(remaining::remove, node);
    if (!remaining.isEmpty()) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "option \"" + remaining.keySet().iterator().next() + "\" not recognized");
    } else if (table == null) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE, "a PostgreSQL sink needs the option \"table\"");
    }
    // Only the old row tells an update from a new key that the target takes for an existing one.
    return ChangeMode.ROW_PAIRS;
  }

  @Override
  public SinkWriter openWriter(SinkContext context) {
    TargetSession session = openSession(context);
    try {
      return new PostgresSinkWriter(session, context, getTableOption(context));
    } catch (RuntimeException | Error failure) {
      session.close();
      throw failure;
    }
  }

  @Override
  public void releaseSink(SinkContext context) {
    try (TargetSession session = openSession(context)) {
      ProgressTable.deleteProgress(session, context);
    }
  }

  private static TargetSession openSession(SinkContext context) {
    return new TargetSession(PostgresEndpoint.load(context.sink().options()::get, context.node()));
  }

  private static String getTableOption(SinkContext context) {
    return requireNonNull(context.sink().options().get(TABLE_OPTION));
  }
}
