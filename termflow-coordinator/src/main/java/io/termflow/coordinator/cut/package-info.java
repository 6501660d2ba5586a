/**
 * Aligns the epochs of views on views with those of their inputs.
 *
 * <p>Start with {@link CutPlanner}. The views of a {@link CutGroup} end their epochs on the same
 * cuts, and a {@link DependentPlanner} plans the epochs of one dependent view.
 */
package io.termflow.coordinator.cut;
