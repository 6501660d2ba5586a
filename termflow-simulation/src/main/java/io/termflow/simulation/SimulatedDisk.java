package io.termflow.simulation;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.runtime.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory {@link Disk}. A power loss keeps a random prefix of each file's unsynced writes, the
 * last one possibly torn, and a random prefix of the unsynced directory changes.
 */
public final class SimulatedDisk implements Disk {
  /** A write, or a truncation to {@code position} if {@code bytes} is null. */
  private record Change(int position, byte @Nullable [] bytes) {}

  /** Links {@code file} to {@code addedPath} and unlinks {@code removedPath}, atomically. */
  private record DirectoryChange(
      @Nullable String removedPath, @Nullable String addedPath, MemoryFile file) {
    void applyTo(Map<String, MemoryFile> files) {
      if (removedPath != null) {
        files.remove(removedPath);
      }
      if (addedPath != null) {
        files.put(addedPath, file);
      }
    }

    boolean isInDirectory(String directory) {
      String path = requireNonNull(addedPath != null ? addedPath : removedPath);
      return path.substring(0, Math.max(0, path.lastIndexOf('/'))).equals(directory);
    }
  }

  private final NavigableMap<String, MemoryFile> files = new TreeMap<>();
  private final NavigableMap<String, MemoryFile> syncedFiles = new TreeMap<>();
  private final List<DirectoryChange> unsyncedChanges = new ArrayList<>();
  private long capacityBytes = 1L << 40;
  private @Nullable String failingSuffix;
  private @Nullable String fullPath;

  /** Returns an independent disk with the current content, like a backup. */
  public SimulatedDisk copyDisk() {
    SimulatedDisk copy = new SimulatedDisk();
    files.keySet().forEach(path -> copy.replaceFile(path, readFile(path)));
    return copy;
  }

  /**
   * Fails the next sync of a file whose path ends with {@code suffix}. As on Linux, its writes stay
   * readable, and no later sync makes them durable.
   */
  public void failNextSync(String suffix) {
    failingSuffix = suffix;
  }

  /** Writes that would exceed the capacity fail with {@code DISK_FULL}. */
  public void setCapacityBytes(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
  }

  /** Writes to the file {@code path}, if not null, fail with {@code DISK_FULL}. */
  public void setFullPath(@Nullable String path) {
    fullPath = path;
  }

  @Override
  public long getUsedBytes() {
    return files.values().stream().mapToLong(MemoryFile::getSize).sum();
  }

  public List<String> getPaths() {
    return List.copyOf(files.keySet());
  }

  void dropUnsyncedWrites(RandomGenerator random) {
    unsyncedChanges
        .subList(0, random.nextInt(unsyncedChanges.size() + 1))
        .forEach(change -> change.applyTo(syncedFiles));
    unsyncedChanges.clear();
    files.clear();
    files.putAll(syncedFiles);
    files.values().forEach(file -> file.dropUnsyncedWrites(random));
  }

  @Override
  public File openFile(String path) {
    if (!files.containsKey(path)) {
      changeDirectory(new DirectoryChange(null, path, new MemoryFile()));
    }
    return requireNonNull(files.get(path));
  }

  @Override
  public boolean exists(String path) {
    return files.containsKey(path) || !listFiles(path).isEmpty();
  }

  @Override
  public List<String> listFiles(String directory) {
    String prefix = directory.isEmpty() ? "" : directory + "/";
    return files.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
        .map(path -> path.substring(prefix.length()).split("/", 2)[0])
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void renameFile(String sourcePath, String targetPath) {
    changeDirectory(
        new DirectoryChange(
            sourcePath, targetPath, requireNonNull(files.get(sourcePath), sourcePath)));
  }

  @Override
  public void deleteFile(String path) {
    MemoryFile file = files.get(path);
    if (file != null) {
      changeDirectory(new DirectoryChange(path, null, file));
    }
  }

  @Override
  public void syncDirectory(String directory) {
    unsyncedChanges.stream()
        .filter(change -> change.isInDirectory(directory))
        .forEach(change -> change.applyTo(syncedFiles));
    unsyncedChanges.removeIf(change -> change.isInDirectory(directory));
  }

  @Override
  public long getCapacityBytes() {
    return capacityBytes;
  }

  @Override
  public long getFreeBytes() {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  private void changeDirectory(DirectoryChange change) {
    change.applyTo(files);
    unsyncedChanges.add(change);
  }

  private final class MemoryFile implements File {
    private final FileContent content = new FileContent();
    private final FileContent syncedContent = new FileContent();
    private final List<Change> unsyncedWrites = new ArrayList<>();

    @Override
    public long getSize() {
      return content.getLength();
    }

    @Override
    public byte[] read(long position, int length) {
      if (position + length > content.getLength()) {
        throw new TermflowException(
            SqlState.DATA_CORRUPTED, "file ends before byte " + (position + length));
      }
      return content.readBytes((int) position, length);
    }

    @Override
    public void write(long position, byte[] bytes, int start, int length) {
      if (fullPath != null && files.get(fullPath) == this) {
        throw new TermflowException(SqlState.DISK_FULL, "No space left on device");
      }
      if (capacityBytes < 1L << 40 && position + length - getSize() > getFreeBytes()) {
        // As with write(2), the bytes that fit are written.
        int writtenLength = (int) Math.max(0, getSize() + getFreeBytes() - position);
        if (writtenLength > 0) {
          write(position, bytes, start, writtenLength);
        }
        throw new TermflowException(SqlState.DISK_FULL, "No space left on device");
      }
      addChange(
          new Change(Math.toIntExact(position), Arrays.copyOfRange(bytes, start, start + length)));
    }

    @Override
    public void truncate(long size) {
      addChange(new Change((int) Math.min(size, getSize()), null));
    }

    @Override
    public void sync() {
      String suffix = failingSuffix;
      if (suffix != null
          && files.entrySet().stream()
              .anyMatch(entry -> entry.getValue() == this && entry.getKey().endsWith(suffix))) {
        failingSuffix = null;
        unsyncedWrites.clear();
        throw new TermflowException(SqlState.IO_ERROR, "Input/output error");
      }
      unsyncedWrites.forEach(change -> applyChange(syncedContent, change));
      unsyncedWrites.clear();
    }

    @Override
    public void close() {}

    private void addChange(Change change) {
      applyChange(content, change);
      unsyncedWrites.add(change);
    }

    private void dropUnsyncedWrites(RandomGenerator random) {
      int keptCount = random.nextInt(unsyncedWrites.size() + 1);
      Change torn = keptCount < unsyncedWrites.size() ? unsyncedWrites.get(keptCount) : null;
      unsyncedWrites.subList(keptCount, unsyncedWrites.size()).clear();
      if (torn != null && torn.bytes() != null) {
        unsyncedWrites.add(
            new Change(
                torn.position(),
                Arrays.copyOf(torn.bytes(), random.nextInt(torn.bytes().length + 1))));
      }
      sync();
      content.copyFrom(syncedContent);
    }

    private static void applyChange(FileContent target, Change change) {
      byte[] bytes = change.bytes();
      if (bytes == null) {
        target.truncate(change.position());
      } else {
        target.writeBytes(change.position(), bytes);
      }
    }
  }
}
