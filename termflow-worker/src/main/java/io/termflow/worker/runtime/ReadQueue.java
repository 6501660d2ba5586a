package io.termflow.worker.runtime;

import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;

/**
 * The reads that wait for a slice of the {@link Scheduler}. Most reads finish in their first slice,
 * so new ones go first, and a lookup does not wait for scans. The others take turns, and get at
 * least every fourth slice.
 */
final class ReadQueue {
  private static final int STARTED_READ_PERIOD = 4;

  private final Queue<Scheduler.Job> newReads = new ArrayDeque<>();
  private final LinkedHashSet<Scheduler.Job> startedReads = new LinkedHashSet<>();
  private long sliceCount;

  void addNewRead(Scheduler.Job read) {
    newReads.add(read);
  }

  void addStartedRead(Scheduler.Job read) {
    startedReads.add(read);
  }

  boolean hasNewReads() {
    return !newReads.isEmpty();
  }

  boolean isEmpty() {
    return newReads.isEmpty() && startedReads.isEmpty();
  }

  Scheduler.Job removeNextRead() {
    sliceCount++;
    boolean isStartedNext =
        newReads.isEmpty() || (!startedReads.isEmpty() && sliceCount % STARTED_READ_PERIOD == 0);
    return isStartedNext ? startedReads.removeFirst() : newReads.remove();
  }
}
