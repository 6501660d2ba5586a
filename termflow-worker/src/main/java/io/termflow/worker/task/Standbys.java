package io.termflow.worker.task;

import io.termflow.core.budget.Reservation;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.protocol.message.CatalogMessage.GetViewPlan;
import io.termflow.protocol.message.TaskMessage.AdvanceStandby;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.runtime.MemoryShares;
import io.termflow.worker.checkpoint.ChunkFetcher;
import io.termflow.worker.runtime.Scheduler;
import java.util.LinkedHashMap;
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

  /** Ends a standby that a change of coordinator leader has left without an assignment. */
  private static final long LEASE_MILLIS = 60_000;

  private static final long COORDINATOR_TIMEOUT_MILLIS = 5000;

  private record Key(long viewId, int taskIndex) {}

  private final class Standby implements Scheduler.Job {
    final Key key;
    final long startMillis = services.loop().getMonotonicMillis();
    final Reservation reservation = services.memory().getBudget().createReservation("standbys");
    CommittedEpoch latestEpoch;
    @Nullable TaskState state;
    long requestedEpoch;
    long leaseEndMillis;

    Standby(Key key, CommittedEpoch epoch) {
      this.key = key;
      latestEpoch = epoch;
    }

    /** A standby that is still loading counts with the size that it will have. */
    long countBytes() {
      return state != null && state.hasLoadedEpoch()
          ? state.getMemoryBytes()
          : MemoryShares.getMinimumMemoryBytes(
              latestEpoch.checkpoints().get(key.taskIndex).stateBytes());
    }

    /** A waiting reader takes the standby out of the background. */
    @Override
    public boolean isBackground() {
      return state == null || !state.hasWaiters();
    }

    @Override
    public boolean runStep() {
      try {
        return state != null && advanceState(state);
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

    /** Callbacks and the scheduler may still refer to this object, but no longer to the state. */
    @Nullable TaskState release() {
      TaskState released = state;
      state = null;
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
          ChunkFetcher.createForCheckpoint(
              services.loop(),
              services.peers(),
              services.coordinator(),
              key.viewId,
              latestEpoch.checkpoints().get(key.taskIndex)),
          _ -> wakeJob(),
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

  /** Returns false if there is no such standby, and a new one would exceed {@code freeBytes}. */
  boolean advanceStandby(AdvanceStandby request, long freeBytes) {
    Key key = new Key(request.viewId(), request.taskIndex());
    Standby standby = standbys.get(key);
    if (standby == null) {
      standby = new Standby(key, request.epoch());
      if (standby.countBytes() > freeBytes
          || !standby.reservation.tryReserveBytes(standby.countBytes())) {
        return false;
      }
      standbys.put(key, standby);
      createState(standby);
    }
    if (request.epoch().epoch() > standby.latestEpoch.epoch()) {
      standby.latestEpoch = request.epoch();
    }
    standby.leaseEndMillis = services.loop().getMonotonicMillis() + LEASE_MILLIS;
    standby.wakeJob();
    return true;
  }

  @Nullable TaskState findState(long viewId, int taskIndex) {
    Standby standby = standbys.get(new Key(viewId, taskIndex));
    return standby == null ? null : standby.state;
  }

  /** Ends a standby, and returns its state if it has one. */
  @Nullable TaskState removeStandby(long viewId, int taskIndex) {
    Standby standby = standbys.get(new Key(viewId, taskIndex));
    return standby == null ? null : standby.release();
  }

  void dropStandby(long viewId, int taskIndex) {
    dropStandbys(
        standby -> standby.key.equals(new Key(viewId, taskIndex)), "it is no longer assigned");
  }

  void dropView(long viewId) {
    dropStandbys(standby -> standby.key.viewId == viewId, "the view was dropped");
  }

  void dropExpiredStandbys() {
    dropStandbys(
        standby -> services.loop().getMonotonicMillis() >= standby.leaseEndMillis,
        "no commit was announced for " + LEASE_MILLIS + " ms");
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
            .call(new GetViewPlan(key.viewId), COORDINATOR_TIMEOUT_MILLIS)
            .thenApply(
                response ->
                    new TaskState(
                        services,
                        key.viewId,
                        response.plan(),
                        key.taskIndex,
                        standby.latestEpoch.checkpoints().size(),
                        TaskPrograms.NO_EXCHANGES));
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
