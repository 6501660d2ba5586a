package io.termflow.log.state;

import static java.util.Objects.requireNonNull;

import io.termflow.log.storage.PartitionId;
import io.termflow.logclient.block.Block;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * The blocks most recently read from disk. Readers that fall behind together, as after a pause or a
 * restart, then read and verify each block once between them. Thread-safe.
 */
public final class BacklogCache {
  private record Position(PartitionId partition, long offset) {}

  /** The size of the largest value, of which a scan holds several copies. */
  private static final long CAPACITY_BYTES_PER_SCAN = 16 << 20;

  private final Semaphore scanPermits;
  private final long capacityBytes;
  private final NavigableMap<Position, Block> blocksByEnd =
      new TreeMap<>(Comparator.comparing(Position::partition).thenComparingLong(Position::offset));
  private final Deque<Position> insertionOrder = new ArrayDeque<>();
  private long byteCount;

  public BacklogCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    scanPermits =
        new Semaphore(
            Math.clamp(capacityBytes / CAPACITY_BYTES_PER_SCAN, 1, Integer.MAX_VALUE), true);
  }

  /** Blocks until the server has memory for one more scan, and then runs {@code scan}. */
  public <T> T runScan(Supplier<T> scan) {
    scanPermits.acquireUninterruptibly();
    try {
      return scan.get();
    } finally {
      scanPermits.release();
    }
  }

  /**
   * Returns the first blocks of {@code plan}, about {@code maxBytes} of them if it needs the disk.
   */
  public List<Block> loadBlocks(PartitionId partition, ReadPlan plan, long maxBytes) {
    if (plan.store() == null) {
      return plan.cachedBlocks();
    }
    List<Block> blocks = findBlocks(partition, plan);
    if (blocks.isEmpty()) {
      blocks = plan.loadBlocks(maxBytes);
      addBlocks(partition, blocks);
    }
    return blocks;
  }

  private synchronized List<Block> findBlocks(PartitionId partition, ReadPlan plan) {
    List<Block> blocks = new ArrayList<>();
    long offset = plan.startOffset();
    for (Block block :
        blocksByEnd
            .subMap(new Position(partition, offset + 1), new Position(partition, Long.MAX_VALUE))
            .values()) {
      if (block.getStartOffset() > offset || offset >= plan.stopOffset()) {
        break;
      }
      blocks.add(block);
      offset = block.getEndOffset();
    }
    return blocks;
  }

  private synchronized void addBlocks(PartitionId partition, List<Block> blocks) {
    for (Block block : blocks) {
      Position end = new Position(partition, block.getEndOffset());
      if (blocksByEnd.putIfAbsent(end, block) == null) {
        insertionOrder.add(end);
        byteCount += block.estimateBytes();
      }
    }
    while (byteCount > capacityBytes) {
      byteCount -= requireNonNull(blocksByEnd.remove(insertionOrder.remove())).estimateBytes();
    }
  }
}
