/**
 * Adds and removes coordinators, log servers and log groups, and balances the log.
 *
 * <p>{@link MembershipCommands} executes the commands, with {@link MemberChanges} for members and
 * {@link PartitionMover} for partitions.
 */
package io.termflow.coordinator.reconfiguration;
