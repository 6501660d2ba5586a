/**
 * Buffers the writes of a transaction, and identifies them for retries.
 *
 * <p>{@link PendingWrites} has those to one table, and {@link KeySteps} the statements on a table
 * with a primary key. {@link PendingWriteId} is the client's write id.
 */
package io.termflow.frontend.write;
