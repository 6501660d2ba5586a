/**
 * Finds and describes the rows on which an expression fails.
 *
 * <p>{@link FailureSearch} finds them by bisection, and a {@link FailureReport} has those of an
 * epoch.
 */
package io.termflow.dataflow.failure;
