package io.termflow.dataflow.expression;

import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** AND and OR in three-valued logic: each operand sees only the undecided rows. */
final class LogicalEvaluator implements Evaluator {
  /** The operand value that decides the result: 0 for AND, and 1 for OR. */
  private final int decidingValue;

  private final List<Evaluator> operands;

  LogicalEvaluator(boolean isOr, List<Evaluator> operands) {
    decidingValue = isOr ? 1 : 0;
    this.operands = operands;
  }

  @Override
  public Vector evaluate(Rows rows) {
    int count = rows.getCount();
    int[] undecided = Rows.createIndexes(count);
    long[] result = new long[count];
    boolean[] nulls = null;
    for (int index = 0; index < operands.size() && count > 0; index++) {
      LongVector operand =
          (LongVector) operands.get(index).evaluate(rows.createSubset(undecided, count));
      if (nulls == null && operand.nulls() != null) {
        nulls = new boolean[result.length];
      }
      int kept = 0;
      for (int position = 0; position < count; position++) {
        int row = undecided[position];
        int value = (int) operand.values()[position];
        if (nulls != null) {
          boolean isNull = operand.isNull(position);
          value = isNull ? decidingValue ^ 1 : value;
          nulls[row] = isNull || (nulls[row] && value != decidingValue);
        }
        result[row] = value;
        undecided[kept] = row;
        kept += value ^ decidingValue;
      }
      count = kept;
    }
    return new LongVector(result, nulls);
  }

  @Override
  public int selectRows(Rows rows, int @Nullable [] candidates, int count, int[] output) {
    if (decidingValue == 1) {
      return Evaluator.super.selectRows(rows, candidates, count, output);
    }
    int selected = count;
    for (int index = 0; index < operands.size() && selected > 0; index++) {
      selected =
          operands.get(index).selectRows(rows, index == 0 ? candidates : output, selected, output);
    }
    return selected;
  }
}
