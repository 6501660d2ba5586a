package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.cli.TermflowCommand;
import io.termflow.cli.backup.BackupStore;
import io.termflow.cli.backup.BackupWriter;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.cluster.Waiting;
import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.model.Address;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** Backs up one cluster, and restores into one with other numbers of workers and log servers. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class BackupTest {
  private record Result(int exitCode, String output) {}

  private static final int ROWS_PER_WRITE = 50;
  private static final List<LocalCluster> CLUSTERS = new ArrayList<>();

  @TempDir static Path clusterDirectory;
  @TempDir Path directory;

  private final SqlClient source = new SqlClient(List.of(getAddress(0)), 0);
  private final SqlClient target = new SqlClient(List.of(getAddress(1)), 0);

  @BeforeAll
  static void startClusters() throws IOException {
    for (ClusterSize size :
        List.of(new ClusterSize(3, 3, 1, 1, 1), new ClusterSize(2, 2, 1, 3, 1))) {
      CLUSTERS.add(
          LocalCluster.start(
              clusterDirectory.resolve("cluster-" + CLUSTERS.size()),
              ClusterLayout.create(size, Ports.findFreeRange(1), false)));
    }
  }

  @AfterAll
  static void killClusters() throws IOException {
    for (LocalCluster cluster : CLUSTERS) {
      cluster.killAll();
    }
  }

  @AfterEach
  void dropTables() {
    for (SqlClient client : List.of(source, target)) {
      client.execute("DROP VIEW IF EXISTS tenant, dropped_oid");
      client.execute("DROP TABLE IF EXISTS events, counters, samples CASCADE");
      client.close();
    }
  }

  private static String formatEventInsert(long number) {
    return "INSERT INTO events (write_number, event_time) SELECT "
        + number
        + ", TIMESTAMPTZ '2024-01-01 00:00Z' + n * INTERVAL '1 hour' FROM generate_series(1, "
        + ROWS_PER_WRITE
        + ") AS n";
  }

  @Test
  void restoreEqualsOneInstantOfConcurrentWrites() throws Exception {
    source.execute(
        "CREATE TABLE events (write_number integer NOT NULL, amount numeric(10,2) DEFAULT 1.5, event_time timestamptz, note text DEFAULT 'it''s') WITH (partitions = 3, retention = '1 day')");
    source.execute("CREATE TABLE counters (id integer PRIMARY KEY, write_count integer)");
    source.execute(
        "CREATE TABLE samples (a boolean, b smallint, c real, d double precision, e numeric, f varchar(5), g date, h timestamp, i interval, j uuid, \"K \"\"k\" jsonb, PRIMARY KEY (b, f))");
    source.execute(
        "INSERT INTO samples VALUES (true, 1, 'NaN', -0.1, 1.2300, 'é', '2020-02-29', '2020-01-01 01:02:03.456789', '1 month -2 days', '00000000-0000-0000-0000-000000000001', '{\"a\": [1]}'), (NULL, 2, NULL, NULL, NULL, '', NULL, NULL, NULL, NULL, NULL), (false, 3, 0, 0, 0, 'x', NULL, NULL, NULL, NULL, NULL)");
    source.execute("SET termflow.write_id = 'samples:7'");
    source.execute("DELETE FROM samples WHERE b = 3");
    source.execute("INSERT INTO counters VALUES (1, 0)");
    source.execute("SET TimeZone = 'Asia/Kathmandu'");
    source.execute(
        "CREATE MATERIALIZED VIEW \"Daily totals\" (day, total) AS SELECT date_trunc('day', event_time), sum(amount) FROM events GROUP BY 1");
    source.execute(
        "CREATE VIEW days AS SELECT *, TIMESTAMPTZ '2024-01-01' AS origin FROM \"Daily totals\"");
    source.execute("RESET TimeZone");
    source.execute(
        "CREATE MATERIALIZED VIEW summary AS SELECT day, total, origin, write_count FROM days, counters");
    source.execute("CREATE MATERIALIZED VIEW sample_copy AS SELECT * FROM samples");
    // Neither the setting nor the table exists during the restore.
    source.execute("SET app.tenant = '7'");
    source.execute("CREATE TABLE dropped (id integer)");
    source.execute("CREATE VIEW tenant AS SELECT current_setting('app.tenant')::integer AS id");
    source.execute("CREATE VIEW dropped_oid AS SELECT 'dropped'::regclass");
    source.execute("DROP TABLE dropped");
    source.execute("CREATE USER loader WRITER PASSWORD 'secret'");

    var isStopped = new AtomicBoolean();
    var writeCount = new AtomicInteger();
    var writer =
        CompletableFuture.runAsync(
            () -> {
              try (var client = new SqlClient(List.of(getAddress(0)), 0)) {
                while (!isStopped.get()) {
                  int number = writeCount.get() + 1;
                  client.execute("SET termflow.write_id = 'events:" + number + "'");
                  client.execute(formatEventInsert(number));
                  client.execute("UPDATE counters SET write_count = " + number);
                  writeCount.set(number);
                }
              }
            },
            task -> Thread.ofPlatform().daemon().start(task));
    waitUntil(() -> writeCount.get() >= 20);
    assertSuccess(runBackup(), "is complete");
    isStopped.set(true);
    writer.join();
    assertEquals(
        "rw-------",
        PosixFilePermissions.toString(Files.getPosixFilePermissions(listObjectFiles().getFirst())));
    assertFailure(runCommand("backup", getAddress(1), List.of()), "a backup of another cluster");
    assertSuccess(runRestore(), "The restore is complete");

    long eventWriteCount = queryNumber(target, "SELECT max(write_number) FROM events");
    long counter = queryNumber(target, "SELECT write_count FROM counters");
    assertTrue(
        counter >= 20 && (eventWriteCount == counter || eventWriteCount == counter + 1),
        eventWriteCount + " writes, counter " + counter);
    assertEquals(
        queryRows(source, "SELECT * FROM events WHERE write_number <= " + eventWriteCount),
        queryRows(target, "TABLE events"));
    assertEquals(
        eventWriteCount * ROWS_PER_WRITE * 3 / 2,
        queryNumber(target, "SELECT sum(total)::bigint FROM summary"));

    // The saved write id is that of the last saved write, so only its retry is skipped.
    target.execute("SET termflow.write_id = 'events:" + eventWriteCount + "'");
    try (var retry = target.getConnection().createStatement()) {
      assertEquals(ROWS_PER_WRITE, retry.executeUpdate(formatEventInsert(eventWriteCount)));
      retry.execute("SET termflow.write_id = 'events:" + eventWriteCount + "'");
      assertEquals(
          "22023",
          assertThrows(
                  SQLException.class,
                  () -> retry.executeUpdate("INSERT INTO events (write_number) VALUES (-1)"))
              .getSQLState());
    }
    target.execute("SET termflow.write_id = 'events:" + (eventWriteCount + 1) + "'");
    // The target repeats the later writes with the restored defaults, and must then equal the
    // source.
    for (long number = eventWriteCount + 1; number <= writeCount.get(); number += 1000) {
      target.execute(
          "INSERT INTO events (write_number, event_time) SELECT w, TIMESTAMPTZ '2024-01-01 00:00Z' + n * INTERVAL '1 hour' FROM generate_series(1, "
              + ROWS_PER_WRITE
              + ") AS n, generate_series("
              + number
              + ", "
              + Math.min(number + 999, writeCount.get())
              + ") AS w");
    }
    target.execute("SET termflow.write_id = 'samples:7'");
    target.execute("DELETE FROM samples WHERE b = 3");
    try (var reuse = target.getConnection().createStatement()) {
      reuse.execute("SET termflow.write_id = 'samples:7'");
      assertEquals(
          "22023",
          assertThrows(SQLException.class, () -> reuse.execute("DELETE FROM samples"))
              .getSQLState());
    }
    target.execute(
        "INSERT INTO counters VALUES (1, "
            + writeCount.get()
            + ") ON CONFLICT (id) DO UPDATE SET write_count = excluded.write_count");
    source.execute("FLUSH");
    target.execute("FLUSH");
    for (String query :
        List.of(
            "TABLE events",
            "TABLE counters",
            "TABLE samples",
            "TABLE \"Daily totals\"",
            "TABLE summary",
            "TABLE sample_copy",
            "TABLE termflow.roles",
            "TABLE information_schema.columns",
            "TABLE pg_matviews",
            "TABLE pg_views",
            "SELECT input_name, partition_id FROM termflow.get_epoch('Daily totals')")) {
      assertEquals(queryRows(source, query), queryRows(target, query), query);
    }
    target.execute("SET app.tenant = '8'");
    assertEquals(8, queryNumber(target, "TABLE tenant"));
    assertFailure(runRestore(), "cannot restore into a cluster that has relations");
    try (Connection connection =
        java.sql.DriverManager.getConnection(
            "jdbc:postgresql://" + getAddress(1) + "/termflow", "loader", "secret")) {
      CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
      assertEquals(
          "42501",
          assertThrows(
                  SQLException.class,
                  () ->
                      copies.copyOut(
                          "CALL termflow.backup("
                              + DiskFormat.BACKUP.getVersion()
                              + ", true, true)"))
              .getSQLState());
    }
  }

  @Test
  void viewKeepsItsRemovedRows() throws Exception {
    source.execute("CREATE TABLE events (amount integer)");
    source.execute("CREATE MATERIALIZED VIEW old_total AS SELECT sum(amount) FROM events");
    source.execute("INSERT INTO events VALUES (100)");
    removeAllEvents();
    source.execute("CREATE MATERIALIZED VIEW new_total AS SELECT sum(amount) FROM events");
    source.execute("INSERT INTO events VALUES (1)");
    source.execute("ALTER MATERIALIZED VIEW old_total RESET");
    source.execute("ALTER TABLE events SET (retention = '1 hour')");
    source.execute("FLUSH");

    assertSuccess(runBackup(), "is complete");
    assertSuccess(runRestore(), "The restore is complete");
    assertEquals(101, queryNumber(target, "TABLE old_total"));
    assertEquals(1, queryNumber(target, "TABLE new_total"));
  }

  @Test
  void retentionIsRestored() throws Exception {
    source.execute("CREATE TABLE events (amount integer) WITH (retention = '1 millisecond')");
    assertSuccess(runBackup(), "is complete: 0 rows");
    assertSuccess(runRestore(), "is complete: 0 rows");
    target.execute("INSERT INTO events VALUES (1)");
    waitUntil(() -> queryNumber(target, "SELECT count(*) FROM events") == 0);
  }

  @Test
  void partitionRestartsWhenRetentionOvertakesTheBackup() throws Exception {
    source.execute("CREATE TABLE events (note text) WITH (partitions = 1)");
    for (int write = 0; write < 6; write++) {
      source.execute(
          "INSERT INTO events SELECT repeat('x', 1000) || n FROM generate_series(1, 10000) AS n");
    }
    try (var client = new SqlClient(List.of(getAddress(0)), 0)) {
      // The rows exceed the socket buffers, so the frontend blocks in the middle of the partition.
      CopyOut copy =
          client
              .getConnection()
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut(
                  "CALL termflow.backup(" + DiskFormat.BACKUP.getVersion() + ", false, false)");
      removeAllEvents();
      // Removed rows stay readable until a later round of retention.
      source.execute("INSERT INTO events VALUES ('later')");
      removeAllEvents();
      try (BackupStore store = BackupStore.open(directory.toString())) {
        new BackupWriter(store, "source").saveBackup(copy);
      }
    }
    assertSuccess(runRestore(), "is complete: 0 rows");
  }

  @Test
  void suspendedViewIsReported() throws Exception {
    source.execute("CREATE TABLE events (amount integer)");
    source.execute("CREATE MATERIALIZED VIEW inverse AS SELECT 1 / amount AS value FROM events");
    source.execute("CREATE MATERIALIZED VIEW inverse_total AS SELECT sum(value) FROM inverse");
    source.execute("INSERT INTO events VALUES (0)");
    source.execute("FLUSH");
    assertSuccess(runBackup(), "view inverse was suspended");
    assertSuccess(runRestore(), "view inverse is suspended");
    assertEquals(1, queryNumber(target, "SELECT count(*) FROM events"));
  }

  @Test
  void damagedBackupLeavesTheTargetEmpty() throws Exception {
    source.execute("CREATE TABLE events (amount integer)");
    source.execute("INSERT INTO events SELECT * FROM generate_series(1, 1000)");
    assertSuccess(runBackup(), "is complete: 1000 rows");
    Path dataFile = listObjectFiles().getLast();
    Path manifestFile = directory.resolve("manifest");
    byte[] data = Files.readAllBytes(dataFile);
    String manifest = Files.readString(manifestFile);

    CopyIn copy =
        target
            .getConnection()
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("CALL termflow.restore(" + DiskFormat.BACKUP.getVersion() + ")");
    for (Path file : listObjectFiles()) {
      copy.writeToCopy(
          Files.readAllBytes(file), 0, (int) Files.size(file) - (file.equals(dataFile) ? 1 : 0));
    }
    assertEquals("XX001", assertThrows(SQLException.class, copy::endCopy).getSQLState());

    Files.write(dataFile, Arrays.copyOf(data, data.length - 1));
    assertFailure(runRestore(), "bytes instead of");
    data[data.length / 2] ^= 1;
    Files.write(dataFile, data);
    assertFailure(runRestore(), "does not match its checksum");
    Files.writeString(
        manifestFile,
        manifest.replace("format-version " + DiskFormat.BACKUP.getVersion(), "format-version 99"));
    assertFailure(runRestore(), "format version 99");
    Files.delete(manifestFile);
    assertFailure(runRestore(), "the backup is incomplete");
    assertEquals(
        0, queryNumber(target, "SELECT count(*) FROM pg_tables WHERE schemaname = 'public'"));
  }

  private List<Path> listObjectFiles() throws IOException {
    return Files.readAllLines(directory.resolve("manifest")).stream()
        .filter(line -> line.startsWith("object "))
        .map(line -> directory.resolve(line.split(" ", -1)[1]))
        .toList();
  }

  private void removeAllEvents() {
    source.execute("ALTER TABLE events SET (retention = '1 millisecond')");
    waitUntil(() -> queryNumber(source, "SELECT count(*) FROM events") == 0);
    source.execute("ALTER TABLE events RESET (retention)");
  }

  private static Address getAddress(int clusterIndex) {
    return CLUSTERS.get(clusterIndex).getLayout().getSqlAddresses().getFirst();
  }

  private static void waitUntil(BooleanSupplier condition) {
    assertTrue(Waiting.waitUntil(Duration.ofMinutes(2), Duration.ofMillis(100), condition));
  }

  private static long queryNumber(SqlClient client, String query) {
    return client.queryRows(query, row -> row.getLong(1)).getFirst();
  }

  private static List<String> queryRows(SqlClient client, String query) {
    return client
        .queryRows(
            query,
            row -> {
              List<String> values = new ArrayList<>();
              for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
                values.add(row.getString(column));
              }
              return values.toString();
            })
        .stream()
        .sorted()
        .toList();
  }

  private static void assertSuccess(Result result, String expectedText) {
    assertTrue(result.exitCode() == 0 && result.output().contains(expectedText), result::toString);
  }

  private static void assertFailure(Result result, String expectedText) {
    assertTrue(result.exitCode() == 1 && result.output().contains(expectedText), result::toString);
  }

  private Result runBackup(String... options) throws Exception {
    return runCommand("backup", getAddress(0), List.of(options));
  }

  private Result runRestore() throws Exception {
    return runCommand("restore", getAddress(1), List.of());
  }

  private Result runCommand(String name, Address frontend, List<String> options) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                TermflowCommand.class.getName(),
                name,
                directory.toString(),
                "--frontend",
                frontend.toString()));
    command.addAll(options);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Result(process.waitFor(), output);
  }
}
