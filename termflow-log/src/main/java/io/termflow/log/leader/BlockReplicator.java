package io.termflow.log.leader;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.storage.PendingBlocks;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import io.termflow.protocol.message.LogMessage.CopyBlocks;
import io.termflow.protocol.message.LogMessage.StoreBlock;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.message.Request;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.ConnectionPool;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Stores blocks on the leader and a majority of its group, outside Raft. Blocks are pipelined and
 * need no order or term, because they have no effect until an entry refers to them. A follower that
 * is too far behind is skipped, and copies the rows when it applies that entry.
 */
public final class BlockReplicator {
  private static final long CALL_TIMEOUT_MILLIS = 20_000;
  private static final long COPY_TIMEOUT_MILLIS = 5_000;
  private static final long RETRY_MILLIS = 25;
  private static final long REFUSAL_RETRY_MILLIS = 1_000;

  /** Virtual networks limit each flow, and a lost packet delays only the blocks of its own. */
  private static final int CONNECTIONS_PER_FOLLOWER = 4;

  /** Bounds how long a large statement delays the others. */
  private static final int CONCURRENT_BLOCKS_PER_STATEMENT = 3;

  private final EventLoop loop;
  private final PendingBlocks localBlocks;
  private List<Address> peers = List.of();
  private final long windowBytes;
  private final List<ConnectionPool> connectionPools;
  private int nextPoolIndex;
  private final Map<Address, Long> unacknowledgedBytes = new HashMap<>();

  /** A loop per follower encrypts and sends its blocks, so that they do not delay commits. */
  private final Map<Address, EventLoop> socketLoops = new HashMap<>();

  private final Supplier<EventLoop> socketLoopFactory;

  /** Changes when a leadership ends, which fails its transfers. */
  private long leadershipCount;

  private boolean isLeading;

  public BlockReplicator(
      EventLoop loop,
      Supplier<EventLoop> socketLoopFactory,
      PendingBlocks localBlocks,
      long windowBytes) {
    this.socketLoopFactory = socketLoopFactory;
    this.loop = loop;
    this.localBlocks = localBlocks;
    this.windowBytes = windowBytes;
    connectionPools =
        Stream.generate(() -> new ConnectionPool(loop, Connection.Handler.NONE))
            .limit(CONNECTIONS_PER_FOLLOWER)
            .toList();
  }

  /** Applies to later statements. Members change one at a time, so the majorities intersect. */
  public void setPeers(List<Address> newPeers) {
    peers = newPeers;
  }

  boolean hasPeers() {
    return !peers.isEmpty();
  }

  boolean hasPeer(Address address) {
    return peers.contains(address);
  }

  <R extends Message> List<CompletableFuture<R>> callPeers(Request<R> request, long timeoutMillis) {
    return peers.stream()
        .map(peer -> connectionPools.getFirst().getConnection(peer).call(request, timeoutMillis))
        .toList();
  }

  void setLeading(boolean newIsLeading) {
    leadershipCount++;
    isLeading = newIsLeading;
    localBlocks.setLeading(isLeading);
  }

  /**
   * Completes when this server and a majority each have all {@code blocks}, because only a replica
   * with the whole statement can apply it. Fails when this server stops leading, or when too many
   * followers refuse a block.
   */
  CompletableFuture<?> replicateBlocks(List<StoreBlock> blocks) {
    Map<BlockAddress, StoreBlock> blocksByAddress = new HashMap<>();
    blocks.forEach(block -> blocksByAddress.put(block.address(), block));
    CompletableFuture<?> acknowledged =
        new Transfer(
                address ->
                    CompletableFuture.completedFuture(requireNonNull(blocksByAddress.get(address))))
            .addBlocks(blocks.stream().map(StoreBlock::address).toList());
    if (acknowledged.isCompletedExceptionally()) {
      return acknowledged;
    }
    CompletableFuture<?> synced = storeLocally(blocks);
    return acknowledged.thenCompose(_ -> synced);
  }

  /**
   * Returns a transfer of blocks that {@link #storeOnDisk} has stored, which holds few in memory.
   */
  Transfer createDiskTransfer() {
    return new Transfer(localBlocks::loadBlock);
  }

  CompletableFuture<?> storeOnDisk(List<StoreBlock> blocks) {
    return storeLocally(blocks)
        .thenRun(() -> blocks.forEach(block -> localBlocks.evictBlock(block.address())));
  }

  /** Forgets a block that no entry will refer to. */
  void discardBlock(BlockAddress address) {
    localBlocks.removeBlock(address);
  }

  /**
   * Returns the first blocks that a follower has for {@code request}; none if no follower has any.
   */
  CompletableFuture<List<StoredBlock>> copyBlocks(CopyBlocks request) {
    CompletableFuture<List<StoredBlock>> result = CompletableFuture.completedFuture(List.of());
    for (Address peer : peers) {
      result =
          result.thenCompose(
              blocks ->
                  !blocks.isEmpty()
                      ? CompletableFuture.completedFuture(blocks)
                      : connectionPools
                          .getFirst()
                          .getConnection(peer)
                          .call(request, COPY_TIMEOUT_MILLIS)
                          .handle(
                              (copied, failure) ->
                                  failure == null && copied.floorOffset() <= request.fromOffset()
                                      ? copied.blocks()
                                      : List.of()));
    }
    return result;
  }

  private CompletableFuture<?> storeLocally(List<StoreBlock> blocks) {
    var sequences =
        new CompletableFuture<?>[Math.min(blocks.size(), CONCURRENT_BLOCKS_PER_STATEMENT)];
    Arrays.fill(sequences, CompletableFuture.completedFuture(Message.DONE));
    for (int index = 0; index < blocks.size(); index++) {
      StoreBlock block = blocks.get(index);
      sequences[index % sequences.length] =
          sequences[index % sequences.length].thenCompose(_ -> localBlocks.storeBlock(block));
    }
    return CompletableFuture.allOf(sequences);
  }

  /** The blocks of one statement or base on their way to all followers. */
  final class Transfer {
    private final long leadership = leadershipCount;
    private final Function<BlockAddress, CompletableFuture<StoreBlock>> loader;
    private final List<FollowerTransfer> followers = new ArrayList<>();
    private final int requiredCount = (peers.size() + 1) / 2;
    private CompletableFuture<Done> acknowledged = CompletableFuture.completedFuture(Message.DONE);

    private Transfer(Function<BlockAddress, CompletableFuture<StoreBlock>> loader) {
      this.loader = loader;
      nextPoolIndex = (nextPoolIndex + 1) % CONNECTIONS_PER_FOLLOWER;
      peers.forEach(peer -> followers.add(new FollowerTransfer(peer, this)));
    }

    /** Completes when enough followers for a majority each have all blocks so far. */
    CompletableFuture<?> addBlocks(List<BlockAddress> addresses) {
      followers.forEach(follower -> follower.unsentAddresses.addAll(addresses));
      if (!acknowledged.isDone() || acknowledged.isCompletedExceptionally()) {
        return acknowledged;
      }
      acknowledged = new CompletableFuture<>();
      sendToFollowers();
      return acknowledged;
    }

    void cancelTransfer(TermflowException cause) {
      // Nothing more is sent, and no later block is acknowledged.
      CompletableFuture<Done> waiting = acknowledged;
      acknowledged = CompletableFuture.failedFuture(cause);
      followers.forEach(follower -> follower.unsentAddresses.clear());
      waiting.completeExceptionally(cause);
    }

    private void sendToFollowers() {
      if (!isLeading || leadership != leadershipCount) {
        cancelTransfer(
            new TermflowException(
                SqlState.CANNOT_CONNECT_NOW,
                "the log server stopped leading before a majority had the rows"));
        return;
      }
      if (hasMajority()) {
        acknowledged.complete(Message.DONE);
      } else {
        EventLoop.Timer retry = loop.schedule(RETRY_MILLIS, this::sendToFollowers);
        var _ = acknowledged.whenComplete((_, _) -> retry.cancel());
        followers.forEach(FollowerTransfer::sendBlocks);
      }
    }

    private boolean hasMajority() {
      return followers.stream().filter(FollowerTransfer::isComplete).count() >= requiredCount;
    }

    private void handleRefusal(TermflowException refusal) {
      if (followers.stream().filter(follower -> !follower.isRefusing).count() < requiredCount) {
        cancelTransfer(refusal);
      }
    }
  }

  /** Continues after a majority has the statement, until a call fails or the window is full. */
  private final class FollowerTransfer {
    private final Address peer;
    private final Transfer transfer;
    private final Deque<BlockAddress> unsentAddresses = new ArrayDeque<>();
    private int inFlightCount;
    private int poolIndex = nextPoolIndex;
    private boolean isRefusing;
    private long nextSendMillis = Long.MIN_VALUE;

    FollowerTransfer(Address peer, Transfer transfer) {
      this.peer = peer;
      this.transfer = transfer;
    }

    boolean isComplete() {
      return inFlightCount == 0 && unsentAddresses.isEmpty();
    }

    void sendBlocks() {
      // A call can fail before it returns, so the count is determined first.
      for (int count = CONCURRENT_BLOCKS_PER_STATEMENT - inFlightCount;
          count > 0
              && !unsentAddresses.isEmpty()
              && loop.getMonotonicMillis() >= nextSendMillis
              && unacknowledgedBytes.getOrDefault(peer, 0L) < windowBytes;
          count--) {
        sendBlock(unsentAddresses.remove());
      }
    }

    private void sendBlock(BlockAddress address) {
      inFlightCount++;
      unacknowledgedBytes.merge(peer, (long) address.length(), Long::sum);
      Connection connection =
          connectionPools.get(poolIndex++ % CONNECTIONS_PER_FOLLOWER).getConnection(peer);
      connection.moveSocket(socketLoops.computeIfAbsent(peer, _ -> socketLoopFactory.get()), 0);
      loop.observe(
          transfer
              .loader
              .apply(address)
              .thenCompose(block -> connection.call(block, CALL_TIMEOUT_MILLIS))
              .whenComplete(
                  (_, _) -> {
                    inFlightCount--;
                    unacknowledgedBytes.merge(peer, (long) -address.length(), Long::sum);
                  }),
          _ -> {
            isRefusing = false;
            sendBlocks();
            if (transfer.hasMajority()) {
              transfer.acknowledged.complete(Message.DONE);
            }
          },
          failure -> {
            unsentAddresses.addFirst(address);
            if (failure.getSqlState() == SqlState.CONNECTION_FAILURE) {
              connection.close();
            } else if (!failure.getSqlState().isRetryable()) {
              isRefusing = true;
              nextSendMillis = loop.getMonotonicMillis() + REFUSAL_RETRY_MILLIS;
              transfer.handleRefusal(failure);
            }
          });
    }
  }
}
