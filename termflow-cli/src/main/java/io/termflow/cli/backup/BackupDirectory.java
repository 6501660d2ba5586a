package io.termflow.cli.backup;

import io.termflow.cli.cluster.Directories;
import io.termflow.cli.command.CommandException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.frontend.backup.BackupFormat;
import io.termflow.frontend.backup.BackupFormat.MessageType;
import io.termflow.transport.FileSystemDisk;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.postgresql.copy.CopyOut;

/** The files of a backup. The manifest is written last, so a backup without one is incomplete. */
public final class BackupDirectory {
  private static final String VERSION_KEY = "format-version";
  private static final String SIZE_KEY = "data-bytes";

  private final Path directory;

  public BackupDirectory(Path directory) {
    this.directory = directory;
  }

  /** Refuses a URL or a remote path, which would otherwise name a relative local directory. */
  static BackupDirectory fromArgument(String argument) {
    CommandException.check(
        !argument.matches("(?s)[^/]*:/.*"),
        argument
            + " is a URL or a remote path, and only a directory on this machine is supported; use a directory, and copy its files with the storage's own tool");
    return new BackupDirectory(Path.of(argument));
  }

  public Path getDataFile() {
    return directory.resolve("data");
  }

  public void checkEmpty() throws IOException {
    CommandException.check(
        !Files.exists(directory)
            || (Files.isDirectory(directory) && Directories.listEntries(directory).isEmpty()),
        directory + " exists and is not an empty directory; choose another directory");
  }

  /** Writes the output of termflow.backup, and returns the size of the data file. */
  public long saveBackup(CopyOut copy, Instant startTime) throws IOException, SQLException {
    Files.createDirectories(directory);
    try (FileChannel data = createFile(getDataFile())) {
      receiveFrames(copy, data);
      commitBackup(data, startTime);
      return data.size();
    }
  }

  private static void receiveFrames(CopyOut copy, FileChannel data)
      throws IOException, SQLException {
    var progress = new ProgressPrinter();
    long partitionPosition = 0;
    for (byte[] message = copy.readFromCopy(); message != null; message = copy.readFromCopy()) {
      switch (MessageType.fromCode(message[0])) {
        case FRAME -> writeFully(data, ByteBuffer.wrap(message, 1, message.length - 1));
        case BEGIN_PARTITION -> partitionPosition = data.position();
        case RESTART_PARTITION -> data.truncate(partitionPosition);
        case PROGRESS ->
            System.out.println(new String(message, 1, message.length - 1, StandardCharsets.UTF_8));
      }
      progress.printBytes("Saved", data.position());
    }
  }

  /** Syncs {@code data}, and then makes the backup complete. */
  private void commitBackup(FileChannel data, Instant startTime) throws IOException {
    data.force(true);
    FileSystemDisk.syncPath(directory);
    Path temporaryFile = directory.resolve("manifest.new");
    try (FileChannel manifest = createFile(temporaryFile)) {
      String text =
          VERSION_KEY
              + " "
              + DiskFormat.BACKUP.getVersion()
              + "\n"
              + SIZE_KEY
              + " "
              + data.size()
              + "\nstarted-at "
              + startTime
              + "\n";
      writeFully(manifest, ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8)));
      manifest.force(true);
    }
    Files.move(temporaryFile, directory.resolve("manifest"), StandardCopyOption.ATOMIC_MOVE);
    FileSystemDisk.syncPath(directory);
    FileSystemDisk.syncPath(directory.resolve(".."));
  }

  /**
   * Checks the manifest and every checksum, and passes the verified bytes so far to {@code
   * progress}.
   */
  public void verifyBackup(LongConsumer progress) throws IOException {
    Path manifestFile = directory.resolve("manifest");
    CommandException.check(
        Files.isRegularFile(manifestFile),
        directory + " has no manifest, so it is not a backup or the backup is incomplete");
    List<String> lines = Files.readAllLines(manifestFile, StandardCharsets.ISO_8859_1);
    DiskFormat.BACKUP.checkVersion(parseNumber(lines, VERSION_KEY), "backup " + directory);
    long expectedBytes = parseNumber(lines, SIZE_KEY);
    long actualBytes = Files.size(getDataFile());
    CommandException.check(
        actualBytes == expectedBytes,
        "the backup is corrupt: "
            + getDataFile()
            + " has "
            + actualBytes
            + " bytes instead of "
            + expectedBytes);
    try (InputStream input = new BufferedInputStream(Files.newInputStream(getDataFile()))) {
      long position = 0;
      do {
        position += BackupFormat.HEADER_BYTES + BackupFormat.readPayload(input).length;
        progress.accept(position);
      } while (position < expectedBytes);
    }
  }

  private static void writeFully(FileChannel file, ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      file.write(bytes);
    }
  }

  private long parseNumber(List<String> lines, String key) {
    return lines.stream()
        .filter(line -> line.matches(key + " \\d{1,18}"))
        .mapToLong(line -> Long.parseLong(line.substring(key.length() + 1)))
        .findFirst()
        .orElseThrow(
            () ->
                new CommandException(
                    "the backup is corrupt: the manifest in "
                        + directory
                        + " has no valid "
                        + key));
  }

  /**
   * Only the owner can read the file, because a backup contains all rows and the password
   * verifiers.
   */
  private static FileChannel createFile(Path file) throws IOException {
    return FileChannel.open(
        file,
        Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }
}
