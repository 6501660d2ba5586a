package io.termflow.protocol.model;

import io.termflow.protocol.runtime.Address;

/**
 * One incarnation of a worker. The incarnation rises whenever the worker restarts or returns after
 * being declared dead.
 */
public record WorkerEndpoint(String nodeId, long incarnation, String hostId, Address address) {}
