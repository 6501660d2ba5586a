package io.termflow.frontend.session;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.codec.RecordCodec;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.frontend.cluster.ClusterGateway;
import io.termflow.frontend.memory.MemoryPool;
import io.termflow.frontend.query.BatchSource;
import io.termflow.protocol.message.LogMessage.CheckedMutation;
import io.termflow.protocol.message.LogMessage.DeleteRows;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.message.LogMessage.Mutation;
import io.termflow.protocol.message.LogMessage.MutationSequence;
import io.termflow.protocol.message.LogMessage.MutationStep;
import io.termflow.protocol.message.LogMessage.ReturnRows;
import io.termflow.protocol.message.LogMessage.StatementOutcome;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The writes of a transaction block, which are all to one table and commit as one mutation. */
final class PendingWrites {
  /** What a savepoint restores. */
  record Position(
      Relation.@Nullable Table table,
      int batchCount,
      int stepCount,
      long appendedRowCount,
      long rowCount,
      long byteCount) {}

  static final Position START = new Position(null, 0, 0, 0, 0, 0);

  /** A dry run can repeat all earlier steps, so this allows 1,000 statements that each need one. */
  private static final int MAX_DRY_RUN_STEP_COUNT = 500_500;

  private static final long MAX_STEP_BYTES = 16 << 20;

  /** How much larger expressions are in memory than encoded. */
  private static final int STEP_MEMORY_FACTOR = 8;

  private static final InsertRows APPEND = new InsertRows(List.of(), null, "Z");

  private final MemoryPool.Reservation memory;
  private final List<Batch> batches = new ArrayList<>();
  private final List<Batch> smallBatches = new ArrayList<>();
  private final List<MutationStep> steps = new ArrayList<>();
  private final KeySteps keySteps = new KeySteps();
  private Relation.@Nullable Table table;
  private @Nullable WriteId writeId;

  /** A savepoint does not restore these, because a repeat also runs the rolled-back statements. */
  private final List<StatementOutcome> outcomes = new ArrayList<>();

  /** The rows of INSERT and COPY statements after the last step. */
  private long appendedRowCount;

  private long rowCount;
  private long byteCount;
  private long stepBytes;
  private long dryRunStepCount;

  PendingWrites(MemoryPool.Reservation memory) {
    this.memory = memory;
  }

  Relation.@Nullable Table getTable() {
    return table;
  }

  @Nullable WriteId getWriteId() {
    return writeId;
  }

  /** Returns the sum of the row counts that the statements have reported. */
  long getRowCount() {
    return rowCount;
  }

  int getOutcomeCount() {
    return outcomes.size();
  }

  void addOutcome(StatementOutcome outcome) {
    outcomes.add(outcome);
  }

  /** Starts a write statement. The first one's id covers the block. */
  void beginStatement(Relation.Table target, @Nullable WriteId statementWriteId) {
    if (table == null) {
      table = target;
      writeId = statementWriteId;
    } else if (table.id() != target.id()) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a transaction block cannot write to both \""
              + table.name()
              + "\" and \""
              + target.name()
              + "\" atomically; commit between the writes");
    } else if (statementWriteId != null) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a transaction block is one write; set termflow.write_id before its first write statement");
    } else if (!table.columns().equals(target.columns())) {
      throw new TermflowException(
          SqlState.WRITE_CONFLICT,
          "table \"" + target.name() + "\" was altered during the transaction block");
    }
  }

  void appendRows(List<Batch> rows) {
    long addedCount = addBatches(rows);
    keySteps.markIncomplete();
    appendedRowCount += addedCount;
    rowCount += addedCount;
  }

  /** Completes a step, for which it can request a dry run of the block up to that step. */
  interface StepResolver {
    MutationStep resolveStep(MutationStep step, Supplier<KeySteps.DryRun> dryRun);
  }

  /** Adds an UPDATE, DELETE or INSERT ... ON CONFLICT, and returns its row count. */
  long addStep(Mutation withoutRows, List<Batch> rows, StepResolver resolver) {
    int encodedBytes = RecordCodec.encode(Mutation.class, withoutRows).length;
    stepBytes += encodedBytes;
    checkLimit(stepBytes, MAX_STEP_BYTES, "bytes of UPDATE, DELETE and ON CONFLICT expressions");
    memory.reserveBytes((long) STEP_MEMORY_FACTOR * encodedBytes);
    finishAppendStep();
    long inputRowCount = addBatches(rows);
    steps.add(new MutationStep(withoutRows, inputRowCount, CheckedMutation.DRY_RUN));
    List<Value> key = KeySteps.findKey(requireNonNull(table), withoutRows, rows);
    steps.set(
        steps.size() - 1, resolver.resolveStep(steps.getLast(), () -> createDryRun(key, rows)));
    long stepRowCount = steps.getLast().expectedRowCount();
    keySteps.addStep(key, steps.getLast(), rows);
    rowCount += stepRowCount;
    return stepRowCount;
  }

  /** Ends the block's writes. */
  Mutation createMutation(String timeZone) {
    if (steps.isEmpty() && outcomes.isEmpty()) {
      return new InsertRows(listBatches(), null, timeZone);
    }
    finishAppendStep();
    return new MutationSequence(listBatches(), List.copyOf(steps), List.copyOf(outcomes));
  }

  /** Returns the rows that a query on the table sees in addition to the stored ones. */
  List<Batch> getAppendedRows(long tableId) {
    if (table == null || table.id() != tableId) {
      return List.of();
    }
    return listBatches();
  }

  /** Returns whether an UPDATE, DELETE or upsert of the table is pending. */
  boolean hasSteps(long tableId) {
    return table != null && table.id() == tableId && !steps.isEmpty();
  }

  /**
   * Returns the rows of {@code scan} after the block's writes: those that a DELETE would return.
   */
  BatchSource readRows(
      ClusterGateway cluster, ScanSpec scan, MemoryPool.Reservation statementMemory) {
    Relation.Table written = requireNonNull(table);
    Mutation read =
        new ReturnRows(new DeleteRows(scan.filter(), scan.timeZone()), scan.columns(), null);
    finishAppendStep();
    steps.add(new MutationStep(read, 0, CheckedMutation.DRY_RUN));
    try {
      List<Batch> rows =
          requireNonNull(
                  createDryRun(KeySteps.findKey(written, read, List.of()), List.of())
                      .execute(cluster, written)
                      .returned())
              .toBatches(scan.columns().stream().map(written.getColumnTypes()::get).toList());
      rows.forEach(batch -> statementMemory.reserveBytes(batch.estimateBytes()));
      return BatchSource.fromBatches(rows);
    } finally {
      steps.removeLast();
    }
  }

  Position getPosition() {
    mergeSmallBatches();
    return new Position(table, batches.size(), steps.size(), appendedRowCount, rowCount, byteCount);
  }

  void restorePosition(Position position) {
    if (position.stepCount() < steps.size()) {
      keySteps.markIncomplete();
    }
    smallBatches.clear();
    batches.subList(position.batchCount(), batches.size()).clear();
    steps.subList(position.stepCount(), steps.size()).clear();
    table = position.table();
    writeId = table == null ? null : writeId;
    appendedRowCount = position.appendedRowCount();
    rowCount = position.rowCount();
    byteCount = position.byteCount();
  }

  private KeySteps.DryRun createDryRun(@Nullable List<Value> key, List<Batch> rows) {
    KeySteps.DryRun dryRun = keySteps.findDryRun(key, steps.getLast(), rows, rowCount);
    if (dryRun == null) {
      dryRun = new KeySteps.DryRun(new MutationSequence(listBatches(), List.copyOf(steps)), 0);
    }
    dryRunStepCount += dryRun.sequence().steps().size();
    checkLimit(
        dryRunStepCount,
        MAX_DRY_RUN_STEP_COUNT,
        "statements in dry runs, of which each UPDATE, DELETE or conditional upsert needs one with all earlier writes");
    return dryRun;
  }

  private static void checkLimit(long count, long limit, String unit) {
    if (count > limit) {
      throw new TermflowException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "transaction block exceeds the limit of " + limit + " " + unit + "; commit more often");
    }
  }

  private void finishAppendStep() {
    if (appendedRowCount > 0) {
      steps.add(new MutationStep(APPEND, appendedRowCount, appendedRowCount));
      appendedRowCount = 0;
    }
  }

  private long addBatches(List<Batch> rows) {
    long addedCount = 0;
    for (Batch batch : rows) {
      addedCount += batch.rowCount();
      byteCount += batch.estimateBytes();
      WriteExecutor.checkWriteSize(requireNonNull(table), byteCount);
      memory.reserveWrittenRows(batch);
      smallBatches.add(batch);
      if (batch.rowCount() >= Batch.TARGET_ROW_COUNT / 8
          || smallBatches.size() >= Batch.TARGET_ROW_COUNT) {
        mergeSmallBatches();
      }
    }
    return addedCount;
  }

  private List<Batch> listBatches() {
    mergeSmallBatches();
    return List.copyOf(batches);
  }

  /** Single-row INSERTs become large batches, which every later stage processes faster. */
  private void mergeSmallBatches() {
    if (!smallBatches.isEmpty()) {
      batches.add(Batch.concatenate(smallBatches));
      smallBatches.clear();
    }
  }
}
