package io.termflow.worker.task;

import io.termflow.protocol.message.TaskMessage.Acknowledge;
import io.termflow.protocol.runtime.EventLoop;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs how one task spent each epoch, for {@code bin/termflow-phases}. It is enabled by the debug
 * level of this class's logger, and is off by default because it writes a line per task and epoch.
 * See journal/where-the-time-goes.md.
 */
final class EpochTrace {
  private static final Logger LOGGER = LoggerFactory.getLogger(EpochTrace.class);

  /** What a task does during an epoch. The log has the durations in this order. */
  enum Activity {
    COMPUTING,
    AWAITING_THREAD,
    AWAITING_INPUT,
    AWAITING_EXCHANGE,
    AWAITING_OTHER
  }

  /** The wall times of an epoch's processing, and the duration of each {@link Activity}. */
  record Span(long startMicros, long endMicros, long[] activityMicros) {}

  private final EventLoop loop;
  private long[] activityMicros = new long[Activity.values().length];
  private Activity activity = Activity.AWAITING_OTHER;
  private long activityStartMicros;
  private long epochStartMicros;

  private EpochTrace(EventLoop loop) {
    this.loop = loop;
  }

  static @Nullable EpochTrace createIfEnabled(EventLoop loop) {
    return LOGGER.isDebugEnabled() ? new EpochTrace(loop) : null;
  }

  void beginActivity(Activity next) {
    long nowMicros = loop.getWallMicros();
    activityMicros[activity.ordinal()] += nowMicros - activityStartMicros;
    activityStartMicros = nowMicros;
    activity = next;
  }

  void handleWake() {
    if (activity != Activity.COMPUTING) {
      beginActivity(Activity.AWAITING_THREAD);
    }
  }

  void beginEpoch() {
    beginActivity(activity);
    activityMicros = new long[activityMicros.length];
    epochStartMicros = activityStartMicros;
  }

  Span finishEpoch() {
    beginActivity(activity);
    return new Span(epochStartMicros, activityStartMicros, activityMicros.clone());
  }

  /** Called when the delta of the epoch is durable. */
  void logEpoch(Span span, Acknowledge acknowledgement) {
    LOGGER.debug(
        "view {} term {} epoch {}: started {}, processed {}, durable {}, delta bytes {}, activities {}",
        acknowledgement.task().viewId(),
        acknowledgement.task().term(),
        acknowledgement.epoch(),
        span.startMicros(),
        span.endMicros(),
        loop.getWallMicros(),
        acknowledgement.deltaBytes(),
        Arrays.toString(span.activityMicros()));
  }
}
