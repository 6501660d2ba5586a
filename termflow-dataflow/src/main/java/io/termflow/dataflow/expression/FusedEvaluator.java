package io.termflow.dataflow.expression;

import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.ValueOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a tree of shared kernels with one generated loop once the tree has seen enough rows. The
 * kernels still take each batch with a NULL or an unusual value, so they alone raise errors.
 */
final class FusedEvaluator implements Evaluator {
  /** After the loop has rejected a batch, the kernels take this many times its rows. */
  private static final int BACKOFF_FACTOR = 32;

  private final Expression expression;
  private final Evaluator kernels;
  private final List<Integer> columns;
  private long remainingKernelRowCount;
  private @Nullable FusedLoop loop;

  FusedEvaluator(Expression expression, Evaluator kernels, long kernelRowCount) {
    this.expression = expression;
    this.kernels = kernels;
    columns = Expressions.listColumns(expression);
    remainingKernelRowCount = kernelRowCount;
  }

  /** Returns the number of calls in {@code expression}, or -1 if a loop cannot compute it. */
  static int countFusibleCalls(Expression expression) {
    if (!(expression instanceof Call call)) {
      boolean isValue =
          expression instanceof Column
              || (expression instanceof Literal literal && !literal.value().isNull());
      return isValue && expression.type().isLong() ? 0 : -1;
    }
    List<Expression> operands = call.arguments();
    int count = 1;
    if (call.name().equals(Expressions.CAST)
        && isInteger(call)
        && Expressions.isCall(operands.getFirst(), "floor")
        && isDouble(operands.getFirst())) {
      operands = Expressions.getArguments(operands.getFirst());
      count++;
    } else if (!isFusible(call)) {
      return -1;
    }
    for (Expression operand : operands) {
      int operandCount = countFusibleCalls(operand);
      if (operandCount < 0) {
        return -1;
      }
      count += operandCount;
    }
    return count;
  }

  @Override
  public Vector evaluate(Rows rows) {
    LongVector result = runLoop(rows);
    return result == null ? kernels.evaluate(rows) : result;
  }

  @Override
  public int selectRows(Rows rows, int @Nullable [] candidates, int count, int[] output) {
    LongVector matches = runLoop(rows.createSubset(candidates, count));
    return matches == null
        ? kernels.selectRows(rows, candidates, count, output)
        : Selections.selectTrue(matches, candidates, count, output);
  }

  private @Nullable LongVector runLoop(Rows rows) {
    if (remainingKernelRowCount > 0) {
      remainingKernelRowCount -= rows.getCount();
      return null;
    }
    long[][] arrays = new long[columns.size()][];
    boolean hasNulls = false;
    for (int index = 0; index < arrays.length; index++) {
      LongVector column = (LongVector) rows.getColumn(columns.get(index));
      arrays[index] = column.values();
      hasNulls |= column.nulls() != null;
    }
    if (!hasNulls) {
      loop = loop == null ? FusedLoopGenerator.generateLoop(expression, columns) : loop;
      long[] result = new long[rows.getCount()];
      if (loop.computeRows(arrays, result) >= 0) {
        return new LongVector(result, null);
      }
    }
    remainingKernelRowCount = (long) BACKOFF_FACTOR * rows.getCount();
    return null;
  }

  private static boolean isFusible(Call call) {
    if (call.arguments().isEmpty()) {
      return false;
    }
    Expression left = call.arguments().getFirst();
    Expression right = call.arguments().getLast();
    boolean isBinary = call.arguments().size() == 2;
    boolean hasIntegers = isInteger(left) && isInteger(right);
    boolean hasDoubles = isDouble(left) && isDouble(right);
    return switch (call.name()) {
      case "+", "-", "*" -> isBinary && (hasIntegers || hasDoubles);

      case Expressions.CAST ->
          isInteger(call) ? hasIntegers || hasDoubles : isDouble(call) && hasIntegers;
      default ->
          Expressions.isComparison(call.name())
              && (hasIntegers
                  || hasDoubles
                  || (left.type().equals(right.type())
                      && ValueOrder.of(left.type()) == ValueOrder.INTEGER));
    };
  }

  private static boolean isInteger(Expression expression) {
    TypeKind kind = expression.type().kind();
    return kind == TypeKind.SMALLINT || kind == TypeKind.INTEGER || kind == TypeKind.BIGINT;
  }

  private static boolean isDouble(Expression expression) {
    return expression.type().kind() == TypeKind.DOUBLE;
  }
}
