package io.termflow.dataflow.expression;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Vector;

/** A reusable evaluator for one thread. */
public interface CompiledExpression {
  /** Returns one value per row of {@code batch}; the vector may share the batch's arrays. */
  Vector evaluate(Batch batch, long nowMicros);
}
