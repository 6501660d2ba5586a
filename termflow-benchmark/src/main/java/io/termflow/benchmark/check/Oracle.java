package io.termflow.benchmark.check;

import static io.termflow.benchmark.workload.SqlText.quoteIdentifier;
import static io.termflow.benchmark.workload.SqlText.quoteLiteral;
import static java.util.Objects.requireNonNull;

import io.termflow.benchmark.client.ResultRows;
import io.termflow.benchmark.client.TaskGroup;
import io.termflow.benchmark.history.Epoch;
import io.termflow.benchmark.history.Write;
import io.termflow.benchmark.workload.CsvBuffer;
import io.termflow.benchmark.workload.CsvRecords;
import io.termflow.benchmark.workload.Schema;
import io.termflow.benchmark.workload.Step;
import io.termflow.benchmark.workload.StepSource;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;

/**
 * Evaluates a view in DuckDB on the prefix of any epoch.
 *
 * <p>The rows of an event table are stored once, in Parquet files, each with the position of its
 * write; a prefix is a filter on that position. A table with a primary key is rolled forward by
 * executing its writes, and rebuilt when an earlier state is needed.
 */
final class Oracle implements AutoCloseable {
  private static final int ROWS_PER_FILE = 1_000_000;
  private static final String CSV_OPTIONS =
      "header = false, auto_detect = false, delim = ',', quote = '\"', escape = '\"', allow_quoted_nulls = false";

  private final Schema schema;
  private final StepSource source;
  private final Instant loadStart;
  private final Path directory;
  private final DuckDBConnection connection;
  private final Map<String, List<Write>> writesByTable;
  private final Map<String, Integer> appliedWriteCounts = new HashMap<>();
  private final Map<String, String> viewErrors = new HashMap<>();
  private final AtomicInteger nextFileNumber = new AtomicInteger();

  Oracle(Schema schema, StepSource source, Instant loadStart, List<Write> writes, Path directory)
      throws SQLException, IOException {
    this.schema = schema;
    this.source = source;
    this.loadStart = loadStart;
    this.directory = Files.createDirectories(directory);
    writesByTable =
        writes.stream()
            .sorted(Comparator.comparingLong(Write::endOffset))
            .collect(Collectors.groupingBy(write -> write.step().table()));
    connection =
        (DuckDBConnection)
            requireNonNull(new DuckDBDriver().connect("jdbc:duckdb:", new Properties()));
  }

  /** Creates the tables and views, and stores the events. */
  void loadWrites() throws SQLException, IOException {
    for (String statement : DuckDbDialect.SETUP_STATEMENTS) {
      executeSql(connection, statement);
    }
    executeSql(
        connection,
        "SET GLOBAL memory_limit = '"
            + (Runtime.getRuntime().maxMemory() >> 20)
            + "MiB'; SET GLOBAL parquet_metadata_cache = true; SET GLOBAL preserve_insertion_order = false;"
            + "SET GLOBAL temp_directory = "
            + quoteLiteral(directory.resolve("spill").toString())
            + "; CREATE SCHEMA inserted; CREATE SCHEMA events; CREATE SCHEMA prefix; SET VARIABLE epoch_time = now()");
    for (Schema.Table table : schema.tables()) {
      executeSql(connection, DuckDbDialect.rewriteTypes(table.definition()));
      if (!table.hasPrimaryKey()) {
        storeEvents(table.name());
      }
    }
    executeSql(connection, "SET search_path = 'prefix,main'");
    for (Schema.View view : schema.views()) {
      try {
        executeSql(
            connection,
            "CREATE VIEW prefix."
                + quoteIdentifier(view.name())
                + view.columnList()
                + " AS "
                + DuckDbDialect.rewriteQuery(view.query()));
      } catch (SQLException failure) {
        viewErrors.put(view.name(), String.valueOf(failure.getMessage()));
      }
    }
  }

  /**
   * Returns the view's rows at {@code epoch}, whose positions name every table that the view reads.
   */
  List<Object[]> evaluateView(String view, Epoch epoch) throws SQLException, IOException {
    if (viewErrors.containsKey(view)) {
      throw new SQLException(viewErrors.get(view));
    }
    executeSql(connection, "SET VARIABLE epoch_time = TIMESTAMPTZ '" + epoch.time() + "'");
    for (String table : epoch.getInputs()) {
      if (schema.hasPrimaryKey(table)) {
        restoreTable(table, epoch.getEndOffset(table, 0));
      } else {
        selectPrefix(
            table,
            epoch.positions().stream()
                .filter(position -> position.input().equals(table))
                .map(position -> "WHEN " + position.partition() + " THEN " + position.endOffset())
                .collect(Collectors.joining(" ", "_end_offset <= CASE _partition ", " END")));
      }
    }
    try (Statement statement = connection.createStatement()) {
      return ResultRows.readAll(
          statement.executeQuery("SELECT * FROM prefix." + quoteIdentifier(view)));
    }
  }

  private void selectPrefix(String table, String condition) throws SQLException {
    executeSql(
        connection,
        "CREATE OR REPLACE VIEW prefix.%1$s AS SELECT * EXCLUDE (_partition, _end_offset) FROM events.%1$s WHERE %2$s"
            .formatted(quoteIdentifier(table), condition));
  }

  private void restoreTable(String table, long endOffset) throws SQLException, IOException {
    List<Write> writes = writesByTable.getOrDefault(table, List.of());
    int appliedCount = appliedWriteCounts.getOrDefault(table, 0);
    if (appliedCount > 0 && writes.get(appliedCount - 1).endOffset() > endOffset) {
      executeSql(connection, "DELETE FROM main." + quoteIdentifier(table));
      appliedCount = 0;
    }
    var payload = new CsvBuffer();
    for (;
        appliedCount < writes.size() && writes.get(appliedCount).endOffset() <= endOffset;
        appliedCount++) {
      appliedWriteCounts.put(table, appliedCount);
      Step step = writes.get(appliedCount).step();
      source.writePayload(step, loadStart, payload);
      if (step.isCopy()) {
        Path file =
            Files.write(
                directory.resolve("keyed.csv"),
                Arrays.copyOf(payload.getBytes(), payload.getLength()));
        executeSql(
            connection,
            "COPY main."
                + quoteIdentifier(table)
                + " FROM "
                + quoteLiteral(file.toString())
                + " ("
                + CSV_OPTIONS.replace(" = ", " ")
                + ")");
      } else {
        executeSql(connection, DuckDbDialect.rewriteTypes(payload.getText()));
      }
    }
    appliedWriteCounts.put(table, appliedCount);
  }

  private void storeEvents(String table) throws SQLException, IOException {
    String name = quoteIdentifier(table);
    executeSql(
        connection,
        "CREATE TABLE inserted.%1$s AS SELECT 0 AS _partition, 0::BIGINT AS _end_offset, * FROM main.%1$s"
            .formatted(name));
    String columnTypes = describeColumns("inserted." + name);
    var files =
        new StringJoiner(", ", " UNION ALL SELECT * FROM read_parquet([", "])").setEmptyValue("");
    var payload = new CsvBuffer();
    try (var converters = new TaskGroup("oracle", Runtime.getRuntime().availableProcessors())) {
      List<Write> copies = new ArrayList<>();
      long rowCount = 0;
      for (Write write : writesByTable.getOrDefault(table, List.of())) {
        if (!write.step().isCopy()) {
          source.writePayload(write.step(), loadStart, payload);
          executeSql(connection, DuckDbDialect.rewriteTypes(payload.getText()));
          executeSql(
              connection,
              "INSERT INTO inserted.%1$s SELECT %2$d, %3$d, * FROM main.%1$s; DELETE FROM main.%1$s"
                  .formatted(name, write.partition(), write.endOffset()));
          continue;
        }
        if (rowCount >= ROWS_PER_FILE) {
          files.add(submitConversion(converters, copies, columnTypes));
          copies = new ArrayList<>();
          rowCount = 0;
        }
        copies.add(write);
        rowCount += write.step().rowCount();
      }
      if (rowCount > 0) {
        files.add(submitConversion(converters, copies, columnTypes));
      }
      converters.awaitAll();
    }
    executeSql(
        connection,
        "CREATE VIEW events.%1$s AS SELECT * FROM inserted.%1$s%2$s".formatted(name, files));
    selectPrefix(table, "true");
  }

  /** Converts {@code writes} to one Parquet file in the background, and returns its quoted path. */
  private String submitConversion(TaskGroup converters, List<Write> writes, String columnTypes) {
    Path csvFile = directory.resolve(nextFileNumber.incrementAndGet() + ".csv");
    String parquetFile = quoteLiteral(csvFile + ".parquet");
    converters.submit(
        () -> {
          writeCsv(writes, csvFile);
          try (Connection duplicate = connection.duplicate()) {
            executeSql(
                duplicate,
                "COPY (SELECT * FROM read_csv(%s, %s, columns = %s)) TO %s (FORMAT parquet, PARQUET_VERSION v2)"
                    .formatted(
                        quoteLiteral(csvFile.toString()), CSV_OPTIONS, columnTypes, parquetFile));
          }
          Files.delete(csvFile);
        });
    return parquetFile;
  }

  private void writeCsv(List<Write> writes, Path file) throws IOException {
    var payload = new CsvBuffer();
    try (var output = new BufferedOutputStream(Files.newOutputStream(file), 1 << 20)) {
      for (Write write : writes) {
        source.writePayload(write.step(), loadStart, payload);
        byte[] position =
            (write.partition() + "," + write.endOffset() + ",").getBytes(StandardCharsets.US_ASCII);
        for (int start = 0, end; start < payload.getLength(); start = end) {
          end = CsvRecords.findEnd(payload.getBytes(), start, payload.getLength());
          output.write(position);
          output.write(payload.getBytes(), start, end - start);
          if (payload.getBytes()[end - 1] != '\n') {
            output.write('\n');
          }
        }
      }
    }
  }

  private String describeColumns(String table) throws SQLException {
    var columns = new StringJoiner(", ", "{", "}");
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("DESCRIBE " + table)) {
      while (rows.next()) {
        columns.add(quoteLiteral(rows.getString(1)) + ": " + quoteLiteral(rows.getString(2)));
      }
    }
    return columns.toString();
  }

  private static void executeSql(Connection target, String sql) throws SQLException {
    try (Statement statement = target.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
