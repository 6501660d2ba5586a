package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.transport.FileSystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class RaftFormatTest {
  @TempDir Path directory;

  @Test
  void refusesNewerStorage() throws IOException {
    Files.writeString(directory.resolve("raft-identity"), "format 99");
    assertRefused(() -> StorageMarkerTest.openMarker(directory));
  }

  @Test
  void refusesANewerSnapshot() throws IOException {
    Path file =
        Files.write(
            Files.createDirectory(directory.resolve("sm")).resolve("snapshot.1_1"),
            ByteBuffer.allocate(16).putInt(99).array());
    assertRefused(
        () ->
            SnapshotFiles.readSnapshot(new SingleFileSnapshotInfo(new FileInfo(file, null), 1, 1)));
  }

  @Test
  void refusesNewerMembers() throws IOException {
    Files.write(directory.resolve("raft-members"), new byte[] {99});
    String message =
        assertThrows(
                TermflowException.class,
                () -> MemberIdentity.readIdentity(new FileSystemDisk(directory)))
            .getMessage();
    assertTrue(message.contains("raft-members has format version 99"), message);
  }

  private void assertRefused(Executable action) {
    String message = assertThrows(TermflowException.class, action).getMessage();
    assertTrue(
        message.contains(directory.toString()) && message.contains("format version 99"), message);
  }
}
