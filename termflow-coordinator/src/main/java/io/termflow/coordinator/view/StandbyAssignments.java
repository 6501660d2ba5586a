package io.termflow.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.termflow.coordinator.context.LeaderContext;
import io.termflow.coordinator.state.Member;
import io.termflow.coordinator.state.NodeTable;
import io.termflow.coordinator.state.ViewRecord;
import io.termflow.protocol.message.TaskMessage.AdvanceStandby;
import io.termflow.protocol.message.TaskMessage.DropStandby;
import io.termflow.protocol.message.TaskMessage.HolderPolicy;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.MemoryShares;
import io.termflow.protocol.timing.CoordinatorTiming;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a standby for each large task of one view, and announces every commit to it. This is not
 * replicated: a standby is only a cache of committed chunks, and the next leader usually chooses
 * the same worker.
 */
final class StandbyAssignments {
  /**
   * A worker runs only one task of a view, so promoting one of its standbys ends the others. They
   * are then all loaded again, one after the other, and a failure meanwhile waits for that.
   */
  private static final long MAX_SHARED_BYTES = 128 << 20;

  private final LeaderContext context;
  private final LongSupplier thresholdBytes;
  private final Map<Integer, Member> standbys = new TreeMap<>();
  private final Map<String, Long> refusalEndMillis = new HashMap<>();
  private boolean hasHandledCommit;

  /** {@code thresholdBytes} supplies the size from which a task is large. */
  StandbyAssignments(LeaderContext context, LongSupplier thresholdBytes) {
    this.context = context;
    this.thresholdBytes = thresholdBytes;
  }

  @Nullable String findNodeId(int taskIndex) {
    Member standby = standbys.get(taskIndex);
    return standby != null && context.state().getNodes().isAlive(standby) ? standby.nodeId() : null;
  }

  /** Before this leader's first commit, returns the worker that the previous one probably chose. */
  @Nullable String findLikelyNodeId(ViewRecord view, int taskIndex) {
    CommittedEpoch epoch = view.committed();
    if (hasHandledCommit
        || epoch == null
        || taskIndex >= epoch.checkpoints().size()
        || epoch.checkpoints().get(taskIndex).getRestoredBytes() < thresholdBytes.getAsLong()) {
      return findNodeId(taskIndex);
    }
    return CheckpointLocations.listHolders(context.state().getNodes(), view, taskIndex).stream()
        .filter(nodeId -> !epoch.owners().contains(nodeId))
        .findFirst()
        .orElse(null);
  }

  /** {@code policies} are the holder policies of the tasks, by task index. */
  void handleCommit(long viewId, Map<Integer, HolderPolicy> policies) {
    ViewRecord view = context.state().findView(viewId);
    CommittedEpoch epoch = view == null ? null : view.committed();
    if (view == null || epoch == null) {
      return;
    }
    hasHandledCommit = true;
    for (int taskIndex = 0; taskIndex < epoch.checkpoints().size(); taskIndex++) {
      // The lower threshold keeps a state near the limit from being loaded over and over.
      boolean isLarge =
          epoch.checkpoints().get(taskIndex).getRestoredBytes()
              >= thresholdBytes.getAsLong() / (standbys.containsKey(taskIndex) ? 2 : 1);
      HolderPolicy policy = policies.get(taskIndex);
      if (!isLarge) {
        assignStandby(viewId, taskIndex, null);
      } else if (policy != null) {
        Member standby = chooseStandby(view, epoch, taskIndex, policy);
        // For a smaller task, the scheduler's one run per plan shape and worker suffices.
        if (standby != null
            && !standbys.containsValue(standby)
            && epoch.checkpoints().get(taskIndex).stateBytes()
                >= context.standbyThresholdBytes() / 2) {
          WarmUpScheduler.requestWarmUp(context, viewId, epoch, standby);
        }
        assignStandby(viewId, taskIndex, standby);
      }
    }
    for (int taskIndex : List.copyOf(standbys.keySet())) {
      if (taskIndex < epoch.checkpoints().size()) {
        announceEpoch(
            new AdvanceStandby(
                viewId,
                taskIndex,
                epoch,
                false,
                context.state().getCatalog().listIndexKeys(viewId)));
      } else {
        assignStandby(viewId, taskIndex, null);
      }
    }
  }

  /**
   * Prefers the current standby, and then the holder that readers try first. A substitute holder
   * must fetch every chunk until it has become a holder, so it serves only if the others have large
   * standbys of this view.
   */
  private @Nullable Member chooseStandby(
      ViewRecord view, CommittedEpoch epoch, int taskIndex, HolderPolicy policy) {
    NodeTable nodes = context.state().getNodes();
    List<String> candidateIds = policy.candidates().stream().map(WorkerEndpoint::nodeId).toList();
    String currentId = findNodeId(taskIndex);
    Predicate<String> isUsable =
        nodeId ->
            candidateIds.contains(nodeId)
                && !epoch.owners().contains(nodeId)
                && context.membership().hasSession(nodeId)
                && !context.isDeprioritized(nodes.getNode(nodeId))
                && (nodeId.equals(currentId)
                    || context.clock().getMillis()
                        >= refusalEndMillis.getOrDefault(nodeId, Long.MIN_VALUE));
    List<String> orderedIds =
        new ArrayList<>(CheckpointLocations.listHolders(nodes, view, taskIndex));

    if (currentId != null) {
      orderedIds.addFirst(currentId);
    }
    Predicate<String> isOverfull = nodeId -> exceedsSharedLimit(epoch, taskIndex, nodeId);
    if (candidateIds.stream()
        .limit(policy.copyCount() - 1L)
        .noneMatch(isUsable.and(isOverfull.negate()))) {
      orderedIds.addAll(candidateIds);
    }
    return orderedIds.stream()
        .filter(isUsable)
        .sorted(Comparator.comparing(isOverfull::test))
        .findFirst()
        .map(nodeId -> nodes.getNode(nodeId).toMember())
        .orElse(null);
  }

  /**
   * Returns whether the task's standby is too large to share the worker with those of other tasks.
   * Of two existing standbys, that of the later task leaves.
   */
  private boolean exceedsSharedLimit(CommittedEpoch epoch, int taskIndex, String nodeId) {
    int endIndex = nodeId.equals(findNodeId(taskIndex)) ? taskIndex : epoch.checkpoints().size();
    long otherBytes = 0;
    for (int otherIndex = 0; otherIndex < endIndex; otherIndex++) {
      otherBytes +=
          nodeId.equals(findNodeId(otherIndex))
              ? epoch.checkpoints().get(otherIndex).stateBytes()
              : 0;
    }
    long poolBytes =
        MemoryShares.getBufferPoolBytes(
            context.state().getNodes().getNode(nodeId).info().memoryBytes());
    return otherBytes > 0
        && otherBytes + epoch.checkpoints().get(taskIndex).stateBytes()
            > Math.min(MAX_SHARED_BYTES, poolBytes);
  }

  private void assignStandby(long viewId, int taskIndex, @Nullable Member standby) {
    Member previous =
        standby == null ? standbys.remove(taskIndex) : standbys.put(taskIndex, standby);
    if (previous != null && !previous.equals(standby)) {
      context.membership().sendMessage(previous, new DropStandby(viewId, taskIndex, false));
    }
  }

  private void announceEpoch(AdvanceStandby request) {
    Member standby = requireNonNull(standbys.get(request.taskIndex()));
    Connection session = context.membership().findConnection(standby.nodeId());
    if (session != null) {
      context
          .loop()
          .observe(
              session.call(request, CoordinatorTiming.STANDBY_RESPONSE_TIMEOUT.getMillis()),
              status -> {
                if (!status.isAccepted()) {
                  standbys.remove(request.taskIndex(), standby);
                  refusalEndMillis.put(
                      standby.nodeId(),
                      context.clock().getMillis()
                          + CoordinatorTiming.STANDBY_REFUSAL_RETENTION.getMillis());
                }
              },
              _ -> {});
    }
  }
}
