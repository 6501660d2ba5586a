package io.termflow.frontend.changelog;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Batch;
import io.termflow.core.codec.DiskFormat;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.cluster.Cancellation;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.protocol.message.LogMessage.LogPositions;
import io.termflow.protocol.message.LogMessage.PartitionData;
import io.termflow.protocol.message.LogMessage.PartitionRead;
import io.termflow.protocol.model.ChangeLog;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the frames of a change log, on one thread. */
public final class ChangeLogReader {
  /** The frames before {@code startOffset} have been removed. */
  public record Bounds(long startOffset, RecorderPosition position) {}

  public record StoredFrame(long offset, ChangeFrame frame) {}

  private static final ScanSpec SCAN = new ScanSpec(List.of(0), null, List.of(), -1, "UTC");

  private final ClusterGateway cluster;
  private final Cancellation cancellation;
  private final Relation.Table table;
  private final FrameMemory memory;

  /** Fetched frames, of which the first has {@link #bufferOffset}. */
  private final List<byte[]> buffer = new ArrayList<>();

  private long bufferOffset;

  public ChangeLogReader(
      ClusterGateway cluster, ChangeLog log, Cancellation cancellation, FrameMemory memory) {
    this.memory = memory;
    this.cluster = cluster;
    this.cancellation = cancellation;
    table = log.toTable();
  }

  /** The result includes every write that was acknowledged before. */
  public static Bounds readBounds(
      ClusterGateway cluster, ChangeLog log, Cancellation cancellation) {
    Relation.Table table = log.toTable();
    LogPositions positions = cluster.getPositions(List.of(table), cancellation);
    return new Bounds(
        positions.ranges().getFirst().startOffset(),
        positions.producers().isEmpty()
            ? RecorderPosition.EMPTY
            : DiskFormat.CHANGE_LOG.decodeRecord(
                RecorderPosition.class,
                requireNonNull(positions.producers().getFirst().position()).bytes(),
                table.name()));
  }

  /**
   * Returns the first frame from {@code minOffset} on that is not abandoned, or null if {@code
   * position} has none. It fetches one write at a time.
   */
  public @Nullable StoredFrame readFrame(long minOffset, RecorderPosition position) {
    long offset = position.skipAbandoned(minOffset);
    if (offset >= position.completeOffset()) {
      return null;
    }
    if (offset < bufferOffset || offset >= bufferOffset + buffer.size()) {
      buffer.clear();
      bufferOffset = offset;
      memory.reserveWrite(offset, position, cancellation);
      fetchWrite(offset, position);
      memory.shrinkTo(buffer.stream().mapToLong(frame -> frame.length).sum());
    }
    return new StoredFrame(
        offset,
        DiskFormat.CHANGE_LOG.decodeRecord(
            ChangeFrame.class, buffer.get((int) (offset - bufferOffset)), table.name()));
  }

  private void fetchWrite(long offset, RecorderPosition position) {
    while (buffer.isEmpty()) {
      PartitionData data =
          cluster.fetch(
              new PartitionRead(
                  table.id(),
                  0,
                  offset,
                  position.completeOffset(),
                  List.of(SCAN),
                  List.of(),
                  /* targetRowCount= */ 1),
              cancellation);
      for (Batch batch : data.batches().getFirst()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          buffer.add(batch.getColumn(0).getValue(row).getBytes());
        }
      }
    }
  }

  /** Frees the fetched frames. */
  public void clearBuffer() {
    buffer.clear();
    memory.close();
  }
}
