package io.termflow.dataflow.state;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.dataflow.paging.PageSpace;
import java.util.Arrays;
import java.util.List;

/** The state that a task of another parallelism wrote, from which this task takes its share. */
final class ForeignChain {
  final int writerIndex;
  final CheckpointChain chain = new CheckpointChain();
  private final List<TableCheckpoint> targets;
  private final int taskIndex;
  private final int taskCount;
  private final BytesPool pool;
  private int tableIndex;
  private int nextRow;

  ForeignChain(
      int writerIndex,
      List<TableCheckpoint> targets,
      int taskIndex,
      int taskCount,
      PageSpace space) {
    this.writerIndex = writerIndex;
    this.targets = targets;
    this.taskIndex = taskIndex;
    this.taskCount = taskCount;
    pool = new BytesPool(space);
    KeyBatch keys = new KeyBatch();
    for (TableCheckpoint target : targets) {
      chain.tables.add(new TableCheckpoint(new StateTable(target.table.spec, pool, keys)));
    }
  }

  /** Moves one batch of rows, using {@code rows} as scratch space; returns true if none is left. */
  boolean moveRows(int[] rows) {
    for (; tableIndex < targets.size(); tableIndex++, nextRow = 0) {
      StateTable source = chain.tables.get(tableIndex).table;
      int count = source.scanRows(nextRow, rows);
      if (count > 0) {
        nextRow = rows[count - 1] + 1;
        Batch batch = source.gatherRows(source.types.size(), rows, count, null);
        insertOwnedRows(targets.get(tableIndex).table, batch, rows);
        return false;
      }
    }
    return true;
  }

  void freePages() {
    chain.tables.forEach(checkpoint -> checkpoint.table.freePages());
    pool.freePages();
  }

  private void insertOwnedRows(StateTable target, Batch batch, int[] rows) {
    TableSpec spec = target.spec;
    Batch owned = batch;
    if (spec.partitionColumns != null) {
      int[] tasks = Partitioner.assignTasks(batch, spec.partitionColumns, taskCount);
      owned = batch.gather(rows, Partitioner.selectRows(tasks, taskIndex, rows));
    } else if (!spec.isResultMetadata && writerIndex % taskCount != taskIndex) {
      return;
    }
    if (spec.keyCount < 0 || spec.isKeyPartial) {
      target.insertRows(owned, rows);
      return;
    }
    int insertedCount = target.findOrInsertRows(owned, rows);
    if (insertedCount == owned.rowCount()) {
      return;
    }
    Checks.checkState(spec.weightColumn >= 0, "two tasks checkpointed the same unique key");
    long[] weights = ((LongVector) owned.getColumn(spec.weightColumn)).values();
    int[] insertedIndexes = target.getInsertedIndexes();
    for (int index = 0; index < owned.rowCount(); index++) {
      if (Arrays.binarySearch(insertedIndexes, 0, insertedCount, index) < 0) {
        target.addWeight(rows[index], weights[index]);
      }
    }
    target.deleteZeroWeightRows(rows, owned.rowCount());
  }
}
