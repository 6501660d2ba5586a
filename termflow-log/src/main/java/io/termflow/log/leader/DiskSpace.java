package io.termflow.log.leader;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.limits.LogLimits;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;

/** The free space of the log disk, measured off the loop and at most once per interval. */
public final class DiskSpace {
  private static final long MEASURE_INTERVAL_MILLIS = 200;

  private final EventLoop loop;
  private final Disk disk;
  private final LogLimits limits;
  private long freeBytes;
  private long nextMeasureMillis = Long.MIN_VALUE;

  public DiskSpace(EventLoop loop, Disk disk, LogLimits limits) {
    this.loop = loop;
    this.disk = disk;
    this.limits = limits;
    freeBytes = disk.getFreeBytes();
  }

  boolean isNearlyFull() {
    return getFreeBytes() < limits.shortDiskBytes();
  }

  /** Accounts for a payload, which is written twice at most, or refuses it. */
  public void reserveBytes(String tableName, long payloadBytes) {
    if (getFreeBytes() - 2 * payloadBytes < limits.reservedDiskBytes()) {
      throw new TermflowException(
          SqlState.DISK_FULL,
          "cannot write to table \""
              + tableName
              + "\": the log disk is nearly full, with "
              + freeBytes
              + " bytes free and "
              + limits.reservedDiskBytes()
              + " reserved; free space, drop a table or shorten its retention");
    }
    freeBytes -= 2 * payloadBytes;
  }

  private long getFreeBytes() {
    if (loop.getMonotonicMillis() >= nextMeasureMillis) {
      nextMeasureMillis = loop.getMonotonicMillis() + MEASURE_INTERVAL_MILLIS;
      var _ = loop.runBlocking(disk::getFreeBytes).thenAccept(measured -> freeBytes = measured);
    }
    return freeBytes;
  }
}
