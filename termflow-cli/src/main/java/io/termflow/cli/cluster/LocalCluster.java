package io.termflow.cli.cluster;

import io.termflow.cli.cluster.ClusterLayout.Node;
import io.termflow.cli.cluster.NodeProcess.Signal;
import io.termflow.cli.command.CommandException;
import io.termflow.cli.node.NodeJvm;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.DirectoryPermissions;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Starts, signals and stops the processes of a cluster on this machine. All state is in the
 * cluster's directory, so any process can open it:
 *
 * <pre>
 * layout          the nodes and their ports
 * nodes/NODE_ID/  the data directory of a node
 * logs/, pids/    the output and the process identity of each node
 * runtime/        a copy of the libraries, so that a rebuild or upgrade leaves running nodes alone
 * </pre>
 */
public final class LocalCluster {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** How long a process that was just killed may take to exit. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  /** Training takes about half a minute (journal/worker-jit-and-wake-ups.md). */
  private static final int MIN_WORKER_COUNT_FOR_CACHE = 16;

  private final Path directory;
  private final ClusterLayout layout;

  private LocalCluster(Path directory, ClusterLayout layout) {
    this.directory = directory.toAbsolutePath().normalize();
    this.layout = layout;
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve("layout"));
  }

  public static LocalCluster open(Path directory) throws IOException {
    CommandException.check(
        exists(directory),
        directory + " contains no cluster; create one with termflow cluster start");
    return new LocalCluster(directory, ClusterLayout.read(directory.resolve("layout")));
  }

  /**
   * Starts every node and waits until SQL is ready. After a failure, no launched node is left
   * running.
   */
  public static LocalCluster start(Path directory, ClusterLayout layout) throws IOException {
    var cluster = new LocalCluster(directory, layout);
    Files.createDirectories(directory);
    try (FileChannel lockFile = cluster.openLockFile()) {
      CommandException.check(
          lockFile.tryLock() != null,
          directory + " is locked by another termflow command; wait until it ends");
      cluster.prepareDirectory();
      Map<String, NodeProcess> processes = new LinkedHashMap<>();
      try {
        for (Node node : layout.nodes()) {
          processes.put(node.id(), cluster.launchNode(node));
        }
        new Readiness(cluster, processes).waitUntilReady();
      } catch (IOException | RuntimeException failure) {
        terminateProcesses(List.copyOf(processes.values()), Signal.KILL);
        throw failure;
      }
    }
    return cluster;
  }

  public ClusterLayout getLayout() {
    return layout;
  }

  public Path getNodeDirectory(String nodeId) {
    return directory.resolve("nodes").resolve(nodeId);
  }

  public Path getLogDirectory() {
    return directory.resolve("logs");
  }

  public Path getLogFile(String nodeId) {
    return getLogDirectory().resolve(nodeId + ".log");
  }

  /** Returns the node's process, if it is running or frozen. */
  public Optional<NodeProcess> findProcess(String nodeId) {
    try {
      String[] fields = Files.readString(getPidFile(nodeId)).strip().split("\n", -1);
      return fields.length == 2 && fields[0].matches("[1-9]\\d{0,8}")
          ? Optional.of(new NodeProcess(Long.parseLong(fields[0]), fields[1]))
              .filter(NodeProcess::isRunning)
          : Optional.empty();
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Launches a node that is not running, and returns its process id without waiting for it. */
  public synchronized long startNode(String nodeId) throws IOException {
    Node node = layout.getNode(nodeId);
    CommandException.check(
        waitForExit(findProcess(nodeId).stream().toList(), EXIT_TIMEOUT),
        nodeId + " is already running; stop its process first");
    try (FileChannel lockFile = openLockFile()) {
      lockFile.lock();
      CommandException.check(
          findProcess(nodeId).isEmpty(), nodeId + " was started by another termflow command");
      Ports.checkAvailable(createConfig(node));
      return launchNode(node).id();
    }
  }

  /**
   * Kills ({@code KILL}), freezes ({@code STOP}) or resumes ({@code CONTINUE}) a node, without
   * waiting.
   */
  public void signalNode(String nodeId, Signal signal) {
    findProcess(layout.getNode(nodeId).id()).ifPresent(process -> process.sendSignal(signal));
  }

  /** Stops every node, frozen ones too, and returns how many were running. */
  public int stop() {
    int runningCount = findProcesses(layout.nodes()).size();
    // Coordinators stop first, so that they do not record the other exits as failures.
    terminateProcesses(findProcesses(layout.getNodes(Role.COORDINATOR)), Signal.TERMINATE);
    terminateProcesses(findProcesses(layout.nodes()), Signal.TERMINATE);
    return runningCount;
  }

  /** Kills every node at once, and waits until all have exited. */
  public void killAll() {
    terminateProcesses(findProcesses(layout.nodes()), Signal.KILL);
  }

  private void prepareDirectory() throws IOException {
    if (exists(directory)) {
      CommandException.check(
          open(directory).layout.clusterId().equals(layout.clusterId()),
          directory + " contains another cluster; use an empty directory");
    } else {
      for (String name : List.of("nodes", "runtime")) {
        CommandException.check(
            !Files.exists(directory.resolve(name)),
            directory
                + " contains "
                + name
                + "/ but no layout file; restore that file, or use an empty directory");
      }
    }
    CommandException.check(
        waitForExit(findProcesses(layout.nodes()), EXIT_TIMEOUT),
        "the cluster in "
            + directory
            + " is already running; use termflow cluster stop, or termflow cluster start-node for one node");
    layout.nodes().forEach(node -> Ports.checkAvailable(createConfig(node)));
    DirectoryPermissions.restrictToOwner(directory, "{layout,lock,nodes,runtime}");
    layout.write(directory.resolve("layout"));
    Files.createDirectories(getLogDirectory());
    Path pidDirectory = Files.createDirectories(directory.resolve("pids"));
    // Other programs can have created these two directories, and have files in them.
    String nodeGlob = "{coordinator,frontend,log,worker}-[0-9]*";
    DirectoryPermissions.restrictEntries(getLogDirectory(), nodeGlob + ".log*");
    DirectoryPermissions.restrictEntries(
        getLogDirectory(), "{training.log,hs_err_pid*.log,java_pid*.hprof}");
    DirectoryPermissions.restrictEntries(pidDirectory, nodeGlob + ".pid");
    Path runtime = directory.resolve("runtime");
    Directories.deleteTree(runtime);
    Files.createDirectories(runtime);
    List<String> classPath = new ArrayList<>();
    for (Path entry : NodeJvm.getOwnClassPath()) {
      Path copy =
          Files.isRegularFile(entry)
              ? Files.copy(
                  entry, runtime.resolve(entry.getFileName()), StandardCopyOption.REPLACE_EXISTING)
              : entry;
      classPath.add(copy.toString());
    }
    Files.write(runtime.resolve("class-path"), classPath);
    if (layout.getNodes(Role.WORKER).size() >= MIN_WORKER_COUNT_FOR_CACHE) {
      WorkerCacheTrainer.createCache(
          getWorkerCache(),
          readClassPath(),
          layout.getNodes(Role.WORKER).size(),
          getLogFile("training"));
    }
  }

  private Path getWorkerCache() {
    return directory.resolve("runtime/worker.aot");
  }

  private List<Path> readClassPath() throws IOException {
    return Files.readAllLines(directory.resolve("runtime/class-path")).stream()
        .map(Path::of)
        .toList();
  }

  private NodeProcess launchNode(Node node) throws IOException {
    // Linux shares the CPU equally between sessions. With a session each, many busy workers would
    // starve the frontends and log servers, so workers stay in this process's, at a low priority.
    List<String> command =
        new ArrayList<>(
            node.role() == Role.WORKER ? List.of("nice", "-n", "10") : List.of("setsid"));
    command.addAll(
        NodeJvm.buildCommand(
            createConfig(node),
            layout.getResources(node),
            readClassPath(),
            layout.getNodes(Role.WORKER).size(),
            Files.exists(getWorkerCache()) ? getWorkerCache() : null));
    Files.createDirectories(getNodeDirectory(node.id()));
    var builder =
        new ProcessBuilder(command)
            .directory(getLogDirectory().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile(node.id()).toFile()));
    // glibc otherwise keeps the compiler's freed memory in one arena per thread.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
    Process child = builder.start();
    NodeProcess process = NodeProcess.identify(child.pid());
    try {
      Files.writeString(getPidFile(node.id()), process.id() + "\n" + process.identity() + "\n");
    } catch (IOException failure) {
      child.destroyForcibly();
      throw failure;
    }
    return process;
  }

  private NodeConfig createConfig(Node node) {
    return layout.createConfig(node, getNodeDirectory(node.id()));
  }

  private Path getPidFile(String nodeId) {
    return directory.resolve("pids").resolve(nodeId + ".pid");
  }

  private FileChannel openLockFile() throws IOException {
    return FileChannel.open(
        directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  private List<NodeProcess> findProcesses(List<Node> nodes) {
    return nodes.stream().flatMap(node -> findProcess(node.id()).stream()).toList();
  }

  private static void terminateProcesses(List<NodeProcess> processes, Signal signal) {
    processes.forEach(process -> process.sendSignal(process.isFrozen() ? Signal.KILL : signal));
    if (!waitForExit(processes, EXIT_TIMEOUT)) {
      processes.forEach(process -> process.sendSignal(Signal.KILL));
      if (!waitForExit(processes, KILL_TIMEOUT)) {
        throw new CommandException(
            "processes "
                + processes.stream().filter(NodeProcess::isRunning).map(NodeProcess::id).toList()
                + " did not exit after SIGKILL; check the disk");
      }
    }
  }

  private static boolean waitForExit(List<NodeProcess> processes, Duration timeout) {
    return Waiting.waitUntil(
        timeout, POLL_INTERVAL, () -> processes.stream().noneMatch(NodeProcess::isRunning));
  }
}
