package io.termflow.testkit.audit;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;

/** Runs a replicated cluster on this machine through bin/termflow, and injects faults into it. */
final class LocalFaults implements AutoCloseable {
  enum Kind {
    KILL,
    FREEZE,
    EMPTY_DIRECTORY,
    OLD_DIRECTORY
  }

  private record Plan(String role, Kind kind) {}

  private static final List<String> ROLES = List.of("coordinator", "frontend", "log", "worker");
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final int port;
  private final long seed;

  /** Bit 0 of {@code seed} gives every task a standby, and bit 1 selects two log groups. */
  LocalFaults(Path directory, int port, long seed) throws IOException {
    this.seed = seed;
    this.directory = directory.toAbsolutePath();
    this.port = port;
    if (Files.exists(directory)) {
      throw new IOException(
          directory + " exists; the audit needs a new directory, because it deletes node data");
    }
  }

  Client.Target startCluster() throws IOException {
    runTermflow(
        "start",
        "--port",
        String.valueOf(port),
        "--workers",
        "4",
        "--coordinators",
        "3",
        "--log-servers",
        (seed & 2) == 0 ? "3" : "6",
        "--frontends",
        "2");
    return new Client.Target(List.of("127.0.0.1:" + port, "127.0.0.1:" + (port + 1)), Map.of());
  }

  /**
   * Injects rounds of faults for {@code seconds}, and at least one. A round affects one node of
   * each of one to four roles, and ends when they are back. Every role gets every kind before any
   * repeats.
   */
  void injectFaults(Client.Target target, HistoryFile history, int seconds) {
    var random = new Random(seed);
    long endMicros = HistoryFile.getMicros() + seconds * 1_000_000L;
    Deque<Plan> plans = new ArrayDeque<>();
    try (var client = new Client(target, 0)) {
      do {
        if (plans.isEmpty()) {
          List<Plan> allPlans = new ArrayList<>();
          ROLES.forEach(
              role ->
                  Arrays.stream(Kind.values()).forEach(kind -> allPlans.add(new Plan(role, kind))));
          Collections.shuffle(allPlans, random);
          plans.addAll(allPlans);
        }
        Map<String, Kind> round = new TreeMap<>();
        Set<String> roles = new HashSet<>();
        while (!plans.isEmpty() && roles.add(plans.getFirst().role())) {
          Plan plan = plans.removeFirst();
          round.put(chooseNode(client, plan.role(), random), plan.kind());
        }
        runRound(round, client, history, random);
      } while (HistoryFile.getMicros() < endMicros);
    } catch (IOException | SQLException failure) {
      throw new IllegalStateException("cannot inject a fault in " + directory, failure);
    }
  }

  /** Prefers a leader in half of the draws. */
  private static String chooseNode(Client client, String role, Random random) throws SQLException {
    List<List<String>> rows = new ArrayList<>();
    client.retryOperation(
        RECOVERY_TIMEOUT,
        () ->
            rows.addAll(
                client.queryRows(
                    "SELECT node_id FROM termflow.nodes WHERE role = '"
                        + role
                        + "' ORDER BY is_leader DESC, node_id")));
    return rows.get(random.nextBoolean() ? 0 : random.nextInt(rows.size())).getFirst();
  }

  private void runRound(Map<String, Kind> round, Client client, HistoryFile history, Random random)
      throws IOException, SQLException {
    for (var fault : round.entrySet()) {
      if (fault.getValue() == Kind.OLD_DIRECTORY) {
        long startMicros = HistoryFile.getMicros();
        sendSignal("STOP", fault.getKey());
        runProgram(
            List.of(
                "cp",
                "-a",
                getNodeDirectory(fault.getKey()),
                getNodeDirectory(fault.getKey()) + ".old"));
        sendSignal("CONT", fault.getKey());
        history.addEvent(
            new Event.Fault(
                startMicros, HistoryFile.getMicros(), "pause for a copy", fault.getKey()));
      }
    }
    Client.sleepMillis(random.nextInt(1000, 4000));
    long startMicros = HistoryFile.getMicros();
    for (var fault : round.entrySet()) {
      sendSignal(fault.getValue() == Kind.FREEZE ? "STOP" : "KILL", fault.getKey());
      Client.sleepMillis(random.nextInt(300));
    }
    Client.sleepMillis(random.nextInt(500, 5000));
    for (var fault : round.entrySet()) {
      restoreNode(fault.getKey(), fault.getValue());
    }
    for (String nodeId : round.keySet()) {
      String query =
          "SELECT 1 FROM termflow.nodes WHERE state <> 'DEAD' AND node_id = '"
              + nodeId
              + "' AND pid = "
              + readProcessId(nodeId);
      client.retryOperation(
          RECOVERY_TIMEOUT,
          () -> {
            if (client.queryRows(query).isEmpty()) {
              throw new SQLException(nodeId + " has not returned", "57P03");
            }
          });
    }
    round.forEach(
        (nodeId, kind) ->
            history.addEvent(
                new Event.Fault(
                    startMicros,
                    HistoryFile.getMicros(),
                    kind.name().toLowerCase(Locale.ROOT) + " " + nodeId.replaceAll("-\\d+", ""),
                    nodeId)));
    // Half of the rounds start after the previous nodes have recovered, so that P4 applies to them.
    Client.sleepMillis(random.nextBoolean() ? FaultTimeline.RECOVERY_MICROS / 1000 : 2000);
  }

  private void restoreNode(String nodeId, Kind kind) throws IOException {
    if (kind == Kind.FREEZE) {
      sendSignal("CONT", nodeId);
      return;
    }
    if (kind != Kind.KILL) {
      runProgram(List.of("rm", "-rf", getNodeDirectory(nodeId)));
    }
    if (kind == Kind.OLD_DIRECTORY) {
      Files.move(Path.of(getNodeDirectory(nodeId) + ".old"), Path.of(getNodeDirectory(nodeId)));
    }
    runTermflow("start-node", nodeId);
  }

  private String getNodeDirectory(String nodeId) {
    return directory.resolve("nodes").resolve(nodeId).toString();
  }

  private String readProcessId(String nodeId) throws IOException {
    return Files.readAllLines(directory.resolve("pids").resolve(nodeId + ".pid")).getFirst();
  }

  /** Fails if the node has exited by itself, so that no other process with its id is signaled. */
  private void sendSignal(String signal, String nodeId) throws IOException {
    Path commandLine = Path.of("/proc", readProcessId(nodeId), "cmdline");
    if (!Files.exists(commandLine)
        || !Files.readString(commandLine).contains(getNodeDirectory(nodeId))) {
      throw new IOException(
          nodeId + " has exited without a fault; see " + directory.resolve("logs"));
    }
    runProgram(
        List.of("bash", "-c", "kill -" + signal + " " + Long.parseLong(readProcessId(nodeId))));
  }

  private void runTermflow(String verb, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("termflow.root"), "bin", "termflow").toString(),
                "cluster",
                verb,
                "--data-dir",
                directory.toString()));
    command.addAll(List.of(arguments));
    runProgram(command);
  }

  private void runProgram(List<String> command) throws IOException {
    var builder =
        new ProcessBuilder(command).redirectInput(new File("/dev/null")).redirectErrorStream(true);
    if ((seed & 1) != 0) {
      builder
          .environment()
          .merge(
              "TERMFLOW_JAVA_OPTIONS",
              "-Dtermflow.standby.mib=0",
              (inherited, added) -> added + " " + inherited);
    }
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output.strip());
    }
  }

  /** Stops the nodes and deletes their data. Their logs remain. */
  @Override
  public synchronized void close() throws IOException {
    if (Files.exists(directory.resolve("runtime"))) {
      runTermflow("stop");
      runProgram(
          List.of(
              "rm",
              "-rf",
              directory.resolve("nodes").toString(),
              directory.resolve("runtime").toString()));
    }
  }
}
