package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/**
 * Takes the checkpointed tables and their chain back to the end of a recent epoch, in time
 * proportional to the changes since. It writes the images of the tables' undo logs back.
 */
final class RollbackLog {
  private static final int MIN_IMAGE_LIMIT = 1 << 19;

  /** {@code writtenRows} are those that checkpoints wrote in full until the next savepoint. */
  private record TableSavepoint(long version, IntList writtenRows) {}

  private record Savepoint(CheckpointChain.Position position, List<TableSavepoint> tables) {}

  /**
   * The images that one table has yet to get back, newest first, and the rows that it already has.
   */
  private record TableRollback(TableCheckpoint checkpoint, IntList images, RowSet restoredRows) {}

  private final CheckpointChain chain;
  private final TreeMap<Long, Savepoint> savepoints = new TreeMap<>();
  private final ArrayDeque<TableRollback> rollbacks = new ArrayDeque<>();

  RollbackLog(CheckpointChain chain) {
    this.chain = chain;
  }

  void createSavepoint(long epoch, long committedEpoch) {
    List<TableSavepoint> tables = new ArrayList<>();
    for (TableCheckpoint table : chain.tables) {
      tables.add(
          new TableSavepoint(
              table.table.enableRollback().getVersion(), table.startRecordingWrites()));
    }
    savepoints.put(epoch, new Savepoint(chain.getPosition(), tables));
    savepoints.headMap(areImagesTooMany() ? epoch : Math.min(epoch, committedEpoch)).clear();
    List<TableSavepoint> oldest = savepoints.firstEntry().getValue().tables;
    for (int index = 0; index < oldest.size(); index++) {
      chain.tables.get(index).table.getUndoLog().retainForRollback(oldest.get(index).version);
    }
  }

  /**
   * After changes to a large share of the rows, the images would cost more than a rollback saves.
   */
  private boolean areImagesTooMany() {
    long excessCount = -MIN_IMAGE_LIMIT;
    List<TableSavepoint> oldest = savepoints.firstEntry().getValue().tables;
    for (int index = 0; index < oldest.size(); index++) {
      StateTable table = chain.tables.get(index).table;
      excessCount +=
          table.getUndoLog().getImageCapacityAfter(oldest.get(index).version)
              - table.getRowCount() / 2;
    }
    return excessCount > 0;
  }

  /** Returns false if {@code epoch} has no savepoint. Otherwise all savepoints are discarded. */
  boolean beginRollback(long epoch) {
    Savepoint target = savepoints.get(epoch);
    if (target == null) {
      return false;
    }
    chain.rewindTo(target.position);
    for (int index = 0; index < chain.tables.size(); index++) {
      TableCheckpoint checkpoint = chain.tables.get(index);
      for (Savepoint savepoint : savepoints.tailMap(epoch).values()) {
        IntList writtenRows = savepoint.tables.get(index).writtenRows;
        while (!writtenRows.isEmpty()) {
          checkpoint.markUnswept(writtenRows.removeLast());
        }
      }
      checkpoint.table.finishEpoch();
      IntList images =
          checkpoint.table.getUndoLog().listImagesAfter(target.tables.get(index).version);
      rollbacks.add(new TableRollback(checkpoint, images, new RowSet()));
    }
    savepoints.clear();
    return true;
  }

  /** Restores some rows; returns false if no rollback is in progress. */
  boolean runStep() {
    TableRollback rollback = rollbacks.peek();
    if (rollback == null) {
      return false;
    }
    UndoLog undoLog = rollback.checkpoint.table.getUndoLog();
    IntList liveRows = new IntList();
    IntList liveImages = new IntList();
    IntList absentRows = new IntList();
    for (int step = 0; step < Batch.TARGET_ROW_COUNT && !rollback.images.isEmpty(); step++) {
      int image = rollback.images.removeLast();
      int row = undoLog.getRow(image);
      // Only the oldest image of a row is that of the savepoint.
      if (!rollback.restoredRows.contains(row)) {
        rollback.restoredRows.add(row);
        if (undoLog.isLive(image)) {
          liveRows.add(row);
          liveImages.add(image);
        } else {
          absentRows.add(row);
        }
        rollback.checkpoint.markUnswept(row);
      }
    }
    RowOverwriter overwriter = rollback.checkpoint.getOverwriter();
    overwriter.deleteRows(absentRows.getArray(), absentRows.size());
    overwriter.copyRows(
        liveRows.getArray(), liveRows.size(), undoLog.getImages(), liveImages.getArray(), true);
    if (rollback.images.isEmpty()) {
      rollbacks.remove();
    }
    return true;
  }
}
