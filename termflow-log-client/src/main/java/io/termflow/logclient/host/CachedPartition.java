package io.termflow.logclient.host;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.logclient.block.Block;
import io.termflow.logclient.block.BlockScanner;
import io.termflow.logclient.block.ReadRange;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import io.termflow.protocol.message.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The latest rows of one partition, with only the columns that the host's readers use. */
final class CachedPartition {
  private static final byte[] UNUSED_COLUMN = {};
  private static final long MAX_PAUSE_MILLIS = 1_500;

  private final PartitionKey key;
  private final BitSet columns;
  private final List<Expression.Literal> missingValues;
  private final NavigableMap<Long, Block> blocksByEnd = new TreeMap<>();
  private long startOffset = PartitionRead.END;
  private long endOffset = PartitionRead.END;
  private long byteCount;

  /** The log's end as of {@link #logEndMillis}; unlike {@link #endOffset}, it ends a statement. */
  private long logEndOffset = PartitionRead.END;

  private long logEndMillis = Long.MIN_VALUE;

  CompletableFuture<?> refresh = CompletableFuture.completedFuture(Message.DONE);
  long lastUseMillis;

  private CachedPartition(
      PartitionKey key, BitSet columns, List<Expression.Literal> missingValues) {
    this.key = key;
    this.missingValues = missingValues;
    this.columns = columns;
  }

  /** Returns {@code cached} if it has the columns of {@code read}, or else an empty replacement. */
  static CachedPartition includeColumns(@Nullable CachedPartition cached, PartitionRead read) {
    BitSet columns = cached == null ? new BitSet() : (BitSet) cached.columns.clone();
    for (ScanSpec scan : read.scans()) {
      scan.columns().forEach(columns::set);
      Expression filter = scan.filter();
      if (filter != null) {
        columns.or(Expressions.collectColumns(filter));
      }
    }
    if (cached != null && columns.equals(cached.columns)) {
      return cached;
    }
    // A reader with an older definition of the table does not know the columns added since.
    return new CachedPartition(
        new PartitionKey(read),
        columns,
        cached != null && cached.missingValues.size() > read.missingValues().size()
            ? cached.missingValues
            : read.missingValues());
  }

  long getByteCount() {
    return byteCount;
  }

  /** After a pause, the readers have fetched from the log what the cache lacks. */
  void skipMissedRows(PartitionRead read, long nowMillis) {
    if (refresh.isDone()
        && endOffset >= 0
        && read.fromOffset() > endOffset
        && logEndMillis < nowMillis - MAX_PAUSE_MILLIS) {
      restartAt(read.fromOffset());
    }
  }

  /** Returns whether {@code read} starts before the cached rows. */
  boolean startsAfter(PartitionRead read) {
    return read.fromOffset() < startOffset;
  }

  /** A read of the latest rows needs an end that was requested at {@code minMillis} or later. */
  boolean needsRefresh(PartitionRead read, long minMillis) {
    return Math.max(read.fromOffset(), read.toOffset()) > logEndOffset
        || (read.toOffset() < 0 && logEndMillis < minMillis);
  }

  PartitionRead createRefreshRead() {
    return new PartitionRead(
        key.tableId(),
        key.partition(),
        endOffset,
        -1,
        List.of(new ScanSpec(columns.stream().boxed().toList(), null, List.of(), -1, "UTC")),
        missingValues);
  }

  /** Adds the response to {@link #createRefreshRead}, which was sent at {@code requestMillis}. */
  void appendRows(EncodedPartitionData data, long requestMillis) {
    List<EncodedBatch> batches = data.batches().getFirst();
    long rowCount = batches.stream().mapToLong(EncodedBatch::rowCount).sum();
    if (endOffset + rowCount == data.nextOffset()) {
      for (EncodedBatch batch : batches) {
        boolean isStatementEnd =
            data.isStatementEnd() && endOffset + batch.rowCount() == data.nextOffset();
        var block =
            new Block(
                new StoredBlock(endOffset, expandColumns(batch), isStatementEnd, 0),
                data.scannedBytes() * batch.rowCount() / rowCount);
        endOffset = block.getEndOffset();
        blocksByEnd.put(endOffset, block);
        byteCount += block.estimateBytes();
      }
    } else {
      // This is the first response, or the offsets of a table with a primary key have jumped.
      restartAt(data.nextOffset());
    }
    if (endOffset == data.endOffset()) {
      logEndOffset = endOffset;
      logEndMillis = requestMillis;
    }
  }

  void evictOldestBlock() {
    Block oldest = blocksByEnd.pollFirstEntry().getValue();
    byteCount -= oldest.estimateBytes();
    startOffset = oldest.getEndOffset();
  }

  /** Requires that neither {@link #startsAfter} nor {@link #needsRefresh} is true. */
  EncodedPartitionData scanRows(PartitionRead read, BlockScanner scanner, long maxBytes) {
    long stopOffset = read.toOffset() < 0 ? logEndOffset : read.toOffset();
    List<Block> blocks = new ArrayList<>();
    for (Block block : blocksByEnd.tailMap(read.fromOffset(), false).values()) {
      if (Math.max(block.getStartOffset(), read.fromOffset()) >= stopOffset) {
        break;
      }
      blocks.add(block);
    }
    return scanner.scanBlocks(
        new ReadRange(read.fromOffset(), stopOffset, stopOffset, logEndOffset),
        blocks,
        read,
        Long.MAX_VALUE,
        maxBytes);
  }

  private void restartAt(long offset) {
    blocksByEnd.clear();
    byteCount = 0;
    startOffset = offset;
    endOffset = offset;
  }

  /** Gives each fetched column its index in the table. */
  private EncodedBatch expandColumns(EncodedBatch batch) {
    List<byte[]> expanded = new ArrayList<>(columns.length());
    for (int column = 0, index = 0;
        column < Math.max(columns.length(), missingValues.size());
        column++) {
      expanded.add(columns.get(column) ? batch.columns().get(index++) : UNUSED_COLUMN);
    }
    return new EncodedBatch(batch.rowCount(), expanded, batch.weights());
  }
}
