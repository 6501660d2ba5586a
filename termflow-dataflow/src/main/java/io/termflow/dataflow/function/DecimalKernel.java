package io.termflow.dataflow.function;

import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.CompactDecimal;
import io.termflow.dataflow.value.Numerics;
import java.math.BigDecimal;

/**
 * Applies +, -, *, / or % to numerics: in 128 bits where a row allows it, or else as BigDecimal.
 */
final class DecimalKernel {
  private final char operator;
  private final CompactDecimal left = new CompactDecimal();
  private final CompactDecimal right = new CompactDecimal();
  private final ByteWriter encoded = new ByteWriter(32);

  private DecimalKernel(char operator) {
    this.operator = operator;
  }

  /** The result type must hold every result. */
  static Vector computeVector(char operator, Arguments arguments) {
    return RowKernels.appendRows(arguments, new DecimalKernel(operator)::appendResult);
  }

  static BigDecimal computeDecimal(char operator, BigDecimal left, BigDecimal right) {
    return switch (operator) {
      case '+' -> left.add(right);
      case '-' -> left.subtract(right);
      case '*' -> left.multiply(right);
      case '/' -> DecimalMath.divide(left, right);
      default -> left.subtract(DecimalMath.divideTruncating(left, right).multiply(right));
    };
  }

  /** Stores the result of {@link #computeDecimal} in {@code left}, or returns false. */
  static boolean tryComputeCompact(char operator, CompactDecimal left, CompactDecimal right) {
    return switch (operator) {
      case '+' -> left.tryAdd(right, 1);
      case '-' -> left.tryAdd(right, -1);
      case '*' -> left.tryMultiply(right);
      case '/' -> DecimalMath.tryDivide(left, right);
      default -> false;
    };
  }

  private void appendResult(Arguments row, VectorBuilder builder) {
    DataType type = row.getResultType();
    if (builder instanceof BytesVectorBuilder bytes
        && row.tryLoadDecimal(0, left)
        && row.tryLoadDecimal(1, right)
        && tryComputeCompact(operator, left, right)
        && (type.precision() < 0 || type.scale() == left.getScale())) {
      encoded.truncate(0);
      left.encodeValue(encoded);
      bytes.appendBytes(encoded.getBuffer(), 0, encoded.getLength());
    } else {
      builder.appendValue(
          Numerics.toValue(computeDecimal(operator, row.getDecimal(0), row.getDecimal(1)), type));
    }
  }
}
