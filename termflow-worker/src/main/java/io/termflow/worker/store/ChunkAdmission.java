package io.termflow.worker.store;

import io.termflow.core.TermflowException;
import io.termflow.protocol.message.TaskMessage;
import io.termflow.worker.runtime.WorkerDisk;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whose chunks a worker stores while its disk is short. Each view may then keep about the
 * space that it had when the shortage began, so only a view that goes on growing is refused.
 */
final class ChunkAdmission {
  private static final long MAX_GROWTH_BYTES = 64 << 20;

  private final WorkerDisk disk;
  private final ChunkIndex index;

  /** By view, the stored bytes at the start of the current shortage. */
  private @Nullable Map<Long, Long> initialBytes;

  ChunkAdmission(WorkerDisk disk, ChunkIndex index) {
    this.disk = disk;
    this.index = index;
  }

  /** Reserves {@code byteCount} for the view, or returns the reason why it cannot have them. */
  @Nullable TermflowException reserveBytes(long viewId, long byteCount) {
    if (byteCount <= disk.getAvailableBytes()) {
      initialBytes = null;
    } else {
      if (initialBytes == null) {
        initialBytes = Map.copyOf(index.getBytesByView());
      }
      long viewBytes = initialBytes.getOrDefault(viewId, 0L);
      long limitBytes =
          viewBytes
              + Math.clamp(
                  viewBytes / 8, TaskMessage.AvailableDisk.MIN_VIEW_BYTES, MAX_GROWTH_BYTES);
      if (index.getBytesByView().getOrDefault(viewId, 0L) + byteCount > limitBytes
          || byteCount > disk.getFreeBytes()) {
        return disk.createShortageError("the view's checkpoints");
      }
    }
    disk.recordAllocation(byteCount);
    return null;
  }
}
