package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeRecord;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.HolderPolicy;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.message.TaskMessage.WarmUpView;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.PartitionRange;
import io.termflow.protocol.model.Relation;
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

/**
 * Has each worker compile the code of the views that it may have to recover: those whose
 * checkpoints it holds, or any view if it has few tasks, as after a restart. Views with the same
 * operators and types need the same code, so a worker runs one of them.
 */
final class WarmUpScheduler {
  /** A lighter view has too few rows to compile anything, or to be slow without that. */
  private static final double MIN_BUSY_FRACTION = 0.002;

  /** Keeps warm-up runs out of a recovery, and out of a change of leader. */
  private static final long MIN_TERM_AGE_MILLIS = 1500;

  private static final int MAX_REQUESTS_PER_ROUND = 24;
  private static final int MAX_REQUESTS_PER_SATURATED_ROUND = 2;
  private static final int MAX_REQUESTS_PER_SPARE_WORKER = 4;

  private final LeaderContext context;
  private final DormantViews dormantViews;
  private final Map<Member, Set<Integer>> warmShapes = new HashMap<>();
  private final Map<Long, Integer> shapesByView = new HashMap<>();

  /** The receivers of the current round's requests, with repetitions. */
  private final List<String> receiverIds = new ArrayList<>();

  private int roundRequestLimit;

  WarmUpScheduler(LeaderContext context, DormantViews dormantViews) {
    this.context = context;
    this.dormantViews = dormantViews;
  }

  /** Called once a second. */
  void startWarmUps() {
    NodeTable nodes = context.state().getNodes();
    warmShapes.keySet().removeIf(member -> !nodes.isAlive(member));
    shapesByView.keySet().removeIf(viewId -> context.state().findView(viewId) == null);
    receiverIds.clear();
    Collection<ViewSupervisor> supervisors = dormantViews.getActiveViews();
    roundRequestLimit =
        LoadMeter.isClusterSaturated(
                supervisors.stream().map(ViewSupervisor::getMeter).toList(),
                dormantViews.getViewCount())
            ? MAX_REQUESTS_PER_SATURATED_ROUND
            : MAX_REQUESTS_PER_ROUND;
    Map<String, Integer> taskCounts = new TreeMap<>();
    nodes
        .listWorkers()
        .forEach(
            worker ->
                taskCounts.put(worker.getNodeId(), dormantViews.getTaskCount(worker.getNodeId())));
    supervisors.forEach(
        supervisor ->
            supervisor
                .getView()
                .getMemberIds()
                .forEach(nodeId -> taskCounts.computeIfPresent(nodeId, (_, count) -> count + 1)));
    double meanTaskCount =
        taskCounts.values().stream().mapToInt(count -> count).average().orElse(0);
    taskCounts.values().removeIf(count -> count >= meanTaskCount / 2);
    for (ViewSupervisor supervisor : supervisors) {
      LoadMeter meter = supervisor.getMeter();
      if (supervisor.isRunning()
          && meter.getTotalBusyFraction() >= MIN_BUSY_FRACTION
          && meter.getAgeMillis(context.clock().getMillis()) >= MIN_TERM_AGE_MILLIS) {
        ViewRecord view = supervisor.getView();
        for (String nodeId : taskCounts.keySet()) {
          offerView(view, nodeId, MAX_REQUESTS_PER_SPARE_WORKER, 2 * meanTaskCount);
        }
        for (int taskIndex = 0; taskIndex < view.members().size(); taskIndex++) {
          for (String nodeId : CheckpointLocations.listHolders(nodes, view, taskIndex)) {
            offerView(view, nodeId, 1, Double.MAX_VALUE);
          }
        }
      }
    }
  }

  private void offerView(
      ViewRecord view, String nodeId, int maxRequestCount, double maxShapeCount) {
    if (receiverIds.size() >= roundRequestLimit || !context.membership().hasSession(nodeId)) {
      return;
    }
    NodeRecord worker = context.state().getNodes().getNode(nodeId);
    Set<Integer> shapes = warmShapes.computeIfAbsent(worker.toMember(), _ -> new HashSet<>());
    int shape =
        shapesByView.computeIfAbsent(
            view.viewId(),
            viewId -> hashShape(context.state().getCatalog().getView(viewId).plan().root()));
    if (shapes.size() < maxShapeCount
        && Collections.frequency(receiverIds, nodeId) < maxRequestCount
        && !context.isDeprioritized(worker)
        && shapes.add(shape)) {
      receiverIds.add(nodeId);
      requestWarmUp(context, view.viewId(), requireNonNull(view.committed()), worker.toMember());
    }
  }

  /** Hashes the operators and column types of a plan, but not its expressions. */
  private static int hashShape(PlanNode node) {
    return Objects.hash(
        node.getClass().getName(),
        node.getOutputTypes().toString(),
        node.getInputs().stream().map(WarmUpScheduler::hashShape).toList());
  }

  /**
   * The warm-up run is like the rebuild of a view whose input starts at the end of {@code epoch}.
   */
  static void requestWarmUp(
      LeaderContext context, long viewId, CommittedEpoch epoch, Member worker) {
    RelationCatalog catalog = context.state().getCatalog();
    Relation.View view = catalog.getView(viewId);
    List<PartitionRange> offsets =
        epoch.offsets().stream()
            .map(
                range ->
                    new PartitionRange(
                        range.relationId(),
                        range.partition(),
                        range.endOffset(),
                        range.endOffset()))
            .toList();
    Deploy input =
        new Deploy(
            new TaskId(viewId, epoch.term(), 0),
            view.name(),
            view.plan(),
            catalog.listInputTables(viewId),
            List.of(context.state().getNodes().getNode(worker.nodeId()).toEndpoint()),
            new CommittedEpoch(
                epoch.term(),
                epoch.getTaskEpoch(),
                epoch.timeMicros(),
                offsets,
                List.of(),
                List.of()),
            List.of(),
            new HolderPolicy(List.of(), 1));
    context.membership().sendMessage(worker, new WarmUpView(input, epoch.checkpoints().size()));
  }
}
