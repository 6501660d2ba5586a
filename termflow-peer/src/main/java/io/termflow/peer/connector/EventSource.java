package io.termflow.peer.connector;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.connector.source.Source;
import org.apache.flink.api.connector.source.SourceReader;
import org.apache.flink.api.connector.source.SourceReaderContext;
import org.apache.flink.api.connector.source.SourceSplit;
import org.apache.flink.api.connector.source.SplitEnumerator;
import org.apache.flink.api.connector.source.SplitEnumeratorContext;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.table.data.RowData;
import org.jspecify.annotations.Nullable;

/** A replayable source over one region, or all regions, of an {@link EventFile}. */
record EventSource(String directory, String table, int region, int counterGroup)
    implements Source<RowData, EventSource.Position, EventSource.Position> {
  /** The checkpointed state of a task: its next block, and the bytes of it that were emitted. */
  record Position(int block, long emittedBytes) implements SourceSplit {
    @Override
    public String splitId() {
      return "events";
    }
  }

  @Override
  public Boundedness getBoundedness() {
    return Boundedness.CONTINUOUS_UNBOUNDED;
  }

  @Override
  public SourceReader<RowData, Position> createReader(SourceReaderContext context) {
    return new EventReader(this, context.getIndexOfSubtask(), context.currentParallelism());
  }

  @Override
  public SplitEnumerator<Position, Position> createEnumerator(
      SplitEnumeratorContext<Position> context) {
    return new PassiveEnumerator();
  }

  @Override
  public SplitEnumerator<Position, Position> restoreEnumerator(
      SplitEnumeratorContext<Position> context, Position state) {
    return new PassiveEnumerator();
  }

  @Override
  public SimpleVersionedSerializer<Position> getSplitSerializer() {
    return new PositionSerializer();
  }

  @Override
  public SimpleVersionedSerializer<Position> getEnumeratorCheckpointSerializer() {
    return new PositionSerializer();
  }

  /** Assigns nothing, because a task derives its blocks from its index. */
  private static final class PassiveEnumerator implements SplitEnumerator<Position, Position> {
    @Override
    public void start() {}

    @Override
    public void handleSplitRequest(int task, @Nullable String host) {}

    @Override
    public void addSplitsBack(List<Position> splits, int task) {}

    @Override
    public void addReader(int task) {}

    @Override
    public Position snapshotState(long checkpointId) {
      return new Position(0, 0);
    }

    @Override
    public void close() {}
  }

  private static final class PositionSerializer implements SimpleVersionedSerializer<Position> {
    @Override
    public int getVersion() {
      return 1;
    }

    @Override
    public byte[] serialize(Position position) {
      return ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
          .putInt(position.block())
          .putLong(position.emittedBytes())
          .array();
    }

    @Override
    public Position deserialize(int version, byte[] bytes) {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new Position(buffer.getInt(), buffer.getLong());
    }
  }
}
