package io.termflow.log.limits;

import io.termflow.protocol.runtime.ConsensusGroup;

/**
 * The sizes and intervals of a log server.
 *
 * @param segmentBytes a segment file is closed when it reaches this size
 * @param snapshotIntervalBytes how much a single server journals between two snapshots
 * @param cacheBytes the memory for recent blocks; half as much again holds blocks read from disk
 * @param maxInlineBytes the rows of a larger statement go to row files instead of its entry
 * @param minCompactionRowCount a table with a primary key is compacted after at least this many
 *     changes
 * @param keyedTableBytes the memory that the indexes of all tables with a primary key always have
 * @param reservedDiskBytes with less free space, writes are refused
 * @param shortDiskBytes with less free space, retention ignores suspended and stalled views
 */
public record LogLimits(
    long segmentBytes,
    long snapshotIntervalBytes,
    long cacheBytes,
    int maxInlineBytes,
    long minCompactionRowCount,
    long keyedTableBytes,
    long reservedDiskBytes,
    long shortDiskBytes,
    long retentionIntervalMillis) {
  /** How long a follower may serve reads without the entries that the leader has applied. */
  public static final long READ_LEASE_MILLIS = 800;

  /** No statement makes a row grow beyond this, because a row is never split between messages. */
  public static final long MAX_ROW_BYTES = 64 << 20;

  /** Returns the limits for a server with a heap of {@code memoryBytes}. */
  public static LogLimits createDefault(long memoryBytes) {
    return createDefault(memoryBytes, 64 << 10);
  }

  public static LogLimits createDefault(long memoryBytes, int maxInlineBytes) {
    return new LogLimits(
        32 << 20,
        ConsensusGroup.SNAPSHOT_INTERVAL_BYTES,
        Math.min(memoryBytes / 8, 384 << 20),
        maxInlineBytes,
        1 << 16,
        memoryBytes / 8,
        512 << 20,
        2L << 30,
        2_000);
  }

  /** Returns the memory for recent blocks and for those read from disk. */
  public long getBlockCacheBytes() {
    return cacheBytes + cacheBytes / 2;
  }

  /**
   * Returns the memory that the indexes can have while statements leave it free. It adds three
   * eighths of the heap beyond 1 GiB.
   */
  public long getMaxKeyedTableBytes() {
    return keyedTableBytes + 3 * Math.max(0, keyedTableBytes - (128 << 20));
  }

  /** Returns the least size of the rows that are logged between two checkpoints of an index. */
  public long getMinCheckpointBytes() {
    return segmentBytes / 2;
  }

  /** Returns {@link #shortDiskBytes}, or less for a disk that would always be short. */
  public long getShortDiskBytes(long capacityBytes) {
    return Math.min(shortDiskBytes, reservedDiskBytes + capacityBytes / 8);
  }

  /** Returns the least size of the outdated rows for which a table is compacted. */
  public long getMinCompactionBytes() {
    return 2 * segmentBytes;
  }

  /** Returns how much of a table a compaction copies between two statements. */
  public long getCompactionStepBytes() {
    return Math.min(keyedTableBytes / 8, 4 << 20);
  }

  public long getRowFileBytes() {
    return 4 * segmentBytes;
  }

  /** Returns how far a follower may be behind the blocks that the leader has sent. */
  public long getReplicationWindowBytes() {
    return cacheBytes / 4;
  }
}
