package io.termflow.worker.task;

import static java.util.Objects.requireNonNull;

import io.termflow.core.budget.Reservation;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.protocol.message.CatalogMessage.GetViewPlan;
import io.termflow.protocol.message.TaskMessage.AdvanceStandby;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.DropStandby;
import io.termflow.protocol.message.TaskMessage.PrepareRescale;
import io.termflow.protocol.message.TaskMessage.StandbyStatus;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.runtime.MemoryShares;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.checkpoint.CheckpointWriter;
import io.termflow.worker.checkpoint.ChunkFetcher;
import io.termflow.worker.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The committed states that this worker keeps applied in memory for tasks on other workers. They
 * run in the background, and yield their memory to tasks. Losing one costs only recovery time.
 */
final class Standbys {
  private static final Logger LOGGER = LoggerFactory.getLogger(Standbys.class);

  /** A smaller state is restored quickly, so its standby is not worth spilling anything. */
  private static final long MIN_SPILLING_BYTES = 32 << 20;

  private static final double MAX_POOL_UTILIZATION = 0.9;

  /**
   * Below the limit at which small standbys are dropped, so that they are not loaded repeatedly.
   */
  private static final double MAX_POOL_UTILIZATION_AT_ADMISSION = 0.75;

  private record Key(long viewId, int taskIndex, boolean isRescale) {}

  private final class Standby implements Scheduler.Job {
    final Key key;
    final int taskCount;
    final long startMillis = services.loop().getMonotonicMillis();
    final Reservation reservation = services.memory().getBudget().createReservation("standbys");
    final Scheduler.Usage usage = new Scheduler.Usage();
    CommittedEpoch latestEpoch;
    @Nullable TaskState state;
    long requestedEpoch;
    long stepCount;
    long leaseEndMillis;

    /** Writes the chain of a rescale. */
    @Nullable CheckpointWriter writer;

    /** The end of that chain at the first announcement after a load; -1 before it. */
    long initialEndSequence = -1;

    StandbyStatus status = new StandbyStatus(true, 0, 0);

    Standby(Key key, int taskCount, CommittedEpoch epoch) {
      this.key = key;
      this.taskCount = taskCount;
      latestEpoch = epoch;
    }

    /** A standby that is still loading counts with the size that it will have. */
    long countBytes() {
      return state != null && state.hasLoadedEpoch()
          ? state.getMemoryBytes()
          : MemoryShares.getMinimumMemoryBytes(getCommittedBytes());
    }

    long getCommittedBytes() {
      return latestEpoch.estimateTaskBytes(key.taskIndex, taskCount);
    }

    /**
     * A waiting reader takes the standby out of the background. So does a rescale, which must gain
     * on the commits while the task that it divides saturates this worker.
     */
    @Override
    public boolean isBackground() {
      return !key.isRescale && (state == null || !state.hasWaiters());
    }

    @Override
    public Scheduler.Usage getUsage() {
      return usage;
    }

    @Override
    public boolean runStep() {
      try {
        boolean hasProgressed = state != null && advanceState(state);
        stepCount += hasProgressed ? 1 : 0;
        return hasProgressed;
      } catch (RuntimeException | OutOfMemoryError failure) {
        discardState(failure.toString());
        return false;
      }
    }

    @Override
    public void finishSlice(long busyMicros) {
      reservation.setReservedBytes(countBytes());
      onSliceEnd.run();
    }

    void wakeJob() {
      services.scheduler().wakeJob(this);
    }

    StandbyStatus announceEpoch(CommittedEpoch epoch) {
      if (epoch.epoch() > latestEpoch.epoch()) {
        latestEpoch = epoch;
      }
      leaseEndMillis =
          services.loop().getMonotonicMillis() + WorkerTiming.STANDBY_LEASE.getMillis();
      wakeJob();
      long loadedEpoch = state == null ? 0 : state.getLoadedEpoch();
      if (writer != null && loadedEpoch > 0 && initialEndSequence < 0) {
        initialEndSequence = writer.getNextSequence();
      }
      // The next term's first commit would wait for the upload of the initial chunks. The status
      // does not change meanwhile, so the move's progress timeout bounds the wait.
      if (writer == null || writer.isDurableBefore(initialEndSequence)) {
        status = new StandbyStatus(true, loadedEpoch, stepCount);
      }
      return status;
    }

    /** Callbacks and the scheduler may still refer to this object, but no longer to the state. */
    @Nullable TaskState release() {
      TaskState released = state;
      state = null;
      writer = null;
      reservation.close();
      standbys.remove(key, this);
      return released;
    }

    void discardState(String cause) {
      if (standbys.get(key) == this) {
        TaskState released = release();
        if (released != null) {
          released.close();
        }
        LOGGER.info(
            "view {}: dropped the standby of task {}: {}", key.viewId, key.taskIndex, cause);
      }
    }

    private boolean advanceState(TaskState current) {
      if (current.isLoading()) {
        boolean hadLoadedEpoch = current.hasLoadedEpoch();
        boolean hasProgressed = current.runLoadStep();
        if (!hadLoadedEpoch && current.hasLoadedEpoch()) {
          LOGGER.info(
              "view {}: loaded the standby of task {}, {} MiB in {} ms",
              key.viewId,
              key.taskIndex,
              current.getProgram().getStateBytes() >> 20,
              services.loop().getMonotonicMillis() - startMillis);
        }
        return hasProgressed;
      }
      if (requestedEpoch == latestEpoch.epoch()) {
        return false;
      }
      if (!current.canLoad(latestEpoch)) {
        discardState("the chain of epoch " + latestEpoch.epoch() + " does not continue it");
        return false;
      }
      requestedEpoch = latestEpoch.epoch();
      current.beginLoad(
          latestEpoch,
          checkpoint ->
              ChunkFetcher.createForCheckpoint(
                  services.loop(),
                  services.peers(),
                  services.coordinator(),
                  key.viewId,
                  checkpoint),
          _ -> {},
          this::wakeJob,
          failure -> discardState(failure.getMessage()));
      return true;
    }
  }

  private final WorkerServices services;
  private final Runnable onSliceEnd;
  private final LinkedHashMap<Key, Standby> standbys = new LinkedHashMap<>();

  Standbys(WorkerServices services, Runnable onSliceEnd) {
    this.services = services;
    this.onSliceEnd = onSliceEnd;
  }

  /** Refuses a new standby that would exceed {@code freeBytes}. */
  StandbyStatus advanceStandby(AdvanceStandby request, long freeBytes) {
    Key key = new Key(request.viewId(), request.taskIndex(), request.isRescale());
    int taskCount = request.epoch().checkpoints().size();
    Standby standby = standbys.get(key);
    if (!key.isRescale && (standby == null || standby.taskCount != taskCount)) {
      standby = admitStandby(new Standby(key, taskCount, request.epoch()), freeBytes);
      if (standby != null) {
        createState(standby);
      }
    }
    if (standby != null && standby.state != null) {
      standby.state.declareIndexes(request.indexes());
    }
    return standby == null ? StandbyStatus.REFUSED : standby.announceEpoch(request.epoch());
  }

  StandbyStatus prepareRescale(PrepareRescale request, long freeBytes) {
    Deploy deployment = request.deployment();
    CommittedEpoch epoch = requireNonNull(deployment.restoredEpoch());
    Key key = new Key(deployment.task().viewId(), deployment.task().taskIndex(), true);
    Standby standby = admitStandby(new Standby(key, deployment.members().size(), epoch), freeBytes);
    if (standby == null) {
      return StandbyStatus.REFUSED;
    }
    standby.state = createEmptyState(standby, deployment.plan());
    standby.writer =
        standby.state.obtainWriter(
            deployment,
            request.firstSequence(),
            failure -> standby.discardState(failure.getMessage()));
    return standby.announceEpoch(epoch);
  }

  /** Replaces a standby with the same key; returns null if the memory is lacking. */
  private @Nullable Standby admitStandby(Standby standby, long freeBytes) {
    dropStandbys(other -> other.key.equals(standby.key), "the parallelism changes");
    long loadingBytes =
        standbys.values().stream()
            .filter(other -> other.state == null || !other.state.hasLoadedEpoch())
            .mapToLong(Standby::getCommittedBytes)
            .sum();
    boolean causesNeedlessSpill =
        !standbys.isEmpty()
            && standby.getCommittedBytes() < MIN_SPILLING_BYTES
            && services.memory().getPoolUtilization(loadingBytes + standby.getCommittedBytes())
                > MAX_POOL_UTILIZATION_AT_ADMISSION;
    if (causesNeedlessSpill
        || standby.countBytes() > freeBytes
        || !standby.reservation.tryReserveBytes(standby.countBytes())) {
      return null;
    }
    standbys.put(standby.key, standby);
    return standby;
  }

  private TaskState createEmptyState(Standby standby, DataflowPlan plan) {
    return new TaskState(
        services,
        standby.key.viewId,
        plan,
        standby.key.taskIndex,
        standby.taskCount,
        TaskPrograms.NO_EXCHANGES);
  }

  @Nullable TaskState findState(long viewId, int taskIndex) {
    Standby standby = standbys.get(new Key(viewId, taskIndex, false));
    return standby == null ? null : standby.state;
  }

  List<TaskState> listStates(long viewId) {
    return standbys.values().stream()
        .filter(standby -> standby.key.viewId == viewId)
        .<TaskState>mapMulti(
            (standby, states) -> Optional.ofNullable(standby.state).ifPresent(states))
        .toList();
  }

  /** Ends the standby for {@code deployment}, and returns its state if it has one. */
  @Nullable TaskState removeStandby(Deploy deployment) {
    boolean isRescale = RestoreMode.selectForEmptyState(deployment) instanceof RestoreMode.Rescale;
    Standby standby =
        standbys.get(new Key(deployment.task().viewId(), deployment.task().taskIndex(), isRescale));
    return standby == null ? null : standby.release();
  }

  void dropStandby(DropStandby request) {
    Key key = new Key(request.viewId(), request.taskIndex(), request.isRescale());
    dropStandbys(standby -> standby.key.equals(key), "it is no longer assigned");
  }

  void dropView(long viewId) {
    dropStandbys(standby -> standby.key.viewId == viewId, "the view was dropped");
  }

  void dropExpiredStandbys() {
    dropStandbys(
        standby -> services.loop().getMonotonicMillis() >= standby.leaseEndMillis,
        "no commit was announced for " + WorkerTiming.STANDBY_LEASE.getMillis() + " ms");
  }

  long countBytes() {
    long byteCount = 0;
    for (Standby standby : standbys.values()) {
      byteCount += standby.reservation.getReservedBytes();
    }
    return byteCount;
  }

  /** Drops the newest standbys until the others fit {@code limitBytes}. */
  void limitBytes(long limitBytes) {
    while (!standbys.isEmpty() && countBytes() > limitBytes) {
      standbys.lastEntry().getValue().discardState("the worker needs the memory");
    }
  }

  /**
   * Drops the newest small standbys while the buffer pool is about to spill. One may stay, so that
   * a planned move to a full worker can be prepared.
   */
  void preventSpilling() {
    if (standbys.size() <= 1 || services.memory().getPoolUtilization(0) <= MAX_POOL_UTILIZATION) {
      return;
    }
    for (Standby standby : List.copyOf(standbys.sequencedValues().reversed())) {
      if (standbys.size() > 1
          && standby.getCommittedBytes() < MIN_SPILLING_BYTES
          && services.memory().getPoolUtilization(0) > MAX_POOL_UTILIZATION) {
        standby.discardState("the worker needs the memory");
      }
    }
  }

  private void dropStandbys(Predicate<Standby> condition, String cause) {
    standbys.values().stream()
        .filter(condition)
        .toList()
        .forEach(standby -> standby.discardState(cause));
  }

  private void createState(Standby standby) {
    Key key = standby.key;
    CompletableFuture<TaskState> created =
        services
            .coordinator()
            .call(new GetViewPlan(key.viewId), WorkerTiming.COORDINATOR_TIMEOUT.getMillis())
            .thenApply(response -> createEmptyState(standby, response.plan()));
    services
        .loop()
        .observe(
            created,
            state -> {
              if (standbys.get(key) == standby) {
                standby.state = state;
                standby.wakeJob();
              } else {
                state.close();
              }
            },
            failure -> standby.discardState(failure.getMessage()));
  }
}
