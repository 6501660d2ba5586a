package io.termflow.log.scan;

import io.termflow.core.batch.Batch;
import io.termflow.log.block.BlockScanner;
import io.termflow.log.block.FilterRegistry;
import io.termflow.log.state.BacklogCache;
import io.termflow.log.state.LogState;
import io.termflow.log.state.ReadPlan;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.FetchedPartitions;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the fetches of one event loop. Cached rows are scanned on the loop. A fetch that needs the
 * disk is read and scanned on another thread, only a few at a time, so a backlog delays neither the
 * readers at the tail nor the journal.
 */
public final class FetchService {

  private static final long MAX_SCANNED_ROW_COUNT = 1 << 20;
  private static final long MAX_DISK_BYTES = 8 << 20;
  private static final int DISK_SCANNER_COUNT = 2;

  private final EventLoop loop;
  private final LogState state;
  private final BacklogCache backlog;
  private final ResponseMemory memory;
  private final BlockScanner cacheScanner;
  private final Deque<BlockScanner> idleDiskScanners = new ArrayDeque<>();
  private final Deque<CompletableFuture<BlockScanner>> waitingFetches = new ArrayDeque<>();

  public FetchService(
      EventLoop loop,
      LogState state,
      FilterRegistry registry,
      BacklogCache backlog,
      ResponseMemory memory) {
    this.memory = memory;
    this.loop = loop;
    this.backlog = backlog;
    this.state = state;
    cacheScanner = new BlockScanner(registry);
    for (int index = 0; index < DISK_SCANNER_COUNT; index++) {
      idleDiskScanners.add(new BlockScanner(registry));
    }
  }

  /**
   * Throws {@link ReadPlan.BeyondEndException} if a read names an offset that is not applied here.
   */
  public CompletableFuture<FetchedPartitions> fetchPartitions(List<PartitionRead> reads) {
    List<ReadPlan> plans = planReads(reads);
    for (ReadPlan plan : plans) {
      if (plan.store() != null) {
        return fetchFromDisk(reads);
      }
    }
    return CompletableFuture.completedFuture(
        scanPlans(reads, plans, cacheScanner, memory.getResponseBytes()));
  }

  public ResponseMemory getMemory() {
    return memory;
  }

  private List<ReadPlan> planReads(List<PartitionRead> reads) {
    List<ReadPlan> plans = new ArrayList<>(reads.size());
    for (PartitionRead read : reads) {
      plans.add(state.planRead(getPartitionId(read), read.fromOffset(), read.toOffset()));
    }
    return plans;
  }

  /** A waiting fetch keeps no plan, which would hold evicted blocks in memory. */
  private CompletableFuture<FetchedPartitions> fetchFromDisk(List<PartitionRead> reads) {
    CompletableFuture<BlockScanner> acquired = new CompletableFuture<>();
    waitingFetches.add(acquired);
    assignScanner();
    return acquired.thenCompose(
        scanner -> {
          long responseBytes = memory.getResponseBytes();
          return loop.runBlocking(() -> scanPlans(reads, planReads(reads), scanner, responseBytes))
              .whenComplete(
                  (_, _) -> {
                    idleDiskScanners.push(scanner);
                    assignScanner();
                  });
        });
  }

  private static PartitionId getPartitionId(PartitionRead read) {
    return new PartitionId(read.tableId(), read.partition());
  }

  private void assignScanner() {
    if (!waitingFetches.isEmpty() && !idleDiskScanners.isEmpty()) {
      waitingFetches.remove().complete(idleDiskScanners.pop());
    }
  }

  /**
   * Divides the limits in proportion to the rows that each read has left, so all catch up together.
   */
  private FetchedPartitions scanPlans(
      List<PartitionRead> reads, List<ReadPlan> plans, BlockScanner scanner, long responseBytes) {
    double totalRowCount = 1;
    for (ReadPlan plan : plans) {
      totalRowCount += (double) plan.getRowCount();
    }
    List<EncodedPartitionData> partitions = new ArrayList<>(plans.size());
    for (int index = 0; index < plans.size(); index++) {
      ReadPlan plan = plans.get(index);
      double share = (double) plan.getRowCount() / totalRowCount;
      boolean isSmall = plan.getRowCount() <= Batch.TARGET_ROW_COUNT;
      long maxBytes =
          Math.max((long) (share * responseBytes), isSmall ? responseBytes / plans.size() : 0);
      partitions.add(
          scanner.scanBlocks(
              plan.getRange(),
              backlog.loadBlocks(
                  getPartitionId(reads.get(index)), plan, (long) (share * MAX_DISK_BYTES)),
              reads.get(index),
              Math.max(Batch.TARGET_ROW_COUNT, (long) (share * MAX_SCANNED_ROW_COUNT)),
              maxBytes));
    }
    return new FetchedPartitions(partitions, 0);
  }
}
