package io.termflow.worker.checkpoint;

import static java.util.Objects.requireNonNull;

import io.termflow.protocol.message.CheckpointMessage.FetchChunks;
import io.termflow.protocol.message.CheckpointMessage.Selection;
import io.termflow.protocol.message.CheckpointMessage.StoreChunks;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies older chunks, in the background, to each long-term holder that has not confirmed them. */
final class ChainRepair {

  /**
   * A drain starts a repair for many tasks, which together would saturate the workers. Chunks that
   * lack a copy are never delayed by this pause.
   */
  private static final int PAUSE_PER_COPY_MILLISECOND = 3;

  private final EventLoop loop;
  private final TaskId task;
  private final ChunkChain chain;
  private final HolderSet holders;
  private final WorkerEndpoint self;
  private final ChunkFetcher fetcher;

  /** The targets that have failed in the current run, which goes on with the others. */
  private final Set<WorkerEndpoint> failedTargets = new HashSet<>();

  private long confirmationExpiryMillis;
  private boolean isRunning;
  private boolean isCancelled;

  ChainRepair(
      EventLoop loop,
      TaskId task,
      ChunkChain chain,
      HolderSet holders,
      WorkerEndpoint self,
      ChunkFetcher fetcher) {
    this.loop = loop;
    this.task = task;
    this.chain = chain;
    this.holders = holders;
    this.self = self;
    this.fetcher = fetcher;
    confirmationExpiryMillis =
        loop.getMonotonicMillis()
            + loop.getRandom()
                .nextLong(
                    WorkerTiming.COPY_CONFIRMATION_LIFETIME.getMillis() / 2,
                    WorkerTiming.COPY_CONFIRMATION_LIFETIME.getMillis());
  }

  /** Starts after a short delay, which leaves the disks to the resets of the same failure. */
  void startIfNeeded() {
    if (loop.getMonotonicMillis() >= confirmationExpiryMillis) {
      confirmationExpiryMillis =
          loop.getMonotonicMillis() + WorkerTiming.COPY_CONFIRMATION_LIFETIME.getMillis();
      chain.expireConfirmations();
    }
    if (!isRunning && findIncompleteHolder() != null) {
      isRunning = true;
      loop.schedule(WorkerTiming.CHAIN_REPAIR_DELAY.getMillis(), this::copyNextChunks);
    }
  }

  void startIfExpired() {
    if (!isCancelled && loop.getMonotonicMillis() >= confirmationExpiryMillis) {
      startIfNeeded();
    }
  }

  void cancel() {
    isCancelled = true;
  }

  private List<WorkerEndpoint> getTargets() {
    List<WorkerEndpoint> targets = holders.selectLongTermHolders();
    targets.addFirst(self);
    return targets;
  }

  private @Nullable WorkerEndpoint findIncompleteHolder() {
    for (WorkerEndpoint worker : getTargets()) {
      if (chain.findUnconfirmedRange(worker) != null
          && !holders.isSlow(worker)
          && !failedTargets.contains(worker)) {
        return worker;
      }
    }
    return null;
  }

  private void copyNextChunks() {
    WorkerEndpoint target = findIncompleteHolder();
    if (isCancelled || target == null) {
      isRunning = false;
      failedTargets.clear();
      // With fewer copies than the full three, a holder that is down may still be needed.
      if (getTargets().size() >= Checkpoint.COPY_COUNT
          && getTargets().stream().allMatch(worker -> chain.findUnconfirmedRange(worker) == null)) {
        chain.retainHolders(getTargets());
      }
      return;
    }
    Checkpoint.ChunkRange range = requireNonNull(chain.findUnconfirmedRange(target));
    TaskId writer = new TaskId(task.viewId(), range.term(), task.taskIndex());
    CompletableFuture<Long> confirmedEnd =
        holders
            .callHolder(
                target,
                new FetchChunks(writer, range.firstSequence(), range.endSequence(), Selection.NONE),
                true)
            .thenCompose(
                present ->
                    present.nextSequence() > range.firstSequence()
                        ? CompletableFuture.completedFuture(present.nextSequence())
                        : copyChunks(target, writer, range));
    loop.observe(
        confirmedEnd,
        endSequence -> {
          chain.confirmChunks(target, range.term(), range.firstSequence(), endSequence);
          copyNextChunks();
        },
        _ -> {
          failedTargets.add(target);
          copyNextChunks();
        });
  }

  /** Returns whether every chunk has all of its copies on this worker and the live candidates. */
  private boolean isFullyReplicated() {
    return chain.hasCopies(
        Stream.concat(Stream.of(self), holders.getCandidates().stream()).toList(),
        holders.getRemoteCopyCount() + 1);
  }

  private CompletableFuture<Long> copyChunks(
      WorkerEndpoint target, TaskId writer, Checkpoint.ChunkRange range) {
    long startMillis = loop.getMonotonicMillis();
    return fetcher
        .fetchChunks(
            new FetchChunks(writer, range.firstSequence(), range.endSequence(), Selection.ALL),
            range.holders())
        .thenCompose(
            fetched ->
                holders
                    .callHolder(
                        target,
                        new StoreChunks(writer, range.firstSequence(), fetched.response().chunks()),
                        true)
                    .thenCompose(
                        _ ->
                            isFullyReplicated()
                                ? loop.createDelay(
                                    Math.min(
                                        PAUSE_PER_COPY_MILLISECOND
                                            * (loop.getMonotonicMillis() - startMillis),
                                        WorkerTiming.MAX_CHAIN_REPAIR_PAUSE.getMillis()))
                                : CompletableFuture.completedFuture(null))
                    .thenApply(_ -> fetched.response().nextSequence()));
  }
}
