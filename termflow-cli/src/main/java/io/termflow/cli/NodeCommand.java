package io.termflow.cli;

import io.termflow.cli.cluster.Ports;
import io.termflow.cli.command.CommandException;
import io.termflow.cli.node.NodeJvm;
import io.termflow.cli.node.NodeResources;
import io.termflow.cli.node.SupervisorOptions;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.LogGroups;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/**
 * {@code termflow node}: validates the options, and writes the JVM command that {@code
 * bin/termflow} executes.
 */
@Command(name = "node", description = "Run one node in the foreground.")
final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--role",
      required = true,
      showDefaultValue = Visibility.NEVER,
      description = "One of coordinator, log, worker and frontend.")
  Role role = Role.WORKER;

  @Option(
      names = "--node-id",
      required = true,
      paramLabel = "ID",
      showDefaultValue = Visibility.NEVER,
      description = "A name that is unique in the cluster.")
  String nodeId = "";

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIRECTORY",
      showDefaultValue = Visibility.NEVER,
      description = "This node's own directory.")
  Path dataDirectory = Path.of("");

  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      showDefaultValue = Visibility.NEVER,
      description =
          "The advertised addresses of all coordinators, in the same order on every node.")
  List<Address> coordinators = new ArrayList<>();

  @Option(
      names = "--log-servers",
      split = ",",
      paramLabel = "HOST:PORT",
      showDefaultValue = Visibility.NEVER,
      description =
          "The advertised addresses of all log servers. Required on a log server. If there are more than 5, each 3 consecutive ones form a replication group.")
  List<Address> logServers = new ArrayList<>();

  @Option(
      names = "--join",
      description =
          "Wait until add-coordinators, add-log-servers or add-log-group adds this node to a running cluster. For add-log-group, --log-servers lists only the new group.")
  boolean isJoining;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "Nodes refuse connections from another cluster.")
  String clusterId = "termflow";

  @Option(
      names = "--host-id",
      paramLabel = "ID",
      description = "The failure domain. Default: the advertised host.")
  @Nullable String hostId;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "The address for other nodes. Port 0 selects a free port. A coordinator or log server needs a fixed port, and also uses PORT + 1.")
  Address listenAddress = new Address(Ports.LOOPBACK, 0);

  @Option(
      names = "--advertise-host",
      paramLabel = "HOST",
      description = "The host by which other nodes reach this one. Default: the host of --listen.")
  @Nullable String advertiseHost;

  @Option(
      names = "--sql-listen",
      paramLabel = "HOST:PORT",
      description = "The address on which a frontend accepts SQL clients.")
  Address sqlAddress = new Address(Ports.LOOPBACK, 4566);

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      description =
          "The address on which a frontend serves the dashboard and the metrics. Default: none.")
  @Nullable Address httpAddress;

  @Option(
      names = "--health-listen",
      paramLabel = "HOST:PORT",
      description =
          "The address on which the node serves /healthz and /readyz over HTTP. Default: none.")
  @Nullable Address healthAddress;

  @Option(
      names = "--drain-timeout",
      paramLabel = "SECONDS",
      description =
          "After SIGTERM, the time for a worker to move its tasks and checkpoints, or for a frontend to finish its transactions. With 0 it exits at once.")
  int drainTimeoutSeconds;

  @Option(
      names = "--credentials",
      paramLabel = "DIRECTORY",
      description =
          "The output of termflow credentials create. Required to listen on a non-loopback address. Enables mutual TLS between nodes, and passwords and TLS for SQL.")
  @Nullable Path credentialsDirectory;

  @Option(
      names = "--allow-plaintext-clients",
      description =
          "With --credentials, also accept SQL clients without TLS, and serve HTTP instead of HTTPS. They still need a password.")
  boolean isPlaintextAllowed;

  @Option(
      names = "--machine-workers",
      paramLabel = "N",
      description =
          "The number of workers on this machine, which sets a worker's default memory and its compiler.")
  int machineWorkerCount = 1;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description =
          "The node's memory, such as 8GB. Default: its share of a machine or container that also runs one node of each other role.")
  @Nullable String memorySize;

  @Option(
      names = "--disk",
      paramLabel = "SIZE",
      description =
          "The limit of the node's directory, such as 200GB. Default: what the file system has free.")
  @Nullable String diskSize;

  @Option(
      names = "--fault-injection",
      description = "Enable termflow.hold_channels and termflow.release_channels.")
  boolean isFaultInjectionEnabled;

  @Override
  public Integer call() throws IOException {
    String host = advertiseHost == null ? listenAddress.host() : advertiseHost;
    CommandException.check(
        !host.matches("0\\.0\\.0\\.0|\\[?::]?"),
        "other nodes cannot reach this one at " + host + "; set --advertise-host");
    Address advertised = new Address(host, listenAddress.port());
    CommandException.check(
        role != Role.COORDINATOR || isJoining || coordinators.contains(advertised),
        "--coordinators must include this coordinator's address "
            + advertised
            + "; set --listen and --advertise-host to one of its entries");
    CommandException.check(
        role != Role.LOG || (isJoining && logServers.isEmpty()) || logServers.contains(advertised),
        "--log-servers must include this log server's address "
            + advertised
            + "; set --listen and --advertise-host to one of its entries");
    CommandException.check(
        machineWorkerCount > 0,
        "--machine-workers is " + machineWorkerCount + "; it must be at least 1");
    CommandException.check(
        !isJoining || role != Role.LOG || List.of(0, 3, 5).contains(logServers.size()),
        "with --join, --log-servers lists the 3 or 5 servers of a new group, but it has "
            + logServers.size()
            + "; omit it for a server of an existing group");
    CommandException.check(
        drainTimeoutSeconds >= 0,
        "--drain-timeout is " + drainTimeoutSeconds + "; it must be at least 0");
    LogGroups.checkServerCount(logServers.size());
    NodeResources resources =
        NodeResources.DEFAULT
            .withOptions(memorySize, diskSize)
            .withDefaultMemory(role, other -> other == Role.WORKER ? machineWorkerCount : 1);
    var config =
        new NodeConfig(
            clusterId,
            nodeId,
            role,
            hostId == null ? host : hostId,
            dataDirectory.toAbsolutePath(),
            listenAddress,
            host,
            role == Role.FRONTEND ? sqlAddress : null,
            coordinators,
            logServers,
            isFaultInjectionEnabled,
            role == Role.FRONTEND ? httpAddress : null,
            credentialsDirectory == null
                ? null
                : new NodeConfig.Security(
                    credentialsDirectory.toAbsolutePath(), !isPlaintextAllowed),
            isJoining);
    Credentials.checkListenAddress(config, config.listenAddress());
    Credentials.checkListenAddress(config, config.sqlAddress());
    Credentials.checkListenAddress(config, config.httpAddress());
    Credentials.checkListenAddress(config, healthAddress);
    Ports.checkAvailable(config);
    String commandFile = System.getProperty("termflow.command.file");
    if (commandFile == null) {
      throw new CommandException(
          "system property termflow.command.file is not set; start the node with bin/termflow");
    }
    List<String> command =
        new ArrayList<>(
            NodeJvm.buildCommand(
                config, resources, NodeJvm.getOwnClassPath(), machineWorkerCount, null));
    command.addAll(
        new SupervisorOptions(healthAddress, Duration.ofSeconds(drainTimeoutSeconds))
            .formatArguments());
    Files.writeString(Path.of(commandFile), String.join("\0", command) + "\0");
    return 0;
  }
}
