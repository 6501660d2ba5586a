/**
 * The PostgreSQL source. {@link ReplicationTask} runs one term as a series of {@link
 * ReplicationSession}s. In a session, a {@link ChangeStream} decodes the slot's messages into
 * batches, and the session writes each batch, compares the tables with PostgreSQL's catalog, stores
 * a commit in the coordinator, and only then confirms the position to the slot.
 *
 * <p>Each table has its own {@link TablePosition}, and skips the changes before it. A {@link
 * SnapshotCopy} gives a table the position of a temporary slot, while the session confirms nothing.
 * The next session then reads from the confirmed position, exactly as after a crash.
 *
 * <p>A table continues only while its {@link ExternalSchema} proves that the stream has all of its
 * changes, and otherwise takes a new snapshot. {@link HistoryCheck} proves that for the server's
 * log.
 *
 * <p>A {@link TableStoppedException} stops one table, and a {@link SourceStoppedException} all of
 * them. Any other failure ends the session, and is retried.
 */
package io.termflow.connector.postgres.source;
