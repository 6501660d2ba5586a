/**
 * The system tables.
 *
 * <p>{@link CatalogTables} describe the catalog, and {@link ClusterTables} the running cluster.
 * Their rows are computed from a {@link SystemSnapshot}.
 */
package io.termflow.frontend.system;
