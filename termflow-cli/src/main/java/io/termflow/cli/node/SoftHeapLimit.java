package io.termflow.cli.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Raises a log server's soft heap limit by the size of its indexes. The limit keeps garbage from
 * filling a large heap, but ZGC collects without pause while the live data exceeds it.
 */
final class SoftHeapLimit {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final long STEP_BYTES = 128 << 20;

  private SoftHeapLimit() {}

  static void startAdjusting(LongSupplier indexBytes) {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long initialBytes = Long.parseLong(options.getVMOption(OPTION).getValue());
    long maxBytes = Long.parseLong(options.getVMOption("MaxHeapSize").getValue());
    if (initialBytes < maxBytes) {
      Runnable adjustment =
          () -> {
            // Replaced pages stay until the old generation is collected.
            long addedBytes = indexBytes.getAsLong() / STEP_BYTES * STEP_BYTES * 3 / 2;
            options.setVMOption(
                OPTION, Long.toString(Math.min(maxBytes, initialBytes + addedBytes)));
          };
      var _ =
          Executors.newSingleThreadScheduledExecutor(
                  Thread.ofPlatform().name("soft-heap-limit").daemon().factory())
              .scheduleWithFixedDelay(adjustment, 1, 1, TimeUnit.SECONDS);
    }
  }
}
