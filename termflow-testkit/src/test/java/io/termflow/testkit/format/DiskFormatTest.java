package io.termflow.testkit.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.cli.backup.BackupCommand;
import io.termflow.cli.backup.RestoreCommand;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.command.Commands;
import io.termflow.core.codec.DiskFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens committed data directories, so that no format changes without a new version. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
final class DiskFormatTest {
  @TempDir Path directory;

  static Stream<Arguments> listClusters() throws IOException {
    return Fixture.listReleaseDirectories().stream()
        .flatMap(
            release -> Stream.of("single", "replicated").map(name -> Arguments.of(release, name)));
  }

  @ParameterizedTest
  @MethodSource("listClusters")
  void storedClusterHasItsContentAndTakesWrites(Path releaseDirectory, String name)
      throws Exception {
    Fixture fixture = new Fixture(releaseDirectory);
    LocalCluster cluster = startStoredCluster(fixture.getArchive(), name, Fixture.getSize(name));
    try (var client = new SqlClient(cluster.getLayout().getSqlAddresses(), 0)) {
      if (releaseDirectory.endsWith("1c89524") || releaseDirectory.endsWith("6d0b823e")) {
        acceptRefusedView(client, "truncated_remainder");
      }
      if (releaseDirectory.endsWith("6d0b823e")) {
        acceptRefusedView(client, "truncated_recent_ranks");
        acceptRefusedView(client, "truncated_spreads");
      }
      TruncatedInput truncatedInput = new TruncatedInput(client, fixture.listViews());
      truncatedInput.checkStoredContent();
      checkContentAndWrite(fixture, client);
      truncatedInput.writeRoundAndResume();
      if (name.equals("single")) {
        // It fails if it takes the stored plan of a view for that of another query.
        assertEquals(
            0,
            Commands.execute(
                new BackupCommand(),
                directory.resolve("new-backup").toString(),
                "--frontend=" + cluster.getLayout().getSqlAddresses().getFirst()));
        client.execute("DROP TABLE events, labels, truncated_events, divisors CASCADE");
        fixture.readCatalogObjects().dropObjects(client);
        assertEquals(
            0, Fixture.runCommand(new RestoreCommand(), directory.resolve("backup"), cluster));
        checkContentAndWrite(fixture, client);
        assertEquals(List.of(), Fixture.listSuspendedViews(client));
      }
    } finally {
      cluster.killAll();
    }
  }

  @Test
  void defectivePlansAreReplacedOrReported() throws Exception {
    LocalCluster cluster =
        startStoredCluster(
            Fixture.DIRECTORY.resolve("1c89524/plan-defects.zip"),
            "single",
            new ClusterSize(1, 1, 1, 1, 1));
    try (var client = new SqlClient(cluster.getLayout().getSqlAddresses(), 0)) {
      acceptRefusedView(client, "float_spread");
      String reportedViews =
          "SELECT view_name FROM termflow.views WHERE last_error LIKE 'rows can be wrong%'";
      TruncatedInput.waitUntil(
          "only the defective views without retained input are reported",
          () ->
              Fixture.queryLines(client, reportedViews)
                  .equals(List.of("truncated_due", "truncated_total")));
      // The release stored 1|1 in due, 2 in due_total, 1.0 in common and a scale of 20 in spread.
      Map<String, List<String>> expectedRows =
          Map.of(
              "due",
              List.of("1|2", "2|1"),
              "due_total",
              List.of("3"),
              "common",
              List.of("1.00"),
              "reversed_common",
              List.of("1.0"),
              "spread",
              List.of("0|707106.78118655"),
              "remaining",
              List.of("1.00"),
              "heavier",
              List.of("1|1", "2|0"),
              "float_spread",
              List.of("1"));
      for (Map.Entry<String, List<String>> entry : expectedRows.entrySet()) {
        assertEquals(
            entry.getValue(),
            Fixture.queryLines(client, "TABLE " + entry.getKey()),
            entry.getKey());
        assertEquals("", readWarning(client, entry.getKey()));
      }

      client.execute("CREATE MATERIALIZED VIEW new_dependent AS SELECT n FROM truncated_due");
      for (String view : List.of("truncated_due", "truncated_total", "new_dependent")) {
        SQLException refusal = assertThrows(SQLException.class, () -> readWarning(client, view));
        assertEquals("55000", refusal.getSQLState());
        assertTrue(
            refusal
                .getMessage()
                .contains("rows can be wrong until materialized view \"truncated_due\""),
            refusal.getMessage());
        assertTrue(refusal.getMessage().contains("allow_removed_rows"), refusal.getMessage());
      }
      client.execute(
          "CREATE OR REPLACE MATERIALIZED VIEW truncated_due WITH (allow_removed_rows = true) AS SELECT id, (SELECT count(*) FROM days WHERE day <= DATE '2027-01-01' + period) AS n FROM payments");
      assertEquals("", readWarning(client, "truncated_total"));
      assertEquals(List.of(), Fixture.queryLines(client, reportedViews));
    } finally {
      cluster.killAll();
    }
  }

  /** The plan of {@code view} can be wrong for rare input, and retention has removed its input. */
  private static void acceptRefusedView(SqlClient client, String view) {
    assertEquals(
        "55000", assertThrows(SQLException.class, () -> readWarning(client, view)).getSQLState());
    client.execute("ALTER MATERIALIZED VIEW " + view + " SET (allow_defective_plan = true)");
  }

  @Test
  void documentationListsEveryVersion() throws IOException {
    String page =
        Files.readString(Path.of(System.getProperty("termflow.root"), "docs/disk-formats.md"));
    for (DiskFormat format : DiskFormat.values()) {
      String versions =
          IntStream.rangeClosed(format.getOldestVersion(), format.getLatestVersion())
              .mapToObj(Integer::toString)
              .collect(Collectors.joining(", "));
      String row = "| `" + format + "` | " + versions + " |";
      assertTrue(page.contains(row), "docs/disk-formats.md lacks " + row);
    }
  }

  private static void checkContentAndWrite(Fixture fixture, SqlClient client) throws Exception {
    fixture.checkContent(client, Fixture.STORED_ROUND_COUNT);
    Fixture.writeRound(client, Fixture.STORED_ROUND_COUNT - 1);
    Fixture.writeRound(client, Fixture.STORED_ROUND_COUNT);
    fixture.checkContent(client, Fixture.STORED_ROUND_COUNT + 1);
  }

  private LocalCluster startStoredCluster(Path archive, String name, ClusterSize size)
      throws Exception {
    Fixture.extractArchive(archive, directory);
    String clusterId = LocalCluster.open(directory.resolve(name)).getLayout().clusterId();
    ClusterLayout free = ClusterLayout.create(size, Ports.findFreeRange(1), false);
    return LocalCluster.start(
        directory.resolve(name),
        new ClusterLayout(clusterId, free.sqlPort(), false, free.nodes(), null));
  }

  private static String readWarning(SqlClient client, String view) throws SQLException {
    try (Statement statement = client.getConnection().createStatement()) {
      statement.execute("TABLE " + view);
      return statement.getWarnings() == null ? "" : statement.getWarnings().getMessage();
    }
  }
}
