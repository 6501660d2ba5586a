/**
 * A node's connection to the coordinators, and its stored identity.
 *
 * <p>{@link NodeSession} registers the node with the leader, which {@link LeaderFinder} finds.
 * {@link CoordinatorClient} is the interface for requests.
 */
package io.termflow.client.node;
