package io.termflow.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapGrowthLimiterTest {
  @Test
  void collectsAtTheSecondCheckAboveALimitThatFollowsTheLiveData() {
    HeapGrowthLimiter limiter = new HeapGrowthLimiter(100);
    assertEquals(List.of(false, false, false, true), checkHeapSizes(limiter, 150, 150, 151, 151));

    limiter.recordCollection(160, 80);
    assertEquals(List.of(false, false, false, true), checkHeapSizes(limiter, 260, 260, 261, 261));

    // The heap did not shrink with its live data, and must not be collected at every check.
    limiter.recordCollection(261, 10);
    assertEquals(List.of(false, false, false, true), checkHeapSizes(limiter, 261, 261, 262, 262));
  }

  private static List<Boolean> checkHeapSizes(HeapGrowthLimiter limiter, long... heapSizes) {
    return Arrays.stream(heapSizes).mapToObj(limiter::isCollectionDue).toList();
  }
}
