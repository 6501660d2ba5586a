package io.termflow.peer.connector;

import io.termflow.peer.events.Counters;
import io.termflow.peer.events.EventFile;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.source.ReaderOutput;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.core.io.InputStatus;
import org.apache.flink.table.data.RowData;

/**
 * Emits every {@code parallelism}-th block once the driver's clock has passed its scheduled time.
 */
final class EventReader implements SourceReader<RowData, EventSource.Position> {
  private static final int ROWS_PER_POLL = 500;
  private static final long MAX_DISORDER_MILLIS = 501;
  private static final Executor POLL_DELAY =
      CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS, Runnable::run);

  private final EventSource source;
  private final int task;
  private final int parallelism;
  private final EventFile file;
  private final Counters counters;
  private final EventRow row;
  private final int rowBytes;
  private CompletableFuture<Void> availability = CompletableFuture.completedFuture(null);
  private int block;
  private long emittedBytes;
  private long watermarkSecond;

  EventReader(EventSource source, int task, int parallelism) {
    this.source = source;
    this.task = task;
    this.parallelism = parallelism;
    file = EventFile.open(source.directory(), source.table());
    counters = Counters.open(source.directory());
    row = new EventRow(file);
    rowBytes = file.getRowBytes();
    block = task;
  }

  @Override
  public InputStatus pollNext(ReaderOutput<RowData> output) {
    long scheduledNanos =
        block < file.getBlockCount() ? file.getScheduledNanos(block) : Long.MAX_VALUE;
    counters.setValue(source.counterGroup(), task, Math.max(1, scheduledNanos));
    if (scheduledNanos >= counters.getClockNanos()) {
      if (availability.isDone()) {
        availability = CompletableFuture.runAsync(() -> {}, POLL_DELAY);
      }
      return InputStatus.NOTHING_AVAILABLE;
    }
    long start = file.getStartOffset(block, source.region()) + emittedBytes;
    long blockEnd = file.getEndOffset(block, source.region());
    long end = Math.min(blockEnd, start + (long) ROWS_PER_POLL * rowBytes);
    for (long offset = start; offset < end; offset += rowBytes) {
      row.setRowOffset(offset);
      output.collect(row);
    }
    emittedBytes += end - start;
    if (end == blockEnd) {
      long second = (file.getLatestEventMillis(block) - MAX_DISORDER_MILLIS) / 1000;
      if (second > watermarkSecond) {
        watermarkSecond = second;
        output.emitWatermark(new Watermark(second * 1000));
      }
      block += parallelism;
      emittedBytes = 0;
    }
    return InputStatus.MORE_AVAILABLE;
  }

  @Override
  public CompletableFuture<Void> isAvailable() {
    return availability;
  }

  @Override
  public List<EventSource.Position> snapshotState(long checkpointId) {
    return List.of(new EventSource.Position(block, emittedBytes));
  }

  @Override
  public void addSplits(List<EventSource.Position> positions) {
    block = positions.getFirst().block();
    emittedBytes = positions.getFirst().emittedBytes();
  }

  @Override
  public void start() {}

  @Override
  public void notifyNoMoreSplits() {}

  @Override
  public void close() {}
}
