package io.termflow.dataflow.state;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A list of row ranges of segments that have the same columns. */
public final class SegmentRuns {
  /** Looking for repeated values does not pay in a shorter run. */
  private static final int MIN_DEDUPLICATED_ROW_COUNT = Thresholds.selectValue(32, 2);

  private record Run(Segment segment, int start, int end) {}

  private final List<Run> runs = new ArrayList<>();
  private int rowCount;
  private long byteCount;

  /** Keeps the compiler from eliminating the loads that prefetch. */
  @SuppressWarnings("unused")
  private int prefetchChecksum;

  public void addRun(Segment segment, int startRow, int endRow) {
    if (startRow < endRow) {
      runs.add(new Run(segment, startRow, endRow));
      rowCount += endRow - startRow;
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Counts memory that the runs hold, or that reading them allocates. */
  public void addBytes(long addedBytes) {
    byteCount += addedBytes;
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the rows at the ascending {@code positions[0..count)}. */
  public SegmentRuns selectRows(int[] positions, int count) {
    SegmentRuns selection = new SegmentRuns();
    int index = 0;
    int runPosition = 0;
    for (Run run : runs) {
      int endPosition = runPosition + run.end - run.start;
      while (index < count && positions[index] < endPosition) {
        int first = positions[index];
        int end = first;
        for (; index < count && end < endPosition && positions[index] == end; index++) {
          end++;
        }
        selection.addRun(
            run.segment, run.start + first - runPosition, run.start + end - runPosition);
      }
      runPosition = endPosition;
    }
    return selection;
  }

  /** Requires at least one row. */
  public Vector readColumn(int column) {
    long[] values = readPart(column, Segment.VALUES);
    boolean[] nulls = null;
    if (runs.stream().anyMatch(run -> run.segment.hasPart(column, Segment.NULL_FLAGS))) {
      long[] flags = readPart(column, Segment.NULL_FLAGS);
      nulls = new boolean[rowCount];
      for (int position = 0; position < rowCount; position++) {
        nulls[position] = flags[position] != 0;
      }
    }
    if (runs.getFirst().segment.hasPart(column, Segment.ENTRY_BYTES)) {
      return readEntries(column, values, nulls);
    }
    int position = 0;
    for (Run run : runs) {
      int scale = run.segment.getDecimalScale(column);
      int endPosition = position + run.end - run.start;
      if (scale != DecimalDoubles.NO_SCALE) {
        DecimalDoubles.decodeWords(values, position, endPosition, scale);
      }
      position = endPosition;
    }
    return new LongVector(values, nulls);
  }

  private long[] readPart(int column, int part) {
    PackedLongs[] parts = openParts(column, part);
    long[] values = new long[rowCount];
    int position = 0;
    for (int index = 0; index < parts.length; index++) {
      Run run = runs.get(index);
      if (parts[index] != null) {
        parts[index].readValues(run.start, run.end, values, position);
      }
      position += run.end - run.start;
    }
    return values;
  }

  /** Opening them apart from the reads keeps that loop short, so its cache misses overlap. */
  private PackedLongs[] openParts(int column, int part) {
    PackedLongs[] parts = new PackedLongs[runs.size()];
    for (int index = 0; index < parts.length; index++) {
      Segment segment = runs.get(index).segment;
      if (segment.hasPart(column, part)) {
        parts[index] = segment.openPart(column, part);
      }
    }
    return parts;
  }

  private Vector readEntries(int column, long[] segmentCodes, boolean @Nullable [] nulls) {
    PackedLongs[] parts = openParts(column, Segment.ENTRY_STARTS);
    if (findCommonFormat(column, parts) instanceof NumberedText format) {
      return format.createVector(segmentCodes, rowCount, nulls);
    }
    for (int index = 0, first = 0; index < parts.length; index++) {
      Run run = runs.get(index);
      if (parts[index] != null) {
        prefetchChecksum +=
            run.segment.prefetchEntry(column, parts[index], (int) segmentCodes[first]);
      }
      first += run.end - run.start;
    }
    EntryCopier copier = new EntryCopier(segmentCodes);
    for (int index = 0; index < parts.length; index++) {
      Run run = runs.get(index);
      if (parts[index] == null) {
        copier.formatNumbers(run.segment.getFormat(column), run.end - run.start);
      } else {
        copier.copyEntries(run, column, parts[index]);
      }
    }
    return new BytesVector(
        copier.codes,
        new BytesDictionary(copier.bytes.getBuffer(), copier.offsets, copier.entryCount),
        nulls);
  }

  private @Nullable NumberedText findCommonFormat(int column, PackedLongs[] entryStarts) {
    if (Arrays.stream(entryStarts).anyMatch(Objects::nonNull)) {
      return null;
    }
    NumberedText format = runs.getFirst().segment.getFormat(column);
    return runs.stream().allMatch(run -> run.segment.getFormat(column).equals(format))
        ? format
        : null;
  }

  /** Builds one dictionary from the codes or numbers of consecutive runs. */
  private static final class EntryCopier {
    private final long[] segmentCodes;
    private final ByteWriter bytes = new ByteWriter(256);
    private final int[] offsets;
    private final int[] codes;
    private int entryCount;
    private int position;

    EntryCopier(long[] segmentCodes) {
      this.segmentCodes = segmentCodes;
      codes = new int[segmentCodes.length];
      offsets = new int[segmentCodes.length + 1];
    }

    void formatNumbers(NumberedText format, int count) {
      int[] numbers = new int[count];
      for (int index = 0; index < count; index++) {
        numbers[index] = (int) segmentCodes[position];
        codes[position++] = entryCount;
        offsets[entryCount + 1] = offsets[entryCount] + format.getLength();
        entryCount++;
      }
      bytes.writeRaw(format.formatValues(numbers, count), 0, count * format.getLength());
    }

    void copyEntries(Run run, int column, PackedLongs starts) {
      int[] codesPlusOne =
          run.end - run.start < MIN_DEDUPLICATED_ROW_COUNT
              ? null
              : new int[(int) run.segment.openPart(column, Segment.VALUES).maximum + 1];
      int endPosition = position + run.end - run.start;
      for (int row = position; row < endPosition; row++) {
        int segmentCode = (int) segmentCodes[row];
        if (codesPlusOne != null && codesPlusOne[segmentCode] != 0) {
          codes[row] = codesPlusOne[segmentCode] - 1;
          continue;
        }
        run.segment.copyEntry(column, starts, segmentCode, bytes);
        codes[row] = entryCount++;
        offsets[entryCount] = bytes.getLength();
        if (codesPlusOne != null) {
          codesPlusOne[segmentCode] = entryCount;
        }
      }
      position = endPosition;
    }
  }
}
