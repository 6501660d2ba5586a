package io.termflow.protocol.runtime;

import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one node.
 *
 * @param clusterId nodes refuse connections from another cluster
 * @param hostId the failure domain
 * @param listenAddress for other nodes; port 0 selects a free one, except on a coordinator or log
 *     server, which also uses the next port for Raft
 * @param advertiseHost the host by which other nodes reach this one
 * @param sqlAddress where a frontend accepts SQL clients
 * @param httpAddress where a frontend serves the dashboard and the metrics, if it does
 * @param coordinators the advertised addresses of all coordinators
 * @param logServers the advertised addresses of all log servers; required only on a log server
 * @param security null on a node without credentials, which listens only on loopback
 * @param isJoining whether a coordinator or log server waits for a command to add it
 */
public record NodeConfig(
    String clusterId,
    String nodeId,
    Role role,
    String hostId,
    Path dataDirectory,
    Address listenAddress,
    String advertiseHost,
    @Nullable Address sqlAddress,
    List<Address> coordinators,
    List<Address> logServers,
    boolean isFaultInjectionEnabled,
    @Nullable Address httpAddress,
    @Nullable Security security,
    boolean isJoining) {
  /**
   * @param isSqlTlsRequired whether a frontend refuses clients that do not use TLS
   */
  public record Security(Path credentialsDirectory, boolean isSqlTlsRequired) {}

  /** Creates the settings of a node without HTTP and credentials. */
  public NodeConfig(
      String clusterId,
      String nodeId,
      Role role,
      String hostId,
      Path dataDirectory,
      Address listenAddress,
      String advertiseHost,
      @Nullable Address sqlAddress,
      List<Address> coordinators,
      List<Address> logServers,
      boolean isFaultInjectionEnabled) {
    this(
        clusterId,
        nodeId,
        role,
        hostId,
        dataDirectory,
        listenAddress,
        advertiseHost,
        sqlAddress,
        coordinators,
        logServers,
        isFaultInjectionEnabled,
        null,
        null,
        false);
  }

  /** Returns these settings with other lists of members. */
  public NodeConfig withMembers(
      List<Address> newCoordinators, List<Address> newLogServers, boolean newIsJoining) {
    return new NodeConfig(
        clusterId,
        nodeId,
        role,
        hostId,
        dataDirectory,
        listenAddress,
        advertiseHost,
        sqlAddress,
        newCoordinators,
        newLogServers,
        isFaultInjectionEnabled,
        httpAddress,
        security,
        newIsJoining);
  }
}
