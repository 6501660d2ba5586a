package io.termflow.coordinator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.message.MembershipMessage.ProbePeers;
import io.termflow.protocol.message.MembershipMessage.SilentPeers;
import io.termflow.protocol.message.TaskMessage.Barrier;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.TaskFailed;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.WorkerEndpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What the scripted workers of one event loop share: their behaviour, and a model that checks the
 * coordinator.
 */
class WorkerScript {
  record TermKey(long viewId, long term) {}

  record EpochKey(long viewId, long term, long epoch) {}

  record TaskKey(long viewId, int taskIndex) {}

  /** The worker to which an epoch of each task was last announced. */
  final Map<TaskKey, String> standbyIds = new HashMap<>();

  /** The end offset of every partition. */
  long logEndOffset;

  long stateBytes = 1000;
  long chainBytes;
  long busyMicros = 1000;
  long rowCount;
  Consumer<Barrier> barrierListener = _ -> {};
  long acknowledgementDelayMillis;
  final Map<Long, Long> delayMillisByView = new HashMap<>();
  final Map<Long, Long> busyMicrosByView = new HashMap<>();
  final Map<Long, Long> diskIntervalMillisByView = new HashMap<>();

  /**
   * The fraction of a worker that a view's input needs. Such views run on {@link ProcessorModel}.
   */
  final Map<Long, Double> demandByView = new HashMap<>();

  /** The wall time at which the input of those views starts. */
  long inputStartMicros;

  Predicate<TaskId> hasBacklog = _ -> false;

  /** Selects the tasks that acknowledge nothing. */
  Predicate<TaskId> isStalled = _ -> false;

  Function<ProbePeers, CompletableFuture<SilentPeers>> probePeers =
      _ -> CompletableFuture.completedFuture(new SilentPeers(List.of()));

  /** Returns the failure that a task reports at its next barrier, or null. */
  Function<Deploy, TaskFailed> findFailure = _ -> null;

  /** One element per warm-up run. */
  final List<String> warmedWorkerIds = new ArrayList<>();

  final Map<TermKey, Deploy> deployments = new HashMap<>();
  private final Map<EpochKey, Long> epochTimes = new HashMap<>();
  private final Map<EpochKey, Set<Integer>> acknowledgedTasks = new HashMap<>();
  private final Map<Long, CommittedEpoch> observedEpochs = new HashMap<>();

  void checkDeployment(Deploy deploy) {
    Deploy first =
        deployments.computeIfAbsent(
            new TermKey(deploy.task().viewId(), deploy.task().term()), _ -> deploy);
    assertEquals(first.members(), deploy.members(), "a term has one placement");
    assertEquals(first.restoredEpoch(), deploy.restoredEpoch(), "a term restores one epoch");
    assertEquals(
        deploy.members().size(),
        deploy.members().stream().map(WorkerEndpoint::nodeId).distinct().count());
  }

  void checkBarrier(Barrier barrier) {
    barrierListener.accept(barrier);
    EpochKey key = new EpochKey(barrier.task().viewId(), barrier.task().term(), barrier.epoch());
    assertEquals(
        epochTimes.computeIfAbsent(key, _ -> barrier.timeMicros()),
        barrier.timeMicros(),
        "an epoch has one time");
    assertEquals(0, barrier.timeMicros() % 1_000_000);
    assertTrue(
        barrier.epoch() - barrier.committedEpoch() <= 2, "at most two epochs are uncommitted");
  }

  void recordAcknowledgement(TaskId task, long epoch) {
    acknowledgedTasks
        .computeIfAbsent(new EpochKey(task.viewId(), task.term(), epoch), _ -> new HashSet<>())
        .add(task.taskIndex());
  }

  /** Checks the response of a read that started after all earlier checked reads had ended. */
  void checkRead(long viewId, CommittedEpoch epoch) {
    CommittedEpoch previous = observedEpochs.put(viewId, epoch);
    if (previous != null) {
      assertTrue(
          epoch.epoch() > previous.epoch() || epoch.equals(previous), "epochs never go backwards");
      assertTrue(epoch.timeMicros() >= previous.timeMicros());
    }
    Deploy deploy = deployments.get(new TermKey(viewId, epoch.term()));
    assertEquals(
        deploy.members().size(),
        acknowledgedTasks.get(new EpochKey(viewId, epoch.term(), epoch.epoch())).size(),
        "every task acknowledged");
    Deploy next = deployments.get(new TermKey(viewId, epoch.term() + 1));
    assertTrue(
        next == null || next.restoredEpoch().epoch() >= epoch.epoch(),
        "the next term restores every commit");
  }
}
