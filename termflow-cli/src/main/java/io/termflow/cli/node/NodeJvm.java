package io.termflow.cli.node;

import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.ProcessInspector;
import io.termflow.transport.SystemEnvironment;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the command line of a node's JVM: its class path, heap, collector and the user's options.
 */
public final class NodeJvm {
  /**
   * A system property that keeps the nodes from using the optimizing compiler. It saves CPU time in
   * a run of under a minute, such as the demo or a test, and lowers peak speed, so it is off by
   * default. See journal/local-cluster-launcher.md.
   */
  public static final String SHORT_RUN_PROPERTY = "termflow.short.run";

  private static final Pattern TOOL_LIBRARIES =
      Pattern.compile(
          "(duckdb|bcpkix|bcprov|bcutil|picocli|checker-qual|HdrHistogram|google-java-format|junit|termflow-benchmark).*");

  /** The AWS SDK, which only the backup and restore commands use. */
  private static final Pattern S3_LIBRARIES =
      Pattern.compile(
          "((annotations|arns|auth|aws-.*|checksums|crt-core|eventstream|http-auth.*|json-utils|profiles|protocol-core|regions|retries|s3|sdk-core|.*-spi|third-party-jackson-core|url-connection-client|utils|utils-lite)-2|reactive-streams-1)\\..*");

  private static final Pattern LIBRARIES_OF_OTHER_ROLES =
      Pattern.compile(
          "(ratis|scram|saslprep|stringprep|antlr|calcite|gson|jackson-(annotations|databind)|prometheus|pcollections|postgresql|protobuf|kafka|lz4|snappy|termflow-(sql|frontend|connector|formats|coordinator|consensus|log-\\d)).*");
  private static final Pattern COLLECTOR_OPTION = Pattern.compile("-XX:\\+Use\\w+GC");

  private static final int MAX_OPTIMIZED_WORKERS_PER_CORE = 2;

  /**
   * Collections of such a young generation are further apart than epochs, so what survives two is
   * state. By default each would copy it again, up to 15 times.
   */
  private static final int MIN_EARLY_TENURING_YOUNG_MIB = 256;

  /** Less inlining saves a third of the compile time, and no speed in batch loops. */
  private static final List<String> REDUCED_INLINING_OPTIONS =
      List.of("-XX:MaxInlineLevel=4", "-XX:FreqInlineSize=60", "-XX:InlineSmallCode=600");

  /**
   * By default, code that runs once per epoch stays in the slow profiling tier for minutes. Batch
   * loops return soon, so compiling them again while they run is wasted. See
   * journal/worker-jit-and-wake-ups.md.
   */
  private static final List<String> EARLY_COMPILATION_OPTIONS =
      List.of(
          "-XX:Tier0InvokeNotifyFreqLog=5",
          "-XX:Tier3InvocationThreshold=60",
          "-XX:Tier3MinInvocationThreshold=20",
          "-XX:Tier3BackEdgeThreshold=5000",
          "-XX:Tier3InvokeNotifyFreqLog=7",
          "-XX:Tier3BackedgeNotifyFreqLog=11",
          "-XX:Tier4InvocationThreshold=300",
          "-XX:Tier4MinInvocationThreshold=50",
          "-XX:Tier4CompileThreshold=3000",
          "-XX:Tier4BackEdgeThreshold=400000");

  private NodeJvm() {}

  /** Returns the entries of this JVM's class path that some node may need. */
  public static List<Path> getOwnClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath())
        .filter(entry -> !isMatch(TOOL_LIBRARIES, entry) && !isMatch(S3_LIBRARIES, entry))
        .toList();
  }

  /**
   * Returns the command for a node on a machine that runs {@code workerCount} workers.
   *
   * @param workerCache the output of {@link #buildTrainingCommand}, if there is one
   */
  public static List<String> buildCommand(
      NodeConfig config,
      NodeResources resources,
      List<Path> classPath,
      int workerCount,
      @Nullable Path workerCache) {
    // Relocating the cache to a random address would give every worker a private copy of it.
    List<String> cacheOptions =
        workerCache == null || config.role() != Role.WORKER
            ? List.of()
            : List.of(
                "-XX:AOTCache=" + workerCache,
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:ArchiveRelocationMode=0");
    return buildCommand(config, resources, classPath, workerCount, cacheOptions, NodeMain.class);
  }

  /** Returns the command that writes the workers' ahead-of-time cache to {@code workerCache}. */
  public static List<String> buildTrainingCommand(
      NodeConfig config, List<Path> classPath, int workerCount, Path workerCache) {
    return buildCommand(
        config,
        NodeResources.DEFAULT.withDefaultMemory(
            Role.WORKER, role -> role == Role.WORKER ? workerCount : 1),
        classPath,
        workerCount,
        List.of("-XX:AOTCacheOutput=" + workerCache),
        WorkerTraining.class);
  }

  private static List<String> buildCommand(
      NodeConfig config,
      NodeResources resources,
      List<Path> classPath,
      int workerCount,
      List<String> cacheOptions,
      Class<?> mainClass) {
    Role role = config.role();
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                ProcessInspector.NODE_OPTION + config.nodeId(),
                "-XX:+UseCompactObjectHeaders",
                "-XX:-UsePerfData",
                // Twice the stack on which a frontend plans, so that any thread can traverse a
                // plan.
                "-Xss16m",
                // A worker fails the task that exhausts its heap despite the reservations, and a
                // frontend the statement. Both halt on errors elsewhere.
                "-XX:"
                    + (role == Role.WORKER || role == Role.FRONTEND ? "-" : "+")
                    + "ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd HH:mm:ss.SSS",
                "-Dorg.slf4j.simpleLogger.showShortLogName=true",
                // Kafka's own messages can quote secrets; the readers log their failures without
                // them.
                "-Dorg.slf4j.simpleLogger.log.org.apache.kafka=off",
                "-Dorg.slf4j.simpleLogger.log.org.apache.ratis=warn"));
    // Netty's buffers otherwise go through variable handles, which are slow until fully compiled.
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.add("-Dio.netty.leakDetection.level=disabled");
    if (System.getProperty("os.name").equals("Linux")) {
      command.add("-XX:+UseTransparentHugePages");
    }
    command.addAll(getResourceOptions(role, resources.memoryBytes() >> 20, workerCount));
    if (resources.diskBytes() > 0) {
      command.add("-D" + SystemEnvironment.DISK_BYTES_PROPERTY + "=" + resources.diskBytes());
    }
    List<String> userOptions =
        Stream.of("TERMFLOW_JAVA_OPTIONS", "TERMFLOW_" + role + "_JAVA_OPTIONS")
            .flatMap(name -> Arrays.stream(System.getenv().getOrDefault(name, "").split("\\s+")))
            .filter(option -> !option.isEmpty())
            .map(option -> option.replace("{node}", config.nodeId()))
            .toList();
    if (userOptions.stream().anyMatch(COLLECTOR_OPTION.asMatchPredicate())) {
      command.removeIf(COLLECTOR_OPTION.asMatchPredicate());
    } else if (role == Role.WORKER) {
      command.add("-D" + HeapGrowthLimiter.ENABLED_PROPERTY + "=true");
    }
    if (userOptions.stream().anyMatch(option -> option.startsWith("-Xmx"))) {
      command.removeIf(option -> option.matches("-Xms.*|-Xmn.*|-XX:SoftMaxHeapSize.*"));
    }
    if (Boolean.getBoolean(SHORT_RUN_PROPERTY)) {
      command.add("-XX:TieredStopAtLevel=1");
    }
    command.addAll(cacheOptions);
    command.addAll(userOptions);
    command.add("-cp");
    command.add(
        classPath.stream()
            .filter(entry -> role != Role.WORKER || !isMatch(LIBRARIES_OF_OTHER_ROLES, entry))
            .map(Path::toString)
            .collect(Collectors.joining(File.pathSeparator)));
    command.add(mainClass.getName());
    command.addAll(NodeArguments.format(config));
    return command;
  }

  private static List<String> getResourceOptions(Role role, long maximumMib, int workerCount) {
    long memoryMib = NodeResources.getMachineMemoryBytes() >> 20;
    int processorCount = Runtime.getRuntime().availableProcessors();
    List<String> options = new ArrayList<>();
    long youngMib;
    if (role == Role.WORKER) {
      // The young generations of all workers take at most an eighth of memory.
      youngMib =
          Math.clamp(
              memoryMib / 8 / workerCount,
              16,
              isOversubscribed(workerCount, processorCount) ? 64 : 384);
      options.addAll(
          List.of(
              "-XX:+UseSerialGC",
              // Without -Xmn, this makes the old generation larger than the memory budget.
              "-XX:NewRatio=7",
              "-XX:MarkSweepDeadRatio=0",
              // Promotion expands the heap when needed; expanding it in a full collection only
              // lengthens that pause.
              "-XX:MinHeapFreeRatio=0",
              "-XX:CICompilerCount=2",
              "-XX:+UnlockDiagnosticVMOptions",
              // By default a thread of every JVM wakes four times a second to look for idle
              // monitors.
              "-XX:AsyncDeflationInterval=10000",
              "-XX:ActiveProcessorCount=" + Math.ceilDiv(processorCount, workerCount)));
      options.addAll(getWorkerDensityOptions(workerCount, processorCount));
      if (!isOversubscribed(workerCount, processorCount)) {
        // Large survivor spaces keep the buffers of an epoch out of the old generation.
        options.addAll(
            List.of(
                "-XX:SurvivorRatio=2",
                "-XX:TargetSurvivorRatio=90",
                "-XX:TrimNativeHeapInterval=20000"));
      }
    } else if (role == Role.LOG) {
      // Every cached block outlives a young collection, and copying them stopped all views for 200
      // ms.
      return List.of(
          "-XX:+UseZGC",
          "-XX:ConcGCThreads=2",
          "-XX:CICompilerCount=3",
          "-XX:SoftMaxHeapSize=" + Math.min(3072, maximumMib) + "m",
          "-Xmx" + maximumMib + "m");
    } else {
      youngMib = Math.clamp(memoryMib / (role == Role.COORDINATOR ? 512 : 128), 32, 1024);
      options.addAll(
          List.of(
              "-XX:+UseParallelGC",
              "-XX:ParallelGCThreads=" + Math.min(processorCount, 4),
              "-XX:CICompilerCount=3"));
      if (role == Role.COORDINATOR) {
        options.addAll(REDUCED_INLINING_OPTIONS);
      } else {
        // A few statements that compute without a cancellation point must not hold all carrier
        // threads.
        options.add("-Djdk.virtualThreadScheduler.parallelism=" + Math.max(processorCount, 16));
      }
    }
    youngMib = Math.min(youngMib, maximumMib / (role == Role.WORKER ? 8 : 5));
    if (role == Role.WORKER && youngMib >= MIN_EARLY_TENURING_YOUNG_MIB) {
      options.add("-XX:MaxTenuringThreshold=1");
    }
    options.addAll(
        List.of(
            "-Xmn" + youngMib + "m",
            "-Xms" + Math.min(youngMib * (role == Role.WORKER ? 2 : 3), maximumMib) + "m",
            "-Xmx" + maximumMib + "m"));
    return options;
  }

  /** The measurements are in journal/worker-jit-and-wake-ups.md. */
  private static List<String> getWorkerDensityOptions(int workerCount, int processorCount) {
    // The optimizing compiler makes operators 1.6 times faster, but takes each JVM over 10 s of CPU
    // time. With many workers per core, that starves the views for many minutes.
    return isOversubscribed(workerCount, processorCount)
        // Touching the heaps at the start keeps hundreds of JVMs from faulting them in under the
        // first load.
        ? List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:C1InlineStackLimit=20",
            "-XX:ReservedCodeCacheSize=64m",
            "-XX:+AlwaysPreTouch")
        : Stream.concat(REDUCED_INLINING_OPTIONS.stream(), EARLY_COMPILATION_OPTIONS.stream())
            .toList();
  }

  private static boolean isOversubscribed(int workerCount, int processorCount) {
    return workerCount > MAX_OPTIMIZED_WORKERS_PER_CORE * processorCount;
  }

  private static boolean isMatch(Pattern pattern, Path entry) {
    return pattern.matcher(String.valueOf(entry.getFileName())).matches();
  }
}
