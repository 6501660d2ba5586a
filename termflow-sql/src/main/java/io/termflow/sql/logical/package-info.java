/**
 * The relational plans that the binder creates and the planner rewrites.
 *
 * <p>Start with {@link LogicalPlan}. {@link AggregateSignatures} types aggregates and window
 * functions.
 */
package io.termflow.sql.logical;
