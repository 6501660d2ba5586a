package io.termflow.log.scan;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.log.state.BacklogCache;
import io.termflow.log.state.LogState;
import io.termflow.log.state.ReadPlan;
import io.termflow.log.storage.PartitionId;
import io.termflow.logclient.block.Block;
import io.termflow.logclient.block.BlockScanner;
import io.termflow.logclient.block.FilterRegistry;
import io.termflow.protocol.message.LogMessage.EncodedPartitionData;
import io.termflow.protocol.message.LogMessage.FetchedPartitions;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Serves the fetches of one event loop. Cached rows are scanned on the loop. A fetch that needs the
 * disk is read and scanned on another thread, only a few at a time, so a backlog delays neither the
 * readers at the tail nor the journal. So is a fetch that had to wait for {@link ResponseMemory}.
 */
public final class FetchService {

  private static final long MAX_SCANNED_ROW_COUNT = 1 << 20;
  private static final long MAX_DISK_BYTES = 8 << 20;
  private static final int DISK_SCANNER_COUNT = 2;
  private static final long SOCKET_POLL_MILLIS = 1;

  /** Such a fetch overtakes the waiting ones, so that large rows do not delay other views. */
  private static final long SMALL_FETCH_BYTES = 256 << 10;

  public static final int SCANNER_COUNT = DISK_SCANNER_COUNT + 1;

  /** It keeps no plan, which would hold evicted blocks in memory. */
  private record WaitingFetch(
      Connection connection,
      List<PartitionRead> reads,
      CompletableFuture<FetchedPartitions> response) {}

  private final EventLoop loop;
  private final LogState state;
  private final BacklogCache backlog;
  private final ResponseMemory memory;
  private final BlockScanner cacheScanner;
  private final Deque<BlockScanner> idleDiskScanners = new ArrayDeque<>();
  private final Deque<WaitingFetch> waitingFetches = new ArrayDeque<>();
  private boolean isPollScheduled;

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
  public CompletableFuture<FetchedPartitions> fetchPartitions(
      Connection connection, List<PartitionRead> reads) {
    List<ReadPlan> plans = planReads(reads);
    boolean needsDisk = false;
    for (ReadPlan plan : plans) {
      needsDisk |= plan.store() != null;
    }
    memory.measureSockets(loop.getMonotonicMillis());
    if (!needsDisk && memory.canRespond(connection)) {
      FetchedPartitions fetched = scanPlans(reads, plans, cacheScanner, memory.getResponseBytes());
      memory.trackResponse(connection);
      return CompletableFuture.completedFuture(fetched);
    }
    WaitingFetch fetch = new WaitingFetch(connection, reads, new CompletableFuture<>());
    if (!needsDisk && isSmall(plans)) {
      waitingFetches.addFirst(fetch);
    } else {
      waitingFetches.add(fetch);
    }
    startWaitingFetches();
    return fetch.response();
  }

  private static boolean isSmall(List<ReadPlan> plans) {
    return plans.stream()
            .flatMap(plan -> plan.cachedBlocks().stream())
            .mapToLong(Block::estimateBytes)
            .sum()
        <= SMALL_FETCH_BYTES;
  }

  private List<ReadPlan> planReads(List<PartitionRead> reads) {
    List<ReadPlan> plans = new ArrayList<>(reads.size());
    for (PartitionRead read : reads) {
      plans.add(state.planRead(getPartitionId(read), read.fromOffset(), read.toOffset()));
    }
    return plans;
  }

  private void startWaitingFetches() {
    memory.measureSockets(loop.getMonotonicMillis());
    for (Iterator<WaitingFetch> fetches = waitingFetches.iterator();
        fetches.hasNext() && !idleDiskScanners.isEmpty(); ) {
      WaitingFetch fetch = fetches.next();
      if (!fetch.connection().isOpen()) {
        fetches.remove();
        fetch
            .response()
            .completeExceptionally(
                new TermflowException(
                    SqlState.CONNECTION_FAILURE, "the reader has closed its connection"));
      } else if (memory.canRespond(fetch.connection())) {
        fetches.remove();
        startFetch(fetch, idleDiskScanners.pop());
      }
    }
    if (!waitingFetches.isEmpty() && !idleDiskScanners.isEmpty() && !isPollScheduled) {
      isPollScheduled = true;
      loop.schedule(
          SOCKET_POLL_MILLIS,
          () -> {
            isPollScheduled = false;
            startWaitingFetches();
          });
    }
  }

  private void startFetch(WaitingFetch fetch, BlockScanner scanner) {
    long responseBytes = memory.getResponseBytes();
    var _ =
        loop.runBlocking(
                () ->
                    backlog.runScan(
                        () ->
                            scanPlans(
                                fetch.reads(), planReads(fetch.reads()), scanner, responseBytes)))
            .whenCompleteAsync(
                (fetched, failure) -> {
                  idleDiskScanners.push(scanner);
                  if (failure == null) {
                    memory.trackResponse(fetch.connection());
                    fetch.response().complete(fetched);
                  } else {
                    fetch.response().completeExceptionally(failure);
                  }
                  startWaitingFetches();
                },
                loop);
  }

  private static PartitionId getPartitionId(PartitionRead read) {
    return new PartitionId(read.tableId(), read.partition());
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
    long byteCount = 0;
    for (int index = 0; index < plans.size(); index++) {
      ReadPlan plan = plans.get(index);
      double share = (double) plan.getRowCount() / totalRowCount;
      boolean isSmall = plan.getRowCount() <= Batch.TARGET_ROW_COUNT;
      long maxBytes =
          Math.max((long) (share * responseBytes), isSmall ? responseBytes / plans.size() : 0);
      partitions.add(
          scanner.scanBlocks(
              plan.getRange(),
              byteCount >= BlockScanner.FULL_RESPONSE_BYTES
                  ? List.of()
                  : backlog.loadBlocks(
                      getPartitionId(reads.get(index)), plan, (long) (share * MAX_DISK_BYTES)),
              reads.get(index),
              Math.max(Batch.TARGET_ROW_COUNT, (long) (share * MAX_SCANNED_ROW_COUNT)),
              maxBytes));
      byteCount += BlockScanner.countBytes(partitions.getLast());
    }
    return new FetchedPartitions(partitions, 0);
  }
}
