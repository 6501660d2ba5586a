/**
 * Pages of state that spill to disk when memory is short.
 *
 * <p>The {@link BufferPool} limits a worker's memory. Each task has a {@link PageSpace}, and each
 * data structure a {@link PageSet}.
 */
package io.termflow.dataflow.paging;
