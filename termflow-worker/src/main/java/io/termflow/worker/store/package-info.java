/**
 * The checkpoint chunks on a worker's disk.
 *
 * <p>{@link ChunkStore} appends them to a {@link SegmentFile}, and {@link ChunkCollector} deletes
 * those that nothing needs.
 */
package io.termflow.worker.store;
