package io.termflow.consensus;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The states in which a kill or power loss can leave the open segment of a real Raft log. */
class TornWriteTest {
  private static final int ENTRY_BYTES = 20_000;

  @TempDir Path directory;

  /** An unacknowledged entry follows the others, and lacks a range of the file positions. */
  @ParameterizedTest
  @CsvSource({"8192, 30000", "0, 4096", "4096, 8192"})
  void singleMemberRestartsAfterATornWrite(int missingStart, int missingEnd) throws Exception {
    try (TestGroup group = new TestGroup(directory, 1)) {
      group.startAll();
      group.appendValues(2, 4);
      group.stopAll();
      Path segment = group.findOpenSegment(0);
      byte[] intact = Files.readAllBytes(segment);
      byte[] torn = Arrays.copyOf(intact, 64 << 10);
      Arrays.fill(torn, intact.length, intact.length + ENTRY_BYTES, (byte) 1);
      // The varint of a length of 19,968.
      System.arraycopy(new byte[] {(byte) 0x80, (byte) 0x9C, 1}, 0, torn, intact.length, 3);
      Arrays.fill(torn, Math.max(intact.length, missingStart), missingEnd, (byte) 0);
      Files.write(segment, torn);
      group.startAll();
      group.appendValues(1, 4);
      group.waitUntilConverged();
      assertEquals(List.of(0, 1, 2), group.getReplica(0).values);
    }
  }

  @Test
  void damageToAnyBitOfALengthIsReportedAndNotRemoved() throws Exception {
    try (TestGroup group = new TestGroup(directory, 1)) {
      group.startAll();
      group.appendValues(2, 4);
      group.appendValues(2, 300);
      group.appendValues(1, 4);
      group.stopAll();
      Path segment = group.findOpenSegment(0);
      byte[] intact = Files.readAllBytes(segment);
      for (int start = 8; start < intact.length; ) {
        CodedInputStream input = CodedInputStream.newInstance(intact, start, intact.length - start);
        int length = input.readRawVarint32();
        for (int bit = 0; bit < 8 * input.getTotalBytesRead(); bit++) {
          byte[] damaged = Arrays.copyOf(intact, 64 << 10);
          damaged[start + bit / 8] ^= (byte) (1 << bit % 8);
          Files.write(segment, damaged);
          assertThrows(
              TermflowException.class,
              new RaftLogFiles(segment.getParent().getParent())::recoverLog,
              "bit " + bit + " of the length at byte " + start);
          assertArrayEquals(damaged, Files.readAllBytes(segment));
        }
        start += input.getTotalBytesRead() + length + Integer.BYTES;
      }
    }
  }

  @Test
  void damageToAnAcknowledgedEntryIsReportedAndNotRemoved() throws Exception {
    try (TestGroup group = new TestGroup(directory, 1)) {
      group.startAll();
      group.appendValues(3, 4);
      group.stopAll();
      Path segment = group.findOpenSegment(0);
      byte[] intact = Files.readAllBytes(segment);
      byte[] damaged = Arrays.copyOf(intact, 64 << 10);
      damaged[intact.length - 10] ^= 1;
      Files.write(segment, damaged);
      TermflowException failure =
          assertThrows(
              TermflowException.class,
              new RaftLogFiles(segment.getParent().getParent())::recoverLog);
      assertEquals(SqlState.DATA_CORRUPTED, failure.getSqlState());
      assertTrue(failure.getMessage().contains(segment.toString()), failure.getMessage());
      assertArrayEquals(damaged, Files.readAllBytes(segment));
    }
  }
}
