package io.termflow.consensus;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.runtime.ConsensusGroup;
import io.termflow.protocol.runtime.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records that a member has recovered on this very directory.
 *
 * <p>The marker holds its own inode number and birth time, which a change of owner or mode
 * preserves and a copy does not. A running member keeps replacing it, so an older marker that is
 * copied over the current one does not match either. It also identifies a symbolic link, which cp
 * recreates even where it overwrites regular files in place. {@link StorageGeneration} covers the
 * writes between two markers. A restored image of the whole block device is indistinguishable from
 * the original.
 */
final class StorageMarker {
  private interface MarkerContent {
    @Nullable String formatText(FileTime birthTime) throws IOException;
  }

  private static final Pattern VERSION_PATTERN = Pattern.compile("format (\\d{1,9})");
  private static final String RAFT_DIRECTORY = "raft";
  private static final String IDENTITY_PATH = "raft-identity";
  private static final String RECOVERED_PATH = "raft-recovered";
  private static final String STARTED_PATH = "raft-started";
  private static final String LINK_PATH = "raft-link";
  private static final String TEMPORARY_PATH = RECOVERED_PATH + ".tmp";
  private static final FileTime UNIX_EPOCH = FileTime.fromMillis(0);
  private static final Logger LOGGER = LoggerFactory.getLogger(StorageMarker.class);

  private final Disk disk;
  private final Path dataDirectory;
  private final GroupLayout layout;
  private final StorageGeneration generation;
  private final Object generationLock = new Object();
  private LogPosition generationPosition = LogPosition.EMPTY;
  private boolean isClosed;

  /** Refuses a directory of another format, group or member index. */
  StorageMarker(Disk disk, Path dataDirectory, GroupLayout layout) {
    this.disk = disk;
    this.dataDirectory = dataDirectory;
    this.layout = layout;
    generation = new StorageGeneration(getGroupDirectory());
    String identity =
        "format %d, member %d of %d, group %s"
            .formatted(
                DiskFormat.RAFT_STORAGE.getVersion(),
                layout.selfIndex(),
                layout.members().getMemberCount(),
                layout.groupId());
    if (!disk.exists(IDENTITY_PATH) || (GroupSeed.isStored(disk) && isSingleMember(disk))) {
      disk.replaceFile(IDENTITY_PATH, identity.getBytes(StandardCharsets.UTF_8));
    }
    String storedIdentity = readText(IDENTITY_PATH);
    Matcher version = VERSION_PATTERN.matcher(storedIdentity);
    if (version.lookingAt()) {
      DiskFormat.RAFT_STORAGE.checkVersion(
          Long.parseLong(version.group(1)), "the Raft storage in " + dataDirectory);
    }
    // The file keeps its version when a later one becomes active.
    if (layout.isFounding()
        && !version.replaceFirst("").equals(VERSION_PATTERN.matcher(identity).replaceFirst(""))) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "the Raft storage in "
              + dataDirectory
              + " is ("
              + storedIdentity
              + "), but this node is ("
              + identity
              + "); change the members with the add and remove commands, not in the settings");
    }
  }

  static boolean hasStorage(Disk disk) {
    return disk.exists(IDENTITY_PATH);
  }

  /** Returns whether {@code disk} has the storage of a group of one member. */
  static boolean isSingleMember(Disk disk) {
    return disk.exists(IDENTITY_PATH)
        && new String(disk.readFile(IDENTITY_PATH), StandardCharsets.UTF_8)
            .contains("member 0 of 1,");
  }

  /** Ratis would start every group in its directory, so the single member's log is moved aside. */
  static void retireSingleMember(Disk disk) {
    if (disk.exists(RAFT_DIRECTORY)) {
      disk.renameFile(RAFT_DIRECTORY, RAFT_DIRECTORY + "-single");
      disk.syncDirectory("");
    }
  }

  Path getRaftDirectory() {
    return dataDirectory.resolve(RAFT_DIRECTORY);
  }

  /**
   * Returns whether the storage is intact; otherwise removes the marker until the next recovery.
   */
  boolean verifyStorage() throws IOException {
    recordStart();
    if (disk.exists(RECOVERED_PATH)) {
      String stored = readText(RECOVERED_PATH);
      if (Files.isDirectory(getGroupDirectory())
          && generation.isCurrent()
          && !new RaftLogFiles(getGroupDirectory()).hasCopiedOpenSegment()
          && ((hasLink() && stored.equals(computeFingerprint(RECOVERED_PATH)))
              || stored.equals(computeChangeTimeFingerprint()))) {
        return true;
      }
      LOGGER.warn(
          "The Raft storage in {} was copied or restored: {} does not match its files. This member does not vote until it has caught up",
          dataDirectory,
          RECOVERED_PATH);
      recordCopy();
    }
    disk.deleteFile(RECOVERED_PATH);
    disk.syncDirectory("");
    return false;
  }

  /**
   * Reveals a copy also to a member without peers, which has no marker. Each start replaces a file
   * that holds its own birth time.
   */
  private void recordStart() throws IOException {
    if (disk.exists(STARTED_PATH)
        && !readText(STARTED_PATH).equals(readBirthTime(STARTED_PATH).toString())) {
      recordCopy();
    }
    try {
      replaceMarker(
          STARTED_PATH, birthTime -> birthTime.equals(UNIX_EPOCH) ? null : birthTime.toString());
    } catch (TermflowException failure) {
      // A member can start on a full disk, and the earlier file stays valid.
      LOGGER.warn("cannot replace {}: {}", STARTED_PATH, failure.getMessage());
    }
  }

  private void recordCopy() {
    disk.replaceFile(ConsensusGroup.COPY_NOTICE_PATH, new byte[0]);
  }

  private FileTime readBirthTime(String path) throws IOException {
    return (FileTime) Files.getAttribute(dataDirectory.resolve(path), "creationTime");
  }

  /** Replaces {@code path} with a new file that has {@code content}, unless that is null. */
  private void replaceMarker(String path, MarkerContent content) throws IOException {
    disk.deleteFile(TEMPORARY_PATH);
    try (Disk.File file = disk.openFile(TEMPORARY_PATH)) {
      // Without birth times in the file system, Java reports the modification time instead.
      Files.setLastModifiedTime(dataDirectory.resolve(TEMPORARY_PATH), UNIX_EPOCH);
      String text = content.formatText(readBirthTime(TEMPORARY_PATH));
      if (text == null) {
        disk.deleteFile(path);
        return;
      }
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      file.write(0, bytes, 0, bytes.length);
      file.sync();
    }
    disk.renameFile(TEMPORARY_PATH, path);
    disk.syncDirectory("");
  }

  /** Replaces the marker with a new file, which invalidates every earlier copy of it. */
  synchronized void markRecovered() throws IOException {
    if (isClosed) {
      return;
    }
    if (!hasLink()) {
      Files.deleteIfExists(dataDirectory.resolve(LINK_PATH));
      Files.createSymbolicLink(dataDirectory.resolve(LINK_PATH), Path.of(IDENTITY_PATH));
    }
    replaceMarker(
        RECOVERED_PATH,
        birthTime ->
            birthTime.equals(UNIX_EPOCH)
                ? computeChangeTimeFingerprint()
                : computeFingerprint(TEMPORARY_PATH));
  }

  /** Invalidates earlier copies. Call it between a write and its acknowledgement. */
  void recordWrite() throws IOException {
    synchronized (generationLock) {
      generation.startGeneration();
    }
  }

  /** Calls {@link #recordWrite} once per {@code syncedPosition}: a term and a synced index. */
  void recordEntries(LogPosition syncedPosition) throws IOException {
    synchronized (generationLock) {
      if (!syncedPosition.equals(generationPosition)) {
        recordWrite();
        generationPosition = syncedPosition;
      }
    }
  }

  /** Waits for a {@link #markRecovered} in progress, and disables later ones. */
  synchronized void close() {
    isClosed = true;
  }

  Path getGroupDirectory() {
    return getRaftDirectory().resolve(layout.groupId().toString());
  }

  private boolean hasLink() {
    return Files.isSymbolicLink(dataDirectory.resolve(LINK_PATH));
  }

  private String computeFingerprint(String markerPath) throws IOException {
    Path markerFile = dataDirectory.resolve(markerPath);
    Path link = dataDirectory.resolve(LINK_PATH);
    return "marker %s %s, link %s %s, group %s %s"
        .formatted(
            Files.getAttribute(markerFile, "unix:ino"),
            Files.getAttribute(markerFile, "creationTime"),
            Files.getAttribute(link, "unix:ino", LinkOption.NOFOLLOW_LINKS),
            Files.getAttribute(link, "creationTime", LinkOption.NOFOLLOW_LINKS),
            Files.getAttribute(getGroupDirectory(), "unix:ino"),
            Files.getAttribute(getGroupDirectory(), "creationTime"));
  }

  /** The marker of the first release, and of file systems without birth times. */
  private String computeChangeTimeFingerprint() throws IOException {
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
