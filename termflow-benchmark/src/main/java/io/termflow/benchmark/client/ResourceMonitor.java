package io.termflow.benchmark.client;

import io.termflow.benchmark.client.SystemTables.NodeUsage;
import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess;
import io.termflow.protocol.model.Address;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates the CPU time and peak memory of each role, and of this process: from /proc, or for
 * other machines from {@code termflow.node_usage}, which also has network traffic. Thread-safe.
 */
public final class ResourceMonitor implements AutoCloseable {
  public static final String LOAD_GENERATOR = "load_generator";

  /**
   * The average number of busy cores, and the highest sum of resident memory, of one role.
   *
   * @param sentBytesPerSecond to other nodes, without Raft traffic; 0 for a local cluster
   * @param diskWriteBytesPerSecond 0 for the nodes of other machines
   */
  public record Usage(
      double cores,
      long peakMemoryMib,
      double sentBytesPerSecond,
      double diskWriteBytesPerSecond) {}

  private final @Nullable LocalCluster cluster;
  private final @Nullable SystemTables remoteTables;
  private final Map<List<Object>, NodeUsage> lastUsage = new HashMap<>();
  private final Map<String, Long> lastInterfaceBytes = new HashMap<>();
  private final Map<String, Long> sentBytes = new HashMap<>();
  private long networkBytes;
  private final NodeProcess ownProcess = NodeProcess.identify(ProcessHandle.current().pid());
  private final Map<NodeProcess, Double> lastCpuSeconds = new HashMap<>();
  private final Map<NodeProcess, Long> lastDiskBytes = new HashMap<>();
  private final Map<String, Long> diskBytes = new HashMap<>();
  private final Map<String, Double> recentCores = new HashMap<>();
  private final Map<String, Double> cpuSeconds = new TreeMap<>();
  private final Map<String, Long> peakMemoryBytes = new HashMap<>();
  private Map<String, Long> memoryBytes = Map.of();
  private long startNanos = System.nanoTime();
  private long sampleNanos = startNanos;

  /** Measures only this process. */
  public ResourceMonitor() {
    cluster = null;
    remoteTables = null;
  }

  public ResourceMonitor(LocalCluster cluster) {
    this.cluster = cluster;
    remoteTables = null;
  }

  public ResourceMonitor(List<Address> frontends) {
    cluster = null;
    remoteTables = new SystemTables(frontends);
  }

  /** A remote sample wakes every node, so it is taken less often. */
  public Duration getSampleInterval() {
    return Duration.ofSeconds(remoteTables == null ? 2 : 10);
  }

  /** Discards what was accumulated so far. */
  public synchronized void startMeasurement() {
    takeSample();
    cpuSeconds.clear();
    sentBytes.clear();
    diskBytes.clear();
    networkBytes = 0;
    peakMemoryBytes.clear();
    startNanos = sampleNanos;
  }

  public synchronized void takeSample() {
    long nowNanos = System.nanoTime();
    double intervalSeconds = (nowNanos - sampleNanos) / 1e9;
    sampleNanos = nowNanos;
    memoryBytes = new HashMap<>();
    addProcess(LOAD_GENERATOR, ownProcess);
    if (cluster != null) {
      for (ClusterLayout.Node node : cluster.getLayout().nodes()) {
        cluster
            .findProcess(node.id())
            .ifPresent(
                process ->
                    recentCores.put(
                        node.id(),
                        addProcess(node.role().name().toLowerCase(Locale.ROOT), process)
                            / intervalSeconds));
      }
    }
    if (remoteTables != null) {
      addRemoteNodes(remoteTables.getNodeUsage());
    }
    memoryBytes.forEach((role, bytes) -> peakMemoryBytes.merge(role, bytes, Math::max));
  }

  /** Returns the node's load between the last two samples. */
  public synchronized double getRecentCores(String nodeId) {
    return recentCores.getOrDefault(nodeId, 0.0);
  }

  /** Returns the memory of all nodes at the last sample. */
  public synchronized long getEngineMemoryBytes() {
    return memoryBytes.values().stream().mapToLong(Long::longValue).sum()
        - memoryBytes.getOrDefault(LOAD_GENERATOR, 0L);
  }

  /** Returns the usage by role, from the start of the measurement to the last sample. */
  public synchronized Map<String, Usage> getUsage() {
    Map<String, Usage> usage = new TreeMap<>();
    cpuSeconds.forEach(
        (role, seconds) ->
            usage.put(
                role,
                new Usage(
                    seconds * 1e9 / (sampleNanos - startNanos),
                    peakMemoryBytes.getOrDefault(role, 0L) >> 20,
                    sentBytes.getOrDefault(role, 0L) * 1e9 / (sampleNanos - startNanos),
                    diskBytes.getOrDefault(role, 0L) * 1e9 / (sampleNanos - startNanos))));
    return usage;
  }

  /** Returns what the network interfaces of all hosts sent; 0 for a local cluster. */
  public synchronized double getNetworkBytesPerSecond() {
    return networkBytes * 1e9 / (sampleNanos - startNanos);
  }

  /** Adds the average load of the other load machines, after the last sample. */
  public synchronized void addLoadGeneratorCores(double cores) {
    cpuSeconds.merge(LOAD_GENERATOR, cores * (sampleNanos - startNanos) / 1e9, Double::sum);
  }

  @Override
  public void close() {
    if (remoteTables != null) {
      remoteTables.close();
    }
  }

  /** A process counts from the first sample that it answers. */
  private void addRemoteNodes(List<NodeUsage> nodes) {
    Map<String, Long> interfaceBytes = new HashMap<>();
    for (NodeUsage node : nodes) {
      NodeUsage last =
          Objects.requireNonNullElse(lastUsage.put(List.of(node.nodeId(), node.pid()), node), node);
      cpuSeconds.merge(node.role(), (node.cpuMillis() - last.cpuMillis()) / 1e3, Double::sum);
      sentBytes.merge(node.role(), node.sentBytes() - last.sentBytes(), Long::sum);
      memoryBytes.merge(node.role(), node.memoryBytes(), Long::sum);
      interfaceBytes.merge(node.hostId(), node.interfaceSentBytes(), Math::max);
    }
    interfaceBytes.forEach(
        (host, bytes) ->
            networkBytes +=
                Math.max(
                    0,
                    bytes
                        - Objects.requireNonNullElse(lastInterfaceBytes.put(host, bytes), bytes)));
  }

  private double addProcess(String role, NodeProcess process) {
    double addedSeconds =
        Math.max(0, process.getCpuSeconds() - lastCpuSeconds.getOrDefault(process, 0.0));
    lastCpuSeconds.merge(process, addedSeconds, Double::sum);
    cpuSeconds.merge(role, addedSeconds, Double::sum);
    long addedBytes =
        Math.max(0, process.getDiskWriteBytes() - lastDiskBytes.getOrDefault(process, 0L));
    lastDiskBytes.merge(process, addedBytes, Long::sum);
    diskBytes.merge(role, addedBytes, Long::sum);
    memoryBytes.merge(role, process.getMemoryBytes(), Long::sum);
    return addedSeconds;
  }
}
