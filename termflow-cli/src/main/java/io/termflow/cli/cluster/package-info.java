/**
 * Runs a cluster whose nodes are processes on this machine.
 *
 * <p>{@link ClusterLayout} lists the nodes, and {@link LocalCluster} starts, signals and stops
 * them.
 */
package io.termflow.cli.cluster;
