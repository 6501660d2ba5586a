package io.termflow.logclient.block;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.NumberedText;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.EncodedVector;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Collects the selected rows of one scan into encoded batches. A large block that is selected
 * entirely is passed on in its stored encoding; other rows are gathered across blocks.
 */
final class ScanOutput {

  private static final int MIN_PASSED_ROW_COUNT = Batch.TARGET_ROW_COUNT / 4;
  private static final int MIN_UNMERGED_ENTRY_COUNT = 256;
  private static final int MAX_PENDING_BYTES = 1 << 20;

  private final List<Integer> columns;
  private final ScanBuffers buffers;
  private final List<EncodedBatch> batches = new ArrayList<>();
  private final List<Selection> pending = new ArrayList<>();
  private boolean hasPendingWeights;
  private int pendingRowCount;
  private long pendingBytes;
  private long byteCount;

  ScanOutput(List<Integer> columns, ScanBuffers buffers) {
    this.columns = columns;
    this.buffers = buffers;
  }

  long getByteCount() {
    return byteCount + pendingBytes;
  }

  void addRows(Block block, Selection selection) {
    int rowCount = selection.getRowCount();
    if (rowCount == 0) {
      return;
    }
    EncodedBatch stored = block.getStored().rows();
    List<byte[]> encodedColumns = new ArrayList<>(columns.size());
    for (int column : columns) {
      encodedColumns.add(stored.columns().get(column));
    }
    EncodedBatch projected = new EncodedBatch(stored.rowCount(), encodedColumns, stored.weights());
    if (rowCount == block.getRowCount()
        && (rowCount >= MIN_PASSED_ROW_COUNT
            || EncodedBatches.countBytes(projected) >= MAX_PENDING_BYTES)) {
      encodePending();
      addBatch(projected);
      return;
    }
    // A reader would have to split a larger batch.
    if (pendingRowCount + rowCount > Batch.TARGET_ROW_COUNT) {
      encodePending();
    }
    pending.add(selection);
    hasPendingWeights |= stored.weights() != null;
    pendingRowCount += rowCount;
    pendingBytes += (long) EncodedBatches.countBytes(projected) * rowCount / stored.rowCount();
    if (pendingBytes >= MAX_PENDING_BYTES) {
      encodePending();
    }
  }

  List<EncodedBatch> finishBatches() {
    encodePending();
    return batches;
  }

  private void addBatch(EncodedBatch batch) {
    batches.add(batch);
    byteCount += EncodedBatches.countBytes(batch);
  }

  private void encodePending() {
    if (pending.isEmpty()) {
      return;
    }
    List<byte[]> encoded = new ArrayList<>(columns.size());
    for (int column : columns) {
      Vector vector =
          pending.getFirst().source().getColumn(column).isLong()
              ? gatherLongs(column)
              : gatherBytes(column);
      encoded.add(EncodedBatches.encodeVector(vector, pendingRowCount, buffers.outputBytes));
    }
    addBatch(new EncodedBatch(pendingRowCount, encoded, encodeWeights()));
    pending.clear();
    hasPendingWeights = false;
    pendingRowCount = 0;
    pendingBytes = 0;
  }

  private Vector gatherLongs(int column) {
    int position = 0;
    for (Selection selection : pending) {
      selection
          .source()
          .getColumn(column)
          .gatherValues(
              ScanBuffers.getRows(selection),
              selection.getRowCount(),
              buffers.outputValues,
              position);
      position += selection.getRowCount();
    }
    return new LongVector(buffers.outputValues, gatherNulls(column));
  }

  private boolean @Nullable [] gatherNulls(int column) {
    boolean[] nulls = null;
    int position = 0;
    for (Selection selection : pending) {
      EncodedVector source = selection.source().getColumn(column);
      if (source.hasNulls()) {
        nulls = nulls == null ? new boolean[pendingRowCount] : nulls;
        source.gatherNulls(
            ScanBuffers.getRows(selection), selection.getRowCount(), nulls, position);
      }
      position += selection.getRowCount();
    }
    return nulls;
  }

  private Vector gatherBytes(int column) {
    long entryCount = 0;
    NumberedText format = getDictionary(pending.getFirst(), column).getFormat();
    for (Selection selection : pending) {
      BytesDictionary dictionary = getDictionary(selection, column);
      entryCount += dictionary.entryCount();
      format = Objects.equals(format, dictionary.getFormat()) ? format : null;
    }
    if (format != null) {
      return gatherNumbers(column, format);
    }
    // Merging the dictionaries takes a hash per entry, and saves little if they are large.
    if (entryCount >= (long) MIN_UNMERGED_ENTRY_COUNT * pending.size()) {
      return buffers.textGatherer.gatherColumn(
          pending, column, buffers.outputValues, gatherNulls(column));
    }
    BytesVectorBuilder builder = new BytesVectorBuilder(pendingRowCount);
    for (Selection selection : pending) {
      builder.appendRange(
          selection
              .source()
              .getColumn(column)
              .gatherRows(
                  ScanBuffers.getRows(selection), selection.getRowCount(), buffers.outputValues),
          0,
          selection.getRowCount());
    }
    return builder.build();
  }

  private Vector gatherNumbers(int column, NumberedText format) {
    int[] numbers = new int[pendingRowCount];
    long[] codes = buffers.outputValues;
    int position = 0;
    for (Selection selection : pending) {
      int rowCount = selection.getRowCount();
      selection
          .source()
          .getColumn(column)
          .gatherValues(ScanBuffers.getRows(selection), rowCount, codes, 0);
      int[] entryNumbers = getDictionary(selection, column).getNumbers();
      for (int row = 0; row < rowCount; row++) {
        numbers[position + row] = entryNumbers[(int) codes[row]];
      }
      position += rowCount;
    }
    return format.createVector(numbers, pendingRowCount, gatherNulls(column));
  }

  private static BytesDictionary getDictionary(Selection selection, int column) {
    return requireNonNull(selection.source().getColumn(column).getDictionary());
  }

  private byte @Nullable [] encodeWeights() {
    if (!hasPendingWeights) {
      return null;
    }
    int position = 0;
    for (Selection selection : pending) {
      EncodedVector weights = selection.source().getWeights();
      if (weights == null) {
        Arrays.fill(buffers.outputValues, position, position + selection.getRowCount(), 1);
      } else {
        weights.gatherValues(
            ScanBuffers.getRows(selection),
            selection.getRowCount(),
            buffers.outputValues,
            position);
      }
      position += selection.getRowCount();
    }
    return EncodedBatches.encodeVector(
        new LongVector(buffers.outputValues, null), pendingRowCount, buffers.outputBytes);
  }
}
