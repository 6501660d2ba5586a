package io.termflow.log.state;

import io.termflow.log.storage.SegmentStore;
import io.termflow.log.storage.SegmentStores;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.block.Block;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes sealed blocks to their segments, and then evicts the oldest ones from memory. */
final class BlockCache {
  /** Blocks keep their subsets while they are within this fraction of the capacity. */
  private static final int RECENT_CAPACITY_DIVISOR = 4;

  private record CachedBlock(Partition partition, long startOffset, long byteCount) {}

  private final SegmentStores stores;
  private final long capacityBytes;
  private final Deque<CachedBlock> writtenBlocks = new ArrayDeque<>();
  private final Deque<Block> recentBlocks = new ArrayDeque<>();
  private long recentBytes;
  private long writtenBytes;
  private long unwrittenBytes;

  BlockCache(SegmentStores stores, long capacityBytes) {
    this.stores = stores;
    this.capacityBytes = capacityBytes;
  }

  /** Returns the encoded size of the blocks that wait for the disk. */
  long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  /** Stores a statement whose blocks are not in memory. */
  void addReferences(
      SegmentStore store, long startOffset, List<BlockAddress> addresses, long timeMicros) {
    store.addReferences(startOffset, addresses, timeMicros);
    long endOffset = startOffset + addresses.stream().mapToLong(BlockAddress::rowCount).sum();
    var _ = stores.submitChange(() -> store.appendReferences(endOffset));
  }

  void addBlock(Partition partition, Block block, @Nullable BlockAddress address) {
    int encodedBytes = EncodedBatches.countBytes(block.getStored().rows());
    unwrittenBytes += encodedBytes;
    recentBlocks.add(block);
    recentBytes += block.estimateBytes();
    while (recentBytes > capacityBytes / RECENT_CAPACITY_DIVISOR) {
      Block oldest = recentBlocks.remove();
      recentBytes -= oldest.estimateBytes();
      oldest.releaseSubsets();
    }
    stores.submitChange(
        () -> partition.getStore().appendBlock(block.getStored(), address),
        () -> {
          unwrittenBytes -= encodedBytes;
          writtenBlocks.add(
              new CachedBlock(partition, block.getStartOffset(), block.estimateBytes()));
          writtenBytes += writtenBlocks.getLast().byteCount();
          while (writtenBytes > capacityBytes) {
            CachedBlock evicted = writtenBlocks.remove();
            writtenBytes -= evicted.byteCount();
            evicted.partition().evictBlock(evicted.startOffset());
          }
        });
  }
}
