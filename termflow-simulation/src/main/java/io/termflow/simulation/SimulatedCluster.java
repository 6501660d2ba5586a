package io.termflow.simulation;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.protocol.runtime.PendingGroup;
import io.termflow.protocol.runtime.SchedulingSettings;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic world for production node classes: one thread, virtual time, and all randomness
 * from one seed. An exception that escapes a node's callback, or a halt, fails the run.
 *
 * <pre>{@code
 * SimulatedCluster cluster = new SimulatedCluster(seed, 3, 1);
 * SimulatedMachine machine = cluster.addMachine("worker-0", Role.WORKER, "host-0");
 * WorkerNode.start(machine.startProcess());
 * cluster.runUntil(() -> isDone, 10_000);
 * machine.losePower();
 * }</pre>
 *
 * A machine's name is its node id and host name. Coordinators must be named {@code coordinator-N},
 * and log servers {@code log-N}, from 0.
 */
public final class SimulatedCluster {
  public static final int PORT = 7000;

  private static final long START_WALL_MICROS = 1_800_000_000_000_000L;

  /** A scheduled action. */
  static final class Event implements Comparable<Event>, EventLoop.Timer {
    private final long timeMicros;
    private final long sequence;
    private @Nullable Runnable action;

    private Event(long timeMicros, long sequence, Runnable action) {
      this.timeMicros = timeMicros;
      this.sequence = sequence;
      this.action = action;
    }

    @Override
    public void cancel() {
      action = null;
    }

    @Override
    public int compareTo(Event other) {
      return timeMicros != other.timeMicros
          ? Long.compare(timeMicros, other.timeMicros)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final RandomGenerator random;
  private final List<Address> coordinators;
  private final List<Address> logServers;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, SimulatedMachine> machines = new LinkedHashMap<>();
  private final Map<List<Address>, SimulatedConsensus> groups = new HashMap<>();
  private final SimulatedNetwork network;
  private long timeMicros;
  private long maxBufferPoolBytes = Long.MAX_VALUE;
  private long standbyThresholdBytes = 32 << 20;
  private long eventCount;
  private long entrySyncMicros;
  private SchedulingSettings schedulingSettings = SchedulingSettings.DEFAULT;

  public SimulatedCluster(long seed, int coordinatorCount, int logServerCount) {
    random = new SplittableRandom(seed);
    coordinators = createAddresses("coordinator-", coordinatorCount);
    logServers = createAddresses("log-", logServerCount);
    network = new SimulatedNetwork(this);
  }

  private static List<Address> createAddresses(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> new Address(prefix + index, PORT)).toList();
  }

  public SimulatedMachine addMachine(String name, Role role, String hostId) {
    NodeConfig config =
        new NodeConfig(
            "simulation",
            name,
            role,
            hostId,
            Path.of("/", name),
            new Address(name, PORT),
            name,
            null,
            coordinators,
            role == Role.LOG ? logServers : List.of(),
            true);
    SimulatedMachine machine = new SimulatedMachine(this, config);
    machines.put(name, machine);
    return machine;
  }

  public SimulatedMachine getMachine(String name) {
    return requireNonNull(machines.get(name), name);
  }

  @Nullable SimulatedProcess findProcess(String name) {
    SimulatedMachine machine = machines.get(name);
    return machine == null ? null : machine.getProcess();
  }

  public List<SimulatedMachine> getMachines() {
    return List.copyOf(machines.values());
  }

  public List<Address> getCoordinators() {
    return coordinators;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Makes workers that start later spill small states too. */
  public void setMaxBufferPoolBytes(long byteCount) {
    maxBufferPoolBytes = byteCount;
  }

  long getMaxBufferPoolBytes() {
    return maxBufferPoolBytes;
  }

  long getStandbyThresholdBytes() {
    return standbyThresholdBytes;
  }

  /** Applies to the nodes that start afterwards. */
  public void setStandbyThresholdBytes(long byteCount) {
    standbyThresholdBytes = byteCount;
  }

  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns a model of Raft, with elections, lagging followers, deposed leaders and snapshots. */
  public ConsensusGroup.Factory getConsensus() {
    return (environment, loop, members, stateMachine) -> {
      var process = (SimulatedProcess) environment;
      if (!members.isEmpty()) {
        return groups
            .computeIfAbsent(members, _ -> new SimulatedConsensus(this, members))
            .addMember(process, loop, stateMachine);
      }
      var pending = new PendingGroup();
      awaitGroup(process, group -> pending.setMember(group.addMember(process, loop, stateMachine)));
      return pending;
    };
  }

  private void awaitGroup(SimulatedProcess process, Consumer<SimulatedConsensus> onAdded) {
    groups.values().stream()
        .filter(group -> group.hasMember(process))
        .findFirst()
        .ifPresentOrElse(onAdded, () -> process.schedule(20, () -> awaitGroup(process, onAdded)));
  }

  /**
   * Returns an action that restores the coordinators' present log, which the model keeps off their
   * disks.
   */
  public Runnable copyCoordinatorLog() {
    return getCoordinatorGroup().copyLog();
  }

  /** Returns an action that restores the coordinators' present term. */
  public Runnable copyCoordinatorTerm() {
    return getCoordinatorGroup().copyTerm();
  }

  private SimulatedConsensus getCoordinatorGroup() {
    return groups.computeIfAbsent(
        getCoordinators(), members -> new SimulatedConsensus(this, members));
  }

  /** Makes every consensus group sync its entries one at a time, each for {@code syncMicros}. */
  public void setEntrySyncMicros(long syncMicros) {
    entrySyncMicros = syncMicros;
  }

  /** Applies to coordinators that become the leader later. */
  public void setSchedulingSettings(SchedulingSettings settings) {
    schedulingSettings = settings;
  }

  SchedulingSettings getSchedulingSettings() {
    return schedulingSettings;
  }

  long getEntrySyncMicros() {
    return entrySyncMicros;
  }

  public long getTimeMicros() {
    return timeMicros;
  }

  public long getWallMicros() {
    return START_WALL_MICROS + timeMicros;
  }

  /** Schedules an action that belongs to no node. */
  public EventLoop.Timer scheduleMicros(long delayMicros, Runnable action) {
    Event event = new Event(timeMicros + delayMicros, eventCount++, action);
    events.add(event);
    return event;
  }

  public void runFor(long durationMillis) {
    tryRunUntil(() -> false, durationMillis);
  }

  /** Runs until {@code condition} holds, and fails if that takes over {@code timeoutMillis}. */
  public void runUntil(BooleanSupplier condition, long timeoutMillis) {
    if (!tryRunUntil(condition, timeoutMillis)) {
      throw new AssertionError("condition does not hold after " + timeoutMillis + " simulated ms");
    }
  }

  /** Runs until {@code future} completes, and returns its result or throws its failure. */
  public <T> T await(CompletableFuture<T> future, long timeoutMillis) {
    runUntil(future::isDone, timeoutMillis);
    try {
      return future.join();
    } catch (CompletionException failure) {
      throw TermflowException.from(failure);
    }
  }

  public boolean tryRunUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMicros = timeMicros + timeoutMillis * 1000;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeMicros > deadlineMicros) {
        timeMicros = deadlineMicros;
        return false;
      }
      events.remove();
      timeMicros = event.timeMicros;
      if (event.action != null) {
        event.action.run();
      }
    }
    return true;
  }
}
