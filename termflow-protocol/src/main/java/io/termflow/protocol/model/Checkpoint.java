package io.termflow.protocol.model;

import io.termflow.core.schema.Added;
import java.util.List;

/**
 * The state of one task at one epoch: a chain of immutable chunks, to be applied in order.
 *
 * @param ranges oldest first; none if the task has no state
 * @param stateBytes the memory that the restored state occupies
 * @param chainBytes about the size of the uncompressed chunks; 0 if it is unknown
 */
public record Checkpoint(List<ChunkRange> ranges, long stateBytes, @Added long chainBytes) {
  /** The number of failure domains that store each chunk, if that many are alive. */
  public static final int COPY_COUNT = 3;

  /** A chain that was written before its term started has sequence numbers from here on. */
  public static final long MIN_PREPARED_SEQUENCE = 1L << 62;

  /** See journal/second-failures-and-slow-loads.md. */
  private static final int CHAIN_WEIGHT = 3;

  public Checkpoint(List<ChunkRange> ranges, long stateBytes) {
    this(ranges, stateBytes, 0);
  }

  Checkpoint withHolders(List<String> holders) {
    return new Checkpoint(
        ranges.stream()
            .map(
                range ->
                    new ChunkRange(
                        range.term(), range.firstSequence(), range.endSequence(), holders))
            .toList(),
        stateBytes,
        chainBytes);
  }

  /** Returns the size that the time of a restore follows. */
  public long getRestoredBytes() {
    return computeRestoredBytes(stateBytes, chainBytes);
  }

  /** A chain is packed, and a restore also decodes its obsolete rows. */
  public static long computeRestoredBytes(long stateBytes, long chainBytes) {
    return stateBytes + CHAIN_WEIGHT * chainBytes;
  }

  /**
   * Returns the first sequence number of the chains that a move prepares from {@code epoch} on. If
   * the move is abandoned, no other chain of that term has chunks of the same names.
   */
  public static long getPreparedSequence(long epoch) {
    return MIN_PREPARED_SEQUENCE + (epoch << 30);
  }

  /**
   * The chunks {@code [firstSequence, endSequence)} that the task wrote in {@code term}.
   *
   * @param holders ids of workers that synced all of these chunks; the first one runs the task
   */
  public record ChunkRange(long term, long firstSequence, long endSequence, List<String> holders) {}
}
