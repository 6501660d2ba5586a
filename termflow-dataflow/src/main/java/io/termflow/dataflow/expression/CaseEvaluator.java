package io.termflow.dataflow.expression;

import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import java.util.List;

/** CASE: each condition sees only the undecided rows, and each result only its own. */
final class CaseEvaluator implements Evaluator {
  private final DataType type;
  private final List<Evaluator> operands;

  CaseEvaluator(DataType type, List<Evaluator> operands) {
    this.type = type;
    this.operands = operands;
  }

  @Override
  public Vector evaluate(Rows rows) {
    int count = rows.getCount();
    VectorMerger merger = new VectorMerger(type, count);
    int[] undecided = Rows.createIndexes(count);
    int[] matched = new int[count];
    boolean[] isDecided = new boolean[count];
    for (int index = 0; index + 1 < operands.size() && count > 0; index += 2) {
      int matchedCount =
          operands.get(index).selectRows(rows, index == 0 ? null : undecided, count, matched);
      merger.addResult(operands.get(index + 1), rows, matched, matchedCount);
      for (int position = 0; position < matchedCount; position++) {
        isDecided[matched[position]] = true;
      }
      count = Selections.removeNulls(isDecided, undecided, count);
    }
    merger.addResult(operands.getLast(), rows, undecided, count);
    return merger.build();
  }
}
