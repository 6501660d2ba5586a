package io.termflow.coordinator.membership;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.LeaderLoggers;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;

/**
 * Finds the workers that answer much more slowly than others, without deciding why. Pings go to the
 * heartbeat thread, so a worker that is busy with its tasks is not slow. A suspect is compared with
 * the workers of other failure domains, so neither overload nor a slow leader degrades anyone. A
 * whole machine can stall briefly, so a host is degraded no sooner than a single worker.
 */
public final class DegradedWorkers {
  private static final Logger LOGGER = LeaderLoggers.getLogger(DegradedWorkers.class);

  private static final int REFERENCE_COUNT = 3;

  /** Each millisecond that others are slow allows a suspect this many. */
  private static final int TOLERANCE_FACTOR = 4;

  /** A process that was found busy, as in a collection, is allowed this many times the delay. */
  private static final int BUSY_DELAY_FACTOR = 2;

  private static final int MIN_SLOW_HOST_WORKER_COUNT = 3;

  private final EventLoop loop;
  private final NodeTable nodes;
  private final Membership membership;
  private final FailureDetector detector;
  private final ActiveClock clock;
  private final Map<String, DelayProbe> probes = new TreeMap<>();
  private final Map<String, Long> suspicionEndMillis = new TreeMap<>();
  private final Map<String, Long> avoidanceEndMillis = new TreeMap<>();
  private final Map<String, Long> logPartitionEndMillis = new TreeMap<>();
  private List<String> referenceIds = List.of();
  private long surgeMillis;

  /** The probed workers whose process was busy during an overdue ping, as in a collection. */
  private final Set<String> busyIds = new HashSet<>();

  private final Set<String> fastProbedIds = new HashSet<>();

  DegradedWorkers(
      EventLoop loop,
      NodeTable nodes,
      Membership membership,
      FailureDetector detector,
      ActiveClock clock) {
    this.detector = detector;
    this.loop = loop;
    this.nodes = nodes;
    this.membership = membership;
    this.clock = clock;
  }

  /** Starts or prolongs the probes of a member of a late view. */
  public void suspectWorker(String nodeId) {
    suspicionEndMillis.put(
        nodeId, clock.getMillis() + CoordinatorTiming.PROBE_DURATION.getMillis());
  }

  public boolean hasSlowDomain() {
    return !fastProbedIds.isEmpty();
  }

  public boolean isDegraded(String nodeId) {
    return avoidanceEndMillis.containsKey(nodeId) || isPartitionedFromLog(nodeId);
  }

  /** Returns whether the worker cannot reach a log group, so that no task can run on it. */
  public boolean isPartitionedFromLog(String nodeId) {
    return logPartitionEndMillis.containsKey(nodeId);
  }

  public List<String> listLogPartitionedIds() {
    return List.copyOf(logPartitionEndMillis.keySet());
  }

  /** The record expires unless it is repeated. */
  public void recordLogPartition(String nodeId) {
    if (logPartitionEndMillis.put(
            nodeId, clock.getMillis() + CoordinatorTiming.DEGRADED_AVOIDANCE.getMillis())
        == null) {
      LOGGER.warn("worker {} cannot reach a log group that other workers reach", nodeId);
    }
  }

  public void clearLogPartition(String nodeId) {
    logPartitionEndMillis.remove(nodeId);
  }

  /** Returns a few workers in different failure domains, while there are suspects. */
  public List<String> getReferenceIds() {
    return referenceIds;
  }

  /**
   * Degrades all workers of a host that answers pings but whose views stall, and returns whether
   * the budget allowed it.
   */
  public boolean degradeStalledHost(String hostId) {
    Map<String, String> domains = FailureDomains.mapLiveWorkers(nodes);
    List<String> workerIds =
        domains.keySet().stream()
            .filter(nodeId -> hostId.equals(domains.get(nodeId)) && !isDegraded(nodeId))
            .toList();
    if (workerIds.size() < MIN_SLOW_HOST_WORKER_COUNT
        || membership.areFailuresDeferred()
        || workerIds.stream().anyMatch(membership::isDelayExplained)
        || !FailureDomains.areFewDomains(
            Stream.concat(workerIds.stream(), avoidanceEndMillis.keySet().stream()), domains)) {
      return false;
    }
    LOGGER.info("host {} is degraded: most of its views are stalled, and few others", hostId);
    workerIds.forEach(this::avoidWorker);
    return true;
  }

  boolean isHostDegraded(String hostId) {
    return nodes.listWorkers().stream()
            .filter(worker -> worker.getHostId().equals(hostId) && isDegraded(worker.getNodeId()))
            .count()
        >= MIN_SLOW_HOST_WORKER_COUNT;
  }

  /** Discards the worker's record. */
  void removeWorker(String nodeId) {
    avoidanceEndMillis.remove(nodeId);
    probes.remove(nodeId);
  }

  /**
   * Returns whether a worker has just become degraded. {@code overloadMillis} is by how much the
   * typical view's commits are late, and {@code newSurgeMillis} by how much many barriers are late
   * right now.
   */
  public boolean checkSuspects(long overloadMillis, long newSurgeMillis) {
    surgeMillis = newSurgeMillis;
    long nowMillis = clock.getMillis();
    suspicionEndMillis.values().removeIf(endMillis -> endMillis <= nowMillis);
    avoidanceEndMillis.values().removeIf(endMillis -> endMillis <= nowMillis);
    logPartitionEndMillis.values().removeIf(endMillis -> endMillis <= nowMillis);
    if (suspicionEndMillis.isEmpty() && avoidanceEndMillis.isEmpty()) {
      probes.clear();
      busyIds.clear();
      fastProbedIds.clear();
      return false;
    }
    Map<String, String> domains = FailureDomains.mapLiveWorkers(nodes);
    Set<String> seenDomains = new HashSet<>();
    referenceIds =
        domains.keySet().stream()
            .filter(nodeId -> !isDegraded(nodeId) && seenDomains.add(domains.get(nodeId)))
            .limit(REFERENCE_COUNT + 1)
            .toList();
    suspicionEndMillis.keySet().retainAll(domains.keySet());
    Map<String, List<String>> slowDomains = findSlowDomains(domains);
    fastProbedIds.clear();
    slowDomains.values().stream()
        .max(
            Comparator.comparingLong(
                workerIds -> workerIds.stream().mapToLong(this::getDelayMillis).sum()))
        .ifPresent(fastProbedIds::addAll);
    if (!slowDomains.isEmpty()) {
      // Delays are comparable only at the same rate of pings.
      fastProbedIds.addAll(referenceIds);
    }
    Set<String> probedIds = new TreeSet<>(suspicionEndMillis.keySet());
    slowDomains.values().forEach(probedIds::addAll);
    avoidanceEndMillis.keySet().stream().filter(domains::containsKey).forEach(probedIds::add);
    probedIds.addAll(referenceIds);
    probes.keySet().retainAll(probedIds);
    probedIds.forEach(this::probeWorker);
    busyIds.removeIf(nodeId -> !probes.containsKey(nodeId) || getDelayMillis(nodeId) == 0);

    boolean hasDegraded = false;
    for (List<String> workerIds : slowDomains.values()) {
      List<String> foundIds =
          findDegradedWorkers(workerIds, domains, Math.max(overloadMillis, surgeMillis));
      if (!foundIds.isEmpty()
          && !membership.areFailuresDeferred()
          && isWithinBudget(foundIds, domains)) {
        for (String nodeId : foundIds) {
          LOGGER.info(
              "worker {} is degraded: its pings were overdue for {} ms, those of other workers for {} ms",
              nodeId,
              getDelayMillis(nodeId),
              computeReferenceDelay(nodeId, domains));
          avoidWorker(nodeId);
        }
        hasDegraded = true;
      }
    }
    return hasDegraded;
  }

  /**
   * Returns all workers of each domain with a slow suspect, so that a task does not move to the
   * same fault.
   */
  private Map<String, List<String>> findSlowDomains(Map<String, String> domains) {
    Set<String> slowDomains =
        suspicionEndMillis.keySet().stream()
            .filter(
                nodeId ->
                    !isDegraded(nodeId)
                        && (getDelayMillis(nodeId) >= CoordinatorTiming.PROBE_ROUND_TRIP.getMillis()
                            || !membership.hasSession(nodeId)))
            .map(domains::get)
            .collect(Collectors.toSet());
    return domains.keySet().stream()
        .filter(nodeId -> slowDomains.contains(domains.get(nodeId)))
        .collect(
            Collectors.groupingBy(
                nodeId -> requireNonNull(domains.get(nodeId)), TreeMap::new, Collectors.toList()));
  }

  /** {@code workerIds} are the workers of one domain. Omits those that are degraded already. */
  private List<String> findDegradedWorkers(
      List<String> workerIds, Map<String, String> domains, long overloadMillis) {
    long toleranceMillis =
        TOLERANCE_FACTOR * (overloadMillis + computeReferenceDelay(workerIds.getFirst(), domains));
    long slowCount =
        workerIds.stream()
            .filter(
                nodeId ->
                    isDegraded(nodeId)
                        || getUnexplainedDelayMillis(nodeId)
                            >= CoordinatorTiming.HOST_SUSPICION_DELAY.getMillis() + toleranceMillis)
            .count();
    List<String> candidateIds = workerIds.stream().filter(nodeId -> !isDegraded(nodeId)).toList();
    List<String> overdueIds =
        candidateIds.stream().filter(nodeId -> exceedsDelayLimit(nodeId, toleranceMillis)).toList();
    boolean isHostDegraded =
        slowCount >= MIN_SLOW_HOST_WORKER_COUNT
            && 2 * slowCount >= workerIds.size()
            && !overdueIds.isEmpty();
    return isHostDegraded ? candidateIds : overdueIds;
  }

  /** Omits the current ping while the process is known to be busy. */
  private long getUnexplainedDelayMillis(String nodeId) {
    return getDelayMillis(nodeId)
        - (detector.hasBeenBusy(nodeId) ? getProbe(nodeId).getOverdueMillis() : 0);
  }

  private boolean exceedsDelayLimit(String nodeId, long toleranceMillis) {
    long limitMillis = CoordinatorTiming.SUSPICION_DELAY.getMillis();
    long delayMillis = getDelayMillis(nodeId);
    if (!busyIds.contains(nodeId)) {
      return delayMillis >= limitMillis + toleranceMillis;
    }
    return delayMillis >= BUSY_DELAY_FACTOR * limitMillis + TOLERANCE_FACTOR * toleranceMillis
        || (!detector.hasBeenBusy(nodeId)
            && Math.min(delayMillis, getProbe(nodeId).getOverdueMillis())
                >= limitMillis + toleranceMillis);
  }

  private void avoidWorker(String nodeId) {
    avoidanceEndMillis.put(
        nodeId, clock.getMillis() + CoordinatorTiming.DEGRADED_AVOIDANCE.getMillis());
  }

  private long getDelayMillis(String nodeId) {
    DelayProbe probe = probes.get(nodeId);
    return probe == null ? 0 : probe.getDelayMillis();
  }

  private DelayProbe getProbe(String nodeId) {
    return requireNonNull(probes.get(nodeId));
  }

  /** Returns whether the worker may turn out degraded, so that it should get no new task. */
  public boolean isSlow(String nodeId) {
    return getDelayMillis(nodeId) >= CoordinatorTiming.SLOW_WORKER_DELAY.getMillis();
  }

  private void probeWorker(String nodeId) {
    DelayProbe probe =
        probes.computeIfAbsent(
            nodeId,
            _ -> new DelayProbe(CoordinatorTiming.PROBE_ROUND_TRIP.getMillis(), clock.getMillis()));
    probe.advanceTo(clock.getMillis());
    if (membership.isDelayExplained(nodeId)) {
      probe.clearDelay();
    }
    if (probe.getOverdueMillis() >= CoordinatorTiming.INSPECTION_INTERVAL.getMillis()) {
      detector.requestInspection(nodeId);
    }
    if (isDegraded(nodeId)
        && probe.getDelayMillis() >= CoordinatorTiming.HOST_SUSPICION_DELAY.getMillis()) {
      // Clearing the delay keeps it from outlasting the fault.
      probe.clearDelay();
      avoidWorker(nodeId);
    }
    if (detector.hasBeenBusy(nodeId)) {
      busyIds.add(nodeId);
    }
    sendPing(nodeId, probe);
  }

  private void sendPing(String nodeId, DelayProbe probe) {
    if (probes.get(nodeId) == probe && probe.tryStartPing(clock.getMillis())) {
      loop.observe(
          membership.pingHeartbeatThread(nodeId),
          _ -> {
            probe.finishPing(clock.getMillis());
            // A delay that a surge has excused must not count after the surge.
            probe.reduceDelay(TOLERANCE_FACTOR * surgeMillis);
            if (fastProbedIds.contains(nodeId)) {
              loop.schedule(
                  CoordinatorTiming.FAST_PROBE_INTERVAL.getMillis(), () -> sendPing(nodeId, probe));
            }
          },
          _ -> probe.finishPing(clock.getMillis()));
    }
  }

  /**
   * Returns the median delay of the references in other domains, which have been probed for at
   * least as long as any suspect; without any, the worker's own. A silent reference counts as at
   * least as slow, even if its own delay is excused.
   */
  private long computeReferenceDelay(String nodeId, Map<String, String> domains) {
    long[] delays =
        probes.entrySet().stream()
            .filter(entry -> referenceIds.contains(entry.getKey()))
            .filter(entry -> !Objects.equals(domains.get(entry.getKey()), domains.get(nodeId)))
            .mapToLong(
                entry ->
                    Math.max(
                        entry.getValue().getDelayMillis(),
                        membership.isLate(entry.getKey()) ? getDelayMillis(nodeId) : 0))
            .sorted()
            .toArray();
    return delays.length == 0
        ? requireNonNull(probes.get(nodeId)).getDelayMillis()
        : delays[delays.length / 2];
  }

  /**
   * Counts the domains that are about to be degraded too, because many share a cause. Those that
   * were degraded earlier do not count against silent workers, whose views cannot stay.
   */
  private boolean isWithinBudget(List<String> nodeIds, Map<String, String> domains) {
    long minDelayMillis = CoordinatorTiming.HOST_SUSPICION_DELAY.getMillis();
    long delayMillis =
        nodeIds.stream().mapToLong(nodeId -> getDelayMillis(nodeId)).max().orElseThrow();
    Set<String> countedIds = new HashSet<>(nodeIds);
    Map<String, Long> workerCounts =
        domains.values().stream()
            .collect(Collectors.groupingBy(domain -> domain, Collectors.counting()));
    probes.keySet().stream()
        .filter(
            nodeId ->
                !isDegraded(nodeId)
                    && 2 * getDelayMillis(nodeId)
                        >= Math.clamp(
                            delayMillis,
                            minDelayMillis,
                            CoordinatorTiming.SUSPICION_DELAY.getMillis()))
        .collect(Collectors.groupingBy(nodeId -> requireNonNull(domains.get(nodeId))))
        .forEach(
            (domain, delayedIds) -> {
              // A pause of one worker is no sign that its host shares the fault of a whole host.
              if (nodeIds.size() < MIN_SLOW_HOST_WORKER_COUNT
                  || 2L * delayedIds.size() >= requireNonNull(workerCounts.get(domain))) {
                countedIds.addAll(delayedIds);
              }
            });
    if (nodeIds.stream().anyMatch(nodeId -> getProbe(nodeId).getOverdueMillis() < minDelayMillis)) {
      countedIds.addAll(avoidanceEndMillis.keySet());
    }
    return FailureDomains.areFewDomains(countedIds.stream(), domains);
  }
}
