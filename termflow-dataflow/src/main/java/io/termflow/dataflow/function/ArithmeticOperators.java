package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BIGINT;
import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.NUMERIC;
import static io.termflow.core.type.TypeKind.REAL;
import static io.termflow.core.type.TypeKind.SMALLINT;

import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import io.termflow.dataflow.value.Numerics;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Predicate;

/** Arithmetic and bit operators on numbers. */
final class ArithmeticOperators {
  private ArithmeticOperators() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case "+", "-", "*", "/" -> {
        char operator = name.charAt(0);
        defineExact(operator, functions);
        Kernel doubles = arguments -> DoubleKernels.computeVector(operator, arguments);
        functions
            .define(DOUBLE, DOUBLE, DOUBLE)
            .markCheap()
            .markInfallibleIf(ArithmeticOperators::addsSmallConstant)
            .computeVector(doubles);
        functions.define(DOUBLE, REAL, DOUBLE).markCheap().computeVector(doubles);
        functions.define(DOUBLE, DOUBLE, REAL).markCheap().computeVector(doubles);
        functions
            .define(REAL, REAL, REAL)
            .markCheap()
            .computeDouble(
                row ->
                    DoubleKernels.computeRow(operator, row.getDouble(0), row.getDouble(1), true));
        definePrefix(operator, functions);
      }
      case "%", "mod" -> defineExact('%', functions);
      case "&", "|", "#", "<<", ">>", "~" ->
          TypeRules.INTEGER_KINDS.forEach(kind -> defineBitwise(name, kind, functions));
      default -> {}
    }
  }

  /**
   * A constant below half of the unit in the last place of the largest double cannot overflow it.
   */
  private static boolean addsSmallConstant(Call call) {
    return (call.name().equals("+") || call.name().equals("-"))
        && call.arguments().get(1) instanceof Literal(Value.LongValue(long bits), _)
        && Math.abs(Double.longBitsToDouble(bits)) < Math.ulp(Double.MAX_VALUE) / 2;
  }

  private static void defineExact(char operator, Functions functions) {
    Kernel integers = arguments -> computeIntegers(operator, arguments);
    Predicate<Call> hasSafeDivisor =
        call ->
            (operator == '/' || operator == '%')
                && call.arguments().get(1) instanceof Literal(Value.LongValue(long divisor), _)
                && divisor > 0;
    for (TypeKind left : TypeRules.INTEGER_KINDS) {
      for (TypeKind right : operator == '%' ? List.of(left) : TypeRules.INTEGER_KINDS) {
        functions
            .define(left.compareTo(right) > 0 ? left : right, left, right)
            .markCheap()
            .markInfallibleIf(hasSafeDivisor)
            .computeVector(integers);
      }
    }
    functions
        .define(NUMERIC, NUMERIC, NUMERIC)
        .markCheap()
        .deriveType(
            operands -> deriveNumericType(operator, operands.get(0).type(), operands.get(1).type()))
        .markInfallibleIf(
            call ->
                hasSafeDivisor.test(call)
                    || TypeRules.isBoundedQuotient(call)
                    || (operator != '%' && call.type().precision() > 0))
        .computeVector(arguments -> computeNumerics(operator, arguments));
  }

  private static void definePrefix(char operator, Functions functions) {
    for (TypeKind kind : List.of(SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE)) {
      if (operator == '+') {
        functions.define(kind, kind).expandTo(List::getFirst);
      } else if (operator == '-') {
        Overload negation =
            functions
                .define(kind, kind)
                .markCheap()
                .deriveType(operands -> operands.getFirst().type());
        switch (kind) {
          case NUMERIC ->
              negation
                  .markInfallible()
                  .computeVector(
                      arguments ->
                          arguments.getResultType().isLong()
                              ? new LongVector(
                                  LongKernels.transformLinear(
                                      arguments.getLongs(0), -1, 0, arguments.getRowCount()),
                                  null)
                              : RowKernels.computeObjects(
                                  arguments, row -> row.getDecimal(0).negate()));
          case REAL, DOUBLE -> negation.markInfallible().computeDouble(row -> -row.getDouble(0));
          default ->
              negation.computeLong(
                  row -> computeInteger('-', 0, row.getLong(0), row.getResultType()));
        }
      }
    }
  }

  private static void defineBitwise(String name, TypeKind kind, Functions functions) {
    int shiftMask = kind == BIGINT ? 63 : 31;
    int unusedBits = kind == BIGINT ? 0 : kind == INTEGER ? 32 : 48;
    Overload overload =
        name.equals("~")
            ? functions.define(kind, kind)
            : functions.define(kind, kind, name.length() == 2 ? INTEGER : kind);
    overload
        .markCheap()
        .markInfallible()
        .computeLong(
            switch (name) {
              case "&" -> row -> row.getLong(0) & row.getLong(1);
              case "|" -> row -> row.getLong(0) | row.getLong(1);
              case "#" -> row -> row.getLong(0) ^ row.getLong(1);
              case "<<" ->
                  row -> row.getLong(0) << (row.getInt(1) & shiftMask) << unusedBits >> unusedBits;
              case ">>" -> row -> row.getLong(0) >> (row.getInt(1) & shiftMask);
              default -> row -> ~row.getLong(0);
            });
  }

  /** Applies +, -, *, / or % to one row, with every check. */
  static long computeInteger(char operator, long left, long right, DataType type) {
    if (right == 0 && (operator == '/' || operator == '%')) {
      throw LongKernels.createDivisionByZero();
    }
    try {
      return LongKernels.checkWidth(
          switch (operator) {
            case '+' -> Math.addExact(left, right);
            case '-' -> Math.subtractExact(left, right);
            case '*' -> Math.multiplyExact(left, right);
            case '/' -> Math.divideExact(left, right);
            default -> left % right;
          },
          type);
    } catch (ArithmeticException _) {
      throw LongKernels.createOverflow(type);
    }
  }

  private static Vector computeIntegers(char operator, Arguments arguments) {
    DataType type = arguments.getResultType();
    int rowCount = arguments.getRowCount();
    if (operator == '/' || operator == '%') {
      long divisor = arguments.isConstant(1) ? arguments.getLong(1) : 0;
      if (divisor > 0) {
        long[] values = arguments.getLongs(0);
        long[] result = LongKernels.divideTruncating(values, divisor, rowCount);
        for (int row = 0; operator == '%' && row < rowCount; row++) {
          result[row] = values[row] - result[row] * divisor;
        }
        return new LongVector(result, null);
      }
    } else if (type.kind() != BIGINT
        || LongKernels.fitsBits(arguments, operator == '*' ? 31 : 61)) {
      long[] result =
          operator == '*'
              ? LongKernels.multiplyWrapping(arguments)
              : LongKernels.combineLinear(arguments, 1, operator == '+' ? 1 : -1);
      return new LongVector(LongKernels.checkWidth(result, rowCount, type), null);
    }
    long[] result = new long[rowCount];
    while (arguments.advanceRow()) {
      result[arguments.getRow()] =
          computeInteger(operator, arguments.getLong(0), arguments.getLong(1), type);
    }
    return new LongVector(result, null);
  }

  /** Returns a type that holds every result, so that no LONG result can overflow. */
  private static DataType deriveNumericType(char operator, DataType left, DataType right) {
    if (operator == '/' || left.precision() < 0 || right.precision() < 0) {
      return DataType.NUMERIC;
    }
    int leftDigits = TypeRules.getIntegerDigits(left);
    int rightDigits = TypeRules.getIntegerDigits(right);
    return operator == '*'
        ? TypeRules.createNumericType(leftDigits + rightDigits, left.scale() + right.scale())
        : TypeRules.createNumericType(
            Math.max(leftDigits, rightDigits) + 1, Math.max(left.scale(), right.scale()));
  }

  private static Vector computeNumerics(char operator, Arguments arguments) {
    DataType type = arguments.getResultType();
    if (type.isLong() && operator == '*') {
      return new LongVector(LongKernels.multiplyWrapping(arguments), null);
    }

    if (type.isLong() && (operator == '+' || operator == '-')) {
      long rightFactor = Numerics.getPowerOfTen(type.scale() - arguments.getType(1).scale());
      return new LongVector(
          LongKernels.combineLinear(
              arguments,
              Numerics.getPowerOfTen(type.scale() - arguments.getType(0).scale()),
              operator == '+' ? rightFactor : -rightFactor),
          null);
    }
    return RowKernels.computeObjects(
        arguments,
        row -> {
          BigDecimal left = row.getDecimal(0);
          BigDecimal right = row.getDecimal(1);
          return switch (operator) {
            case '+' -> left.add(right);
            case '-' -> left.subtract(right);
            case '*' -> left.multiply(right);
            case '/' -> DecimalMath.divide(left, right);
            default -> left.subtract(DecimalMath.divideTruncating(left, right).multiply(right));
          };
        });
  }
}
