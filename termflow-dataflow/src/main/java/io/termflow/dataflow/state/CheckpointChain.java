package io.termflow.dataflow.state;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.DiskFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes and applies the chunks of one task. A chunk is a format version, the number of its sweep
 * and sections of tables.
 *
 * <p>A sweep is complete when it has written every live row in full, and the chain then starts with
 * it. Insertions count, so a table whose rows expire before they change is never rewritten. Other
 * rows are rewritten as fast as the sweep accumulates obsolete bytes, which limits a sweep to twice
 * the live state.
 */
final class CheckpointChain {
  private static final int TARGET_CHUNK_BYTES = Thresholds.selectValue(128 * 1024, 256);
  private static final int PARTIAL_DELTA_BYTES = 2 << 20;
  private static final int MAX_RETAINED_BUFFER_BYTES = 4 * TARGET_CHUNK_BYTES;

  /** The cost of storing and fetching one more chunk, which keeps small tables' chains short. */
  private static final int CHUNK_OVERHEAD_BYTES = Thresholds.selectValue(1024, 16);

  /**
   * A state of this size has a standby, and so rarely loads its chain. Its sweep gives rows with
   * references twice as long to expire, and can take three times the live state.
   */
  private static final int LARGE_STATE_BYTES = Thresholds.selectValue(32 << 20, 1 << 20);

  /** The counters of the chain between two epochs. */
  record Position(long sweepNumber, long sweepByteCount, long sweepChunkCount, long chainLength) {}

  final List<TableCheckpoint> tables = new ArrayList<>();
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final long[] words = new long[Batch.TARGET_ROW_COUNT];
  private ByteWriter output = new ByteWriter(1024);
  private final List<StateDelta.Chunk> chunks = new ArrayList<>();
  private boolean isResultChunk;
  private long sweepNumber;
  private long sweepByteCount;
  private long previousSweepByteCount;
  private long sweepChunkCount;
  private long chainLength;
  private long pendingChunkBytes;
  private boolean hasChanges;
  private int nextTableIndex;
  private ByteReader openChunk = new ByteReader(new byte[0]);
  private int openChunkVersion;

  /** Selects what the epoch's delta contains; {@code stateBytes} is the size of the state. */
  void planDelta(long stateBytes) {
    double changedBytes = 0;
    double sweptBytes = 0;
    for (TableCheckpoint table : tables) {
      changedBytes += table.planChanges();
      sweptBytes += table.getLiveBytes() - table.getUnsweptBytes();
    }
    hasChanges = changedBytes > 0;
    nextTableIndex = hasChanges ? 0 : tables.size();
    double obsoleteBytes =
        sweepByteCount + changedBytes + (sweepChunkCount + 1) * CHUNK_OVERHEAD_BYTES - sweptBytes;
    if (hasChanges) {
      // References follow their targets, and often expire before their turn.
      double dueBytes = planSweep(obsoleteBytes - sweptBytes, false);
      planSweep(stateBytes < LARGE_STATE_BYTES ? dueBytes : dueBytes - obsoleteBytes / 2, true);
    }
  }

  /**
   * Selects about {@code dueBytes} of the unswept rows of the tables with or without references.
   * Returns the remainder, which is positive only if it has selected all of them.
   */
  private double planSweep(double dueBytes, boolean hasReferences) {
    double unsweptBytes = 0;
    for (TableCheckpoint table : tables) {
      unsweptBytes += table.hasReferences() == hasReferences ? table.getUnsweptBytes() : 0;
    }
    for (TableCheckpoint table : tables) {
      if (dueBytes > 0 && table.hasReferences() == hasReferences && !table.isSwept()) {
        table.planSweep(Math.min(1, dueBytes / unsweptBytes));
      }
    }
    return dueBytes - unsweptBytes;
  }

  boolean hasPlannedChanges() {
    return hasChanges;
  }

  /** Encodes one section of the planned delta; returns true when the delta is complete. */
  boolean writeStep() {
    for (; nextTableIndex < tables.size(); nextTableIndex++) {
      TableCheckpoint table = tables.get(nextTableIndex);
      boolean isResult = table.table.spec.isPartOfResult();
      if (isResult != isResultChunk) {
        finishChunk();
        isResultChunk = isResult;
      }
      if (table.writeSection(nextTableIndex, output, rows, words)) {
        // A buffer that a wide row has grown is not retained between steps.
        if (output.getLength() >= TARGET_CHUNK_BYTES) {
          finishChunk();
        }
        return false;
      }
    }
    finishChunk();
    return true;
  }

  /** Returns the finished chunks of an incomplete delta once they are large; otherwise null. */
  @Nullable StateDelta pollPartialDelta() {
    return pendingChunkBytes < PARTIAL_DELTA_BYTES ? null : takeChunks(false);
  }

  StateDelta takeDelta() {
    return takeChunks(hasChanges);
  }

  private StateDelta takeChunks(boolean canFinishSweep) {
    chainLength += chunks.size();
    sweepChunkCount += chunks.size();
    if (canFinishSweep) {
      finishSweepIfComplete();
    }
    StateDelta delta = new StateDelta(List.copyOf(chunks), chainLength);
    chunks.clear();
    pendingChunkBytes = 0;
    return delta;
  }

  /** Returns the size of the chain, which is approximate until the sweep of a rollback ends. */
  long getChainBytes() {
    return previousSweepByteCount + sweepByteCount;
  }

  Position getPosition() {
    return new Position(sweepNumber, sweepByteCount, sweepChunkCount, chainLength);
  }

  /** Discards the deltas after {@code position}, including an unfinished one. */
  void rewindTo(Position position) {
    tables.forEach(table -> table.abortWrites(sweepNumber != position.sweepNumber));
    sweepNumber = position.sweepNumber;
    sweepByteCount = position.sweepByteCount;
    sweepChunkCount = position.sweepChunkCount;
    chainLength = position.chainLength;
    chunks.clear();
    pendingChunkBytes = 0;
    output.truncate(0);
  }

  /** Applies a chunk to tables that have no indexes yet. */
  void applyChunk(byte[] chunk) {
    openChunk(chunk);
    while (hasOpenChunk()) {
      applySection(false);
    }
  }

  /** Starts a chunk, whose sections {@link #applySection} then applies. */
  void openChunk(byte[] chunk) {
    ByteReader input = DiskFormat.CHECKPOINT_CHUNK.openInput(chunk, "a checkpoint chunk");
    long chunkSweepNumber = input.readVarLong();
    if (chunkSweepNumber != sweepNumber) {
      // The writer dropped all chunks before the sweep that it had completed.
      chainLength = sweepChunkCount;
      startSweep(chunkSweepNumber);
    }
    chainLength++;
    sweepByteCount += chunk.length;
    sweepChunkCount++;
    openChunk = input;
    openChunkVersion = chunk[0];
  }

  boolean hasOpenChunk() {
    return openChunk.getRemaining() > 0;
  }

  void applySection(boolean isIndexed) {
    readTable(openChunk, openChunkVersion, tables, table -> table.table.spec)
        .applySection(openChunk, openChunkVersion, rows, words, isIndexed);
    if (!hasOpenChunk()) {
      // The last chunk can have a very wide row, and no budget counts it.
      openChunk = new ByteReader(new byte[0]);
    }
  }

  /**
   * Reads the index of a section's table among those of {@code tables} that {@code version} has.
   */
  static <T> T readTable(
      ByteReader section, int version, List<T> tables, Function<T, TableSpec> getSpec) {
    int tableIndex = section.readVarInt();
    int tableCount = 0;
    for (T table : tables) {
      if (getSpec.apply(table).firstVersion <= version && tableCount++ == tableIndex) {
        return table;
      }
    }
    throw new TermflowException(
        SqlState.DATA_CORRUPTED,
        "checkpoint chunk names table " + tableIndex + ", but the plan has " + tableCount);
  }

  static void writeChunkHeader(ByteWriter output, long sweepNumber) {
    output.writeByte(DiskFormat.CHECKPOINT_CHUNK.getVersion());
    output.writeVarLong(sweepNumber);
  }

  /** Resumes the sweep of the applied chunks, so that frequent restores cannot lengthen a chain. */
  void finishChunks() {
    tables.forEach(TableCheckpoint::finishSections);
    if (sweepChunkCount > 0) {
      finishSweepIfComplete();
    }
  }

  private void finishSweepIfComplete() {
    for (TableCheckpoint table : tables) {
      if (!table.isSwept()) {
        return;
      }
    }
    chainLength = sweepChunkCount;
    startSweep(sweepNumber + 1);
  }

  private void startSweep(long number) {
    sweepNumber = number;
    previousSweepByteCount = sweepByteCount;
    sweepByteCount = sweepChunkCount = 0;
    tables.forEach(TableCheckpoint::restartSweep);
  }

  private void finishChunk() {
    if (output.getLength() == 0) {
      return;
    }
    ByteWriter header = new ByteWriter(16);
    writeChunkHeader(header, sweepNumber);
    byte[] bytes = Arrays.copyOf(header.getBuffer(), header.getLength() + output.getLength());
    System.arraycopy(output.getBuffer(), 0, bytes, header.getLength(), output.getLength());
    chunks.add(new StateDelta.Chunk(isResultChunk, bytes));
    sweepByteCount += bytes.length;
    pendingChunkBytes += bytes.length;
    output.truncate(0);
    if (output.getBuffer().length > MAX_RETAINED_BUFFER_BYTES) {
      output = new ByteWriter(TARGET_CHUNK_BYTES);
    }
  }
}
