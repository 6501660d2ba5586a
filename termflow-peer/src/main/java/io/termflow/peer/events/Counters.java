package io.termflow.peer.events;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Memory that the driver shares with Flink's processes. The driver advances the clock of the input;
 * each source task publishes its position, and each sink task its row count.
 */
public final class Counters {
  public static final int MAX_PARALLELISM = 64;
  private static final int MAX_GROUP_COUNT = 8192;
  private static final int COUNTER_BYTES = 64;
  private static final VarHandle LONG = ValueLayout.JAVA_LONG.varHandle();
  private static final Map<String, Counters> OPEN_FILES = new ConcurrentHashMap<>();

  private final MemorySegment bytes;
  private final AtomicInteger nextGroup = new AtomicInteger(1);

  private Counters(String directory) {
    try (FileChannel channel =
        FileChannel.open(
            Path.of(directory, "counters"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE)) {
      bytes =
          channel.map(
              FileChannel.MapMode.READ_WRITE, 0, getOffset(MAX_GROUP_COUNT, 0), Arena.global());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public static Counters open(String directory) {
    return OPEN_FILES.computeIfAbsent(directory, Counters::new);
  }

  /** Reserves one counter for each task of an operator. Only the driver may call it. */
  public int allocateGroup() {
    return nextGroup.getAndIncrement();
  }

  /** Returns the time before which scheduled input may be read. */
  public long getClockNanos() {
    return getValue(0, 0);
  }

  public void setClockNanos(long nanos) {
    setValue(0, 0, nanos);
  }

  public long getValue(int group, int task) {
    return (long) LONG.getOpaque(bytes, getOffset(group, task));
  }

  public void setValue(int group, int task, long value) {
    LONG.setOpaque(bytes, getOffset(group, task), value);
  }

  /** Returns the values that the group's tasks have set, which are not 0. */
  public LongStream getValues(int group) {
    return IntStream.range(0, MAX_PARALLELISM)
        .mapToLong(task -> getValue(group, task))
        .filter(value -> value != 0);
  }

  private static long getOffset(int group, int task) {
    return ((long) group * MAX_PARALLELISM + task) * COUNTER_BYTES;
  }
}
