package io.termflow.log.scan;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.EncodedVector;
import io.termflow.log.client.EncodedBatches;
import io.termflow.log.state.Block;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the selected rows of one scan into encoded batches. A large block that is selected
 * entirely is passed on in its stored encoding; other rows are gathered across blocks.
 */
final class ScanOutput {

  private static final int MIN_PASSED_ROW_COUNT = Batch.TARGET_ROW_COUNT / 4;
  private static final int MAX_PENDING_BYTES = 1 << 20;

  private record Selection(Block block, int[] rows, int rowCount) {}

  private final List<Integer> columns;
  private final ScanBuffers buffers;
  private final List<EncodedBatch> batches = new ArrayList<>();
  private final List<Selection> pending = new ArrayList<>();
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

  void addRows(Block block, int[] rows) {
    boolean isWholeBlock = rows == CompiledFilter.ALL_ROWS;
    int rowCount = isWholeBlock ? block.getRowCount() : rows.length;
    if (rowCount == 0) {
      return;
    }
    EncodedBatch stored = block.getStored().rows();
    List<byte[]> encodedColumns = new ArrayList<>(columns.size());
    for (int column : columns) {
      encodedColumns.add(stored.columns().get(column));
    }
    EncodedBatch projected = new EncodedBatch(stored.rowCount(), encodedColumns, stored.weights());
    if (isWholeBlock && rowCount >= MIN_PASSED_ROW_COUNT) {
      encodePending();
      addBatch(projected);
      return;
    }
    pending.add(new Selection(block, isWholeBlock ? ScanBuffers.ASCENDING_ROWS : rows, rowCount));
    pendingRowCount += rowCount;
    pendingBytes += (long) EncodedBatches.countBytes(projected) * rowCount / stored.rowCount();
    if (pendingRowCount >= Batch.TARGET_ROW_COUNT || pendingBytes >= MAX_PENDING_BYTES) {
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
          pending.getFirst().block().getColumn(column).isLong()
              ? gatherLongs(column)
              : gatherBytes(column);
      encoded.add(EncodedBatches.encodeVector(vector, pendingRowCount, buffers.outputBytes));
    }
    addBatch(new EncodedBatch(pendingRowCount, encoded, encodeWeights()));
    pending.clear();
    pendingRowCount = 0;
    pendingBytes = 0;
  }

  private Vector gatherLongs(int column) {
    boolean[] nulls = null;
    int position = 0;
    for (Selection selection : pending) {
      EncodedVector source = selection.block().getColumn(column);
      source.gatherValues(selection.rows(), selection.rowCount(), buffers.outputValues, position);
      if (source.hasNulls()) {
        nulls = nulls == null ? new boolean[pendingRowCount] : nulls;
        source.gatherNulls(selection.rows(), selection.rowCount(), nulls, position);
      }
      position += selection.rowCount();
    }
    return new LongVector(buffers.outputValues, nulls);
  }

  private Vector gatherBytes(int column) {
    BytesVectorBuilder builder = new BytesVectorBuilder(pendingRowCount);
    for (Selection selection : pending) {
      builder.appendRange(
          selection
              .block()
              .getColumn(column)
              .gatherRows(selection.rows(), selection.rowCount(), buffers.outputValues),
          0,
          selection.rowCount());
    }
    return builder.build();
  }

  private byte @Nullable [] encodeWeights() {
    boolean hasWeights = false;
    for (Selection selection : pending) {
      hasWeights |= selection.block().getStored().rows().weights() != null;
    }
    if (!hasWeights) {
      return null;
    }
    int position = 0;
    for (Selection selection : pending) {
      EncodedVector weights = selection.block().getWeights();
      if (weights == null) {
        Arrays.fill(buffers.outputValues, position, position + selection.rowCount(), 1);
      } else {
        weights.gatherValues(
            selection.rows(), selection.rowCount(), buffers.outputValues, position);
      }
      position += selection.rowCount();
    }
    return EncodedBatches.encodeVector(
        new LongVector(buffers.outputValues, null), pendingRowCount, buffers.outputBytes);
  }
}
