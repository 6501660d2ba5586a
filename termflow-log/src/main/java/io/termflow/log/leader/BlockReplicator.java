package io.termflow.log.leader;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.storage.PendingBlocks;
import io.termflow.protocol.message.LogMessage.StoreBlock;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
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
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Stores blocks on the leader and a majority of its group, outside Raft. Blocks are pipelined and
 * need no order or term, because they have no effect until an entry refers to them. A follower that
 * is too far behind is skipped, and copies the rows when it applies that entry.
 */
public final class BlockReplicator {
  private static final long CALL_TIMEOUT_MILLIS = 20_000;
  private static final long RETRY_MILLIS = 25;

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

  void setLeading(boolean newIsLeading) {
    leadershipCount++;
    isLeading = newIsLeading;
    localBlocks.setLeading(isLeading);
  }

  /**
   * Completes when this server and a majority each have all {@code blocks}, because only a replica
   * with the whole statement can apply it. Fails only when this server stops leading.
   */
  CompletableFuture<?> replicateBlocks(List<StoreBlock> blocks) {
    nextPoolIndex = (nextPoolIndex + 1) % CONNECTIONS_PER_FOLLOWER;
    Transfer transfer = new Transfer(blocks);
    transfer.sendToFollowers();
    if (transfer.acknowledged.isCompletedExceptionally()) {
      return transfer.acknowledged;
    }
    CompletableFuture<?> synced = storeLocally(blocks);
    return transfer.acknowledged.thenCompose(_ -> synced);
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

  /** The blocks of one statement on their way to all followers. */
  private final class Transfer {
    private final long leadership = leadershipCount;
    private final List<FollowerTransfer> followers = new ArrayList<>();
    private final CompletableFuture<Done> acknowledged = new CompletableFuture<>();
    private int missingCount = (peers.size() + 1) / 2;

    Transfer(List<StoreBlock> blocks) {
      for (Address peer : peers) {
        followers.add(new FollowerTransfer(peer, blocks, this::handleCompleteCopy));
      }
    }

    void sendToFollowers() {
      if (!isLeading || leadership != leadershipCount) {
        acknowledged.completeExceptionally(
            new TermflowException(
                SqlState.CANNOT_CONNECT_NOW,
                "the log server stopped leading before a majority had the rows"));
      } else if (missingCount <= 0) {
        acknowledged.complete(Message.DONE);
      } else {
        followers.forEach(FollowerTransfer::sendBlocks);
        EventLoop.Timer retry = loop.schedule(RETRY_MILLIS, this::sendToFollowers);
        var _ = acknowledged.thenRun(retry::cancel);
      }
    }

    private void handleCompleteCopy() {
      if (--missingCount == 0) {
        acknowledged.complete(Message.DONE);
      }
    }
  }

  /** Continues after a majority has the statement, until a call fails or the window is full. */
  private final class FollowerTransfer {
    private final Address peer;
    private final Deque<StoreBlock> unsentBlocks;
    private final Runnable onComplete;
    private int inFlightCount;
    private int poolIndex = nextPoolIndex;

    FollowerTransfer(Address peer, List<StoreBlock> blocks, Runnable onComplete) {
      this.peer = peer;
      this.onComplete = onComplete;
      unsentBlocks = new ArrayDeque<>(blocks);
    }

    void sendBlocks() {
      // A call can fail before it returns, so the count is determined first.
      int count = Math.min(unsentBlocks.size(), CONCURRENT_BLOCKS_PER_STATEMENT - inFlightCount);
      for (; count > 0 && unacknowledgedBytes.getOrDefault(peer, 0L) < windowBytes; count--) {
        sendBlock(unsentBlocks.remove());
      }
    }

    private void sendBlock(StoreBlock block) {
      inFlightCount++;
      unacknowledgedBytes.merge(peer, (long) block.address().length(), Long::sum);
      Connection connection =
          connectionPools.get(poolIndex++ % CONNECTIONS_PER_FOLLOWER).getConnection(peer);
      connection.moveSocket(socketLoops.computeIfAbsent(peer, _ -> socketLoopFactory.get()), 0);
      loop.observe(
          connection
              .call(block, CALL_TIMEOUT_MILLIS)
              .whenComplete(
                  (_, _) -> {
                    inFlightCount--;
                    unacknowledgedBytes.merge(peer, (long) -block.address().length(), Long::sum);
                  }),
          _ -> {
            if (inFlightCount == 0 && unsentBlocks.isEmpty()) {
              onComplete.run();
            } else {
              sendBlocks();
            }
          },
          failure -> {
            unsentBlocks.addFirst(block);
            if (failure.getSqlState() == SqlState.CONNECTION_FAILURE) {
              connection.close();
            }
          });
    }
  }
}
