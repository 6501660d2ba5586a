package io.termflow.cli;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.ClusterSize;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.cluster.Readiness;
import io.termflow.cli.node.NodeResources;
import io.termflow.protocol.model.Role;
import io.termflow.transport.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code termflow cluster}: the commands for a cluster whose nodes all run on this machine. */
@Command(
    name = "cluster",
    description = "Manage a cluster whose nodes all run on this machine.",
    subcommands = ClusterCommand.Start.class)
final class ClusterCommand {
  /** The option that every subcommand has. */
  static final class DataDirectory {
    @Option(
        names = "--data-dir",
        required = true,
        paramLabel = "DIRECTORY",
        showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER,
        description = "The directory of the cluster's layout, data and logs.")
    Path path = Path.of("");
  }

  @Command(
      name = "start",
      description =
          "Start every node in the background, and return when SQL is ready. An existing directory resumes with its saved layout.")
  static final class Start implements Callable<Integer> {
    private static final int DEFAULT_PORT = 4566;

    @Mixin DataDirectory directory = new DataDirectory();

    @Option(
        names = "--port",
        paramLabel = "PORT",
        description = "Frontend i accepts SQL on PORT + i. Default: the saved port, or 4566.")
    @Nullable Integer port;

    @Option(
        names = "--http-port",
        paramLabel = "PORT",
        description =
            "Frontend i serves the dashboard and the metrics on PORT + i. Default: the saved port, or a free one.")
    @Nullable Integer httpPort;

    @Option(names = "--workers", paramLabel = "N", description = "The number of workers.")
    int workerCount = 4;

    @Option(
        names = "--hosts",
        paramLabel = "N",
        description = "The number of failure domains. Default: one per worker.")
    @Nullable Integer hostCount;

    @Option(
        names = "--coordinators",
        paramLabel = "N",
        description = "The number of coordinators: 1, 3 or 5.")
    int coordinatorCount = 1;

    @Option(
        names = "--log-servers",
        paramLabel = "N",
        description =
            "The number of log servers. With 3 or more, the log is replicated. More than 5 form groups of 3, so the number must then be a multiple of 3.")
    int logServerCount = 1;

    @Option(names = "--frontends", paramLabel = "N", description = "The number of frontends.")
    int frontendCount = 1;

    @Option(
        names = "--fault-injection",
        description = "Enable termflow.hold_channels and termflow.release_channels.")
    boolean isFaultInjectionEnabled;

    @Option(
        names = "--credentials",
        paramLabel = "DIRECTORY",
        description =
            "Require TLS and passwords, with the output of termflow credentials create. Default: the saved directory, or none.")
    @Nullable Path credentialsDirectory;

    @Option(
        names = "--memory",
        split = ",",
        paramLabel = "ROLE=SIZE",
        showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER,
        description =
            "The memory of each node of a role, as in worker=2GB,log=4GB. Default: the saved size, or a share of the machine.")
    Map<Role, String> memorySizes = new HashMap<>();

    @Option(
        names = "--disk",
        split = ",",
        paramLabel = "ROLE=SIZE",
        showDefaultValue = picocli.CommandLine.Help.Visibility.NEVER,
        description =
            "The disk space of each node of a role. Default: the saved size, or what the file system has free.")
    Map<Role, String> diskSizes = new HashMap<>();

    @Option(
        names = "--replicas",
        paramLabel = "N",
        description =
            "Turn a single coordinator and a single log server into groups of N, which is 3 or 5, and keep their data.")
    @Nullable Integer replicaCount;

    @Option(
        names = "--log-groups",
        paramLabel = "N",
        description =
            "Add groups of 3 log servers until there are N. Tables created afterwards use them.")
    @Nullable Integer logGroupCount;

    @Override
    public Integer call() throws IOException {
      ClusterLayout layout;
      if (LocalCluster.exists(directory.path)) {
        ClusterLayout saved = LocalCluster.open(directory.path).getLayout();
        layout = saved.withSettings(port == null ? saved.sqlPort() : port, isFaultInjectionEnabled);
        System.out.println("Resuming the cluster in " + directory.path + " with its saved layout.");
      } else {
        var size =
            new ClusterSize(
                workerCount,
                hostCount == null ? workerCount : hostCount,
                coordinatorCount,
                logServerCount,
                frontendCount);
        layout =
            ClusterLayout.create(size, port == null ? DEFAULT_PORT : port, isFaultInjectionEnabled);
      }
      if (logGroupCount != null) {
        layout = layout.withLogGroups(logGroupCount);
      }
      if (replicaCount != null) {
        layout = layout.withReplicas(replicaCount);
      }
      if (httpPort != null) {
        layout = layout.withHttpPort(httpPort);
      }
      if (credentialsDirectory != null) {
        layout = layout.withCredentials(credentialsDirectory);
      }
      layout = layout.withResources(memorySizes, diskSizes);
      long memoryBytes =
          layout.nodes().stream()
              .map(layout::getResources)
              .mapToLong(NodeResources::memoryBytes)
              .sum();
      if (memoryBytes > NodeResources.getMachineMemoryBytes()) {
        System.out.printf(
            "The nodes may grow to %d MiB of memory, but the machine has %d MiB; --memory sets their sizes.%n",
            memoryBytes >> 20, NodeResources.getMachineMemoryBytes() >> 20);
      }
      System.out.println("Starting " + layout.nodes().size() + " nodes.");
      LocalCluster.start(directory.path, layout);
      System.out.printf(
          "%d nodes are running. Connect with: psql -h %s -p %d -U termflow termflow%n",
          layout.nodes().size(), Ports.LOOPBACK, layout.sqlPort());
      Path credentials = layout.credentialsDirectory();
      if (credentials != null) {
        System.out.printf(
            "The first password is in %s. Set PGSSLMODE=verify-full and PGSSLROOTCERT=%s.%n",
            credentials.resolve(Credentials.ADMINISTRATOR_PASSWORD),
            credentials.resolve(Credentials.SQL_CERTIFICATE));
      }
      System.out.println("Dashboard: " + layout.getDashboardUrl());
      return 0;
    }
  }

  @Command(name = "start-node", description = "Start a stopped or killed node again.")
  void startNode(
      @Mixin DataDirectory directory,
      @Parameters(paramLabel = "NODE_ID", description = "A node_id, such as worker-0.")
          String nodeId)
      throws IOException {
    long processId = LocalCluster.open(directory.path).startNode(nodeId);
    System.out.println("Launched " + nodeId + " as process " + processId + ".");
  }

  @Command(name = "status", description = "Show each node and its process.")
  void printStatus(@Mixin DataDirectory directory) throws IOException {
    LocalCluster cluster = LocalCluster.open(directory.path);
    String format = "%-15s %-12s %-10s %-8s %-8s %-9s %s%n";
    Map<String, NodeProcess> processes = new HashMap<>();
    for (ClusterLayout.Node node : cluster.getLayout().nodes()) {
      cluster.findProcess(node.id()).ifPresent(process -> processes.put(node.id(), process));
    }
    Set<String> unreadyIds = listUnreadyNodes(cluster, processes);
    System.out.printf(format, "NODE", "ROLE", "HOST", "STATE", "PID", "SQL PORT", "DASHBOARD");
    for (ClusterLayout.Node node : cluster.getLayout().nodes()) {
      Optional<NodeProcess> process = Optional.ofNullable(processes.get(node.id()));
      String runningState = unreadyIds.contains(node.id()) ? "starting" : "running";
      System.out.printf(
          format,
          node.id(),
          node.role().name().toLowerCase(Locale.ROOT),
          node.hostId(),
          process.map(running -> running.isFrozen() ? "frozen" : runningState).orElse("stopped"),
          process.map(running -> Long.toString(running.id())).orElse("-"),
          node.role() == Role.FRONTEND ? cluster.getLayout().getSqlAddress(node).port() : "-",
          node.role() == Role.FRONTEND ? cluster.getLayout().getDashboardUrl(node) : "-");
    }
  }

  /** Asks the first frontend that is running; if that fails, warns and returns no node. */
  private static Set<String> listUnreadyNodes(
      LocalCluster cluster, Map<String, NodeProcess> processes) {
    for (ClusterLayout.Node node : cluster.getLayout().getNodes(Role.FRONTEND)) {
      NodeProcess process = processes.get(node.id());
      if (process != null && !process.isFrozen()) {
        try {
          return new Readiness(cluster, processes)
              .listUnreadyNodes(cluster.getLayout().getSqlAddress(node), Duration.ofSeconds(3));
        } catch (SQLException failure) {
          System.err.println(
              "termflow: STATE shows only the processes, because "
                  + node.id()
                  + " did not list the nodes: "
                  + failure.getMessage());
          break;
        }
      }
    }
    return Set.of();
  }

  @Command(name = "stop", description = "Stop every node. The data stays.")
  void stopCluster(@Mixin DataDirectory directory) throws IOException {
    System.out.println("Stopped " + LocalCluster.open(directory.path).stop() + " nodes.");
  }
}
