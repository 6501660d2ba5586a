/**
 * The channels over which the tasks of a view exchange rows and barriers.
 *
 * <p>{@link TaskChannels} has those of one task, each an {@link OutboundChannel} or an {@link
 * InboundChannel}. {@link ChannelGate} checks the term of each message.
 */
package io.termflow.worker.channel;
