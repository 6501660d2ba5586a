package io.termflow.peer.flink;

/**
 * A view in Flink SQL.
 *
 * @param region the only region that its sources read, or {@link EventFile#ALL_REGIONS}
 * @param rowsPerTask the input rows per second that one task is given
 */
public record FlinkQuery(String name, String sql, int region, int rowsPerTask) {}
