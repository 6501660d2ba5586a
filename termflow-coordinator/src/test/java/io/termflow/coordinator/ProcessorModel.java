package io.termflow.coordinator;

import io.termflow.protocol.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The thread of a scripted worker, which the running epochs share equally. Each partition gets one
 * row per millisecond, so an offset is also a time.
 */
final class ProcessorModel {
  private static final long TICK_MILLIS = 10;
  private static final long MAX_EPOCH_MILLIS = 1000;

  /** One epoch of one task. */
  static final class Epoch {
    final long targetOffset;
    double offset;
    double busyMillis;
    private final double millisPerRow;
    private final long deadlineMillis;
    private final Consumer<Epoch> onFinish;

    private Epoch(double offset, long nowMillis, double millisPerRow, Consumer<Epoch> onFinish) {
      this.offset = offset;
      this.millisPerRow = millisPerRow;
      this.onFinish = onFinish;
      targetOffset = nowMillis;
      deadlineMillis = nowMillis + MAX_EPOCH_MILLIS;
    }
  }

  private final EventLoop loop;
  private final List<Epoch> epochs = new ArrayList<>();
  private boolean isScheduled;

  ProcessorModel(EventLoop loop) {
    this.loop = loop;
  }

  void startEpoch(double offset, long nowMillis, double millisPerRow, Consumer<Epoch> onFinish) {
    epochs.add(new Epoch(offset, nowMillis, millisPerRow, onFinish));
    scheduleTick(nowMillis);
  }

  private void scheduleTick(long nowMillis) {
    if (!isScheduled && !epochs.isEmpty()) {
      isScheduled = true;
      loop.schedule(TICK_MILLIS, () -> runTick(nowMillis + TICK_MILLIS));
    }
  }

  private void runTick(long nowMillis) {
    isScheduled = false;
    double remainingMillis = TICK_MILLIS;
    List<Epoch> running = new ArrayList<>(epochs);
    running.sort((left, right) -> Double.compare(getNeededMillis(left), getNeededMillis(right)));
    for (int index = 0; index < running.size(); index++) {
      Epoch epoch = running.get(index);
      double shareMillis = remainingMillis / (running.size() - index);
      boolean isComplete = getNeededMillis(epoch) <= shareMillis;
      double usedMillis = Math.min(shareMillis, getNeededMillis(epoch));
      remainingMillis -= usedMillis;
      epoch.busyMillis += usedMillis;
      epoch.offset =
          isComplete ? epoch.targetOffset : epoch.offset + usedMillis / epoch.millisPerRow;
      if (isComplete || nowMillis >= epoch.deadlineMillis) {
        epochs.remove(epoch);
        loop.execute(() -> epoch.onFinish.accept(epoch));
      }
    }
    scheduleTick(nowMillis);
  }

  private static double getNeededMillis(Epoch epoch) {
    return Math.max(0, (double) epoch.targetOffset - epoch.offset) * epoch.millisPerRow;
  }
}
