/**
 * The operators that need the rows of a group in order.
 *
 * <p>{@link WindowOperator} maintains window functions and ordered aggregates. {@link RowTreap}
 * keeps the rows of each key sorted.
 */
package io.termflow.dataflow.window;
