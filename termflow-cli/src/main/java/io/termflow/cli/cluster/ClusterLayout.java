package io.termflow.cli.cluster;

import static java.util.Objects.requireNonNull;

import io.termflow.cli.command.CommandException;
import io.termflow.cli.node.NodeResources;
import io.termflow.core.codec.DiskFormat;
import io.termflow.core.codec.FeatureVersion;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a local cluster, in start order. The text form is one line per setting or node.
 *
 * @param sqlPort the port of the first frontend
 * @param credentialsDirectory absolute; null for a cluster without TLS
 */
public record ClusterLayout(
    String clusterId,
    int sqlPort,
    boolean isFaultInjectionEnabled,
    List<Node> nodes,
    @Nullable Path credentialsDirectory) {
  private static final String CREDENTIALS_PREFIX = "credentials ";
  private static final List<Role> START_ORDER =
      List.of(Role.COORDINATOR, Role.LOG, Role.FRONTEND, Role.WORKER);

  /**
   * One node. {@code port} is a frontend's HTTP port, and 0 for a worker, which selects a free one.
   */
  public record Node(String id, Role role, String hostId, int port, NodeResources resources) {}

  public ClusterLayout {
    long maximumPort = 65536 - nodes.stream().filter(node -> node.role() == Role.FRONTEND).count();
    CommandException.check(
        sqlPort >= 1 && sqlPort <= maximumPort,
        "--port is " + sqlPort + "; it must be between 1 and " + maximumPort);
  }

  /** Creates a layout with a new cluster id, and ports that are free now. */
  public static ClusterLayout create(
      ClusterSize size, int sqlPort, boolean isFaultInjectionEnabled) {
    int portCount = 2 * (size.coordinatorCount() + size.logServerCount()) + size.frontendCount();
    int nextPort;
    do {
      nextPort = Ports.findFreeRange(portCount);
    } while (nextPort < sqlPort + size.frontendCount() && sqlPort < nextPort + portCount);
    List<Node> nodes = new ArrayList<>();
    for (Role role : START_ORDER) {
      int nodePortCount = role == Role.WORKER ? 0 : role == Role.FRONTEND ? 1 : 2;
      for (int index = 0; index < size.getNodeCount(role); index++) {
        nodes.add(
            new Node(
                createNodeId(role, index),
                role,
                "host-" + index % size.hostCount(),
                nodePortCount > 0 ? nextPort : 0,
                NodeResources.DEFAULT));
        nextPort += nodePortCount;
      }
    }
    return new ClusterLayout(
        UUID.randomUUID().toString(), sqlPort, isFaultInjectionEnabled, List.copyOf(nodes), null);
  }

  static ClusterLayout read(Path file) throws IOException {
    List<String> text = Files.readAllLines(file);
    List<String[]> lines = text.stream().map(line -> line.split(" ")).toList();
    try {
      DiskFormat.CLUSTER_LAYOUT.checkVersion(
          Integer.parseInt(lines.getFirst()[1]), file.toString());
      List<Node> nodes =
          lines.stream()
              .skip(4)
              .filter(fields -> !(fields[0] + " ").equals(CREDENTIALS_PREFIX))
              .map(
                  fields ->
                      new Node(
                          fields[1],
                          Role.valueOf(fields[2]),
                          fields[3],
                          Integer.parseInt(fields[4]),
                          fields.length == 5
                              ? NodeResources.DEFAULT
                              : new NodeResources(
                                  Long.parseLong(fields[5]), Long.parseLong(fields[6]))))
              .toList();
      return new ClusterLayout(
          lines.get(1)[1],
          Integer.parseInt(lines.get(2)[1]),
          Boolean.parseBoolean(lines.get(3)[1]),
          nodes,
          text.stream()
              .filter(line -> line.startsWith(CREDENTIALS_PREFIX))
              .map(line -> Path.of(line.substring(CREDENTIALS_PREFIX.length())))
              .findFirst()
              .orElse(null));
    } catch (IllegalArgumentException
        | IndexOutOfBoundsException
        | java.util.NoSuchElementException failure) {
      throw new CommandException(
          file
              + " is not a valid cluster layout; restore it from a backup, or use another --data-dir",
          failure);
    }
  }

  /** Replaces {@code file} atomically and durably. */
  void write(Path file) throws IOException {
    List<String> lines =
        new ArrayList<>(
            List.of(
                "format-version "
                    + DiskFormat.CLUSTER_LAYOUT.getVersion(FeatureVersion.getOldest()),
                "cluster-id " + clusterId,
                "sql-port " + sqlPort,
                "fault-injection " + isFaultInjectionEnabled));
    if (credentialsDirectory != null) {
      lines.add(CREDENTIALS_PREFIX + credentialsDirectory);
    }
    nodes.forEach(
        node ->
            lines.add(
                "node %s %s %s %s %s %s"
                    .formatted(
                        node.id(),
                        node.role(),
                        node.hostId(),
                        node.port(),
                        node.resources().memoryBytes(),
                        node.resources().diskBytes())));
    Path temporary = file.resolveSibling(file.getFileName() + ".new");
    Files.write(
        temporary,
        lines,
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    FileSystemDisk.syncPath(requireNonNull(file.getParent()));
  }

  /** Returns the same nodes with the settings that may change between two starts. */
  public ClusterLayout withSettings(int newSqlPort, boolean enablesFaultInjection) {
    return new ClusterLayout(
        clusterId, newSqlPort, enablesFaultInjection, nodes, credentialsDirectory);
  }

  /** Adds nodes to a single coordinator and to a single log server, up to {@code replicaCount}. */
  public ClusterLayout withReplicas(int replicaCount) {
    CommandException.check(
        replicaCount == 3 || replicaCount == 5,
        "--replicas is " + replicaCount + "; it must be 3 or 5");
    ClusterLayout layout = this;
    for (Role role : List.of(Role.COORDINATOR, Role.LOG)) {
      layout = getNodes(role).size() == 1 ? layout.withNodes(role, replicaCount) : layout;
    }
    return layout;
  }

  /** Adds log servers until there are {@code groupCount} groups. */
  public ClusterLayout withLogGroups(int groupCount) {
    List<Address> servers = getAddresses(Role.LOG);
    CommandException.check(
        LogGroups.hasGroupsOfThree(servers),
        "--log-groups needs groups of 3, but the cluster has "
            + servers.size()
            + " log servers; start a single one with --replicas 3 first");
    CommandException.check(
        groupCount >= LogGroups.countGroups(servers) && groupCount <= 100,
        "--log-groups is "
            + groupCount
            + "; it must be from "
            + LogGroups.countGroups(servers)
            + " to 100");
    return withNodes(Role.LOG, 3 * groupCount);
  }

  private ClusterLayout withNodes(Role role, int nodeCount) {
    List<String> hostIds = nodes.stream().map(Node::hostId).distinct().toList();
    List<Node> extended = new ArrayList<>(nodes);
    for (int index = getNodes(role).size(); index < nodeCount; index++) {
      extended.add(
          new Node(
              createNodeId(role, index),
              role,
              hostIds.get(index % hostIds.size()),
              findUnassignedPorts(extended),
              getNodes(role).getFirst().resources()));
    }
    extended.sort(Comparator.comparingInt(node -> START_ORDER.indexOf(node.role())));
    return new ClusterLayout(
        clusterId, sqlPort, isFaultInjectionEnabled, List.copyOf(extended), credentialsDirectory);
  }

  private static String createNodeId(Role role, int index) {
    return role.name().toLowerCase(Locale.ROOT) + "-" + index;
  }

  /** Returns the first of two free ports. Those of stopped nodes are free too, but assigned. */
  private int findUnassignedPorts(List<Node> assigned) {
    while (true) {
      int port = Ports.findFreeRange(2);
      if (assigned.stream().noneMatch(node -> Math.abs(node.port() - port) < 2)
          && getSqlAddresses().stream().noneMatch(address -> Math.abs(address.port() - port) < 2)) {
        return port;
      }
    }
  }

  /** Returns the same nodes, with TLS and passwords. */
  public ClusterLayout withCredentials(Path directory) {
    CommandException.check(
        Files.isDirectory(directory),
        "--credentials is "
            + directory
            + ", which is not a directory; create it with termflow credentials create");
    return new ClusterLayout(
        clusterId, sqlPort, isFaultInjectionEnabled, nodes, directory.toAbsolutePath().normalize());
  }

  /** Returns the same nodes, with frontend {@code i} serving HTTP on {@code httpPort + i}. */
  public ClusterLayout withHttpPort(int httpPort) {
    List<Node> frontends = getNodes(Role.FRONTEND);
    CommandException.check(
        httpPort >= 1
            && httpPort <= 65536 - frontends.size()
            && Math.abs(httpPort - sqlPort) >= frontends.size(),
        "--http-port is "
            + httpPort
            + "; it must be between 1 and "
            + (65536 - frontends.size())
            + ", and must not overlap the SQL ports");
    return new ClusterLayout(
        clusterId,
        sqlPort,
        isFaultInjectionEnabled,
        nodes.stream()
            .map(
                node ->
                    node.role() == Role.FRONTEND
                        ? new Node(
                            node.id(),
                            node.role(),
                            node.hostId(),
                            httpPort + frontends.indexOf(node),
                            node.resources())
                        : node)
            .toList(),
        credentialsDirectory);
  }

  /** Returns the same nodes, with the values of {@code --memory} and {@code --disk} by role. */
  public ClusterLayout withResources(Map<Role, String> memory, Map<Role, String> disk) {
    return new ClusterLayout(
        clusterId,
        sqlPort,
        isFaultInjectionEnabled,
        nodes.stream()
            .map(
                node ->
                    new Node(
                        node.id,
                        node.role,
                        node.hostId,
                        node.port,
                        node.resources.withOptions(memory.get(node.role), disk.get(node.role))))
            .toList(),
        credentialsDirectory);
  }

  /** Returns the node's settings, with its share of this machine as the default memory. */
  public NodeResources getResources(Node node) {
    return node.resources.withDefaultMemory(node.role, role -> getNodes(role).size());
  }

  public String getDashboardUrl(Node frontend) {
    return (credentialsDirectory == null ? "http://" : "https://")
        + Ports.LOOPBACK
        + ":"
        + frontend.port()
        + "/";
  }

  /** Returns the dashboard of the first frontend. */
  public String getDashboardUrl() {
    return getDashboardUrl(getNodes(Role.FRONTEND).getFirst());
  }

  public List<Node> getNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public Node getNode(String nodeId) {
    return nodes.stream()
        .filter(node -> node.id().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    "node \""
                        + nodeId
                        + "\" is not in this cluster; termflow cluster status lists the nodes"));
  }

  public Address getSqlAddress(Node frontend) {
    return new Address(Ports.LOOPBACK, sqlPort + getNodes(Role.FRONTEND).indexOf(frontend));
  }

  public List<Address> getSqlAddresses() {
    return getNodes(Role.FRONTEND).stream().map(this::getSqlAddress).toList();
  }

  NodeConfig createConfig(Node node, Path nodeDirectory) {
    boolean isFrontend = node.role() == Role.FRONTEND;
    return new NodeConfig(
        clusterId,
        node.id(),
        node.role(),
        node.hostId(),
        nodeDirectory,
        new Address(Ports.LOOPBACK, isFrontend ? 0 : node.port()),
        Ports.LOOPBACK,
        isFrontend ? getSqlAddress(node) : null,
        getAddresses(Role.COORDINATOR),
        getAddresses(Role.LOG),
        isFaultInjectionEnabled,
        isFrontend ? new Address(Ports.LOOPBACK, node.port()) : null,
        credentialsDirectory == null ? null : new NodeConfig.Security(credentialsDirectory, true),
        false);
  }

  private List<Address> getAddresses(Role role) {
    return getNodes(role).stream().map(node -> new Address(Ports.LOOPBACK, node.port())).toList();
  }
}
