package io.termflow.dataflow.expression;

import io.termflow.core.batch.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression without columns. It is computed when a row first needs it, and when now() changes.
 */
final class ConstantEvaluator implements Evaluator {
  private final Evaluator source;
  private final boolean readsNow;
  private @Nullable Vector scalar;
  private long scalarNowMicros;

  ConstantEvaluator(Evaluator source, boolean readsNow) {
    this.source = source;
    this.readsNow = readsNow;
  }

  /** Returns the value as a vector of one row. */
  Vector getScalar(Rows rows) {
    if (scalar == null || (readsNow && scalarNowMicros != rows.getNowMicros())) {
      scalar = source.evaluate(new Rows(1, List.of(), rows.getNowMicros()));
      scalarNowMicros = rows.getNowMicros();
    }
    return scalar;
  }

  @Override
  public Vector evaluate(Rows rows) {
    return getScalar(rows).gather(new int[rows.getCount()], rows.getCount());
  }
}
