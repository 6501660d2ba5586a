package org.apache.ratis.server.raftlog.segmented;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.DataBlockingQueue;
import org.apache.ratis.util.function.CheckedRunnable;

/**
 * Blocks or fails the thread that writes a member's log, as a faulty disk does. Its tasks are
 * package-private.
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

  public void blockWorker(RaftPeerId peerId, CompletableFuture<?> release) {
    addTask(peerId, release::join);
  }

  /** Has the effect of a write that throws {@code failure}. */
  public void failWorker(RaftPeerId peerId, IOException failure) {
    addTask(
        peerId,
        () -> {
          throw failure;
        });
  }

  @SuppressWarnings("unchecked")
  private void addTask(RaftPeerId peerId, CheckedRunnable<IOException> action) {
    ((DataBlockingQueue<SegmentedRaftLog.Task>) queues.get(peerId))
        .offer(
            new SegmentedRaftLog.Task() {
              @Override
              void execute() throws IOException {
                action.run();
              }

              @Override
              long getEndIndex() {
                return Long.MAX_VALUE;
              }
            });
  }
}
