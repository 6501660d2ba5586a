package io.termflow.log.block;

import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates scans over blocks, on one thread at a time. It keeps the filters it has compiled. */
public final class BlockScanner {
  private static final int MAX_FILTER_COUNT = 2048;

  private record FilterKey(@Nullable Expression filter, String timeZone) {}

  private final FilterRegistry registry;
  private final ScanBuffers buffers = new ScanBuffers();
  private final LinkedHashMap<FilterKey, CompiledFilter> filters =
      new LinkedHashMap<>(16, 0.75f, true);

  public BlockScanner(FilterRegistry registry) {
    this.registry = registry;
  }

  /**
   * Scans at least one block, and stops once it has read {@code maxRowCount} rows or produced
   * {@code maxBytes}.
   */
  public EncodedPartitionData scanBlocks(
      ReadRange range, List<Block> blocks, PartitionRead read, long maxRowCount, long maxBytes) {
    List<ScanSpec> scans = read.scans();
    List<CompiledFilter> scanFilters = new ArrayList<>(scans.size());
    List<ScanOutput> outputs = new ArrayList<>(scans.size());
    for (ScanSpec scan : scans) {
      scanFilters.add(getFilter(scan));
      outputs.add(new ScanOutput(scan.columns(), buffers));
    }
    long offset = range.startOffset();
    boolean isStatementEnd = false;
    long scannedBytes = 0;
    for (Block stored : blocks) {
      Block block = stored.addMissingColumns(read.missingValues());
      int startRow = (int) (offset - block.getStartOffset());
      offset = Math.min(block.getEndOffset(), range.stopOffset());
      int endRow = (int) (offset - block.getStartOffset());
      isStatementEnd = block.getStored().isStatementEnd();
      scannedBytes += block.getLogBytes() * (endRow - startRow) / block.getRowCount();
      long byteCount = 0;
      for (int scan = 0; scan < scans.size(); scan++) {
        outputs
            .get(scan)
            .addRows(block, scanFilters.get(scan).selectRows(block, startRow, endRow, buffers));
        byteCount += outputs.get(scan).getByteCount();
      }
      if (byteCount >= maxBytes || offset - range.startOffset() >= maxRowCount) {
        break;
      }
    }
    List<List<EncodedBatch>> batches = new ArrayList<>(scans.size());
    for (ScanOutput output : outputs) {
      batches.add(output.finishBatches());
    }
    return new EncodedPartitionData(
        range.startOffset(),
        range.getNextOffset(offset),
        isStatementEnd || offset == range.stopOffset(),
        range.endOffset(),
        batches,
        scannedBytes);
  }

  private CompiledFilter getFilter(ScanSpec scan) {
    CompiledFilter filter =
        filters.computeIfAbsent(
            new FilterKey(scan.filter(), scan.timeZone()),
            key -> new CompiledFilter(key.filter(), key.timeZone(), registry));
    if (filters.size() > MAX_FILTER_COUNT) {
      filters.pollFirstEntry();
    }
    return filter;
  }
}
