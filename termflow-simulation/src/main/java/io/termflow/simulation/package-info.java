/**
 * Runs the production node classes on one thread, with virtual time and a seed.
 *
 * <p>Start with {@link SimulatedCluster}. A {@link SimulatedProcess} is one run of a node, and
 * {@link SimulatedConsensus} has the guarantees of Raft without its messages.
 */
package io.termflow.simulation;
