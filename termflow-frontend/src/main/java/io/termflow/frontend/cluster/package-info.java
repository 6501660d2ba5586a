/**
 * The cluster as seen from the threads of SQL connections.
 *
 * <p>{@link ClusterGateway} has the blocking calls, which a {@link Cancellation} ends. {@link
 * CatalogVersion} is the catalog at one version.
 */
package io.termflow.frontend.cluster;
