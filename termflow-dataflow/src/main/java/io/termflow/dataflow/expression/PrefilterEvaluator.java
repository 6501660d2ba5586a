package io.termflow.dataflow.expression;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import java.util.Arrays;

/** Evaluates {@link Expressions#PREFILTER}. */
record PrefilterEvaluator(Evaluator predicate) implements Evaluator {
  @Override
  public Vector evaluate(Rows rows) {
    try {
      return predicate.evaluate(rows);
    } catch (TermflowException _) {
      long[] results = new long[rows.getCount()];
      Arrays.fill(results, 1);
      return new LongVector(results, null);
    }
  }
}
