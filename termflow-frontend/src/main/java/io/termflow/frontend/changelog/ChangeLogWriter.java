package io.termflow.frontend.changelog;

import io.termflow.connector.sink.RowChanges;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.DiskFormat;
import io.termflow.core.codec.RecordCodec;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.LogMessage.Continuation;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.ConnectorPosition;
import io.termflow.protocol.model.EpochCursor;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Appends steps to a change log. After an exception, it must be replaced by a new one. */
final class ChangeLogWriter {
  private static final String PRODUCER = "recorder";

  private final ClusterGateway cluster;
  private final Relation.Table table;
  private final long writeBytes;
  private final long recorderId = ThreadLocalRandom.current().nextLong();
  private final List<List<Value>> pendingRows = new ArrayList<>();
  private long pendingBytes;
  private int frameIndex;
  private RecorderPosition position;

  ChangeLogWriter(
      ClusterGateway cluster, ChangeLog log, ChangeLogReader.Bounds bounds, long writeBytes) {
    this.writeBytes = writeBytes;
    this.cluster = cluster;
    table = log.toTable();
    position = bounds.position().abandonIncompleteStep(bounds.startOffset());
  }

  RecorderPosition getPosition() {
    return position;
  }

  boolean hasOpenStep() {
    return frameIndex > 0;
  }

  void addChanges(ChangeStep step, RowChanges changes) {
    int rowCount = changes.getLatestRows().rowCount();
    if (rowCount > 1 && changes.estimateBytes() > writeBytes) {
      addChanges(step, changes.sliceRows(0, rowCount / 2));
      addChanges(step, changes.sliceRows(rowCount / 2, rowCount));
      return;
    }
    addFrame(step, changes, null);
    if (pendingBytes >= writeBytes) {
      writeFrames(position.lastStep(), position.completeOffset(), position.hasConflict());
    }
  }

  void finishStep(ChangeStep step) {
    addFrame(step, null, null);
    writeFrames(step.to(), position.endOffset() + pendingRows.size(), false);
    frameIndex = 0;
  }

  void writeConflict(ChangeStep step, String conflict) {
    addFrame(step, null, conflict);
    writeFrames(position.lastStep(), position.endOffset() + pendingRows.size(), true);
    frameIndex = 0;
  }

  private void addFrame(ChangeStep step, @Nullable RowChanges changes, @Nullable String conflict) {
    byte[] frame =
        DiskFormat.CHANGE_LOG.encodeRecord(
            ChangeFrame.class,
            new ChangeFrame(
                recorderId,
                position.byteCount() + pendingBytes,
                step,
                frameIndex++,
                changes,
                conflict),
            changes == null ? 128 : (int) changes.estimateBytes());
    pendingRows.add(List.of(Value.of(frame)));
    pendingBytes += frame.length;
  }

  /** The frame of a wide row is not copied. */
  private Batch createBatch() {
    if (pendingRows.size() > 1) {
      return Batch.fromRows(table.getColumnTypes(), pendingRows);
    }
    byte[] frame = pendingRows.getFirst().getFirst().getBytes();
    var dictionary = new BytesDictionary(frame, new int[] {0, frame.length}, 1);
    return new Batch(1, List.of(new BytesVector(new int[] {0}, dictionary, null)), null);
  }

  private void writeFrames(
      @Nullable EpochCursor lastStep, long completeOffset, boolean hasConflict) {
    RecorderPosition next =
        new RecorderPosition(
            position.sequence() + 1,
            lastStep,
            completeOffset,
            position.endOffset() + pendingRows.size(),
            position.byteCount() + pendingBytes,
            position.abandoned(),
            hasConflict,
            pendingBytes <= 2 * writeBytes
                ? position.largeWrites()
                : new RecorderPosition.LargeWrites(
                    position.endOffset() + pendingRows.size(),
                    Math.max(pendingBytes, position.largeWrites().maxBytes())));
    // With the id, the log refuses an equal write of another recorder, and does not take it for a
    // retry.
    ByteWriter encoded = DiskFormat.CHANGE_LOG.createOutput(128);
    RecordCodec.write(encoded, RecorderPosition.class, next);
    encoded.writeLong(recorderId);
    cluster.write(
        table,
        new InsertRows(List.of(createBatch()), null, "UTC"),
        new WriteId(
            PRODUCER,
            next.sequence(),
            new Continuation(
                position.sequence(),
                0,
                new ConnectorPosition(
                    ConnectorPosition.LEGACY_VERSION + 1, encoded.toByteArray()))));
    position = next;
    pendingRows.clear();
    pendingBytes = 0;
  }
}
