/**
 * Keeps a table equal to a table of a source database, given that table's change events. The events
 * can be repeated, and those of different partitions arrive in any order.
 *
 * <p>The table's state rows record where each row came from ({@link StateEntry}). {@link
 * ChangeMerger} applies events, {@link RowSweep} deletes rows by their position, and {@link
 * TableCheck} finds what later events have failed to resolve. An event whose effect cannot be known
 * is refused. The package reaches the storage only through {@link SortedRows}, and has no clock.
 */
package io.termflow.log.merge;
