package org.apache.ratis.server.raftlog.segmented;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataBlockingQueue;

/**
 * Blocks the thread that writes a member's log, as a hung disk does. Its tasks are package-private.
 */
public final class LogWorkers {
  private final Map<Object, Object> queues = new ConcurrentHashMap<>();

  private LogWorkers() {}

  /** Covers the members that start after this call. */
  public static LogWorkers observeWorkers() {
    var workers = new LogWorkers();
    CodeInjectionForTesting.put(
        SegmentedRaftLogWorker.RUN_WORKER,
        (peerId, _, arguments) -> workers.queues.put(peerId, arguments[0]) == null);
    return workers;
  }

  @SuppressWarnings("unchecked")
  public void blockWorker(RaftPeerId peerId, CompletableFuture<?> release) {
    ((DataBlockingQueue<SegmentedRaftLog.Task>) queues.get(peerId))
        .offer(
            new SegmentedRaftLog.Task() {
              @Override
              void execute() {
                release.join();
              }

              @Override
              long getEndIndex() {
                return -1;
              }
            });
  }
}
