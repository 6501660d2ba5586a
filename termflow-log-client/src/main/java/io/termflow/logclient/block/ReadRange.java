package io.termflow.logclient.block;

/**
 * The committed rows {@code [startOffset, stopOffset)} that a read may return.
 *
 * @param resumeOffset where the reader continues after {@code stopOffset}; it ends a statement
 * @param endOffset the end of the partition
 */
public record ReadRange(long startOffset, long stopOffset, long resumeOffset, long endOffset) {
  /** Returns the reader's next offset after it has consumed the rows below {@code offset}. */
  public long getNextOffset(long offset) {
    return offset >= stopOffset ? resumeOffset : offset;
  }
}
