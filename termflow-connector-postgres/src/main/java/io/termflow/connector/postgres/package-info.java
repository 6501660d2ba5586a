/**
 * What the PostgreSQL source and sink share. {@link PostgresEndpoint} turns their options into
 * connections.
 */
package io.termflow.connector.postgres;
