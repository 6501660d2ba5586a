package io.termflow.worker.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskCongestionTest {
  private static final long DELTA_BYTES = 1 << 20;

  private final DiskCongestion congestion = new DiskCongestion();
  private long nowMillis;

  private void recordWrites(long totalMillis, long byteCount, long durationMillis, long gapMillis) {
    for (long endMillis = nowMillis + totalMillis; nowMillis < endMillis; ) {
      nowMillis += gapMillis + durationMillis;
      congestion.recordWrite(byteCount, nowMillis - durationMillis, nowMillis);
    }
  }

  private long getIntervalMillis() {
    return congestion.computeIntervalMillis(DELTA_BYTES, nowMillis);
  }

  @ParameterizedTest
  @CsvSource({"10000, 40", "4000000, 35", "100000, 4"})
  void slowSyncsAndLargeWritesAreNoCongestion(long byteCount, long durationMillis) {
    recordWrites(1000, 1000, byteCount < 100_000 ? durationMillis : 1, 20);
    recordWrites(60_000, byteCount, durationMillis, 0);
    assertEquals(0, getIntervalMillis());
  }

  @Test
  void occasionalStallsDoNotLengthenEpochs() {
    for (int count = 0; count < 20; count++) {
      recordWrites(2000, 100_000, 2, 20);
      recordWrites(1, 100_000, 500, 20);
      assertTrue(getIntervalMillis() < 300);
    }
  }

  @ParameterizedTest
  @CsvSource({"0", "20", "250"})
  void limitFollowsTheQueueAtAnyRateOfWrites(long gapMillis) {
    recordWrites(1000, 100_000, 1, gapMillis);
    recordWrites(10_000, 100_000, 50, gapMillis);
    assertEquals(8192, getIntervalMillis());
    recordWrites(10_000, 100_000, 1, gapMillis);
    assertEquals(0, getIntervalMillis());
  }

  @Test
  void limitEndsWhileNothingIsWritten() {
    recordWrites(1000, 100_000, 1, 20);
    recordWrites(10_000, 100_000, 50, 20);
    nowMillis += 7000;
    assertEquals(0, getIntervalMillis());
  }

  @Test
  void oneDelayGivesOneLimitWhateverPrecededIt() {
    recordWrites(1000, 1000, 1, 20);
    recordWrites(60_000, 1000, 13, 20);
    long risingMillis = getIntervalMillis();
    recordWrites(10_000, 1000, 100, 20);
    recordWrites(60_000, 1000, 13, 20);
    assertEquals(1024, risingMillis, 10);
    assertEquals(1024, getIntervalMillis(), 10);
  }
}
