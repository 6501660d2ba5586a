package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.log.block.Block;
import io.termflow.log.client.EncodedBatches;
import io.termflow.log.limits.LogLimits;
import io.termflow.log.limits.StatementMemory;
import io.termflow.log.state.LogState;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.state.ReadPlan;
import io.termflow.log.storage.PartitionId;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.InsertEncodedRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.ReturnedRows;
import io.termflow.protocol.message.LogMessage.TruncateRows;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes statements on a table with a primary key, on one thread at a time. Only the leader has
 * one: it is built from the log, and runs ahead of it by the statements that are not committed yet.
 */
public final class KeyedTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(KeyedTable.class);
  private static final int MAX_QUICK_ROW_COUNT = 256;
  private static final long LOAD_STEP_BYTES = 8 << 20;
  private static final long TRUNCATE_STEP_BYTES = 4 << 20;

  /** The rows to log. See {@link LogCommand.CommitStatement} for the counts. */
  public record Outcome(
      List<EncodedBatch> rows,
      long tagRowCount,
      long baseRowCount,
      @Nullable ReturnedRows returned) {
    public Outcome(List<EncodedBatch> rows, long tagRowCount, long baseRowCount) {
      this(rows, tagRowCount, baseRowCount, null);
    }
  }

  private final KeyedRows rows;
  private final Relation.Table table;
  private final LogLimits limits;
  private long changeCountSinceBase;
  private long loadedOffset = -1;
  private boolean isLoaded;
  private volatile boolean isClosed;

  /** Creates a table that needs {@link #finishLoading} before its first statement. */
  public KeyedTable(Relation.Table table, PageCache cache, LogLimits limits) {
    this.table = table;
    this.limits = limits;
    rows = new KeyedRows(table, cache);
  }

  public boolean isLoaded() {
    return isLoaded;
  }

  /** Reads the rows that were copied from another group since the last call, which blocks. */
  public void preloadRows(LogState state, PartitionBounds copied) {
    changeRows(() -> loadRows(copied, offset -> state.planCopyRead(copied, offset)));
  }

  /** Reads the remaining rows from the log, which blocks. No statement may be in progress. */
  public void finishLoading(LogState state) {
    PartitionId id = new PartitionId(table.id(), 0);
    changeRows(() -> loadRows(state.getBounds(id), offset -> state.planRead(id, offset, -1)));
    isLoaded = true;
  }

  /** Returns whether the table was only preloaded, and the log still has the rest. */
  public boolean canContinueLoading(Relation.Table definition, PartitionBounds bounds) {
    return !isLoaded && !needsReload(definition) && loadedOffset >= bounds.floorOffset();
  }

  /** Returns whether the rows were discarded, or {@code definition} can be a newer one. */
  public boolean needsReload(Relation.Table definition) {
    return isClosed
        || (definition.columns().size() >= table.columns().size() && !definition.equals(table));
  }

  /** Discards the rows, which blocks. */
  public void close() {
    rows.lock.lock();
    try {
      isClosed = true;
      rows.discardRows();
    } finally {
      rows.lock.unlock();
    }
  }

  /** A failure of the page file leaves the change incomplete, so it closes the table. */
  private void changeRows(Runnable change) {
    rows.lock.lock();
    try {
      change.run();
    } catch (RuntimeException | Error failure) {
      close();
      throw failure;
    } finally {
      rows.lock.unlock();
    }
  }

  private void loadRows(PartitionBounds bounds, LongFunction<ReadPlan> planner) {
    changeCountSinceBase =
        bounds.endOffset() - (bounds.bases().isEmpty() ? 0 : bounds.bases().getLast().endOffset());
    long offset = loadedOffset < 0 ? bounds.startOffset() : loadedOffset;
    while (offset < bounds.endOffset()) {
      ReadPlan plan = planner.apply(offset);
      for (Block block : plan.loadBlocks(LOAD_STEP_BYTES)) {
        long endOffset = Math.min(block.getEndOffset(), plan.stopOffset());
        Batch batch = AddedColumns.decodeRows(block.getStored().rows(), table);
        for (int row = (int) (offset - block.getStartOffset());
            row < endOffset - block.getStartOffset();
            row++) {
          if (batch.getWeight(row) < 0) {
            rows.removeRow(KeyedRows.copyRow(batch.columns(), row));
          } else {
            rows.addRow(KeyedRows.copyRow(batch.columns(), row));
          }
        }
        offset = endOffset;
      }
      offset = offset == plan.stopOffset() ? plan.resumeOffset() : offset;
    }
    loadedOffset = offset;
  }

  /**
   * Runs {@code execution} of the statement if it touches few rows and no disk, as an event loop
   * requires. Otherwise it returns null.
   */
  public @Nullable Outcome runIfQuick(
      Mutation mutation, long inputRowCount, Supplier<Outcome> execution) {
    if (!canRunOnEventLoop(mutation, inputRowCount) || !rows.lock.tryLock()) {
      return null;
    }
    try {
      return rows.isResident() && !isCompactionDue() ? execution.get() : null;
    } finally {
      rows.lock.unlock();
    }
  }

  private boolean canRunOnEventLoop(Mutation mutation, long inputRowCount) {
    return switch (mutation) {
      case InsertRows _, InsertEncodedRows _, MergeRows _ -> inputRowCount <= MAX_QUICK_ROW_COUNT;
      case UpdateRows update -> KeyLookup.findKeys(table, update.filter()) != null;
      case DeleteRows delete -> KeyLookup.findKeys(table, delete.filter()) != null;
      case RecordWriteId _ -> true;
      case TruncateRows _ -> false;
      case ReturnRows returning -> canRunOnEventLoop(returning.mutation(), inputRowCount);
      case MutationSequence sequence ->
          sequence.steps().size() == 1
              && canRunOnEventLoop(sequence.steps().getFirst().mutation(), inputRowCount);
      case CheckedMutation checked -> canRunOnEventLoop(checked.mutation(), inputRowCount);
    };
  }

  /**
   * Applies a statement whose inserted rows are {@code input}. If it fails, nothing has changed.
   */
  public Outcome executeStatement(
      Mutation mutation, List<EncodedBatch> input, StatementMemory memory) {
    rows.lock.lock();
    try {
      return applyChanges(
          mutation,
          computeChanges(mutation, new InputRows(input, table), Long.MAX_VALUE, memory),
          memory);
    } finally {
      rows.lock.unlock();
    }
  }

  private Outcome applyChanges(Mutation mutation, ChangeSet changes, StatementMemory memory) {
    if (mutation instanceof CheckedMutation(_, long expectedRowCount)) {
      if (expectedRowCount == CheckedMutation.DRY_RUN) {
        return new Outcome(List.of(), changes.getAffectedRowCount(), -1, changes.getReturnedRows());
      }
      changes.checkRowCount(expectedRowCount);
    }
    List<Batch> batches = new ArrayList<>();
    appendBatches(changes.getRemoved()::forEach, -1, batches, memory);
    appendBatches(changes.getAdded()::forEach, 1, batches, memory);
    boolean isCompactionDue = !batches.isEmpty() && isCompactionDue();
    changeRows(changes::applyChanges);
    changeCountSinceBase += (long) changes.getRemoved().size() + changes.getAdded().size();
    boolean isCompacting = isCompactionDue && tryAppendBase(batches, memory);
    return new Outcome(
        EncodedBatches.encodeRows(batches),
        mutation instanceof RecordWriteId(long rowCount, _)
            ? rowCount
            : changes.getAffectedRowCount(),
        isCompacting ? rows.getRowCount() : -1);
  }

  /** The table has already changed, so a failure only postpones the compaction. */
  private boolean tryAppendBase(List<Batch> batches, StatementMemory memory) {
    changeCountSinceBase = 0;
    // Any row can fill the offset before the base, because no reader receives it.
    List<Batch> base = new ArrayList<>(List.of(batches.getLast().slice(0, 1)));
    try {
      appendBatches(rows::forEachRow, 1, base, memory);
    } catch (TermflowException failure) {
      LOGGER.warn("Table {} is not compacted: {}", table.name(), failure.getMessage());
      return false;
    }
    batches.addAll(base);
    return true;
  }

  private boolean isCompactionDue() {
    return changeCountSinceBase
        >= Math.max(limits.minCompactionRowCount(), 2L * rows.getRowCount());
  }

  private ChangeSet computeChanges(
      Mutation mutation, InputRows input, long inputRowCount, StatementMemory memory) {
    ChangeSet changes;
    switch (mutation) {
      case InsertRows insert -> {
        changes = new ChangeSet(rows, insert.timeZone(), memory);

        changes.insertRows(
            input, inputRowCount, AddedColumns.extendAction(insert.onConflict(), table));
      }
      case UpdateRows update -> {
        changes = new ChangeSet(rows, update.timeZone(), memory);
        changes.replaceRows(update.filter(), AddedColumns.extendValues(update.newValues(), table));
      }
      case DeleteRows delete -> {
        changes = new ChangeSet(rows, delete.timeZone(), memory);
        changes.replaceRows(delete.filter(), List.of());
      }
      case MutationSequence sequence -> changes = computeSequence(sequence, input, memory);
      case MergeRows merge -> {
        changes = new ChangeSet(rows, "Z", memory);
        changes.mergeRows(input, inputRowCount, merge);
      }
      case TruncateRows _ -> {
        changes = new ChangeSet(rows, "Z", memory);
        changes.removeFirstRows(TRUNCATE_STEP_BYTES);
      }
      case InsertEncodedRows _ ->
          throw new TermflowException(
              SqlState.PROTOCOL_VIOLATION, "InsertEncodedRows must be sent as InsertRows");
      case RecordWriteId _ -> changes = new ChangeSet(rows, "Z", memory);
      case ReturnRows returning -> {
        changes = computeChanges(returning.mutation(), input, inputRowCount, memory);
        changes.collectReturnedRows(returning);
      }
      case CheckedMutation checked -> {
        return computeChanges(checked.mutation(), input, inputRowCount, memory);
      }
    }
    changes.removeUnchangedRows();
    return changes;
  }

  /** Applies each step for the later ones to see, and reverts them all at the end. */
  private ChangeSet computeSequence(
      MutationSequence sequence, InputRows input, StatementMemory memory) {
    ChangeSet total = new ChangeSet(rows, "Z", memory);
    ChangeSet latest = new ChangeSet(rows, "Z", memory);
    try {
      for (MutationStep step : sequence.steps()) {
        changeRows(latest::applyChanges);
        total.addChanges(latest);
        latest = computeChanges(step.mutation(), input, step.inputRowCount(), memory);
        latest.checkRowCount(step.expectedRowCount());
      }
    } finally {
      if (!isClosed) {
        changeRows(total::revertChanges);
      }
    }
    total.addChanges(latest);
    return total;
  }

  private void appendBatches(
      Consumer<Consumer<Value[]>> source,
      long weight,
      List<Batch> batches,
      StatementMemory memory) {
    RowBatcher.forEachBatch(
        table,
        source,
        (batch, _) -> {
          memory.reserveRows(batch.estimateBytes());
          long[] weights = null;
          if (weight != 1) {
            weights = new long[batch.rowCount()];
            Arrays.fill(weights, weight);
          }
          batches.add(new Batch(batch.rowCount(), batch.columns(), weights));
        });
  }
}
