package io.termflow.worker.checkpoint;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.state.StateDelta;
import io.termflow.protocol.message.CheckpointMessage.StoreChunks;
import io.termflow.protocol.message.TaskMessage.Deploy;
import io.termflow.protocol.message.TaskMessage.HolderPolicy;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.Freshness;
import io.termflow.protocol.model.WorkerEndpoint;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.worker.runtime.Peers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Makes a task's deltas durable, and reports the resulting checkpoints in epoch order. */
public final class CheckpointWriter {
  private record PendingDelta(
      DeltaUpload upload,
      long firstSequence,
      StateDelta delta,
      long stateBytes,
      Consumer<Checkpoint> onDurable) {}

  private final EventLoop loop;
  private final TaskId task;
  private final WorkerEndpoint self;
  private final HolderSet holders;
  private final ChunkChain chain;
  private final ChunkFetcher fetcher;
  private final ChainRepair repair;
  private final ChunkCompressor compressor = new ChunkCompressor();
  private final Queue<PendingDelta> pendingDeltas = new ArrayDeque<>();
  private Consumer<TermflowException> onFailure;
  private List<WorkerEndpoint> checkpointWorkers;
  private boolean hasWrittenChunks;
  private long nextSequence;
  private long pendingBytes;
  private long durableBytes;

  /** The deltas follow {@code continuedRanges}, which is empty if they start a new chain. */
  public CheckpointWriter(
      EventLoop loop,
      Peers peers,
      Deploy deployment,
      List<Checkpoint.ChunkRange> continuedRanges,
      long firstSequence,
      Consumer<TermflowException> onFailure) {
    this.loop = loop;
    this.onFailure = onFailure;
    task = deployment.task();
    nextSequence = firstSequence;
    checkpointWorkers = deployment.checkpointWorkers();
    self = deployment.members().get(task.taskIndex());
    holders = new HolderSet(loop, peers, deployment.holders());
    chain = new ChunkChain(self.nodeId(), continuedRanges);
    HolderSet holderSet = holders;
    fetcher =
        new ChunkFetcher(
            loop,
            peers,
            () ->
                CompletableFuture.completedFuture(
                    Stream.concat(checkpointWorkers.stream(), holderSet.getCandidates().stream())
                        .toList()));
    repair = new ChainRepair(loop, task, chain, holders, self, fetcher);
  }

  public TaskId getTask() {
    return task;
  }

  /** Passes the writer of a prepared chain to the task that continues it. */
  public void startTerm(Deploy deployment, Consumer<TermflowException> failureHandler) {
    onFailure = failureHandler;
    checkpointWorkers = deployment.checkpointWorkers();
    // Holders delete the prepared sequence numbers unless the term's first commit uses them.
    nextSequence = hasWrittenChunks ? nextSequence : 0;
    durableBytes = 0;
    updateHolders(deployment.holders());
  }

  /** Returns a fetcher that knows the holders of the restored and the current checkpoint. */
  public ChunkFetcher getFetcher() {
    return fetcher;
  }

  public void writeDelta(StateDelta delta, long stateBytes, Consumer<Checkpoint> onDurable) {
    startUpload(delta, stateBytes, false, onDurable);
  }

  /** Writes a part of the state at which the chain starts. */
  void writeInitialChunks(StateDelta delta, Runnable onDurable) {
    startUpload(delta, 0, true, _ -> onDurable.run());
  }

  private void startUpload(
      StateDelta plain, long stateBytes, boolean isBulk, Consumer<Checkpoint> onDurable) {
    StateDelta delta =
        new StateDelta(compressor.compressChunks(plain.chunks()), plain.chainLength());
    DeltaUpload upload =
        new DeltaUpload(
            loop,
            holders,
            self,
            new StoreChunks(task, nextSequence, delta.chunks()),
            isBulk,
            this::reportDurableDeltas,
            error -> onFailure.accept(error));
    pendingDeltas.add(new PendingDelta(upload, nextSequence, delta, stateBytes, onDurable));
    nextSequence += delta.chunks().size();
    pendingBytes += delta.countBytes();
    hasWrittenChunks |= !delta.chunks().isEmpty();

    upload.start();
    reportDurableDeltas();
  }

  public void updateHolders(HolderPolicy policy) {
    holders.setPolicy(policy);
    pendingDeltas.forEach(pending -> pending.upload().sendCopies());
    reportDurableDeltas();
  }

  public void setFreshness(Freshness freshness) {
    holders.setFreshness(freshness);
  }

  public void verifyCopiesIfDue() {
    repair.startIfExpired();
  }

  public long countPendingBytes() {
    return pendingBytes;
  }

  /** Returns the stored size of the deltas that have become durable since the previous call. */
  public long takeDurableBytes() {
    long byteCount = durableBytes;
    durableBytes = 0;
    return byteCount;
  }

  public long getNextSequence() {
    return nextSequence;
  }

  /** Returns whether all chunks before {@code endSequence} are stored on their holders. */
  public boolean isDurableBefore(long endSequence) {
    return pendingDeltas.isEmpty() || pendingDeltas.element().firstSequence() >= endSequence;
  }

  public boolean isWriting() {
    return !pendingDeltas.isEmpty();
  }

  /** Returns false if the coordinator knows too few live holders for a write to finish. */
  public boolean hasEnoughCandidates() {
    return holders.getCandidates().size() >= holders.getRemoteCopyCount();
  }

  /** Returns a count that rises whenever a holder, this worker included, answers. */
  public long getResponseCount() {
    return holders.getResponseCount();
  }

  public void cancel() {
    repair.cancel();
    pendingDeltas.forEach(pending -> pending.upload().cancel());
    pendingDeltas.clear();
  }

  private void reportDurableDeltas() {
    while (!pendingDeltas.isEmpty() && pendingDeltas.element().upload().isStored()) {
      PendingDelta durable = pendingDeltas.remove();
      durable.upload().cancel();
      pendingBytes -= durable.delta().countBytes();
      durableBytes += durable.delta().countBytes();
      chain.addChunks(
          task.term(),
          durable.firstSequence(),
          durable.firstSequence() + durable.delta().chunks().size(),
          durable.upload().getStoredWorkers());
      chain.trimChain(durable.delta().chainLength());
      durable.onDurable().accept(chain.describeCheckpoint(durable.stateBytes()));
      repair.startIfNeeded();
    }
  }
}
