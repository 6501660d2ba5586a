package io.termflow.dataflow.expression;

import io.termflow.core.batch.BytesDictionary;
import io.termflow.core.batch.BytesVector;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.CompactDecimal;
import java.util.List;
import java.util.Objects;

/**
 * Doubles that approximate the numerics of some rows, each with a bound on its absolute error. They
 * decide most comparisons at a fraction of the exact cost. NaN stands for a row that may be NULL,
 * may fail or is out of range.
 */
final class Estimates {
  /** Far more than the rounding of one double, and of a quotient with 16 significant digits. */
  private static final double RELATIVE_ERROR = 1e-11;

  /** Covers underflow. */
  private static final double ABSOLUTE_ERROR = 1e-100;

  /** Together, these limits keep a result's scale in range, so no skipped operation would fail. */
  private static final int MAX_INPUT_SCALE = 32;

  private static final int MAX_INPUT_COUNT = 8;

  private final double[] values;
  private final double[] errors;

  private Estimates(int rowCount) {
    values = new double[rowCount];
    errors = new double[rowCount];
  }

  /** {@code tree} consists of {@link DecimalOperation}s and columns. */
  static boolean canEstimate(Expression tree) {
    if (tree instanceof Expression.Column column) {
      return column.type().kind() != TypeKind.DOUBLE && column.index() < MAX_INPUT_COUNT;
    }
    List<Expression> operands = Expressions.getArguments(tree);
    return operands.stream().allMatch(Estimates::canEstimate)
        && switch (getOperation(tree)) {
          case ADD, SUBTRACT, COMPARE, MULTIPLY, DIVIDE, NEGATE, ABSOLUTE, NULL_IF_ZERO -> true;
          case CAST ->
              tree.type().equals(DataType.NUMERIC)
                  || (tree.type().kind() == TypeKind.NUMERIC
                      && operands.getFirst().type().isLong()
                      && tree.type().scale() >= operands.getFirst().type().scale()
                      && !Expressions.canFail(tree));
          default -> false;
        };
  }

  static Estimates estimateRows(Expression tree, Vector[] columns, int rowCount) {
    if (tree instanceof Expression.Column column) {
      Estimates result = new Estimates(rowCount);
      result.loadValues(columns[column.index()], column.type());
      return result.addRoundingErrors();
    }
    List<Expression> operands = Expressions.getArguments(tree);
    Estimates left = estimateRows(operands.getFirst(), columns, rowCount);
    DecimalOperation operation = getOperation(tree);
    if (operands.size() == 1 || operation == DecimalOperation.NULL_IF_ZERO) {
      left.applyUnary(operation);
      return left;
    }
    Estimates right = estimateRows(operands.getLast(), columns, rowCount);
    switch (operation) {
      case MULTIPLY -> left.multiplyBy(right);
      case DIVIDE -> left.divideBy(right);
      default -> left.addMultiple(right, operation == DecimalOperation.ADD ? 1 : -1);
    }
    return left.addRoundingErrors();
  }

  /** Returns the sign of a row's exact value, or 0 if it is unknown. */
  int getSign(int row) {
    return (values[row] > errors[row] ? 1 : 0) - (-values[row] > errors[row] ? 1 : 0);
  }

  private static DecimalOperation getOperation(Expression call) {
    return call instanceof Expression.Call(String name, _, _) && name.equals(Expressions.NULLIF)
        ? DecimalOperation.NULL_IF_ZERO
        : Objects.requireNonNull(DecimalOperation.findOperation(call));
  }

  private void loadValues(Vector vector, DataType type) {
    if (vector instanceof LongVector longs) {
      double factor = Math.pow(10, -Math.max(0, type.scale()));
      long[] unscaled = longs.values();
      for (int row = 0; row < values.length; row++) {
        values[row] = unscaled[row] * factor;
      }
    } else {
      decodeValues((BytesVector) vector);
    }
    boolean[] nulls = vector.nulls();
    for (int row = 0; nulls != null && row < values.length; row++) {
      values[row] = nulls[row] ? Double.NaN : values[row];
    }
  }

  private void decodeValues(BytesVector vector) {
    BytesDictionary dictionary = vector.dictionary();
    double[] valuesByCode = new double[dictionary.entryCount()];
    CompactDecimal decimal = new CompactDecimal();
    for (int row = 0; row < values.length; row++) {
      int code = vector.codes()[row];
      if (valuesByCode[code] == 0 && !vector.isNull(row)) {
        valuesByCode[code] =
            decimal.tryDecode(dictionary.data(), dictionary.getStart(code), dictionary.getEnd(code))
                    && decimal.getScale() <= MAX_INPUT_SCALE
                ? decimal.estimateValue()
                : Double.NaN;
      }
      values[row] = valuesByCode[code];
    }
  }

  private void applyUnary(DecimalOperation operation) {
    for (int row = 0; operation != DecimalOperation.CAST && row < values.length; row++) {
      if (operation == DecimalOperation.NULL_IF_ZERO) {
        values[row] = Math.abs(values[row]) > errors[row] ? values[row] : Double.NaN;
      } else {
        values[row] = operation == DecimalOperation.NEGATE ? -values[row] : Math.abs(values[row]);
      }
    }
  }

  private void addMultiple(Estimates other, double sign) {
    for (int row = 0; row < values.length; row++) {
      values[row] += sign * other.values[row];
      errors[row] += other.errors[row];
    }
  }

  private void multiplyBy(Estimates other) {
    for (int row = 0; row < values.length; row++) {
      errors[row] =
          errors[row] * Math.abs(other.values[row])
              + other.errors[row] * (Math.abs(values[row]) + errors[row]);
      values[row] *= other.values[row];
    }
  }

  private void divideBy(Estimates other) {
    for (int row = 0; row < values.length; row++) {
      double minDivisor = Math.abs(other.values[row]) - 2 * other.errors[row];
      values[row] = minDivisor > 0 ? values[row] / other.values[row] : Double.NaN;
      errors[row] = (errors[row] + Math.abs(values[row]) * other.errors[row]) / minDivisor;
    }
  }

  private Estimates addRoundingErrors() {
    for (int row = 0; row < values.length; row++) {
      errors[row] += RELATIVE_ERROR * Math.abs(values[row]) + ABSOLUTE_ERROR;
    }
    return this;
  }
}
