package io.termflow.peer.events;

import io.termflow.benchmark.workload.CsvBuffer;
import io.termflow.benchmark.workload.Schema;
import io.termflow.benchmark.workload.Step;
import io.termflow.benchmark.workload.StepSource;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Converts the COPYs of a workload to {@link EventFile}s. Other statements are left out. */
public final class EventFileWriter {
  static final Instant LOAD_START = Instant.parse("2030-01-01T00:00:00Z");

  private final List<Column> columns;
  private final int rowBytes;
  private final int regionIndex;
  private final int timeIndex;
  private final Map<String, Integer> codes = new ConcurrentHashMap<>();
  private final AtomicInteger nextCode = new AtomicInteger();

  private EventFileWriter(List<Column> columns) {
    this.columns = columns;
    rowBytes = Column.getRowBytes(columns);
    regionIndex = Column.findIndex(columns, EventFile.REGION_COLUMN);
    timeIndex = Column.findIndex(columns, EventFile.TIME_COLUMN);
  }

  /**
   * Writes every table. The CSV must be as the generators write it: unquoted, with times in UTC.
   */
  public static void writeTables(Schema schema, StepSource source, Path directory)
      throws IOException {
    for (Schema.Table table : schema.tables()) {
      Files.writeString(directory.resolve(table.name() + ".sql"), table.definition());
      new EventFileWriter(Column.parseAll(table.definition()))
          .writeTable(table.name(), source, directory);
    }
  }

  private void writeTable(String table, StepSource source, Path directory) throws IOException {
    List<Step> steps =
        source.getSteps().stream()
            .filter(step -> step.isCopy() && step.table().equals(table))
            .toList();
    ByteBuffer index =
        allocateBuffer(Long.BYTES + steps.size() * EventFile.INDEX_ENTRY_BYTES)
            .putLong(0, steps.size());
    long[] offsets = new long[steps.size() + 1];
    offsets[0] = index.capacity();
    for (int block = 0; block < steps.size(); block++) {
      offsets[block + 1] = offsets[block] + (long) steps.get(block).rowCount() * rowBytes;
    }
    try (FileChannel channel =
        FileChannel.open(
            directory.resolve(table + ".rows"),
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE)) {
      IntStream.range(0, steps.size())
          .parallel()
          .forEach(
              block -> {
                try {
                  var csv = new CsvBuffer();
                  source.writePayload(steps.get(block), LOAD_START, csv);
                  ByteBuffer entry =
                      index
                          .slice(
                              Long.BYTES + block * EventFile.INDEX_ENTRY_BYTES,
                              EventFile.INDEX_ENTRY_BYTES)
                          .order(ByteOrder.nativeOrder());
                  entry.putLong(steps.get(block).scheduledNanos());
                  writeFully(
                      channel,
                      sortRows(
                          parseRows(csv.getBytes(), steps.get(block).rowCount()),
                          offsets[block],
                          entry),
                      offsets[block]);
                } catch (IOException failure) {
                  throw new UncheckedIOException(failure);
                }
              });
      writeFully(channel, index, 0);
    }
    Files.write(
        directory.resolve(table + ".text"),
        codes.entrySet().stream()
            .sorted(Map.Entry.comparingByValue())
            .map(Map.Entry::getKey)
            .toList());
  }

  private ByteBuffer parseRows(byte[] csv, int rowCount) {
    ByteBuffer rows = allocateBuffer(rowCount * rowBytes);
    for (int row = 0, start = 0; row < rowCount; row++) {
      for (Column column : columns) {
        int end = start;
        while (csv[end] != ',' && csv[end] != '\n') {
          end++;
        }
        if (column.kind().byteCount == Integer.BYTES) {
          rows.putInt(start == end ? Integer.MIN_VALUE : (int) parseField(column, csv, start, end));
        } else {
          rows.putLong(start == end ? Long.MIN_VALUE : parseField(column, csv, start, end));
        }
        start = end + 1;
      }
    }
    return rows;
  }

  private long parseField(Column column, byte[] csv, int start, int end) {
    return switch (column.kind()) {
      case INTEGER, SCALED_LONG -> parseDigits(csv, start, end);
      case DICTIONARY_CODE ->
          encodeText(new String(csv, start, end - start, StandardCharsets.UTF_8));
      case DOUBLE -> {
        double divisor = 1;
        for (int index = end - 1; csv[index] != '.'; index--) {
          divisor *= 10;
        }
        yield Double.doubleToRawLongBits(parseDigits(csv, start, end) / divisor);
      }
      case EPOCH_MILLIS -> {
        int date = (int) parseDigits(csv, start, start + 10);
        long minutes =
            LocalDate.of(date / 10_000, date / 100 % 100, date % 100).toEpochDay() * 1440
                + parseDigits(csv, start + 11, start + 13) * 60
                + parseDigits(csv, start + 14, start + 16);
        yield minutes * 60_000 + parseDigits(csv, start + 17, start + 23);
      }
    };
  }

  private int encodeText(String text) {
    Integer code = codes.get(text);
    return code != null ? code : codes.computeIfAbsent(text, _ -> nextCode.getAndIncrement());
  }

  /** Returns the number that the sign and digits form; other characters are skipped. */
  private static long parseDigits(byte[] csv, int start, int end) {
    long value = 0;
    for (int index = start; index < end; index++) {
      if (csv[index] >= '0') {
        value = value * 10 + (csv[index] - '0');
      }
    }
    return csv[start] == '-' ? -value : value;
  }

  /** Returns {@code rows} sorted by region, and completes the block's index entry. */
  private ByteBuffer sortRows(ByteBuffer rows, long fileOffset, ByteBuffer entry) {
    int[] starts = new int[EventFile.REGION_COUNT + 1];
    long latestMillis = 0;
    for (int offset = 0; offset < rows.capacity(); offset += rowBytes) {
      starts[getRegion(rows, offset) + 1] += rowBytes;
      if (timeIndex >= 0) {
        latestMillis =
            Math.max(latestMillis, rows.getLong(offset + columns.get(timeIndex).offset()));
      }
    }
    entry.putLong(latestMillis).putLong(fileOffset);
    for (int region = 1; region < starts.length; region++) {
      starts[region] += starts[region - 1];
      entry.putLong(fileOffset + starts[region]);
    }
    ByteBuffer sorted = allocateBuffer(rows.capacity());
    for (int offset = 0; offset < rows.capacity(); offset += rowBytes) {
      int region = getRegion(rows, offset);
      sorted.put(starts[region], rows, offset, rowBytes);
      starts[region] += rowBytes;
    }
    return sorted;
  }

  private int getRegion(ByteBuffer rows, int rowOffset) {
    return regionIndex < 0 ? 0 : rows.getInt(rowOffset + columns.get(regionIndex).offset());
  }

  private static ByteBuffer allocateBuffer(int byteCount) {
    return ByteBuffer.allocate(byteCount).order(ByteOrder.nativeOrder());
  }

  private static void writeFully(FileChannel channel, ByteBuffer bytes, long fileOffset)
      throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes, fileOffset + bytes.position());
    }
  }
}
