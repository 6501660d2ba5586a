package io.termflow.dataflow.state;

import io.termflow.core.Checks;
import io.termflow.core.batch.Batch;
import io.termflow.dataflow.paging.PageSpace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** All tables of one task, with their checkpoints and restores. */
public final class StateStore {

  private final int taskIndex;
  private final int taskCount;
  private final BytesPool pool;
  private final KeyBatch keys = new KeyBatch();
  private final List<StateTable> allTables = new ArrayList<>();
  private final CheckpointChain chain = new CheckpointChain();
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final RollbackLog rollbackLog = new RollbackLog(chain);

  /** The tables whose derived words have yet to be set to 0, from {@code restoreRow} on. */
  private final ArrayDeque<StateTable> uncleanTables = new ArrayDeque<>();

  private final List<StateTable> derivedTables = new ArrayList<>();
  private int createdTableCount;
  private final List<StateTable> recentTables = new ArrayList<>();

  /** Whether the loaded rows are indexed; further chunks then maintain the indexes. */
  private boolean isIndexed;

  private boolean hasUnwrittenConversion;
  private int restoreTableIndex;
  private int restoreRow;

  /** The rows of table {@code restoreTableIndex} while its index is sized, and otherwise -1. */
  private int loadedRowCount = -1;

  /** Creates a store that is never spilled. */
  public StateStore(int taskIndex, int taskCount) {
    this(taskIndex, taskCount, PageSpace.createResidentSpace());
  }

  public StateStore(int taskIndex, int taskCount, PageSpace space) {
    pool = new BytesPool(space);
    this.taskIndex = taskIndex;
    this.taskCount = taskCount;
  }

  /** Creates a checkpointed table. The order of calls must depend on nothing but the plan. */
  public StateTable createTable(TableSpec spec) {
    if (createdTableCount == chain.tables.size()) {
      chain.tables.add(new TableCheckpoint(createTransientTable(spec)));
    }
    StateTable table = chain.tables.get(createdTableCount++).table;
    recentTables.add(table);
    return table;
  }

  /** Returns the checkpointed tables that operators have obtained since the last call. */
  public List<StateTable> takeCreatedTables() {
    List<StateTable> tables = List.copyOf(recentTables);
    recentTables.clear();
    return tables;
  }

  /** Creates a table that is not checkpointed, and therefore empty after a restore. */
  public StateTable createTransientTable(TableSpec spec) {
    StateTable table = new StateTable(spec, pool, keys);
    allTables.add(table);
    return table;
  }

  /**
   * Creates a table of a {@link DerivedIndex}: it is not checkpointed, but outlives its operator.
   */
  public StateTable createDerivedTable(TableSpec spec) {
    derivedTables.add(createTransientTable(spec));
    return derivedTables.getLast();
  }

  /** See {@code TaskProgram.restoreChunk}. */
  public void restoreChunk(byte[] chunk) {
    if (isIndexed) {
      Checks.checkState(!chain.hasOpenChunk(), "the previous chunk is not applied yet");
      chain.openChunk(chunk);
    } else {
      chain.applyChunk(chunk);
    }
  }

  /** See {@code TaskProgram.createTranslator}. */
  public ChunkTranslator createTranslator(int writerCount) {
    List<TableSpec> specs = chain.tables.stream().map(table -> table.table.spec).toList();
    return new ChunkTranslator(specs, taskIndex, taskCount, writerCount, pool.space);
  }

  /**
   * Applies a part of a chunk that followed {@link #finishVersion}; returns false if none is left.
   */
  public boolean runChunkStep() {
    boolean hasWork = chain.hasOpenChunk();
    if (hasWork) {
      chain.applySection(true);
    }
    return hasWork;
  }

  /**
   * Does a part of making the restored rows a readable version; returns true when they are.
   *
   * @param second the time of the restored epoch, up to which all rows have expired
   */
  public boolean finishVersion(long second) {
    if (!indexRows() || !updateDerivedIndexes() || !pool.collectGarbage()) {
      return false;
    }
    for (TableCheckpoint table : chain.tables) {
      if (!table.table.discardStaleEntries(second, rows)) {
        return false;
      }
    }
    finishTables();
    return true;
  }

  /** Does a part of preparing the tables for the first epoch; returns true when they are ready. */
  public boolean finishRestore() {
    if (!indexRows() || rollbackLog.runStep() || clearDerivedWords() || !updateDerivedIndexes()) {
      return false;
    }
    chain.finishChunks();
    finishTables();
    return true;
  }

  /** See {@code TaskProgram.createSavepoint}. */
  public void createSavepoint(long epoch, long committedEpoch) {
    if (!hasUnwrittenConversion) {
      rollbackLog.createSavepoint(epoch, committedEpoch);
    }
  }

  /**
   * Lets an operator's restore move the rows of an earlier release to other tables. The next
   * checkpoint has those changes, and until then the state cannot pass to another program.
   */
  public void beginConversion() {
    hasUnwrittenConversion = true;
  }

  public boolean hasUnwrittenConversion() {
    return hasUnwrittenConversion;
  }

  /** Starts a rollback, which {@link #finishRestore} completes; false if it has no savepoint. */
  public boolean beginRollback(long epoch) {
    if (!rollbackLog.beginRollback(epoch)) {
      return false;
    }
    isIndexed = true;
    return true;
  }

  /**
   * Takes the tables from their operators: {@link #createTable} returns them again, in the same
   * order, and {@link #finishRestore} sets their derived words to 0, unless a {@link DerivedIndex}
   * has them. Transient tables are dropped.
   *
   * @param hasDerivedWords whether the operators may have set a derived word
   */
  public void detachOperators(boolean hasDerivedWords) {
    List<StateTable> keptTables = new ArrayList<>(derivedTables);
    chain.tables.forEach(table -> keptTables.add(table.table));
    for (StateTable table : allTables) {
      if (!keptTables.contains(table)) {
        table.clear();
        table.freePages();
      }
    }
    allTables.retainAll(keptTables);
    pool.space.freeTemporaryPages();
    createdTableCount = 0;
    if (hasDerivedWords) {
      restoreRow = 0;
      chain.tables.stream()
          .map(table -> table.table)
          .filter(table -> !table.runDerivedWordCleaner())
          .forEach(uncleanTables::add);
    }
  }

  /** Starts the checkpoint of an epoch whose operators have finished. */
  public void beginCheckpoint() {
    hasUnwrittenConversion = false;
    chain.planDelta(getStateBytes());
    finishTables();
  }

  /** Frees a part of the values that no row refers to; returns true when none is left. */
  public boolean collectGarbage() {
    return pool.collectGarbage();
  }

  /** Does a part of the checkpoint; returns true when {@link #takeDelta} may be called. */
  public boolean runCheckpointStep() {
    return chain.writeStep() && pool.collectGarbage();
  }

  /** See {@code TaskProgram.getMaxDeltaValueBytes}. */
  public long getMaxDeltaValueBytes() {
    return chain.hasPlannedChanges() ? Math.max(pool.getMaxLength(), pool.getMaxBlobLength()) : 0;
  }

  /** See {@code TaskProgram.pollPartialDelta}. */
  public @Nullable StateDelta pollPartialDelta() {
    return chain.pollPartialDelta();
  }

  public StateDelta takeDelta() {
    return chain.takeDelta();
  }

  /** Between steps, measures the state and spills pages as needed. */
  public void enforceMemoryLimit() {
    pool.space.enforceLimit(countUnpagedBytes());
  }

  /** Returns the size of the state, including its spilled pages. */
  public long getStateBytes() {
    return pool.space.getPageBytes() - pool.space.getTemporaryBytes() + countUnpagedBytes();
  }

  public long getChainBytes() {
    return chain.getChainBytes();
  }

  /** See {@code TaskProgram.measureObsoleteBytes}. */
  public long measureObsoleteBytes() {
    List<UndoLog> logs =
        allTables.stream().filter(StateTable::hasUndoLog).map(StateTable::getUndoLog).toList();
    long byteCount = pool.getUnusedBytes();
    for (UndoLog log : logs) {
      byteCount += log.getImageBytes() + log.adjustReferenceCounts(-1);
    }
    logs.forEach(log -> log.adjustReferenceCounts(1));
    return byteCount;
  }

  private long countUnpagedBytes() {
    long byteCount = 0;
    for (int index = 0; index < allTables.size(); index++) {
      byteCount += allTables.get(index).getUnpagedBytes();
    }
    return byteCount;
  }

  /** Builds a part of the indexes of the loaded rows; returns true when all are complete. */
  private boolean indexRows() {
    for (; !isIndexed && restoreTableIndex < chain.tables.size(); restoreTableIndex++) {
      StateTable table = chain.tables.get(restoreTableIndex).table;
      if (restoreRow == 0) {
        loadedRowCount = loadedRowCount < 0 ? table.liveRows.countRows() : loadedRowCount;
        if (!table.reserveIndex(loadedRowCount)) {
          return false;
        }
        loadedRowCount = -1;
      }
      int count = scanNextRows(table);
      if (count > 0) {
        table.indexLoadedRows(rows, count);
        return false;
      }
    }
    isIndexed = true;
    return !runChunkStep();
  }

  private boolean updateDerivedIndexes() {
    return chain.tables.stream().allMatch(table -> table.table.updateDerivedIndex(rows));
  }

  /** Clears the derived words of some rows; returns false if none is left. */
  private boolean clearDerivedWords() {
    StateTable table = uncleanTables.peek();
    if (table == null) {
      return false;
    }
    int count = scanNextRows(table);
    table.resetWords(
        table.types.size(), table.types.size() + table.spec.derivedWordCount, rows, count);
    if (count == 0) {
      uncleanTables.remove();
    }
    return true;
  }

  private int scanNextRows(StateTable table) {
    int count = table.scanRows(restoreRow, rows);
    restoreRow = count == 0 ? 0 : rows[count - 1] + 1;
    return count;
  }

  private void finishTables() {
    allTables.forEach(StateTable::finishEpoch);
  }
}
