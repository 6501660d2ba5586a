package io.termflow.worker.runtime;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import io.termflow.protocol.timing.WorkerTiming;

/**
 * The disk space that a worker's checkpoints and spilled pages may still take. They leave a reserve
 * free, for a log server on the same file system and for views whose size only varies.
 */
public final class WorkerDisk {
  /** A log server removes input that suspended views need when less than 2 GiB are free. */
  private static final long MAX_RESERVE_BYTES = 3L << 30;

  private static final long MAX_UNMEASURED_BYTES = 32 << 20;

  private final EventLoop loop;
  private final Disk disk;
  private final DiskCongestion congestion = new DiskCongestion();
  private long reserveBytes;
  private long freeBytes;
  private long unmeasuredBytes;
  private long measurementMillis;
  private boolean isMeasuring;

  /** Measures the disk, so it blocks. */
  public WorkerDisk(EventLoop loop, Disk disk) {
    this.loop = loop;
    this.disk = disk;
    recordMeasurement(measureDisk());
  }

  public DiskCongestion getCongestion() {
    return congestion;
  }

  /** Returns the space above the reserve; negative once the reserve is in use. */
  public long getAvailableBytes() {
    return getFreeBytes() - reserveBytes;
  }

  /** Returns the result of the last measurement, and starts another if that is old. */
  public long getFreeBytes() {
    if (!isMeasuring
        && (unmeasuredBytes >= Math.min(MAX_UNMEASURED_BYTES, reserveBytes / 16)
            || loop.getMonotonicMillis() - measurementMillis
                >= WorkerTiming.MAX_DISK_MEASUREMENT_AGE.getMillis())) {
      isMeasuring = true;
      long measuredBytes = unmeasuredBytes;
      loop.observe(
          loop.runBlocking(this::measureDisk),
          measurement -> {
            unmeasuredBytes -= measuredBytes;
            recordMeasurement(measurement);
          },
          _ -> isMeasuring = false);
    }
    return freeBytes - unmeasuredBytes;
  }

  /** Counts {@code byteCount} as used until the next measurement. */
  public void recordAllocation(long byteCount) {
    unmeasuredBytes += byteCount;
  }

  public TermflowException createShortageError(String consumer) {
    return new TermflowException(
        SqlState.DISK_FULL,
        "%s cannot grow: the worker's disk has %d MiB free, and %d MiB must stay free"
            .formatted(consumer, Math.max(0, getFreeBytes()) >> 20, reserveBytes >> 20));
  }

  private record Measurement(long capacityBytes, long freeBytes) {}

  private Measurement measureDisk() {
    return new Measurement(disk.getCapacityBytes(), disk.getFreeBytes());
  }

  private void recordMeasurement(Measurement measurement) {
    isMeasuring = false;
    measurementMillis = loop.getMonotonicMillis();
    reserveBytes = Math.min(MAX_RESERVE_BYTES, measurement.capacityBytes / 8 * 3);
    freeBytes = measurement.freeBytes;
  }
}
