package io.termflow.protocol.runtime;

import io.termflow.protocol.message.StatusMessage.DiskUsage;
import java.util.List;

/**
 * The node's data directory; paths are relative to it, with "/" as the separator. Calls block, and
 * report failures as {@link TermflowException}. Written bytes, and the creation, renaming and
 * deletion of files, survive a power loss only after the corresponding sync.
 */
public interface Disk {
  int ALIGNMENT_BYTES = 4096;

  /** An open file, usable from several threads. */
  interface File extends AutoCloseable {
    long getSize();

    /** Reads exactly {@code length} bytes. */
    byte[] read(long position, int length);

    /** Hints that a range will be read soon, so that the reads of many ranges overlap. */
    default void prefetchRange(long position, int length) {}

    void write(long position, byte[] bytes, int start, int length);

    /**
     * Like {@link #write}, but bypasses the page cache if the file system can, and if {@code
     * position} and {@code length} are multiples of {@link #ALIGNMENT_BYTES}.
     */
    default void writeUncached(long position, byte[] bytes, int start, int length) {
      write(position, bytes, start, length);
    }

    void truncate(long size);

    void sync();

    @Override
    void close();
  }

  /** Opens a file, and creates it and (durably) its parent directories if they are missing. */
  File openFile(String path);

  boolean exists(String path);

  /** Returns the sorted names in {@code directory}; none if it is missing. */
  List<String> listFiles(String directory);

  /** Replaces {@code targetPath} atomically. */
  void renameFile(String sourcePath, String targetPath);

  /** Deletes a file or an empty directory, if it exists. */
  void deleteFile(String path);

  void syncDirectory(String directory);

  /** Returns the free space of the file system, or less if the node has a disk setting. */
  long getFreeBytes();

  /** Returns the size of the file system, or the node's disk setting if that is less. */
  long getCapacityBytes();

  /** Returns the total size of the files. */
  long getUsedBytes();

  default byte[] readFile(String path) {
    try (File file = openFile(path)) {
      return file.read(0, Math.toIntExact(file.getSize()));
    }
  }

  /** Replaces the content of {@code path} atomically and durably. */
  default void replaceFile(String path, byte[] content) {
    String temporaryPath = path + ".tmp";
    try (File file = openFile(temporaryPath)) {
      file.truncate(0);
      file.write(0, content, 0, content.length);
      file.sync();
    }
    renameFile(temporaryPath, path);
    syncDirectory(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
  }

  /** Blocks while it lists the node's files. */
  default DiskUsage measureUsage() {
    return new DiskUsage(getUsedBytes(), getFreeBytes());
  }
}
