package io.termflow.dataflow.join;

import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.expression.CompiledExpression;
import io.termflow.dataflow.expression.CompiledPredicate;
import io.termflow.dataflow.expression.ExpressionCompiler;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.expression.Inequality;
import io.termflow.dataflow.operator.FailureSite;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.operator.RowVersion;
import io.termflow.dataflow.operator.SharedTable;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.state.IntList;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@link PlanNode.LookupJoin}. A left row yields at most one output row, which depends
 * only on the right row of its key. When both inputs have ended, the operator computes the old and
 * the new output of each changed left row, and of each other left row whose right row changed.
 */
public final class LookupJoinOperator implements Operator {
  /** Left rows with the columns of their right rows, which exist at {@code foundPositions}. */
  private record Candidates(Batch pairs, IntList foundPositions) {}

  /**
   * @param marks 1 for each pair that satisfies the residual, and otherwise 0
   * @param failures by index in the found positions
   */
  private record Matches(
      Candidates candidates, LongVector marks, Map<Integer, TermflowException> failures) {}

  /** The two versions of the same left rows, of which one may be absent. */
  private record Difference(@Nullable Batch oldRows, @Nullable Batch newRows) {
    Difference slice(int startRow, int endRow) {
      return new Difference(
          oldRows == null ? null : oldRows.slice(startRow, endRow),
          newRows == null ? null : newRows.slice(startRow, endRow));
    }
  }

  private final OperatorContext context;
  private final PlanNode.LookupJoin join;
  private final VersionedInput left;
  private final LookupTable right;
  private final @Nullable CompiledPredicate residual;
  private final @Nullable FailureSite failures;
  private final BitSet paddedOutputs = new BitSet();
  private final List<CompiledExpression> compiledOutputs;
  private final List<ValueRange.Condition> bounds;

  /** If a right row affects the output only through inequalities, those; otherwise none. */
  private final Set<ValueRange.Condition> thresholds = new LinkedHashSet<>();

  /** The left rows whose right rows exceeded the byte limit of their step. */
  private final Queue<Difference> deferredDifferences = new ArrayDeque<>();

  private boolean isFinishing;

  /**
   * Creates an operator that emits only the changes of {@code outputs}, for which {@link
   * #canCompute} holds. {@code leftRows} is null for a sealed input.
   */
  public LookupJoinOperator(
      OperatorContext context,
      PlanNode.LookupJoin join,
      List<Expression> outputs,
      @Nullable SharedTable leftRows,
      SharedTable rightRows) {
    this.context = context;
    this.join = join;
    compiledOutputs = outputs.stream().map(context::compileExpression).toList();
    int leftWidth = join.left().node().getOutputTypes().size();
    left =
        leftRows == null
            ? new SealedInput(context, join.left())
            : new TableInput(leftRows, leftWidth);
    bounds = ValueRange.Condition.findConditions(join.residual(), leftWidth, true);
    if (!Stream.concat(
            outputs.stream().filter(output -> !isMark(output)), Stream.ofNullable(join.residual()))
        .allMatch(
            value ->
                !Expressions.canFail(value)
                    && ValueRange.Condition.collectThresholds(value, leftWidth, thresholds))) {
      thresholds.clear();
    }
    for (int index = 0; index < outputs.size() && join.kind() != JoinKind.INNER; index++) {
      paddedOutputs.set(
          index,
          !isMark(outputs.get(index))
              && Expressions.collectColumns(outputs.get(index)).length() > leftWidth);
    }
    right = new LookupTable(context.state(), join.right(), rightRows);
    residual =
        join.residual() == null
            ? null
            : ExpressionCompiler.compilePredicate(join.residual(), ZoneId.of(context.timeZone()));
    context
        .evaluations()
        .registerExpressions(Stream.<Expression>ofNullable(join.residual()).toList());
    failures = residual == null ? null : context.failures().createPairSite(join);
  }

  /** Returns whether {@code output} is a column of {@code join}, or compares one of each input. */
  public static boolean canCompute(PlanNode.LookupJoin join, Expression output) {
    return output instanceof Expression.Column
        || (Inequality.comparesInputs(output, join.left().node().getOutputTypes().size())
            && Expressions.collectColumns(output).length() < join.getOutputTypes().size());
  }

  @Override
  public void beginEpoch(long epoch, long timeMicros) {
    left.beginEpoch(timeMicros);
    right.beginEpoch();
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    left.addRows(batch);
  }

  @Override
  public void finishInputs() {
    left.finishInput();
    isFinishing = true;
  }

  @Override
  public boolean hasPendingWork() {
    return isFinishing;
  }

  @Override
  public void runStep() {
    if (deferredDifferences.poll() instanceof Difference deferred) {
      emitDifference(deferred.oldRows(), deferred.newRows());
      return;
    }
    if (right.indexChanges() || left.readChanges(this::emitDifference)) {
      return;
    }
    Batch rows = left.readUnchangedRows();
    if (rows != null) {
      emitDifference(rows, rows);
      return;
    }
    Batch keys = right.readChangedKeys();
    if (keys != null) {
      left.startLookup(keys, createRanges(keys));
      return;
    }
    rows = left.readRemainingInsertions();
    isFinishing = rows != null;
    if (rows != null) {
      emitDifference(null, rows);
    }
  }

  /**
   * Returns the values of the left rows whose output the change of each of {@code keys} can affect.
   */
  private List<ValueRange> createRanges(Batch keys) {
    if (bounds.isEmpty() && thresholds.isEmpty()) {
      return List.of();
    }
    right.findRows(keys, join.areNullsEqual(), true);
    Batch oldRows = readPaddedRows(keys, true);
    Batch newRows = readPaddedRows(keys, false);
    ValueRange crossed = null;
    for (ValueRange.Condition threshold : thresholds) {
      crossed = threshold.createCrossedRange(oldRows, newRows, crossed);
    }
    return Stream.concat(
            Stream.ofNullable(crossed),
            bounds.stream().map(bound -> bound.createRange(oldRows, newRows)))
        .toList();
  }

  private Batch readPaddedRows(Batch keys, boolean isOld) {
    IntList foundPositions = new IntList();
    List<Vector> columns = right.readRows(keys, isOld, foundPositions);
    long[] marks = new long[keys.rowCount()];
    while (!foundPositions.isEmpty()) {
      marks[foundPositions.removeLast()] = 1;
    }
    return new Batch(
        marks.length,
        columns.stream().map(column -> Batches.setNullUnless(column, marks)).toList(),
        null);
  }

  private void emitDifference(@Nullable Batch oldRows, @Nullable Batch newRows) {
    Batch keys =
        requireNonNull(newRows == null ? oldRows : newRows).selectColumns(join.left().keys());
    right.findRows(keys, join.areNullsEqual(), oldRows != null);
    Difference difference = new Difference(oldRows, newRows);
    int count = right.limitKeyCount(keys.rowCount());
    if (count < keys.rowCount()) {
      deferredDifferences.add(difference.slice(count, keys.rowCount()));
      difference = difference.slice(0, count);
      keys = keys.slice(0, count);
    }
    List<Candidates> versions = new ArrayList<>();
    if (difference.oldRows() instanceof Batch rows) {
      versions.add(readCandidates(rows.negateWeights(), keys, true));
    }
    if (difference.newRows() instanceof Batch rows) {
      versions.add(readCandidates(rows, keys, false));
    }
    context
        .evaluations()
        .addEvaluation(() -> versions.stream().map(this::findMatches).toList(), this::emitMatches);
  }

  private void emitMatches(List<Matches> matches) {
    List<RowVersion> versions = matches.stream().map(this::joinRows).toList();
    if (versions.size() == 2) {
      versions.getLast().mergeEqualRows(versions.getFirst());
    }
    versions.forEach(version -> context.emitBatch(version.toBatch()));
  }

  private Candidates readCandidates(Batch rows, Batch keys, boolean isOld) {
    IntList foundPositions = new IntList();
    List<Vector> pairColumns = new ArrayList<>(rows.columns());
    pairColumns.addAll(right.readRows(keys, isOld, foundPositions));
    return new Candidates(new Batch(rows.rowCount(), pairColumns, rows.weights()), foundPositions);
  }

  private RowVersion joinRows(Matches matches) {
    Batch rows = matches.candidates().pairs();
    matches
        .failures()
        .forEach(
            (index, error) -> {
              int row = matches.candidates().foundPositions().get(index);
              requireNonNull(failures).addRow(rows, row, rows.getWeight(row), error);
            });
    List<Vector> pairColumns = new ArrayList<>(rows.columns());
    long[] marks = matches.marks().values();
    long omittedMark = join.kind() == JoinKind.INNER ? 0 : join.kind() == JoinKind.ANTI ? 1 : -1;
    long[] weights = new long[marks.length];
    for (int position = 0; position < marks.length; position++) {
      weights[position] = marks[position] == omittedMark ? 0 : rows.getWeight(position);
    }
    pairColumns.add(new LongVector(marks, null));
    Batch pairs = new Batch(marks.length, pairColumns, null);
    List<Vector> columns = new ArrayList<>();
    for (int index = 0; index < compiledOutputs.size(); index++) {
      Vector column = compiledOutputs.get(index).evaluate(pairs, 0);
      columns.add(paddedOutputs.get(index) ? Batches.setNullUnless(column, marks) : column);
    }
    return new RowVersion(columns, weights);
  }

  private boolean isMark(Expression output) {
    return output instanceof Expression.Column column
        && column.index() == join.getOutputTypes().size() - 1;
  }

  private Matches findMatches(Candidates candidates) {
    Batch pairs = candidates.pairs();
    IntList foundPositions = candidates.foundPositions();
    long[] marks = new long[pairs.rowCount()];
    int count = foundPositions.size();
    int[] selection = null;
    Map<Integer, TermflowException> errors = Map.of();
    if (residual != null && count > 0) {
      selection = new int[count];
      FailureSite.PartialResult<Integer> result =
          FailureSite.selectRows(
              count == marks.length ? pairs : pairs.gather(foundPositions.getArray(), count),
              residual,
              selection);
      count = result.value();
      errors = result.failures();
    }
    for (int index = 0; index < count; index++) {
      marks[foundPositions.get(selection == null ? index : selection[index])] = 1;
    }
    return new Matches(candidates, new LongVector(marks, null), errors);
  }
}
