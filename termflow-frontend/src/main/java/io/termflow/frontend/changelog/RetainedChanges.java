package io.termflow.frontend.changelog;

import static java.util.Objects.requireNonNull;

import io.termflow.connector.sink.RowChanges;
import io.termflow.core.batch.Batch;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.SinkMessage.GetRecordedEpoch;
import io.termflow.protocol.message.SinkMessage.RecordedEpoch;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.EpochCursor;
import java.util.stream.LongStream;

/** Reads the epochs that {@code retain_changes} has stored, for a subscriber that resumes. */
public final class RetainedChanges {
  /** Receives consecutive epochs. */
  public interface Receiver {
    /** The retractions of an epoch precede its insertions. */
    void sendRows(long epoch, Batch rows);

    void finishEpoch(long epoch);
  }

  private final ClusterGateway cluster;
  private final ChangeLog log;
  private final Cancellation cancellation;
  private final ChangeLogReader reader;

  public RetainedChanges(ClusterGateway cluster, ChangeLog log, Cancellation cancellation) {
    this.cluster = cluster;
    this.log = log;
    this.cancellation = cancellation;
    reader =
        new ChangeLogReader(
            cluster,
            log,
            cancellation,
            new FrameMemory(cluster.getMemoryBudget(), "subscriber_frames", () -> {}));
  }

  /**
   * Sends the epochs after {@code from}, up to one that the view's history had at the start.
   * Returns the last one, or that of {@code from} if the log lacks its successor.
   */
  public long sendEpochs(EpochCursor from, Receiver receiver) {
    try {
      return sendStoredEpochs(from, receiver);
    } finally {
      reader.clearBuffer();
    }
  }

  private long sendStoredEpochs(EpochCursor from, Receiver receiver) {
    RecordedEpoch range = cluster.callCoordinator(new GetRecordedEpoch(log.id()), cancellation);
    if (from.isBefore(range.start()) || range.recorded().viewId() != from.viewId()) {
      return from.epoch();
    }
    ChangeLogReader.Bounds bounds = ChangeLogReader.readBounds(cluster, log, cancellation);
    RecorderPosition position = bounds.position();
    ChangeLogReader.StoredFrame next = reader.readFrame(findOffset(from, bounds), position);
    boolean hasGap =
        next == null
            ? position.lastStep() != null && from.isBefore(position.lastStep())
            : next.frame().index() > 0
                || (next.frame().step().previous() instanceof EpochCursor previous
                    && from.isBefore(previous));
    if (hasGap) {
      return from.epoch();
    }
    long sentEpoch = from.epoch();
    while (next != null && !range.recorded().isBefore(next.frame().step().to())) {
      ChangeStep step = next.frame().step();
      if (step.fromEpoch() < sentEpoch) {
        return sentEpoch;
      }
      LongStream.rangeClosed(sentEpoch + 1, step.fromEpoch()).forEach(receiver::finishEpoch);
      sentEpoch = step.to().epoch();
      next = reader.readFrame(sendStep(next, position, receiver), position);
    }
    LongStream.rangeClosed(sentEpoch + 1, range.recorded().epoch()).forEach(receiver::finishEpoch);
    return Math.max(sentEpoch, range.recorded().epoch());
  }

  /** Returns the offset of the first retained frame whose epoch follows {@code from}. */
  private long findOffset(EpochCursor from, ChangeLogReader.Bounds bounds) {
    long low = bounds.startOffset();
    long high = bounds.position().completeOffset();
    while (low < high) {
      long middle = (low + high) >>> 1;
      ChangeLogReader.StoredFrame probe = reader.readFrame(middle, bounds.position());
      if (probe == null || from.isBefore(probe.frame().step().to())) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /**
   * Returns the offset after the step. A large step was recorded in several shares, each with its
   * own retractions, so the frames from the first insertion on are read twice.
   */
  private long sendStep(
      ChangeLogReader.StoredFrame first, RecorderPosition position, Receiver receiver) {
    long epoch = first.frame().step().to().epoch();
    ChangeLogReader.StoredFrame firstInsertion = null;
    ChangeLogReader.StoredFrame stored = first;
    for (;
        stored.frame().changes() instanceof RowChanges changes;
        stored = readNext(stored, position)) {
      if (changes.before() != null) {
        receiver.sendRows(epoch, changes.before());
      } else if (firstInsertion == null) {
        firstInsertion = stored;
      }
    }
    for (stored = firstInsertion == null ? stored : firstInsertion;
        stored.frame().changes() instanceof RowChanges changes;
        stored = readNext(stored, position)) {
      if (changes.after() != null) {
        receiver.sendRows(epoch, changes.after());
      }
    }
    receiver.finishEpoch(epoch);
    return stored.offset() + 1;
  }

  private ChangeLogReader.StoredFrame readNext(
      ChangeLogReader.StoredFrame stored, RecorderPosition position) {
    return requireNonNull(reader.readFrame(stored.offset() + 1, position));
  }
}
