package io.termflow.log.state;

import static java.util.Objects.requireNonNullElse;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.SegmentStore;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.MixedBatches;
import io.termflow.logclient.block.Block;
import io.termflow.protocol.message.LogMessage.BlockAddress;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import io.termflow.protocol.model.RowTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The committed rows of one partition: the recent blocks in memory, and the rest in its store. Only
 * the main loop changes it, a whole statement at a time; any thread may read it.
 *
 * <p>Small statements collect in an open tail, which is merged into one block and sealed when it is
 * large enough. Only sealed blocks go to the store; until then the journal keeps the rows.
 */
public final class Partition {
  private static final int MIN_SEALED_ROW_COUNT = Batch.TARGET_ROW_COUNT / 2;
  private static final int MIN_SEALED_BYTES = 256 << 10;
  private static final int MAX_OPEN_BLOCK_COUNT = 16;
  private static final int MAX_PLANNED_BLOCK_COUNT = 512;

  private final SegmentStore store;
  private final BlockCache cache;
  private final NavigableMap<Long, Block> blocks = new TreeMap<>();
  private final List<Block> openBlocks = new ArrayList<>();
  private PartitionBounds bounds;
  private long openBytes;

  Partition(PartitionBounds bounds, SegmentStore store, BlockCache cache) {
    this.bounds = bounds;
    this.store = store;
    this.cache = cache;
  }

  public SegmentStore getStore() {
    return store;
  }

  public synchronized PartitionBounds getBounds() {
    return bounds;
  }

  /**
   * Appends a statement whose last {@code baseRowCount} rows are a base; -1 if it has none. With
   * {@code addresses}, empty {@code batches} mean that the store or the row files have the rows.
   */
  synchronized long appendStatement(
      List<EncodedBatch> batches,
      List<BlockAddress> addresses,
      long baseRowCount,
      @Nullable List<Long> maxMicros,
      long timeMicros) {
    long offset = bounds.endOffset();
    if (batches.size() < addresses.size()) {
      sealTail();
      cache.addReferences(store, offset, addresses, timeMicros);

      offset += addresses.stream().mapToLong(BlockAddress::rowCount).sum();
    }
    for (int index = 0; index < batches.size(); index++) {
      Block block =
          new Block(
              new StoredBlock(offset, batches.get(index), index == batches.size() - 1, timeMicros));
      if (addresses.isEmpty()) {
        addBlock(block);
      } else {
        sealTail();
        block.enableSubsets();
        blocks.put(offset, block);
        cache.addBlock(this, block, addresses.get(index));
      }
      offset += batches.get(index).rowCount();
    }
    long startOffset = bounds.startOffset();
    List<PartitionBounds.Base> bases = bounds.bases();
    if (baseRowCount >= 0) {
      startOffset = offset - baseRowCount;
      bases = new ArrayList<>(bases);
      bases.add(new PartitionBounds.Base(startOffset, offset));
    }
    List<RowTimes> rowTimes =
        maxMicros == null || offset == bounds.endOffset()
            ? bounds.rowTimes()
            : RowTimeHistory.appendTimes(
                bounds.rowTimes(), new RowTimes(bounds.endOffset(), offset, timeMicros, maxMicros));
    bounds =
        new PartitionBounds(
            bounds.id(),
            bounds.floorOffset(),
            startOffset,
            offset,
            bases,
            bounds.generation(),
            rowTimes);
    return offset;
  }

  synchronized void trimRows(long floorOffset, long startOffset) {
    long floor = Math.max(floorOffset, bounds.floorOffset());
    bounds =
        new PartitionBounds(
            bounds.id(),
            floor,
            Math.max(startOffset, bounds.startOffset()),
            bounds.endOffset(),
            bounds.bases().stream().filter(base -> base.startOffset() >= floor).toList(),
            bounds.generation(),
            bounds.rowTimes());
  }

  /** Passes the open tail to the store. Replicas need not do this at the same offsets. */
  public synchronized void sealTail() {
    if (!openBlocks.isEmpty()) {
      mergeTail();
      cache.addBlock(this, openBlocks.removeFirst(), null);
      openBytes = 0;
    }
  }

  synchronized void evictBlock(long startOffset) {
    blocks.remove(startOffset);
  }

  /** Offsets are those of a {@link PartitionRead}. */
  public synchronized ReadPlan planRead(long fromOffset, long toOffset) {
    checkRange(bounds.id(), fromOffset, toOffset, bounds.endOffset());
    long stop = toOffset < 0 ? bounds.endOffset() : toOffset;
    if (fromOffset == PartitionRead.END) {
      return new ReadPlan(stop, stop, stop, bounds.endOffset(), List.of(), null);
    }
    long start =
        fromOffset >= 0
            ? fromOffset
            : bounds.bases().isEmpty()
                ? Math.min(bounds.startOffset(), stop)
                : bounds.findBaseStart(stop);
    if (start < bounds.floorOffset()) {
      throw SegmentStore.createRemovedError(bounds.id(), start, bounds.floorOffset());
    }
    long resumeOffset = stop;
    for (PartitionBounds.Base base : bounds.bases()) {
      if (start < base.startOffset() && base.startOffset() <= stop) {
        stop = base.startOffset() - 1;
        resumeOffset = base.endOffset();
        break;
      }
    }
    List<Block> cached = new ArrayList<>();
    long offset = start;
    for (Block block : blocks.tailMap(requireNonNullElse(blocks.floorKey(start), start)).values()) {
      // A statement that was applied by reference leaves a gap.
      if (offset >= stop
          || block.getStartOffset() > offset
          || block.getEndOffset() <= offset
          || cached.size() == MAX_PLANNED_BLOCK_COUNT) {
        break;
      }
      cached.add(block);
      offset = block.getEndOffset();
    }
    return new ReadPlan(
        start,
        stop,
        resumeOffset,
        bounds.endOffset(),
        cached,
        cached.isEmpty() && start < stop ? store : null);
  }

  static void checkRange(PartitionId id, long fromOffset, long toOffset, long endOffset) {
    if (Math.max(fromOffset, toOffset) > endOffset) {
      throw new ReadPlan.BeyondEndException(id, Math.max(fromOffset, toOffset), endOffset);
    }
    if (toOffset >= 0 && fromOffset > toOffset) {
      throw new TermflowException(
          SqlState.INVALID_PARAMETER_VALUE,
          "fromOffset " + fromOffset + " is above toOffset " + toOffset + " in a read of " + id);
    }
  }

  private void addBlock(Block block) {
    if (block.getRowCount() >= MIN_SEALED_ROW_COUNT || !hasColumnsOfTail(block)) {
      sealTail();
    }
    block.enableSubsets();
    blocks.put(block.getStartOffset(), block);
    openBlocks.add(block);
    openBytes += EncodedBatches.countBytes(block.getStored().rows());
    if (block.getEndOffset() - openBlocks.getFirst().getStartOffset() >= MIN_SEALED_ROW_COUNT
        || openBytes >= MIN_SEALED_BYTES) {
      sealTail();
    } else if (openBlocks.size() >= MAX_OPEN_BLOCK_COUNT) {
      mergeTail();
    }
  }

  /** A block with only state rows has no columns, and joins any other. */
  private boolean hasColumnsOfTail(Block block) {
    int columnCount = block.getStored().rows().columns().size();
    for (Block open : openBlocks) {
      List<byte[]> columns = open.getStored().rows().columns();
      if (!columns.isEmpty()) {
        return columnCount == 0 || columnCount == columns.size();
      }
    }
    return true;
  }

  private void mergeTail() {
    if (openBlocks.size() == 1) {
      return;
    }
    List<EncodedBatch> batches = new ArrayList<>();
    long timeMicros = Long.MIN_VALUE;
    for (Block block : openBlocks) {
      batches.add(block.getStored().rows());
      timeMicros = Math.max(timeMicros, block.getStored().timeMicros());
      blocks.remove(block.getStartOffset());
    }
    Block merged =
        new Block(
            new StoredBlock(
                openBlocks.getFirst().getStartOffset(),
                MixedBatches.concatenateBatches(batches),
                openBlocks.getLast().getStored().isStatementEnd(),
                timeMicros));
    merged.enableSubsets();
    openBlocks.clear();
    openBlocks.add(merged);
    blocks.put(merged.getStartOffset(), merged);
    openBytes = EncodedBatches.countBytes(merged.getStored().rows());
  }
}
