package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.NUMERIC;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import java.math.BigDecimal;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** Roots, powers, logarithms and trigonometry. StrictMath gives every node the same bits. */
final class TranscendentalFunctions {
  /** The square of such a sum is far below the limit of a numeric. */
  private static final int MAX_SUM_PRECISION = 100;

  private static final double RADIANS_PER_DEGREE = Math.PI / 180;

  private static final String ROUNDED = Expressions.ROUNDED_PREFIX;

  private TranscendentalFunctions() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case "sqrt", "|/" -> {
        defineUnary(
            functions,
            value -> {
              checkPower(!(value < 0), "cannot take square root of a negative number");
              return Math.sqrt(value);
            });
        if (name.equals("sqrt")) {
          functions
              .define(NUMERIC, NUMERIC)
              .computeObject(row -> DecimalMath.computeSquareRoot(row.getDecimal(0)));
        }
      }
      case Expressions.SQRT_AT_SCALE ->
          functions
              .define(NUMERIC, NUMERIC)
              .markInfallibleIf(
                  call ->
                      Expressions.isCall(call.arguments().getFirst(), Expressions.VARIANCE_OF_SUMS))
              .computeObject(
                  row -> {
                    BigDecimal value = row.getDecimal(0);
                    return DecimalMath.computeSquareRoot(value, value.scale());
                  });
      case Expressions.SHORTEST_DECIMAL ->
          functions
              .define(NUMERIC, DOUBLE)
              .markInfallible()
              .computeObject(
                  row -> {
                    BigDecimal value =
                        BigDecimal.valueOf(
                            Double.isFinite(row.getDouble(0)) ? row.getDouble(0) : 0);
                    return value.setScale(Math.max(0, value.scale()));
                  });
      case Expressions.NEAREST_DOUBLE ->
          functions
              .define(DOUBLE, NUMERIC)
              .computeDouble(
                  row -> DoubleKernels.checkResult(row.getDecimal(0).doubleValue(), false, true));
      case Expressions.VARIANCE_OF_SUMS ->
          functions
              .define(NUMERIC, TypeKind.BIGINT, NUMERIC, NUMERIC, TypeKind.BOOLEAN)
              .markInfallibleIf(
                  call ->
                      call.arguments().subList(1, 3).stream()
                          .map(sum -> sum.type().precision())
                          .allMatch(precision -> precision >= 0 && precision <= MAX_SUM_PRECISION))
              .computeObject(
                  row ->
                      DecimalMath.computeVariance(
                          row.getLong(0),
                          row.getDecimal(1),
                          row.getDecimal(2),
                          row.getLong(3) != 0));
      case Expressions.ROUNDED_EXP ->
          defineUnary(
              functions, value -> computeExponential(value, RoundedMath::computeExponential));
      case Expressions.ROUNDED_LN ->
          defineUnary(functions, value -> RoundedMath.computeLogarithm(checkLogarithm(value)));
      case Expressions.ROUNDED_POWER ->
          functions
              .define(DOUBLE, DOUBLE, DOUBLE)
              .computeDouble(
                  row ->
                      computePower(row.getDouble(0), row.getDouble(1), RoundedMath::computePower));
      case "exp" -> {
        functions
            .define(DOUBLE, DOUBLE)
            .replaceBy(Expressions.ROUNDED_EXP)
            .computeDouble(row -> computeExponential(row.getDouble(0), StrictMath::exp));
        functions
            .define(NUMERIC, NUMERIC)
            .computeObject(row -> DecimalMath.computeExponential(row.getDecimal(0)));
      }
      case "ln" -> {
        functions
            .define(DOUBLE, DOUBLE)
            .replaceBy(Expressions.ROUNDED_LN)
            .computeDouble(row -> StrictMath.log(checkLogarithm(row.getDouble(0))));
        functions
            .define(NUMERIC, NUMERIC)
            .computeObject(row -> DecimalMath.computeLogarithm(row.getDecimal(0)));
      }
      case "log", "log10" -> {
        functions
            .define(DOUBLE, DOUBLE)
            .replaceBy(ROUNDED + "log10")
            .computeDouble(row -> StrictMath.log10(checkLogarithm(row.getDouble(0))));
        functions
            .define(NUMERIC, NUMERIC)
            .computeObject(row -> DecimalMath.computeLogarithm(BigDecimal.TEN, row.getDecimal(0)));
        if (name.equals("log")) {
          functions
              .define(NUMERIC, NUMERIC, NUMERIC)
              .computeObject(
                  row -> DecimalMath.computeLogarithm(row.getDecimal(0), row.getDecimal(1)));
        }
      }
      case "power", "pow", "^" -> {
        functions
            .define(DOUBLE, DOUBLE, DOUBLE)
            .replaceBy(Expressions.ROUNDED_POWER)
            .computeDouble(
                row -> computePower(row.getDouble(0), row.getDouble(1), StrictMath::pow));
        functions
            .define(NUMERIC, NUMERIC, NUMERIC)
            .computeObject(row -> DecimalMath.computePower(row.getDecimal(0), row.getDecimal(1)));
      }
      case "pi" -> functions.define(DOUBLE).markInfallible().computeDouble(_ -> Math.PI);
      case "cbrt", "||/" -> defineReplaced("cbrt", functions, StrictMath::cbrt);
      case ROUNDED + "cbrt" -> defineUnary(functions, RoundedMath::computeCubeRoot);
      case "degrees" ->
          defineUnary(
              functions, value -> DoubleKernels.computeRow('/', value, RADIANS_PER_DEGREE, false));
      case "radians" ->
          defineUnary(
              functions, value -> DoubleKernels.computeRow('*', value, RADIANS_PER_DEGREE, false));
      case ROUNDED + "log10" ->
          defineUnary(
              functions, value -> RoundedMath.computeCommonLogarithm(checkLogarithm(value)));
      case "sin" -> defineReplaced(name, functions, StrictMath::sin);
      case "cos" -> defineReplaced(name, functions, StrictMath::cos);
      case "tan" -> defineReplaced(name, functions, StrictMath::tan);
      case "cot" -> defineReplaced(name, functions, value -> 1 / StrictMath.tan(value));
      case "asin" -> defineReplaced(name, functions, StrictMath::asin);
      case "acos" -> defineReplaced(name, functions, StrictMath::acos);
      case "atan" -> defineReplaced(name, functions, StrictMath::atan);
      case "atan2" ->
          functions
              .define(DOUBLE, DOUBLE, DOUBLE)
              .markInfallible()
              .replaceBy(ROUNDED + name)
              .computeDouble(row -> StrictMath.atan2(row.getDouble(0), row.getDouble(1)));
      case ROUNDED + "sin" -> defineBounded("sin", functions, RoundedMath::computeSine);
      case ROUNDED + "cos" -> defineBounded("cos", functions, RoundedMath::computeCosine);
      case ROUNDED + "tan" -> defineBounded("tan", functions, RoundedMath::computeTangent);
      case ROUNDED + "cot" ->
          defineBounded("cot", functions, value -> 1 / RoundedMath.computeTangent(value));
      case ROUNDED + "asin" -> defineBounded("asin", functions, RoundedMath::computeArcSine);
      case ROUNDED + "acos" -> defineBounded("acos", functions, RoundedMath::computeArcCosine);
      case ROUNDED + "atan" ->
          defineUnary(functions, value -> RoundedMath.computeArcTangent(value, 1));
      case ROUNDED + "atan2" ->
          functions
              .define(DOUBLE, DOUBLE, DOUBLE)
              .markInfallible()
              .computeDouble(
                  row -> RoundedMath.computeArcTangent(row.getDouble(0), row.getDouble(1)));
      case "sind" -> defineReplaced(name, functions, Trigonometry::computeSine);
      case "cosd" -> defineReplaced(name, functions, Trigonometry::computeCosine);
      case "tand" -> defineReplaced(name, functions, Trigonometry::computeTangent);
      case "cotd" -> defineReplaced(name, functions, Trigonometry::computeCotangent);
      case "asind" -> defineReplaced(name, functions, Trigonometry::computeArcSine);
      case "acosd" -> defineReplaced(name, functions, Trigonometry::computeArcCosine);
      case ROUNDED + "asinh" -> defineBounded("asinh", functions, RoundedMath::computeAreaSine);
      case "asinh" -> defineReplaced(name, functions, Trigonometry::computeAreaSine);
      case ROUNDED + "acosh" -> defineBounded("acosh", functions, RoundedMath::computeAreaCosine);
      case "acosh" -> defineReplaced(name, functions, Trigonometry::computeAreaCosine);
      case ROUNDED + "atanh" -> defineBounded("atanh", functions, RoundedMath::computeAreaTangent);
      case "atanh" -> defineReplaced(name, functions, Trigonometry::computeAreaTangent);
      case "atand" ->
          defineReplaced(name, functions, value -> Math.toDegrees(StrictMath.atan(value)));
      case "atan2d" ->
          functions
              .define(DOUBLE, DOUBLE, DOUBLE)
              .markInfallible()
              .replaceBy(ROUNDED + name)
              .computeDouble(
                  row -> Math.toDegrees(StrictMath.atan2(row.getDouble(0), row.getDouble(1))));
      case ROUNDED + "sind" -> defineBounded("sind", functions, DegreeMath::computeSine);
      case ROUNDED + "cosd" -> defineBounded("cosd", functions, DegreeMath::computeCosine);
      case ROUNDED + "tand" -> defineBounded("tand", functions, DegreeMath::computeTangent);
      case ROUNDED + "cotd" -> defineBounded("cotd", functions, DegreeMath::computeCotangent);
      case ROUNDED + "asind" -> defineBounded("asind", functions, DegreeMath::computeArcSine);
      case ROUNDED + "acosd" -> defineBounded("acosd", functions, DegreeMath::computeArcCosine);
      case ROUNDED + "atand" ->
          defineUnary(functions, value -> DegreeMath.computeArcTangent(value, 1));
      case ROUNDED + "atan2d" ->
          functions
              .define(DOUBLE, DOUBLE, DOUBLE)
              .markInfallible()
              .computeDouble(
                  row -> DegreeMath.computeArcTangent(row.getDouble(0), row.getDouble(1)));
      case ROUNDED + "sinh" -> defineUnary(functions, RoundedMath::computeHyperbolicSine);
      case "sinh" -> defineReplaced(name, functions, StrictMath::sinh);
      case ROUNDED + "cosh" -> defineUnary(functions, RoundedMath::computeHyperbolicCosine);
      case "cosh" -> defineReplaced(name, functions, StrictMath::cosh);
      case ROUNDED + "tanh" -> defineUnary(functions, RoundedMath::computeHyperbolicTangent);
      case "tanh" -> defineReplaced(name, functions, StrictMath::tanh);
      default -> {}
    }
  }

  static double checkLogarithm(double value) {
    if (value <= 0) {
      throw new TermflowException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
    return value;
  }

  static void checkPower(boolean isValid, String message) {
    if (!isValid) {
      throw new TermflowException(SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, message);
    }
  }

  static void checkPowerOperands(double base, double exponent, boolean isIntegerExponent) {
    checkPower(base != 0 || exponent >= 0, "zero raised to a negative power is undefined");
    checkPower(
        base >= 0 || isIntegerExponent,
        "a negative number raised to a non-integer power yields a complex result");
  }

  private static void defineUnary(Functions functions, DoubleUnaryOperator function) {
    functions.define(DOUBLE, DOUBLE).computeDouble(row -> function.applyAsDouble(row.getDouble(0)));
  }

  /** Defines a function that returns NaN outside its domain, which is an error in SQL. */
  private static void defineBounded(
      String name, Functions functions, DoubleUnaryOperator function) {
    defineUnary(functions, value -> computeBounded(name, value, function));
  }

  /** Like {@link #defineBounded}, for a function that only stored plans call. */
  private static void defineReplaced(
      String name, Functions functions, DoubleUnaryOperator function) {
    functions
        .define(DOUBLE, DOUBLE)
        .replaceBy(ROUNDED + name)
        .computeDouble(row -> computeBounded(name, row.getDouble(0), function));
  }

  private static double computeBounded(String name, double value, DoubleUnaryOperator function) {
    double result = function.applyAsDouble(value);
    if (Double.isNaN(result) && !Double.isNaN(value)) {
      throw new TermflowException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "input is out of range: " + name + "(" + value + ")");
    }
    return result;
  }

  private static double computeExponential(double value, DoubleUnaryOperator function) {
    return DoubleKernels.checkResult(
        function.applyAsDouble(value), Double.isInfinite(value), Double.isInfinite(value));
  }

  private static double computePower(double base, double exponent, DoubleBinaryOperator function) {
    if (base == 1 || exponent == 0 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    if (Double.isNaN(base) || Double.isNaN(exponent)) {
      return Double.NaN;
    }
    checkPowerOperands(base, exponent, Math.floor(exponent) == exponent);
    boolean hasInfinity = Double.isInfinite(base) || Double.isInfinite(exponent);
    return DoubleKernels.checkResult(
        function.applyAsDouble(base, exponent), hasInfinity, hasInfinity || base == 0);
  }
}
