/**
 * The SQL clients of a benchmark run: writers, readers and monitors.
 *
 * <p>Start with {@link SqlClient}, which is one connection, and then read {@link StepWriter} and
 * {@link ViewReader}.
 */
package io.termflow.benchmark.client;
