package io.termflow.cli.node;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeapGrowthLimiterTest {
  @Test
  void collectsAtTheSecondCheckAboveALimitThatFollowsTheLiveData() {
    HeapGrowthLimiter limiter = new HeapGrowthLimiter(100 << 20);
    assertEquals(List.of(false, false, false, true), checkHeapSizes(limiter, 150, 150, 151, 151));

    limiter.recordCollection(160 << 20, 80 << 20);
    assertEquals(List.of(false, false, false, true), checkHeapSizes(limiter, 260, 260, 261, 261));

    // The heap did not shrink with its live data, and must not be collected at every check.
    limiter.recordCollection(261 << 20, 10 << 20);
    assertEquals(List.of(false, false, false, true), checkHeapSizes(limiter, 261, 261, 262, 262));
  }

  @Test
  void smallHeapIsCollectedAsSoonAsItGrows() {
    HeapGrowthLimiter limiter = new HeapGrowthLimiter(76 << 20);
    assertEquals(List.of(false, false, false, true), checkHeapSizes(limiter, 76, 76, 77, 77));

    limiter.recordCollection(77 << 20, 14 << 20);
    assertEquals(List.of(false, false, false, true), checkHeapSizes(limiter, 77, 77, 78, 78));

    limiter.recordCollection(78 << 20, 40 << 20);
    assertEquals(List.of(false, false, false, true), checkHeapSizes(limiter, 100, 100, 101, 101));
  }

  private static List<Boolean> checkHeapSizes(HeapGrowthLimiter limiter, long... heapMib) {
    return Arrays.stream(heapMib).mapToObj(size -> limiter.isCollectionDue(size << 20)).toList();
  }
}
