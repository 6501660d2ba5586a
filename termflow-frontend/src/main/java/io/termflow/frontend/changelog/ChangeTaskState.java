package io.termflow.frontend.changelog;

import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.SinkMessage.ChangeAssignment;
import io.termflow.protocol.message.SinkMessage.ChangeTaskReport;
import io.termflow.protocol.message.SinkMessage.SourceEpoch;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.ChangeProgress;
import io.termflow.protocol.model.EpochCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the threads of one term of a change log's task share. It is thread-safe. */
public final class ChangeTaskState {
  private static final long RETRY_MILLIS = 500;
  private static final int MAX_ERROR_CODE_POINTS = 2000;

  /**
   * A target that takes this long for one call is reported as failing, while the call continues.
   */
  private static final long SLOW_CALL_MILLIS = 5000;

  private final ChangeAssignment assignment;
  private final ClusterGateway cluster;
  private final List<Cancellation> cancellations = new ArrayList<>();
  private ChangeProgress progress;
  private RecorderPosition position = RecorderPosition.EMPTY;
  private boolean isEnded;
  private boolean isDelivering;
  private @Nullable String recordingFailure;
  private @Nullable String deliveryFailure;

  /** As clients see it, the epoch up to which {@link #position} has all changes; 0 if unknown. */
  private long recordedEpoch;

  /** When the oldest epoch that is not recorded was committed, or 0. */
  private long unrecordedMicros;

  /** When the oldest recorded epoch that is not delivered was committed, or 0. */
  private long undeliveredMicros;

  /** The size of the delivered frames; -1 if unknown. */
  private long deliveredBytes = -1;

  /** When the running call of the target began, or null. */
  private @Nullable Long callStartMillis;

  public ChangeTaskState(ChangeAssignment assignment, ClusterGateway cluster) {
    this.assignment = assignment;
    this.cluster = cluster;
    progress = assignment.progress();
  }

  public ChangeLog getLog() {
    return assignment.log();
  }

  public long getTerm() {
    return assignment.term();
  }

  public long getResumedOffset() {
    return assignment.resumedOffset();
  }

  public synchronized ChangeProgress getProgress() {
    return progress;
  }

  public synchronized RecorderPosition getPosition() {
    return position;
  }

  /** Returns a cancellation for one thread, which the end of the task triggers. */
  public synchronized Cancellation createCancellation() {
    cancellations.add(new Cancellation());
    return cancellations.getLast();
  }

  public synchronized void endTask() {
    isEnded = true;
    cancellations.forEach(Cancellation::requestCancel);
    notifyAll();
  }

  public synchronized boolean isEnded() {
    return isEnded;
  }

  public void awaitRetry() {
    awaitFrames(Long.MAX_VALUE, RETRY_MILLIS);
  }

  /** Waits until the log has a complete frame from {@code offset} on, or the task ends. */
  public synchronized void awaitFrames(long offset, long timeoutMillis) {
    long deadlineMillis = cluster.getMonotonicMillis() + timeoutMillis;
    try {
      for (long remainingMillis = timeoutMillis;
          remainingMillis > 0 && !isEnded && position.completeOffset() <= offset;
          remainingMillis = deadlineMillis - cluster.getMonotonicMillis()) {
        wait(remainingMillis);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Ignores a position that is older than the known one. */
  public synchronized void publishPosition(RecorderPosition stored) {
    if (stored.sequence() > position.sequence()) {
      position = stored;
      notifyAll();
    }
  }

  synchronized void beginEpoch(SourceEpoch epoch) {
    unrecordedMicros = unrecordedMicros == 0 ? epoch.commitMicros() : unrecordedMicros;
  }

  synchronized void finishEpoch(RecorderPosition stored, SourceEpoch epoch) {
    publishPosition(stored);
    progress = progress.withRecorded(epoch.getCursor());
    recordedEpoch = epoch.clientEpoch();
    if (undeliveredMicros == 0 && hasBacklog()) {
      undeliveredMicros = unrecordedMicros;
    }
    unrecordedMicros = 0;
  }

  /** The view need not keep the epochs between the recorded one and {@code cursor}. */
  synchronized void skipEpoch(EpochCursor cursor, String failure) {
    progress = progress.withChecked(cursor);
    recordingFailure = abbreviateError(failure);
  }

  synchronized void reportRecordingFailure(String failure) {
    recordingFailure = abbreviateError(failure);
  }

  synchronized void clearRecordingFailure() {
    if (!position.hasConflict()) {
      recordingFailure = null;
    }
  }

  synchronized void stopRecording(String error) {
    progress = progress.withRecordingError(abbreviateError(error));
  }

  public synchronized void discardBacklog(String error) {
    progress = progress.markDiscarded(error);
  }

  /** {@code next} is the first frame that is not delivered. */
  public synchronized void reportBacklog(ChangeFrame next) {
    undeliveredMicros = next.step().commitMicros();
    deliveredBytes = next.startBytes();
  }

  /** The target has committed the frames before {@code offset}, which complete {@code epoch}. */
  public synchronized void reportDelivery(long offset, long epoch) {
    deliveryFailure = offset > progress.deliveredOffset() ? null : deliveryFailure;
    progress = progress.withDelivered(offset, Math.max(epoch, progress.deliveredEpoch()));
    isDelivering = true;
    if (!hasBacklog()) {
      deliveryFailure = null;
      undeliveredMicros = 0;
      deliveredBytes = position.byteCount();
    }
  }

  /** Without a sink, the backlog is the retained frames. This assumes that all have one size. */
  synchronized void reportBounds(ChangeLogReader.Bounds bounds) {
    RecorderPosition stored = bounds.position();
    if (getLog().sink() == null) {
      deliveredBytes =
          (long)
              ((double) stored.byteCount()
                  * bounds.startOffset()
                  / Math.max(1, stored.endOffset()));
    }
  }

  public synchronized void reportDeliveryFailure(String failure) {
    deliveryFailure = abbreviateError(failure);
  }

  public synchronized void stopDelivery(String error) {
    progress = progress.withDeliveryError(abbreviateError(error));
  }

  /** A target can quote a value of any size. An error's end has the remedy. */
  private static String abbreviateError(String error) {
    int partLength = MAX_ERROR_CODE_POINTS / 2;
    return error.codePointCount(0, error.length()) <= MAX_ERROR_CODE_POINTS
        ? error
        : error.substring(0, error.offsetByCodePoints(0, partLength))
            + " ... "
            + error.substring(error.offsetByCodePoints(error.length(), -partLength));
  }

  public synchronized void beginTargetCall() {
    callStartMillis = cluster.getMonotonicMillis();
  }

  public synchronized void endTargetCall() {
    callStartMillis = null;
  }

  public synchronized boolean hasBacklog() {
    return getLog().sink() != null && progress.deliveredOffset() < position.completeOffset();
  }

  public synchronized ChangeTaskReport createReport() {
    if (isDelivering && !hasBacklog() && recordedEpoch > progress.deliveredEpoch()) {
      progress = progress.withDelivered(progress.deliveredOffset(), recordedEpoch);
    }
    long callMillis = callStartMillis == null ? 0 : cluster.getMonotonicMillis() - callStartMillis;
    String failure = deliveryFailure == null ? recordingFailure : deliveryFailure;
    if (failure == null && callMillis >= SLOW_CALL_MILLIS) {
      failure = "the target has not answered for " + callMillis / 1000 + " s";
    }
    long oldestMicros = undeliveredMicros == 0 ? unrecordedMicros : undeliveredMicros;
    return new ChangeTaskReport(
        getLog().id(),
        getTerm(),
        progress,
        isDelivering,
        failure,
        oldestMicros == 0 ? 0 : Math.max(0, cluster.getWallMicros() - oldestMicros) / 1000,
        deliveredBytes < 0 ? 0 : position.byteCount() - deliveredBytes);
  }
}
