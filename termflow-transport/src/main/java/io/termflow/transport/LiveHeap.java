package io.termflow.transport;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;

/** Reads the size of the old generation after its latest collection. */
final class LiveHeap {
  /** A process whose heap stays small never loads the management classes. */
  private static final class OldGeneration {
    /** Young generations support no usage threshold. */
    static final List<MemoryPoolMXBean> POOLS =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(
                pool ->
                    pool.getType() == MemoryType.HEAP
                        && pool.isUsageThresholdSupported()
                        && pool.getCollectionUsage() != null)
            .toList();
  }

  private LiveHeap() {}

  /** Returns 0 while the heap has under half of its maximum size. */
  static long measureBytes() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() < runtime.maxMemory() / 2
        ? 0
        : OldGeneration.POOLS.stream().mapToLong(pool -> pool.getCollectionUsage().getUsed()).sum();
  }
}
