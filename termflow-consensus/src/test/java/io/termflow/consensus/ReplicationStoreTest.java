package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.protocol.model.Address;
import io.termflow.protocol.model.Role;
import io.termflow.protocol.runtime.NodeConfig;
import io.termflow.transport.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationStoreTest {
  @TempDir Path directory;
  private final List<Throwable> failures = new ArrayList<>();

  @Test
  void restartedMemberAdmitsOnlyALeaderWithItsCommittedEntry() throws IOException {
    ReplicationStore previous = openStore();
    previous.openCommitFile();
    previous.recordCommit(new LogPosition(2, 500));
    previous.close();

    ReplicationStore store = openStore();
    assertThrows(IOException.class, () -> store.checkSnapshot(4));
    store.checkRecord(createRecord(4, Map.of(2L, 10L, 4L, 501L)));
    store.checkSnapshot(4);
    assertEquals(List.of(), failures);

    assertThrows(
        IOException.class, () -> store.checkRecord(createRecord(5, Map.of(3L, 500L, 5L, 900L))));
    assertThrows(IOException.class, () -> store.checkSnapshot(5));
    assertEquals(1, failures.size());
    assertTrue(failures.getFirst().getMessage().contains("entry 500 of term 2"));
  }

  /** A power loss can keep the overwritten page of a file, and lose its new size. */
  @ParameterizedTest
  @ValueSource(longs = {1, 64, 8192, Long.MAX_VALUE})
  void committedEntrySurvivesTheLossOfAnUnsyncedFileSize(long termAndIndex) throws IOException {
    Path commitFile = directory.resolve("group/committed");
    var entry = new LogPosition(termAndIndex, termAndIndex);
    ReplicationStore previous = openStore();
    previous.openCommitFile();
    int syncedBytes = Files.readAllBytes(commitFile).length;
    previous.recordCommit(entry);
    previous.close();
    Files.write(commitFile, Arrays.copyOf(Files.readAllBytes(commitFile), syncedBytes));

    assertEquals(entry, openStore().getState().committedEntry());
  }

  @ParameterizedTest
  @ValueSource(strings = {"replication", "committed"})
  void refusesANewerFormat(String fileName) throws IOException {
    Files.write(
        Files.createDirectory(directory.resolve("group")).resolve(fileName), new byte[] {99});
    String message = assertThrows(TermflowException.class, this::openStore).getMessage();
    assertTrue(message.contains(fileName + " has format version 99"), message);
  }

  private static ReplicationRecord createRecord(long term, Map<Long, Long> termStarts) {
    return new ReplicationRecord(new LogPosition(term, 1), List.of(), Map.of(), termStarts);
  }

  private ReplicationStore openStore() {
    Address address = new Address("127.0.0.1", 1);
    var config =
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
            false);
    return new ReplicationStore(
        new FileSystemDisk(directory), config, directory.resolve("group"), failures::add);
  }
}
