package io.termflow.protocol.message;

/**
 * Anything that one node sends to another. Simple names identify the types on the wire, so they are
 * unique across all messages.
 */
public sealed interface Message
    permits Message.Done,
        Message.Ping,
        MembershipMessage,
        CatalogMessage,
        TaskMessage,
        ReadMessage,
        ChangeMessage,
        LogMessage,
        ReconfigurationMessage,
        ChannelMessage,
        BackupMessage,
        KafkaMessage,
        SessionMessage,
        SinkMessage,
        SourceMessage,
        StatusMessage,
        CheckpointMessage {
  Done DONE = new Done();

  /** The response of a request that returns nothing. */
  record Done() implements Message {}

  /** Answered by the transport of any node, on the connection's event loop. */
  record Ping() implements Message, Request<Done> {}
}
