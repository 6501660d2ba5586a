/**
 * Tables with a primary key, on the log server.
 *
 * <p>{@link KeyedTable} executes a statement: a {@link ChangeSet} computes its effect on the {@link
 * KeyedRows}.
 */
package io.termflow.log.table;
