package io.termflow.coordinator.placement;

import io.termflow.coordinator.state.NodeRecord;
import io.termflow.protocol.message.TaskMessage.HolderPolicy;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the checkpoint holders of tasks, given the workers at one moment. */
public final class HolderSelector {
  /** The failure domains that need a copy even if their disks are full. */
  public static final int MIN_DOMAIN_COUNT = 2;

  private static final int SUBSTITUTE_COUNT = 2;
  private static final double SILENT_DOMAIN_PENALTY = 1e3;

  private final Map<String, NodeRecord> liveWorkers = new LinkedHashMap<>();
  private final Set<String> deprioritizedIds = new HashSet<>();
  private final Predicate<NodeRecord> isDiskFull;
  private final boolean hasOneHost;
  private final int copyCount;
  private final int candidateCount;

  /** A deprioritized worker is a candidate only if there is no other. */
  public HolderSelector(
      List<NodeRecord> workers,
      Predicate<NodeRecord> isDeprioritized,
      Predicate<NodeRecord> isDiskFull) {
    this.isDiskFull = isDiskFull;
    List<NodeRecord> knownWorkers =
        workers.stream().filter(worker -> worker.isAlive() || !worker.isDraining()).toList();
    hasOneHost = knownWorkers.stream().map(NodeRecord::getHostId).distinct().count() == 1;
    for (NodeRecord worker : workers) {
      if (worker.isAlive()) {
        liveWorkers.put(worker.getNodeId(), worker);
        if (isDeprioritized.test(worker)) {
          deprioritizedIds.add(worker.getNodeId());
        }
      }
    }
    int liveDomainCount =
        (int) liveWorkers.values().stream().map(this::getDomain).distinct().count();
    copyCount = Math.clamp(liveDomainCount, hasOneHost ? 1 : 2, Checkpoint.COPY_COUNT);
    candidateCount =
        Math.clamp(liveDomainCount - 1, 0, Checkpoint.COPY_COUNT - 1 + SUBSTITUTE_COUNT);
  }

  private String getDomain(NodeRecord worker) {
    return hasOneHost ? worker.getNodeId() : worker.getHostId();
  }

  /** Returns whether {@link #isCurrent} gives the same answers as that of {@code other}. */
  public boolean hasSameWorkers(HolderSelector other) {
    return hasOneHost == other.hasOneHost
        && liveWorkers.equals(other.liveWorkers)
        && deprioritizedIds.equals(other.deprioritizedIds);
  }

  /** Returns whether {@code policy} needs no change. */
  public boolean isCurrent(HolderPolicy policy) {
    int expectedCount =
        policy.candidates().isEmpty()
            ? candidateCount
            : candidateCount + listNeighborSubstitutes(0, policy.candidates().getFirst()).size();
    if (policy.copyCount() != copyCount || policy.candidates().size() != expectedCount) {
      return false;
    }
    for (WorkerEndpoint candidate : policy.candidates()) {
      NodeRecord worker = liveWorkers.get(candidate.nodeId());
      if (worker == null
          || worker.incarnation() != candidate.incarnation()
          || deprioritizedIds.contains(candidate.nodeId())) {
        return false;
      }
    }
    return hasOneHost
        || policy.candidates().stream().map(WorkerEndpoint::hostId).distinct().count()
            == candidateCount;
  }

  /** With only two live hosts, the substitutes of {@code holder} are other workers of its host. */
  private List<WorkerEndpoint> listNeighborSubstitutes(long key, WorkerEndpoint holder) {
    if (hasOneHost || candidateCount != 1) {
      return List.of();
    }
    return liveWorkers.values().stream()
        .filter(
            worker ->
                worker.getHostId().equals(holder.hostId())
                    && !worker.getNodeId().equals(holder.nodeId())
                    && !deprioritizedIds.contains(worker.getNodeId()))
        .sorted(
            Comparator.comparingDouble(worker -> Rendezvous.computeRank(key, worker.getNodeId())))
        .limit(SUBSTITUTE_COUNT)
        .map(NodeRecord::toEndpoint)
        .toList();
  }

  /**
   * Returns the policy of a task that runs on {@code owner}.
   *
   * @param preferredIds the current holders
   * @param standbyId the worker with the task's standby, which needs every chunk in any case
   * @param memberIds the view's workers. Tasks form pairs that hold each other's checkpoints and
   *     share a third holder, which can replace either. Their deltas are ready at the same moment,
   *     so three workers wake up and sync once per epoch, instead of six. Other members come last.
   * @param silentWorkers these, and then the others of their domains, come after all other healthy
   *     workers
   */
  public HolderPolicy createPolicy(
      TaskId task,
      NodeRecord owner,
      List<String> preferredIds,
      @Nullable String standbyId,
      List<String> memberIds,
      List<NodeRecord> silentWorkers) {
    long key = task.viewId() * Relation.View.MAX_PARALLELISM + task.taskIndex() / 2;
    int pairedTaskIndex = task.taskIndex() ^ 1;
    String pairedTaskId = pairedTaskIndex < memberIds.size() ? memberIds.get(pairedTaskIndex) : "";
    Map<String, RankedWorker> bestByDomain = new HashMap<>();
    for (NodeRecord worker : liveWorkers.values()) {
      String nodeId = worker.getNodeId();

      double rank =
          nodeId.equals(pairedTaskId)
              ? -2
              : nodeId.equals(standbyId)
                  ? -1.5
                  : Rendezvous.computeRank(key, nodeId)
                      + (memberIds.contains(nodeId) ? 1 : preferredIds.contains(nodeId) ? -1 : 0);
      for (NodeRecord silent : silentWorkers) {
        if (getDomain(silent).equals(getDomain(worker))) {
          rank += (silent.getNodeId().equals(nodeId) ? 2 : 1) * SILENT_DOMAIN_PENALTY;
        }
      }
      RankedWorker ranked = new RankedWorker(worker, rank + getPenalty(worker));
      bestByDomain.merge(
          getDomain(worker),
          ranked,
          (first, second) -> first.rank() <= second.rank() ? first : second);
    }
    bestByDomain.remove(getDomain(owner));
    List<RankedWorker> rankedWorkers = new ArrayList<>(bestByDomain.values());
    rankedWorkers.sort(Comparator.comparingDouble(RankedWorker::rank));
    // A holder with a full disk keeps the views that do not grow, but a substitute needs space.
    rankedWorkers
        .subList(Math.min(copyCount - 1, rankedWorkers.size()), rankedWorkers.size())
        .sort(Comparator.comparing(ranked -> isDiskFull.test(ranked.worker())));
    List<WorkerEndpoint> candidates =
        rankedWorkers.stream()
            .limit(candidateCount)
            .map(ranked -> ranked.worker().toEndpoint())
            .flatMap(
                holder ->
                    Stream.concat(Stream.of(holder), listNeighborSubstitutes(key, holder).stream()))
            .toList();
    return new HolderPolicy(candidates, copyCount);
  }

  /**
   * Returns a worker for one more copy of what the live {@code holders} have; null if they suffice.
   */
  public @Nullable NodeRecord findAdditionalHolder(long key, List<NodeRecord> holders) {
    Set<String> domains = new HashSet<>();
    holders.stream()
        .filter(holder -> !holder.isDraining())
        .forEach(holder -> domains.add(getDomain(holder)));
    return domains.size() >= Checkpoint.COPY_COUNT
        ? null
        : liveWorkers.values().stream()
            .filter(worker -> !worker.isDraining() && !domains.contains(getDomain(worker)))
            .min(Comparator.comparing(isDiskFull::test).thenComparing(createRankOrder(key)))
            .orElse(null);
  }

  /**
   * Returns live workers of distinct domains for all copies, from {@code preferred} if possible.
   * Workers with a full disk are selected only to reach {@link #MIN_DOMAIN_COUNT}.
   */
  public List<NodeRecord> selectHolders(long key, List<NodeRecord> preferred) {
    List<NodeRecord> candidates =
        Stream.concat(
                preferred.stream(), liveWorkers.values().stream().sorted(createRankOrder(key)))
            .filter(worker -> worker.isAlive() && !worker.isDraining())
            .sorted(Comparator.comparing(isDiskFull::test))
            .toList();
    Set<String> domains = new HashSet<>();
    List<NodeRecord> holders = new ArrayList<>();
    for (NodeRecord worker : candidates) {
      if (holders.size() < (isDiskFull.test(worker) ? MIN_DOMAIN_COUNT : Checkpoint.COPY_COUNT)
          && domains.add(getDomain(worker))) {
        holders.add(worker);
      }
    }
    return holders;
  }

  private Comparator<NodeRecord> createRankOrder(long key) {
    return Comparator.comparingDouble(
        worker -> Rendezvous.computeRank(key, worker.getNodeId()) + getPenalty(worker));
  }

  /** Returns the workers for all further copies of what the live {@code holders} have. */
  public List<NodeRecord> listAdditionalHolders(long key, List<NodeRecord> holders) {
    List<NodeRecord> allHolders = new ArrayList<>(holders);
    while (findAdditionalHolder(key, allHolders) instanceof NodeRecord added) {
      allHolders.add(added);
    }
    return allHolders.subList(holders.size(), allHolders.size());
  }

  /**
   * A drain waits for copies on every other failure domain, so a quarantined worker comes first.
   */
  private double getPenalty(NodeRecord worker) {
    return worker.isDraining() ? 2e6 : deprioritizedIds.contains(worker.getNodeId()) ? 1e6 : 0;
  }

  private record RankedWorker(NodeRecord worker, double rank) {}
}
