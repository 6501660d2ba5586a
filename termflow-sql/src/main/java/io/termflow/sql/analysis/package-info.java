/**
 * Facts about logical plans and expressions, which the planner's phases share.
 *
 * <p>{@link Plans} traverses plans, {@link PlanProperties} derives facts about their rows, and
 * {@link Failures} decides what can raise an error. {@link PlanDefect} lists the defects of older
 * plans.
 */
package io.termflow.sql.analysis;
