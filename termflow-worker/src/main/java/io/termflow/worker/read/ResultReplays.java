package io.termflow.worker.read;

import static java.util.Objects.requireNonNull;

import io.termflow.client.node.CoordinatorClient;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.protocol.message.CatalogMessage.GetViewPlan;
import io.termflow.protocol.message.CatalogMessage.ViewPlan;
import io.termflow.protocol.message.CheckpointMessage.Selection;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.ReadMessage.ReplayChanges;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.checkpoint.ChainPosition;
import io.termflow.worker.checkpoint.ChainReader;
import io.termflow.worker.checkpoint.ChunkFetcher;
import io.termflow.worker.runtime.Scheduler;
import io.termflow.worker.task.WorkerServices;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Results that follow a change log through epochs that no task has in memory. A replay loads one
 * checkpoint, and then applies the chunks of each later epoch, so an epoch costs only its changes.
 */
final class ResultReplays implements Budget.Reclaimer {
  private static final int MAX_REPLAY_COUNT = 32;

  /** {@code chunks} lead from the previous step to the epoch of {@code read}. */
  private record Step(
      ReadResult read, long timeMicros, Checkpoint chunks, CompletableFuture<ResultStore> result) {}

  /** It also runs without a reader, who then needs a later epoch after its timeout. */
  private final class Replay implements Scheduler.Job {
    final Deque<Step> pendingSteps = new ArrayDeque<>();
    final Reservation reservation =
        services.memory().getBudget().createReservation("replayed results");
    final PageSpace space = services.memory().getBufferPool().createSpace();
    ReadResult lastRead;
    ResultStore.@Nullable Loader loader;
    @Nullable ResultStore store;
    @Nullable ChainReader reader;
    long publishedEpoch;
    long lastUseMillis;

    Replay(ReadResult first, long timeMicros) {
      lastRead = first;
      pendingSteps.add(new Step(first, timeMicros, first.checkpoint(), new CompletableFuture<>()));
    }

    /** Returns null unless {@code epoch} is readable or pending. */
    @Nullable CompletableFuture<ResultStore> findResult(long epoch) {
      return store != null && store.hasEpoch(epoch)
          ? CompletableFuture.completedFuture(store)
          : pendingSteps.stream()
              .filter(step -> step.read().epoch() == epoch)
              .map(Step::result)
              .findFirst()
              .orElse(null);
    }

    boolean canReach(ReadResult read) {
      return findResult(read.epoch()) != null || findChunks(lastRead, read) != null;
    }

    /** Requires {@link #canReach}. */
    CompletableFuture<ResultStore> requestEpoch(ReadResult read, long timeMicros) {
      lastUseMillis = services.loop().getMonotonicMillis();
      if (findResult(read.epoch()) == null) {
        Checkpoint chunks = requireNonNull(findChunks(lastRead, read));
        pendingSteps.add(new Step(read, timeMicros, chunks, new CompletableFuture<>()));
        lastRead = read;
        services.scheduler().wakeJob(this);
      }
      return requireNonNull(findResult(read.epoch()));
    }

    void startLoading(ViewPlan plan) {
      if (replays.contains(this)) {
        loader = services.programs().createResultLoader(plan.plan(), space);
        services.scheduler().wakeJob(this);
      }
    }

    @Override
    public boolean isRead() {
      return true;
    }

    @Override
    public boolean runStep() {
      if (loader == null || pendingSteps.isEmpty()) {
        return false;
      }
      try {
        long byteCount = space.getUnpagedBytes();
        if (byteCount > memoryLimit.getAsLong()
            || !reservation.tryReserveBytes(byteCount - reservation.getReservedBytes())) {
          throw createRefusal("the worker has no memory free for it");
        }
        return advanceStep(loader, pendingSteps.element());
      } catch (RuntimeException | OutOfMemoryError failure) {
        close(failure);
        return false;
      }
    }

    private boolean advanceStep(ResultStore.Loader current, Step step) {
      if (current.runChunkStep()) {
        return true;
      }
      ChainReader chunks = reader == null ? createReader(step) : reader;
      reader = chunks;
      if (!chunks.isFinished()) {
        byte[] chunk = chunks.pollChunk();
        if (chunk != null) {
          current.loadChunk(chunk);
        }
        return chunk != null;
      }
      long epoch = step.read().epoch();
      if (current.tryPublishEpoch(epoch, step.timeMicros()) instanceof ResultStore published) {
        // Further change logs of the view can be some epochs behind.
        published.extendRetention();
        published.releaseEpochsBefore(publishedEpoch);
        publishedEpoch = epoch;
        store = published;
        reader = null;
        lastUseMillis = services.loop().getMonotonicMillis();
        pendingSteps.remove().result().complete(published);
      }
      return true;
    }

    private ChainReader createReader(Step step) {
      ReadResult read = step.read();
      return new ChainReader(
          services.loop(),
          ChunkFetcher.createForCheckpoint(
              services.loop(), services.peers(), coordinator, read.viewId(), read.checkpoint()),
          read.viewId(),
          read.taskIndex(),
          step.chunks(),
          Selection.RESULT,
          _ -> services.scheduler().wakeJob(this),
          this::close);
    }

    void close(Throwable cause) {
      if (replays.remove(this)) {
        reservation.close();
        space.releaseSpace();
        loader = null;
        store = null;
        reader = null;
        List<Step> failed = List.copyOf(pendingSteps);
        pendingSteps.clear();
        failed.forEach(step -> step.result().completeExceptionally(cause));
      }
    }
  }

  private final WorkerServices services;
  private final CoordinatorClient coordinator;
  private final LongSupplier memoryLimit;
  private final List<Replay> replays = new ArrayList<>();

  /** {@code memoryLimit} supplies the bytes that tasks leave free. */
  ResultReplays(WorkerServices services, CoordinatorClient coordinator, LongSupplier memoryLimit) {
    this.services = services;
    this.coordinator = coordinator;
    this.memoryLimit = memoryLimit;
  }

  /** The result has both epochs of {@code request}, unless it has released the earlier one. */
  CompletableFuture<ResultStore> replayEpochs(ReplayChanges request) {
    ReadResult from = request.changes().from();
    ReadResult to = request.changes().to();
    if (findChunks(from, to) == null) {
      throw createRefusal("its chain does not continue that of epoch " + from.epoch());
    }
    Replay replay =
        replays.stream()
            .filter(
                other ->
                    other.lastRead.viewId() == to.viewId()
                        && other.lastRead.taskIndex() == to.taskIndex()
                        && other.canReach(from)
                        && other.canReach(to))
            .max(Comparator.comparingLong(other -> other.lastRead.epoch()))
            .orElseGet(() -> startReplay(from, request.fromTimeMicros()));
    var _ = replay.requestEpoch(from, request.fromTimeMicros());
    return replay.requestEpoch(to, request.toTimeMicros());
  }

  private Replay startReplay(ReadResult first, long timeMicros) {
    if (replays.size() >= MAX_REPLAY_COUNT) {
      throw createRefusal("the worker already has " + MAX_REPLAY_COUNT + " replays");
    }
    Replay replay = new Replay(first, timeMicros);
    replays.add(replay);
    services
        .loop()
        .observe(
            coordinator
                .call(new GetViewPlan(first.viewId()), WorkerTiming.COORDINATOR_TIMEOUT.getMillis())
                .thenAccept(replay::startLoading),
            _ -> {},
            replay::close);
    return replay;
  }

  /**
   * Returns the chunks that lead from {@code from} to the later epoch {@code to}, or null unless
   * the checkpoint of {@code to} has all of them. Other chunks can have been deleted.
   */
  private static @Nullable Checkpoint findChunks(ReadResult from, ReadResult to) {
    List<Checkpoint.ChunkRange> ranges = from.checkpoint().ranges();
    if (to.epoch() <= from.epoch()) {
      return null;
    } else if (ranges.isEmpty()) {
      return to.checkpoint();
    }
    Checkpoint.ChunkRange last = ranges.getLast();
    return to.checkpoint().ranges().stream()
            .anyMatch(
                range -> range.term() == last.term() && range.firstSequence() <= last.endSequence())
        ? new ChainPosition(last.term(), last.endSequence()).findRemainder(to.checkpoint())
        : null;
  }

  private static TermflowException createRefusal(String cause) {
    return new TermflowException(
        SqlState.SERIALIZATION_FAILURE, "the epoch cannot be replayed: " + cause);
  }

  @Override
  public void reclaimBytes(long byteCount) {
    closeReplays(replay -> replay.pendingSteps.isEmpty(), "the worker needs its memory");
  }

  void closeIdleReplays() {
    long nowMillis = services.loop().getMonotonicMillis();
    closeReplays(
        replay ->
            replay.pendingSteps.isEmpty()
                && nowMillis - replay.lastUseMillis
                    > WorkerTiming.CURSOR_CLEANUP_INTERVAL.getMillis(),
        "it is idle");
  }

  private void closeReplays(Predicate<Replay> condition, String cause) {
    replays.stream()
        .filter(condition)
        .toList()
        .forEach(replay -> replay.close(createRefusal(cause)));
  }
}
