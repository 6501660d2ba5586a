/**
 * The state that the coordinators replicate.
 *
 * <p>{@link ClusterState} applies each {@link Change}, which the leader submits through its {@link
 * Proposer}.
 */
package io.termflow.coordinator.state;
