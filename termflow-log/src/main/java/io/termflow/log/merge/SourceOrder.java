package io.termflow.log.merge;

import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.protocol.model.SourcePosition;
import io.termflow.protocol.model.SourcePosition.Log;

/**
 * The order of two events that the source cannot have run concurrently, such as a change and a
 * truncate. Each piece of evidence can mislead: offsets restart at a failover, a binlog's times are
 * those at which statements started to wait for their locks, and a connector that crashes emits
 * events again. No tolerance or distance decides between them.
 */
enum SourceOrder {
  BEFORE,
  /** Before, if the connector emitted the event in a repeat that will also have the other one. */
  BEFORE_IF_REPEATED,
  AFTER,
  UNKNOWN;

  /** A connector needs longer than this to fail, connect again and repeat an event. */
  private static final long MIN_RESTART_NANOS = 200_000_000;

  /**
   * Returns whether {@code later} was emitted too soon after {@code earlier} to be its repeat. The
   * identical rows of one COPY differ in nothing else.
   */
  static boolean isSameEmissionRun(SourcePosition earlier, SourcePosition later) {
    long elapsedNanos = later.emissionNanos() - earlier.emissionNanos();
    return later.log() == Log.WAL && elapsedNanos > 0 && elapsedNanos < MIN_RESTART_NANOS;
  }

  static SourceOrder compareEvents(Origin event, Origin other) {
    return compareEvents(event, other, other.position().emissionNanos());
  }

  /** Returns where {@code event} is. {@code repeatNanos} is the latest emission of the other. */
  static SourceOrder compareEvents(Origin event, Origin other, long repeatNanos) {
    SourcePosition first = event.position();
    SourcePosition second = other.position();
    int byOffset = hasSameLog(first, second) ? Long.compare(first.offset(), second.offset()) : 0;
    int byTime = compareKnown(first.timeMicros(), second.timeMicros());
    // An offset is confirmed if any emission of the other event agrees with it.
    int byEmission =
        compareKnown(first.emissionNanos(), byOffset < 0 ? repeatNanos : second.emissionNanos());
    if (byOffset == 0) {
      boolean hasSamePartition = event.partition() == other.partition();
      int byRecord = hasSamePartition ? Long.compare(event.offset(), other.offset()) : 0;
      return fromSign(byEmission != 0 ? byEmission : byTime != 0 ? byTime : byRecord);
    }
    int byGtid = compareGtids(first, second);
    boolean isInOtherFile =
        first.log() == Log.BINLOG
            && (first.offset() ^ second.offset()) >> SourcePosition.BINLOG_OFFSET_BITS != 0;
    // A reset restarts the GTIDs, and Group Replication can assign those of one file out of order.
    if (byGtid != 0
        && (byGtid == byTime
            || byGtid == byEmission
            || (byTime == 0 && (byGtid == byOffset || isInOtherFile)))) {
      return fromSign(byGtid);
    }
    if (byOffset != -byTime) {
      if (byOffset != -byEmission) {
        return fromSign(byOffset);
      }
      // A crash of the connector can lose the first emission of either event.
      return byOffset < 0
          ? BEFORE_IF_REPEATED
          : isInOtherFile && byGtid != byOffset ? UNKNOWN : AFTER;
    }
    if (byEmission == 0) {
      // Events of one instant are from one log.
      return fromSign(first.emissionNanos() != 0 && repeatNanos != 0 ? byOffset : byTime);
    }
    if (byEmission == byOffset || byOffset < 0) {
      // If the event was only emitted late, the repeat of a truncate corrects this.
      return fromSign(byEmission);
    }
    boolean startedAfterEmission = second.timeMicros() > first.emissionNanos() / 1000;
    return first.log() == Log.WAL || startedAfterEmission
        ? BEFORE
        : byGtid == byOffset ? AFTER : UNKNOWN;
  }

  /** Returns whether both positions are those of one record of the source's log. */
  static boolean isSameRecord(SourcePosition first, SourcePosition second) {
    return hasSameLog(first, second)
        && first.offset() == second.offset()
        && first.timeMicros() == second.timeMicros();
  }

  /** Returns whether both are in one transaction, which has other offsets in a replica. */
  static boolean hasSameGtid(SourcePosition first, SourcePosition second) {
    return first.gtidSequence() != 0
        && first.gtidSequence() == second.gtidSequence()
        && first.gtidSource() == second.gtidSource()
        && first.timeMicros() == second.timeMicros();
  }

  /** Returns whether the offsets of {@code position} give the order in which events are emitted. */
  static boolean hasSequence(SourcePosition position) {
    return position.log() == Log.WAL || position.log() == Log.BINLOG;
  }

  /** Compares in the order of emission. Both must be of one log, and have a sequence. */
  static int compareSequences(SourcePosition first, SourcePosition second) {
    // After a restart, the connector can name another preceding commit for the same transaction.
    return first.commitOffset() == second.commitOffset()
            || (first.transactionId() != 0 && first.transactionId() == second.transactionId())
        ? Long.compare(first.offset(), second.offset())
        : Long.compare(first.commitOffset(), second.commitOffset());
  }

  /** Returns 0 unless one server has numbered both transactions. */
  static int compareGtids(SourcePosition first, SourcePosition second) {
    return first.gtidSource() == second.gtidSource()
        ? compareKnown(first.gtidSequence(), second.gtidSequence())
        : 0;
  }

  static boolean hasSameLog(SourcePosition first, SourcePosition second) {
    return first.log() == second.log() && first.log() != Log.NONE;
  }

  private static int compareKnown(long first, long second) {
    return first == 0 || second == 0 ? 0 : Long.compare(first, second);
  }

  private static SourceOrder fromSign(int sign) {
    return sign < 0 ? BEFORE : sign > 0 ? AFTER : UNKNOWN;
  }
}
