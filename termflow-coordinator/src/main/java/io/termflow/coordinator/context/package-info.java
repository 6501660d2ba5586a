/**
 * What the coordinator leader's views and cuts both use.
 *
 * <p>{@link LeaderContext} has what the views of one leader term share, and {@link EpochTimer}
 * decides when an epoch is due.
 */
package io.termflow.coordinator.context;
