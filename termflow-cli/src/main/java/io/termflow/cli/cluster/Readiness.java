package io.termflow.cli.cluster;

import io.termflow.cli.command.CommandException;
import io.termflow.cli.node.NodeMain;
import io.termflow.protocol.model.Address;
import io.termflow.transport.Credentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Waits until a cluster that was just launched answers SQL and, if the login is accepted, lists
 * every node as alive.
 */
public final class Readiness {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  /** pgJDBC reports a missing password as 08004. */
  private static final Set<String> LOGIN_REFUSALS = Set.of("28P01", "28000", "08004");

  /**
   * A worker can stay quarantined across a restart, and a drained or removed node stays draining.
   */
  private static final String READY_NODES_QUERY =
      "SELECT node_id, pid FROM termflow.nodes WHERE state IN ('ALIVE', 'DRAINING') OR (role = 'worker' AND state <> 'DEAD')";

  private final LocalCluster cluster;
  private final Map<String, NodeProcess> processes;
  private String pendingCondition = "";

  public Readiness(LocalCluster cluster, Map<String, NodeProcess> processes) {
    this.cluster = cluster;
    this.processes = processes;
  }

  void waitUntilReady() {
    if (!Waiting.waitUntil(TIMEOUT, Duration.ofMillis(100), this::isReady)) {
      throw new CommandException(
          "the cluster is not ready after "
              + TIMEOUT.toSeconds()
              + " s ("
              + pendingCondition
              + "); see the files in "
              + cluster.getLogDirectory());
    }
  }

  private boolean isReady() {
    processes.forEach(
        (nodeId, process) -> {
          if (!process.isRunning()) {
            Path logFile = cluster.getLogFile(nodeId);
            throw new CommandException(
                nodeId
                    + " exited during start-up: "
                    + readLastLine(logFile)
                    + " (see "
                    + logFile
                    + ")");
          }
        });
    return cluster.getLayout().getSqlAddresses().stream().allMatch(this::areAllNodesListed);
  }

  private boolean areAllNodesListed(Address frontend) {
    Set<String> missingIds;
    try {
      missingIds = listUnreadyNodes(frontend, Duration.ofSeconds(10));
    } catch (SQLException failure) {
      if (LOGIN_REFUSALS.contains(String.valueOf(failure.getSQLState()))) {
        // A frontend refuses a login only after it has read the roles from a coordinator leader.
        return true;
      }
      pendingCondition = frontend + ": " + String.valueOf(failure.getMessage()).replace('\n', ' ');
      return false;
    }
    pendingCondition =
        missingIds.size()
            + " nodes are not ALIVE, such as "
            + missingIds.stream().limit(3).toList();
    return missingIds.isEmpty();
  }

  /**
   * Returns the ids of the processes that have not registered, or have not caught up with their
   * group.
   */
  public Set<String> listUnreadyNodes(Address frontend, Duration timeout) throws SQLException {
    Set<String> missingIds = new TreeSet<>(processes.keySet());
    try (Connection connection = SqlConnections.connect(frontend, timeout, createEnvironment());
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(READY_NODES_QUERY)) {
      while (rows.next()) {
        // After a restart, a row may still describe the node's previous process.
        NodeProcess process = processes.get(rows.getString(1));
        if (process != null && process.id() == rows.getLong(2)) {
          missingIds.remove(rows.getString(1));
        }
      }
    }
    return missingIds;
  }

  /** TLS settings for another cluster must not apply; PGUSER and PGPASSWORD do. */
  private Map<String, String> createEnvironment() {
    Map<String, String> environment = new HashMap<>(System.getenv());
    Path credentials = cluster.getLayout().credentialsDirectory();
    environment.put("PGSSLMODE", credentials == null ? "disable" : "require");
    Path passwordFile =
        credentials == null ? null : credentials.resolve(Credentials.ADMINISTRATOR_PASSWORD);
    if (passwordFile != null && Files.isReadable(passwordFile)) {
      try {
        environment.putIfAbsent("PGPASSWORD", Files.readString(passwordFile).strip());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return environment;
  }

  private static String readLastLine(Path logFile) {
    try (Stream<String> lines = Files.lines(logFile, StandardCharsets.ISO_8859_1)) {
      return lines
          .filter(line -> !line.isBlank() && !line.startsWith("\t"))
          .reduce((_, last) -> last)
          .orElse("no output")
          .replace(NodeMain.ERROR_PREFIX, "");
    } catch (IOException failure) {
      return failure.toString();
    }
  }
}
