package io.termflow.frontend.changelog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.TermflowException;
import io.termflow.core.codec.DiskFormat;
import io.termflow.protocol.model.EpochCursor;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ChangeFrameTest {
  @Test
  void newerFormatIsRefused() {
    EpochCursor cursor = new EpochCursor(2, 5);
    ChangeFrame frame =
        new ChangeFrame(1, 0, new ChangeStep(4, cursor, cursor, 5, 0, false), 0, null, null);
    byte[] bytes = DiskFormat.CHANGE_LOG.encodeRecord(ChangeFrame.class, frame, 64);
    assertEquals(frame, DiskFormat.CHANGE_LOG.decodeRecord(ChangeFrame.class, bytes, "frame"));
    bytes[0]++;
    assertTrue(
        assertThrows(
                TermflowException.class,
                () -> DiskFormat.CHANGE_LOG.decodeRecord(ChangeFrame.class, bytes, "frame"))
            .getMessage()
            .contains("format version " + bytes[0]));
  }

  @Test
  void readersSkipEveryIncompleteAttemptOfAStep() {
    RecorderPosition first = createPosition(10, 14, List.of()).abandonIncompleteStep(0);
    RecorderPosition second = createPosition(10, 17, first.abandoned()).abandonIncompleteStep(0);
    RecorderPosition third = createPosition(20, 23, second.abandoned()).abandonIncompleteStep(0);
    assertEquals(
        List.of(9L, 17L, 17L, 17L, 19L, 23L),
        Stream.of(9L, 10L, 15L, 17L, 19L, 20L).map(third::skipAbandoned).toList());
    assertEquals(1, third.abandonIncompleteStep(17).abandoned().size());
  }

  private static RecorderPosition createPosition(
      long completeOffset, long endOffset, List<RecorderPosition.OffsetRange> abandoned) {
    return new RecorderPosition(
        1,
        null,
        completeOffset,
        endOffset,
        0,
        abandoned,
        false,
        new RecorderPosition.LargeWrites(0, 0));
  }
}
