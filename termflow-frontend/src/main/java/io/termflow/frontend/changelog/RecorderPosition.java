package io.termflow.frontend.changelog;

import io.termflow.protocol.model.EpochCursor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a recorder stores with each write.
 *
 * @param sequence that of the write; 0 for an empty log
 * @param lastStep the end of the last complete step, or null
 * @param completeOffset the end of the frames that readers may use
 * @param endOffset the end of all frames
 * @param hasConflict whether the last complete frame reports a conflict
 */
public record RecorderPosition(
    long sequence,
    @Nullable EpochCursor lastStep,
    long completeOffset,
    long endOffset,
    long byteCount,
    List<OffsetRange> abandoned,
    boolean hasConflict,
    LargeWrites largeWrites) {
  static final RecorderPosition EMPTY =
      new RecorderPosition(0, null, 0, 0, 0, List.of(), false, new LargeWrites(0, 0));

  /**
   * The writes that wide rows have enlarged end at {@code endOffset}, and have at most {@code
   * maxBytes}.
   */
  public record LargeWrites(long endOffset, long maxBytes) {}

  /** The frames {@code [startOffset, endOffset)}. */
  public record OffsetRange(long startOffset, long endOffset) {}

  /** Returns the first offset from {@code offset} on that is not abandoned. */
  public long skipAbandoned(long offset) {
    long next = offset;
    for (OffsetRange range : abandoned) {
      if (next >= range.startOffset() && next < range.endOffset()) {
        next = range.endOffset();
      }
    }
    return next;
  }

  /** Abandons the frames of an incomplete step, and forgets those below {@code startOffset}. */
  RecorderPosition abandonIncompleteStep(long startOffset) {
    List<OffsetRange> ranges = new ArrayList<>(abandoned);
    ranges.removeIf(
        range -> range.endOffset() <= startOffset || range.startOffset() >= completeOffset);
    if (endOffset > completeOffset) {
      ranges.add(new OffsetRange(completeOffset, endOffset));
    }
    return new RecorderPosition(
        sequence, lastStep, completeOffset, endOffset, byteCount, ranges, hasConflict, largeWrites);
  }
}
