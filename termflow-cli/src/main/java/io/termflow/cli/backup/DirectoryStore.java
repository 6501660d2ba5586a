package io.termflow.cli.backup;

import io.termflow.cli.command.CommandException;
import io.termflow.transport.FileSystemDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A backup's target on this machine. Only the owner can read its files. */
final class DirectoryStore implements BackupStore {
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private final Path directory;

  DirectoryStore(Path directory) {
    this.directory = directory;
  }

  @Override
  public String getName() {
    return directory.toString();
  }

  @Override
  public Map<String, Long> listObjects() throws IOException {
    Map<String, Long> sizes = new HashMap<>();
    if (Files.exists(directory)) {
      CommandException.check(Files.isDirectory(directory), directory + " is not a directory");
      // An empty or foreign subdirectory is listed too, so that no backup is written beside it.
      try (Stream<Path> paths = Files.walk(directory, 2, FileVisitOption.FOLLOW_LINKS)) {
        paths
            .filter(
                path ->
                    !path.equals(directory)
                        && !path.equals(directory.resolve(Manifest.OBJECT_DIRECTORY)))
            .forEach(
                path -> sizes.put(directory.relativize(path).toString(), path.toFile().length()));
      }
    }
    return sizes;
  }

  @Override
  public InputStream openObject(String name) throws IOException {
    return Files.newInputStream(directory.resolve(name));
  }

  @Override
  public void writeObject(String name, byte[] content) throws IOException {
    Path objects = Files.createDirectories(directory.resolve(Manifest.OBJECT_DIRECTORY));
    // A later backup deletes the file that a crash leaves, like any unused object.
    String prefix = Path.of(name).getFileName() + ".";
    Path temporaryFile = Files.createTempFile(objects, prefix, ".new", OWNER_ONLY);
    try (FileChannel file = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
      for (ByteBuffer bytes = ByteBuffer.wrap(content); bytes.hasRemaining(); ) {
        file.write(bytes);
      }
      file.force(true);
      Files.move(temporaryFile, directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  @Override
  public void deleteObject(String name) throws IOException {
    Files.deleteIfExists(directory.resolve(name));
  }

  @Override
  public @Nullable ManifestVersion findManifest() throws IOException {
    Path file = directory.resolve(Manifest.NAME);
    if (!Files.isRegularFile(file)) {
      return null;
    }
    byte[] content = Files.readAllBytes(file);
    return new ManifestVersion(content, Manifest.computeHash(content));
  }

  @Override
  public boolean replaceManifest(byte[] content, @Nullable ManifestVersion expected)
      throws IOException {
    Path objects = directory.resolve(Manifest.OBJECT_DIRECTORY);
    FileSystemDisk.syncPath(objects);
    FileSystemDisk.syncPath(directory);
    try (FileChannel lockFile =
            FileChannel.open(
                objects.resolve("lock"),
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                OWNER_ONLY);
        FileLock _ = lockFile.lock()) {
      ManifestVersion current = findManifest();
      if (!Objects.equals(
          current == null ? null : current.tag(), expected == null ? null : expected.tag())) {
        return false;
      }
      writeObject(Manifest.NAME, content);
      FileSystemDisk.syncPath(directory);
    }
    FileSystemDisk.syncPath(directory.resolve(".."));
    return true;
  }

  @Override
  public void close() {}
}
