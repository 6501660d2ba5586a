package io.termflow.simulation;

import java.util.HashSet;
import java.util.Set;

/** Delays and partitions between machines. As with TCP, a partition delays data until it heals. */
public final class SimulatedNetwork {
  private record Link(String source, String target) {}

  private final SimulatedCluster cluster;
  private final Set<Link> blockedLinks = new HashSet<>();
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

  long getTransferMicros(int byteCount) {
    return byteCount / bytesPerMicrosecond;
  }

  /** Blocks one direction only. */
  public void blockLink(String source, String target) {
    blockedLinks.add(new Link(source, target));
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
  }

  public boolean isBlocked(String source, String target) {
    return !blockedLinks.isEmpty() && blockedLinks.contains(new Link(source, target));
  }

  long drawDelayMicros() {
    return 20 + cluster.getRandom().nextLong(maxDelayMicros + 1);
  }
}
