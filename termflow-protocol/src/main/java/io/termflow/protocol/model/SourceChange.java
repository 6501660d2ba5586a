package io.termflow.protocol.model;

import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One event of a source database. Its rows travel separately: first the old one if {@code
 * hasOldRow}, and then the new one if the operation has one.
 *
 * @param offset of the event in its partition
 * @param recordKey what identifies the row in the source: null if the source has no key, and empty
 *     if that is the table's primary key. Any other starts with {@link #KEY_SHAPE_BYTES} bytes that
 *     identify the source's key columns.
 * @param recordKeyHash of the record key as the source sent it
 * @param identity distinguishes the events of one position, and is equal in a repeat
 * @param hasOldRow the old row has the table's key, and NULL for the values that the event lacks
 * @param omittedColumns those of the new row that keep their previous value
 * @param canFollowCompaction whether an earlier event of the row may have been removed unread
 * @param untrackedOrder its order with what an earlier release, which stored no positions, has read
 * @param hasWideRow whether the new row has {@link #WIDE_ROW_BYTES}, with the columns that the
 *     table lacks
 */
public record SourceChange(
    Operation operation,
    long offset,
    SourcePosition position,
    byte @Nullable [] recordKey,
    long recordKeyHash,
    long identity,
    boolean hasOldRow,
    List<Integer> omittedColumns,
    SnapshotPart snapshotPart,
    boolean canFollowCompaction,
    UntrackedOrder untrackedOrder,
    @Added @Since(value = 2, isOptional = true) boolean hasWideRow) {
  /** PostgreSQL omits a value only if its row has had about twice this size. */
  public static final int WIDE_ROW_BYTES = 1000;

  public static final int KEY_SHAPE_BYTES = Integer.BYTES;

  /** Creates a change of a partition that is read without gaps, by this release only. */
  public SourceChange(
      Operation operation,
      long offset,
      SourcePosition position,
      byte @Nullable [] recordKey,
      long recordKeyHash,
      long identity,
      boolean hasOldRow,
      List<Integer> omittedColumns,
      SnapshotPart snapshotPart) {
    this(
        operation,
        offset,
        position,
        recordKey,
        recordKeyHash,
        identity,
        hasOldRow,
        omittedColumns,
        snapshotPart,
        false,
        UntrackedOrder.AFTER,
        false);
  }

  public SourceChange withDoubts(boolean newCanFollowCompaction, UntrackedOrder newUntrackedOrder) {
    return new SourceChange(
        operation,
        offset,
        position,
        recordKey,
        recordKeyHash,
        identity,
        hasOldRow,
        omittedColumns,
        snapshotPart,
        newCanFollowCompaction,
        newUntrackedOrder,
        hasWideRow);
  }

  /** Returns whether an earlier release may have read this change. */
  public boolean canRepeatUntracked() {
    return untrackedOrder != UntrackedOrder.AFTER;
  }

  /** Compares with the highest offset and the latest time that were read in the partition. */
  public enum UntrackedOrder {
    BEFORE,
    AT_HIGHEST_OFFSET,
    AFTER
  }

  public enum Operation {
    CREATE,
    /** A row of a snapshot. */
    READ,
    UPDATE,
    DELETE,
    /**
     * A deletion whose record key has only zeros, although its old row has other values. Under
     * REPLICA IDENTITY USING INDEX, every deletion has such a key instead of its own.
     */
    DELETE_ZERO_KEY,
    /** Follows a deletion, and replaces it in a compacted topic. */
    TOMBSTONE,
    TRUNCATE;

    public boolean isDeletion() {
      return this == DELETE || this == DELETE_ZERO_KEY;
    }

    public boolean hasNewRow() {
      return this == CREATE || this == READ || this == UPDATE;
    }
  }

  /** Where a row is in a snapshot of the whole table. */
  public enum SnapshotPart {
    /** The event is a change, or a row of an incremental snapshot. */
    NONE,
    FIRST,
    MIDDLE,
    LAST
  }
}
