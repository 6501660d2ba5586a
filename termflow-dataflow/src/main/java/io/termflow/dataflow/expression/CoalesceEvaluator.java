package io.termflow.dataflow.expression;

import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import java.util.List;

/** COALESCE: each operand sees only the rows that are still NULL. */
final class CoalesceEvaluator implements Evaluator {
  private final DataType type;
  private final List<Evaluator> operands;

  CoalesceEvaluator(DataType type, List<Evaluator> operands) {
    this.type = type;
    this.operands = operands;
  }

  @Override
  public Vector evaluate(Rows rows) {
    Vector first = operands.getFirst().evaluate(rows);
    if (first.nulls() == null) {
      return first;
    }
    int count = rows.getCount();
    VectorMerger merger = new VectorMerger(type, count);
    int[] nullRows = Rows.createIndexes(count);
    merger.addPart(first, nullRows, count);
    for (Evaluator operand : operands.subList(1, operands.size())) {
      count = merger.retainNullRows(nullRows, count);
      merger.addResult(operand, rows, nullRows, count);
    }
    return merger.build();
  }
}
