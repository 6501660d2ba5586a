package io.termflow.simulation;

import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ProcessState;
import io.termflow.protocol.runtime.ClusterIdentity;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.CoordinatorList;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.NodeEnvironment;
import io.termflow.protocol.runtime.SchedulingSettings;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One life of a node. All of its event loops share the cluster's thread and queue. */
public final class SimulatedProcess implements NodeEnvironment, EventLoop {
  /** Messages have their real sizes, so a smaller heap would not hold a few of them. */
  private static final long MIN_HEAP_BYTES = 64 << 20;

  private final CoordinatorList coordinators;
  private final ClusterIdentity clusterIdentity;
  private final SimulatedCluster cluster;
  private final SimulatedMachine machine;
  private final Budget memoryBudget;
  private final Queue<Runnable> pausedActions = new ArrayDeque<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private List<Acceptor> acceptors = List.of();
  private int acceptedCount;
  private boolean isAlive = true;
  private boolean isPaused;
  private ProcessState pausedState = ProcessState.STOPPED;

  SimulatedProcess(SimulatedCluster cluster, SimulatedMachine machine) {
    this.cluster = cluster;
    this.machine = machine;
    coordinators = new CoordinatorList(machine.getConfig().coordinators());
    clusterIdentity = ClusterIdentity.load(machine.getConfig(), machine.getDisk());
    memoryBudget =
        NodeEnvironment.createMemoryBudget(machine.getConfig(), machine.getMemoryBytes());
  }

  @Override
  public ClusterIdentity getClusterIdentity() {
    return clusterIdentity;
  }

  @Override
  public CoordinatorList getCoordinators() {
    return coordinators;
  }

  @Override
  public NodeConfig getConfig() {
    return machine.getConfig();
  }

  @Override
  public Disk getDisk() {
    return machine.getDisk();
  }

  @Override
  public long getProcessId() {
    return 1;
  }

  @Override
  public int getProcessorCount() {
    return 2;
  }

  /** The machines of one failure domain see each other's processes. */
  @Override
  public ProcessState inspectProcess(String nodeId, long pid) {
    SimulatedProcess other = cluster.findProcess(nodeId);
    if (other == null || !other.getConfig().hostId().equals(getConfig().hostId())) {
      return ProcessState.UNKNOWN;
    }
    return other.isPaused ? other.pausedState : ProcessState.IDLE;
  }

  /**
   * Makes pauses of this process look like {@code state} to others; a collection is {@code BUSY}.
   */
  public void setPausedState(ProcessState state) {
    pausedState = state;
  }

  @Override
  public SchedulingSettings getSchedulingSettings() {
    return cluster.getSchedulingSettings();
  }

  @Override
  public long getHeapBytes() {
    return 0;
  }

  @Override
  public Budget getMemoryBudget() {
    return memoryBudget;
  }

  @Override
  public long getMemoryBytes() {
    return machine.getMemoryBytes();
  }

  @Override
  public long getBufferPoolBytes() {
    return Math.min(cluster.getMaxBufferPoolBytes(), NodeEnvironment.super.getBufferPoolBytes());
  }

  @Override
  public long getStandbyThresholdBytes() {
    return cluster.getStandbyThresholdBytes();
  }

  @Override
  public RandomGenerator getSeedSource() {
    return getRandom();
  }

  @Override
  public EventLoop createEventLoop(String name) {
    return this;
  }

  @Override
  public Address listen(List<Acceptor> newAcceptors) {
    acceptors = newAcceptors;
    return getConfig().listenAddress();
  }

  @Override
  public void halt(Throwable cause) {
    if (isAlive) {
      machine.handleHalt(cause);
    }
  }

  @Override
  public long getMonotonicMillis() {
    return cluster.getTimeMicros() / 1000 + 1_000_000;
  }

  @Override
  public long getWallMicros() {
    return machine.getWallMicros();
  }

  @Override
  public RandomGenerator getRandom() {
    return cluster.getRandom();
  }

  @Override
  public void execute(Runnable action) {
    cluster.scheduleMicros(0, () -> runAction(action));
  }

  /** A zero delay still takes some time, so a loop that yields cannot stop the clock. */
  @Override
  public Timer schedule(long delayMillis, Runnable action) {
    boolean[] isCancelled = {false};
    Timer event =
        cluster.scheduleMicros(
            delayMillis > 0 ? delayMillis * 1000 + 50 : machine.getYieldMicros(),
            () ->
                runAction(
                    () -> {
                      if (!isCancelled[0]) {
                        action.run();
                      }
                    }));
    return () -> {
      isCancelled[0] = true;
      event.cancel();
    };
  }

  @Override
  public <T> CompletableFuture<T> runBlocking(Callable<T> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    cluster.scheduleMicros(
        machine.drawDiskDelayMicros(),
        () ->
            runAction(
                () -> {
                  Runnable completion;
                  try {
                    T result = operation.call();
                    completion = () -> future.complete(result);
                  } catch (Exception failure) {
                    completion =
                        () -> future.completeExceptionally(TermflowException.from(failure));
                  }
                  Runnable action = completion;
                  cluster.scheduleMicros(getRandom().nextLong(100), () -> runAction(action));
                }));
    return future;
  }

  @Override
  public Connection connect(Address address, Connection.Handler handler) {
    return SimulatedConnection.connect(cluster, this, address.host(), handler);
  }

  /** Resets every connection of this process, at both ends. */
  public void breakConnections() {
    List.copyOf(connections).forEach(SimulatedConnection::reset);
  }

  /** Returns the open connections, oldest first. */
  public List<SimulatedConnection> getConnections() {
    return List.copyOf(connections);
  }

  /** Returns whether the process is neither stopped nor paused. */
  public boolean isActive() {
    return isAlive && !isPaused;
  }

  boolean isAlive() {
    return isAlive;
  }

  String getName() {
    return machine.getName();
  }

  /** Returns null if the process does not listen. */
  Connection.@Nullable Handler getNextHandler() {
    return acceptors.isEmpty() ? null : acceptors.get(acceptedCount++ % acceptors.size()).handler();
  }

  void addConnection(SimulatedConnection connection) {
    connections.add(connection);
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }

  /** Runs {@code action} now, after the pause, or never if the process has stopped. */
  void runAction(Runnable action) {
    if (isPaused || !pausedActions.isEmpty()) {
      pausedActions.add(action);
    } else {
      runUnlessStopped(action);
    }
  }

  void setPaused(boolean newIsPaused) {
    isPaused = newIsPaused;
    cluster.scheduleMicros(
        0,
        () -> {
          while (!isPaused && !pausedActions.isEmpty()) {
            runUnlessStopped(pausedActions.remove());
          }
        });
  }

  void stop(boolean closesConnections) {
    isAlive = false;
    pausedActions.clear();
    isPaused = false;
    if (closesConnections) {
      List.copyOf(connections).forEach(SimulatedConnection::close);
    }
  }

  private void runUnlessStopped(Runnable action) {
    try {
      if (isAlive) {
        action.run();
        if (memoryBudget.getUsedBytes() > Math.max(MIN_HEAP_BYTES, getMemoryBytes())) {
          halt(new OutOfMemoryError("consumers hold " + memoryBudget.getUsedBytesByConsumer()));
        }
      }
    } catch (RuntimeException unexpected) {
      halt(unexpected);
    }
  }
}
