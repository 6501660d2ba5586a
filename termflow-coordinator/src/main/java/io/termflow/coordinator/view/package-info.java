/**
 * Runs the terms and epochs of each view on the coordinator leader.
 *
 * <p>{@link ViewRegistry} routes events to each {@link ViewSupervisor}. {@link TermController} is
 * the state machine of one term, and {@link TermDriver} does its I/O.
 */
package io.termflow.coordinator.view;
