/**
 * The coordinator role, which replicates the cluster's state and answers requests about it.
 *
 * <p>{@link CoordinatorNode} is one replica. While it leads, its {@link Leader} dispatches the
 * requests.
 */
package io.termflow.coordinator;
