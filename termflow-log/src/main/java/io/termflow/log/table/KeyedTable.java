package io.termflow.log.table;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.expression.ExpressionCosts;
import io.termflow.dataflow.plan.Expression;
import io.termflow.log.index.IndexWriter;
import io.termflow.log.index.PendingRows;
import io.termflow.log.index.RowCodec;
import io.termflow.log.index.RowTree;
import io.termflow.log.limits.StatementMemory;
import io.termflow.log.merge.RowSweep;
import io.termflow.logclient.EncodedBatches;
import io.termflow.logclient.MixedBatches;
import io.termflow.protocol.message.LogMessage;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.message.LogMessage.InsertEncodedRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.MergeRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.PreviousMutation;
import io.termflow.protocol.message.LogMessage.RecordWriteId;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.ReturnedRows;
import io.termflow.protocol.message.LogMessage.SourceMutation;
import io.termflow.protocol.message.LogMessage.SweepRows;
import io.termflow.protocol.message.LogMessage.UpdateRows;
import io.termflow.protocol.model.KeyLookup;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.StateTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes statements on a table with a primary key, on one thread at a time. Only the leader has
 * one. It changes the table's index ahead of the log, by the statements that are not committed yet.
 */
public final class KeyedTable {
  private static final int MAX_QUICK_ROW_COUNT = 256;

  /** The rows to log, and the number for the command tag. */
  public record Outcome(
      List<EncodedBatch> rows, long tagRowCount, @Nullable ReturnedRows returned) {
    public Outcome(List<EncodedBatch> rows, long tagRowCount) {
      this(rows, tagRowCount, null);
    }
  }

  private final IndexWriter index;
  private final RowCodec stateCodec;
  private volatile RowCodec codec;
  private volatile @Nullable BaseCopy base;

  /** Closes {@code index} and fails if its rows have a column that {@code table} lacks. */
  public KeyedTable(Relation.Table table, IndexWriter index) {
    if (index.getColumnCount() > table.columns().size()) {
      index.close();
      throw AddedColumns.createConflict(table);
    }
    this.index = index;
    codec = new RowCodec(table);
    stateCodec = new RowCodec(StateTable.createDefinition(table));
  }

  public IndexWriter getIndex() {
    return index;
  }

  public Relation.Table getDefinition() {
    return codec.getTable();
  }

  /**
   * Returns whether {@code definition} can be a newer one. Columns are only added or marked as
   * dropped.
   */
  public boolean isOlderThan(Relation.Table definition) {
    Relation.Table table = getDefinition();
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
  public KeyedTable updateDefinition(Relation.Table definition) {
    return index.runLocked(
        () -> {
          var newCodec = new RowCodec(definition);
          if (definition.columns().size() > getDefinition().columns().size()) {
            // A base in progress has the old columns.
            abortBase();
            var values = new Value[getDefinition().columns().size()];
            Arrays.fill(values, Value.NULL);
            byte[] row = codec.packRow(values);
            index.recordAddedColumns(newCodec.extendRow(row).length - row.length);
          }
          codec = newCodec;
          return this;
        });
  }

  /** Reverts the statements that are not known to be committed, which blocks. */
  public void close() {
    abortBase();
    index.close();
  }

  /**
   * Runs {@code execution} of the statement if it touches few rows and no disk, as an event loop
   * requires. Otherwise it returns null.
   */
  public @Nullable Outcome runIfQuick(
      Mutation mutation, long inputRowCount, Supplier<Outcome> execution) {
    return canRunOnEventLoop(mutation, inputRowCount) ? index.runIfResident(execution) : null;
  }

  private static boolean areFast(@Nullable Expression filter, List<Expression> newValues) {
    return ExpressionCosts.areFast(
        Stream.concat(Stream.ofNullable(filter), newValues.stream()).toList());
  }

  private boolean canRunOnEventLoop(Mutation mutation, long inputRowCount) {
    Relation.Table table = getDefinition();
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
      case RecordWriteId _, LogMessage.StartPartition _ -> true;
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
   * accepted the size of the rows to log. If it fails, nothing has changed or the index is closed.
   */
  public Outcome executeStatement(
      Mutation mutation,
      List<EncodedBatch> input,
      StatementMemory memory,
      LongConsumer diskReservation) {
    var inputRows = new InputRows(input, getDefinition());
    return index.runLocked(
        () -> {
          if ((mutation instanceof CheckedMutation checked ? checked.mutation() : mutation)
              instanceof SourceMutation sourceMutation) {
            MergeExecution execution = createMerge(memory);
            ReturnedRows problems = execution.runMutation(sourceMutation, inputRows);
            List<PendingRows> changes = mutation.isDryRun() ? List.of() : execution.listChanges();
            return new Outcome(logChanges(changes, memory, diskReservation, true), 0, problems);
          }
          return executeMutation(mutation, inputRows, memory, diskReservation);
        });
  }

  /** Must not be called during a statement. */
  public boolean isCompactionDue(boolean isDiskNearlyFull) {
    return !index.isClosed() && index.getUsage().isCompactionDue(isDiskNearlyFull);
  }

  public boolean hasOversizedDeadRow() {
    return index.getUsage().hasOversizedDeadRow();
  }

  public long estimateBaseBytes() {
    return index.getUsage().estimateBaseBytes();
  }

  /** Starts a copy that follows the later statements until it is complete or aborted. */
  public PieceSource startBase(long stepBytes) {
    BaseCopy copy = new BaseCopy(index, codec, stateCodec, stepBytes);
    base = copy;
    return copy;
  }

  /**
   * Returns the changes of {@code request}. Each piece changes the index, so no statement may run
   * meanwhile, and the table must be closed unless all pieces reach the log.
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
        try {
          return index.runLocked(
              () -> {
                MergeExecution execution = createMerge(memory);
                execution.runSweep(sweep, stepBytes);
                return logChanges(execution.listChanges(), memory, _ -> {}, false);
              });
        } finally {
          memory.releaseBytes();
        }
      }
    };
  }

  /** Records that the complete base, of {@code rowCount} rows, is submitted to the log. */
  public void finishBase(long rowCount) {
    base = null;
    index.recordBase(rowCount);
  }

  /** May be called from any thread. */
  public void abortBase() {
    BaseCopy copy = base;
    base = null;
    if (copy != null) {
      copy.abortCopy();
    }
  }

  private MergeExecution createMerge(StatementMemory memory) {
    return new MergeExecution(
        new PendingRows(index.getRows(), codec, memory),
        new PendingRows(index.getState(), stateCodec, memory));
  }

  private Outcome executeMutation(
      Mutation mutation, InputRows input, StatementMemory memory, LongConsumer diskReservation) {
    var rows = new PendingRows(index.getRows(), codec, memory);
    StepResult result =
        new MutationExecution(rows, input, memory).runMutation(mutation, Long.MAX_VALUE);
    if (mutation instanceof CheckedMutation(_, long expectedRowCount)) {
      if (expectedRowCount == CheckedMutation.DRY_RUN) {
        diskReservation.accept(0);
        return new Outcome(List.of(), result.getAffectedRowCount(), result.getReturnedRows());
      }
      result.checkRowCount(expectedRowCount);
    }
    return new Outcome(
        logChanges(List.of(rows), memory, diskReservation, true),
        mutation instanceof RecordWriteId(long rowCount, _)
            ? rowCount
            : result.getAffectedRowCount(),
        mutation.storesRowCounts() || mutation.returnsRows() ? result.getReturnedRows() : null);
  }

  /** Applies {@code changes} to the index, and returns the rows to log for them. */
  private List<EncodedBatch> logChanges(
      List<PendingRows> changes,
      StatementMemory memory,
      LongConsumer diskReservation,
      boolean isReversible) {
    record Run(RowTree tree, List<byte[]> rows, List<Batch> batches) {}
    List<Run> runs = new ArrayList<>();
    List<EncodedBatch> encoded = new ArrayList<>();
    for (PendingRows pending : changes) {
      PendingRows.NetChanges net = pending.finishChanges();
      List<Batch> removed = createBatches(pending.getCodec(), net.removed(), -1, memory);
      List<Batch> added = createBatches(pending.getCodec(), net.added(), 1, memory);
      runs.add(new Run(pending.getTree(), net.removed(), removed));
      runs.add(new Run(pending.getTree(), net.added(), added));
      List<Batch> batches = Stream.concat(removed.stream(), added.stream()).toList();
      encoded.addAll(
          pending.getCodec() == stateCodec
              ? MixedBatches.encodeState(batches)
              : EncodedBatches.encodeRows(batches));
    }
    diskReservation.accept(EncodedBatches.countBytes(encoded));
    index.applyChanges(changes, encoded, isReversible);
    if (base instanceof BaseCopy copy) {
      runs.forEach(run -> copy.recordChanges(run.tree, run.rows, run.batches));
    }
    return encoded;
  }

  private static List<Batch> createBatches(
      RowCodec codec, List<byte[]> rows, long weight, StatementMemory memory) {
    List<Batch> batches = new ArrayList<>();
    for (List<byte[]> part : RowCodec.splitRows(rows)) {
      batches.add(codec.unpackRows(part, weight));
      memory.reserveRows(batches.getLast().estimateBytes());
    }
    return batches;
  }
}
