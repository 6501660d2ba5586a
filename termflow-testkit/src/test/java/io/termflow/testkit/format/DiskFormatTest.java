package io.termflow.testkit.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.cli.backup.RestoreCommand;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import io.termflow.core.codec.DiskFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
    fixture.extractArchive(directory);
    String clusterId = LocalCluster.open(directory.resolve(name)).getLayout().clusterId();
    ClusterLayout free = ClusterLayout.create(Fixture.getSize(name), Ports.findFreeRange(1), false);
    LocalCluster cluster =
        LocalCluster.start(
            directory.resolve(name),
            new ClusterLayout(clusterId, free.sqlPort(), false, free.nodes(), null));
    try (var client = new SqlClient(free.getSqlAddresses(), 0)) {
      TruncatedInput truncatedInput = new TruncatedInput(client, fixture.listViews());
      truncatedInput.checkStoredContent();
      checkContentAndWrite(fixture, client);
      truncatedInput.writeRoundAndResume();
      if (name.equals("single")) {
        client.execute("DROP TABLE events, labels, truncated_events, divisors CASCADE");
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
  void documentationListsEveryVersion() throws IOException {
    String page =
        Files.readString(Path.of(System.getProperty("termflow.root"), "docs/disk-formats.md"));
    for (DiskFormat format : DiskFormat.values()) {
      String versions =
          IntStream.rangeClosed(format.getOldestVersion(), format.getVersion())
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
}
