package io.termflow.protocol.model;

import io.termflow.core.schema.Added;
import io.termflow.core.schema.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the reader of a source knows when it sends {@link SourceChange}s to a table.
 *
 * @param partitionCount of the topic
 * @param canBeCompacted false if the topic is known to keep every record until it expires
 * @param nowMillis dates the entries that expire
 * @param untrackedBound no row that an earlier release stored is after it; null if that is unknown
 * @param untrackedTruncate the latest truncate that an earlier release applied, or null
 * @param nullOmittedColumns those in which NULL can stand for an omitted value; null if unknown
 */
public record MergeContext(
    int partitionCount,
    boolean canBeCompacted,
    long nowMillis,
    @Nullable SourcePosition untrackedBound,
    @Nullable SourcePosition untrackedTruncate,
    @Added @Since(value = 2, isOptional = true) @Nullable List<Integer> nullOmittedColumns) {
  /** Creates the context of a reader that does not know the source's types. */
  public MergeContext(
      int partitionCount,
      boolean canBeCompacted,
      long nowMillis,
      @Nullable SourcePosition untrackedBound,
      @Nullable SourcePosition untrackedTruncate) {
    this(partitionCount, canBeCompacted, nowMillis, untrackedBound, untrackedTruncate, null);
  }
}
