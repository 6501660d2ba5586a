/**
 * Chooses the operators and exchanges of an optimized plan.
 *
 * <p>{@link PhysicalPlanner} delegates to one class per kind of node, such as {@link ScanPlanner},
 * {@link JoinPlanner} and {@link AggregatePlanner}.
 */
package io.termflow.sql.physical;
