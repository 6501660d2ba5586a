package io.termflow.peer.flink;

import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.workload.Schema;
import io.termflow.benchmark.workload.SqlText;
import io.termflow.peer.connector.EventConnector;
import io.termflow.peer.connector.Functions;
import io.termflow.peer.events.Counters;
import io.termflow.peer.events.EventFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.jobgraph.JobGraph;
import org.apache.flink.runtime.jobgraph.JobVertex;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.graph.StreamGraph;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.bridge.java.StreamStatementSet;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;

/**
 * Plans Flink jobs over the event files in {@code directory}, which hold {@code seconds} of input.
 * Thread-safe.
 */
public record JobPlanner(Schema schema, String directory, double seconds, FlinkSettings settings) {
  /**
   * In a shared job, the sources do most of the work, because the first stage of each view is
   * chained to them.
   */
  private static final int MAX_SHARED_DOWNSTREAM_PARALLELISM = 4;

  /** Plans one job that computes all {@code queries}, with one source per table and region. */
  public FlinkJob planJob(String name, List<FlinkQuery> queries) {
    Configuration configuration = Configuration.fromMap(settings.getJobSettings());
    var environment = StreamExecutionEnvironment.getExecutionEnvironment(configuration);
    var tables =
        StreamTableEnvironment.create(
            environment,
            EnvironmentSettings.newInstance().withConfiguration(configuration).build());
    registerFunctions(tables);
    Counters counters = Counters.open(directory);
    List<Integer> sourceGroups = new ArrayList<>();
    Map<String, Integer> sinkGroups = new TreeMap<>();
    Map<String, Double> taskDemands = new TreeMap<>();
    StreamStatementSet statements = tables.createStatementSet();
    for (FlinkQuery query : queries) {
      String sql = query.sql();
      for (Schema.Table table : schema.tables()) {
        String source =
            table.name()
                + (query.region() == EventFile.ALL_REGIONS ? "_all" : "_r" + query.region());
        var references =
            Pattern.compile("\\b(FROM|JOIN|TABLE) " + table.name() + "\\b").matcher(sql);
        if (!references.find()) {
          continue;
        }
        sql = references.replaceAll("$1 " + source);
        if (!taskDemands.containsKey(source)) {
          sourceGroups.add(counters.allocateGroup());
          tables.executeSql(
              formatSource(source, table.name(), query.region(), sourceGroups.getLast()));
        }
        taskDemands.merge(
            source,
            EventFile.open(directory, table.name()).countRows(query.region())
                / seconds
                / query.rowsPerTask(),
            Double::sum);
      }
      int sinkGroup = counters.allocateGroup();
      sinkGroups.put(query.name(), sinkGroup);
      statements.add(
          tables
              .sqlQuery(sql)
              .insertInto(
                  TableDescriptor.forConnector(EventConnector.IDENTIFIER)
                      .option(EventConnector.DIRECTORY, directory)
                      .option(EventConnector.COUNTER_GROUP, sinkGroup)
                      .build()));
    }
    statements.attachAsDataStream();
    StreamGraph streamGraph = environment.getStreamGraph();
    streamGraph.setJobName(name);
    JobGraph graph = streamGraph.getJobGraph();
    setParallelism(graph, taskDemands, queries.size() > 1);
    return new FlinkJob(graph, counters, sourceGroups, sinkGroups);
  }

  private void setParallelism(JobGraph graph, Map<String, Double> taskDemands, boolean isShared) {
    Map<Object, Integer> parallelisms = new HashMap<>();
    for (JobVertex vertex : graph.getVerticesSortedTopologicallyFromSources()) {
      double demand =
          vertex.isInputVertex()
              ? requireNonNull(
                  taskDemands.get(vertex.getName().replaceFirst("(?s)Source: (\\w+).*", "$1")),
                  vertex.getName())
              : vertex.getInputs().stream()
                  .mapToInt(
                      edge ->
                          requireNonNull(parallelisms.get(edge.getSource().getProducer().getID())))
                  .max()
                  .orElseThrow();
      int limit =
          vertex.getMaxParallelism() == 1
              ? 1
              : isShared && !vertex.isInputVertex()
                  ? MAX_SHARED_DOWNSTREAM_PARALLELISM
                  : Counters.MAX_PARALLELISM;
      vertex.setParallelism(Math.min(limit, Math.max(1, (int) Math.ceil(demand))));
      parallelisms.put(vertex.getID(), vertex.getParallelism());
    }
  }

  private String formatSource(String name, String table, int region, int counterGroup) {
    String columns =
        EventFile.open(directory, table).getColumns().stream()
            .map(column -> "`" + column.name() + "` " + column.flinkType())
            .collect(Collectors.joining(", "));
    return """
        CREATE TABLE %s (%s, WATERMARK FOR %s AS SOURCE_WATERMARK()) WITH (
          'connector' = '%s', 'directory' = %s, 'table' = '%s', 'region' = '%d', 'counter-group' = '%d')
        """
        .formatted(
            name,
            columns,
            EventFile.TIME_COLUMN,
            EventConnector.IDENTIFIER,
            SqlText.quoteLiteral(directory),
            table,
            region,
            counterGroup);
  }

  private void registerFunctions(StreamTableEnvironment tables) {
    tables.createTemporarySystemFunction("get_window_index", new Functions.WindowIndex());
    tables.createTemporarySystemFunction(
        "get_vehicle_type", new Functions.TextLookup(directory, "vehicles", "vehicle_type"));
    tables.createTemporarySystemFunction(
        "get_max_temp", new Functions.IntegerLookup(directory, "vehicles", "max_temp_c"));
    tables.createTemporarySystemFunction(
        "get_label", new Functions.TextLookup(directory, "labels", "label"));
    tables.createTemporarySystemFunction(
        "get_tier", new Functions.TextLookup(directory, "customers", "tier"));
    tables.createTemporarySystemFunction(
        "get_customer_name", new Functions.TextLookup(directory, "customers", "name"));
  }
}
