package io.termflow.log;

import io.termflow.log.index.IndexReader;
import io.termflow.log.index.TableIndex;
import io.termflow.log.limits.StatementMemory;
import io.termflow.protocol.message.LogMessage.GetLogOffsets;
import io.termflow.protocol.message.LogMessage.IndexResults;
import io.termflow.protocol.message.LogMessage.LogOffsets;
import io.termflow.protocol.message.LogMessage.ReadIndex;
import io.termflow.protocol.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Serves the index reads of one event loop. The main loop only confirms the leadership and supplies
 * the table's committed end, so the rows include every write that was acknowledged before.
 */
final class IndexReadService {
  private final EventLoop loop;
  private final LogReplica replica;
  private final Supplier<StatementMemory> memoryFactory;

  IndexReadService(EventLoop loop, LogReplica replica, Supplier<StatementMemory> memoryFactory) {
    this.loop = loop;
    this.replica = replica;
    this.memoryFactory = memoryFactory;
  }

  CompletableFuture<IndexResults> readIndex(ReadIndex request) {
    var tables = new GetLogOffsets(List.of(request.table().id()), List.of(1));
    return replica
        .callLeader(loop, leader -> leader.getOffsets(tables))
        .thenCompose(offsets -> readRows(request, offsets.ranges().getFirst().endOffset()));
  }

  private CompletableFuture<IndexResults> readRows(ReadIndex request, long endOffset) {
    TableIndex index = replica.getIndexes().findIndex(request.table().id());
    if (index == null || endOffset == 0 || endOffset == LogOffsets.MOVED) {
      return CompletableFuture.completedFuture(IndexResults.UNAVAILABLE);
    }
    StatementMemory memory = memoryFactory.get();
    var reader = new IndexReader(index, request, endOffset, memory);
    IndexResults quickResults = reader.readIfQuick();
    return (quickResults != null
            ? CompletableFuture.completedFuture(quickResults)
            : loop.runBlocking(reader::readRows))
        .whenComplete((_, _) -> memory.close());
  }
}
