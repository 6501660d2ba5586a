package io.termflow.benchmark.report;

import io.termflow.cli.cluster.ClusterLayout;
import io.termflow.cli.cluster.LocalCluster;
import io.termflow.cli.cluster.NodeProcess;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates the CPU time and peak memory of each role, and of this process, from /proc.
 * Thread-safe.
 */
public final class ResourceMonitor {
  public static final String LOAD_GENERATOR = "load_generator";

  /** The average number of busy cores, and the highest sum of resident memory, of one role. */
  public record Usage(double cores, long peakMemoryMib) {}

  private final @Nullable LocalCluster cluster;
  private final NodeProcess ownProcess = NodeProcess.identify(ProcessHandle.current().pid());
  private final Map<NodeProcess, Double> lastCpuSeconds = new HashMap<>();
  private final Map<String, Double> recentCores = new HashMap<>();
  private final Map<String, Double> cpuSeconds = new TreeMap<>();
  private final Map<String, Long> peakMemoryBytes = new HashMap<>();
  private Map<String, Long> memoryBytes = Map.of();
  private long startNanos = System.nanoTime();
  private long sampleNanos = startNanos;

  /** Without a {@code cluster} on this machine, only the load generator is measured. */
  public ResourceMonitor(@Nullable LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Discards what was accumulated so far. */
  public synchronized void startMeasurement() {
    takeSample();
    cpuSeconds.clear();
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
                    peakMemoryBytes.getOrDefault(role, 0L) >> 20)));
    return usage;
  }

  private double addProcess(String role, NodeProcess process) {
    double addedSeconds =
        Math.max(0, process.getCpuSeconds() - lastCpuSeconds.getOrDefault(process, 0.0));
    lastCpuSeconds.merge(process, addedSeconds, Double::sum);
    cpuSeconds.merge(role, addedSeconds, Double::sum);
    memoryBytes.merge(role, process.getMemoryBytes(), Long::sum);
    return addedSeconds;
  }
}
