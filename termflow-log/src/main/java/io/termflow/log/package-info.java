/**
 * The log server role, which stores the rows of all tables.
 *
 * <p>{@link LogNode} starts it. {@link RequestHandler} serves the connections, and {@link
 * LogReplica} is this server's copy of the log.
 */
package io.termflow.log;
