package io.termflow.coordinator.cut;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.ClusterState;
import io.termflow.coordinator.state.RetainedEpochs.PinnedEpoch;
import io.termflow.coordinator.state.ViewInputs;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.logclient.LogClient;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.EpochInput;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the epochs of views on views, and of their inputs, start and where they end. All of
 * its state belongs to one leader; the next one starts from the committed epochs.
 */
public final class CutPlanner {
  /** A dependent repeats its epoch only after inputs with the longest interval would have one. */
  private static final long INPUT_TIMEOUT_MILLIS =
      CoordinatorTiming.MAX_EPOCH_INTERVAL.getMillis() + 50;

  /** The leader's running views. */
  public interface Views {
    /** Returns the time for a new epoch. */
    long getEpochTimeMicros();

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
  private final Map<Long, Set<Long>> dependentIds = new HashMap<>();

  /** The input views of each dependent, in the order of the dependents' ids. */
  private final Map<Long, List<Long>> inputIds = new TreeMap<>();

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

  /**
   * Follows the creation or drop of views, before any of them starts a term.
   *
   * @param relationIds must include the created and the dropped views, in ascending order
   */
  public void synchronizeViews(Collection<Long> relationIds) {
    boolean areGroupsOutdated = false;
    for (long viewId : relationIds) {
      if (state.findView(viewId) == null) {
        removeView(viewId);
        areGroupsOutdated |= groupsByView.containsKey(viewId);
      } else if (!dependents.containsKey(viewId)) {
        List<ViewRecord> inputs = state.listInputViews(viewId);
        if (!inputs.isEmpty()) {
          addDependent(viewId, inputs);
        }
        areGroupsOutdated |= inputs.size() > 1;
      }
    }
    if (areGroupsOutdated) {
      updateGroups();
    }
  }

  /** Returns the views that read the view directly, in the order of their ids. */
  public Set<Long> getDependentIds(long viewId) {
    return Collections.unmodifiableSet(dependentIds.getOrDefault(viewId, Set.of()));
  }

  private void removeView(long viewId) {
    dependents.remove(viewId);
    inputMillis.remove(viewId);
    backloggedIds.remove(viewId);
    for (long inputId : Objects.requireNonNullElse(inputIds.remove(viewId), List.<Long>of())) {
      dependentIds.computeIfPresent(
          inputId, (_, ids) -> ids.remove(viewId) && ids.isEmpty() ? null : ids);
    }
  }

  private void updateGroups() {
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
    inputIds.put(viewId, inputs.stream().map(ViewRecord::viewId).toList());
    inputs.forEach(
        input -> dependentIds.computeIfAbsent(input.viewId(), _ -> new TreeSet<>()).add(viewId));
    // While an input is suspended, only the epochs that other dependents have pinned can match.
    boolean hasSuspendedInput = ViewInputs.findSuspendedInput(state, viewId) != null;
    for (PinnedEpoch pin :
        hasSuspendedInput ? state.getRetainedEpochs().listPins() : List.<PinnedEpoch>of()) {
      if (inputs.stream().anyMatch(input -> input.viewId() == pin.viewId())) {
        Candidate candidate = createCandidate(pin, pin.epoch().getFreshMicros());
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
    for (Map.Entry<Long, List<Long>> dependent : inputIds.entrySet()) {
      long viewId = dependent.getKey();
      if (dependent.getValue().size() < 2) {
        continue;
      }
      Set<Long> upstreamIds = new TreeSet<>();
      ViewInputs.listUpstreamViews(state, viewId)
          .forEach(upstream -> upstreamIds.add(upstream.viewId()));
      Map<Long, Set<Long>> merged = new TreeMap<>(Map.of(viewId, upstreamIds));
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
    for (long dependentId : getDependentIds(viewId)) {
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

  /** Returns the epochs of the view that a dependent may yet choose; an epoch may repeat. */
  public List<CommittedEpoch> listCandidateEpochs(long viewId) {
    return getDependentIds(viewId).stream()
        .flatMap(id -> requireNonNull(dependents.get(id)).getCandidates().streamEpochs(viewId))
        .toList();
  }
}
