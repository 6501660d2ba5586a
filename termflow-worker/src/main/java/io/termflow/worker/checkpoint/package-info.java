/**
 * Makes a task's checkpoints durable on several workers, and reads them back.
 *
 * <p>{@link CheckpointWriter} stores each epoch with a {@link DeltaUpload}. {@link ChainReader}
 * yields the chunks of a checkpoint.
 */
package io.termflow.worker.checkpoint;
