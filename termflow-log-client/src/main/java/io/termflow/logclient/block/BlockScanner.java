package io.termflow.logclient.block;

import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.MixedBatches;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.message.LogMessage.SharedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates scans over blocks, on one thread at a time. It keeps the filters it has compiled. */
public final class BlockScanner {
  /** A response of this size gets no rows of further partitions. */
  public static final long FULL_RESPONSE_BYTES = 32 << 20;

  /** Bounds what the scans of one read can add by returning the same rows repeatedly. */
  private static final long MAX_REPEATED_BYTES = 16 << 20;

  /** Bounds the time of a read: the product of its rows and the calls in its largest filter. */
  private static final long MAX_EVALUATED_CALL_COUNT = 1 << 24;

  /**
   * The size of encoded rows is known only afterwards, so a scan aims at this share of a credit.
   */
  private static final double CREDIT_FILL_FACTOR = 0.75;

  /** The filter, its remapped conjuncts and their evaluators. */
  private static final int FILTER_COPY_COUNT = 2;

  private record FilterKey(@Nullable Expression filter, String timeZone) {}

  private final FilterRegistry registry;
  private final FilterCache<FilterKey, CompiledFilter> filters;
  private ScanBuffers buffers = new ScanBuffers();

  public BlockScanner(FilterRegistry registry) {
    this.registry = registry;
    filters = new FilterCache<>(registry.getCacheBytes(), FILTER_COPY_COUNT);
  }

  /**
   * Stops after the block with which it has read {@code maxRowCount} rows or produced {@code
   * maxBytes}. It never exceeds the credit of {@code read}, and ends inside a block if necessary.
   * If the first row alone exceeds the credit, the result has only that row's size.
   */
  public EncodedPartitionData scanBlocks(
      ReadRange range, List<Block> blocks, PartitionRead read, long maxRowCount, long maxBytes) {
    long maxOffset = range.stopOffset();
    while (true) {
      EncodedPartitionData data = scanRange(range, maxOffset, blocks, read, maxRowCount, maxBytes);
      long byteCount = countBytes(data);
      if (byteCount <= read.creditBytes()) {
        return data;
      }
      long rowCount = Math.min(data.nextOffset(), maxOffset) - range.startOffset();
      if (rowCount <= 1) {
        return new EncodedPartitionData(
            range.startOffset(),
            range.startOffset(),
            false,
            range.endOffset(),
            Collections.nCopies(read.scans().size(), List.of()),
            0,
            null,
            byteCount);
      }
      double share = CREDIT_FILL_FACTOR * read.creditBytes() / byteCount;
      maxOffset = range.startOffset() + Math.max(1, (long) (share * rowCount));
    }
  }

  /** Scans at least one block, but no row from {@code maxOffset} on. */
  private EncodedPartitionData scanRange(
      ReadRange range,
      long maxOffset,
      List<Block> blocks,
      PartitionRead read,
      long maxRowCount,
      long maxBytes) {
    List<ScanSpec> scans = read.scans();
    List<CompiledFilter> scanFilters = new ArrayList<>(scans.size());
    List<ScanOutput> outputs = new ArrayList<>(scans.size());
    int callCount = 0;
    for (ScanSpec scan : blocks.isEmpty() ? List.<ScanSpec>of() : scans) {
      scanFilters.add(getFilter(scan));
      callCount = Math.max(callCount, scanFilters.getLast().getCallCount());
    }
    for (ScanSpec scan : scans) {
      outputs.add(new ScanOutput(scan.columns(), buffers));
    }
    long offset = range.startOffset();
    boolean isStatementEnd = false;
    long scannedBytes = 0;
    long repeatedBytes = 0;
    long selectedRowCount = 0;
    long previousByteCount = 0;
    SharedRows sharedRows = null;
    for (Block stored : blocks) {
      Block block = stored.selectPart(read.readsState());
      if (block.getRowCount() > 0) {
        block = block.addMissingColumns(read.missingValues());
        repeatedBytes += countRepeatedBytes(block, outputs);
      }
      if (repeatedBytes > MAX_REPEATED_BYTES && offset > range.startOffset()) {
        break;
      }
      int startIndex = (int) (offset - stored.getStartOffset());
      offset = Math.min(stored.getEndOffset(), maxOffset);
      int endIndex = (int) (offset - stored.getStartOffset());
      isStatementEnd = offset == stored.getEndOffset() && stored.getStored().isStatementEnd();
      scannedBytes += stored.getLogBytes() * (endIndex - startIndex) / stored.getRowCount();
      EncodedBatch rows = stored.getStored().rows();
      int startRow = MixedBatches.countPartRows(rows, read.readsState(), startIndex);
      int endRow = MixedBatches.countPartRows(rows, read.readsState(), endIndex);
      if (repeatedBytes > MAX_REPEATED_BYTES) {
        sharedRows = shareRows(block, startRow, endRow, scans, scanFilters);
        break;
      }
      long byteCount = 0;
      for (int scan = 0; scan < scans.size() && startRow < endRow; scan++) {
        Selection selection = scanFilters.get(scan).selectRows(block, startRow, endRow, buffers);
        selectedRowCount += selection.getRowCount();
        outputs.get(scan).addRows(block, selection);
        byteCount += outputs.get(scan).getByteCount();
      }
      long rowCount = offset - range.startOffset();
      long predictedByteCount = 2 * byteCount - previousByteCount;
      previousByteCount = byteCount;
      if (byteCount >= maxBytes
          || offset == maxOffset
          || predictedByteCount > CREDIT_FILL_FACTOR * read.creditBytes()
          || rowCount >= maxRowCount
          || (isStatementEnd && selectedRowCount >= read.targetRowCount())
          || rowCount * callCount >= MAX_EVALUATED_CALL_COUNT) {
        break;
      }
    }
    List<List<EncodedBatch>> batches = new ArrayList<>(scans.size());
    for (ScanOutput output : outputs) {
      batches.add(output.finishBatches());
    }
    if (buffers.isOversized()) {
      buffers = new ScanBuffers();
    }
    return new EncodedPartitionData(
        range.startOffset(),
        range.getNextOffset(offset),
        isStatementEnd || offset == range.stopOffset(),
        range.endOffset(),
        batches,
        scannedBytes,
        sharedRows,
        0);
  }

  /** Returns the size of the rows in {@code data}. */
  public static long countBytes(EncodedPartitionData data) {
    long byteCount =
        data.sharedRows() == null ? 0 : EncodedBatches.countBytes(data.sharedRows().rows());
    for (List<EncodedBatch> batches : data.batches()) {
      byteCount += EncodedBatches.countBytes(batches);
    }
    return byteCount;
  }

  /** Returns the memory for all but the largest scan, if each selected every row of the block. */
  private static long countRepeatedBytes(Block block, List<ScanOutput> outputs) {
    if (outputs.size() < 2) {
      return 0;
    }
    long totalBytes = 0;
    long maxBytes = 0;
    for (ScanOutput output : outputs) {
      long byteCount = (long) Integer.BYTES * block.getRowCount() + output.countColumnBytes(block);
      totalBytes += byteCount;
      maxBytes = Math.max(maxBytes, byteCount);
    }
    return totalBytes - maxBytes;
  }

  private SharedRows shareRows(
      Block block,
      int startRow,
      int endRow,
      List<ScanSpec> scans,
      List<CompiledFilter> scanFilters) {
    EncodedBatch stored = block.getStored().rows();
    List<byte[]> columns =
        new ArrayList<>(Collections.nCopies(stored.columns().size(), new byte[0]));
    List<byte[]> rowMasks = new ArrayList<>(scans.size());
    for (int scan = 0; scan < scans.size(); scan++) {
      Selection selection = scanFilters.get(scan).selectBlockRows(block, startRow, endRow, buffers);
      BitSet rowMask = new BitSet();
      Arrays.stream(ScanBuffers.getRows(selection), 0, selection.getRowCount())
          .forEach(rowMask::set);
      rowMasks.add(rowMask.toByteArray());
      if (!rowMask.isEmpty()) {
        scans
            .get(scan)
            .columns()
            .forEach(column -> columns.set(column, stored.columns().get(column)));
      }
    }
    return new SharedRows(new EncodedBatch(stored.rowCount(), columns, stored.weights()), rowMasks);
  }

  private CompiledFilter getFilter(ScanSpec scan) {
    return filters.getValue(
        new FilterKey(scan.filter(), scan.timeZone()),
        key -> new CompiledFilter(key.filter(), key.timeZone(), registry));
  }
}
