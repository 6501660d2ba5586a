package io.termflow.core.codec;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.Map;

/**
 * Every format that is stored on a disk, with its first released version and its latest one. This
 * build reads all versions in between, and writes the one of the active {@link FeatureVersion}. A
 * format includes the records that it encodes with {@link RecordCodec}. See docs/disk-formats.md
 * before changing one.
 */
public enum DiskFormat {
  CLUSTER_LAYOUT(2, 3),
  /** Version 2 marks a directory that saves a leadership id of its first cluster. */
  NODE_IDENTITY(1, 2),
  CLUSTER_IDENTITY(1, 1),
  /** From version 4, the file has two slots that are overwritten in place. */
  COORDINATOR_POSITION(2, 4),
  RAFT_STORAGE(1, 1),
  RAFT_MEMBERS(1, 1),
  RAFT_REPLICATION(1, 1),
  RAFT_SNAPSHOT(1, 1),
  /** The coordinator's entries and snapshots, which include the plans of the views. */
  COORDINATOR_STATE(3, 7, Map.of(7, 2)),
  /** The log server's frames, entries and snapshots. */
  LOG(1, 5, Map.of(5, 2)),
  /** From version 2, a chunk can be compressed. */
  CHECKPOINT_SEGMENT(1, 2),
  /** The header of a chunk, and the state tables of every operator. */
  CHECKPOINT_CHUNK(2, 4),
  /** The frames and positions of a change log, which are rows and producers of the log. */
  CHANGE_LOG(1, 1),

  BACKUP(2, 5);

  private final int oldestVersion;
  private final int version;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Map<Integer, Integer> featureVersions;

  DiskFormat(int oldestVersion, int version) {
    this(oldestVersion, version, Map.of());
  }

  /** {@code featureVersions} maps a version of the format to the feature version that it needs. */
  DiskFormat(int oldestVersion, int version, Map<Integer, Integer> featureVersions) {
    this.featureVersions = featureVersions;
    this.oldestVersion = oldestVersion;
    this.version = version;
  }

  /** Returns the version to write now. It can rise while the process runs. */
  public int getVersion() {
    return getVersion(FeatureVersion.getActive());
  }

  /** Returns the version that is written under {@code featureVersion}. */
  public int getVersion(int featureVersion) {
    int written = version;
    while (featureVersions.getOrDefault(written, 0) > featureVersion) {
      written--;
    }
    return written;
  }

  public int getLatestVersion() {
    return version;
  }

  public int getOldestVersion() {
    return oldestVersion;
  }

  public boolean isReadable(long storedVersion) {
    return storedVersion >= oldestVersion && storedVersion <= version;
  }

  /** Refuses a version that this release cannot read; {@code subject} names the file or data. */
  public void checkVersion(long storedVersion, String subject) {
    if (!isReadable(storedVersion)) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          subject
              + " has format version "
              + storedVersion
              + ", but this release reads only "
              + (oldestVersion == version ? "version " : "versions " + oldestVersion + " to ")
              + version
              + "; use the "
              + (storedVersion > version ? "newer" : "older")
              + " release that wrote it");
    }
  }

  /** Returns a buffer that starts with the version. */
  public ByteWriter createOutput(int expectedBytes) {
    ByteWriter output = new ByteWriter(expectedBytes);
    output.writeByte(getVersion());
    return output;
  }

  /** Checks the version that {@link #createOutput} wrote, and returns a reader of the rest. */
  public ByteReader openInput(byte[] bytes, String subject) {
    ByteReader input = new ByteReader(bytes);
    checkVersion(input.readByte(), subject);
    return input;
  }

  /** Returns the version followed by {@code value}. */
  public <T> byte[] encodeRecord(Class<T> type, T value, int expectedBytes) {
    ByteWriter output = createOutput(expectedBytes);
    RecordCodec.write(output, type, value);
    return output.toByteArray();
  }

  public <T> T decodeRecord(Class<T> type, byte[] bytes, String subject) {
    return RecordCodec.read(openInput(bytes, subject), type);
  }
}
