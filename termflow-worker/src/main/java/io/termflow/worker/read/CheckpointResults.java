package io.termflow.worker.read;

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
import io.termflow.protocol.timing.WorkerTiming;
import io.termflow.worker.checkpoint.ChainReader;
import io.termflow.worker.checkpoint.ChunkFetcher;
import io.termflow.worker.runtime.Scheduler;
import io.termflow.worker.task.WorkerServices;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Results that are loaded from checkpoint chunks: for a task whose owner is dead or restoring, a
 * suspended view, or an epoch that was pinned for longer than its owner keeps it.
 *
 * <p>A load runs only while a reader waits for it. It is then paused and not discarded, so that
 * readers whose timeout is shorter than the load succeed after some retries.
 */
final class CheckpointResults implements Budget.Reclaimer {
  private static final int MAX_CACHED_COUNT = 32;

  /** The result's part of a state is unknown, so a load reserves at most this before it starts. */
  private static final long MAX_INITIAL_BYTES = 16 << 20;

  private record Key(long viewId, long term, long epoch, int taskIndex) {}

  private final class Entry implements Scheduler.Job {
    final CompletableFuture<ResultStore> result = new CompletableFuture<>();
    final ReadResult read;
    ResultStore.@Nullable Loader loader;
    @Nullable PageSpace space;
    @Nullable ChainReader reader;
    final long sequence = nextSequence++;
    final Reservation reservation =
        services.memory().getBudget().createReservation("loaded results");
    long lastUseMillis;
    int readerCount;

    Entry(ReadResult read) {
      this.read = read;
    }

    boolean isLoading() {
      return !result.isDone() && readerCount > 0;
    }

    /** The reader waits until {@code page} completes. */
    void addReader(CompletableFuture<?> page) {
      lastUseMillis = services.loop().getMonotonicMillis();
      if (!result.isDone()) {
        readerCount++;
        services.loop().observe(page, _ -> removeReader(), _ -> removeReader());
        services.scheduler().wakeJob(this);
      }
    }

    private void removeReader() {
      readerCount--;
      lastUseMillis = services.loop().getMonotonicMillis();
    }

    @Override
    public boolean isRead() {
      return true;
    }

    /** Frees the memory, and fails the readers if the load has not finished. */
    void close(Throwable cause) {
      entries.values().remove(this);
      reservation.close();
      if (space != null) {
        space.releaseSpace();
      }
      space = null;
      loader = null;
      reader = null;
      result.completeExceptionally(cause);
    }

    void startLoading(ViewPlan plan) {
      if (result.isDone()) {
        return;
      }
      ChunkFetcher fetcher =
          ChunkFetcher.createForCheckpoint(
              services.loop(), services.peers(), coordinator, read.viewId(), read.checkpoint());
      space = services.memory().getBufferPool().createSpace();
      loader = services.programs().createResultLoader(plan.plan(), space);
      reader =
          new ChainReader(
              services.loop(),
              fetcher,
              read.viewId(),
              read.taskIndex(),
              read.checkpoint(),
              Selection.RESULT,
              _ -> services.scheduler().wakeJob(this),
              this::close);
      services.scheduler().wakeJob(this);
    }

    @Override
    public boolean runStep() {
      if (!isLoading() || loader == null || space == null || reader == null) {
        return false;
      }
      try {
        byte[] chunk = reader.pollChunk();
        if (chunk != null) {
          loader.loadChunk(chunk);
        } else if (!reader.isFinished()) {
          return false;
        } else if (loader.prepareResult()) {
          reservation.setReservedBytes(space.getUnpagedBytes());
          result.complete(loader.finishLoad(read.epoch()));
          return false;
        }
        growReservation(space.getUnpagedBytes());
        return true;
      } catch (RuntimeException | OutOfMemoryError failure) {
        close(failure);
        return false;
      }
    }

    /**
     * Throws if {@code byteCount} does not fit; the readers then try again. The oldest load takes
     * the memory of the others, so it finishes if it fits alone.
     */
    void growReservation(long byteCount) {
      if (reservation.tryReserveBytes(Math.max(0, byteCount - reservation.getReservedBytes()))) {
        return;
      }
      List<Entry> otherLoads = listEntries(entry -> entry != this && entry.isLoading());
      if (byteCount > memoryLimit.getAsLong()
          || otherLoads.stream().anyMatch(other -> other.sequence < sequence)) {
        throw createShortageError();
      }
      otherLoads.forEach(Entry::evict);
      reservation.setReservedBytes(byteCount);
    }

    void evict() {
      close(createShortageError());
    }

    private TermflowException createShortageError() {
      return new TermflowException(
          SqlState.OUT_OF_MEMORY,
          "the worker has no memory free to load that epoch from its checkpoint");
    }
  }

  private final WorkerServices services;
  private final CoordinatorClient coordinator;
  private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  private final LongSupplier memoryLimit;
  private long nextSequence;

  /** {@code memoryLimit} supplies the bytes that all results may occupy together. */
  CheckpointResults(
      WorkerServices services, CoordinatorClient coordinator, LongSupplier memoryLimit) {
    this.memoryLimit = memoryLimit;
    this.services = services;
    this.coordinator = coordinator;
  }

  CompletableFuture<ResultStore> loadResult(ReadResult read, CompletableFuture<?> page) {
    Key key = new Key(read.viewId(), read.term(), read.epoch(), read.taskIndex());
    Entry entry = entries.get(key);
    if (entry == null) {
      entry = new Entry(read);
      entry.growReservation(
          Math.min(
              read.checkpoint().stateBytes(),
              Math.min(MAX_INITIAL_BYTES, memoryLimit.getAsLong())));
      entries.put(key, entry);
      services
          .loop()
          .observe(
              coordinator
                  .call(
                      new GetViewPlan(read.viewId()), WorkerTiming.COORDINATOR_TIMEOUT.getMillis())
                  .thenAccept(entry::startLoading),
              _ -> {},
              entry::close);
      listEntries(other -> !other.isLoading()).reversed().stream()
          .skip(MAX_CACHED_COUNT)
          .forEach(Entry::evict);
    }
    entry.addReader(page);
    return entry.result;
  }

  /** Evicts the finished results and paused loads, least recently used first. */
  @Override
  public void reclaimBytes(long byteCount) {
    long freedBytes = 0;
    for (Entry entry : listEntries(other -> !other.isLoading())) {
      if (freedBytes < byteCount) {
        freedBytes += entry.reservation.getReservedBytes();
        entry.evict();
      }
    }
  }

  void evictIdleResults() {
    long nowMillis = services.loop().getMonotonicMillis();
    listEntries(
            entry ->
                !entry.isLoading()
                    && nowMillis - entry.lastUseMillis
                        > WorkerTiming.CHECKPOINT_RESULT_RETENTION.getMillis())
        .forEach(Entry::evict);
  }

  private List<Entry> listEntries(Predicate<Entry> condition) {
    return entries.values().stream().filter(condition).toList();
  }
}
