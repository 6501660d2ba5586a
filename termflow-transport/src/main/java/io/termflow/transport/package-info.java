/**
 * The runtime interfaces on real threads, sockets and files.
 *
 * <p>{@link SystemEnvironment} provides a {@link NettyEventLoop}, each {@link NettyConnection} and
 * a {@link FileSystemDisk}. {@link NodeTls} secures the connections.
 */
package io.termflow.transport;
