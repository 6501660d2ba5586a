package io.termflow.connector.postgres.source;

/**
 * Identifies a transaction in one history of a server.
 *
 * @param lsn the start of its commit record
 * @param timeMicros its commit time in PostgreSQL's epoch; 0 if it is not known
 */
record CommitRecord(long lsn, long timeMicros) {}
