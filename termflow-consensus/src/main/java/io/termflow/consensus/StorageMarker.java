package io.termflow.consensus;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.runtime.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Records that a member has recovered on this very directory.
 *
 * <p>The marker holds the inode number and change time of a file that is never modified. No copy of
 * the directory preserves both, so a directory that was restored from a copy is not intact. A
 * restored image of the whole block device is indistinguishable from the original.
 */
final class StorageMarker {
  private static final Pattern VERSION_PATTERN = Pattern.compile("format (\\d{1,9})");
  private static final String IDENTITY_PATH = "raft-identity";
  private static final String RECOVERED_PATH = "raft-recovered";

  private final Disk disk;
  private final Path dataDirectory;
  private final GroupLayout layout;

  /** Refuses a directory of another format, group or member index. */
  StorageMarker(Disk disk, Path dataDirectory, GroupLayout layout) {
    this.disk = disk;
    this.dataDirectory = dataDirectory;
    this.layout = layout;
    String identity =
        "format %d, member %d of %d, group %s"
            .formatted(
                DiskFormat.RAFT_STORAGE.getVersion(),
                layout.selfIndex(),
                layout.getMemberCount(),
                layout.groupId());
    if (!disk.exists(IDENTITY_PATH)) {
      disk.replaceFile(IDENTITY_PATH, identity.getBytes(StandardCharsets.UTF_8));
    }
    String storedIdentity = readText(IDENTITY_PATH);
    Matcher version = VERSION_PATTERN.matcher(storedIdentity);
    if (version.lookingAt()) {
      DiskFormat.RAFT_STORAGE.checkVersion(
          Long.parseLong(version.group(1)), "the Raft storage in " + dataDirectory);
    }
    if (!storedIdentity.equals(identity)) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "the Raft storage in "
              + dataDirectory
              + " is ("
              + storedIdentity
              + "), but this node is ("
              + identity
              + "); the member count and order cannot change");
    }
  }

  Path getRaftDirectory() {
    return dataDirectory.resolve("raft");
  }

  /**
   * Returns whether the storage is intact; otherwise removes the marker until the next recovery.
   */
  boolean verifyStorage() throws IOException {
    if (disk.exists(RECOVERED_PATH)
        && Files.isDirectory(getGroupDirectory())
        && readText(RECOVERED_PATH).equals(computeFingerprint())) {
      return true;
    }
    disk.deleteFile(RECOVERED_PATH);
    disk.syncDirectory("");
    return false;
  }

  void markRecovered() throws IOException {
    disk.replaceFile(RECOVERED_PATH, computeFingerprint().getBytes(StandardCharsets.UTF_8));
  }

  Path getGroupDirectory() {
    return getRaftDirectory().resolve(layout.groupId().toString());
  }

  private String computeFingerprint() throws IOException {
    Path identityFile = dataDirectory.resolve(IDENTITY_PATH);
    return Files.getAttribute(identityFile, "unix:ino")
        + " "
        + Files.getAttribute(identityFile, "unix:ctime")
        + " "
        + Files.getAttribute(getGroupDirectory(), "unix:ino");
  }

  private String readText(String path) {
    return new String(disk.readFile(path), StandardCharsets.UTF_8);
  }
}
