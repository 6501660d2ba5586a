package io.termflow.dataflow.join;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.batch.Batches;
import io.termflow.dataflow.operator.Operator;
import io.termflow.dataflow.operator.OperatorContext;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The incremental hash join. It collects an epoch's changes, then applies all retractions before
 * any insertion, and emits the rows that depend on the presence of a match last. Every pair that it
 * forms therefore belongs to the old or the new result, so neither the residual condition nor a
 * later operator can fail on a row that no epoch contains.
 */
public final class JoinOperator implements Operator {
  private enum Phase {
    COLLECT,
    RETRACT_LEFT,
    RETRACT_RIGHT,
    INSERT_LEFT,
    INSERT_RIGHT,
    FINISH_LEFT,
    FINISH_RIGHT
  }

  private final OperatorContext context;
  private final PlanNode.Join join;
  private final JoinSide left;
  private final JoinSide right;
  private final JoinProbe probe;
  private final MultiplicityLimiter limiter;
  private final int[] rows = new int[Batch.TARGET_ROW_COUNT];
  private final int[] changedRows = new int[Batch.TARGET_ROW_COUNT];
  private Phase phase = Phase.COLLECT;

  public JoinOperator(OperatorContext context, PlanNode.Join join) {
    this.context = context;
    this.join = join;
    left = createSide(join.left(), true);
    right = createSide(join.right(), false);
    limiter = new MultiplicityLimiter(context, join, join.left().partitionKeys());
    probe = new JoinProbe(context, join, left, right, limiter);
  }

  private JoinSide createSide(PlanNode.JoinInput input, boolean isLeft) {
    return input.isSealed()
        ? new SealedSide(context, input)
        : new KeyedRows(context, input, join.kind().dependsOnMatches(isLeft));
  }

  @Override
  public void beginEpoch(long epoch, long timeMicros) {
    left.beginEpoch(timeMicros);
    right.beginEpoch(timeMicros);
  }

  @Override
  public void addInput(int inputIndex, Batch batch) {
    if (inputIndex == 0) {
      left.addChanges(
          join.kind().isLeftPreserved() ? batch : dropNullKeys(join, batch, join.left().keys()));
    } else {
      right.addChanges(
          join.kind().isRightPreserved() ? batch : dropNullKeys(join, batch, join.right().keys()));
    }
  }

  @Override
  public void finishInputs() {
    advancePhase();
  }

  @Override
  public boolean hasPendingWork() {
    return phase != Phase.COLLECT || hasExpiredRows(left) || hasExpiredRows(right);
  }

  @Override
  public void runStep() {
    switch (phase) {
      case COLLECT -> ((KeyedRows) (hasExpiredRows(left) ? left : right)).expireRows();
      case RETRACT_LEFT, RETRACT_RIGHT, INSERT_LEFT, INSERT_RIGHT -> probe.runStep();
      case FINISH_LEFT, FINISH_RIGHT -> finishRows(phase == Phase.FINISH_LEFT);
    }
    if (isPhaseComplete()) {
      advancePhase();
    }
  }

  /** A sealed input finds its expired rows during its retraction pass instead. */
  private static boolean hasExpiredRows(JoinSide side) {
    return side instanceof KeyedRows keyedRows && keyedRows.hasExpiredRows();
  }

  private static boolean hasTouchedRows(JoinSide side) {
    return side instanceof KeyedRows keyedRows && !keyedRows.getTouchedRows().isEmpty();
  }

  private boolean isPhaseComplete() {
    return switch (phase) {
      case COLLECT -> false;
      case RETRACT_LEFT, RETRACT_RIGHT, INSERT_LEFT, INSERT_RIGHT -> !probe.hasPendingWork();
      case FINISH_LEFT -> !hasTouchedRows(left);
      case FINISH_RIGHT -> !hasTouchedRows(right);
    };
  }

  private void advancePhase() {
    do {
      phase =
          switch (phase) {
            case COLLECT -> startPass(Phase.RETRACT_LEFT);
            case RETRACT_LEFT -> startPass(Phase.RETRACT_RIGHT);
            case RETRACT_RIGHT -> startPass(Phase.INSERT_LEFT);
            case INSERT_LEFT -> startPass(Phase.INSERT_RIGHT);
            case INSERT_RIGHT -> {
              limiter.emitWithheldPairs();
              yield Phase.FINISH_LEFT;
            }
            case FINISH_LEFT -> Phase.FINISH_RIGHT;
            case FINISH_RIGHT -> Phase.COLLECT;
          };
    } while (isPhaseComplete());
  }

  private Phase startPass(Phase pass) {
    probe.startPass(
        pass == Phase.RETRACT_LEFT || pass == Phase.INSERT_LEFT,
        pass == Phase.RETRACT_LEFT || pass == Phase.RETRACT_RIGHT);
    return pass;
  }

  private void finishRows(boolean isLeft) {
    KeyedRows side = (KeyedRows) (isLeft ? left : right);
    int count = side.takeTouchedRows(rows);
    JoinKind kind = join.kind();
    if (isLeft ? kind.isLeftPreserved() : kind.isRightPreserved()) {
      emitChanges(isLeft, count, false);
    }
    if (isLeft && (kind == JoinKind.SEMI || kind == JoinKind.MARK)) {
      emitChanges(true, count, true);
    }
    side.finishRows(rows, count);
  }

  /** Emits the change in the rows of one input that have a match, or that have none. */
  private void emitChanges(boolean isLeft, int count, boolean isMatched) {
    KeyedRows side = (KeyedRows) (isLeft ? left : right);
    long[] weights = new long[count];
    int changedCount = 0;
    for (int index = 0; index < count; index++) {
      long change = side.getChange(rows[index], isMatched);
      weights[changedCount] = change;
      changedRows[changedCount] = rows[index];
      changedCount += change != 0 ? 1 : 0;
    }
    if (changedCount == 0) {
      return;
    }
    List<Vector> columns = new ArrayList<>(side.gatherRows(changedRows, changedCount).columns());
    if (join.kind() == JoinKind.MARK) {
      long[] marks = new long[changedCount];
      Arrays.fill(marks, isMatched ? 1 : 0);
      columns.add(new LongVector(marks, null));
    } else if (join.kind().hasRightColumns()) {
      columns.addAll(
          isLeft ? columns.size() : 0,
          createNulls((isLeft ? join.right() : join.left()).node().getOutputTypes(), changedCount));
    }
    context.emitBatch(new Batch(changedCount, columns, weights));
  }

  private static List<Vector> createNulls(List<DataType> types, int rowCount) {
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    Vector longs = new LongVector(new long[rowCount], nulls);
    Vector bytes =
        new BytesVector(new int[rowCount], new BytesDictionary(new byte[0], new int[2], 1), nulls);
    return types.stream().map(type -> type.isLong() ? longs : bytes).toList();
  }

  /** Drops the rows that can match nothing, because a key that must be equal is NULL. */
  public static Batch dropNullKeys(PlanNode.Join join, Batch input, List<Integer> keys) {
    Batch batch = input;
    for (int key = 0; key < keys.size(); key++) {
      if (!join.areNullsEqual().get(key)) {
        batch = Batches.dropNulls(batch, keys.get(key));
      }
    }
    return batch;
  }
}
