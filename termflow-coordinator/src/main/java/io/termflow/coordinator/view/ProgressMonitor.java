package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.membership.DegradedWorkers;
import io.termflow.coordinator.membership.SilentWorkers;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.core.SqlState;
import io.termflow.protocol.message.TaskMessage.FailureKind;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Resets a view whose barrier is late, if another placement would help: a member is degraded, or
 * cannot reach another worker or the log, or is silent for too long for the view's freshness. A
 * view that is late from its own work, its input or a general overload has no such member, and
 * keeps its term.
 */
final class ProgressMonitor {
  /** By how much the estimate of overload can rise in one check. */
  private static final long OVERLOAD_STEP_MILLIS = 1;

  /** Fewer views could all be slow from their own work. */
  private static final int MIN_STALLED_VIEW_COUNT = 8;

  /** The estimate reaches this after half a second of overload. */
  private static final long GENERAL_OVERLOAD_MILLIS = 10;

  private record ViewMember(long viewId, String nodeId) {}

  private final LeaderContext context;
  private final Map<Long, ViewSupervisor> supervisors;

  /** Idle views show nothing about the load, so shares of the views refer to these. */
  private final Collection<ViewSupervisor> scheduledViews;

  private final Set<TermDriver> waitingDrivers;
  private final LongSupplier typicalLatencyMillis;
  private final DegradedWorkers degraded;
  private final Map<ViewMember, Long> backoffEndMillis = new HashMap<>();
  private final LinkMonitor links;
  private final LogLinkMonitor logLinks;
  private long overloadMillis;
  private long surgeMillis;
  private long nextCheckMillis;

  ProgressMonitor(
      LeaderContext context,
      Map<Long, ViewSupervisor> supervisors,
      Collection<ViewSupervisor> scheduledViews,
      Set<TermDriver> waitingDrivers,
      LongSupplier typicalLatencyMillis) {
    this.context = context;
    this.supervisors = supervisors;
    this.scheduledViews = scheduledViews;
    this.waitingDrivers = waitingDrivers;
    this.typicalLatencyMillis = typicalLatencyMillis;
    degraded = context.membership().getDegradedWorkers();
    links = new LinkMonitor(context, this::handleBrokenLinks);
    logLinks = new LogLinkMonitor(context);
  }

  /** Returns whether most of many views have been committing late. */
  boolean isOverloadGeneral() {
    return overloadMillis >= GENERAL_OVERLOAD_MILLIS
        && scheduledViews.size() >= 2 * MIN_STALLED_VIEW_COUNT;
  }

  void handleTick() {
    leaveSilentMembers();
    long nowMillis = context.clock().getMillis();
    if (nowMillis < nextCheckMillis) {
      if (degraded.hasSlowDomain() && degraded.checkSuspects(overloadMillis, surgeMillis)) {
        streamTerms().toList().forEach(this::leaveDegradedWorkers);
      }
      return;
    }
    nextCheckMillis =
        nowMillis
            + CoordinatorTiming.PROGRESS_CHECK_INTERVAL.getMillis()
            - nowMillis % CoordinatorTiming.PROGRESS_CHECK_INTERVAL.getMillis();
    backoffEndMillis.values().removeIf(endMillis -> endMillis <= nowMillis);

    // A fault delays many views too, so only an overload that has lasted raises the tolerance.
    overloadMillis =
        Math.clamp(
            typicalLatencyMillis.getAsLong() - CoordinatorTiming.LATE_BARRIER.getMillis(),
            0,
            Math.min(
                overloadMillis + OVERLOAD_STEP_MILLIS,
                CoordinatorTiming.MAX_OVERLOAD_DELAY.getMillis()));
    List<TermDriver> lateTerms = waitingDrivers.stream().filter(this::isLate).toList();
    lateTerms.forEach(driver -> listMemberIds(driver).forEach(degraded::suspectWorker));
    surgeMillis = computeSurgeMillis(lateTerms);
    // A view that is not late yet would be later, so it leaves a degraded worker with the others.
    (degraded.checkSuspects(overloadMillis, surgeMillis) || checkStalledHost(lateTerms)
            ? streamTerms().toList()
            : lateTerms)
        .forEach(this::leaveDegradedWorkers);
    lateTerms.stream().filter(TermDriver::isActive).forEach(this::checkLinks);
    logLinks.checkWorkers(degraded.listLogPartitionedIds());
    lateTerms.stream().filter(TermDriver::isActive).forEach(this::checkStalledTerm);
  }

  /** Moves the views whose freshness cannot wait until a silent member is degraded. */
  private void leaveSilentMembers() {
    SilentWorkers silentWorkers = context.membership().getSilentWorkers();
    silentWorkers.removeResumedWorkers();

    for (TermDriver driver : waitingDrivers.stream().filter(TermDriver::movesEarly).toList()) {
      long timeoutMillis = driver.getFreshness().getSilenceTimeoutMillis(Long.MAX_VALUE);
      for (Member member : driver.getMembers()) {
        // A silent holder slows many commits, so an overload does not excuse a worker that was
        // found silent before it.
        boolean isSilent =
            silentWorkers.isSilentFor(member.nodeId(), timeoutMillis)
                || (overloadMillis == 0
                    && silentWorkers.checkMember(
                        member.nodeId(), driver.getBarrierAgeMillis(), timeoutMillis));
        if (isSilent
            && driver.isActive()
            && hasSpareWorker(driver, worker -> !silentWorkers.isInSilentDomain(worker))) {
          requireNonNull(supervisors.get(driver.getViewId())).leaveSilentMember(member.nodeId());
        }
      }
    }
  }

  private void checkStalledTerm(TermDriver driver) {
    List<String> memberIds = listMemberIds(driver);
    if (memberIds.stream().anyMatch(context.membership()::isAwaitedAfterOutage)) {
      // The membership bounds this wait, and not the progress timeout.
      driver.handleEvent(new TermEvent.TaskAdvanced(driver.getTaskId(0)));
    } else if (driver.getBarrierAgeMillis() >= CoordinatorTiming.STALLED_BARRIER.getMillis()) {
      logLinks.checkWorkers(memberIds);
    }
  }

  /**
   * Returns by how much the barriers of a third of the views are late without a slow member. This
   * shows a sudden overload before any commit does.
   */
  private long computeSurgeMillis(List<TermDriver> lateTerms) {
    long[] ages =
        lateTerms.stream()
            .filter(
                driver ->
                    listMemberIds(driver).stream()
                        .allMatch(
                            nodeId ->
                                context.membership().hasSession(nodeId)
                                    && !degraded.isSlow(nodeId)))
            .mapToLong(TermDriver::getBarrierAgeMillis)
            .sorted()
            .toArray();
    int index = ages.length - 1 - scheduledViews.size() / 3;
    return index < 0
        ? 0
        : Math.min(
            ages[index] - CoordinatorTiming.LATE_BARRIER.getMillis(),
            CoordinatorTiming.MAX_OVERLOAD_DELAY.getMillis());
  }

  /**
   * A link that lacks bandwidth can still pass pings promptly. Returns whether a host was degraded:
   * one with two thirds of its views stalled, and nine tenths of all stalled views.
   */
  private boolean checkStalledHost(List<TermDriver> lateTerms) {
    List<TermDriver> stalledTerms =
        lateTerms.stream()
            .filter(
                driver ->
                    driver.getBarrierAgeMillis() >= CoordinatorTiming.STALLED_HOST.getMillis()
                        && context
                                .state()
                                .getChannelHolds()
                                .getOrDefault(driver.getTaskId(0).viewId(), 0L)
                            == 0)
            .toList();
    if (stalledTerms.size() < MIN_STALLED_VIEW_COUNT || overloadMillis + surgeMillis > 0) {
      return false;
    }
    Map.Entry<String, Long> host =
        Collections.max(
            stalledTerms.stream()
                .flatMap(this::streamHostIds)
                .collect(
                    Collectors.groupingBy(hostId -> hostId, TreeMap::new, Collectors.counting()))
                .entrySet(),
            Map.Entry.comparingByValue());
    long hostedCount =
        scheduledViews.stream()
            .map(ViewSupervisor::findActiveDriver)
            .filter(Objects::nonNull)
            .flatMap(this::streamHostIds)
            .filter(host.getKey()::equals)
            .count();
    return 10 * host.getValue() >= 9L * stalledTerms.size()
        && 3 * host.getValue() >= 2 * hostedCount
        && 2 * hostedCount <= scheduledViews.size()
        && degraded.degradeStalledHost(host.getKey());
  }

  private Stream<String> streamHostIds(TermDriver driver) {
    return listMemberIds(driver).stream()
        .map(nodeId -> context.state().getNodes().getNode(nodeId).getHostId())
        .distinct();
  }

  private void leaveDegradedWorkers(TermDriver driver) {
    listMemberIds(driver).stream()
        .filter(degraded::isDegraded)
        .forEach(
            nodeId ->
                resetView(
                    driver,
                    nodeId,
                    new TermEvent.ResetRequired(
                        "worker "
                            + nodeId
                            + (degraded.isPartitionedFromLog(nodeId)
                                ? " cannot reach the log"
                                : " is degraded"))));
  }

  private Stream<TermDriver> streamTerms() {
    return supervisors.values().stream()
        .map(ViewSupervisor::findActiveDriver)
        .filter(Objects::nonNull);
  }

  private boolean isLate(TermDriver driver) {
    return driver.getBarrierAgeMillis()
            >= CoordinatorTiming.LATE_BARRIER.getMillis() + 2 * overloadMillis
        || !driver.getMembers().stream()
            .allMatch(member -> context.membership().hasSession(member.nodeId()));
  }

  private void checkLinks(TermDriver driver) {
    List<String> memberIds = listMemberIds(driver);
    memberIds.forEach(
        sourceId -> links.checkLinks(sourceId, memberIds, degraded.getReferenceIds()));
  }

  /**
   * Members on the host of {@code reporterId} report first, because a tie moves the other end. A
   * record covers all workers of two hosts and outlasts the outage, so it ends a term only if it is
   * recent and the view has stalled.
   */
  private void handleBrokenLinks(String reporterId) {
    NodeTable nodes = context.state().getNodes();
    String hostId = nodes.getNode(reporterId).getHostId();
    long checkIntervalMillis = CoordinatorTiming.LINK_TIMEOUT.getMillis() / 2;
    long sinceMillis = context.clock().getMillis() - checkIntervalMillis;
    for (TermDriver driver :
        streamTerms().filter(term -> term.getBarrierAgeMillis() >= checkIntervalMillis).toList()) {
      List<String> memberIds =
          listMemberIds(driver).stream()
              .sorted(
                  Comparator.comparing(nodeId -> !nodes.getNode(nodeId).getHostId().equals(hostId)))
              .toList();
      for (String sourceId : memberIds) {
        Predicate<String> isBroken =
            peerId -> context.brokenLinks().isBrokenSince(sourceId, peerId, sinceMillis);
        List<String> referenceIds =
            degraded.getReferenceIds().stream().filter(peerId -> !peerId.equals(sourceId)).toList();
        Stream.concat(
                memberIds.stream(),
                referenceIds.stream().allMatch(isBroken) ? referenceIds.stream() : Stream.empty())
            .filter(isBroken)
            .findFirst()
            .ifPresent(
                peerId -> resetView(driver, sourceId, createLinkFailure(driver, sourceId, peerId)));
      }
    }
  }

  private static TermEvent createLinkFailure(TermDriver driver, String sourceId, String peerId) {
    return new TermEvent.TaskStopped(
        new TaskFailed(
            driver.getTaskId(listMemberIds(driver).indexOf(sourceId)),
            FailureKind.PEER_UNREACHABLE,
            SqlState.CONNECTION_FAILURE,
            "worker " + peerId + " does not answer worker " + sourceId,
            peerId));
  }

  private void resetView(TermDriver driver, String nodeId, TermEvent event) {
    ViewMember key = createKey(driver, nodeId);
    if (driver.isActive()
        && !backoffEndMillis.containsKey(key)
        && (hasSpareWorker(driver, _ -> true) || degraded.isPartitionedFromLog(nodeId))) {
      backoffEndMillis.put(
          key, context.clock().getMillis() + CoordinatorTiming.FAILOVER_BACKOFF.getMillis());
      driver.handleEvent(event);
    }
  }

  private boolean hasSpareWorker(TermDriver driver, Predicate<NodeRecord> isUsable) {
    return context.state().getNodes().listWorkers().stream()
        .anyMatch(
            worker ->
                context.membership().hasSession(worker.getNodeId())
                    && !context.isDeprioritized(worker)
                    && isUsable.test(worker)
                    && !driver.getMembers().contains(worker.toMember()));
  }

  private static ViewMember createKey(TermDriver driver, String nodeId) {
    return new ViewMember(driver.getTaskId(0).viewId(), nodeId);
  }

  private static List<String> listMemberIds(TermDriver driver) {
    return driver.getMembers().stream().map(Member::nodeId).toList();
  }
}
