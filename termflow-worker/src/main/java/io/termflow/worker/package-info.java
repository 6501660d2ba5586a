/**
 * The worker role, which runs tasks, holds checkpoint chunks and answers reads.
 *
 * <p>{@link WorkerNode} does all of that on one event loop.
 */
package io.termflow.worker;
