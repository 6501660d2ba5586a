/**
 * Shares a worker's thread, memory and disk among its tasks and reads.
 *
 * <p>{@link Scheduler} gives out the time slices, and {@link WorkerMemory} has the memory budget.
 */
package io.termflow.worker.runtime;
