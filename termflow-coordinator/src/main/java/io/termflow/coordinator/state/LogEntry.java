package io.termflow.coordinator.state;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes that share one Raft entry.
 *
 * @param wallMicros the leader's time, for the reset history
 */
public record LogEntry(long wallMicros, List<Change> changes) {
  /** Covers entries and snapshots, and the protocol records that they contain. */
  private static final int FORMAT_VERSION = 1;

  /** Starts an entry; the caller appends each change with {@link RecordCodec#write}. */
  public static ByteWriter startEntry(long wallMicros) {
    ByteWriter output = createOutput();
    output.writeLong(wallMicros);
    return output;
  }

  public static LogEntry decodeEntry(byte[] bytes) {
    ByteReader input = createInput(bytes);
    long wallMicros = input.readLong();
    List<Change> changes = new ArrayList<>();
    while (input.getRemaining() > 0) {
      changes.add(RecordCodec.read(input, Change.class));
    }
    return new LogEntry(wallMicros, changes);
  }

  static ByteWriter createOutput() {
    ByteWriter output = new ByteWriter(1024);
    output.writeByte(FORMAT_VERSION);
    return output;
  }

  static ByteReader createInput(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    int version = input.readByte();
    if (version != FORMAT_VERSION) {
      throw new TermflowException(
          SqlState.CONFIG_FILE_ERROR,
          "the coordinator's log has format version "
              + version
              + ", but this release reads version "
              + FORMAT_VERSION);
    }
    return input;
  }
}
