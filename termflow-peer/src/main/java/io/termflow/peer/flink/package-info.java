/**
 * Runs a Flink cluster and its jobs for the comparison.
 *
 * <p>{@link FlinkCluster} has the processes, and {@link JobPlanner} plans the jobs.
 */
package io.termflow.peer.flink;
