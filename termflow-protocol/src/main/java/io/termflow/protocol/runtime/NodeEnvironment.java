package io.termflow.protocol.runtime;

import io.termflow.core.budget.Budget;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.ProcessState;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Everything that a node uses outside its own memory: threads, network and disk. */
public interface NodeEnvironment {
  /** A loop and the handler of the connections that it accepts. */
  record Acceptor(EventLoop loop, Connection.Handler handler) {}

  NodeConfig getConfig();

  /** Returns the list that all clients of the coordinators in this process share. */
  default CoordinatorList getCoordinators() {
    return new CoordinatorList(getConfig().coordinators());
  }

  /** Returns the identity that all connections of this process state. */
  ClusterIdentity getClusterIdentity();

  Disk getDisk();

  long getProcessId();

  /** Returns the number of threads that can usefully run at once. */
  int getProcessorCount();

  /** Returns the node's memory setting, which is also its maximum heap size. */
  long getMemoryBytes();

  /** Returns the memory for a worker's state, above which it spills. */
  default long getBufferPoolBytes() {
    return MemoryShares.getBufferPoolBytes(getMemoryBytes());
  }

  /** Returns the heap's live data after the latest full collection; 0 if that is unknown. */
  default long getLiveHeapBytes() {
    return 0;
  }

  /** Returns the one budget from which the node's consumers reserve, on and off the heap. */
  Budget getMemoryBudget();

  static Budget createMemoryBudget(NodeConfig config, long memoryBytes) {
    return Budget.createMemoryBudget(
        config.nodeId(), MemoryShares.getBudgetBytes(config.role(), memoryBytes));
  }

  /** Returns the size to which the heap has grown; callable from any thread. */
  long getHeapBytes();

  /** Returns the state of another node's process, if that is on this machine. It blocks briefly. */
  default ProcessState inspectProcess(String nodeId, long pid) {
    return ProcessState.UNKNOWN;
  }

  /**
   * Returns the size of a task's state from which it has a standby. A {@code termflow.standby.mib}
   * of 0 gives every task one. With 30 views that halved the staleness after a failure for a tenth
   * more CPU time, so set it on workers with few tasks and spare cores; with 300 views on 16
   * workers it showed no gain. A negative value turns standbys off, which saves a second copy of
   * large states in memory; see journal/prepared-replacements.md.
   */
  default long getStandbyThresholdBytes() {
    long thresholdMib = Integer.getInteger("termflow.standby.mib", 32);
    return thresholdMib < 0 ? Long.MAX_VALUE : thresholdMib << 20;
  }

  default SchedulingSettings getSchedulingSettings() {
    return SchedulingSettings.readProperties();
  }

  /** Returns a thread-safe generator for identifiers and seeds. */
  RandomGenerator getSeedSource();

  EventLoop createEventLoop(String name);

  /**
   * Returns an executor with a thread per slow expression; null in a simulation, where those take
   * no time.
   */
  default @Nullable Executor getEvaluationExecutor() {
    return null;
  }

  /**
   * Listens on the configured address, and spreads connections over {@code acceptors}. Returns the
   * address to advertise. Call it outside the event loops.
   */
  Address listen(List<Acceptor> acceptors);

  /** Stops the node at once, with {@code cause} as its last log line. */
  void halt(Throwable cause);
}
