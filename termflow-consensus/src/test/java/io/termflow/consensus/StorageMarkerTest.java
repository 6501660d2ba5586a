package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageMarkerTest {
  @TempDir Path parentDirectory;
  private Path directory;

  @BeforeEach
  void createStorage() throws IOException {
    directory = Files.createDirectory(parentDirectory.resolve("node"));
    StorageMarker marker = openMarker(directory);
    Files.createDirectories(marker.getGroupDirectory());
    assertFalse(marker.verifyStorage());
    marker.markRecovered();
    marker.recordWrite();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "chown -R $(id -u):$(id -g) node",
        "chmod -R g+rwX node",
        "find node -exec touch {} +"
      })
  void metadataChangeKeepsStorageIntact(String command) throws Exception {
    runShell(command);
    assertTrue(openMarker(directory).verifyStorage());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rm -r node && cp -a copy node",
        "rm -r node && mv copy node",
        "cp -a copy/. node",
        "rm -r node/raft && cp -a copy/raft node/raft"
      })
  void olderCopyIsNotIntact(String restoreCommand) throws Exception {
    runShell("cp -a node copy");
    openMarker(directory).markRecovered();
    runShell(restoreCommand);
    assertFalse(openMarker(directory).verifyStorage());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"cp -a copy/. node", "cp -r copy/. node", "tar -cC copy . | tar -xC node"})
  void copyOfTheLatestMarkerIsNotIntact(String restoreCommand) throws Exception {
    runShell("cp -a node copy && " + restoreCommand);
    assertFalse(openMarker(directory).verifyStorage());
  }

  /** Every copy has the latest marker, and lacks one write. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "rsync -a copy/ node",
        "rsync -a --delete copy/ node",
        "rsync -a --inplace copy/ node",
        "rsync -rlc --inplace copy/ node",
        "rsync -a --inplace copy/raft/ node/raft",
        "rsync -rt copy/ node",
        "rsync -a --inplace copy/ node && chown -R $(id -u) node && chmod -R g+rwX node"
      })
  void copyWithoutTheLatestWriteIsNotIntact(String restoreCommand) throws Exception {
    StorageMarker marker = openMarker(directory);
    Path segment =
        Files.createDirectory(marker.getGroupDirectory().resolve("current"))
            .resolve("log_inprogress_0");
    Files.writeString(segment, "first");
    runShell("cp -a node copy");
    Files.writeString(segment, "first second");
    marker.recordWrite();
    assertTrue(openMarker(directory).verifyStorage());
    runShell(restoreCommand);
    assertFalse(openMarker(directory).verifyStorage());
  }

  @Test
  void markerOfTheFirstReleaseIsAccepted() throws IOException {
    StorageMarker marker = openMarker(directory);
    Path identityFile = directory.resolve("raft-identity");
    Files.writeString(
        directory.resolve("raft-recovered"),
        "%s %s %s"
            .formatted(
                Files.getAttribute(identityFile, "unix:ino"),
                Files.getAttribute(identityFile, "unix:ctime"),
                Files.getAttribute(marker.getGroupDirectory(), "unix:ino")));
    assertTrue(marker.verifyStorage());
  }

  static StorageMarker openMarker(Path directory) {
    Address address = new Address("127.0.0.1", 1);
    GroupLayout layout =
        GroupLayout.create(
            new NodeConfig(
                "cluster",
                "node",
                Role.LOG,
                "host",
                directory,
                address,
                address.host(),
                null,
                List.of(),
                List.of(address),
                false),
            List.of(address));
    return new StorageMarker(new FileSystemDisk(directory), directory, layout);
  }

  private void runShell(String command) throws Exception {
    runShell(parentDirectory, command);
  }

  /** The delay exceeds the resolution of file times. */
  static void runShell(Path workingDirectory, String command) throws Exception {
    ProcessBuilder shell = new ProcessBuilder("sh", "-c", "sleep 0.05 && " + command);
    assertEquals(0, shell.directory(workingDirectory.toFile()).start().waitFor());
  }
}
