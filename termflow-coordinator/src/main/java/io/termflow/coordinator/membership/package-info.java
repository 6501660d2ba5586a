/**
 * The coordinator leader's knowledge of which nodes are alive.
 *
 * <p>{@link Membership} has the sessions. {@link FailureDetector} decides when a silent node is
 * dead, and {@link DegradedWorkers} finds the slow workers.
 */
package io.termflow.coordinator.membership;
