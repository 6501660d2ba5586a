/**
 * Writes to the log and fetches from it.
 *
 * <p>{@link LogClient} is the interface, which {@link RemoteLogClient} implements. {@link
 * GroupRouter} selects the log groups, and {@link ServerDirectory} a group's server.
 */
package io.termflow.logclient;
