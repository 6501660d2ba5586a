package io.termflow.frontend.sink;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.sink.RowChanges;
import io.termflow.connector.sink.SinkContext;
import io.termflow.connector.sink.SinkStoppedException;
import io.termflow.connector.sink.SinkWriter;
import io.termflow.core.TermflowException;
import io.termflow.frontend.changelog.ChangeFrame;
import io.termflow.frontend.changelog.ChangeLogReader;
import io.termflow.frontend.changelog.ChangeStep;
import io.termflow.frontend.changelog.ChangeTaskState;
import io.termflow.frontend.changelog.FrameMemory;
import io.termflow.frontend.changelog.RecorderPosition;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.SinkMessage.ConfirmChangeTask;
import io.termflow.protocol.model.ChangeProgress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies a change log to its sink's target, until its task ends. It needs a thread. */
final class SinkDelivery {
  private static final long CHECK_INTERVAL_MILLIS = 2000;

  /** Targets can expire a progress that is not written again. */
  private static final long REFRESH_INTERVAL_MILLIS = 60_000;

  private static final String REMEDY = "; drop the sink and create it again";

  private final ClusterGateway cluster;
  private final ChangeTaskState task;
  private final SinkContext context;
  private final Cancellation cancellation;
  private final FrameMemory memory;
  private final ChangeLogReader reader;

  /** The offset whose frame {@link #checkBacklog} has last reported. */
  private long checkedOffset = -1;

  SinkDelivery(ClusterGateway cluster, ChangeTaskState task, SinkContext context) {
    this.cluster = cluster;
    this.task = task;
    this.context = context;
    cancellation = task.createCancellation();
    memory =
        new FrameMemory(
            cluster.getMemoryBudget(),
            "sink_frames",
            () ->
                task.reportDeliveryFailure(
                    "other sinks or statements hold the memory for the sink's changes; add a frontend, or raise its --memory"));
    reader = new ChangeLogReader(cluster, task.getLog(), cancellation, memory);
  }

  void deliverChanges() {
    while (!task.isEnded() && !task.getProgress().isDiscarded()) {
      try {
        checkBacklog();
        if (task.getProgress().deliveryError() == null && !task.getProgress().isDiscarded()) {
          runWriter();
        } else {
          task.awaitFrames(Long.MAX_VALUE, CHECK_INTERVAL_MILLIS);
        }
      } catch (SinkStoppedException stop) {
        task.stopDelivery(stop.getMessage());
      } catch (RuntimeException | OutOfMemoryError failure) {
        task.reportDeliveryFailure(describeFailure(failure));
        memory.setRetrying(true);
        task.awaitRetry();
      }
    }
  }

  /** Reports the age and size of the backlog, also while the target is down. */
  private void checkBacklog() {
    ChangeLogReader.Bounds bounds =
        ChangeLogReader.readBounds(cluster, task.getLog(), cancellation);
    task.publishPosition(bounds.position());
    long offset = task.getProgress().deliveredOffset();
    if (bounds.startOffset() > Math.max(0, offset - 1)) {
      task.discardBacklog(
          "the log's disk ran short, so the changes that the sink had not delivered were removed"
              + REMEDY);
    } else if (offset != checkedOffset && offset < bounds.position().completeOffset()) {
      readFrames(
          () -> {
            task.reportBacklog(requireNonNull(reader.readFrame(offset, bounds.position())).frame());
            return true;
          });
      checkedOffset = offset;
    }
  }

  private <T> T readFrames(Supplier<T> read) {
    try {
      return read.get();
    } finally {
      reader.clearBuffer();
    }
  }

  private void runWriter() {
    // An old task must not fence its successor again and again.
    confirmTerm();
    try (SinkWriter writer =
        callTarget(
            () -> SinkConnectors.getConnector(context.sink().connector()).openWriter(context))) {
      try {
        copyFrames(writer);
      } catch (RuntimeException failure) {
        // Closing the writer can take seconds.
        task.reportDeliveryFailure(describeFailure(failure));
        throw failure;
      }
    }
  }

  private static String describeFailure(Throwable failure) {
    return failure instanceof SinkStoppedException stop
        ? stop.getMessage()
        : TermflowException.from(failure).getMessage();
  }

  private void copyFrames(SinkWriter writer) {
    // If the term is current after the fencing, every later writer fences this one.
    confirmTerm();
    DeliveryProgress committed = findStart(writer);
    verifyContents(writer, committed, committed.offset() == task.getResumedOffset());
    commitProgress(writer, committed);
    long commitMillis = cluster.getMonotonicMillis();
    long checkMillis = commitMillis;
    while (!task.isEnded()) {
      task.awaitFrames(committed.offset(), CHECK_INTERVAL_MILLIS);
      long nowMillis = cluster.getMonotonicMillis();
      if (nowMillis - checkMillis >= CHECK_INTERVAL_MILLIS) {
        runOnTarget(writer::checkTarget);
        verifyContents(writer, committed, /* isResumed= */ false);
        checkMillis = nowMillis;
      }
      if (task.hasBacklog() || nowMillis - commitMillis >= REFRESH_INTERVAL_MILLIS) {
        DeliveryProgress start = committed;
        RecorderPosition position = task.getPosition();
        committed = readFrames(() -> writeFrames(writer, start, position));
        commitProgress(writer, committed);
        commitMillis = nowMillis;
        memory.setRetrying(false);
      }
    }
  }

  private void verifyContents(SinkWriter writer, DeliveryProgress committed, boolean isResumed) {
    if (committed.epoch() > 0) {
      runOnTarget(() -> writer.verifyContents(isResumed));
    }
  }

  private void confirmTerm() {
    cluster.callCoordinator(
        new ConfirmChangeTask(task.getLog().id(), task.getTerm()), cancellation);
  }

  /**
   * Returns the target's progress, if this cluster has written it, and the target has lost none.
   */
  private DeliveryProgress findStart(SinkWriter writer) {
    ChangeProgress known = task.getProgress();
    if (!writer.storesProgress()) {
      return new DeliveryProgress(
          task.getTerm(), known.deliveredOffset(), 0, known.deliveredEpoch());
    }
    String text = callTarget(writer::readProgress);
    DeliveryProgress stored =
        text == null ? new DeliveryProgress(0, 0, 0, 0) : DeliveryProgress.parseText(text);
    if (stored.offset() < known.deliveredOffset()) {
      throw new SinkStoppedException(
          "the target has lost "
              + (text == null ? "the sink's progress" : "transactions that it had committed")
              + ", so it is unknown which changes it has"
              + REMEDY);
    }
    ChangeLogReader.Bounds bounds =
        ChangeLogReader.readBounds(cluster, task.getLog(), cancellation);
    task.publishPosition(bounds.position());
    if (stored.term() > task.getTerm()
        || (stored.offset() > 0
            && !readFrames(
                () ->
                    reader.readFrame(stored.offset() - 1, bounds.position())
                            instanceof ChangeLogReader.StoredFrame last
                        && last.frame().recorderId() == stored.recorderId()))) {
      throw new SinkStoppedException(
          "the target has changes that this cluster lacks, as after a start from an older copy of its directories"
              + REMEDY);
    }
    return new DeliveryProgress(
        task.getTerm(), stored.offset(), stored.recorderId(), stored.epoch());
  }

  /** Writes the frames of one transaction. Returns the progress to commit with them. */
  private DeliveryProgress writeFrames(
      SinkWriter writer, DeliveryProgress committed, RecorderPosition position) {
    long startMillis = cluster.getMonotonicMillis();
    DeliveryProgress written = committed;
    while (reader.readFrame(written.offset(), position)
        instanceof ChangeLogReader.StoredFrame(long offset, ChangeFrame frame)) {
      cancellation.throwIfRequested();
      ChangeStep step = frame.step();
      boolean isFirst = written.offset() == committed.offset();
      if (isFirst) {
        task.reportBacklog(frame);
      }
      var origin =
          new SinkWriter.Origin(
              step.clientEpoch(), step.commitMicros(), step.isSnapshot(), offset, frame.index());
      if (frame.conflict() != null && !isFirst) {
        break;
      } else if (frame.conflict() != null && committed.offset() != task.getResumedOffset()) {
        throw new SinkStoppedException(frame.conflict());
      } else if (frame.changes() instanceof RowChanges changes) {
        runOnTarget(() -> writer.writeChanges(changes, origin));
      } else if (frame.conflict() == null) {
        runOnTarget(() -> writer.finishEpoch(origin));
      }
      written =
          new DeliveryProgress(
              task.getTerm(),
              offset + 1,
              frame.recorderId(),
              frame.isStepEnd() && frame.conflict() == null ? step.clientEpoch() : written.epoch());
      long openMillis = cluster.getMonotonicMillis() - startMillis;
      if (writer.isCommitDue(origin, frame.isStepEnd(), openMillis)) {
        break;
      }
    }
    return written;
  }

  private void commitProgress(SinkWriter writer, DeliveryProgress progress) {
    runOnTarget(() -> writer.commitProgress(progress.formatText()));
    task.reportDelivery(progress.offset(), progress.epoch());
  }

  private void runOnTarget(Runnable call) {
    callTarget(
        () -> {
          call.run();
          return true;
        });
  }

  private <T extends @Nullable Object> T callTarget(Supplier<T> call) {
    task.beginTargetCall();
    try {
      return call.get();
    } finally {
      task.endTargetCall();
    }
  }
}
