package io.termflow.worker.runtime;

import io.termflow.dataflow.paging.SpillFile;
import io.termflow.protocol.runtime.Disk;
import org.jspecify.annotations.Nullable;

/** A worker's spill file. It is never synced, because checkpoints hold the durable state. */
public final class DiskSpillFile implements SpillFile {
  private static final String PATH = "spill";
  private static final long GROWTH_BYTES = 4 << 20;

  private final Disk disk;
  private final WorkerDisk space;
  private Disk.@Nullable File file;
  private long allowedBytes;

  /** Deletes the file of the previous process. */
  public DiskSpillFile(Disk disk, WorkerDisk space) {
    this.space = space;
    this.disk = disk;
    disk.deleteFile(PATH);
  }

  @Override
  public byte[] readBytes(long position, int length) {
    return getFile().read(position, length);
  }

  @Override
  public void prefetchRange(long position, int length) {
    getFile().prefetchRange(position, length);
  }

  @Override
  public void writeBytes(long position, byte[] bytes, int length) {
    if (position + length > allowedBytes) {
      allowGrowth(position + length + GROWTH_BYTES);
    }
    getFile().write(position, bytes, 0, length);
  }

  @Override
  public void truncateFile(long size) {
    getFile().truncate(size);
    allowedBytes = size;
  }

  private void allowGrowth(long size) {
    if (size - allowedBytes > space.getAvailableBytes()) {
      throw space.createShortageError("the spill file");
    }
    space.recordAllocation(size - allowedBytes);
    allowedBytes = size;
  }

  private Disk.File getFile() {
    if (file == null) {
      file = disk.openFile(PATH);
    }
    return file;
  }
}
