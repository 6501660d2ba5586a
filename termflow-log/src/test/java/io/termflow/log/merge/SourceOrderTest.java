package io.termflow.log.merge;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.log.merge.StateEntry.Origin;
import io.termflow.protocol.model.SourcePosition;
import io.termflow.protocol.model.SourcePosition.Log;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceOrderTest {
  /** An event is "FILE POSITION GTID SECOND EMISSION", and 0 is unknown. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "one binlog, 7 100 0 1 2, 7 200 0 3 4, BEFORE",
    "the truncate waited for a lock, 7 100 0 3 4, 7 200 0 1 5, BEFORE",
    "a replica's file has the same number, 7 100 0 30 31, 7 200 0 1 2, AFTER",
    "the truncate is from a replica, 7 900 0 1 2, 2 200 0 20 21, BEFORE",
    "the same with a lagging connector, 7 900 0 1 30, 2 200 0 20 31, UNKNOWN",
    "GTIDs order that, 7 900 499 1 30, 2 200 500 20 31, BEFORE",
    "GTIDs order a repeat from a replica, 20 100 499 1 15, 7 200 500 2 3, BEFORE",
    "a waiting truncate is from a replica, 7 900 499 2 3, 2 200 500 1 20, BEFORE",
    "the same without GTIDs, 7 900 0 2 3, 2 200 0 1 20, UNKNOWN",
    "offsets of one file override unordered GTIDs, 7 200 20 1 3, 7 100 500 1 2, AFTER",
    "the binlog was reset, 1 100 1 30 31, 7 200 500 1 2, AFTER",
    "the change's first emission was lost, 7 100 0 1 9, 7 200 0 2 3, BEFORE_IF_REPEATED",
    "the truncate's first emission was lost, 7 300 0 3 4, 7 200 0 2 9, AFTER",
    "a snapshot row without a position, 0 0 0 0 6, 7 200 0 2 5, AFTER",
    "its source time breaks a tie, 0 0 0 1 5, 7 200 0 2 5, BEFORE",
    "nothing breaks a tie, 0 0 0 0 5, 7 200 0 2 5, UNKNOWN"
  })
  void ordersAChangeAndATruncate(String name, String change, String truncate, SourceOrder order) {
    assertEquals(
        order, SourceOrder.compareEvents(parseEvent(change, 0), parseEvent(truncate, 1)), name);
  }

  /** A standby that was promoted without the truncate continues at a lower LSN. */
  @ParameterizedTest
  @CsvSource({"4000, 130000", "4000, 100500", "6000, 130000"})
  void laterEventFollowsATruncateWhateverItsLsn(long lsn, long timeMillis) {
    assertEquals(
        SourceOrder.AFTER,
        SourceOrder.compareEvents(
            createWalEvent(lsn, timeMillis, 0), createWalEvent(5000, 100_000, 1)));
  }

  private static Origin createWalEvent(long lsn, long timeMillis, int partition) {
    return new Origin(
        new SourcePosition(Log.WAL, lsn, 0, 0, timeMillis * 1000, timeMillis * 1_000_000, 0, 0),
        partition,
        0);
  }

  private static Origin parseEvent(String text, int partition) {
    long[] fields = Arrays.stream(text.split(" ", -1)).mapToLong(Long::parseLong).toArray();
    return new Origin(
        new SourcePosition(
            fields[0] == 0 ? Log.NONE : Log.BINLOG,
            (fields[0] << SourcePosition.BINLOG_OFFSET_BITS) + fields[1],
            0,
            0,
            fields[3] * 1_000_000,
            fields[4] * 1_000_000_000,
            1,
            fields[2]),
        partition,
        0);
  }
}
