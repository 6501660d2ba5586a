/**
 * Chooses the workers for the tasks and checkpoints of a view.
 *
 * <p>{@link Placer} answers a {@link PlacementRequest}, and {@link HolderSelector} chooses the
 * checkpoint holders.
 */
package io.termflow.coordinator.placement;
