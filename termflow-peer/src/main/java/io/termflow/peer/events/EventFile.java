package io.termflow.peer.events;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The decoded rows of one table, mapped into memory, so that Flink spends no time to fetch or parse
 * them. The files last for one run: TABLE.sql has the definition, TABLE.text the dictionary, and
 * TABLE.rows the block count, an index entry per block and the fixed-width rows. A block is one
 * COPY, sorted by region.
 */
public final class EventFile {
  public static final String TIME_COLUMN = "event_time";
  public static final String REGION_COLUMN = "region_id";
  public static final int ALL_REGIONS = -1;
  static final int REGION_COUNT = 12;

  /** An entry has the scheduled time, the latest event time, and the offsets around each region. */
  static final int INDEX_ENTRY_BYTES = (2 + REGION_COUNT + 1) * Long.BYTES;

  private static final Map<Path, EventFile> OPEN_FILES = new ConcurrentHashMap<>();

  private final List<Column> columns;
  private final List<String> dictionary;
  private final MemorySegment bytes;

  private EventFile(Path prefix) {
    try (FileChannel channel = FileChannel.open(Path.of(prefix + ".rows"))) {
      columns = Column.parseAll(Files.readString(Path.of(prefix + ".sql")));
      dictionary = Files.readAllLines(Path.of(prefix + ".text"));
      bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), Arena.global());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns the file of {@code table}, which is mapped once per process. */
  public static EventFile open(String directory, String table) {
    return OPEN_FILES.computeIfAbsent(Path.of(directory, table), EventFile::new);
  }

  public List<Column> getColumns() {
    return columns;
  }

  public List<String> getDictionary() {
    return dictionary;
  }

  public int getRowBytes() {
    return Column.getRowBytes(columns);
  }

  public int getBlockCount() {
    return (int) getLong(0);
  }

  public long getScheduledNanos(int block) {
    return getIndexField(block, 0);
  }

  public long getLatestEventMillis(int block) {
    return getIndexField(block, 1);
  }

  public long getStartOffset(int block, int region) {
    return getIndexField(block, 2 + (region == ALL_REGIONS ? 0 : region));
  }

  public long getEndOffset(int block, int region) {
    return getIndexField(block, 2 + (region == ALL_REGIONS ? REGION_COUNT : region + 1));
  }

  public long countRows(int region) {
    return IntStream.range(0, getBlockCount())
            .mapToLong(block -> getEndOffset(block, region) - getStartOffset(block, region))
            .sum()
        / getRowBytes();
  }

  public int getInt(long offset) {
    return bytes.get(ValueLayout.JAVA_INT_UNALIGNED, offset);
  }

  public long getLong(long offset) {
    return bytes.get(ValueLayout.JAVA_LONG_UNALIGNED, offset);
  }

  private long getIndexField(int block, int fieldIndex) {
    return getLong((long) block * INDEX_ENTRY_BYTES + (1L + fieldIndex) * Long.BYTES);
  }
}
