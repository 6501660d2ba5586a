package io.termflow.benchmark;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.cluster.SqlConnections;
import io.termflow.cli.command.CommandException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times each way to write and read rows, on one connection, and checks the row counts. */
@Command(
    name = "interfaces",
    description =
        "Start a cluster, and time INSERT, each COPY format, large reads and creating a view over a backlog.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
final class InterfacesCommand implements Callable<Integer> {
  private static final int ROWS_PER_COPY = 50_000;
  private static final int COPIES_PER_SIZE = 10;
  private static final int INSERTS_PER_SIZE = 500;
  private static final String INSERT = "INSERT INTO readings VALUES (?, ?, ?)";

  @Option(
      names = "--size",
      paramLabel = "N",
      description = "Scales the work; 1 is 500 INSERTs, and 500,000 rows per COPY format.")
  int size = 1;

  @Option(names = "--workers", paramLabel = "N", description = "The number of workers.")
  int workerCount = 2;

  private long tableRowCount;
  private List<NodeProcess> nodes = List.of();

  /** Work that returns the number of rows that it wrote or read. */
  private interface Operation {
    long countRows() throws SQLException, IOException;
  }

  @Override
  public Integer call() throws IOException, SQLException {
    WorkloadCommand.checkSize(size);
    try (var workspace = new Workspace(Path.of(System.getProperty("java.io.tmpdir")))) {
      var layout =
          ClusterLayout.create(
              new ClusterSize(workerCount, workerCount, 1, 1, 1), Ports.findFreeRange(1), false);
      LocalCluster cluster = workspace.startCluster(layout);
      nodes =
          layout.nodes().stream().flatMap(node -> cluster.findProcess(node.id()).stream()).toList();
      try (Connection connection =
              SqlConnections.connect(layout.getSqlAddresses().getFirst(), Duration.ofMinutes(10));
          Statement statement = connection.createStatement()) {
        statement.execute(
            "CREATE TABLE readings (reading_id bigint, sensor text, value double precision)");
        System.out.printf(
            Locale.ROOT,
            "%-36s %12s %9s %12s %12s%n",
            "Operation",
            "Rows",
            "Seconds",
            "Rows/s",
            "Engine CPU s");
        timeWrites(connection);
        timeReads(connection, statement);
      }
      workspace.discardLogs();
    }
    return 0;
  }

  private void timeWrites(Connection connection) throws SQLException, IOException {
    int insertCount = INSERTS_PER_SIZE * size;
    timeOperation(
        "INSERT, one row each", insertCount, () -> insertRows(connection, insertCount, 1));
    timeOperation(
        "INSERT, batches with autocommit",
        insertCount,
        () -> insertRows(connection, insertCount, 500));
    connection.setAutoCommit(false);
    timeOperation(
        "INSERT, batches in transactions",
        40L * insertCount,
        () -> insertRows(connection, 40 * insertCount, 500));
    connection.setAutoCommit(true);
    CopyManager copier = connection.unwrap(PGConnection.class).getCopyAPI();
    for (String format : List.of("text", "csv", "binary")) {
      List<byte[]> payloads = new ArrayList<>();
      for (int copy = 0; copy < COPIES_PER_SIZE * size; copy++) {
        payloads.add(encodeRows(format));
      }
      timeOperation(
          "COPY FROM, " + format,
          (long) ROWS_PER_COPY * payloads.size(),
          () -> {
            long rowCount = 0;
            for (byte[] payload : payloads) {
              rowCount +=
                  copier.copyIn(
                      "COPY readings FROM STDIN (FORMAT " + format + ")",
                      new ByteArrayInputStream(payload));
            }
            return rowCount;
          });
    }
  }

  private void timeReads(Connection connection, Statement statement)
      throws SQLException, IOException {
    Map<String, String> views =
        new TreeMap<>(
            Map.of(
                "few_groups", "SELECT sensor, count(*) AS row_count FROM readings GROUP BY sensor",
                "group_per_row",
                    "SELECT reading_id, count(*) AS row_count, max(sensor) AS sensor FROM readings GROUP BY reading_id"));
    for (Map.Entry<String, String> view : views.entrySet()) {
      timeOperation(
          "CREATE over backlog, " + view.getKey(),
          tableRowCount,
          () -> {
            statement.execute(
                "CREATE MATERIALIZED VIEW " + view.getKey() + " AS " + view.getValue());
            return tableRowCount;
          });
      timeOperation(
          "SELECT sum() FROM " + view.getKey(),
          tableRowCount,
          () -> queryNumber(statement, "SELECT sum(row_count) FROM " + view.getKey()));
    }
    timeOperation(
        "SELECT count(*) FROM the table",
        tableRowCount,
        () -> queryNumber(statement, "SELECT count(*) FROM readings"));
    timeOperation(
        "SELECT by key",
        100,
        () -> {
          long rowCount = 0;
          for (int lookup = 0; lookup < 100; lookup++) {
            rowCount +=
                queryNumber(
                    statement,
                    "SELECT row_count FROM group_per_row WHERE reading_id = "
                        + tableRowCount * lookup / 100);
          }
          return rowCount;
        });
    timeOperation(
        "SELECT ORDER BY, LIMIT 100",
        100,
        () ->
            readRows(
                statement, "SELECT * FROM group_per_row ORDER BY sensor, reading_id LIMIT 100"));
    for (String relation : List.of("readings", "group_per_row")) {
      timeOperation(
          "COPY TO, " + relation,
          tableRowCount,
          () ->
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyOut(
                      "COPY (SELECT * FROM " + relation + ") TO STDOUT",
                      OutputStream.nullOutputStream()));
    }
    connection.setAutoCommit(false);
    statement.setFetchSize(10_000);
    timeOperation(
        "SELECT *, fetch size 10,000",
        tableRowCount,
        () -> readRows(statement, "SELECT * FROM group_per_row"));
  }

  private long insertRows(Connection connection, int rowCount, int batchSize) throws SQLException {
    long insertedCount = 0;
    try (PreparedStatement insert = connection.prepareStatement(INSERT)) {
      for (int row = 1; row <= rowCount; row++) {
        long id = tableRowCount++;
        insert.setLong(1, id);
        insert.setString(2, getSensor(id));
        insert.setDouble(3, getValue(id));
        insert.addBatch();
        if (row % batchSize == 0) {
          insertedCount += Arrays.stream(insert.executeBatch()).sum();
          if (!connection.getAutoCommit()) {
            connection.commit();
          }
        }
      }
    }
    return insertedCount;
  }

  private byte[] encodeRows(String format) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    boolean isBinary = format.equals("binary");
    String delimiter = format.equals("csv") ? "," : "\t";
    if (isBinary) {
      output.writeBytes("PGCOPY\n\377\r\n\0");
      output.writeLong(0);
    }
    for (int row = 0; row < ROWS_PER_COPY; row++) {
      long id = tableRowCount++;
      String sensor = getSensor(id);
      if (isBinary) {
        output.writeShort(3);
        output.writeInt(Long.BYTES);
        output.writeLong(id);
        output.writeInt(sensor.length());
        output.writeBytes(sensor);
        output.writeInt(Double.BYTES);
        output.writeDouble(getValue(id));
      } else {
        output.write(
            (id + delimiter + sensor + delimiter + getValue(id) + "\n")
                .getBytes(StandardCharsets.UTF_8));
      }
    }
    if (isBinary) {
      output.writeShort(-1);
    }
    return bytes.toByteArray();
  }

  private static String getSensor(long id) {
    return "sensor-" + id * 31 % 1000;
  }

  private static double getValue(long id) {
    return (id * 7919 % 100_000) / 100.0;
  }

  private static long queryNumber(Statement statement, String sql) throws SQLException {
    try (ResultSet result = statement.executeQuery(sql)) {
      return result.next() ? result.getLong(1) : 0;
    }
  }

  private static long readRows(Statement statement, String sql) throws SQLException {
    long rowCount = 0;
    try (ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        rowCount++;
      }
    }
    return rowCount;
  }

  private double getCpuSeconds() {
    return nodes.stream().mapToDouble(NodeProcess::getCpuSeconds).sum();
  }

  private void timeOperation(String name, long expectedRowCount, Operation operation)
      throws SQLException, IOException {
    double startCpuSeconds = getCpuSeconds();
    long startNanos = System.nanoTime();
    long rowCount = operation.countRows();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    CommandException.check(
        rowCount == expectedRowCount,
        name + " counted " + rowCount + " rows, expected " + expectedRowCount);
    System.out.printf(
        Locale.ROOT,
        "%-36s %,12d %9.3f %,12.0f %12.2f%n",
        name,
        rowCount,
        seconds,
        rowCount / seconds,
        getCpuSeconds() - startCpuSeconds);
  }
}
