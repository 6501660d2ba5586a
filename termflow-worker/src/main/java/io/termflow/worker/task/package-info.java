/**
 * The tasks of a worker, from their restore to their epochs.
 *
 * <p>{@link TaskManager} executes the coordinator's commands. A {@link Task} runs for one term, and
 * its {@link SourceReader} reads its partitions.
 */
package io.termflow.worker.task;
