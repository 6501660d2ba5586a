/**
 * Rewrites of normalized plans that reduce a view's state or work.
 *
 * <p>Each main class is one rule, such as {@link EagerAggregation}, {@link EagerTopN} or {@link
 * ExistenceReduction}.
 */
package io.termflow.sql.optimizer;
