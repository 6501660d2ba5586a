package io.termflow.dataflow.expression;

import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.dataflow.failure.FailureSearch;
import java.util.stream.IntStream;

/** Evaluates {@link Expressions#IS_FAILING}. */
record FailureEvaluator(Evaluator operand) implements Evaluator {
  @Override
  public Vector evaluate(Rows rows) {
    long[] results = new long[rows.getCount()];
    FailureSearch.findFailures(
            results.length,
            (start, end) ->
                operand.evaluate(
                    rows.createSubset(IntStream.range(start, end).toArray(), end - start)))
        .keySet()
        .forEach(row -> results[row] = 1);
    return new LongVector(results, null);
  }
}
