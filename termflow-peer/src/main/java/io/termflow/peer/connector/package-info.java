/**
 * The source, sink and functions that run inside Flink's processes.
 *
 * <p>{@link EventConnector} makes {@link EventSource} and {@link CountingSink} available to Flink
 * SQL.
 */
package io.termflow.peer.connector;
