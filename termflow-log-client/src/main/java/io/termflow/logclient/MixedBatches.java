package io.termflow.logclient;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.StateRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Divides and joins stored batches, which can have {@link StateRows} between the table's rows. Each
 * of both kinds has an offset, and keeps it.
 */
public final class MixedBatches {
  private static final EncodedBatch EMPTY = new EncodedBatch(0, List.of(), null);

  private MixedBatches() {}

  /** Encodes batches that have only state rows. */
  public static List<EncodedBatch> encodeState(List<Batch> batches) {
    List<EncodedBatch> encoded = new ArrayList<>();
    for (EncodedBatch state : EncodedBatches.encodeRows(batches)) {
      BitSet indexes = new BitSet();
      indexes.set(0, state.rowCount());
      encoded.add(combineParts(EMPTY, state, indexes));
    }
    return encoded;
  }

  /** Returns the state rows of {@code batch}, or else the table's rows. Either can be empty. */
  public static EncodedBatch selectPart(EncodedBatch batch, boolean isState) {
    StateRows state = batch.state();
    if (state == null) {
      return isState ? EMPTY : batch;
    }
    return isState
        ? state.rows()
        : new EncodedBatch(
            batch.rowCount() - state.rows().rowCount(), batch.columns(), batch.weights());
  }

  /** Returns how many rows of one part precede {@code index} of {@code batch}. */
  public static int countPartRows(EncodedBatch batch, boolean isState, int index) {
    int stateCount = batch.state() == null ? 0 : getIndexes(batch).get(0, index).cardinality();
    return isState ? stateCount : index - stateCount;
  }

  public static EncodedBatch sliceBatch(EncodedBatch batch, int startIndex, int endIndex) {
    return combineParts(
        slicePart(batch, false, startIndex, endIndex),
        slicePart(batch, true, startIndex, endIndex),
        getIndexes(batch).get(startIndex, endIndex));
  }

  /** The batches that have rows of the table must have the same columns. */
  public static EncodedBatch concatenateBatches(List<EncodedBatch> batches) {
    BitSet indexes = new BitSet();
    int rowCount = 0;
    for (EncodedBatch batch : batches) {
      int startIndex = rowCount;
      getIndexes(batch).stream().forEach(index -> indexes.set(startIndex + index));
      rowCount += batch.rowCount();
    }
    return combineParts(concatenateParts(batches, false), concatenateParts(batches, true), indexes);
  }

  private static EncodedBatch slicePart(
      EncodedBatch batch, boolean isState, int startIndex, int endIndex) {
    int startRow = countPartRows(batch, isState, startIndex);
    int endRow = countPartRows(batch, isState, endIndex);
    return startRow == endRow
        ? EMPTY
        : EncodedBatches.encodeBatch(
            EncodedBatches.decodeBatch(selectPart(batch, isState)).slice(startRow, endRow));
  }

  private static EncodedBatch concatenateParts(List<EncodedBatch> batches, boolean isState) {
    List<Batch> parts =
        batches.stream()
            .map(batch -> selectPart(batch, isState))
            .filter(part -> part.rowCount() > 0)
            .map(EncodedBatches::decodeBatch)
            .toList();
    return parts.isEmpty() ? EMPTY : EncodedBatches.encodeBatch(Batch.concatenate(parts));
  }

  private static EncodedBatch combineParts(EncodedBatch rows, EncodedBatch state, BitSet indexes) {
    return state.rowCount() == 0
        ? rows
        : new EncodedBatch(
            rows.rowCount() + state.rowCount(),
            rows.columns(),
            rows.weights(),
            new StateRows(indexes.toByteArray(), state));
  }

  private static BitSet getIndexes(EncodedBatch batch) {
    return batch.state() == null
        ? new BitSet()
        : BitSet.valueOf(requireNonNull(batch.state()).indexes());
  }
}
