/**
 * The tables of stateful operators, and their checkpoints.
 *
 * <p>{@link StateStore} has all tables of a task. A {@link StateTable} keeps its rows in a {@link
 * RowStore}, and their earlier images in an {@link UndoLog}.
 */
package io.termflow.dataflow.state;
