/**
 * The entry points that turn logical plans into executable ones.
 *
 * <p>{@link Planner} runs the phases. {@link QueryTemplate} is a one-off query with parameters, and
 * {@link PlanExplainer} describes a plan.
 */
package io.termflow.sql.planner;
