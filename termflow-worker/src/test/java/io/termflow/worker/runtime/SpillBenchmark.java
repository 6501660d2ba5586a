package io.termflow.worker.runtime;

import com.sun.management.OperatingSystemMXBean;
import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.budget.Budget;
import io.termflow.dataflow.paging.BufferPool;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.paging.SpillFile;
import io.termflow.dataflow.state.StateStore;
import io.termflow.dataflow.state.StateTable;
import io.termflow.dataflow.state.TableSpec;
import io.termflow.protocol.runtime.Disk;
import io.termflow.transport.FileSystemDisk;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;

/**
 * Measures upserts of rows of 64 bytes into a table that is larger than its memory. Arguments: an
 * empty directory, the memory in MiB and the number of keys.
 */
public final class SpillBenchmark {
  private static final int ROW_WORD_COUNT = 8;
  private static final int BATCH_ROW_COUNT = 1000;
  private static final int UPDATE_COUNT = 2_000_000;

  private interface Counters {
    /** Adds 1 to the counter of each key, and returns the number of new keys. */
    int incrementCounters(long[] keys);

    String describeStorage();
  }

  private record UnlimitedFile(Disk.File file) implements SpillFile {
    @Override
    public byte[] readBytes(long position, int length) {
      return file.read(position, length);
    }

    @Override
    public void prefetchRange(long position, int length) {
      file.prefetchRange(position, length);
    }

    @Override
    public void writeBytes(long position, byte[] bytes, int length) {
      file.write(position, bytes, 0, length);
    }

    @Override
    public void truncateFile(long size) {
      file.truncate(size);
    }
  }

  private SpillBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    long limitBytes = Long.parseLong(arguments[1]) << 20;
    int keyCount = Integer.parseInt(arguments[2]);
    Disk disk = new FileSystemDisk(Path.of(arguments[0]));
    try (Disk.File file = disk.openFile("spill")) {
      Counters counters = createTable(new UnlimitedFile(file), limitBytes);
      SplittableRandom random = new SplittableRandom(1);
      measurePhase("new keys", counters, keyCount, keyCount, index -> index);
      for (int round = 0; round < 2; round++) {
        measurePhase(
            "newest 5%",
            counters, UPDATE_COUNT, 0, _ -> keyCount - 1 - random.nextLong(keyCount / 20));
      }
      for (int round = 0; round < 2; round++) {
        measurePhase(
            "every 20th", counters, UPDATE_COUNT, 0, _ -> 20 * random.nextLong(keyCount / 20));
      }
      measurePhase("uniform", counters, UPDATE_COUNT, 0, _ -> random.nextLong(keyCount));
      file.sync();
      // This removes the file from the kernel's page cache.
      new ProcessBuilder("dd", "if=" + Path.of(arguments[0], "spill"), "iflag=nocache", "count=0")
          .start()
          .waitFor();
      measurePhase("from disk", counters, UPDATE_COUNT / 100, 0, _ -> random.nextLong(keyCount));
    }
  }

  private static void measurePhase(
      String name,
      Counters counters,
      int rowCount,
      int expectedNewCount,
      LongUnaryOperator keyNumbers) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startCpuNanos = system.getProcessCpuTime();
    long startNanos = System.nanoTime();
    long[] keys = new long[BATCH_ROW_COUNT];
    int newCount = 0;
    for (long first = 0; first < rowCount; first += keys.length) {
      for (int index = 0; index < keys.length; index++) {
        // The order of the keys is unrelated to their age.
        keys[index] = keyNumbers.applyAsLong(first + index) * 0x9E37_79B9_7F4A_7C15L;
      }
      newCount += counters.incrementCounters(keys);
    }
    Checks.checkState(newCount == expectedNewCount, name + " inserted " + newCount + " keys");
    System.out.printf(
        Locale.ROOT,
        "%-12s %7d CPU ns/row %7d wall ns/row  %s%n",
        name,
        (system.getProcessCpuTime() - startCpuNanos) / rowCount,
        (System.nanoTime() - startNanos) / rowCount,
        counters.describeStorage());
  }

  private static Counters createTable(SpillFile file, long limitBytes) {
    BufferPool pool =
        new BufferPool(
            file,
            limitBytes,
            Budget.createMemoryBudget("benchmark", limitBytes).createReservation("pages"));
    PageSpace space = pool.createSpace();
    StateStore store = new StateStore(0, 1, space);
    StateTable table =
        store.createTable(
            new TableSpec(Collections.nCopies(ROW_WORD_COUNT, TableSpec.WORD)).setKeyCount(1));
    int[] rows = new int[Batch.TARGET_ROW_COUNT];
    return new Counters() {
      @Override
      public int incrementCounters(long[] keys) {
        int newCount =
            table.findOrInsertRows(
                new Batch(keys.length, List.of(new LongVector(keys, null)), null), rows);
        table.incrementWords(1, rows, keys.length);
        store.enforceMemoryLimit();
        return newCount;
      }

      @Override
      public String describeStorage() {
        return (space.getPageBytes() >> 20)
            + " MiB, "
            + (space.getUnpagedBytes() >> 20)
            + " unpaged, "
            + pool.getStatistics();
      }
    };
  }
}
