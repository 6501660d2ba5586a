package io.termflow.protocol.model;

/** The table of a {@link Source} that a table replicates. Its connector parses {@code name}. */
public record ExternalTable(long sourceId, String name) {}
