package io.termflow.dataflow.function;

/** Trigonometry in degrees and the inverse hyperbolic functions; NaN outside their domains. */
final class Trigonometry {
  /** From this value on, adding 1 to its square has no effect. */
  private static final double MIN_LARGE_VALUE = 0x1p28;

  private Trigonometry() {}

  /** Is exact at the multiples of 30 degrees whose sine is rational. */
  static double computeSine(double degrees) {
    double angle = Math.abs(degrees) % 360;
    double halfTurn = angle > 180 ? 360 - angle : angle;
    double sine = computeAcuteSine(Math.min(halfTurn, 180 - halfTurn));
    return (degrees < 0) != (angle > 180) ? -sine : sine;
  }

  static double computeCosine(double degrees) {
    double angle = Math.abs(degrees) % 360;
    return computeSine(90 - Math.min(angle, 360 - angle));
  }

  static double computeTangent(double degrees) {
    return computeSine(degrees) / computeCosine(degrees) + 0.0;
  }

  static double computeCotangent(double degrees) {
    return computeCosine(degrees) / computeSine(degrees) + 0.0;
  }

  static double computeArcSine(double value) {
    return Math.abs(value) == 0.5 ? 60 * value : Math.toDegrees(StrictMath.asin(value));
  }

  static double computeArcCosine(double value) {
    return Math.abs(value) == 0.5 ? 90 - 60 * value : Math.toDegrees(StrictMath.acos(value));
  }

  static double computeAreaSine(double value) {
    double magnitude = Math.abs(value);
    return Math.copySign(
        magnitude >= MIN_LARGE_VALUE
            ? computeAreaCosine(magnitude)
            : StrictMath.log1p(magnitude + value * value / (1 + Math.sqrt(1 + value * value))),
        value);
  }

  static double computeAreaCosine(double value) {
    if (value < 1) {
      return Double.NaN;
    }
    return value >= MIN_LARGE_VALUE
        ? StrictMath.log(value) + StrictMath.log(2)
        : StrictMath.log1p(value - 1 + Math.sqrt((value - 1) * (value + 1)));
  }

  static double computeAreaTangent(double value) {
    return (StrictMath.log1p(value) - StrictMath.log1p(-value)) / 2;
  }

  private static double computeAcuteSine(double degrees) {
    return degrees == 30 ? 0.5 : StrictMath.sin(Math.toRadians(degrees));
  }
}
