package io.termflow.dataflow.state;

import io.termflow.core.batch.Batch;
import io.termflow.dataflow.task.StateDelta;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** All tables of one task, with their checkpoints and restores. */
public final class StateStore {
  /** The row batches of another parallelism that are moved for each applied chunk. */
  private static final int MOVE_STEPS_PER_CHUNK = 8;

  private final int taskIndex;
  private final int taskCount;
  private final BytesPool pool = new BytesPool();
  private final KeyBatch keys = new KeyBatch();
  private final List<StateTable> allTables = new ArrayList<>();
  private final CheckpointChain chain = new CheckpointChain();
  private final ArrayDeque<ForeignChain> foreignChains = new ArrayDeque<>();
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private boolean isRedistributing;
  private int restoreTableIndex = -1;
  private int restoreRow;

  public StateStore(int taskIndex, int taskCount) {
    this.taskIndex = taskIndex;
    this.taskCount = taskCount;
  }

  /** Creates a checkpointed table. The order of calls must depend on nothing but the plan. */
  public StateTable createTable(TableSpec spec) {
    StateTable table = createTransientTable(spec);
    chain.tables.add(new TableCheckpoint(table));
    return table;
  }

  /** Creates a table that is not checkpointed, and therefore empty after a restore. */
  public StateTable createTransientTable(TableSpec spec) {
    StateTable table = new StateTable(spec, pool, keys);
    allTables.add(table);
    return table;
  }

  /** See {@code TaskProgram.restoreChunk}. */
  public void restoreChunk(int writerIndex, int writerCount, byte[] chunk) {
    if (writerCount == taskCount) {
      chain.applyChunk(chunk);
      return;
    }
    isRedistributing = true;
    if (foreignChains.isEmpty() || foreignChains.getLast().writerIndex != writerIndex) {
      foreignChains.add(new ForeignChain(writerIndex, chain.tables, taskIndex, taskCount));
    }
    foreignChains.getLast().chain.applyChunk(chunk);
    for (int step = 0; step < MOVE_STEPS_PER_CHUNK && foreignChains.size() > 1; step++) {
      moveForeignRows();
    }
  }

  /** Builds a part of the indexes of the restored rows; returns true when all are complete. */
  public boolean finishRestore() {
    if (!foreignChains.isEmpty()) {
      moveForeignRows();
      return false;
    }
    if (!isRedistributing && restoreTableIndex < 0) {
      chain.finishChunks();
      restoreTableIndex = 0;
    }
    while (!isRedistributing && restoreTableIndex < chain.tables.size()) {
      StateTable table = chain.tables.get(restoreTableIndex).table;
      int count = table.scanRows(restoreRow, rows);
      if (count > 0) {
        restoreRow = rows[count - 1] + 1;
        table.indexLoadedRows(rows, count);
        return false;
      }
      restoreTableIndex++;
      restoreRow = 0;
    }
    finishTables();
    return true;
  }

  /** Starts the checkpoint of an epoch whose operators have finished. */
  public void beginCheckpoint() {
    chain.planDelta();
    finishTables();
  }

  /** Does a part of the checkpoint; returns true when {@link #takeDelta} may be called. */
  public boolean runCheckpointStep() {
    return chain.writeStep() && pool.collectGarbage();
  }

  public StateDelta takeDelta() {
    return chain.takeDelta();
  }

  public long getMemoryBytes() {
    long byteCount = pool.getMemoryBytes();
    for (StateTable table : allTables) {
      byteCount += table.getMemoryBytes();
    }
    return byteCount;
  }

  private void finishTables() {
    allTables.forEach(StateTable::finishEpoch);
  }

  private void moveForeignRows() {
    if (foreignChains.getFirst().moveRows(rows)) {
      foreignChains.removeFirst();
    }
  }
}
