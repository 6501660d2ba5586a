package io.termflow.consensus;

import static io.termflow.core.codec.Checksums.computeChecksum;
import static io.termflow.transport.FileSystemDisk.syncPath;
import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;

/** Snapshot files in Ratis's directory: a format version, a CRC-32C and the state. */
final class SnapshotFiles {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final SnapshotRetentionPolicy RETENTION =
      new SnapshotRetentionPolicy() {
        // The older one may still be on its way to a follower.
        @Override
        public int getNumSnapshotsRetained() {
          return 2;
        }
      };

  private SnapshotFiles() {}

  /** Makes {@code state} the latest snapshot, durably, and deletes old ones. */
  static void writeSnapshot(SimpleStateMachineStorage storage, LogPosition position, byte[] state)
      throws IOException {
    Path path = storage.getSnapshotFile(position.term(), position.index()).toPath();
    Path temporaryPath = path.resolveSibling("snapshot-in-progress");
    Files.write(temporaryPath, encodeContent(state));
    syncPath(temporaryPath);
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    MD5Hash digest = MD5FileUtil.computeAndSaveMd5ForFile(path.toFile());
    syncPath(requireNonNull(path.getParent()));
    storage.updateLatestSnapshot(
        new SingleFileSnapshotInfo(new FileInfo(path, digest), position.term(), position.index()));
    storage.cleanupOldSnapshots(RETENTION);
  }

  /** Also syncs the file, which Ratis does not do after receiving it from the leader. */
  static byte[] readSnapshot(SingleFileSnapshotInfo snapshot) throws IOException {
    Path path = snapshot.getFile().getPath();
    Path directory = requireNonNull(path.getParent());
    syncPath(path);
    syncPath(directory);
    syncPath(requireNonNull(directory.getParent()));
    return decodeContent(Files.readAllBytes(path), path.toString());
  }

  static byte[] encodeContent(byte[] state) {
    return ByteBuffer.allocate(HEADER_BYTES + state.length)
        .putInt(DiskFormat.RAFT_SNAPSHOT.getVersion())
        .putInt(computeChecksum(state))
        .put(state)
        .array();
  }

  static byte[] decodeContent(byte[] bytes, String path) {
    ByteBuffer content = ByteBuffer.wrap(bytes);
    if (content.remaining() >= HEADER_BYTES) {
      DiskFormat.RAFT_SNAPSHOT.checkVersion(content.getInt(), "snapshot " + path);
      byte[] state = Arrays.copyOfRange(content.array(), HEADER_BYTES, content.limit());
      if (content.getInt() == computeChecksum(state)) {
        return state;
      }
    }
    throw new TermflowException(
        SqlState.DATA_CORRUPTED, "snapshot " + path + " fails its checksum");
  }
}
