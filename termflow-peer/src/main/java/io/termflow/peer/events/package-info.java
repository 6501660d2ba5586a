/**
 * The files and memory that the comparison's driver shares with Flink.
 *
 * <p>An {@link EventFile} has the decoded rows of one table, which {@link EventFileWriter} converts
 * from a workload.
 */
package io.termflow.peer.events;
