package io.termflow.worker.task;

import io.termflow.core.budget.Budget;
import io.termflow.core.budget.Reservation;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.protocol.message.ReadMessage.ReadResult;
import io.termflow.protocol.message.TaskMessage.TaskId;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The states of fenced tasks. For a short time they answer reads of their committed epochs, and the
 * view's next term can continue them. They are the first memory that the worker reclaims.
 */
final class RetiredStates implements Budget.Reclaimer {

  /** The last term's, and the one before in case the last has not finished its restore. */
  private static final int MAX_COUNT_PER_VIEW = 2;

  private record Entry(TaskId task, TaskState state, boolean isIntact, Reservation reservation) {}

  private final EventLoop loop;
  private final Budget budget;

  /** Newest first. */
  private final Deque<Entry> entries = new ArrayDeque<>();

  RetiredStates(EventLoop loop, Budget budget) {
    this.loop = loop;
    this.budget = budget;
  }

  /** {@code isIntact} is false if a failure may have interrupted an operation on the state. */
  void addState(TaskId task, TaskState state, boolean isIntact) {
    listEntries(task.viewId()).stream().skip(MAX_COUNT_PER_VIEW - 1).forEach(this::closeEntry);
    Entry added = new Entry(task, state, isIntact, budget.createReservation("retired tasks"));
    added.reservation.setReservedBytes(state.getMemoryBytes());
    entries.addFirst(added);
    // The timer names the task by id, so that it does not keep the state in memory.
    loop.schedule(
        WorkerTiming.RETIRED_STATE_RETENTION.getMillis(),
        () ->
            listEntries(task.viewId()).stream()
                .filter(entry -> entry.task.equals(task))
                .forEach(this::closeEntry));
  }

  /** Removes and returns the newest intact state of the view that {@code takeOver} accepts. */
  @Nullable TaskState removeState(long viewId, Predicate<TaskState> takeOver) {
    for (Entry entry : listEntries(viewId)) {
      if (entry.isIntact && takeOver.test(entry.state)) {
        removeEntry(entry);
        return entry.state;
      }
    }
    return null;
  }

  void closeStates(LongPredicate isViewSelected) {
    entries.stream()
        .filter(entry -> isViewSelected.test(entry.task.viewId()))
        .toList()
        .forEach(this::closeEntry);
  }

  @Nullable ResultStore findResult(ReadResult read) {
    for (Entry entry : entries) {
      ResultStore result =
          entry.task.viewId() == read.viewId() ? entry.state.findResult(read) : null;
      if (result != null) {
        return result;
      }
    }
    return null;
  }

  @Override
  public void reclaimBytes(long byteCount) {
    for (long freedBytes = 0; freedBytes < byteCount && !entries.isEmpty(); ) {
      freedBytes += entries.getLast().reservation.getReservedBytes();
      closeEntry(entries.getLast());
    }
  }

  private List<Entry> listEntries(long viewId) {
    return entries.stream().filter(entry -> entry.task.viewId() == viewId).toList();
  }

  private void removeEntry(Entry entry) {
    entries.remove(entry);
    entry.reservation.close();
  }

  private void closeEntry(Entry entry) {
    removeEntry(entry);
    entry.state.close();
  }
}
