package io.termflow.log.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.termflow.protocol.model.RowTimes;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RowTimeHistoryTest {
  private static final long SECOND_MICROS = 1_000_000;
  private static final long DAY_SECONDS = 86_400;
  private static final long OUTLIER_OFFSET = 1000;

  /** Writes one row per second, dated at its write, except that one is dated far ahead. */
  @Test
  void historyIsBoundedAndStaysAnUpperBound() {
    List<RowTimes> history = List.of();
    for (long offset = 0; offset < DAY_SECONDS; offset++) {
      long micros = offset * SECOND_MICROS;
      history =
          RowTimeHistory.appendTimes(
              history,
              new RowTimes(
                  offset,
                  offset + 1,
                  micros,
                  List.of(offset == OUTLIER_OFFSET ? Long.MAX_VALUE : micros)));
    }

    assertEquals(256, history.size());
    long nextOffset = 0;
    for (RowTimes times : history) {
      assertEquals(nextOffset, times.startOffset());
      nextOffset = times.endOffset();
      long spanSeconds = nextOffset - times.startOffset();
      if (times.startOffset() <= OUTLIER_OFFSET && OUTLIER_OFFSET < nextOffset) {
        assertEquals(Long.MAX_VALUE, times.getMaxMicros(0));
        assertTrue(spanSeconds <= 10, times::toString);
      } else {
        assertEquals((nextOffset - 1) * SECOND_MICROS, times.getMaxMicros(0));
        assertTrue(spanSeconds <= 1 + (DAY_SECONDS - nextOffset) / 16, times::toString);
      }
    }
    assertEquals(DAY_SECONDS, nextOffset);
  }

  @Test
  void unknownOffsetsAreNeverCovered() {
    List<RowTimes> history = List.of();
    for (long offset = 0; offset < 1000; offset += 2) {
      history =
          RowTimeHistory.appendTimes(history, new RowTimes(offset, offset + 1, 0, List.of(0L)));
    }
    assertEquals(256, history.size());
    assertTrue(history.stream().allMatch(times -> times.endOffset() == times.startOffset() + 1));
  }
}
