package io.termflow.log;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.log.state.LogCommand.CommitStatement;
import io.termflow.log.state.LogState;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.storage.PendingBlocks;
import io.termflow.log.storage.PendingBlocks.PendingBlock;
import io.termflow.log.storage.SegmentStore;
import io.termflow.log.storage.SegmentStores;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of one committed statement that refers to row files: in memory, in a transfer that
 * is about to arrive, on this disk, or at a peer. A majority has synced them, and a replica that
 * has them can apply the statement without help, so one of these succeeds.
 */
final class BlockResolver {
  /** The entry regularly overtakes the blocks on their way to the slowest follower. */
  private static final long ARRIVAL_TIMEOUT_MILLIS = 400;

  private static final long POLL_MILLIS = 2;

  /** {@code peerRecovery} is null on a single server. */
  record Sources(
      EventLoop loop,
      LogState state,
      PendingBlocks pendingBlocks,
      SegmentStores stores,
      LogState.@Nullable StoreRecovery peerRecovery) {}

  private final Sources sources;
  private final EventLoop loop;
  private final CommitStatement commit;
  private final SegmentStore store;
  private final PartitionBounds boundsAfter;
  private final Map<BlockAddress, PendingBlock> received = new HashMap<>();
  private CompletableFuture<?> synced = CompletableFuture.completedFuture(Message.DONE);
  private long progressMillis;
  private long receivedBytes;
  private boolean hasWaited;

  /** {@code commit} must be the next command, and its entry arrived at {@code entryMillis}. */
  BlockResolver(Sources sources, CommitStatement commit, long entryMillis) {
    this.sources = sources;
    this.commit = commit;
    loop = sources.loop();
    progressMillis = entryMillis;
    PartitionBounds bounds = sources.state().getBounds(commit.partition());
    store = sources.stores().getStore(bounds.id(), bounds.generation());
    boundsAfter =
        new PartitionBounds(
            bounds.id(),
            bounds.floorOffset(),
            bounds.startOffset(),
            bounds.endOffset() + commit.countBlockRows(),
            bounds.bases(),
            bounds.generation());
  }

  /** Returns the rows once they are synced here, or none if they are only on disk. */
  CompletableFuture<List<EncodedBatch>> findRows() {
    for (BlockAddress address : commit.blocks()) {
      PendingBlock block = sources.pendingBlocks().removeBlock(address);
      if (block != null) {
        // Blocks that arrive after their entry would otherwise collect here without a limit.
        receivedBytes += address.length();
        boolean isKept = !hasWaited || receivedBytes <= sources.pendingBlocks().getCapacityBytes();
        received.put(address, isKept ? block : new PendingBlock(null, block.synced()));
        if (hasWaited) {
          progressMillis = loop.getMonotonicMillis();
        }
        CompletableFuture<?> blockSynced = block.synced();
        synced = synced.thenCompose(_ -> blockSynced);
      }
    }
    if (received.size() == commit.blocks().size()) {
      return synced.thenApply(_ -> collectRows());
    }
    if (sources.state().isDropped(commit.partition().tableId())
        || sources.state().getSeals().isSealed(commit.partition())
        || store.getKnownEndOffset() >= boundsAfter.endOffset()) {
      return CompletableFuture.completedFuture(List.of());
    }
    progressMillis =
        Math.max(
            progressMillis, sources.pendingBlocks().getProgressMillis(commit.blocks().getLast()));
    if (sources.peerRecovery() != null
        && loop.getMonotonicMillis() < progressMillis + ARRIVAL_TIMEOUT_MILLIS) {
      hasWaited = true;
      CompletableFuture<Message> delay = new CompletableFuture<>();
      loop.schedule(POLL_MILLIS, () -> delay.complete(Message.DONE));
      return delay.thenCompose(_ -> findRows());
    }
    return synced
        .thenCompose(_ -> loop.runBlocking(this::recoverBlocks))
        .exceptionallyCompose(this::copyFromPeers);
  }

  /** Returns no rows unless all are in memory. */
  private List<EncodedBatch> collectRows() {
    List<EncodedBatch> rows = new ArrayList<>();
    for (BlockAddress address : commit.blocks()) {
      EncodedBatch batch = requireNonNull(received.get(address)).rows();
      if (batch == null) {
        return List.of();
      }
      rows.add(batch);
    }
    return rows;
  }

  /** Verifies the blocks that were not received, one at a time, and returns no rows. It blocks. */
  private List<EncodedBatch> recoverBlocks() {
    if (store.getEndOffset() < boundsAfter.endOffset()) {
      commit.blocks().stream()
          .filter(address -> !received.containsKey(address))
          .forEach(sources.stores().getRowFiles()::recoverBlock);
    }
    return List.of();
  }

  private CompletableFuture<List<EncodedBatch>> copyFromPeers(Throwable localFailure) {
    LogState.StoreRecovery peers = sources.peerRecovery();
    if (peers == null) {
      throw TermflowException.from(localFailure);
    }
    return peers.recoverStore(boundsAfter).thenApply(_ -> List.of());
  }
}
