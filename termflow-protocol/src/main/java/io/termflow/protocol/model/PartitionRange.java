package io.termflow.protocol.model;

/**
 * The offsets {@code [startOffset, endOffset)} of one partition. An offset counts logged rows from
 * 0, and {@code endOffset} is always the end of a statement.
 */
public record PartitionRange(long relationId, int partition, long startOffset, long endOffset) {}
