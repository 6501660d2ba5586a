/**
 * Answers reads of committed epochs.
 *
 * <p>{@link ResultServer} sends the rows in pages. {@link CheckpointResults} loads those that no
 * running task has.
 */
package io.termflow.worker.read;
