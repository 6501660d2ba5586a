package io.termflow.peer;

import io.termflow.benchmark.check.DuckDbDialect;
import io.termflow.benchmark.client.ResultRows;
import io.termflow.benchmark.workload.Schema;
import io.termflow.benchmark.workload.SqlText;
import io.termflow.benchmark.workload.Step;
import io.termflow.benchmark.workload.StepSource;
import io.termflow.benchmark.workload.WorkloadWriter;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.cluster.SqlConnections;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import io.termflow.protocol.model.Role;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * Runs one view at a time on a cluster with one node of each role, and checks it against DuckDB.
 */
final class NexmarkOnTermflow implements AutoCloseable {
  /**
   * The CPU time of the worker and the coordinator, and that of the frontend and the log server.
   * {@code difference} is null if the result equals DuckDB's.
   */
  record Result(
      double viewCpuSeconds,
      double ingestCpuSeconds,
      double elapsedSeconds,
      long resetCount,
      long rowCount,
      @Nullable String difference) {}

  private final Schema schema;
  private final List<Step> steps;
  private final Path workloadDirectory;
  private final LocalCluster cluster;
  private final Connection connection;
  private final Connection oracle;

  NexmarkOnTermflow(Schema schema, StepSource source, Path directory)
      throws IOException, SQLException {
    this.schema = schema;
    steps = source.getSteps();
    workloadDirectory = directory.resolve("workload");
    WorkloadWriter.writeWorkload("nexmark", source, workloadDirectory);
    oracle = DriverManager.getConnection("jdbc:duckdb:");
    for (String statement : DuckDbDialect.SETUP_STATEMENTS) {
      executeSql(oracle, statement);
    }
    for (Schema.Table table : schema.tables()) {
      executeSql(oracle, table.definition());
      executeSql(
          oracle,
          "COPY "
              + table.name()
              + " FROM "
              + SqlText.quoteLiteral(workloadDirectory + "/input/*." + table.name() + ".csv")
              + " (FORMAT csv, HEADER false, AUTO_DETECT false)");
    }
    var layout =
        ClusterLayout.create(new ClusterSize(1, 1, 1, 1, 1), Ports.findFreeRange(1), false);
    cluster = LocalCluster.start(Files.createDirectory(directory.resolve("termflow")), layout);
    connection =
        SqlConnections.connect(layout.getSqlAddresses().getFirst(), Duration.ofMinutes(10));
  }

  /**
   * Measures the steps that are scheduled from {@code warmUpNanos} on, until the view contains them
   * all.
   */
  Result measureView(Schema.View view, long warmUpNanos) throws SQLException, IOException {
    for (Schema.Table table : schema.tables()) {
      executeSql(connection, table.definition());
    }
    executeSql(connection, view.statement());
    sendSteps(Step.BEFORE_LOAD, warmUpNanos);
    long startNanos = System.nanoTime();
    double viewCpuSeconds = -getCpuSeconds(Role.WORKER, Role.COORDINATOR);
    double ingestCpuSeconds = -getCpuSeconds(Role.FRONTEND, Role.LOG);
    sendSteps(warmUpNanos, Long.MAX_VALUE);
    viewCpuSeconds += getCpuSeconds(Role.WORKER, Role.COORDINATOR);
    ingestCpuSeconds += getCpuSeconds(Role.FRONTEND, Role.LOG);
    double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
    long resetCount =
        ((Number) queryRows(connection, "SELECT term FROM termflow.views").getFirst()[0])
                .longValue()
            - 1;
    List<Object[]> rows = queryRows(connection, "SELECT * FROM " + view.name());
    Optional<String> difference =
        ResultRows.findDifference(
            rows, queryRows(oracle, DuckDbDialect.rewriteQuery(view.query())));
    executeSql(connection, "DROP MATERIALIZED VIEW " + view.name());
    for (Schema.Table table : schema.tables()) {
      executeSql(connection, "DROP TABLE " + table.name());
    }
    return new Result(
        viewCpuSeconds,
        ingestCpuSeconds,
        elapsedSeconds,
        resetCount,
        rows.size(),
        difference.orElse(null));
  }

  private void sendSteps(long firstNanos, long endNanos) throws SQLException, IOException {
    long originNanos = System.nanoTime() - firstNanos;
    for (Step step : steps) {
      if (step.scheduledNanos() >= firstNanos && step.scheduledNanos() < endNanos) {
        Waiting.sleepUntil(originNanos + step.scheduledNanos());
        try (InputStream csv =
            Files.newInputStream(WorkloadWriter.getInputFile(workloadDirectory, step))) {
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY " + step.table() + " FROM STDIN (FORMAT csv)", csv);
        }
      }
    }
    executeSql(connection, "FLUSH");
  }

  private double getCpuSeconds(Role... roles) {
    return Arrays.stream(roles)
        .flatMap(role -> cluster.getLayout().getNodes(role).stream())
        .mapToDouble(
            node ->
                cluster
                    .findProcess(node.id())
                    .orElseThrow(() -> new CommandException("node " + node.id() + " exited"))
                    .getCpuSeconds())
        .sum();
  }

  private static List<Object[]> queryRows(Connection target, String sql) throws SQLException {
    try (Statement statement = target.createStatement()) {
      return ResultRows.readAll(statement.executeQuery(sql));
    }
  }

  private static void executeSql(Connection target, String sql) throws SQLException {
    try (Statement statement = target.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    cluster.killAll();
    connection.close();
    oracle.close();
  }
}
