/**
 * Reads the committed epochs of views from the workers.
 *
 * <p>{@link EpochClient} learns the committed epoch. {@link ViewReader} reads its rows with a
 * {@link TaskRead} per task, and {@link ChangeReader} reads the difference between two epochs.
 */
package io.termflow.client.read;
