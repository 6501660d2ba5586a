package io.termflow.coordinator.cut;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochInput;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the epochs of views on views, and of their inputs, start and where they end. All of
 * its state belongs to one leader; the next one starts from the committed epochs.
 */
public final class CutPlanner {
  /** An epoch that is further ahead of the cluster's time has followed wrong clocks. */
  public static final long MAX_TIME_LEAD_MICROS = 60_000_000;

  /** A dependent repeats its epoch only after inputs with the longest interval would have one. */
  private static final long INPUT_TIMEOUT_MILLIS =
      CoordinatorTiming.MAX_EPOCH_INTERVAL.getMillis() + 50;

  /** The leader's running views. */
  public interface Views {
    /** Returns the time for a new epoch. */
    long getEpochTimeMicros();

    /** Returns whether the committed epoch of {@code view} has followed wrong clocks. */
    default boolean isAhead(@Nullable ViewRecord view) {
      return view != null
          && view.committed() != null
          && view.committed().timeMicros() > getEpochTimeMicros() + MAX_TIME_LEAD_MICROS;
    }

    /**
     * Returns whether the time of wrong clocks can do the view no harm, because it or the view that
     * it will replace already has such a time.
     */
    default boolean canRunAhead(ClusterState state, long viewId) {
      return isAhead(state.findView(viewId))
          || (state.findView(viewId) != null
              && state
                      .getCatalog()
                      .findRelation(
                          state
                              .getCatalog()
                              .getView(viewId)
                              .name()
                              .replace(Relation.REPLACEMENT_SUFFIX, ""))
                  instanceof Relation.View replaced
              && isAhead(state.findView(replaced.id())));
    }

    /** Returns the wall time up to which the view's committed epoch contains all input. */
    long getFreshMicros(long viewId);

    long getLatencyMillis(long viewId);

    /** Returns the freshness that sets the view's epoch interval at the moment. */
    Freshness getPace(long viewId);

    /** Returns whether {@link #openEpoch} would send a barrier at once. */
    boolean canOpenEpoch(long viewId);

    /** Starts an epoch as soon as possible; does nothing if the view is not running. */
    void openEpoch(long viewId);
  }

  /**
   * A term's request for the plan of its next epoch.
   *
   * @param openEpoch the last uncommitted epoch
   * @param isRebuilding whether the epoch starts from an empty state, although one has committed
   */
  public record Request(long viewId, @Nullable EpochPlan openEpoch, boolean isRebuilding) {}

  private final LeaderContext context;
  private final ClusterState state;
  private final LogClient log;
  private final Views views;
  private final SourceCommitPlanner sourceCommits;
  private final Map<Long, DependentPlanner> dependents = new HashMap<>();

  /** By input view. */
  private final Map<Long, List<Long>> dependentIds = new HashMap<>();

  /** By the id of each member, and of each dependent for which the group exists. */
  private final Map<Long, CutGroup> groupsByView = new HashMap<>();

  /** By dependent, when its inputs last started one of its epochs. */
  private final Map<Long, Long> inputMillis = new HashMap<>();

  private final Set<Long> backloggedIds = new HashSet<>();
  private List<CutGroup> groups = List.of();

  public CutPlanner(LeaderContext context, LogClient log, Views views) {
    this.context = context;
    state = context.state();
    this.log = log;
    this.views = views;
    sourceCommits = new SourceCommitPlanner(state);
  }

  /** Follows the creation or drop of views, before any of them starts a term. */
  public void synchronizeWithCatalog() {
    for (Set<Long> viewIds : List.of(dependents.keySet(), inputMillis.keySet(), backloggedIds)) {
      viewIds.removeIf(viewId -> state.findView(viewId) == null);
    }
    dependentIds.clear();
    for (ViewRecord view : state.getViews()) {
      List<ViewRecord> inputs = state.listInputViews(view.viewId());
      inputs.forEach(
          input ->
              dependentIds
                  .computeIfAbsent(input.viewId(), _ -> new ArrayList<>())
                  .add(view.viewId()));
      if (!inputs.isEmpty() && !dependents.containsKey(view.viewId())) {
        addDependent(view.viewId(), inputs);
      }
    }
    groups = partitionViews().stream().map(this::getOrCreateGroup).toList();
    groupsByView.clear();
    for (CutGroup group : groups) {
      group.getMemberIds().forEach(id -> groupsByView.put(id, group));
      group.getUpstreamIds().keySet().forEach(id -> groupsByView.put(id, group));
    }
  }

  private void addDependent(long viewId, List<ViewRecord> inputs) {
    DependentPlanner dependent =
        new DependentPlanner(state, sourceCommits, viewId, views.getFreshMicros(viewId));
    dependents.put(viewId, dependent);
    // While an input is suspended, only the epochs that other dependents have pinned can match.
    boolean hasSuspendedInput = ViewInputs.findSuspendedInput(state, viewId) != null;
    for (PinnedEpoch pin : state.getRetainedEpochs().listPins()) {
      if (hasSuspendedInput && inputs.stream().anyMatch(input -> input.viewId() == pin.viewId())) {
        Candidate candidate = createCandidate(pin, pin.epoch().timeMicros());
        if (candidate != null) {
          dependent.getCandidates().addCandidate(candidate, _ -> false);
        }
      }
    }
    for (ViewRecord input : inputs) {
      Candidate candidate = findCandidate(input);
      if (candidate != null) {
        dependent.getCandidates().addCandidate(candidate, _ -> false);
      }
    }
  }

  /** Returns, for each group, the upstream views of its dependents with several input views. */
  private List<Map<Long, Set<Long>>> partitionViews() {
    List<Map<Long, Set<Long>>> partitions = new ArrayList<>();
    for (ViewRecord view : state.getViews()) {
      if (state.listInputViews(view.viewId()).size() < 2) {
        continue;
      }
      Set<Long> upstreamIds = new TreeSet<>();
      ViewInputs.listUpstreamViews(state, view.viewId())
          .forEach(upstream -> upstreamIds.add(upstream.viewId()));
      Map<Long, Set<Long>> merged = new TreeMap<>(Map.of(view.viewId(), upstreamIds));
      for (var iterator = partitions.iterator(); iterator.hasNext(); ) {
        Map<Long, Set<Long>> other = iterator.next();
        if (other.values().stream().anyMatch(ids -> !Collections.disjoint(ids, upstreamIds))) {
          merged.putAll(other);
          iterator.remove();
        }
      }
      partitions.add(merged);
    }
    return partitions;
  }

  private CutGroup getOrCreateGroup(Map<Long, Set<Long>> upstreamIds) {
    for (CutGroup group : groups) {
      if (group.getUpstreamIds().equals(upstreamIds)) {
        return group;
      }
    }
    CutGroup group = new CutGroup(context, log, views, sourceCommits, upstreamIds);
    context.loop().execute(group::requestCut);
    return group;
  }

  /**
   * Returns null without an epoch that states its whole cut. Release 1c89524 did not record the
   * offsets of the tables that a view reads through other views.
   */
  private @Nullable Candidate findCandidate(ViewRecord view) {
    PinnedEpoch served = state.getRetainedEpochs().findServedEpoch(view);
    return served == null ? null : createCandidate(served, views.getFreshMicros(view.viewId()));
  }

  private @Nullable Candidate createCandidate(PinnedEpoch pin, long freshMicros) {
    Cut cut = Cut.fromEpoch(state, pin.epoch(), freshMicros);
    return ViewInputs.listBaseTables(state, pin.viewId()).stream()
            .allMatch(table -> cut.hasTable(table.id()))
        ? new Candidate(pin, cut)
        : null;
  }

  /** Returns whether the view reads another view, or is read by one. */
  public boolean isConnected(long viewId) {
    return dependents.containsKey(viewId) || dependentIds.containsKey(viewId);
  }

  public void handleTick() {
    groups.forEach(group -> group.handleTick(context.clock().getMillis()));
  }

  /**
   * Returns whether cuts or commits of its inputs start the view's epochs, instead of its timer.
   */
  public boolean isPacingView(long viewId) {
    if (!dependents.containsKey(viewId)) {
      return groupsByView.containsKey(viewId);
    }
    Long lastMillis = inputMillis.get(viewId);
    return lastMillis != null && context.clock().getMillis() - lastMillis < INPUT_TIMEOUT_MILLIS;
  }

  /** Starts an epoch with the current input. That of a dependent follows those of its inputs. */
  public void requestEpoch(long viewId) {
    CutGroup group = groupsByView.get(viewId);
    if (group != null) {
      group.requestCut();
    } else if (dependents.containsKey(viewId)) {
      state.listInputViews(viewId).forEach(input -> requestEpoch(input.viewId()));
    } else {
      views.openEpoch(viewId);
    }
  }

  public void handleTermStart(long viewId) {
    DependentPlanner dependent = dependents.get(viewId);
    CutGroup group = groupsByView.get(viewId);
    if (dependent != null) {
      dependent.startTerm(views.getFreshMicros(viewId));
    }
    if (group != null) {
      group.discardTargets(viewId);
    }
  }

  /** Offers the view's new epoch to its dependents, and starts those that can use it. */
  public void handleCommit(long viewId, EpochPlan plan, boolean hasBacklog) {
    if (!isConnected(viewId)) {
      return;
    }
    if (hasBacklog) {
      backloggedIds.add(viewId);
    } else if (plan.freshMicros() != EpochPlan.UNCHANGED) {
      backloggedIds.remove(viewId);
    }
    ViewRecord view = requireNonNull(state.findView(viewId));
    CutGroup group = groupsByView.get(viewId);
    Candidate candidate =
        ViewInputs.getReportedState(state, view) == ViewState.SUSPENDED
            ? null
            : findCandidate(view);
    if (candidate == null) {
      if (group != null) {
        group.discardTargets(viewId);
      }
      return;
    }
    if (group != null) {
      group.recordCommit(candidate);
    }
    for (long dependentId : dependentIds.getOrDefault(viewId, List.of())) {
      DependentPlanner dependent = requireNonNull(dependents.get(dependentId));
      dependent
          .getCandidates()
          .addCandidate(candidate, older -> group != null && group.isTargetEpoch(older));
      if (dependent.hasNewInput(findTargetCut(dependentId))) {
        inputMillis.put(dependentId, context.clock().getMillis());
        views.openEpoch(dependentId);
      }
    }
  }

  private @Nullable Cut findTargetCut(long viewId) {
    CutGroup group = groupsByView.get(viewId);
    return group == null ? null : group.findTargetCut(viewId, backloggedIds.contains(viewId));
  }

  /**
   * Returns null while a view waits for its first input epochs or snapshots, and throws {@link
   * TermflowException} if a suspended input rules them out.
   */
  public @Nullable EpochPlan planEpoch(Request request) {
    long viewId = request.viewId();
    boolean hasBacklog = backloggedIds.contains(viewId);
    DependentPlanner dependent = dependents.get(viewId);
    CutGroup group = groupsByView.get(viewId);
    Cut cut = group == null ? null : group.findNextCut(viewId, hasBacklog);
    EpochPlan plan;
    if (dependent != null) {
      plan = dependent.planEpoch(request, hasBacklog, findTargetCut(viewId), cut);
      if (plan == null && requireNonNull(state.findView(viewId)).committed() == null) {
        checkInputTimes(viewId);
      }
    } else if (cut != null) {
      plan =
          new EpochPlan(
              cut.timeMicros(), cut.freshMicros(), EpochInput.createBounded(cut.listOffsets()));
    } else {
      plan =
          new EpochPlan(
              views.getEpochTimeMicros(), context.loop().getWallMicros(), EpochInput.UNBOUNDED);
    }
    plan = plan == null ? null : sourceCommits.requireCommits(request, plan, cut);
    if (group != null
        && cut != null
        && plan != null
        && Cut.create(plan.timeMicros(), 0, plan.input().requiredOffsets().stream())
            .matchesCut(cut)) {
      group.recordBarrier(viewId, cut);
    }
    if (group != null && (plan == null || plan.freshMicros() == EpochPlan.UNCHANGED)) {
      group.discardUnreachableTargets(viewId, hasBacklog);
    }
    return plan;
  }

  /** The inputs have no common time if only some of them are ahead. */
  private void checkInputTimes(long viewId) {
    List<ViewRecord> upstream = ViewInputs.listUpstreamViews(state, viewId);
    List<ViewRecord> aheadViews = upstream.stream().filter(views::isAhead).toList();
    if (!aheadViews.isEmpty()
        && upstream.stream()
            .anyMatch(
                view -> view.committed() != null && !views.canRunAhead(state, view.viewId()))) {
      throw new TermflowException(
          SqlState.VIEW_TIME_AHEAD,
          "its inputs have no common now(), because that of materialized view \"%s\" is over a minute ahead of the hosts' clocks; replace that view first with rebuild = true, and with allow_removed_rows = true if the log does not retain its input"
              .formatted(state.getCatalog().getView(aheadViews.getFirst().viewId()).name()));
    }
  }

  /** Returns the epochs of the view that a dependent may yet choose; an epoch may repeat. */
  public List<CommittedEpoch> listCandidateEpochs(long viewId) {
    return dependentIds.getOrDefault(viewId, List.of()).stream()
        .flatMap(id -> requireNonNull(dependents.get(id)).getCandidates().streamEpochs(viewId))
        .toList();
  }
}
