package io.termflow.protocol.message;

/** Requests from a worker to a holder of checkpoint chunks. */
public sealed interface CheckpointMessage extends Message {
  record StoreChunks(long viewId, long term) implements CheckpointMessage {}
}
