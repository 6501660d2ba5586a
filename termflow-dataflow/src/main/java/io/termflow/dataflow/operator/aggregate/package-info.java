/**
 * The incremental aggregates.
 *
 * <p>{@link AggregateOperator} keeps its groups in the columns of an {@link AggregateLayout}.
 * {@link SlidingAggregateOperator} is the variant for sliding windows.
 */
package io.termflow.dataflow.operator.aggregate;
