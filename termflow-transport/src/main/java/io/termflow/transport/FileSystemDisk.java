package io.termflow.transport;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} on a directory of the local file system. */
public final class FileSystemDisk implements Disk {
  /** Bounds the direct buffer that the JDK keeps per thread for I/O on heap arrays. */
  private static final int MAX_TRANSFER_BYTES = 256 << 10;

  private interface Operation<T> {
    T run() throws IOException;
  }

  private final Path root;
  private final long limitBytes;
  private final DirectWriter directWriter = new DirectWriter();

  public FileSystemDisk(Path root) {
    this(root, Long.MAX_VALUE);
  }

  /** {@code limitBytes} bounds the free space that is reported; the writers must respect that. */
  public FileSystemDisk(Path root, long limitBytes) {
    this.limitBytes = limitBytes;
    this.root = root;
  }

  @Override
  public File openFile(String path) {
    Path file = root.resolve(path);
    return new ChannelFile(
        file,
        runOperation(
            () -> {
              createDirectory(requireNonNull(file.getParent()));
              return FileChannel.open(
                  file,
                  StandardOpenOption.CREATE,
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE);
            }));
  }

  @Override
  public boolean exists(String path) {
    return Files.exists(root.resolve(path));
  }

  @Override
  public List<String> listFiles(String directory) {
    if (!exists(directory)) {
      return List.of();
    }
    return runOperation(
        () -> {
          try (Stream<Path> files = Files.list(root.resolve(directory))) {
            return files.map(file -> file.getFileName().toString()).sorted().toList();
          }
        });
  }

  @Override
  public void renameFile(String sourcePath, String targetPath) {
    runOperation(
        () ->
            Files.move(
                root.resolve(sourcePath),
                root.resolve(targetPath),
                StandardCopyOption.ATOMIC_MOVE));
  }

  @Override
  public void deleteFile(String path) {
    runOperation(() -> Files.deleteIfExists(root.resolve(path)));
  }

  @Override
  public void syncDirectory(String directory) {
    runOperation(() -> syncPath(root.resolve(directory)));
  }

  @Override
  public long getFreeBytes() {
    long freeBytes = root.toFile().getUsableSpace();
    return limitBytes == Long.MAX_VALUE
        ? freeBytes
        : Math.clamp(limitBytes - getUsedBytes(), 0, freeBytes);
  }

  @Override
  public long getCapacityBytes() {
    return Math.min(limitBytes, root.toFile().getTotalSpace());
  }

  @Override
  public long getUsedBytes() {
    return sumFileSizes(root.toFile());
  }

  /** A file that is deleted meanwhile counts as empty. */
  private static long sumFileSizes(java.io.File file) {
    java.io.File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(FileSystemDisk::sumFileSizes).sum();
  }

  /** Creates {@code directory} and its missing parents durably, also for a concurrent caller. */
  static synchronized void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.toAbsolutePath().getParent());
      createDirectory(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  /** Syncs a file or directory, and returns {@code path}. */
  public static Path syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
    return path;
  }

  private static <T> T runOperation(Operation<T> operation) {
    try {
      return operation.run();
    } catch (IOException failure) {
      throw TermflowException.from(failure);
    }
  }

  private final class ChannelFile implements File {
    private final Path path;
    private final FileChannel channel;
    private @Nullable FilePrefetcher prefetcher;

    ChannelFile(Path path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
    }

    @Override
    public synchronized void prefetchRange(long position, int length) {
      if (prefetcher == null) {
        prefetcher = new FilePrefetcher(path);
      }
      prefetcher.prefetchRange(position, length);
    }

    @Override
    public long getSize() {
      return runOperation(channel::size);
    }

    @Override
    public byte[] read(long position, int length) {
      return runOperation(
          () -> {
            byte[] bytes = new byte[length];
            for (int done = 0; done < length; ) {
              int count =
                  channel.read(
                      ByteBuffer.wrap(bytes, done, Math.min(MAX_TRANSFER_BYTES, length - done)),
                      position + done);
              if (count < 0) {
                throw new TermflowException(
                    SqlState.DATA_CORRUPTED,
                    "file " + path + " ends before byte " + (position + length));
              }
              done += count;
            }
            return bytes;
          });
    }

    @Override
    public void write(long position, byte[] bytes, int start, int length) {
      runOperation(
          () -> {
            for (int done = 0; done < length; ) {
              done +=
                  channel.write(
                      ByteBuffer.wrap(
                          bytes, start + done, Math.min(MAX_TRANSFER_BYTES, length - done)),
                      position + done);
            }
            return this;
          });
    }

    @Override
    public void writeUncached(long position, byte[] bytes, int start, int length) {
      if (!runOperation(() -> directWriter.tryWrite(path, position, bytes, start, length))) {
        write(position, bytes, start, length);
      }
    }

    @Override
    public void truncate(long size) {
      runOperation(() -> channel.truncate(size));
    }

    @Override
    public void sync() {
      runOperation(
          () -> {
            channel.force(false);
            return this;
          });
    }

    @Override
    public synchronized void close() {
      if (prefetcher != null) {
        prefetcher.close();
        prefetcher = null;
      }
      runOperation(
          () -> {
            channel.close();
            return this;
          });
    }
  }
}
