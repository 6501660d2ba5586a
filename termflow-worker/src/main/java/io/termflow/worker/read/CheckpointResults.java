package io.termflow.worker.read;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.protocol.client.CoordinatorClient;
import io.termflow.protocol.message.CatalogMessage.GetViewPlan;
import io.termflow.protocol.message.CatalogMessage.ViewPlan;
import io.termflow.protocol.message.CheckpointMessage.Selection;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.worker.checkpoint.ChainReader;
import io.termflow.worker.checkpoint.ChunkFetcher;
import io.termflow.worker.runtime.Scheduler;
import io.termflow.worker.task.WorkerServices;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Results that are loaded from checkpoint chunks: for a task whose owner is dead or restoring, a
 * suspended view, or an epoch that was pinned for longer than its owner keeps it.
 */
final class CheckpointResults {
  private static final long IDLE_MILLIS = 3000;
  private static final long COORDINATOR_TIMEOUT_MILLIS = 5000;
  private static final int MAX_CACHED_COUNT = 32;

  private record Key(long viewId, long term, long epoch, int taskIndex) {}

  private final class Entry implements Scheduler.Job {
    final CompletableFuture<ResultStore> result = new CompletableFuture<>();
    final ReadResult read;
    ResultStore.@Nullable Loader loader;
    @Nullable ChainReader reader;
    final long sequence = nextSequence++;
    long lastUseMillis;
    long stateBytes;

    Entry(ReadResult read) {
      this.read = read;
      services
          .loop()
          .observe(
              result,
              _ -> {},
              _ -> {
                loader = null;
                reader = null;
                stateBytes = 0;
              });
    }

    void startLoading(ViewPlan plan) {
      ChunkFetcher fetcher =
          ChunkFetcher.createForCheckpoint(
              services.loop(), services.peers(), coordinator, read.viewId(), read.checkpoint());
      loader = services.programs().createResultLoader(plan.plan());
      reader =
          new ChainReader(
              services.loop(),
              fetcher,
              read.viewId(),
              read.taskIndex(),
              read.checkpoint(),
              Selection.RESULT,
              _ -> services.scheduler().wakeJob(this),
              result::completeExceptionally);
      services.scheduler().wakeJob(this);
    }

    @Override
    public boolean runStep() {
      if (result.isDone() || loader == null || reader == null) {
        return false;
      }
      try {
        byte[] chunk = reader.pollChunk();
        if (chunk != null) {
          loader.loadChunk(chunk);
          stateBytes = loader.getStateBytes();
          enforceMemoryLimit();
        } else if (reader.isFinished()) {
          if (!loader.prepareResult()) {
            return true;
          }
          result.complete(loader.finishLoad(read.epoch()));
        }
        return chunk != null;
      } catch (RuntimeException | OutOfMemoryError failure) {
        result.completeExceptionally(failure);
        return false;
      }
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

  CompletableFuture<ResultStore> loadResult(ReadResult read) {
    Key key = new Key(read.viewId(), read.term(), read.epoch(), read.taskIndex());
    Entry entry = entries.get(key);
    if (entry == null || entry.result.isCompletedExceptionally()) {
      Entry created = new Entry(read);
      entry = created;
      entries.put(key, created);
      services
          .loop()
          .observe(
              coordinator
                  .call(new GetViewPlan(read.viewId()), COORDINATOR_TIMEOUT_MILLIS)
                  .thenAccept(created::startLoading),
              _ -> {},
              created.result::completeExceptionally);
      if (entries.size() > MAX_CACHED_COUNT) {
        entries.pollFirstEntry();
      }
    }
    entry.lastUseMillis = services.loop().getMonotonicMillis();
    return entry.result;
  }

  /**
   * Evicts the finished results, least recently used first, and then fails the newest loads, which
   * their readers repeat. The oldest load therefore finishes if it fits alone.
   */
  private void enforceMemoryLimit() {
    long limitBytes = memoryLimit.getAsLong();
    long totalBytes = entries.values().stream().mapToLong(entry -> entry.stateBytes).sum();
    if (totalBytes <= limitBytes) {
      return;
    }
    List<Entry> victims = new ArrayList<>(entries.values());
    victims.sort(
        Comparator.comparingLong(
            entry -> entry.result.isDone() ? Long.MIN_VALUE : -entry.sequence));
    for (int index = 0; totalBytes > limitBytes; index++) {
      Entry victim = victims.get(index);
      totalBytes -= victim.stateBytes;
      entries.values().remove(victim);
      victim.result.completeExceptionally(
          new TermflowException(
              SqlState.OUT_OF_MEMORY,
              "epoch "
                  + victim.read.epoch()
                  + " does not fit the "
                  + (limitBytes >> 20)
                  + " MiB that the worker has free for results from checkpoints"));
    }
  }

  void evictIdleResults() {
    long nowMillis = services.loop().getMonotonicMillis();
    entries
        .values()
        .removeIf(entry -> entry.result.isDone() && nowMillis - entry.lastUseMillis > IDLE_MILLIS);
  }
}
