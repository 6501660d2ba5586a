/**
 * Keeps a PostgreSQL table equal to a view. {@link PostgresSinkWriter} copies each epoch into a
 * {@link StagingTable}, applies it to the {@link TargetTable}, and commits it with a row of the
 * {@link ProgressTable}.
 */
package io.termflow.connector.postgres.sink;
