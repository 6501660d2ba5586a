package io.termflow.cli.backup;

import java.util.function.Supplier;

/** Prints a progress line at most once per interval, and none before the first interval ends. */
final class ProgressPrinter {
  private static final long INTERVAL_NANOS = 2_000_000_000;

  private long lastPrintNanos = System.nanoTime();

  void printLine(Supplier<String> line) {
    if (System.nanoTime() - lastPrintNanos >= INTERVAL_NANOS) {
      lastPrintNanos = System.nanoTime();
      System.out.println(line.get());
    }
  }

  void printBytes(String action, long byteCount) {
    printLine(() -> action + " " + (byteCount >> 20) + " MiB");
  }
}
