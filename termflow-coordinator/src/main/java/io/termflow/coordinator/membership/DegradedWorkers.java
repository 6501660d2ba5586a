package io.termflow.coordinator.membership;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the workers that answer much more slowly than others, without deciding why. Pings go to the
 * heartbeat thread, so a worker that is busy with its tasks is not slow. A suspect is compared with
 * the workers of other failure domains, so neither overload nor a slow leader degrades anyone.
 */
public final class DegradedWorkers {
  private static final Logger LOGGER = LoggerFactory.getLogger(DegradedWorkers.class);

  private static final int REFERENCE_COUNT = 3;

  /** Each millisecond that others are slow allows a suspect this many. */
  private static final int TOLERANCE_FACTOR = 4;

  /** At most one failure domain in this many is avoided, because the others take its load. */
  private static final int DOMAINS_PER_DEGRADED_DOMAIN = 4;

  private final EventLoop loop;
  private final NodeTable nodes;
  private final Membership membership;
  private final ActiveClock clock;
  private final Map<String, DelayProbe> probes = new TreeMap<>();
  private final Map<String, Long> suspicionEndMillis = new TreeMap<>();
  private final Map<String, Long> avoidanceEndMillis = new TreeMap<>();
  private List<String> referenceIds = List.of();

  DegradedWorkers(EventLoop loop, NodeTable nodes, Membership membership, ActiveClock clock) {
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

  public boolean isDegraded(String nodeId) {
    return avoidanceEndMillis.containsKey(nodeId);
  }

  /** Returns a few workers in different failure domains, while there are suspects. */
  public List<String> getReferenceIds() {
    return referenceIds;
  }

  /** A new incarnation starts without a record. */
  void removeWorker(String nodeId) {
    avoidanceEndMillis.remove(nodeId);
    probes.remove(nodeId);
  }

  /** {@code overloadMillis} is by how much the typical view's commits are late. */
  public void handleTick(long overloadMillis) {
    long nowMillis = clock.getMillis();
    suspicionEndMillis.values().removeIf(endMillis -> endMillis <= nowMillis);
    avoidanceEndMillis.values().removeIf(endMillis -> endMillis <= nowMillis);
    if (suspicionEndMillis.isEmpty()) {
      probes.clear();
      return;
    }
    Map<String, String> domains = mapLiveWorkersToDomains();
    Set<String> seenDomains = new HashSet<>();
    referenceIds =
        domains.keySet().stream()
            .filter(nodeId -> seenDomains.add(domains.get(nodeId)))
            .limit(REFERENCE_COUNT + 1)
            .toList();
    suspicionEndMillis.keySet().retainAll(domains.keySet());
    Set<String> suspectIds = listSuspectIds(domains);
    Set<String> probedIds = new TreeSet<>(suspectIds);
    probedIds.addAll(referenceIds);
    probes.keySet().retainAll(probedIds);
    probedIds.forEach(this::probeWorker);
    long minDelayMillis =
        CoordinatorTiming.SUSPICION_DELAY.getMillis() + TOLERANCE_FACTOR * overloadMillis;
    for (String nodeId : suspectIds) {
      long delayMillis = requireNonNull(probes.get(nodeId)).getDelayMillis();
      if (delayMillis >= minDelayMillis
          && !isDegraded(nodeId)
          && delayMillis
              >= minDelayMillis + TOLERANCE_FACTOR * computeReferenceDelay(nodeId, domains)
          && isWithinBudget(domains)) {
        LOGGER.info("worker {} is degraded: its pings were overdue for {} ms", nodeId, delayMillis);
        avoidanceEndMillis.put(
            nodeId, nowMillis + CoordinatorTiming.DEGRADED_AVOIDANCE.getMillis());
      }
    }
  }

  /** Includes the neighbors of slow suspects, so that a task does not move to the same fault. */
  private Set<String> listSuspectIds(Map<String, String> domains) {
    Set<String> slowDomains =
        suspicionEndMillis.keySet().stream()
            .filter(this::isSlow)
            .map(domains::get)
            .collect(Collectors.toSet());
    Set<String> suspectIds = new TreeSet<>(suspicionEndMillis.keySet());
    domains.keySet().stream()
        .filter(nodeId -> slowDomains.contains(domains.get(nodeId)))
        .forEach(suspectIds::add);
    return suspectIds;
  }

  /** Returns whether the worker may turn out degraded, so that it should get no new task. */
  public boolean isSlow(String nodeId) {
    DelayProbe probe = probes.get(nodeId);
    return probe != null
        && probe.getDelayMillis() * TOLERANCE_FACTOR
            >= CoordinatorTiming.SUSPICION_DELAY.getMillis();
  }

  /** In a cluster with one host, each worker counts as a domain. */
  private Map<String, String> mapLiveWorkersToDomains() {
    Map<String, String> domains = new LinkedHashMap<>();
    nodes.listWorkers().stream()
        .filter(NodeRecord::isAlive)
        .forEach(worker -> domains.put(worker.getNodeId(), worker.getHostId()));
    if (Set.copyOf(domains.values()).size() == 1) {
      domains.replaceAll((nodeId, _) -> nodeId);
    }
    return domains;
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
    if (probe.tryStartPing(clock.getMillis())) {
      loop.observe(
          membership.pingHeartbeatThread(nodeId),
          _ -> probe.finishPing(clock.getMillis()),
          _ -> probe.finishPing(clock.getMillis()));
    }
  }

  /**
   * Returns the median delay of the references in other domains, which have been probed for at
   * least as long as any suspect; without any, the worker's own.
   */
  private long computeReferenceDelay(String nodeId, Map<String, String> domains) {
    long[] delays =
        probes.entrySet().stream()
            .filter(entry -> referenceIds.contains(entry.getKey()))
            .filter(entry -> !Objects.equals(domains.get(entry.getKey()), domains.get(nodeId)))
            .mapToLong(entry -> entry.getValue().getDelayMillis())
            .sorted()
            .toArray();
    return delays.length == 0
        ? requireNonNull(probes.get(nodeId)).getDelayMillis()
        : delays[delays.length / 2];
  }

  /** Counts the domains that are about to be degraded too, because many share a cause. */
  private boolean isWithinBudget(Map<String, String> domains) {
    Stream<String> delayedIds =
        probes.entrySet().stream()
            .filter(
                entry ->
                    2 * entry.getValue().getDelayMillis()
                        >= CoordinatorTiming.SUSPICION_DELAY.getMillis())
            .map(Map.Entry::getKey);
    return Stream.concat(delayedIds, avoidanceEndMillis.keySet().stream())
            .map(domains::get)
            .filter(Objects::nonNull)
            .distinct()
            .count()
        <= Math.max(1, Set.copyOf(domains.values()).size() / DOMAINS_PER_DEGRADED_DOMAIN);
  }
}
