package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.placement.Placer;
import io.termflow.coordinator.state.Change;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.model.ViewState;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Starts the resets that no failure causes, a few views at a time: to drain workers, to rebalance
 * on request or onto workers that have joined, and to raise the parallelism of views that have
 * outgrown it.
 */
final class TaskMover {
  static final String REBALANCE_CAUSE = "rebalance";
  private static final int MAX_CONCURRENT_MOVES = 4;
  private static final double MAX_DEMAND_BESIDE_RESCALE = 0.5;

  private final LeaderContext context;
  private final Map<Long, ViewSupervisor> supervisors;
  private final DormantViews dormantViews;
  private final Supplier<Placer> placerFactory;
  private final ParallelismPolicy parallelismPolicy;
  private final JoinedWorkers joinedWorkers;
  private final OverloadRelief overloadRelief = new OverloadRelief();
  private final Map<Long, Long> moveStartMillis = new HashMap<>();

  /** Moving each view at most once makes a rebalance finish. */
  private final Set<Long> rebalancedViewIds = new HashSet<>();

  /** When a rebalance stops waiting for {@link #isPlacementSettled}. */
  private long rebalanceDeadlineMillis = CoordinatorTiming.MOVE_TIMEOUT.getMillis();

  TaskMover(
      LeaderContext context,
      Map<Long, ViewSupervisor> supervisors,
      DormantViews dormantViews,
      Supplier<Placer> placerFactory) {
    this.context = context;
    parallelismPolicy = new ParallelismPolicy(context.schedulingSettings().defaultParallelism());
    this.supervisors = supervisors;
    this.dormantViews = dormantViews;
    this.placerFactory = placerFactory;
    joinedWorkers = new JoinedWorkers(context);
  }

  /** Returns whether an idle view gives no reason for a move of its own. */
  boolean canIgnoreIdleView(ViewSupervisor supervisor) {
    return supervisor.getMeter().hasNoLoad()
        && parallelismPolicy.isFinalWithoutLoad(supervisor.getView());
  }

  /** Follows the activation of a view that was dormant on {@code members}. */
  void handleActivation(long viewId, List<Member> members) {
    joinedWorkers.recordMembers(viewId, members);
  }

  /** Called once a second. */
  void startMoves() {
    if (!context.areAllWorkersKnown()) {
      return;
    }
    long nowMillis = context.clock().getMillis();
    moveStartMillis
        .entrySet()
        .removeIf(
            move -> {
              ViewSupervisor supervisor = supervisors.get(move.getKey());
              return supervisor == null
                  || supervisor.isRunning()
                  || nowMillis - move.getValue() > CoordinatorTiming.MOVE_TIMEOUT.getMillis();
            });
    List<ViewSupervisor> activeViews = selectRunningViews(dormantViews.getActiveViews());
    if (context.state().getNodes().getNodes().stream()
        .anyMatch(node -> node.isAlive() && node.isDraining())) {
      drainWorkers(selectRunningViews(supervisors.values()));
    }
    Placer placer = placerFactory.get();
    int workerCount = placer.getTaskCounts().size();
    boolean isGeneralOverload =
        new ClusterLoad(activeViews, dormantViews, placer, context.loop().getWallMicros())
            .isOverloaded();
    overloadRelief.observeWorkers(activeViews, placer, isGeneralOverload, nowMillis);
    Set<String> joinedIds = joinedWorkers.pollTargetIds(dormantViews.getActiveViews());
    boolean isRebalancing = context.state().isRebalancing() || !joinedIds.isEmpty();
    if (!isRebalancing) {
      rebalancedViewIds.clear();
    }
    if (!isRebalancing || isPlacementSettled()) {
      rebalanceDeadlineMillis = nowMillis + CoordinatorTiming.MOVE_TIMEOUT.getMillis();
    }
    // A view that one worker cannot keep up with must be divided rather than moved.
    adjustParallelism(isGeneralOverload, workerCount, nowMillis);
    if (isRebalancing) {
      if (isPlacementSettled() || nowMillis >= rebalanceDeadlineMillis) {
        rebalanceViews(selectRunningViews(supervisors.values()), joinedIds);
      }
    } else if (joinedWorkers.isClusterStable() && overloadRelief.hasOverloadedWorker()) {
      relieveWorkers(selectRunningViews(supervisors.values()), nowMillis);
    }
  }

  private static List<ViewSupervisor> selectRunningViews(Collection<ViewSupervisor> views) {
    return views.stream().filter(ViewSupervisor::isRunning).toList();
  }

  private void relieveWorkers(List<ViewSupervisor> runningViews, long nowMillis) {
    while (moveStartMillis.size() < MAX_CONCURRENT_MOVES
        && overloadRelief.pollMove(runningViews, placerFactory.get(), nowMillis)
            instanceof OverloadRelief.Move move) {
      moveTasks(
          move.supervisor(),
          move.cause(),
          move.avoidedIds(),
          move.supervisor().getView().parallelism());
    }
  }

  /** Returns false while the task counts omit a suspected worker, or a view is in a failover. */
  private boolean isPlacementSettled() {
    return context.state().getNodes().listWorkers().stream()
            .noneMatch(
                worker ->
                    worker.isAlive()
                        && !context.isDeprioritized(worker)
                        && context.isSuspected(worker))
        && !isAnyViewRecovering();
  }

  /** A view that fails forever must not keep the others from moving. */
  private boolean isAnyViewRecovering() {
    return dormantViews.getActiveViews().stream()
        .anyMatch(
            supervisor ->
                !supervisor.isRunning()
                    && supervisor.getView().state() != ViewState.SUSPENDED
                    && supervisor.getIdleMillis() < CoordinatorTiming.MOVE_TIMEOUT.getMillis()
                    && !moveStartMillis.containsKey(supervisor.getView().viewId()));
  }

  private boolean canMove(ViewSupervisor supervisor) {
    return moveStartMillis.size() < MAX_CONCURRENT_MOVES && supervisor.isRunning();
  }

  private void moveTasks(
      ViewSupervisor supervisor, String cause, List<String> sourceIds, int parallelism) {
    moveStartMillis.put(supervisor.getView().viewId(), context.clock().getMillis());
    supervisor.moveTasks(cause, sourceIds, parallelism);
  }

  /** A quarantine for past failures can last minutes, so it does not exclude {@code worker}. */
  private boolean canReceiveDrainedTasks(NodeRecord worker) {
    return !worker.isDraining()
        && context.membership().hasSession(worker.getNodeId())
        && !context.isSuspected(worker)
        && !context.membership().getDegradedWorkers().isDegraded(worker.getNodeId());
  }

  private void drainWorkers(List<ViewSupervisor> runningViews) {
    if (context.state().getNodes().listWorkers().stream().noneMatch(this::canReceiveDrainedTasks)) {
      return;
    }
    for (ViewSupervisor supervisor : runningViews) {
      ViewRecord view = supervisor.getView();
      List<String> drainingIds =
          view.getMemberIds().stream()
              .filter(id -> context.state().getNodes().getNode(id).isDraining())
              .toList();
      if (!drainingIds.isEmpty() && canMove(supervisor)) {
        moveTasks(
            supervisor,
            "draining " + String.join(", ", drainingIds),
            drainingIds,
            view.parallelism());
      }
    }
  }

  private void rebalanceViews(List<ViewSupervisor> runningViews, Set<String> joinedIds) {
    Placer placer = placerFactory.get();
    Map<String, Integer> taskCounts = placer.getTaskCounts();
    boolean isRequested = context.state().isRebalancing();
    double fairCount = Math.max(1, Math.floor(placer.getMeanTaskCount()));
    if (taskCounts.isEmpty()) {
      return;
    }
    // Tasks of the busiest workers move first.
    List<ViewSupervisor> orderedViews =
        runningViews.stream()
            .sorted(
                Comparator.comparingInt(
                    supervisor ->
                        -taskCounts.getOrDefault(
                            findBusiestMember(supervisor.getView(), taskCounts), 0)))
            .toList();
    for (ViewSupervisor supervisor : orderedViews) {
      if (canMove(supervisor) && !rebalancedViewIds.contains(supervisor.getView().viewId())) {
        ViewRecord view = supervisor.getView();
        boolean lacksTasks = view.members().size() < view.parallelism();
        long taskBytes = view.getStateBytes() / view.members().size();
        rebalanceView(
            supervisor,
            taskCounts,
            nodeId ->
                (isRequested
                        || (joinedIds.contains(nodeId)
                            && joinedWorkers.canReceiveView(nodeId, view.viewId())
                            && (lacksTasks || taskCounts.getOrDefault(nodeId, 0) < fairCount)))
                    && placer.canAdmitTask(nodeId, taskBytes));
      }
    }
    if (moveStartMillis.isEmpty()) {
      rebalancedViewIds.clear();
      // A quarantined or draining worker gets its share later.
      joinedWorkers.removeWorkers(taskCounts.keySet());
      if (isRequested) {
        context.proposer().proposeChange(new Change.FinishRebalance(), _ -> {});
      }
    }
  }

  private static String findBusiestMember(ViewRecord view, Map<String, Integer> taskCounts) {
    return Collections.max(
        view.getMemberIds(), Comparator.comparingInt(id -> taskCounts.getOrDefault(id, 0)));
  }

  private void rebalanceView(
      ViewSupervisor supervisor, Map<String, Integer> taskCounts, Predicate<String> isTarget) {
    ViewRecord view = supervisor.getView();
    List<String> memberIds = view.getMemberIds();
    Map.Entry<String, Integer> target =
        taskCounts.entrySet().stream()
            .filter(entry -> !memberIds.contains(entry.getKey()) && isTarget.test(entry.getKey()))
            .min(Map.Entry.comparingByValue())
            .orElse(null);
    if (target == null) {
      return;
    }
    List<String> sourceIds = new ArrayList<>();
    String busiestId = findBusiestMember(view, taskCounts);
    if (taskCounts.getOrDefault(busiestId, 0) >= target.getValue() + 2) {
      sourceIds.add(busiestId);
      taskCounts.merge(busiestId, -1, Integer::sum);
    } else if (memberIds.size() >= view.parallelism()) {
      return;
    }
    taskCounts.merge(target.getKey(), 1, Integer::sum);
    rebalancedViewIds.add(view.viewId());
    moveTasks(supervisor, REBALANCE_CAUSE, sourceIds, view.parallelism());
  }

  private void adjustParallelism(boolean isGeneralOverload, int workerCount, long nowMillis) {
    long wallMicros = context.loop().getWallMicros();
    // Views that are moving count towards the load, and the task budget.
    List<ParallelismPolicy.Sample> samples =
        dormantViews.getActiveViews().stream()
            .filter(
                supervisor ->
                    supervisor.findActiveDriver() != null
                        && supervisor.getView().committed() != null)
            .map(
                supervisor ->
                    ParallelismPolicy.Sample.create(
                        supervisor, context.state().getNodes(), nowMillis, wallMicros))
            .toList();
    parallelismPolicy.setDormantViews(dormantViews.getViewCount(), dormantViews.getTaskCount());
    boolean isRecovering = isAnyViewRecovering();
    parallelismPolicy
        .decideIncreases(samples, isRecovering || isGeneralOverload, workerCount, nowMillis)
        .forEach(this::startRescale);
    if (!isRecovering
        && moveStartMillis.isEmpty()
        && parallelismPolicy.decideReduction(samples, nowMillis)
            instanceof ParallelismPolicy.Decision decision) {
      startRescale(decision);
    }
  }

  private void startRescale(ParallelismPolicy.Decision decision) {
    ViewSupervisor supervisor = requireNonNull(supervisors.get(decision.viewId()));
    if (canMove(supervisor)) {
      // Preparing a new task beside a saturated one would slow both.
      boolean isSaturated =
          supervisor.getMeter().getDemand()
              > MAX_DEMAND_BESIDE_RESCALE * supervisor.getView().members().size();
      moveTasks(
          supervisor,
          decision.cause(),
          isSaturated ? supervisor.getView().getMemberIds() : List.of(),
          decision.parallelism());
    }
  }
}
