package io.termflow.frontend.backup;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Divides the rows of a partition into batches that depend only on the rows and their offsets, and
 * not on how the log has stored or sent them. Two backups of the same rows thus have equal records.
 */
final class RowAligner {
  private static final int BATCH_ROW_COUNT = 8192;
  private static final long MAX_BATCH_BYTES = 1 << 20;

  private final List<DataType> types;
  private final Consumer<Batch> output;
  private final int maxRowCount;
  private List<VectorBuilder> builders = List.of();
  private int rowCount;
  private long offset;

  RowAligner(List<DataType> types, long startOffset, Consumer<Batch> output) {
    this.types = types;
    this.output = output;
    offset = startOffset;
    maxRowCount =
        Integer.highestOneBit(
            Math.clamp(
                MAX_BATCH_BYTES / Long.BYTES / Math.max(1, types.size()), 1, BATCH_ROW_COUNT));
  }

  void addRows(Batch rows) {
    for (int start = 0; start < rows.rowCount(); ) {
      if (rowCount == 0) {
        builders = types.stream().map(type -> VectorBuilder.create(type, maxRowCount)).toList();
      }
      int limit = Math.min(rows.rowCount(), start + maxRowCount - (int) (offset % maxRowCount));
      int end = appendBytesColumns(rows, start, limit);
      appendLongColumns(rows, start, end);
      rowCount += end - start;
      offset += end - start;
      start = end;
      if (offset % maxRowCount == 0 || countDataBytes() >= MAX_BATCH_BYTES) {
        flushRows();
      }
    }
  }

  void flushRows() {
    if (rowCount > 0) {
      output.accept(
          new Batch(rowCount, builders.stream().map(VectorBuilder::build).toList(), null));
      rowCount = 0;
    }
  }

  /** Returns the end of the appended rows, which is below {@code limit} if the batch is full. */
  private int appendBytesColumns(Batch rows, int start, int limit) {
    int[] columns =
        IntStream.range(0, types.size()).filter(column -> !types.get(column).isLong()).toArray();
    for (int row = start; columns.length > 0 && row < limit; row++) {
      long dataBytes = 0;
      for (int column : columns) {
        BytesVector values = (BytesVector) rows.getColumn(column);
        BytesVectorBuilder builder = (BytesVectorBuilder) builders.get(column);
        if (values.isNull(row)) {
          builder.appendNull();
        } else {
          builder.appendBytes(values.dictionary().data(), values.getStart(row), values.getEnd(row));
        }
        dataBytes += builder.getDataLength();
      }
      if (dataBytes >= MAX_BATCH_BYTES) {
        return row + 1;
      }
    }
    return limit;
  }

  /** The value of a NULL row is unspecified, so it is not copied. */
  private void appendLongColumns(Batch rows, int start, int end) {
    for (int column = 0; column < types.size(); column++) {
      if (rows.getColumn(column) instanceof LongVector values) {
        VectorBuilder builder = builders.get(column);
        int runStart = start;
        for (int row = start; values.nulls() != null && row < end; row++) {
          if (values.isNull(row)) {
            builder.appendRange(values, runStart, row);
            builder.appendNull();
            runStart = row + 1;
          }
        }
        builder.appendRange(values, runStart, end);
      }
    }
  }

  private long countDataBytes() {
    return builders.stream()
        .mapToLong(
            builder -> builder instanceof BytesVectorBuilder bytes ? bytes.getDataLength() : 0)
        .sum();
  }
}
