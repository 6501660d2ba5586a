package io.termflow.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Delays and partitions between machines. As with TCP, a partition delays data until it heals. */
public final class SimulatedNetwork {
  private record Link(String source, String target) {}

  private final SimulatedCluster cluster;
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Set<Link> firewallRules = new HashSet<>();
  private final Map<String, Double> lossProbabilities = new HashMap<>();
  private final Map<String, Long> linkBytesPerSecond = new HashMap<>();
  private final Map<String, Long> linkIdleMicros = new HashMap<>();
  private long maxDelayMicros = 1000;
  private long bytesPerMicrosecond = Long.MAX_VALUE;

  SimulatedNetwork(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  public void setMaxDelayMicros(long delayMicros) {
    maxDelayMicros = delayMicros;
  }

  /** Limits the bandwidth of each connection. */
  public void setBytesPerMicrosecond(long byteCount) {
    bytesPerMicrosecond = byteCount;
  }

  /** Loses that share of the machine's transmissions, in both directions. */
  public void setLossProbability(String name, double probability) {
    lossProbabilities.put(name, probability);
  }

  boolean drawLoss(String source, String target) {
    double probability =
        Math.max(
            lossProbabilities.getOrDefault(source, 0.0),
            lossProbabilities.getOrDefault(target, 0.0));
    return probability > 0 && cluster.getRandom().nextDouble() < probability;
  }

  /** Makes all frames from and to the machine share one queue; 0 removes the limit. */
  public void setLinkBytesPerSecond(String name, long byteCount) {
    linkBytesPerSecond.put(name, byteCount);
  }

  /** Returns when a frame has passed the machine's link, or 0 if that has no limit. */
  long reserveLink(String name, int byteCount) {
    long bytesPerSecond = linkBytesPerSecond.getOrDefault(name, 0L);
    if (bytesPerSecond == 0) {
      return 0;
    }
    long endMicros =
        Math.max(cluster.getTimeMicros(), linkIdleMicros.getOrDefault(name, 0L))
            + byteCount * 1_000_000L / bytesPerSecond;
    linkIdleMicros.put(name, endMicros);
    return endMicros;
  }

  long getTransferMicros(int byteCount) {
    return byteCount / bytesPerMicrosecond;
  }

  /** Blocks one direction only. */
  public void blockLink(String source, String target) {
    blockedLinks.add(new Link(source, target));
  }

  /**
   * Blocks the connections that {@code initiator} opens to {@code listener}, also existing ones.
   */
  public void blockConnections(String initiator, String listener) {
    firewallRules.add(new Link(initiator, listener));
  }

  boolean areConnectionsBlocked(String initiator, String listener) {
    return !firewallRules.isEmpty() && firewallRules.contains(new Link(initiator, listener));
  }

  /** Blocks both directions between {@code name} and every other machine. */
  public void isolateMachine(String name) {
    for (SimulatedMachine other : cluster.getMachines()) {
      if (!other.getName().equals(name)) {
        blockLink(name, other.getName());
        blockLink(other.getName(), name);
      }
    }
  }

  public void healPartitions() {
    blockedLinks.clear();
    firewallRules.clear();
  }

  public boolean isBlocked(String source, String target) {
    return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(source, target));
  }

  long drawDelayMicros() {
    return 20 + cluster.getRandom().nextLong(maxDelayMicros + 1);
  }
}
