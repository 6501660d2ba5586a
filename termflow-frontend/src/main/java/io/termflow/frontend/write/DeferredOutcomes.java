package io.termflow.frontend.write;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage.ProducerPosition;
import io.termflow.protocol.message.LogMessage.StatementOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The row counts and errors of a transaction's statements on one table. They are determined when
 * the client needs them, so the statements of a pipeline share one dry run, or take them from the
 * commit.
 */
final class DeferredOutcomes {
  static final long UNKNOWN_COUNT = -1;

  /** One statement. As a supplier it returns the row count, or throws the error. */
  final class Outcome implements LongSupplier {
    private final int stepIndex;
    private final boolean needsDryRun;
    private final boolean isRecorded;
    private final boolean isCountConstant;
    private long rowCount;
    private @Nullable TermflowException failure;
    private boolean isResolved;

    private Outcome(
        int stepIndex,
        long rowCount,
        boolean isCountConstant,
        boolean needsDryRun,
        boolean isRecorded) {
      this.stepIndex = stepIndex;
      this.rowCount = rowCount;
      this.isCountConstant = isCountConstant;
      this.needsDryRun = needsDryRun;
      this.isRecorded = isRecorded;
    }

    @Override
    public long getAsLong() {
      if (!isResolved) {
        resolveOutcomes();
      }
      if (failure != null) {
        throw failure;
      }
      return rowCount;
    }
  }

  private final PendingWrites writes;
  private final List<Outcome> unresolved = new ArrayList<>();

  /** A savepoint does not restore these, because a repeat also runs the rolled-back statements. */
  private final List<StatementOutcome> recorded = new ArrayList<>();

  /** Numbers the statements that are recorded only if they fail. */
  private long unrecordedCount;

  private @Nullable TermflowException firstFailure;

  DeferredOutcomes(PendingWrites writes) {
    this.writes = writes;
  }

  /**
   * @param rowCount the number of input rows if all of them count, or else {@link #UNKNOWN_COUNT}
   * @param isCountConstant whether {@code rowCount} is the same in a repeat
   * @param isRecorded whether the log stores the outcome with the write id even if it is a success
   */
  Outcome addStatement(
      int stepIndex,
      long rowCount,
      boolean isCountConstant,
      boolean needsDryRun,
      boolean isRecorded) {
    unresolved.add(new Outcome(stepIndex, rowCount, isCountConstant, needsDryRun, isRecorded));
    return unresolved.getLast();
  }

  List<StatementOutcome> getRecorded() {
    return List.copyOf(recorded);
  }

  boolean hasUnknownCounts() {
    return unresolved.stream().anyMatch(outcome -> outcome.rowCount == UNKNOWN_COUNT);
  }

  /** Throws the error of the first statement that fails. */
  void checkOutcomes() {
    resolveOutcomes();
    if (firstFailure != null) {
      throw firstFailure;
    }
  }

  /** Completes the statements with the counts that the commit has reported, by step. */
  void completeOutcomes(Map<Integer, Long> rowCounts) {
    for (Outcome outcome : unresolved) {
      if (!outcome.isCountConstant) {
        outcome.rowCount = rowCounts.getOrDefault(outcome.stepIndex, outcome.rowCount);
      }
      outcome.isResolved = true;
    }
    unresolved.clear();
  }

  /** Follows a rollback, which removes every statement that is unresolved or has failed. */
  void discardUnresolved() {
    unresolved.clear();
    firstFailure = null;
  }

  void resolveOutcomes() {
    if (unresolved.isEmpty()) {
      return;
    }
    if (unresolved.stream().anyMatch(outcome -> outcome.needsDryRun)) {
      predictOutcomes();
    }
    if (unresolved.stream().anyMatch(outcome -> outcome.failure != null)) {
      writes.checkNoConcurrentAttempt();
    }
    // A block's id is looked up last, so that an original which commits meanwhile is found too.
    ProducerPosition original = writes.getScope() == null ? writes.findOriginal() : null;
    for (Outcome outcome : unresolved) {
      if (firstFailure == null) {
        if (writes.getWriteId() != null) {
          recordOutcome(outcome, original);
        }
        firstFailure = outcome.failure;
      }
      outcome.failure = firstFailure;
      outcome.isResolved = true;
      if (firstFailure == null) {
        writes.expectRowCount(outcome.stepIndex, outcome.rowCount);
      }
    }
    unresolved.clear();
  }

  /** Sets the row counts up to the first statement that fails, which a binary search finds. */
  private void predictOutcomes() {
    int successCount = 0;
    int failedCount = unresolved.size();
    TermflowException failure = tryPredictCounts(failedCount);
    if (failure == null) {
      return;
    }
    if (writes.exceedsLogMemory(failure)) {
      throw new TransactionLimitException(failure);
    }
    while (failure.getSqlState().isDataError() && failedCount - successCount > 1) {
      int middle = (successCount + failedCount) >>> 1;
      TermflowException prefixFailure = tryPredictCounts(middle);
      if (prefixFailure == null) {
        successCount = middle;
      } else {
        failedCount = middle;
        failure = prefixFailure;
      }
    }
    unresolved.get(successCount).failure = failure;
  }

  /**
   * Runs the first {@code statementCount} unresolved statements, and returns their error or null.
   */
  private @Nullable TermflowException tryPredictCounts(int statementCount) {
    List<Outcome> outcomes = unresolved.subList(0, statementCount);
    try {
      Map<Integer, Long> rowCounts =
          writes.predictRowCounts(outcomes.getFirst().stepIndex, outcomes.getLast().stepIndex + 1);
      outcomes.forEach(
          outcome ->
              outcome.rowCount = rowCounts.getOrDefault(outcome.stepIndex, outcome.rowCount));
      return null;
    } catch (TermflowException failure) {
      return failure;
    }
  }

  /**
   * A repeat reports its original's count or error, because its dry run sees the original's
   * changes. The record of a failed statement that is otherwise not recorded has the statement's
   * number as its row count.
   */
  private void recordOutcome(Outcome outcome, @Nullable ProducerPosition original) {
    long number = outcome.isRecorded ? 0 : ++unrecordedCount;
    if (original != null) {
      StatementOutcome reported = original.getOutcome(recorded.size());
      SqlState error =
          outcome.isRecorded || reported.rowCount() == number ? reported.error() : null;
      if (error == null) {
        outcome.failure = null;
        outcome.rowCount = outcome.isCountConstant ? outcome.rowCount : reported.rowCount();
      } else if (outcome.failure == null || outcome.failure.getSqlState() != error) {
        outcome.failure =
            new TermflowException(
                error,
                "this statement on table \""
                    + requireNonNull(writes.getTable()).name()
                    + "\" failed in the original transaction block with the same termflow.write_id");
      }
    }
    if (outcome.failure != null) {
      recorded.add(new StatementOutcome(number, outcome.failure.getSqlState()));
    } else if (outcome.isRecorded) {
      recorded.add(new StatementOutcome(outcome.rowCount, null));
    }
  }
}
