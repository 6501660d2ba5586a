package io.termflow.coordinator.state;

/** The worker incarnation that runs one task of a term. */
public record Member(String nodeId, long incarnation) {}
