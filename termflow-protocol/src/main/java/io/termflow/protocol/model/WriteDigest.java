package io.termflow.protocol.model;

/**
 * Identifies what a client sent under a write id: the text, parameters and COPY data of each write
 * statement. It excludes the values of now(), defaults and queries, which differ in a retry.
 *
 * @param value covers all statements
 * @param firstValue covers the first statement
 * @param isDivisible whether the first statement can be repeated without the others. That holds for
 *     the complete writes of a query or pipeline to one table, and not for a transaction block.
 */
public record WriteDigest(long value, long firstValue, boolean isDivisible) {
  public static WriteDigest fromStatement(long value) {
    return new WriteDigest(value, value, true);
  }

  /** Returns whether {@code original} has applied every statement of this write. */
  public boolean isRepeatOf(WriteDigest original) {
    return value == original.value || (original.isDivisible && value == original.firstValue);
  }
}
