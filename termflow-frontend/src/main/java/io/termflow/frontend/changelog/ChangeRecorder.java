package io.termflow.frontend.changelog;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.sink.RowChanges;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.SinkMessage.SourceEpoch;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.EpochCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends every epoch of a view to a change log, until its task ends. It needs a thread. */
public final class ChangeRecorder {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeRecorder.class);
  private static final long BOUNDS_INTERVAL_MILLIS = 10_000;
  private static final long MEMORY_RETRY_MILLIS = 5000;

  private final ClusterGateway cluster;
  private final ChangeLogMemory sharedMemory;
  private final ChangeTaskState task;
  private final Cancellation cancellation;
  private final ChangeLog log;
  private final DefectFinder defects;

  /** Tells whether a stored plan can make the rows of a view wrong. */
  public interface DefectFinder {
    /** Returns the error that a read of the view would report, or null. */
    @Nullable String findDefect(long viewId, Cancellation cancellation);
  }

  public ChangeRecorder(
      ClusterGateway cluster,
      ChangeLogMemory sharedMemory,
      ChangeTaskState task,
      DefectFinder defects) {
    this.defects = defects;
    this.cluster = cluster;
    this.sharedMemory = sharedMemory;
    this.task = task;
    cancellation = task.createCancellation();
    log = task.getLog();
  }

  public void recordChanges() {
    while (!task.isEnded() && task.getProgress().recordingError() == null) {
      try (RecorderMemory memory = new RecorderMemory(sharedMemory, cluster.getReadLoop())) {
        new Session(new EpochSource(cluster, task, cancellation, memory)).recordEpochs();
      } catch (RecordingStoppedException stop) {
        task.stopRecording(stop.getMessage() + "; drop the sink and create it again");
      } catch (RuntimeException | OutOfMemoryError failure) {
        TermflowException error = TermflowException.from(failure);
        if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
          LOGGER.warn("cannot record {}", log.toTable().name(), error);
        }
        task.reportRecordingFailure("cannot store the view's changes: " + error.getMessage());
        task.awaitRetry();
        if (error.getSqlState() == SqlState.OUT_OF_MEMORY) {
          // Each attempt reads the rows that do not fit.
          task.awaitFrames(Long.MAX_VALUE, MEMORY_RETRY_MILLIS);
        }
      }
    }
  }

  /** The state between two failures. */
  private final class Session {
    private final EpochSource source;
    private final ChangeLogWriter writer;

    /** The log has the changes up to this epoch. */
    private EpochCursor recorded;

    /** The epoch of {@link #recorded}; null before the snapshot and the view's first epoch. */
    private @Nullable SourceEpoch recordedEpoch;

    private boolean needsSnapshot;
    private long boundsMillis;

    /** Why the rows of the latest epoch can be wrong. */
    private @Nullable String defect;

    Session(EpochSource source) {
      this.source = source;
      writer = new ChangeLogWriter(cluster, log, readBounds(), sharedMemory.getWriteBytes());
      EpochCursor lastStep = writer.getPosition().lastStep();
      recorded = task.getProgress().recorded();
      recorded = lastStep == null ? recorded : recorded.advanceTo(lastStep);
      needsSnapshot = lastStep == null && log.sink() != null && log.sink().hasSnapshot();
      task.publishPosition(writer.getPosition());
    }

    private ChangeLogReader.Bounds readBounds() {
      ChangeLogReader.Bounds bounds = ChangeLogReader.readBounds(cluster, log, cancellation);
      task.reportBounds(bounds);
      boundsMillis = cluster.getMonotonicMillis();
      return bounds;
    }

    void recordEpochs() {
      try (UniqueKeyCheck keys =
          log.sink() != null && log.getMode().needsUniqueKey()
              ? new UniqueKeyCheck(log.sink(), source, cluster.getMemoryBudget())
              : null) {
        EpochCursor cursor = recorded.advanceTo(task.getProgress().checked());
        if (!cursor.equals(recorded) && recorded.epoch() > 0 && !needsSnapshot) {
          recordedEpoch = source.awaitEpochs(recorded, true).getFirst();
        }
        boolean includesCursor = true;
        while (!task.isEnded()) {
          for (SourceEpoch epoch : source.awaitEpochs(cursor, includesCursor)) {
            cursor = epoch.getCursor();
            includesCursor = false;
            handleEpoch(epoch, keys);
          }
          if (log.sink() == null
              && cluster.getMonotonicMillis() - boundsMillis >= BOUNDS_INTERVAL_MILLIS) {
            readBounds();
          }
          if (defect == null) {
            task.clearRecordingFailure();
          }
        }
      }
    }

    private void handleEpoch(SourceEpoch epoch, @Nullable UniqueKeyCheck keys) {
      // A subscriber checks this by itself.
      defect = log.sink() == null ? null : defects.findDefect(epoch.viewId(), cancellation);
      if (!needsSnapshot && epoch.getCursor().equals(recorded)) {
        // Without a snapshot, the first changes would be differences from wrong rows.
        if (defect != null && writer.getPosition().lastStep() == null) {
          throw new RecordingStoppedException(defect);
        }
        recordedEpoch = epoch;
        task.finishEpoch(writer.getPosition(), epoch);
        // Without a snapshot, the first epoch can have duplicates, and then no change is exact.
        if (keys != null && keys.hasDuplicate(epoch)) {
          throw new RecordingStoppedException(keys.describeDuplicate());
        }
        return;
      }
      task.beginEpoch(epoch);
      if (defect != null) {
        // The first epoch of the repaired view is recorded as one step from the last exact one.
        task.skipEpoch(epoch.getCursor(), defect);
        return;
      }
      boolean isSameView = recorded.viewId() == epoch.viewId();
      ChangeStep step =
          new ChangeStep(
              isSameView && !needsSnapshot ? recorded.epoch() : 0,
              epoch.getCursor(),
              writer.getPosition().lastStep(),
              epoch.clientEpoch(),
              epoch.commitMicros(),
              needsSnapshot);
      if (keys != null && keys.hasDuplicate(epoch)) {
        recordConflict(step, keys);
        return;
      }
      // A subscriber cannot resume across a replacement, whose columns can also differ.
      if (log.sink() != null || (isSameView && recordedEpoch != null)) {
        addChanges(step, epoch);
      }
      if (writer.hasOpenStep()
          || writer.getPosition().hasConflict()
          || step.fromEpoch() == 0
          || step.fromEpoch() + 1 != step.to().epoch()) {
        writer.finishStep(step);
      }
      needsSnapshot = false;
      recorded = epoch.getCursor();
      recordedEpoch = epoch;
      task.finishEpoch(writer.getPosition(), epoch);
    }

    /** The next epoch with unique keys is recorded as one step from the last such epoch. */
    private void recordConflict(ChangeStep step, UniqueKeyCheck keys) {
      if (!writer.getPosition().hasConflict()) {
        writer.writeConflict(
            step,
            keys.describeDuplicate()
                + "; remove one, and run ALTER SINK ... RESUME to continue at the next epoch with unique keys");
        task.publishPosition(writer.getPosition());
      }
      task.skipEpoch(
          step.to(), "the key is not unique: epoch " + step.clientEpoch() + " has duplicate rows");
    }

    private void addChanges(ChangeStep step, SourceEpoch epoch) {
      List<Integer> allIndexes = EpochSource.listAllIndexes(epoch);
      if (recordedEpoch == null) {
        source.readChanges(
            null, epoch, allIndexes, rows -> writer.addChanges(step, new RowChanges(null, rows)));
        return;
      }
      List<Integer> keyIndexes =
          log.getMode().needsUniqueKey() ? requireNonNull(log.sink()).keyIndexes() : allIndexes;
      ChangeArranger arranger =
          new ChangeArranger(
              log.getMode(),
              epoch.types(),
              keyIndexes,
              changes -> writer.addChanges(step, changes));
      source.readNetChanges(recordedEpoch, epoch, keyIndexes, arranger::emitChanges);
    }
  }
}
