/**
 * Checks the answers of a benchmark run against DuckDB.
 *
 * <p>{@link AnswerChecker} compares each sample with the result of the {@link Oracle}, which
 * evaluates a view on the prefix of an epoch.
 */
package io.termflow.benchmark.check;
