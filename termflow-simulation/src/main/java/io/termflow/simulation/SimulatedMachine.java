package io.termflow.simulation;

import io.termflow.core.Checks;
import io.termflow.protocol.runtime.NodeConfig;
import org.jspecify.annotations.Nullable;

/** A machine with a disk and a clock, which runs one node process at a time. */
public final class SimulatedMachine {
  private final SimulatedCluster cluster;
  private NodeConfig config;
  private SimulatedDisk disk = new SimulatedDisk();
  private @Nullable SimulatedProcess process;
  private long clockOffsetMicros;
  private long memoryBytes = 1 << 30;
  private long maxDiskDelayMicros = 2000;
  private long yieldMicros = 50;
  private boolean isHaltExpected;
  private @Nullable Throwable haltCause;

  SimulatedMachine(SimulatedCluster cluster, NodeConfig config) {
    this.cluster = cluster;
    this.config = config;
  }

  public NodeConfig getConfig() {
    return config;
  }

  /** Applies to later processes. */
  public void setConfig(NodeConfig newConfig) {
    config = newConfig;
  }

  public String getName() {
    return config.nodeId();
  }

  /** Returns the environment of a new process, on which the caller starts a node. */
  public SimulatedProcess startProcess() {
    Checks.checkState(process == null, getName() + " is running");
    haltCause = null;
    process = new SimulatedProcess(cluster, this);
    return process;
  }

  public @Nullable SimulatedProcess getProcess() {
    return process;
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Like SIGKILL: peers see their connections close, and unsynced writes survive. */
  public void killProcess() {
    stopProcess(true);
  }

  /** Peers notice nothing until they send, and a random part of the unsynced writes is lost. */
  public void losePower() {
    stopProcess(false);
    disk.dropUnsyncedWrites(cluster.getRandom());
  }

  /** Like SIGSTOP and SIGCONT. */
  public void setPaused(boolean isPaused) {
    if (process != null) {
      process.setPaused(isPaused);
    }
  }

  /** From now on, runs the process for only {@code runMillis} of every {@code periodMillis}. */
  public void throttleProcessor(long runMillis, long periodMillis) {
    setPaused(true);
    cluster.scheduleMicros((periodMillis - runMillis) * 1000, () -> setPaused(false));
    cluster.scheduleMicros(periodMillis * 1000, () -> throttleProcessor(runMillis, periodMillis));
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Installs an empty disk, or an earlier {@link SimulatedDisk#copyDisk}, in a stopped machine. */
  public void replaceDisk(SimulatedDisk newDisk) {
    Checks.checkState(process == null, getName() + " is running");
    disk = newDisk;
  }

  /** Sets the memory of later processes. One whose consumers hold more than that halts. */
  public void setMemoryBytes(long byteCount) {
    memoryBytes = byteCount;
  }

  long getMemoryBytes() {
    return memoryBytes;
  }

  /** Sets the duration of a zero delay, with which a worker ends each full slice of work. */
  public void setYieldMicros(long durationMicros) {
    yieldMicros = durationMicros;
  }

  long getYieldMicros() {
    return yieldMicros;
  }

  public void setClockOffsetMicros(long offsetMicros) {
    clockOffsetMicros = offsetMicros;
  }

  public void setMaxDiskDelayMicros(long delayMicros) {
    maxDiskDelayMicros = delayMicros;
  }

  /** Makes a halt stop only this process instead of failing the run. */
  public void expectHalt() {
    isHaltExpected = true;
  }

  public @Nullable Throwable getHaltCause() {
    return haltCause;
  }

  long getWallMicros() {
    return cluster.getWallMicros() + clockOffsetMicros;
  }

  long drawDiskDelayMicros() {
    return cluster.getRandom().nextLong(maxDiskDelayMicros + 1);
  }

  void handleHalt(Throwable cause) {
    if (!isHaltExpected) {
      throw new AssertionError(
          "node " + getName() + " halted at " + cluster.getTimeMicros() + " us", cause);
    }
    killProcess();
    haltCause = cause;
  }

  private void stopProcess(boolean closesConnections) {
    if (process != null) {
      process.stop(closesConnections);
      process = null;
    }
  }
}
