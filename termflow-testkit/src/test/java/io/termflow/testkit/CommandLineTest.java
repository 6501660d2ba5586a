package io.termflow.testkit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.benchmark.client.SystemTables;
import io.termflow.cli.cluster.Directories;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.cluster.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the scripts in bin/ as a user does. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class CommandLineTest {
  private record Result(int exitCode, String output, List<String> errorLines) {}

  @TempDir Path directory;
  private final Map<String, String> environment = new HashMap<>();

  @AfterEach
  void killCluster() throws IOException {
    if (LocalCluster.exists(directory.resolve("cluster"))) {
      LocalCluster.open(directory.resolve("cluster")).killAll();
    }
  }

  @Test
  void everyCommandHasHelp() throws Exception {
    for (String command :
        List.of(
            "termflow",
            "termflow demo",
            "termflow node",
            "termflow credentials create",
            "termflow drain",
            "termflow backup",
            "termflow restore",
            "termflow cluster",
            "termflow cluster start",
            "termflow cluster start-node",
            "termflow cluster status",
            "termflow cluster stop",
            "termflow-bench")) {
      Result result = runCommand(command + " --help");
      assertEquals(0, result.exitCode(), result::toString);
      assertTrue(result.output().startsWith("Usage: " + command), result::toString);
    }
  }

  @Test
  void invalidInputGivesOneLine() throws Exception {
    assertError("termflow cluster start", "--data-dir");
    assertError("termflow cluster start --data-dir cluster --coordinators 2", "must be 1, 3 or 5");
    assertError("termflow cluster start --data-dir cluster --port 70000", "--port is 70000");
    assertError("termflow cluster status --data-dir cluster", "contains no cluster");
    assertError(
        "termflow node --role worker --node-id w --data-dir w --coordinators nonsense",
        "is not HOST:PORT");
    assertError("termflow-bench --rate 0", "--rate is 0");
    assertError("termflow-bench --workload absent", "schema.sql does not exist");
    Files.writeString(
        Files.createDirectory(directory.resolve("newer")).resolve("layout"), "format-version 99\n");
    assertError("termflow cluster start --data-dir newer", "format version 99");
    environment.put("TERMFLOW_JAVA_HOME", directory.toString());
    assertError("termflow --version", "is not Java 25");
  }

  @Test
  void usedPortIsReportedBeforeAnythingIsSaved() throws Exception {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertError(
          "termflow cluster start --data-dir cluster --port " + socket.getLocalPort(),
          "stop the program that uses port " + socket.getLocalPort());
    }
    assertFalse(LocalCluster.exists(directory.resolve("cluster")));
  }

  @Test
  void clusterStartsRestartsANodeAndStops() throws Exception {
    String start =
        "termflow cluster start --data-dir cluster --workers 2 --port " + Ports.findFreeRange(1);
    Result started = runCommand(start);
    assertEquals(0, started.exitCode(), started::toString);
    assertError(start, "is already running");
    assertError(
        "termflow cluster start-node --data-dir cluster worker-9",
        "\"worker-9\" is not in this cluster");
    assertError("termflow cluster start-node --data-dir cluster worker-0", "is already running");
    LocalCluster cluster = LocalCluster.open(directory.resolve("cluster"));
    assertError(
        "termflow node --role worker --node-id worker-0 --data-dir cluster/nodes/worker-0 --coordinators 127.0.0.1:"
            + cluster.getLayout().getNode("coordinator-0").port(),
        "worker-0");

    cluster.signalNode("worker-0", Signal.KILL);
    assertTrue(
        Waiting.waitUntil(
            Duration.ofMinutes(1),
            Duration.ofMillis(10),
            () -> cluster.findProcess("worker-0").isEmpty()));
    Directories.deleteTree(cluster.getNodeDirectory("worker-0"));
    assertEquals(
        0, runCommand("termflow cluster start-node --data-dir cluster worker-0").exitCode());
    long processId = cluster.findProcess("worker-0").orElseThrow().id();
    try (var tables = new SystemTables(cluster.getLayout().getSqlAddresses())) {
      assertTrue(
          Waiting.waitUntil(
              Duration.ofMinutes(1),
              Duration.ofMillis(100),
              () ->
                  tables
                      .getNodeIds("state = 'ALIVE' AND pid = " + processId)
                      .contains("worker-0")));
    }

    cluster.signalNode("worker-1", Signal.STOP);
    assertTrue(
        runCommand("termflow cluster status --data-dir cluster").output().contains("frozen"));
    assertEquals(
        "Stopped 5 nodes.\n", runCommand("termflow cluster stop --data-dir cluster").output());
    assertEquals(
        5,
        runCommand("termflow cluster status --data-dir cluster")
            .output()
            .lines()
            .filter(line -> line.contains("stopped"))
            .count());
  }

  @Test
  void clusterWithCredentialsResumesAfterAPasswordChangeAndThrottlesLogins() throws Exception {
    int port = Ports.findFreeRange(1);
    String start = "termflow cluster start --data-dir cluster --workers 1 --port " + port;
    String url =
        "jdbc:postgresql://127.0.0.1:"
            + port
            + "/termflow?sslmode=verify-full&sslrootcert="
            + directory.resolve("keys/sql.crt");
    assertError(start + " --credentials keys", "create it with termflow credentials create");
    runCommand("termflow credentials create keys");
    Result started = runCommand(start + " --credentials keys");
    assertTrue(started.output().contains("Dashboard: https://"), started::toString);
    String password = Files.readString(directory.resolve("keys/administrator.password")).strip();
    try (var connection = DriverManager.getConnection(url, "termflow", password);
        var statement = connection.createStatement()) {
      statement.execute("ALTER ROLE termflow PASSWORD 'changed'");
    }
    runCommand("termflow cluster stop --data-dir cluster");
    Result resumed = runCommand(start);
    assertTrue(resumed.output().contains("Dashboard: https://"), resumed::toString);
    DriverManager.getConnection(url, "termflow", "changed").close();
    assertError("termflow rebalance --frontend 127.0.0.1:" + port, "set PGPASSWORD");
    assertTrue(
        Files.readString(directory.resolve("cluster/logs/worker-0.log"))
            .contains("starts node worker-0"));

    assertTrue(
        IntStream.range(0, 100)
            .anyMatch(
                _ ->
                    assertThrows(
                            SQLException.class,
                            () -> DriverManager.getConnection(url, "termflow", "wrong"))
                        .getMessage()
                        .contains("too many failed logins")));
  }

  private void assertError(String command, String expectedText) throws Exception {
    Result result = runCommand(command);
    assertNotEquals(0, result.exitCode(), result::toString);
    assertEquals(1, result.errorLines().size(), result::toString);
    assertTrue(result.errorLines().getFirst().contains(expectedText), result::toString);
  }

  /** Reads the output through a pipe, so the call would not return if a node inherited it. */
  private Result runCommand(String command) throws Exception {
    String[] words = command.split(" ");
    words[0] = Checkout.ROOT.resolve("bin").resolve(words[0]).toString();
    Path errorFile = directory.resolve("stderr");
    var builder =
        new ProcessBuilder(words).directory(directory.toFile()).redirectError(errorFile.toFile());
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new Result(
        process.waitFor(),
        output,
        Files.readAllLines(errorFile).stream()
            .filter(line -> !line.contains("building the changed sources"))
            .toList());
  }
}
