package io.termflow.protocol.message;

/** Messages of the channels between the tasks of one view. */
public sealed interface ChannelMessage extends Message {
  record OpenChannel(long viewId, long term) implements ChannelMessage {}
}
