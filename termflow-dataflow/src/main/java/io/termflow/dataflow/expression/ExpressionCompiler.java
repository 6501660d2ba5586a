package io.termflow.dataflow.expression;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.dataflow.plan.Expression;
import java.time.ZoneId;

/** Compiles resolved expressions that have no parameters. Column indexes are batch positions. */
public final class ExpressionCompiler {
  private ExpressionCompiler() {}

  public static CompiledExpression compile(Expression expression, ZoneId zone) {
    throw TermflowException.createUnsupported("expression evaluation");
  }

  public static CompiledPredicate compilePredicate(Expression predicate, ZoneId zone) {
    throw TermflowException.createUnsupported("expression evaluation");
  }

  /** Evaluates an expression that reads no column. */
  public static Value evaluateConstant(Expression expression, ZoneId zone, long nowMicros) {
    throw TermflowException.createUnsupported("expression evaluation");
  }
}
