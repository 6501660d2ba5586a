package io.termflow.coordinator.cut;

import io.termflow.coordinator.context.EpochTimer;
import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.Relation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Views that end their epochs on the same cuts: the upstream views of a dependent with several
 * input views, together with those of every such dependent that shares one of them. Cuts only steer
 * the views towards matching epochs; no result relies on a view having followed them.
 */
final class CutGroup {
  private final ClusterState state;
  private final CutPlanner.Views views;

  /** By the id of each dependent with several input views. */
  private final Map<Long, Set<Long>> upstreamIds;

  private final Set<Long> memberIds = new TreeSet<>();

  /** The members that read only tables; each cut starts an epoch of these. */
  private final Set<Long> sourceIds = new TreeSet<>();

  /** By the id of their dependent, oldest first. */
  private final Map<Long, CutTarget> targets = new LinkedHashMap<>();

  private final CutSeries series;
  private final EpochTimer timer;
  private @Nullable Cut latestCut;

  CutGroup(
      LeaderContext context,
      LogClient log,
      CutPlanner.Views views,
      SourceCommitPlanner sourceCommits,
      Map<Long, Set<Long>> upstreamIds) {
    state = context.state();
    this.views = views;
    this.upstreamIds = upstreamIds;
    upstreamIds.values().forEach(memberIds::addAll);
    memberIds.stream().filter(id -> state.listInputViews(id).isEmpty()).forEach(sourceIds::add);
    Supplier<List<Relation.Table>> tables =
        () ->
            memberIds.stream()
                .filter(id -> state.findView(id) != null)
                .flatMap(id -> state.getCatalog().listInputTables(id).stream())
                .distinct()
                .toList();
    series =
        new CutSeries(
            context.loop(),
            log,
            () -> tables.get().stream().filter(table -> table.source() == null).toList(),
            this::chooseTime,
            cut -> handleCut(cut.addRanges(sourceCommits.listLatestNumbers(tables.get()))));
    timer = context.createEpochTimer();
  }

  Map<Long, Set<Long>> getUpstreamIds() {
    return upstreamIds;
  }

  Set<Long> getMemberIds() {
    return memberIds;
  }

  /** Cuts follow the fastest source; the others skip some. */
  void handleTick(long nowMillis) {
    long latencyMillis = sourceIds.stream().mapToLong(views::getLatencyMillis).min().orElse(0);
    Freshness freshness =
        sourceIds.stream()
            .map(views::getPace)
            .reduce(Freshness::combineWith)
            .orElse(Freshness.DEFAULT);
    timer.limitDelay(nowMillis, freshness);
    if (nowMillis >= timer.getDueMillis()) {
      timer.scheduleNextEpoch(latencyMillis, freshness);
      requestCut();
    }
  }

  void requestCut() {
    series.requestCut();
  }

  /**
   * A view's time never decreases, so a cut before that of one source could not be common. The time
   * of wrong clocks would expire the rows of the other sources, so it counts only if all have it.
   */
  private long chooseTime() {
    boolean canAllRunAhead = sourceIds.stream().allMatch(id -> views.canRunAhead(state, id));
    long nowMicros = views.getEpochTimeMicros();
    long maxMicros = canAllRunAhead ? Long.MAX_VALUE : nowMicros + CutPlanner.MAX_TIME_LEAD_MICROS;
    long timeMicros =
        latestCut == null || latestCut.timeMicros() > maxMicros
            ? nowMicros
            : Math.max(nowMicros, latestCut.timeMicros());
    for (long sourceId : sourceIds) {
      ViewRecord source = state.findView(sourceId);
      if (source != null
          && source.committed() != null
          && source.committed().timeMicros() <= maxMicros) {
        timeMicros = Math.max(timeMicros, source.committed().timeMicros());
      }
    }
    return timeMicros;
  }

  private void handleCut(Cut cut) {
    if (memberIds.stream().anyMatch(id -> state.findView(id) == null)) {
      // A drop has dissolved the group during the fetch.
      return;
    }
    latestCut = cut;
    targets
        .values()
        .removeIf(
            target ->
                target.isReplaceable(sourceIds, views::canOpenEpoch) || !target.isReadable(state));
    upstreamIds.forEach((id, upstream) -> targets.putIfAbsent(id, new CutTarget(cut, upstream)));
    sourceIds.forEach(views::openEpoch);
  }

  /**
   * Returns the oldest cut that the view must not skip. A view that {@code hasBacklog} may end its
   * open epoch early, so it receives that cut until it has committed it.
   */
  @Nullable Cut findTargetCut(long viewId, boolean hasBacklog) {
    return targets.values().stream()
        .filter(target -> target.isAwaitingView(viewId))
        .filter(target -> hasBacklog || !target.hasOpenedEpoch(viewId))
        .map(CutTarget::getCut)
        .findFirst()
        .orElse(null);
  }

  /** Returns the cut up to which the view's next epoch reads its tables, or null for no limit. */
  @Nullable Cut findNextCut(long viewId, boolean hasBacklog) {
    Cut target = findTargetCut(viewId, hasBacklog);
    return target == null && memberIds.contains(viewId) ? latestCut : target;
  }

  void recordBarrier(long viewId, Cut cut) {
    for (CutTarget target : targets.values()) {
      if (target.isAwaitingView(viewId) && cut.matchesCut(target.getCut())) {
        target.recordBarrier(viewId);
      }
    }
  }

  /** A target ends when its dependent has reached it, or when an upstream view has missed it. */
  void recordCommit(Candidate epoch) {
    long viewId = epoch.pin().viewId();
    targets.computeIfPresent(
        viewId, (_, target) -> target.getCut().exceedsCut(epoch.cut()) ? target : null);
    targets
        .values()
        .removeIf(
            target -> target.isAwaitingView(viewId) && epoch.cut().exceedsCut(target.getCut()));
    for (CutTarget target : targets.values()) {
      if (target.isAwaitingView(viewId) && epoch.cut().matchesCut(target.getCut())) {
        target.recordCommit(epoch.pin());
      }
    }
  }

  /**
   * Called when the view has found no new input epochs. A target that its inputs have reached is
   * then unreachable: it had no offsets, and they ended at different ones. A view that {@code
   * hasBacklog} has ended its epoch before the target, and the input epoch of that cut can be gone.
   */
  void discardUnreachableTargets(long viewId, boolean hasBacklog) {
    List<ViewRecord> inputs = state.listInputViews(viewId);
    targets
        .entrySet()
        .removeIf(
            entry -> {
              CutTarget target = entry.getValue();
              return (entry.getKey() == viewId || target.isAwaitingView(viewId))
                  && (hasBacklog || !target.hasOpenedEpoch(viewId))
                  && inputs.stream().noneMatch(input -> target.isAwaitingView(input.viewId()));
            });
  }

  /** Lets the view go straight to the latest cut. */
  void discardTargets(long viewId) {
    targets.values().removeIf(target -> target.isAwaitingView(viewId));
    targets.remove(viewId);
  }

  boolean isTargetEpoch(Candidate candidate) {
    return targets.values().stream().anyMatch(target -> target.isReachedBy(candidate));
  }
}
