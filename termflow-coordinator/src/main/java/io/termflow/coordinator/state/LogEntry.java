package io.termflow.coordinator.state;

import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.DiskFormat;
import io.termflow.core.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes that share one Raft entry.
 *
 * @param wallMicros the leader's time, for the reset history
 */
public record LogEntry(long wallMicros, List<Change> changes) {

  /** Starts an entry; the caller appends each change with {@link RecordCodec#write}. */
  public static ByteWriter startEntry(long wallMicros) {
    ByteWriter output = DiskFormat.COORDINATOR_STATE.createOutput(1024);
    output.writeLong(wallMicros);
    return output;
  }

  public static LogEntry decodeEntry(byte[] bytes) {
    ByteReader input = DiskFormat.COORDINATOR_STATE.openInput(bytes, "the coordinator's log");
    long wallMicros = input.readLong();
    List<Change> changes = new ArrayList<>();
    while (input.getRemaining() > 0) {
      changes.add(RecordCodec.read(input, Change.class));
    }
    return new LogEntry(wallMicros, changes);
  }
}
