/**
 * Computes and formats the result of a benchmark run.
 *
 * <p>{@link RunAnalysis} computes the figures of a {@link Report} from the history, and {@link
 * ReportWriter} formats it.
 */
package io.termflow.benchmark.report;
