package io.termflow.protocol.model;

import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;

/**
 * Identifies what a client sent under a write id: the text, parameters and COPY data of each write
 * statement. It excludes the values of now(), defaults and queries, which differ in a retry.
 *
 * @param value covers the writes of the batch so far, on all tables. In a {@link #isLegacy legacy}
 *     digest it covers only those of one commit to one table
 * @param progress a format tag, {@link #isFinal}, and the digest of the published definitions
 * @param isDivisible true only in a legacy digest
 * @param typeValue covers the parameters' types; 0 if it is unknown
 * @param inputValue covers the offsets at which the writes have read tables; 0 if it is unknown
 */
public record WriteDigest(
    long value,
    long progress,
    boolean isDivisible,
    @Added @Since(value = 2, isOptional = true) long typeValue,
    @Added @Since(value = 2, isOptional = true) long inputValue) {
  private static final int TAG_SHIFT = Integer.SIZE + 1;
  private static final long TAG = 0x2F1D6B35;
  private static final long FINAL_FLAG = 1L << Integer.SIZE;

  /**
   * @param definitionDigest covers the batch's definitions if all of them are published once this
   *     write is visible, and is 0 otherwise
   */
  public static WriteDigest create(long value, long definitionDigest, boolean isFinal) {
    return new WriteDigest(
        value,
        TAG << TAG_SHIFT
            | (isFinal ? FINAL_FLAG : 0)
            | Integer.toUnsignedLong(Long.hashCode(definitionDigest)),
        false,
        0,
        0);
  }

  public WriteDigest withContext(long newTypeValue, long newInputValue) {
    return new WriteDigest(value, progress, isDivisible, newTypeValue, newInputValue);
  }

  public static WriteDigest fromStatement(long value) {
    return create(value, 0, true);
  }

  /** Returns whether a release of feature version 1 stored it, with a checksum as its progress. */
  public boolean isLegacy() {
    return isDivisible || progress >>> TAG_SHIFT != TAG;
  }

  /** Returns whether the batch has no later write under this id. */
  public boolean isFinal() {
    return !isLegacy() && (progress & FINAL_FLAG) != 0;
  }

  public boolean hasPublished(long definitionDigest) {
    return !isLegacy() && (int) progress == Long.hashCode(definitionDigest);
  }

  /** Returns whether {@code original} has applied the same statements as this write. */
  public boolean isRepeatOf(WriteDigest original) {
    return value == original.value
        && (typeValue == original.typeValue || typeValue == 0 || original.typeValue == 0);
  }
}
