package io.termflow.log.leader;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.log.limits.LogLimits;
import io.termflow.protocol.message.Message;
import io.termflow.protocol.runtime.Disk;
import io.termflow.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;

/**
 * The free space of the log disk, less what is about to be written. It is measured off the loop, at
 * a higher rate while it is in use. Thread-safe.
 */
public final class DiskSpace {
  private static final long MEASURE_INTERVAL_MILLIS = 200;
  private static final long MAX_MEASUREMENT_AGE_MILLIS = 1_000;

  /** What the space is for. Each later use continues when the earlier ones are refused. */
  public enum Use {
    STATEMENT(1),
    /** A base or a page file, without which a table with a primary key cannot shrink. */
    COMPACTION(2),
    /** The rows that another server has accepted. The rest keeps this one in its Raft group. */
    REPLICATION(4);

    private final int reserveDivisor;

    Use(int reserveDivisor) {
      this.reserveDivisor = reserveDivisor;
    }
  }

  private final EventLoop loop;
  private final Disk disk;
  private final LogLimits limits;
  private final ReserveFile reserveFile;
  private long measuredBytes;
  private long shortBytes;

  /** Reserved and not yet released. */
  private long unwrittenBytes;

  /** Released since the latest completed measurement began. */
  private long unmeasuredBytes;

  private long nextMeasureMillis;
  private long refusalExpiryMillis = Long.MIN_VALUE;

  public DiskSpace(EventLoop loop, Disk disk, LogLimits limits) {
    this.loop = loop;
    this.disk = disk;
    this.limits = limits;
    reserveFile = new ReserveFile(disk, limits.reservedDiskBytes());
    measureDisk();
    loop.schedule(MEASURE_INTERVAL_MILLIS, this::handleTimer);
  }

  /** Returns the {@code target} for the rows of a table. */
  public static String describeTable(String tableName) {
    return "table \"" + tableName + "\"";
  }

  /** Returns whether statements are refused, or soon will be. */
  public synchronized boolean isNearlyFull() {
    return getFreeBytes() < shortBytes || loop.getMonotonicMillis() < refusalExpiryMillis;
  }

  /** Returns whether writing {@code byteCount} would not make the disk nearly full. */
  public synchronized boolean isAmpleAfter(long byteCount) {
    return getFreeBytes() - byteCount >= shortBytes;
  }

  public synchronized boolean hasSpace(Use use, long byteCount) {
    return getFreeBytes() - byteCount >= limits.reservedDiskBytes() / use.reserveDivisor;
  }

  /**
   * Fails with 53100 unless {@code byteCount} fits. {@link #releaseBytes} must follow the write.
   */
  synchronized void reserveBytes(Use use, String target, long byteCount) {
    nextMeasureMillis = Long.MIN_VALUE;
    if (!hasSpace(use, byteCount)) {
      refusalExpiryMillis = loop.getMonotonicMillis() + 2 * limits.retentionIntervalMillis();
      throw new TermflowException(
          SqlState.DISK_FULL,
          "cannot write to "
              + target
              + ": the log disk is nearly full, with "
              + Math.max(0, getFreeBytes())
              + " bytes free and "
              + limits.reservedDiskBytes()
              + " reserved; free space, drop a table or shorten its retention");
    }
    unwrittenBytes += byteCount;
  }

  /** The bytes count as used until the next measurement. */
  synchronized void releaseBytes(long byteCount) {
    unwrittenBytes -= byteCount;
    unmeasuredBytes += byteCount;
  }

  /** Accounts for bytes that are written at once, or fails with 53100. */
  public synchronized void consumeBytes(Use use, String target, long byteCount) {
    reserveBytes(use, target, byteCount);
    releaseBytes(byteCount);
  }

  /** Like {@link #consumeBytes}, but returns false instead of failing. */
  public synchronized boolean tryConsumeBytes(Use use, long byteCount) {
    nextMeasureMillis = Long.MIN_VALUE;
    boolean hasSpace = hasSpace(use, byteCount);
    unmeasuredBytes += hasSpace ? byteCount : 0;
    return hasSpace;
  }

  /** Frees the space of the {@link ReserveFile} until the disk has room for it again. Blocks. */
  public void releaseReserveFile() {
    reserveFile.deleteFile();
  }

  private synchronized long getFreeBytes() {
    return measuredBytes - unwrittenBytes - unmeasuredBytes;
  }

  private synchronized void handleTimer() {
    CompletableFuture<?> measured =
        loop.getMonotonicMillis() < nextMeasureMillis
            ? CompletableFuture.completedFuture(Message.DONE)
            : loop.runBlocking(Executors.callable(this::refreshSpace, Message.DONE));
    var _ =
        measured.whenComplete((_, _) -> loop.schedule(MEASURE_INTERVAL_MILLIS, this::handleTimer));
  }

  private void refreshSpace() {
    reserveFile.adjustSize(Math.min(getFreeBytes(), disk.getFreeBytes()));
    measureDisk();
  }

  private void measureDisk() {
    long includedBytes;
    synchronized (this) {
      includedBytes = unmeasuredBytes;
      nextMeasureMillis =
          loop.getMonotonicMillis() + MAX_MEASUREMENT_AGE_MILLIS - MEASURE_INTERVAL_MILLIS;
    }
    long freeBytes = disk.getFreeBytes();
    long capacityBytes = disk.getCapacityBytes();
    synchronized (this) {
      measuredBytes = freeBytes;
      unmeasuredBytes -= includedBytes;
      shortBytes = limits.getShortDiskBytes(capacityBytes);
    }
  }
}
