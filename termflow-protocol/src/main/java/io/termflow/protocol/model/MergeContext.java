package io.termflow.protocol.model;

import org.jspecify.annotations.Nullable;

/**
 * What the reader of a source knows when it sends {@link SourceChange}s to a table.
 *
 * @param partitionCount of the topic
 * @param canBeCompacted false if the topic is known to keep every record until it expires
 * @param nowMillis dates the entries that expire
 * @param untrackedBound no row that an earlier release stored is after it; null if that is unknown
 * @param untrackedTruncate the latest truncate that an earlier release applied, or null
 */
public record MergeContext(
    int partitionCount,
    boolean canBeCompacted,
    long nowMillis,
    @Nullable SourcePosition untrackedBound,
    @Nullable SourcePosition untrackedTruncate) {}
