package io.termflow.log.table;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.expression.ExpressionCosts;
import io.termflow.dataflow.plan.Expression;
import io.termflow.log.limits.LogLimits;
import io.termflow.log.limits.StatementMemory;
import io.termflow.log.merge.RowSweep;
import io.termflow.log.state.LogState;
import io.termflow.log.state.PartitionBounds;
import io.termflow.log.state.ReadPlan;
import io.termflow.log.storage.PartitionId;
import io.termflow.log.storage.SegmentStore;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.MixedBatches;
import io.termflow.logclient.block.Block;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.InsertEncodedRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.PreviousMutation;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.ReturnedRows;
import io.termflow.protocol.message.LogMessage.SourceMutation;
import io.termflow.protocol.message.LogMessage.StepReport;
import io.termflow.protocol.message.LogMessage.StoredBlock;
import io.termflow.protocol.message.LogMessage.SweepRows;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.model.KeyLookup;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.StateTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes statements on a table with a primary key, on one thread at a time. Only the leader has
 * one: it is built from the log, and runs ahead of it by the statements that are not committed yet.
 */
public final class KeyedTable {

  private static final int MAX_QUICK_ROW_COUNT = 256;
  private static final long LOAD_STEP_BYTES = 8 << 20;

  /** The rows to log, and the number for the command tag. */
  public record Outcome(
      List<EncodedBatch> rows, long tagRowCount, @Nullable ReturnedRows returned) {
    public Outcome(List<EncodedBatch> rows, long tagRowCount) {
      this(rows, tagRowCount, null);
    }
  }

  /** This server cannot read the log at {@code offset}. The load can continue with another copy. */
  public static final class UnreadableLogException extends TermflowException {
    private static final long serialVersionUID = 1;

    private final long offset;

    UnreadableLogException(long offset, TermflowException cause) {
      super(cause.getSqlState(), cause.getMessage(), cause);
      this.offset = offset;
    }

    public long getOffset() {
      return offset;
    }
  }

  private final KeyedRows rows;
  private volatile Relation.Table table;

  /** The rows of the {@link StateTable}; null until a statement or the log has one. */
  private @Nullable KeyedRows stateRows;

  private final PageCache cache;
  private final LogUsage usage;
  private volatile @Nullable BaseCopy base;
  private long loadedOffset = -1;
  private boolean isLoaded;
  private volatile boolean isClosed;

  /** Creates a table that needs {@link #finishLoading} before its first statement. */
  public KeyedTable(Relation.Table table, PageCache cache, LogLimits limits) {
    this.table = table;
    usage = new LogUsage(limits);
    this.cache = cache;
    rows = new KeyedRows(table, cache, new ReentrantLock());
  }

  private KeyedRows obtainStateRows() {
    if (stateRows == null) {
      stateRows = new KeyedRows(StateTable.createDefinition(table), cache, rows.lock);
    }
    return stateRows;
  }

  public boolean isLoaded() {
    return isLoaded;
  }

  public boolean isClosed() {
    return isClosed;
  }

  public Relation.Table getDefinition() {
    return table;
  }

  /** Reads the rows that were copied from another group since the last call, which blocks. */
  public void preloadRows(LogState state, PartitionBounds copied) {
    loadRows(copied, offset -> state.planCopyRead(copied, offset), List.of());
  }

  /**
   * Reads the remaining rows from the log, which blocks. No statement may be in progress. {@code
   * peerBlocks} replace the local copy at the offset of an {@link UnreadableLogException}.
   */
  public void finishLoading(LogState state, List<StoredBlock> peerBlocks) {
    PartitionId id = new PartitionId(table.id(), 0);
    loadRows(state.getBounds(id), offset -> state.planRead(id, offset, -1), peerBlocks);
    isLoaded = true;
  }

  /** Returns whether the table was only preloaded, and the log still has the rest. */
  public boolean canContinueLoading(Relation.Table definition, PartitionBounds bounds) {
    return !isLoaded
        && !isClosed
        && !isOlderThan(definition)
        && loadedOffset >= bounds.floorOffset();
  }

  /**
   * Returns whether {@code definition} can be a newer one. Columns are only added or marked as
   * dropped.
   */
  public boolean isOlderThan(Relation.Table definition) {
    int addedCount = definition.columns().size() - table.columns().size();
    return addedCount > 0
        || (addedCount == 0
            && !definition.equals(table)
            && countDroppedColumns(definition) >= countDroppedColumns(table));
  }

  private static long countDroppedColumns(Relation.Table definition) {
    return definition.columns().stream()
        .filter(column -> column.isDropped() && !column.isReserved())
        .count();
  }

  /**
   * Continues with a newer definition, without reading a row. It blocks, and no statement may be in
   * progress.
   */
  public void updateDefinition(Relation.Table definition) {
    changeRows(
        () -> {
          if (definition.columns().size() > table.columns().size()) {
            // A base in progress has the old columns.
            abortBase();
            Value[] addedValues =
                definition.listMissingValues().stream()
                    .skip(table.columns().size())
                    .map(Expression.Literal::value)
                    .toArray(Value[]::new);
            usage.recordGrowth(
                rows.getRowCount()
                    * (KeyedRows.estimateBytes(addedValues)
                        - KeyedRows.estimateBytes(new Value[0])));
          }
          table = definition;
          rows.setTable(definition);
        });
  }

  /** Discards the rows, which blocks. */
  public void close() {
    rows.lock.lock();
    try {
      isClosed = true;
      abortBase();
      rows.discardRows();
      if (stateRows != null) {
        stateRows.discardRows();
      }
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

  private void loadRows(
      PartitionBounds bounds, LongFunction<ReadPlan> planner, List<StoredBlock> peerBlocks) {
    loadedOffset = loadedOffset < 0 ? bounds.startOffset() : loadedOffset;
    while (loadedOffset < bounds.endOffset()) {
      ReadPlan plan = planner.apply(loadedOffset);
      for (Block block : readBlocks(plan, peerBlocks)) {
        changeRows(() -> loadBlock(block, Math.min(block.getEndOffset(), plan.stopOffset())));
      }
      loadedOffset = plan.getRange().getNextOffset(loadedOffset);
    }
    usage.setChangeCount(
        bounds.endOffset() - (bounds.bases().isEmpty() ? 0 : bounds.bases().getLast().endOffset()));
  }

  private static List<Block> readBlocks(ReadPlan plan, List<StoredBlock> peerBlocks) {
    List<Block> blocks =
        peerBlocks.stream()
            .filter(block -> block.getEndOffset() > plan.startOffset())
            .filter(block -> block.startOffset() < plan.stopOffset())
            .map(Block::new)
            .toList();
    if (!blocks.isEmpty() && blocks.getFirst().getStartOffset() <= plan.startOffset()) {
      return blocks;
    }
    try {
      return plan.loadBlocks(LOAD_STEP_BYTES);
    } catch (TermflowException failure) {
      throw SegmentStore.isDamage(failure)
          ? new UnreadableLogException(plan.startOffset(), failure)
          : failure;
    }
  }

  private void loadBlock(Block block, long endOffset) {
    EncodedBatch stored = block.getStored().rows();
    int startIndex = (int) (loadedOffset - block.getStartOffset());
    int endIndex = (int) (endOffset - block.getStartOffset());
    for (boolean isState : new boolean[] {false, true}) {
      int startRow = MixedBatches.countPartRows(stored, isState, startIndex);
      int endRow = MixedBatches.countPartRows(stored, isState, endIndex);
      if (startRow < endRow) {
        KeyedRows target = isState ? obtainStateRows() : rows;
        Batch batch =
            AddedColumns.decodeRows(MixedBatches.selectPart(stored, isState), target.getTable());
        for (int index = startRow; index < endRow; index++) {
          changeRow(target, KeyedRows.copyRow(batch.columns(), index), batch.getWeight(index));
        }
      }
    }
    usage.recordEncodedBytes(
        (long) EncodedBatches.countBytes(stored) * (endIndex - startIndex) / stored.rowCount());
    loadedOffset = Math.max(loadedOffset, endOffset);
  }

  private void changeRow(KeyedRows target, Value[] row, long weight) {
    if (weight < 0) {
      target.removeRow(row);
      usage.recordRemoval(row);
    } else {
      target.addRow(row);
      usage.recordAddition(row);
    }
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
      return rows.isResident() ? execution.get() : null;
    } finally {
      rows.lock.unlock();
    }
  }

  private static boolean areFast(@Nullable Expression filter, List<Expression> newValues) {
    return ExpressionCosts.areFast(
        Stream.concat(Stream.ofNullable(filter), newValues.stream()).toList());
  }

  private boolean canRunOnEventLoop(Mutation mutation, long inputRowCount) {
    return switch (mutation) {
      case InsertEncodedRows _, MergeRows _ -> inputRowCount <= MAX_QUICK_ROW_COUNT;
      case InsertRows insert ->
          inputRowCount <= MAX_QUICK_ROW_COUNT
              && (insert.onConflict() == null
                  || areFast(insert.onConflict().filter(), insert.onConflict().newValues()));
      case UpdateRows update ->
          areFast(update.filter(), update.newValues())
              && KeyLookup.findKeys(table, update.filter()) != null;
      case DeleteRows delete ->
          areFast(delete.filter(), List.of()) && KeyLookup.findKeys(table, delete.filter()) != null;
      case RecordWriteId _ -> true;
      case SourceMutation _, PreviousMutation _ -> false;
      case ReturnRows returning -> canRunOnEventLoop(returning.mutation(), inputRowCount);
      case MutationSequence sequence ->
          sequence.steps().size() == 1
              && canRunOnEventLoop(sequence.steps().getFirst().mutation(), inputRowCount);
      case CheckedMutation checked -> canRunOnEventLoop(checked.mutation(), inputRowCount);
    };
  }

  /**
   * Applies a statement whose inserted rows are {@code input}, once {@code diskReservation} has
   * accepted the size of the rows to log. If it fails, nothing has changed or the table is closed.
   */
  public Outcome executeStatement(
      Mutation mutation,
      List<EncodedBatch> input,
      StatementMemory memory,
      LongConsumer diskReservation) {
    rows.lock.lock();
    try {
      if ((mutation instanceof CheckedMutation checked ? checked.mutation() : mutation)
          instanceof SourceMutation sourceMutation) {
        var execution = new MergeExecution(rows, obtainStateRows(), memory);
        ReturnedRows problems = execution.runMutation(sourceMutation, new InputRows(input, table));
        List<RowChanges> changes = mutation.isDryRun() ? List.of() : execution.listChanges();
        return new Outcome(logChanges(changes, memory, diskReservation), 0, problems);
      }
      return applyChanges(
          mutation,
          computeChanges(mutation, new InputRows(input, table), Long.MAX_VALUE, memory),
          memory,
          diskReservation);
    } catch (TermflowException failure) {
      if (SegmentStore.isDamage(failure)) {
        close();
      }
      throw failure;
    } finally {
      rows.lock.unlock();
    }
  }

  /** Must not be called during a statement. */
  public boolean isCompactionDue(boolean isDiskNearlyFull) {
    return isLoaded && !isClosed && usage.isCompactionDue(isDiskNearlyFull);
  }

  public boolean hasOversizedDeadRow() {
    return usage.hasOversizedDeadRow();
  }

  public long getRowCount() {
    return rows.getRowCount();
  }

  public long estimateBaseBytes() {
    return usage.estimateBaseBytes();
  }

  /** Starts a copy that follows the later statements until it is complete or aborted. */
  public PieceSource startBase(long stepBytes) {
    BaseCopy copy = new BaseCopy(rows, stateRows, stepBytes);
    base = copy;
    return copy;
  }

  /**
   * Returns the changes of {@code request}. Each piece changes the index, so no statement may run
   * meanwhile, and the table must be discarded unless all pieces reach the log.
   */
  public PieceSource startSweep(SweepRows request, long stepBytes, StatementMemory memory) {
    var sweep = new RowSweep(request);
    return new PieceSource() {
      @Override
      public boolean isComplete() {
        return sweep.isComplete();
      }

      @Override
      public boolean isBehind() {
        return !isComplete();
      }

      @Override
      public List<EncodedBatch> readPiece() {
        rows.lock.lock();
        try {
          var execution = new MergeExecution(rows, obtainStateRows(), memory);
          execution.runSweep(sweep, stepBytes);
          return logChanges(execution.listChanges(), memory, _ -> {});
        } finally {
          memory.releaseBytes();
          rows.lock.unlock();
        }
      }
    };
  }

  /** Records that the complete base is in the log. */
  public void finishBase() {
    base = null;
    usage.recordBase();
  }

  /** May be called from any thread. */
  public void abortBase() {
    BaseCopy copy = base;
    base = null;
    if (copy != null) {
      copy.abortCopy();
    }
  }

  private Outcome applyChanges(
      Mutation mutation, ChangeSet changes, StatementMemory memory, LongConsumer diskReservation) {
    if (mutation instanceof CheckedMutation(_, long expectedRowCount)) {
      if (expectedRowCount == CheckedMutation.DRY_RUN) {
        diskReservation.accept(0);
        return new Outcome(List.of(), changes.getAffectedRowCount(), changes.getReturnedRows());
      }
      changes.checkRowCount(expectedRowCount);
    }
    return new Outcome(
        logChanges(List.of(changes.getChanges()), memory, diskReservation),
        mutation instanceof RecordWriteId(long rowCount, _)
            ? rowCount
            : changes.getAffectedRowCount(),
        mutation.storesRowCounts() || mutation.returnsRows() ? changes.getReturnedRows() : null);
  }

  /** Applies {@code changes} to the index, and returns the rows to log for them. */
  private List<EncodedBatch> logChanges(
      List<RowChanges> changes, StatementMemory memory, LongConsumer diskReservation) {
    record Run(KeyedRows target, NavigableSet<Value[]> rows, long weight, List<Batch> batches) {}
    List<Run> runs = new ArrayList<>();
    List<EncodedBatch> encoded = new ArrayList<>();
    for (RowChanges change : changes) {
      KeyedRows target = change.rows();
      List<Batch> removed = createBatches(target.getTable(), change.removed(), -1, memory);
      List<Batch> added = createBatches(target.getTable(), change.added(), 1, memory);
      runs.add(new Run(target, change.removed(), -1, removed));
      runs.add(new Run(target, change.added(), 1, added));
      List<Batch> batches = Stream.concat(removed.stream(), added.stream()).toList();
      encoded.addAll(
          target == rows ? EncodedBatches.encodeRows(batches) : MixedBatches.encodeState(batches));
    }
    diskReservation.accept(EncodedBatches.countBytes(encoded));
    changeRows(
        () -> {
          BaseCopy copy = base;
          for (Run run : runs) {
            run.rows.forEach(row -> changeRow(run.target, row, run.weight));
            if (copy != null) {
              copy.recordChanges(run.target != rows, run.rows, run.batches);
            }
          }
          usage.recordEncodedBytes(EncodedBatches.countBytes(encoded));
        });
    return encoded;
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
      case SourceMutation _ ->
          throw new TermflowException(
              SqlState.PROTOCOL_VIOLATION, "a SourceMutation must be a statement of its own");

      case InsertEncodedRows _ ->
          throw new TermflowException(
              SqlState.PROTOCOL_VIOLATION, "InsertEncodedRows must be sent as InsertRows");
      case PreviousMutation _ ->
          throw new TermflowException(
              SqlState.PROTOCOL_VIOLATION, "PreviousMutation must follow a step of its sequence");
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
    List<List<Value>> report = new ArrayList<>();
    try {
      Mutation mutation = new PreviousMutation();
      for (MutationStep step : sequence.steps()) {
        mutation = step.mutation() instanceof PreviousMutation ? mutation : step.mutation();
        changeRows(latest::applyChanges);
        total.addChanges(latest);
        latest = computeChanges(mutation, input, step.inputRowCount(), memory);
        latest.checkRowCount(step.expectedRowCount());
        latest.checkDigest(
            new MutationStep(
                mutation, step.inputRowCount(), step.expectedRowCount(), step.expectedDigest()));
        if (sequence.report() != StepReport.NONE) {
          report.add(
              List.of(
                  sequence.report() == StepReport.DIGESTS
                      ? Value.of(latest.computeDigest(mutation))
                      : Value.of(latest.getAffectedRowCount())));
        }
      }
    } finally {
      if (!isClosed) {
        changeRows(total::revertChanges);
      }
    }
    total.addChanges(latest);
    if (sequence.report() == StepReport.DIGESTS) {
      report.addAll(0, total.getReturnedRows().rows());
    }
    if (sequence.report() != StepReport.NONE) {
      total.setReturnedRows(new ReturnedRows(report));
    }
    return total;
  }

  private static List<Batch> createBatches(
      Relation.Table table, Collection<Value[]> source, long weight, StatementMemory memory) {
    List<Batch> batches = new ArrayList<>();
    RowBatcher.forEachBatch(
        table,
        source::forEach,
        (batch, _) -> {
          memory.reserveRows(batch.estimateBytes());
          long[] weights = null;
          if (weight != 1) {
            weights = new long[batch.rowCount()];
            Arrays.fill(weights, weight);
          }
          batches.add(new Batch(batch.rowCount(), batch.columns(), weights));
        });
    return batches;
  }
}
