package io.termflow.peer.flink;

import static java.util.Objects.requireNonNull;

import io.termflow.cli.cluster.NodeProcess;
import io.termflow.cli.cluster.Ports;
import io.termflow.cli.cluster.Waiting;
import io.termflow.cli.command.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.apache.flink.client.program.rest.RestClusterClient;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.entrypoint.StandaloneSessionClusterEntrypoint;
import org.apache.flink.runtime.taskexecutor.TaskManagerRunner;

/**
 * A session cluster on the loopback interface: one JobManager process and its TaskManager
 * processes.
 */
public final class FlinkCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final List<String> OPENED_PACKAGES =
      List.of(
          "java.lang",
          "java.lang.reflect",
          "java.io",
          "java.net",
          "java.nio",
          "java.text",
          "java.time",
          "java.util",
          "java.util.concurrent",
          "java.util.concurrent.atomic",
          "java.util.concurrent.locks",
          "sun.nio.ch");

  /** The resources of each TaskManager. */
  public record Size(
      int taskManagerCount, int slotCount, int heapMib, int managedMib, int networkMib) {
    /** Returns a size at which {@code jobs} fit, with several TaskManagers even if one is lost. */
    public static Size fitJobs(List<FlinkJob> jobs, int taskManagerCount, int totalHeapMib) {
      int survivorCount = Math.max(1, taskManagerCount - 1);
      int slotCount =
          Math.ceilDiv(jobs.stream().mapToInt(FlinkJob::getSlotCount).sum(), survivorCount);
      int viewsPerSlot = jobs.stream().mapToInt(job -> job.sinkGroups().size()).max().orElseThrow();
      // Managed memory is allocated on demand, so a high limit costs nothing.
      return new Size(
          taskManagerCount,
          slotCount,
          totalHeapMib / taskManagerCount,
          slotCount * viewsPerSlot * 256,
          128 + 3 * jobs.stream().mapToInt(FlinkJob::getTaskCount).sum() / survivorCount);
    }
  }

  private final Path directory;
  private final Size size;
  private final RestClusterClient<String> client;
  private final Map<Process, NodeProcess> processes = new ConcurrentHashMap<>();
  private final List<Process> taskManagers = new ArrayList<>();

  public FlinkCluster(FlinkSettings settings, Size size) throws Exception {
    this.size = size;
    directory = settings.directory();
    Map<String, String> values = settings.getClusterSettings(Ports.findFreeRange(2), size);
    Files.write(
        directory.resolve("config.yaml"),
        values.entrySet().stream().map(entry -> entry.getKey() + ": " + entry.getValue()).toList());
    client = new RestClusterClient<>(Configuration.fromMap(values), "comparison");
  }

  /** Starts the processes, and waits until all have registered. */
  public void start() throws IOException {
    startProcess(
        "jobmanager",
        StandaloneSessionClusterEntrypoint.class,
        List.of("-Xms1g", "-Xmx4g", "-XX:ParallelGCThreads=4"));
    startTaskManagers();
  }

  /** Starts TaskManagers until the cluster has its full size, and waits for their registration. */
  public void startTaskManagers() throws IOException {
    while (taskManagers.size() < size.taskManagerCount()) {
      taskManagers.add(
          startProcess(
              "taskmanager-" + processes.size(),
              TaskManagerRunner.class,
              List.of(
                  "-Xms" + size.heapMib() + "m",
                  "-Xmx" + size.heapMib() + "m",
                  "-XX:MaxDirectMemorySize=" + (size.networkMib() + 1024) + "m",
                  "-XX:ParallelGCThreads="
                      + Math.clamp(
                          Runtime.getRuntime().availableProcessors() / size.taskManagerCount(),
                          2,
                          8))));
    }
    waitUntil(
        "the TaskManagers to register",
        () ->
            client
                .getClusterOverview()
                .thenApply(
                    overview -> overview.getNumTaskManagersConnected() == size.taskManagerCount())
                .exceptionally(_ -> false)
                .join());
  }

  /** Submits {@code jobs}, and waits until each has completed a checkpoint. */
  public void submitJobs(List<FlinkJob> jobs) {
    jobs.stream()
        .map(job -> client.submitJob(job.graph()))
        .toList()
        .forEach(CompletableFuture::join);
    awaitCheckpoints(jobs);
  }

  /** Waits until each job has completed a checkpoint that began after this call. */
  public void awaitCheckpoints(List<FlinkJob> jobs) {
    Instant start = Instant.now();
    waitUntil(
        "a checkpoint of every job",
        () -> {
          JobManagerLog log = readLog();
          return jobs.stream()
              .allMatch(job -> log.findFirstCompletion(job.getId(), start).isPresent());
        });
  }

  public void cancelJob(FlinkJob job) {
    client.cancel(job.graph().getJobID()).join();
    client.requestJobResult(job.graph().getJobID()).join();
  }

  /**
   * Sends SIGKILL to the TaskManager that is busiest during {@code interval}, and returns the time
   * of the signal.
   */
  public Instant killBusiestTaskManager(Duration interval) {
    Map<Process, Double> cpuSeconds = new HashMap<>();
    taskManagers.forEach(
        process -> cpuSeconds.put(process, requireNonNull(processes.get(process)).getCpuSeconds()));
    Waiting.sleepFor(interval);
    cpuSeconds.replaceAll(
        (process, before) -> requireNonNull(processes.get(process)).getCpuSeconds() - before);
    Process busiest = Collections.max(cpuSeconds.entrySet(), Map.Entry.comparingByValue()).getKey();
    taskManagers.remove(busiest);
    Instant killTime = Instant.now();
    busiest.destroyForcibly();
    return killTime;
  }

  /** Returns the CPU time of the live processes. */
  public double getCpuSeconds() {
    return processes.values().stream().mapToDouble(NodeProcess::getCpuSeconds).sum();
  }

  public JobManagerLog readLog() {
    try {
      return new JobManagerLog(
          Files.readAllLines(directory.resolve("jobmanager.log"), StandardCharsets.ISO_8859_1));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void waitUntil(String subject, BooleanSupplier condition) {
    CommandException.check(
        Waiting.waitUntil(
            TIMEOUT,
            Duration.ofMillis(250),
            () -> {
              CommandException.check(
                  taskManagers.stream().allMatch(Process::isAlive),
                  "a TaskManager exited; run with --keep-logs and see its log");
              return condition.getAsBoolean();
            }),
        "waited "
            + TIMEOUT.toSeconds()
            + " s for "
            + subject
            + "; run with --keep-logs and see jobmanager.log");
  }

  private Process startProcess(String name, Class<?> mainClass, List<String> options)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseParallelGC",
                "-XX:+UseTransparentHugePages",
                "-XX:+UseCompactObjectHeaders",
                "-XX:ReservedCodeCacheSize=1g",
                "-XX:-UsePerfData",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.net.preferIPv4Stack=true",
                "-Djava.io.tmpdir=" + directory,
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.showThreadName=false",
                "-Dorg.slf4j.simpleLogger.showShortLogName=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX"));
    OPENED_PACKAGES.forEach(
        packageName -> command.add("--add-opens=java.base/" + packageName + "=ALL-UNNAMED"));
    command.addAll(options);
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName(),
            "--configDir",
            directory.toString()));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile())
            .start();
    processes.put(process, NodeProcess.identify(process.pid()));
    return process;
  }

  private void killProcesses() {
    processes.keySet().forEach(Process::destroyForcibly);
    processes.keySet().forEach(process -> process.onExit().join());
  }

  @Override
  public void close() {
    killProcesses();
    client.close();
  }
}
