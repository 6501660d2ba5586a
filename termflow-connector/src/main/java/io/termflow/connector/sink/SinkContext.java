package io.termflow.connector.sink;

import io.termflow.core.budget.Budget;
import io.termflow.protocol.model.Sink;
import io.termflow.protocol.runtime.NodeConfig;

/**
 * A sink, and the node that runs it. {@code clusterId} and {@code sinkId} together identify it,
 * also among those that had its name before.
 */
public record SinkContext(
    long clusterId, long sinkId, Sink sink, NodeConfig node, Budget memoryBudget) {}
