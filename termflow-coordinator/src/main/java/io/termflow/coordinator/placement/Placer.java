package io.termflow.coordinator.placement;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.protocol.runtime.MemoryShares;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the workers of tasks, given the load of all workers at one moment.
 *
 * <p>A task goes only where its state fits, and stays on its previous worker if that is usable.
 * Otherwise it goes to the worker with the lowest cost, whose unit is one average task. The
 * penalties are orders of magnitude apart, so they act as priorities.
 */
public final class Placer {
  private static final double DEPRIORITIZED_PENALTY = 1e8;
  private static final double FULL_PENALTY = 1e6;
  private static final double SAME_HOST_PENALTY = 1e4;
  private static final double STANDBY_BONUS = 1000;
  private static final double BROKEN_LINK_PENALTY = 100;

  /** Below the bonus of a holder, which is on another host and makes a recovery faster. */
  private static final double PACKING_BONUS = 0.9;

  private static final int MIN_TASK_LIMIT = 8;

  /** Lower bounds of the averages, so that the noise of an idle cluster carries no weight. */
  private static final double MIN_BUSY_FRACTION = 0.01;

  private static final double MIN_STATE_BYTES = 4 << 20;

  /** A task's recovery takes a fixed time, the restore, and the processing of the missed input. */
  private static final double DEPLOYMENT_MILLIS = 5;

  private static final double RESTORED_BYTES_PER_MILLISECOND = 300_000;
  private static final double MISSED_INPUT_MILLIS = 500;

  /** The delay of a recovery that weighs as much as an imbalance of one task. */
  private static final double RECOVERY_MILLIS_PER_TASK = 2;

  /** A worker without tasks has compiled little of its code. */
  private static final double MAX_COLD_SLOWDOWN = 4;

  private static final class Candidate {
    final NodeRecord node;
    final boolean isDeprioritized;
    final long availableDiskBytes;
    int taskCount;
    double busyFraction;
    long stateBytes;

    /** The estimated work of the recoveries that this placer has given to the worker. */
    double recoveryMillis;

    Candidate(NodeRecord node, boolean isDeprioritized, long availableDiskBytes) {
      this.availableDiskBytes = availableDiskBytes;
      this.node = node;
      this.isDeprioritized = isDeprioritized;
    }

    long getFreeMemoryBytes() {
      return Math.max(
          0, MemoryShares.getAdmissionLimitBytes(node.info().memoryBytes()) - stateBytes);
    }

    boolean canHold(PlacementRequest.Task task) {
      return hasMemoryFor(task) && hasDiskFor(task);
    }

    /**
     * A task that is new to the worker copies its checkpoint, and spills what exceeds the memory.
     */
    boolean hasDiskFor(PlacementRequest.Task task) {
      String nodeId = node.getNodeId();
      long taskBytes = task.load().stateBytes();
      long diskBytes =
          (task.holderIds().contains(nodeId) ? 0 : taskBytes)
              + Math.max(0, taskBytes - getFreeMemoryBytes());
      return task.previousIds().contains(nodeId)
          || nodeId.equals(task.standbyId())
          || diskBytes <= Math.max(availableDiskBytes, TaskMessage.AvailableDisk.MIN_VIEW_BYTES);
    }

    boolean hasMemoryFor(PlacementRequest.Task task) {
      long memoryBytes = node.info().memoryBytes();
      return MemoryShares.getMinimumMemoryBytes(stateBytes + task.load().stateBytes())
          <= (taskCount == 0 || task.previousIds().contains(node.getNodeId())
              ? MemoryShares.getStateLimitBytes(memoryBytes)
              : MemoryShares.getAdmissionLimitBytes(memoryBytes));
    }
  }

  private final Map<String, Candidate> candidates = new LinkedHashMap<>();
  private final BrokenLinks brokenLinks;
  private final double sameHostCost;
  private int totalTaskCount;
  private double totalBusyFraction;
  private long totalStateBytes;

  public Placer(BrokenLinks brokenLinks, boolean isPacked) {
    sameHostCost = isPacked ? -PACKING_BONUS : SAME_HOST_PENALTY;
    this.brokenLinks = brokenLinks;
  }

  /** A deprioritized worker gets a task only if there is no other. */
  public void addWorker(NodeRecord worker, boolean isDeprioritized, long availableDiskBytes) {
    candidates.put(worker.getNodeId(), new Candidate(worker, isDeprioritized, availableDiskBytes));
  }

  public void addTask(String nodeId, TaskLoad load) {
    addTasks(nodeId, 1, load);
  }

  public void addTasks(String nodeId, int taskCount, TaskLoad totalLoad) {
    changeLoad(nodeId, taskCount, totalLoad, 1);
  }

  public void removeTask(String nodeId, TaskLoad load) {
    changeLoad(nodeId, 1, load, -1);
  }

  private void changeLoad(String nodeId, int taskCount, TaskLoad load, int sign) {
    Candidate candidate = candidates.get(nodeId);
    if (candidate != null) {
      candidate.taskCount += sign * taskCount;
      candidate.busyFraction += sign * load.busyFraction();
      candidate.stateBytes += sign * load.stateBytes();
      totalTaskCount += sign * taskCount;
      totalBusyFraction += sign * load.busyFraction();
      totalStateBytes += sign * load.stateBytes();
    }
  }

  public double getMeanTaskCount() {
    return (double) totalTaskCount / Math.max(1, candidates.size());
  }

  /** Returns the task count of each worker that is not deprioritized. */
  public Map<String, Integer> getTaskCounts() {
    Map<String, Integer> counts = new LinkedHashMap<>();
    candidates.forEach(
        (nodeId, candidate) -> {
          if (!candidate.isDeprioritized) {
            counts.put(nodeId, candidate.taskCount);
          }
        });
    return counts;
  }

  /** Returns whether the worker can add a task of {@code stateBytes} without spilling. */
  public boolean canAdmitTask(String nodeId, long stateBytes) {
    Candidate candidate = requireNonNull(candidates.get(nodeId));
    long memoryBytes = candidate.node.info().memoryBytes();
    return candidate.stateBytes + stateBytes
        <= (candidate.taskCount == 0
            ? MemoryShares.getStateLimitBytes(memoryBytes)
            : MemoryShares.getAdmissionLimitBytes(memoryBytes));
  }

  /**
   * Returns a failure domain whose state exceeds the free memory and disk space of all others, or
   * null if the cluster can absorb the loss of any one, or has only one.
   */
  public @Nullable String findIrreplaceableDomain() {
    Map<String, Double> lostBytesByDomain = new TreeMap<>();
    double totalFreeBytes = 0;
    for (Candidate candidate : candidates.values()) {
      double freeBytes =
          (double) candidate.getFreeMemoryBytes() + Math.max(0, candidate.availableDiskBytes);
      totalFreeBytes += freeBytes;
      lostBytesByDomain.merge(
          candidate.node.getHostId(), freeBytes + candidate.stateBytes, Double::sum);
    }
    for (Map.Entry<String, Double> domain : lostBytesByDomain.entrySet()) {
      if (lostBytesByDomain.size() > 1 && domain.getValue() > totalFreeBytes) {
        return domain.getKey();
      }
    }
    return null;
  }

  /** Returns the worker's use of memory if it also had {@code addedBytes}. Above 1, it spills. */
  public double getMemoryUtilization(String nodeId, long addedBytes) {
    Candidate candidate = candidates.get(nodeId);
    return candidate == null
        ? 0
        : (double) (candidate.stateBytes + addedBytes)
            / MemoryShares.getAdmissionLimitBytes(candidate.node.info().memoryBytes());
  }

  /** Returns the sum of the busy fractions of the worker's tasks. */
  public double getBusyFraction(String nodeId) {
    Candidate candidate = candidates.get(nodeId);
    return candidate == null ? 0 : candidate.busyFraction;
  }

  public double getMeanBusyFraction() {
    return totalBusyFraction / Math.max(1, candidates.size());
  }

  public boolean hasWorkers() {
    return !candidates.isEmpty();
  }

  /**
   * Returns the members by task index, or none if the view does not fit. If there is no placement
   * of {@code preferredCount} tasks, it tries up to {@code maxCount} smaller ones, and then fewer.
   *
   * @param requests returns the request for a task count
   */
  public List<Member> chooseMembers(
      IntFunction<PlacementRequest> requests, int preferredCount, int maxCount) {
    List<Member> members = chooseTaskCount(requests, preferredCount, maxCount);
    PlacementRequest request = requests.apply(members.size());
    for (int taskIndex = 0; request.isRecovery() && taskIndex < members.size(); taskIndex++) {
      Candidate member = requireNonNull(candidates.get(members.get(taskIndex).nodeId()));
      member.recoveryMillis += estimateRecoveryMillis(member, request.tasks().get(taskIndex));
    }
    return members;
  }

  private List<Member> chooseTaskCount(
      IntFunction<PlacementRequest> requests, int preferredCount, int maxCount) {
    int taskCount = Math.min(preferredCount, candidates.size());
    List<Member> members = chooseMembers(requests.apply(taskCount));
    int countLimit = Math.min(maxCount, candidates.size());
    for (int count = taskCount; members.size() < taskCount && count < countLimit; ) {
      count = Math.min(2 * count, countLimit);
      List<Member> dividedMembers = chooseMembers(requests.apply(count));
      if (dividedMembers.size() == count) {
        return dividedMembers;
      }
    }
    while (members.size() < taskCount) {
      taskCount = members.size();
      members = chooseMembers(requests.apply(taskCount));
    }
    return members;
  }

  /** Omits the tasks for which no worker has the memory and reaches the other members. */
  private List<Member> chooseMembers(PlacementRequest request) {
    int taskCount = request.tasks().size();
    Map<Integer, Candidate> chosen = new TreeMap<>();
    for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
      for (String nodeId : request.tasks().get(taskIndex).previousIds()) {
        Candidate previous = candidates.get(nodeId);
        if (previous != null
            && !isDeprioritized(previous, request)
            && !request.excludedIds().contains(nodeId)
            && previous.canHold(request.tasks().get(taskIndex))
            && isCompatible(previous, chosen.values())) {
          chosen.put(taskIndex, previous);
          break;
        }
      }
    }
    for (int taskIndex = 0; taskIndex < taskCount; taskIndex++) {
      if (!chosen.containsKey(taskIndex)) {
        Candidate best = findCheapest(request, request.tasks().get(taskIndex), chosen.values());
        if (best != null) {
          chosen.put(taskIndex, best);
        }
      }
    }
    return chosen.values().stream().map(candidate -> candidate.node.toMember()).toList();
  }

  private @Nullable Candidate findCheapest(
      PlacementRequest request, PlacementRequest.Task task, Collection<Candidate> chosen) {
    Candidate best = null;
    double bestCost = Double.MAX_VALUE;
    for (Candidate candidate : candidates.values()) {
      // Fewer tasks are better than a task on a worker that is about to be removed.
      if (!request.excludedIds().contains(candidate.node.getNodeId())
          && candidate.canHold(task)
          && isCompatible(candidate, chosen)
          && (chosen.isEmpty() || !candidate.node.isDraining())) {
        double cost = computeCost(candidate, request, task, chosen);
        if (cost < bestCost) {
          best = candidate;
          bestCost = cost;
        }
      }
    }
    return best;
  }

  private static boolean isDeprioritized(Candidate candidate, PlacementRequest request) {
    return candidate.isDeprioritized || request.avoidedIds().contains(candidate.node.getNodeId());
  }

  private boolean isCompatible(Candidate candidate, Collection<Candidate> chosen) {
    for (Candidate other : chosen) {
      if (other == candidate
          || brokenLinks.isBroken(candidate.node.getNodeId(), other.node.getNodeId())) {
        return false;
      }
    }
    return true;
  }

  private double computeCost(
      Candidate candidate,
      PlacementRequest request,
      PlacementRequest.Task task,
      Collection<Candidate> chosen) {
    String nodeId = candidate.node.getNodeId();
    double cost =
        computeContention(candidate, task.load())
            + BROKEN_LINK_PENALTY * brokenLinks.countLinks(nodeId)
            + 1e-3 * Rendezvous.computeRank(request.viewId(), nodeId);
    if (task.holderIds().contains(nodeId)) {
      // The larger the state, the more imbalance a local restore is worth.
      cost -= Math.min(50, 2 + task.load().stateBytes() / MIN_STATE_BYTES);
    }
    if (request.isRecovery()) {
      // A worker has one thread, so the recoveries of one failure must be spread over many.
      double slowdown =
          Math.clamp(getMeanTaskCount() / (candidate.taskCount + 1), 1, MAX_COLD_SLOWDOWN);
      double delayMillis =
          slowdown * (candidate.recoveryMillis + estimateRecoveryMillis(candidate, task));
      cost += Math.min(STANDBY_BONUS / 2, delayMillis / RECOVERY_MILLIS_PER_TASK);
    }
    boolean isStandby = nodeId.equals(task.standbyId());
    // Sharing a host with another task costs less than loading the state elsewhere.
    double hostCost = isStandby ? Math.min(0, sameHostCost) : sameHostCost;
    for (Candidate other : chosen) {
      cost += other.node.getHostId().equals(candidate.node.getHostId()) ? hostCost : 0;
    }
    double taskLimit = Math.max(MIN_TASK_LIMIT, 1.5 * totalTaskCount / candidates.size() + 1);
    if (isStandby) {
      // That worker has admitted the state, so it is not full.
      cost -= STANDBY_BONUS;
    } else if (candidate.taskCount + 1 > taskLimit
        || candidate.availableDiskBytes <= 0
        || candidate.stateBytes + task.load().stateBytes()
            > candidate.node.info().memoryBytes() / 2) {
      cost += FULL_PENALTY;
    }
    if (candidate.node.isDraining() && request.avoidedIds().contains(nodeId)) {
      // A drain prefers even a quarantined worker to the one that it empties.
      cost += DEPRIORITIZED_PENALTY;
    }
    return isDeprioritized(candidate, request) ? cost + DEPRIORITIZED_PENALTY : cost;
  }

  private static double estimateRecoveryMillis(Candidate candidate, PlacementRequest.Task task) {
    String nodeId = candidate.node.getNodeId();
    boolean hasState = nodeId.equals(task.standbyId()) || task.previousIds().contains(nodeId);
    // Fetching a chain from another worker takes about as long as restoring it.
    int restoreFactor = hasState ? 0 : task.holderIds().contains(nodeId) ? 1 : 2;
    return DEPLOYMENT_MILLIS
        + restoreFactor * task.load().stateBytes() / RESTORED_BYTES_PER_MILLISECOND
        + MISSED_INPUT_MILLIS * task.load().busyFraction();
  }

  /**
   * Returns the worker's load in average tasks. A resource weighs more the more of it {@code load}
   * needs, so that a busy task avoids busy workers and a large one avoids full workers.
   */
  private double computeContention(Candidate candidate, TaskLoad load) {
    int divisor = Math.max(1, totalTaskCount);
    double meanBusyFraction = Math.max(MIN_BUSY_FRACTION, totalBusyFraction / divisor);
    double meanStateBytes = Math.max(MIN_STATE_BYTES, (double) totalStateBytes / divisor);
    double countWeight = 0.5;
    double busyWeight = 0.35 * Math.max(1, load.busyFraction() / meanBusyFraction);
    double stateWeight = 0.15 * Math.max(1, load.stateBytes() / meanStateBytes);
    return (countWeight * candidate.taskCount
            + busyWeight * candidate.busyFraction / meanBusyFraction
            + stateWeight * candidate.stateBytes / meanStateBytes)
        / (countWeight + busyWeight + stateWeight);
  }
}
