package io.termflow.log.storage;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.budget.Reservation;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.StoreBlock;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.message.Message.Done;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.runtime.NodeEnvironment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes the blocks of uncommitted statements to the {@link RowFiles}, and keeps them in memory for
 * their entries. Several files are written at a time, so that a table waits for no other table's
 * sync. The blocks that arrive during their file's sync share its next one. It runs on the main
 * loop.
 */
public final class PendingBlocks {
  /** Bounds the addresses that a follower remembers of blocks that may never be committed. */
  private static final int MAX_EVICTED_COUNT = 1 << 16;

  /** Each write in progress occupies a thread and two buffers. */
  private static final int MAX_CONCURRENT_FILE_COUNT = 4;

  private record Group(List<StoreBlock> blocks, CompletableFuture<Done> synced) {}

  /** {@code rows} is null if the block is only on disk. */
  public record PendingBlock(@Nullable EncodedBatch rows, CompletableFuture<Done> synced) {}

  private final NodeEnvironment environment;
  private final EventLoop loop;
  private final RowFiles files;
  private final long capacityBytes;
  private final Queue<DiskQueue> idleQueues = new ArrayDeque<>();
  private final Set<Long> busyFileIds = new HashSet<>();

  /** By file id, in the order of their first blocks. */
  private final Map<Long, Group> waitingGroups = new LinkedHashMap<>();

  private final Reservation memory;
  private final LinkedHashMap<BlockAddress, PendingBlock> blocks = new LinkedHashMap<>();
  private final LinkedHashMap<BlockAddress, PendingBlock> evictedBlocks = new LinkedHashMap<>();
  private @Nullable BlockAddress lastReceived;
  private long lastReceivedMillis;
  private long heldBytes;
  private long unsyncedBytes;
  private boolean isLeading;

  public PendingBlocks(
      NodeEnvironment environment, EventLoop loop, RowFiles files, long capacityBytes) {
    this.environment = environment;
    this.loop = loop;
    this.files = files;
    this.capacityBytes = capacityBytes;
    while (idleQueues.size() < MAX_CONCURRENT_FILE_COUNT) {
      idleQueues.add(new DiskQueue(loop, environment::halt));
    }
    memory = environment.getMemoryBudget().createReservation("replication");
  }

  /** A leader keeps every block, whose memory its statement has reserved. */
  public void setLeading(boolean newIsLeading) {
    isLeading = newIsLeading;
  }

  /** Stores a block from the leader. A follower evicts its oldest blocks, which stay on disk. */
  public CompletableFuture<Done> receiveBlock(StoreBlock block) {
    if (isLeading || unsyncedBytes > capacityBytes) {
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          isLeading
              ? "the log server leads"
              : "the log disk is " + unsyncedBytes + " bytes behind");
    }
    lastReceived = block.address();
    lastReceivedMillis = loop.getMonotonicMillis();
    CompletableFuture<Done> synced = storeBlock(block);
    while (heldBytes > capacityBytes) {
      evictBlock(blocks.firstEntry().getKey());
    }
    while (evictedBlocks.size() > MAX_EVICTED_COUNT) {
      evictedBlocks.pollFirstEntry();
    }
    memory.setReservedBytes(heldBytes);
    return synced;
  }

  /**
   * Returns when the last block arrived if it precedes {@code address} in its file, as then that
   * one may follow.
   */
  public long getProgressMillis(BlockAddress address) {
    return lastReceived != null
            && lastReceived.fileId() == address.fileId()
            && lastReceived.position() < address.position()
        ? lastReceivedMillis
        : Long.MIN_VALUE;
  }

  /** Completes when {@code block} is synced. */
  public CompletableFuture<Done> storeBlock(StoreBlock block) {
    PendingBlock known = blocks.get(block.address());
    if (known != null) {
      return known.synced();
    }
    Group group =
        waitingGroups.computeIfAbsent(
            block.address().fileId(), _ -> new Group(new ArrayList<>(), new CompletableFuture<>()));
    blocks.put(block.address(), new PendingBlock(block.rows(), group.synced()));
    heldBytes += block.address().length();
    unsyncedBytes += block.address().length();
    group.blocks().add(block);
    startWrites();
    return group.synced();
  }

  /** Releases the memory of a block, and remembers that it is stored. */
  public void evictBlock(BlockAddress address) {
    PendingBlock block = removeBlock(address);
    if (block != null) {
      evictedBlocks.put(address, new PendingBlock(null, block.synced()));
    }
  }

  /** Reads a block that is synced. */
  public CompletableFuture<StoreBlock> loadBlock(BlockAddress address) {
    return loop.runBlocking(() -> new StoreBlock(address, files.readBlock(address)));
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public @Nullable PendingBlock removeBlock(BlockAddress address) {
    PendingBlock evicted = evictedBlocks.remove(address);
    PendingBlock block = blocks.remove(address);
    if (block != null) {
      heldBytes -= address.length();
      memory.setReservedBytes(isLeading ? 0 : heldBytes);
    }
    return block == null ? evicted : block;
  }

  private void startWrites() {
    for (var entries = waitingGroups.entrySet().iterator();
        entries.hasNext() && !idleQueues.isEmpty(); ) {
      Map.Entry<Long, Group> entry = entries.next();
      if (busyFileIds.add(entry.getKey())) {
        writeGroup(entry.getKey(), entry.getValue(), idleQueues.remove());
        entries.remove();
      }
    }
  }

  private void writeGroup(long fileId, Group group, DiskQueue queue) {
    loop.observe(
        queue.submitOperation(() -> files.writeBlocks(group.blocks())),
        _ -> {
          group.blocks().forEach(block -> unsyncedBytes -= block.address().length());
          busyFileIds.remove(fileId);
          idleQueues.add(queue);
          startWrites();
          group.synced().complete(Message.DONE);
        },
        environment::halt);
  }
}
