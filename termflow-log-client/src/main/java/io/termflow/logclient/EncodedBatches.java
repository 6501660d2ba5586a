package io.termflow.logclient;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.codec.BatchCodec;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.RecordCodec;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.EncodedRows;
import io.termflow.protocol.message.LogMessage.StateRows;
import java.util.ArrayList;
import java.util.List;

/** Converts between batches and the form in which the log stores and sends them. */
public final class EncodedBatches {
  /** The largest batch that a statement is divided into. */
  public static final int MAX_ROW_COUNT = 2 * Batch.TARGET_ROW_COUNT;

  private static final long MAX_BATCH_BYTES = 2 << 20;

  private EncodedBatches() {}

  /** Encodes the rows of a statement, merging small batches and dividing large ones. */
  public static List<EncodedBatch> encodeRows(List<Batch> batches) {
    List<EncodedBatch> encoded = new ArrayList<>();
    List<Batch> group = new ArrayList<>();
    int groupRowCount = 0;
    long groupBytes = 0;
    for (Batch batch : batches) {
      if (batch.rowCount() == 0) {
        continue;
      }
      long rowBytes = 1 + batch.estimateBytes() / batch.rowCount();
      int step = Math.clamp(MAX_BATCH_BYTES / rowBytes, 1, MAX_ROW_COUNT);
      for (int start = 0; start < batch.rowCount(); start += step) {
        int rowCount = Math.min(step, batch.rowCount() - start);
        if (!group.isEmpty()
            && (groupRowCount + rowCount > MAX_ROW_COUNT
                || groupBytes + rowCount * rowBytes > MAX_BATCH_BYTES)) {
          encoded.add(encodeBatch(Batch.concatenate(group)));
          group.clear();
          groupRowCount = 0;
          groupBytes = 0;
        }
        group.add(batch.slice(start, start + rowCount));
        groupRowCount += rowCount;
        groupBytes += rowCount * rowBytes;
      }
    }
    if (!group.isEmpty()) {
      encoded.add(encodeBatch(Batch.concatenate(group)));
    }
    return encoded;
  }

  public static byte[] encodePayload(List<EncodedBatch> encoded) {
    ByteWriter output = new ByteWriter((int) countBytes(encoded) + 256);
    RecordCodec.write(output, EncodedRows.class, new EncodedRows(encoded));
    return output.toByteArray();
  }

  public static List<EncodedBatch> decodePayload(byte[] payload) {
    return RecordCodec.decode(EncodedRows.class, payload).batches();
  }

  public static EncodedBatch encodeBatch(Batch batch) {
    ByteWriter scratch = new ByteWriter(Long.BYTES * batch.rowCount() + 32);
    List<byte[]> columns = new ArrayList<>(batch.columns().size());
    for (Vector column : batch.columns()) {
      scratch.truncate(0);
      BatchCodec.writeCompactVector(scratch, column, batch.rowCount());
      columns.add(scratch.toByteArray());
    }
    long[] weights = batch.weights();
    return new EncodedBatch(
        batch.rowCount(),
        columns,
        weights == null
            ? null
            : encodeVector(new LongVector(weights, null), batch.rowCount(), scratch));
  }

  /** Overwrites the content of {@code scratch}. */
  public static byte[] encodeVector(Vector vector, int rowCount, ByteWriter scratch) {
    scratch.truncate(0);
    BatchCodec.writeVector(scratch, vector, rowCount);
    return scratch.toByteArray();
  }

  /** Appends a constant column for each of {@code missingValues} that {@code batch} lacks. */
  public static EncodedBatch addMissingColumns(
      EncodedBatch batch, List<Expression.Literal> missingValues) {
    List<byte[]> columns = new ArrayList<>(batch.columns());
    while (columns.size() < missingValues.size()) {
      Expression.Literal literal = missingValues.get(columns.size());
      Batch row = Batch.fromRows(List.of(literal.type()), List.of(List.of(literal.value())));
      columns.addAll(
          encodeBatch(row.gather(new int[batch.rowCount()], batch.rowCount())).columns());
    }
    return new EncodedBatch(batch.rowCount(), columns, batch.weights());
  }

  public static Batch decodeBatch(EncodedBatch batch) {
    List<Vector> columns = new ArrayList<>(batch.columns().size());
    for (byte[] column : batch.columns()) {
      columns.add(decodeVector(column, batch.rowCount()));
    }
    byte[] weights = batch.weights();
    return new Batch(
        batch.rowCount(),
        columns,
        weights == null ? null : ((LongVector) decodeVector(weights, batch.rowCount())).values());
  }

  public static Vector decodeVector(byte[] bytes, int rowCount) {
    return BatchCodec.readVector(new ByteReader(bytes), rowCount);
  }

  public static int countBytes(EncodedBatch batch) {
    byte[] weights = batch.weights();
    int byteCount = weights == null ? 0 : weights.length;
    if (batch.state() instanceof StateRows(byte[] indexes, EncodedBatch rows)) {
      byteCount += indexes.length + countBytes(rows);
    }
    for (byte[] column : batch.columns()) {
      byteCount += column.length;
    }
    return byteCount;
  }

  public static long countBytes(List<EncodedBatch> batches) {
    long byteCount = 0;
    for (EncodedBatch batch : batches) {
      byteCount += countBytes(batch);
    }
    return byteCount;
  }
}
