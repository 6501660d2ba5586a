package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/**
 * The syncs that Ratis omits. A test cannot cut the power of a real file system, so these observe
 * the JDK's syncs with Flight Recorder.
 */
class RaftSyncTest {
  @TempDir Path directory;

  @Test
  void newDirectoriesAreSyncedBeforeTheFirstAcknowledgement() throws Throwable {
    try (TestGroup group = new TestGroup(directory, 1)) {
      List<RecordedEvent> events =
          recordSyncs(
              () -> {
                group.startAll();
                group.appendValues(1, 4);
              });
      for (Path path = group.findOpenSegment(0).getParent();
          path.startsWith(group.getDirectory(0));
          path = path.getParent()) {
        assertFalse(selectEvents(events, path).isEmpty(), path + " was not synced");
      }
    }
  }

  @Test
  void directoryIsSyncedBeforeAnEntryOfANewSegmentIsAcknowledged() throws Throwable {
    try (TestGroup group = new TestGroup(directory, 1)) {
      group.startAll();
      group.appendValues(1, 40 << 10);
      Path previous = group.findOpenSegment(0);
      List<RecordedEvent> events = recordSyncs(() -> group.appendValues(1, 40 << 10));
      assertNotEquals(previous, group.findOpenSegment(0));
      assertEquals(1, selectEvents(events, previous.getParent()).size());

      events = recordSyncs(() -> group.appendValues(1, 4));
      assertEquals(List.of(), selectEvents(events, previous.getParent()));
    }
  }

  /** With one of three members stopped, the election needs the votes of both others. */
  @Test
  void candidateAndVoterSyncTheirVotes() throws Throwable {
    try (TestGroup group = new TestGroup(directory, 3)) {
      group.startAll();
      group.appendValues(1, 4);
      group.waitUntilConverged();
      int stoppedIndex = group.appendValues(1, 4).index;
      List<RecordedEvent> events =
          recordSyncs(
              () -> {
                group.stopMember(stoppedIndex);
                group.appendValues(1, 4);
              });
      for (int index : List.of((stoppedIndex + 1) % 3, (stoppedIndex + 2) % 3)) {
        // The first entry of the term also syncs the directory, but only after the vote was sent.
        assertTrue(
            selectEvents(events, group.findLogDirectory(index)).stream()
                .flatMap(event -> event.getStackTrace().getFrames().stream())
                .anyMatch(frame -> frame.getMethod().getName().equals("syncVote")),
            "member " + index + " did not sync its vote");
      }
    }
  }

  /** After a failed sync the entries can be in the page cache only, and marked as clean. */
  @Test
  void openSegmentIsWrittenAgainAndSyncedAtAStart() throws Throwable {
    try (TestGroup group = new TestGroup(directory, 1)) {
      group.startAll();
      group.appendValues(3, 1000);
      group.stopAll();
      Path segment = group.findOpenSegment(0);
      byte[] content = Files.readAllBytes(segment);
      Files.setLastModifiedTime(segment, FileTime.fromMillis(0));
      List<RecordedEvent> events =
          recordSyncs(new RaftLogFiles(segment.getParent().getParent())::recoverLog);
      assertNotEquals(
          FileTime.fromMillis(0), Files.getLastModifiedTime(segment), segment + " was not written");
      assertArrayEquals(content, Files.readAllBytes(segment));
      assertEquals(1, selectEvents(events, segment).size());
      assertFalse(selectEvents(events, segment.getParent()).isEmpty());
    }
  }

  private List<RecordedEvent> recordSyncs(Executable action) throws Throwable {
    Path file = directory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold().withStackTrace();
      recording.start();
      action.execute();
      recording.stop();
      recording.dump(file);
    }
    return RecordingFile.readAllEvents(file);
  }

  private static List<RecordedEvent> selectEvents(List<RecordedEvent> events, Path path) {
    return events.stream()
        .filter(
            event ->
                event.getString("path") != null
                    && Path.of(event.getString("path")).normalize().equals(path))
        .toList();
  }
}
