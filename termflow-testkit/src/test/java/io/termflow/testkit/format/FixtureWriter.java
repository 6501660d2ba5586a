package io.termflow.testkit.format;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.client.SqlClient;
import io.termflow.cli.backup.BackupCommand;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.Directories;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.Ports;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The main class of bin/termflow-write-fixture. */
public final class FixtureWriter {
  private static final List<String> STATEFUL_OPERATORS =
      List.of(
          "TemporalFilter",
          "Aggregate",
          "TopN",
          "Join",
          "Window",
          "RankFilter",
          "TopCandidates",
          "AdditiveJoin",
          "SlidingAggregate",
          "Delay",
          "KeyedTable",
          "LookupJoin",
          "OrderedAggregate");

  /** Each pattern matches a file of the archive. */
  private static final List<String> REQUIRED_FILES =
      List.of(
          "single/nodes/coordinator-0/raft/.*/snapshot\\.\\d+_\\d+",
          "single/nodes/coordinator-0/raft/.*/log_.*",
          "single/nodes/log-0/coordinator-position",
          "single/nodes/log-0/journal/snapshot",
          "single/nodes/log-0/journal/.*\\.wal",
          "single/nodes/log-0/partitions/.*\\.segment",
          "single/nodes/worker-1/checkpoints/.*",
          "replicated/nodes/coordinator-2/raft/.*/snapshot\\.\\d+_\\d+",
          "replicated/nodes/log-2/raft/.*/snapshot\\.\\d+_\\d+",
          "replicated/nodes/log-2/partitions/.*\\.segment",
          "backup/manifest");

  private FixtureWriter() {}

  public static void main(String[] arguments) throws Exception {
    Path releaseDirectory = Fixture.DIRECTORY.resolve(arguments[0]);
    Fixture fixture = new Fixture(releaseDirectory);
    assertFalse(Files.exists(fixture.getArchive()), fixture.getArchive() + " already exists");
    Files.write(releaseDirectory.resolve("schema.txt"), StoredRoots.describeSchema().formatLines());
    Path directory = Files.createTempDirectory("termflow-fixture");
    try {
      writeCluster(fixture, directory, "single");
      writeCluster(fixture, directory, "replicated");
      Files.write(directory.resolve("versions"), Fixture.listVersions());
      List<Path> files;
      try (Stream<Path> paths = Files.walk(directory)) {
        files =
            paths
                .filter(Files::isRegularFile)
                .filter(
                    file ->
                        !directory
                            .relativize(file)
                            .toString()
                            .matches("\\w+/(logs|pids|runtime)/.*"))
                .sorted()
                .toList();
      }
      for (String pattern : REQUIRED_FILES) {
        assertTrue(
            files.stream().anyMatch(file -> directory.relativize(file).toString().matches(pattern)),
            "no file matches " + pattern);
      }
      fixture.writeArchive(directory, files);
      System.out.println(
          "Wrote " + Files.size(fixture.getArchive()) + " bytes to " + fixture.getArchive());
    } finally {
      Directories.deleteTree(directory);
    }
  }

  private static void writeCluster(Fixture fixture, Path directory, String name) throws Exception {
    LocalCluster cluster =
        LocalCluster.start(
            directory.resolve(name),
            ClusterLayout.create(Fixture.getSize(name), Ports.findFreeRange(1), false));
    try (var client = new SqlClient(cluster.getLayout().getSqlAddresses(), 0)) {
      Fixture.createTables(client);
      fixture.readCatalogObjects().createObjects(client);
      StringBuilder plans = new StringBuilder();
      for (Fixture.View view : fixture.listViews()) {
        String definition = "CREATE MATERIALIZED VIEW " + view.name() + " AS " + view.query();
        plans.append(Fixture.queryLines(client, "EXPLAIN " + definition));
        client.execute(definition);
      }
      STATEFUL_OPERATORS.forEach(
          operator ->
              assertTrue(plans.indexOf(operator) >= 0, "no view has the operator " + operator));
      for (int round = 0; round < Fixture.STORED_ROUND_COUNT; round++) {
        Fixture.writeRound(client, round);
      }
      fixture.checkContent(client, Fixture.STORED_ROUND_COUNT);
      if (name.equals("single")) {
        assertEquals(
            0, Fixture.runCommand(new BackupCommand(), directory.resolve("backup"), cluster));
      }
      new TruncatedInput(client, fixture.listViews()).createContent();
    } finally {
      cluster.killAll();
    }
  }
}
