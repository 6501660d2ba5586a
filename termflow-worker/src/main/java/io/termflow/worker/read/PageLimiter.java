package io.termflow.worker.read;

import io.termflow.protocol.runtime.Connection;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.worker.runtime.Scheduler;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;

/**
 * Bounds the result pages that are being filled for one connection or wait in its socket. Further
 * reads of that connection wait, so a frontend that stops reading delays no other.
 */
final class PageLimiter {
  private static final long MAX_CONNECTION_BYTES = 16 << 20;
  private static final long POLL_MILLIS = 1;
  private static final int MAX_WAKE_COUNT = 8;

  /** The unfinished pages of one connection, oldest first. */
  private static final class Pages {
    final LinkedHashMap<Scheduler.Job, Long> byteCounts = new LinkedHashMap<>();
    final LinkedHashSet<Scheduler.Job> waitingJobs = new LinkedHashSet<>();
    long totalBytes;
    boolean isPolling;

    /** The oldest page may exceed the limit, or unfinished pages could wait for each other. */
    boolean canGrow(Connection connection, Scheduler.Job job) {
      return connection.getUnsentBytes()
              + (byteCounts.sequencedKeySet().getFirst() == job ? 0 : totalBytes)
          < MAX_CONNECTION_BYTES;
    }
  }

  private final EventLoop loop;
  private final Scheduler scheduler;
  private final Map<Connection, Pages> pagesByConnection = new LinkedHashMap<>();

  PageLimiter(EventLoop loop, Scheduler scheduler) {
    this.loop = loop;
    this.scheduler = scheduler;
  }

  /** Records that {@code job} holds {@code byteCount}. After a false result, it is woken later. */
  boolean admitStep(Connection connection, Scheduler.Job job, long byteCount) {
    Pages pages = pagesByConnection.computeIfAbsent(connection, _ -> new Pages());
    pages.totalBytes += byteCount - pages.byteCounts.getOrDefault(job, 0L);
    pages.byteCounts.put(job, byteCount);
    if (pages.canGrow(connection, job)) {
      return true;
    }
    pages.waitingJobs.add(job);
    schedulePoll(connection, pages);
    return false;
  }

  void finishPage(Connection connection, Scheduler.Job job) {
    Pages pages = pagesByConnection.get(connection);
    if (pages != null && pages.byteCounts.remove(job) instanceof Long byteCount) {
      pages.totalBytes -= byteCount;
      pages.waitingJobs.remove(job);
      if (pages.byteCounts.isEmpty()) {
        pagesByConnection.remove(connection);
      }
    }
  }

  private void schedulePoll(Connection connection, Pages pages) {
    if (!pages.isPolling && !pages.waitingJobs.isEmpty()) {
      pages.isPolling = true;
      loop.schedule(POLL_MILLIS, () -> wakeJobs(connection, pages));
    }
  }

  private void wakeJobs(Connection connection, Pages pages) {
    pages.isPolling = false;
    for (Scheduler.Job job :
        pages.byteCounts.keySet().stream()
            .filter(pages.waitingJobs::contains)
            .limit(MAX_WAKE_COUNT)
            .filter(waiting -> pages.canGrow(connection, waiting))
            .toList()) {
      pages.waitingJobs.remove(job);
      scheduler.wakeJob(job);
    }
    schedulePoll(connection, pages);
  }
}
