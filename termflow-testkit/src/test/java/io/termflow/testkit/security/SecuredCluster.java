package io.termflow.testkit.security;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.cli.cluster.Directories;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.cluster.Waiting;
import io.termflow.protocol.model.Address;
import io.termflow.transport.Credentials;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A replicated cluster with credentials on loopback, started with {@code bin/termflow node} as on
 * separate machines. Frontend 0 requires TLS, and frontend 1 also accepts plaintext.
 */
final class SecuredCluster implements AutoCloseable {
  record CommandResult(int exitCode, String output) {}

  static final String SCRIPT =
      Path.of(System.getProperty("termflow.root"), "bin", "termflow").toString();
  static final int PROCESS_COUNT = 12;

  private final Path directory;
  private final int firstPort = Ports.findFreeRange(15);
  private final Map<String, Process> processes = new HashMap<>();
  private final Map<String, String> nodeOptions = new HashMap<>();

  SecuredCluster(Path directory) {
    this.directory = directory;
  }

  void startNodes() throws Exception {
    CommandResult created = runCommand(Map.of(), SCRIPT, "credentials", "create", "credentials");
    assertEquals(0, created.exitCode(), created.output());
    String common = " --credentials credentials";
    for (int index = 0; index < 3; index++) {
      String host = common + " --host-id host-" + index;
      startNode(
          "coordinator-" + index, "--role coordinator --listen " + getAddress(2 * index) + host);
      startNode(
          "log-" + index,
          "--role log --listen "
              + getAddress(6 + 2 * index)
              + " --log-servers "
              + listAddresses(6)
              + host);
    }
    for (int index = 0; index < 4; index++) {
      startNode("worker-" + index, "--role worker --host-id host-" + index + common);
    }
    startNode(
        "frontend-0",
        "--role frontend --sql-listen "
            + getSqlAddress(0)
            + " --http-listen "
            + getHttpAddress()
            + common);
    startNode(
        "frontend-1",
        "--role frontend --allow-plaintext-clients --sql-listen " + getSqlAddress(1) + common);
    waitUntilAlive();
  }

  void waitUntilAlive() {
    for (int frontend : List.of(0, 1)) {
      waitUntil(
          "all nodes are alive",
          () -> {
            try (Connection connection = connect(frontend, "termflow", readPassword())) {
              return query(
                      connection,
                      "SELECT count(*) FROM termflow.nodes WHERE state = 'ALIVE' AND pid IN ("
                          + processes.values().stream()
                              .map(process -> String.valueOf(process.pid()))
                              .collect(Collectors.joining(","))
                          + ")")
                  .equals(String.valueOf(PROCESS_COUNT));
            }
          });
    }
  }

  void startNode(String nodeId, String options) throws IOException {
    nodeOptions.put(nodeId, options);
    List<String> command =
        new ArrayList<>(
            List.of(
                SCRIPT,
                "node",
                "--node-id",
                nodeId,
                "--data-dir",
                nodeId,
                "--coordinators",
                listAddresses(0)));
    command.addAll(List.of(options.split(" ")));
    ProcessBuilder builder =
        createProcess(command).redirectOutput(Redirect.appendTo(getLogFile(nodeId).toFile()));
    builder.environment().put("TERMFLOW_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -Xmx512m");
    processes.put(nodeId, builder.start());
  }

  void killNode(String nodeId) {
    Optional.ofNullable(processes.remove(nodeId))
        .ifPresent(process -> process.destroyForcibly().onExit().join());
  }

  /** Kills the node, and starts it again with an empty directory. */
  void replaceNode(String nodeId) throws IOException {
    killNode(nodeId);
    Directories.deleteTree(directory.resolve(nodeId));
    startNode(nodeId, nodeOptions.get(nodeId));
  }

  Path getLogFile(String nodeId) {
    return directory.resolve(nodeId + ".log");
  }

  Set<String> getNodeIds() {
    return processes.keySet();
  }

  Path getCredentialsFile(String fileName) {
    return directory.resolve("credentials").resolve(fileName);
  }

  String readPassword() throws IOException {
    return Files.readString(getCredentialsFile(Credentials.ADMINISTRATOR_PASSWORD)).strip();
  }

  Address getSqlAddress(int frontend) {
    return getAddress(12 + frontend);
  }

  Address getHttpAddress() {
    return getAddress(14);
  }

  /**
   * Verifies the server's certificate, unless {@code overrides}, which are name=value, say
   * otherwise.
   */
  Connection connect(int frontend, String roleName, String password, String... overrides)
      throws SQLException {
    Properties properties = new Properties();
    properties.putAll(
        Map.of(
            "user",
            roleName,
            "password",
            password,
            "sslmode",
            "verify-full",
            "sslrootcert",
            getCredentialsFile(Credentials.SQL_CERTIFICATE).toString(),
            "sslResponseTimeout",
            "60000"));
    for (String override : overrides) {
      properties.put(override.split("=", 2)[0], override.split("=", 2)[1]);
    }
    return DriverManager.getConnection(
        "jdbc:postgresql://" + getSqlAddress(frontend) + "/termflow", properties);
  }

  CommandResult runCommand(Map<String, String> environment, String... command) throws Exception {
    ProcessBuilder builder = createProcess(List.of(command));
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new CommandResult(process.waitFor(), output);
  }

  /**
   * Returns the first column of the rows, joined with commas; empty for a statement without rows.
   */
  static String query(Connection connection, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          values.add(rows.getString(1));
        }
      }
    }
    return String.join(",", values);
  }

  /** An exception of {@code condition} counts as false. */
  static void waitUntil(String description, Callable<Boolean> condition) {
    Exception[] lastFailure = {null};
    boolean isMet =
        Waiting.waitUntil(
            Duration.ofMinutes(3),
            Duration.ofMillis(200),
            () -> {
              try {
                return condition.call();
              } catch (Exception failure) {
                lastFailure[0] = failure;
                return false;
              }
            });
    if (!isMet) {
      throw new AssertionError("timeout before " + description, lastFailure[0]);
    }
  }

  @Override
  public void close() {
    List.copyOf(processes.keySet()).forEach(this::killNode);
  }

  private ProcessBuilder createProcess(List<String> command) {
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    return builder;
  }

  private Address getAddress(int portOffset) {
    return new Address(Ports.LOOPBACK, firstPort + portOffset);
  }

  private String listAddresses(int portOffset) {
    return IntStream.range(0, 3)
        .mapToObj(index -> getAddress(portOffset + 2 * index).toString())
        .collect(Collectors.joining(","));
  }
}
