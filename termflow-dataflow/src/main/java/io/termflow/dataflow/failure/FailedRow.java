package io.termflow.dataflow.failure;

import io.termflow.core.SqlState;
import java.util.List;

/**
 * A row on which a plan node raises an error.
 *
 * @param nodeIndex in {@code FailureSites#listNodes}, the node whose first output columns {@code
 *     values} are
 * @param values the text of each value, truncated
 * @param weight the number of copies; negative if another task has recorded their insertion
 */
public record FailedRow(
    int nodeIndex, List<String> values, SqlState sqlState, String message, long weight) {}
