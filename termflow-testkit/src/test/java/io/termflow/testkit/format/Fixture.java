package io.termflow.testkit.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.command.Commands;
import io.termflow.core.codec.DiskFormat;
import io.termflow.testkit.QueryLines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/** One release's stored data: its archive, and the SQL that wrote and that checks it. */
final class Fixture {
  static final Path DIRECTORY =
      Path.of(System.getProperty("termflow.root"), "termflow-testkit/src/test/resources/fixture");
  static final String CREATE_EVENTS =
      "CREATE TABLE events (id integer NOT NULL, k integer, v bigint, price numeric(10, 2), weight double precision, duration interval, note text, t timestamptz) WITH (partitions = 2)";
  static final int ROWS_PER_ROUND = 60;
  static final int STORED_ROUND_COUNT = 6;

  record View(String name, String query) {}

  private final Path releaseDirectory;

  Fixture(Path releaseDirectory) {
    this.releaseDirectory = releaseDirectory;
  }

  Path getArchive() {
    return releaseDirectory.resolve("data.zip");
  }

  CatalogObjects readCatalogObjects() throws IOException {
    return new CatalogObjects(releaseDirectory);
  }

  static List<Path> listReleaseDirectories() throws IOException {
    try (Stream<Path> paths = Files.list(DIRECTORY)) {
      return paths.filter(Files::isDirectory).sorted().toList();
    }
  }

  /** Returns the size of the cluster in the archive's directory {@code name}. */
  static ClusterSize getSize(String name) {
    return name.equals("single") ? new ClusterSize(2, 2, 1, 1, 1) : new ClusterSize(1, 1, 3, 3, 1);
  }

  List<View> listViews() throws IOException {
    return Files.readAllLines(releaseDirectory.resolve("views.sql")).stream()
        .map(
            line ->
                new View(
                    line.split(" ", 5)[3],
                    line.substring(line.indexOf(" AS ") + 4, line.length() - 1)))
        .toList();
  }

  static void createTables(SqlClient client) {
    client.execute(CREATE_EVENTS);
    client.execute("CREATE TABLE labels (k integer PRIMARY KEY, label integer, name text)");
  }

  /** The times are so far from now that no row expires while the fixture is in use. */
  static String selectEvents(int firstRound, int endRound) {
    return """
        SELECT n, n * n %% 23, n * 37 %% 1009, (n * 0.25)::numeric(10, 2), n * 0.5::float8, n * INTERVAL '1 minute',
          CASE WHEN n %% 11 > 0 THEN 'note ' || n %% 4 END,
          CASE WHEN n %% 2 = 0 THEN TIMESTAMPTZ '2000-01-01' ELSE TIMESTAMPTZ '2200-01-01' END
        FROM generate_series(%d, %d) AS n"""
        .formatted(firstRound * ROWS_PER_ROUND, endRound * ROWS_PER_ROUND - 1);
  }

  /** Repeating the latest round changes nothing, because each of its statements has a write id. */
  static void writeRound(SqlClient client, int round) throws SQLException {
    List<String> statements =
        List.of(
            "INSERT INTO events " + selectEvents(round, round + 1),
            "INSERT INTO labels SELECT n, (n + %1$d) %% 4, 'name ' || (n * %1$d) %% 7 FROM generate_series(%1$d, %1$d + 9) AS n ON CONFLICT (k) DO UPDATE SET label = excluded.label, name = excluded.name"
                .formatted(round),
            "DELETE FROM labels WHERE k = " + (round - 3));
    for (int index = 0; index < statements.size(); index++) {
      String sql =
          "SET termflow.write_id = 'fixture-"
              + index
              + ":"
              + (round + 1)
              + "'; "
              + statements.get(index);
      client.execute(sql);
    }
    client.execute("FLUSH");
  }

  /** Checks the tables against the rounds that wrote them, and each view against its query. */
  void checkContent(SqlClient client, int roundCount) throws IOException {
    assertEquals(
        queryLines(client, selectEvents(0, roundCount)), queryLines(client, "TABLE events"));
    assertEquals(
        queryLines(
            client,
            "SELECT n, (n + least(n, %1$d)) %% 4, 'name ' || (n * least(n, %1$d)) %% 7 FROM generate_series(%1$d - 2, %1$d + 9) AS n"
                .formatted(roundCount - 1)),
        queryLines(client, "TABLE labels"));
    readCatalogObjects().checkObjects(client);
    for (View view : listViews()) {
      List<String> expected = queryLines(client, view.query());
      assertFalse(expected.isEmpty(), view.name());
      assertEquals(expected, queryLines(client, "TABLE " + view.name()), view.name());
    }
  }

  static List<String> listSuspendedViews(SqlClient client) {
    return queryLines(
        client, "SELECT view_name, last_error FROM termflow.views WHERE state = 'SUSPENDED'");
  }

  static List<String> queryLines(SqlClient client, String sql) {
    return QueryLines.queryLines(client, sql, "|");
  }

  static int runCommand(Object command, Path backupDirectory, LocalCluster cluster) {
    return Commands.execute(
        command,
        backupDirectory.toString(),
        "--frontend=" + cluster.getLayout().getSqlAddresses().getFirst());
  }

  void writeArchive(Path directory, List<Path> files) throws IOException {
    try (var archive = new ZipOutputStream(Files.newOutputStream(getArchive()))) {
      archive.setLevel(9);
      for (Path file : files) {
        archive.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
        Files.copy(file, archive);
      }
    }
  }

  static void extractArchive(Path archiveFile, Path directory) throws IOException {
    try (var archive = new ZipInputStream(Files.newInputStream(archiveFile))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        Path file = directory.resolve(entry.getName());
        Files.createDirectories(file.getParent());
        Files.copy(archive, file);
      }
    }
  }

  /** Returns one line per format, with this release's version. */
  static List<String> listVersions() {
    return Arrays.stream(DiskFormat.values())
        .map(format -> format + " " + format.getVersion())
        .toList();
  }
}
