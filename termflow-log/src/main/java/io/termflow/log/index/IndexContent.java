package io.termflow.log.index;

import io.termflow.dataflow.value.ValueOrder;
import io.termflow.log.state.LogCommand.KeyColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The trees of an open index, and what it knows about them. It is replaced as a whole when the
 * index is built again. The table's lock guards it, except for reads of volatile fields.
 */
final class IndexContent {
  final int generation;
  final List<KeyColumn> key;
  final List<KeyColumn> stateKey;
  final PageFile file;
  final RowTree rows;
  final RowTree state;
  final LogUsage usage;

  /** The trees have the committed rows up to here, and the changes of a {@link IndexWriter}. */
  volatile long offset;

  int columnCount;

  /** The offset and the mark of the durable checkpoint; the offset is -1 without one. */
  volatile long checkpointOffset = -1;

  volatile long checkpointMarkId;

  /** {@link LogUsage#getLoggedBytes} at that checkpoint. */
  long checkpointLoggedBytes;

  /** The size of the rows that a restart would have to apply again. */
  volatile long replayBytes;

  /** Whether a checkpoint was opened, and its pages after {@link #warmUpKey} are still unread. */
  volatile boolean needsWarmUp;

  byte @Nullable [] warmUpKey;

  IndexContent(
      int generation,
      List<KeyColumn> key,
      PageFile file,
      LogUsage usage,
      Function<@Nullable PageAddress, NodeStore> storeFactory,
      IndexCheckpoint initial) {
    this.generation = generation;
    this.key = key;
    this.file = file;
    this.usage = usage;
    stateKey = new ArrayList<>(List.of(new KeyColumn(0, ValueOrder.BYTES)));
    key.forEach(column -> stateKey.add(new KeyColumn(stateKey.size(), column.order())));
    rows =
        new RowTree(
            new KeyOrder(key),
            storeFactory.apply(initial.rows().root()),
            initial.rows().rowCount());
    state =
        new RowTree(
            new KeyOrder(stateKey),
            storeFactory.apply(initial.state().root()),
            initial.state().rowCount());
    offset = initial.offset();
    columnCount = initial.columnCount();
    usage.setCounts(initial.usage());
  }

  void recordCheckpoint(IndexCheckpoint checkpoint) {
    checkpointOffset = checkpoint.offset();
    checkpointMarkId = checkpoint.markId();
    checkpointLoggedBytes = checkpoint.usage().loggedBytes();
    updateReplayBytes();
  }

  void updateReplayBytes() {
    replayBytes = usage.getLoggedBytes() - checkpointLoggedBytes;
  }

  /** Returns how much a checkpoint would write. */
  long getChangedBytes() {
    return rows.getNodes().getChangedBytes() + state.getNodes().getChangedBytes();
  }

  void discardContent() {
    rows.getNodes().discardNodes();
    state.getNodes().discardNodes();
    file.closeFile();
  }
}
