/**
 * Maintains the first rows of each group in an order.
 *
 * <p>{@link TopNOperator} executes any top-N. {@link FirstRowOperator} handles a limit of 1 over an
 * append-only input.
 */
package io.termflow.dataflow.operator.topn;
