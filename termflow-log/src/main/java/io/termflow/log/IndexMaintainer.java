package io.termflow.log;

import io.termflow.core.TermflowException;
import io.termflow.log.index.CheckpointWriter;
import io.termflow.log.index.TableIndex;
import io.termflow.log.index.TableIndexes;
import io.termflow.log.leader.DiskSpace;
import io.termflow.log.state.IndexMarks;
import io.termflow.log.state.LogState;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this replica's indexes ready for a change of leader or a restart: it applies the committed
 * rows, writes the checkpoints, and deletes the indexes of tables that are gone. It runs on the
 * main loop, and does the work on other threads.
 */
final class IndexMaintainer {
  private static final Logger LOGGER = LoggerFactory.getLogger(IndexMaintainer.class);
  private static final long CHECK_INTERVAL_MILLIS = 100;

  /** Bounds the share of the main loop that the checks of thousands of tables take. */
  private static final int CHECKED_INDEXES_PER_MILLI = 10;

  private static final int MAX_CONCURRENT_STEP_COUNT = 2;
  private static final long RETRY_MILLIS = 2_000;

  /** A table without a change for this long gets a checkpoint of any size. */
  private static final long IDLE_MILLIS = 3_000;

  /** Building an index again soon after it has made the disk short would only repeat that. */
  private static final long SHORT_DISK_DELAY_MILLIS = 600_000;

  private record Step(TableIndex index, Runnable work, BooleanSupplier shouldRepeat) {}

  /** The end of a table, and since when that is unchanged. */
  private record Activity(long endOffset, long sinceMillis) {}

  private final EventLoop loop;
  private final LogState state;
  private final TableIndexes indexes;
  private final DiskSpace diskSpace;
  private final BooleanSupplier isLeader;
  private final Deque<Step> waitingSteps = new ArrayDeque<>();

  /** Those with a step that waits, runs or is delayed. */
  private final Set<TableIndex> busyIndexes = new HashSet<>();

  /** Those that do not follow the log for now, because they did not fit on the disk. */
  private final Set<TableIndex> suspendedIndexes = new HashSet<>();

  private final Map<TableIndex, Activity> activities = new HashMap<>();
  private int checkedIndexCount;
  private int runningStepCount;
  private boolean hasCheckpoint;

  /** The search for a checkpoint starts after this table, so that each gets its turn. */
  private long latestCheckpointTableId;

  IndexMaintainer(
      EventLoop loop,
      LogState state,
      TableIndexes indexes,
      DiskSpace diskSpace,
      BooleanSupplier isLeader) {
    this.loop = loop;
    this.state = state;
    this.indexes = indexes;
    this.diskSpace = diskSpace;
    this.isLeader = isLeader;
  }

  /**
   * Starts once {@code hasCaughtUp}. Until then, the state can lack the history of a checkpoint.
   */
  void startWhen(BooleanSupplier hasCaughtUp) {
    loop.schedule(
        Math.max(CHECK_INTERVAL_MILLIS, checkedIndexCount / CHECKED_INDEXES_PER_MILLI),
        () -> {
          if (hasCaughtUp.getAsBoolean()) {
            checkIndexes();
          }
          startWhen(hasCaughtUp);
        });
  }

  private void checkIndexes() {
    boolean isDiskShort = diskSpace.isNearlyFull();
    checkedIndexCount = 0;
    for (TableIndex index : indexes.getIndexes()) {
      checkedIndexCount++;
      if (!index.hasWriter() && !busyIndexes.contains(index)) {
        discardIfUnneeded(index, isDiskShort);
      }
    }
    for (IndexMarks.MarkedTable table : state.getIndexMarks().getTables()) {
      TableIndex index = indexes.obtainIndex(table.tableId());
      BooleanSupplier isBehind =
          () ->
              index.isBehind()
                  && !isSealed(index)
                  && !needsDiskSpace(index)
                  && !suspendedIndexes.contains(index);
      if (isBehind.getAsBoolean() && busyIndexes.add(index)) {
        waitingSteps.add(new Step(index, () -> index.followLog(table.key()), isBehind));
      }
    }
    startSteps();
    if (!hasCheckpoint && !isDiskShort) {
      startCheckpoint();
    }
  }

  private void discardIfUnneeded(TableIndex index, boolean isDiskShort) {
    boolean isDropped = state.isDropped(index.getTableId());
    if (index.isDiscarded()) {
      if (isDropped) {
        indexes.removeIndex(index);
        activities.remove(index);
      }
    } else if (isDropped
        || (isSealed(index)
            ? !(isLeader.getAsBoolean() && index.isPreloaded())
            : !index.isOpen() && !state.getIndexMarks().hasTable(index.getTableId()))) {
      busyIndexes.add(index);
      waitingSteps.add(new Step(index, index::discardIfUnused, () -> false));
    } else if (isDiskShort && index.hasFile() && !isSealed(index)) {
      LOGGER.warn("The index of table {} is deleted: the disk is short", index.getTableId());
      busyIndexes.add(index);
      waitingSteps.add(new Step(index, index::discardIfUnused, () -> false));
      if (suspendedIndexes.add(index)) {
        loop.schedule(SHORT_DISK_DELAY_MILLIS, () -> suspendedIndexes.remove(index));
      }
    }
  }

  private boolean needsDiskSpace(TableIndex index) {
    return index.hasFile() && !index.hasWriter() && diskSpace.isNearlyFull();
  }

  private boolean isSealed(TableIndex index) {
    return state.getSeals().isSealed(new PartitionId(index.getTableId(), 0));
  }

  private void startSteps() {
    while (runningStepCount < MAX_CONCURRENT_STEP_COUNT && !waitingSteps.isEmpty()) {
      Step step = waitingSteps.removeFirst();
      runningStepCount++;
      loop.observe(
          loop.runBlocking(Executors.callable(step.work, Message.DONE)),
          _ -> {
            // A table that has caught up waits for the next check, which gives larger steps.
            if (step.index.isFarBehind() && step.shouldRepeat.getAsBoolean()) {
              waitingSteps.add(step);
            } else {
              busyIndexes.remove(step.index);
            }
            finishStep();
          },
          failure -> {
            reportFailure(step.index, failure);
            loop.schedule(RETRY_MILLIS, () -> busyIndexes.remove(step.index));
            finishStep();
          });
    }
  }

  private void finishStep() {
    runningStepCount--;
    startSteps();
  }

  private void startCheckpoint() {
    for (TableIndex index : indexes.getIndexes()) {
      if (index.getTableId() > latestCheckpointTableId && !isSealed(index)) {
        CheckpointWriter checkpoint = CheckpointWriter.createIfDue(indexes, index, isIdle(index));
        if (checkpoint != null && diskSpace.isAmpleAfter(checkpoint.estimateBytes())) {
          hasCheckpoint = true;
          latestCheckpointTableId = index.getTableId();
          continueCheckpoint(index, checkpoint);
          return;
        }
      }
    }
    latestCheckpointTableId = 0;
  }

  private boolean isIdle(TableIndex index) {
    long endOffset = state.getBounds(new PartitionId(index.getTableId(), 0)).endOffset();
    Activity activity = activities.get(index);
    if (activity == null || activity.endOffset != endOffset) {
      activities.put(index, new Activity(endOffset, loop.getMonotonicMillis()));
      return false;
    }
    return loop.getMonotonicMillis() - activity.sinceMillis >= IDLE_MILLIS;
  }

  private void continueCheckpoint(TableIndex index, CheckpointWriter checkpoint) {
    loop.observe(
        loop.runBlocking(checkpoint::runStep),
        status -> {
          switch (status) {
            case RUNNING -> continueCheckpoint(index, checkpoint);
            case WAITING ->
                loop.schedule(CHECK_INTERVAL_MILLIS, () -> continueCheckpoint(index, checkpoint));
            case ENDED -> hasCheckpoint = false;
          }
        },
        failure -> {
          reportFailure(index, failure);
          loop.schedule(RETRY_MILLIS, () -> hasCheckpoint = false);
        });
  }

  private void reportFailure(TableIndex index, TermflowException failure) {
    if (!state.isDropped(index.getTableId()) && !isSealed(index)) {
      LOGGER.warn(
          "The index of table {} is not maintained: {}", index.getTableId(), failure.getMessage());
    }
  }
}
