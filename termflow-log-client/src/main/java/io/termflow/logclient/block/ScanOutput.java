package io.termflow.logclient.block;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.codec.EncodedVector;
import io.termflow.core.codec.VectorGatherer;
import io.termflow.logclient.EncodedBatches;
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

  private final int[] columns;
  private final ScanBuffers buffers;
  private final List<EncodedBatch> batches = new ArrayList<>();
  private final List<Selection> pending = new ArrayList<>();
  private boolean hasPendingWeights;
  private int pendingRowCount;
  private long pendingBytes;
  private long byteCount;

  ScanOutput(List<Integer> columns, ScanBuffers buffers) {
    this.columns = new int[columns.size()];
    Arrays.setAll(this.columns, columns::get);
    this.buffers = buffers;
  }

  long getByteCount() {
    return byteCount + pendingBytes;
  }

  /** Returns the encoded size of this scan's columns in {@code block}. */
  long countColumnBytes(Block block) {
    long columnBytes = 0;
    for (int column : columns) {
      columnBytes += block.getColumnBytes(column);
    }
    return columnBytes;
  }

  void addRows(Block block, Selection selection) {
    int rowCount = selection.getRowCount();
    if (rowCount == 0) {
      return;
    }
    EncodedBatch stored = block.getStored().rows();
    long projectedBytes =
        countColumnBytes(block) + (stored.weights() instanceof byte[] weights ? weights.length : 0);
    if (rowCount == block.getRowCount()
        && (rowCount >= MIN_PASSED_ROW_COUNT || projectedBytes >= MAX_PENDING_BYTES)) {
      encodePending();
      List<byte[]> encoded = new ArrayList<>(columns.length);
      for (int column : columns) {
        encoded.add(stored.columns().get(column));
      }
      addBatch(new EncodedBatch(rowCount, encoded, stored.weights()));
      return;
    }
    // A reader would have to split a larger batch.
    if (pendingRowCount + rowCount > Batch.TARGET_ROW_COUNT) {
      encodePending();
    }
    pending.add(selection);
    hasPendingWeights |= stored.weights() != null;
    pendingRowCount += rowCount;
    pendingBytes += projectedBytes * rowCount / stored.rowCount();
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
    List<byte[]> encoded = new ArrayList<>(columns.length);
    List<VectorGatherer.Part> parts = new ArrayList<>(pending.size());
    for (int column : columns) {
      parts.clear();
      for (Selection selection : pending) {
        parts.add(
            new VectorGatherer.Part(
                selection.source().getColumn(column),
                ScanBuffers.getRows(selection),
                selection.getRowCount()));
      }
      buffers.outputBytes.truncate(0);
      buffers.gatherer.writeVector(buffers.outputBytes, parts);
      encoded.add(buffers.outputBytes.toByteArray());
    }
    addBatch(new EncodedBatch(pendingRowCount, encoded, encodeWeights()));
    pending.clear();
    hasPendingWeights = false;
    pendingRowCount = 0;
    pendingBytes = 0;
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
