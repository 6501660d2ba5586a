/**
 * The interfaces through which a node uses threads, the network, the disk and consensus.
 *
 * <p>{@link NodeEnvironment} provides an {@link EventLoop}, each {@link Connection} and the {@link
 * Disk}. The modules transport and simulation implement them.
 */
package io.termflow.protocol.runtime;
