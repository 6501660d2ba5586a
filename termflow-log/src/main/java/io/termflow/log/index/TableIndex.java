package io.termflow.log.index;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.log.state.LogCommand.KeyColumn;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.state.ReadPlan;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.SegmentStore;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.block.Block;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This server's index of one table. It starts from its checkpoint if that is part of the log's
 * history, and otherwise from the table's latest base. It then applies the committed rows, except
 * while it has an {@link IndexWriter}. It is thread-safe, and methods block unless they are
 * getters.
 */
public final class TableIndex {
  private static final Logger LOGGER = LoggerFactory.getLogger(TableIndex.class);
  private static final long LOAD_STEP_BYTES = 1 << 20;

  /** A step holds the lock, so it ends after the block that reaches this many rows. */
  private static final long STEP_ROW_COUNT = 1 << 16;

  private static final long FAR_BEHIND_ROW_COUNT = 4096;
  private static final long WARM_UP_STEP_BYTES = 1 << 20;

  /** Also excludes the threads of other tables, which evict this table's pages. */
  final ReentrantLock lock = new ReentrantLock();

  private final TableIndexes indexes;
  private final PartitionId partition;
  private final SplittableRandom random;
  private volatile @Nullable IndexContent content;
  private volatile @Nullable IndexWriter writer;
  private volatile boolean hasDeletedFiles;

  /** {@code seed} is a random number. */
  TableIndex(TableIndexes indexes, long tableId, long seed) {
    this.indexes = indexes;
    partition = new PartitionId(tableId, 0);
    random = new SplittableRandom(seed);
  }

  public long getTableId() {
    return partition.tableId();
  }

  public boolean hasWriter() {
    return writer != null;
  }

  public boolean isOpen() {
    return content != null;
  }

  /** Returns whether the index has neither rows nor files. */
  public boolean isDiscarded() {
    return hasDeletedFiles && content == null;
  }

  public boolean hasFile() {
    return content instanceof IndexContent current && current.file.hasFile();
  }

  /** Returns whether the index has the rows of a partition that is moving to this group. */
  public boolean isPreloaded() {
    return content instanceof IndexContent current
        && indexes.state.canAdopt(getBounds().withGeneration(current.generation));
  }

  /** Returns whether {@link #followLog} has work. */
  public boolean isBehind() {
    PartitionBounds bounds = getBounds();
    IndexContent current = content;
    return current == null
        ? bounds.endOffset() > 0
        : current.needsWarmUp
            || (writer == null
                && (current.offset != bounds.endOffset()
                    || current.generation != bounds.generation()));
  }

  /** Returns whether {@link #followLog} has more work than a busy table gives it continuously. */
  public boolean isFarBehind() {
    return !(content instanceof IndexContent current)
        || current.needsWarmUp
        || getBounds().endOffset() - current.offset >= FAR_BEHIND_ROW_COUNT;
  }

  /** Applies some committed rows, or if there are none, reads some pages into memory. */
  public void followLog(List<KeyColumn> key) {
    lock.lock();
    try {
      if (writer != null || applyCommittedRows(key, List.of())) {
        warmUp();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Applies the rows that this server has copied for an adoption. */
  public void preloadRows(List<KeyColumn> key, PartitionBounds copied) {
    for (boolean isComplete = false; !isComplete; ) {
      lock.lock();
      try {
        isComplete =
            !indexes.state.canAdopt(copied)
                || writer != null
                || applyRows(
                    key, copied, offset -> indexes.state.planCopyRead(copied, offset), List.of());
      } finally {
        lock.unlock();
      }
    }
  }

  /**
   * Closes any earlier writer, and applies all committed rows. {@code peerBlocks} replace the local
   * copy at the offset of an {@link UnreadableLogException}.
   */
  public IndexWriter openWriter(List<KeyColumn> key, List<StoredBlock> peerBlocks) {
    lock.lock();
    try {
      closeWriter();
      for (boolean isCurrent = false; !isCurrent; ) {
        isCurrent = applyCommittedRows(key, peerBlocks);
      }
      IndexContent current = requireNonNull(content);
      List<PartitionBounds.Base> bases = getBounds().bases();
      current.usage.setChangeCount(
          current.offset - (bases.isEmpty() ? 0 : bases.getLast().endOffset()));
      var opened = new IndexWriter(this, current);
      writer = opened;
      return opened;
    } finally {
      lock.unlock();
    }
  }

  /** Releases the memory and deletes the files. */
  public void discardIndex() {
    lock.lock();
    try {
      IndexContent discarded = content;
      writer = null;
      content = null;
      if (discarded != null) {
        discarded.discardContent();
      }
      indexes.deleteFiles(getTableId());
      hasDeletedFiles = true;
    } finally {
      lock.unlock();
    }
  }

  /** Like {@link #discardIndex}, unless the index has a writer. */
  public void discardIfUnused() {
    lock.lock();
    try {
      if (writer == null) {
        discardIndex();
      }
    } finally {
      lock.unlock();
    }
  }

  @Nullable IndexContent getContent() {
    return content;
  }

  @Nullable IndexWriter getWriter() {
    return writer;
  }

  PartitionBounds getBounds() {
    return indexes.state.getBounds(partition);
  }

  /** Runs {@code operation} if a few rows need neither the disk nor a wait, or returns null. */
  <T> @Nullable T runIfResident(Supplier<T> operation) {
    if (!lock.tryLock()) {
      return null;
    }
    try {
      return content instanceof IndexContent current && current.rows.getNodes().isResident()
          ? operation.get()
          : null;
    } finally {
      lock.unlock();
    }
  }

  // The remaining methods need the lock.

  /** A failure leaves {@code change} incomplete, so it discards the index. */
  void changeTrees(Runnable change) {
    try {
      change.run();
    } catch (RuntimeException | Error failure) {
      discardIndex();
      throw failure;
    }
  }

  void closeWriter() {
    IndexWriter closed = writer;
    writer = null;
    if (closed != null) {
      try {
        if (!closed.revertChanges()) {
          discardIndex();
        }
      } catch (RuntimeException failure) {
        LOGGER.warn("The index of {} is discarded: {}", partition, failure.getMessage());
        discardIndex();
      }
    }
  }

  /** Returns whether the index has reached the end of the table. It must have no writer. */
  boolean applyCommittedRows(List<KeyColumn> key, List<StoredBlock> peerBlocks) {
    PartitionBounds bounds = getBounds();
    if (content instanceof IndexContent current && current.offset > bounds.endOffset()) {
      discardIndex();
    }
    return applyRows(
        key, bounds, offset -> indexes.state.planRead(partition, offset, -1), peerBlocks);
  }

  private boolean applyRows(
      List<KeyColumn> key,
      PartitionBounds bounds,
      LongFunction<ReadPlan> planner,
      List<StoredBlock> peerBlocks) {
    IndexContent current = obtainContent(key, bounds);
    if (current.offset >= bounds.endOffset()) {
      return true;
    }
    ReadPlan plan = planner.apply(current.offset);
    List<Block> blocks = readBlocks(plan, peerBlocks);
    changeTrees(() -> applyBlocks(current, blocks, plan));
    return current.offset >= plan.endOffset();
  }

  private static void applyBlocks(IndexContent current, List<Block> blocks, ReadPlan plan) {
    List<LogReplayer> replayers =
        List.of(new LogReplayer(current, false), new LogReplayer(current, true));
    long offset = current.offset;
    for (Block block : blocks) {
      long endOffset = Math.min(block.getEndOffset(), plan.stopOffset());
      if (offset < endOffset && offset - current.offset < STEP_ROW_COUNT) {
        EncodedBatch stored = block.getStored().rows();
        int startIndex = (int) (offset - block.getStartOffset());
        int endIndex = (int) (endOffset - block.getStartOffset());
        replayers.forEach(replayer -> replayer.addRows(stored, startIndex, endIndex));
        current.usage.recordEncodedBytes(
            (long) EncodedBatches.countBytes(stored) * (endIndex - startIndex) / stored.rowCount());
        offset = endOffset;
      }
    }
    replayers.forEach(LogReplayer::flushRows);
    current.offset = plan.getRange().getNextOffset(offset);
    if (current.offset > offset) {
      current.usage.recordBase();
    }
    current.updateReplayBytes();
  }

  private static List<Block> readBlocks(ReadPlan plan, List<StoredBlock> peerBlocks) {
    List<Block> blocks =
        peerBlocks.stream()
            .filter(block -> block.getEndOffset() > plan.startOffset())
            .filter(block -> block.startOffset() < plan.stopOffset())
            .map(Block::new)
            .toList();
    if (!blocks.isEmpty() && blocks.getFirst().getStartOffset() <= plan.startOffset()) {
      return blocks;
    }
    try {
      return plan.loadBlocks(LOAD_STEP_BYTES);
    } catch (TermflowException failure) {
      throw SegmentStore.isDamage(failure)
          ? new UnreadableLogException(plan.startOffset(), failure)
          : failure;
    }
  }

  private IndexContent obtainContent(List<KeyColumn> key, PartitionBounds bounds) {
    IndexContent current = content;
    if (current != null
        && current.generation == bounds.generation()
        && current.key.equals(key)
        && current.offset >= bounds.floorOffset()) {
      return current;
    }
    IndexCheckpoint checkpoint = current == null ? indexes.findCheckpoint(key, bounds) : null;
    if (checkpoint == null) {
      discardIndex();
    }
    IndexContent opened =
        createContent(
            key,
            bounds,
            checkpoint != null
                ? checkpoint
                : new IndexCheckpoint(
                    0,
                    bounds.startOffset(),
                    0,
                    IndexCheckpoint.Tree.EMPTY,
                    IndexCheckpoint.Tree.EMPTY,
                    LogUsage.Counts.ZERO,
                    new byte[0]));
    if (checkpoint != null) {
      opened.recordCheckpoint(checkpoint);
      opened.needsWarmUp = true;
      LOGGER.info(
          "The index of {} continues at offset {} of {}",
          partition,
          checkpoint.offset(),
          bounds.endOffset());
    }
    content = opened;
    return opened;
  }

  private IndexContent createContent(
      List<KeyColumn> key, PartitionBounds bounds, IndexCheckpoint initial) {
    PageFile file =
        indexes.openPageFile(getTableId(), BitSet.valueOf(initial.usedBlocks()), random.nextLong());
    return new IndexContent(
        bounds.generation(),
        key,
        file,
        new LogUsage(indexes.limits),
        root -> new NodeStore(indexes.cache, file, lock, root),
        initial);
  }

  /** Reads the pages of a checkpoint in key order, while the cache has room. */
  private void warmUp() {
    IndexContent current = content;
    if (current != null && current.needsWarmUp) {
      changeTrees(
          () -> {
            List<byte[]> rows =
                indexes.cache.hasRoom(WARM_UP_STEP_BYTES)
                    ? current.rows.listRowsAfter(current.warmUpKey, WARM_UP_STEP_BYTES)
                    : List.of();
            current.warmUpKey = rows.isEmpty() ? null : rows.getLast();
            current.needsWarmUp = !rows.isEmpty();
          });
    }
  }
}
