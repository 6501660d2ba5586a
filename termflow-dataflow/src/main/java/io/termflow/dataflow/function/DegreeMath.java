package io.termflow.dataflow.function;

/**
 * Trigonometry in degrees; NaN outside a domain. As in PostgreSQL, each function is divided by its
 * own value at 30, 45 or 60 degrees, which makes it exact there.
 */
final class DegreeMath {
  private static final double SINE_30 = RoundedMath.computeSine(Math.toRadians(30));
  private static final double VERSINE_60 = computeVersine(60);
  private static final double ARC_SINE_HALF = RoundedMath.computeArcSine(0.5);
  private static final double ARC_COSINE_HALF = RoundedMath.computeArcCosine(0.5);

  private DegreeMath() {}

  static double computeSine(double degrees) {
    double angle = Math.abs(degrees) % 360;
    double halfTurn = Math.min(angle, 360 - angle);
    double acute = Math.min(halfTurn, 180 - halfTurn);
    double sine = acute <= 30 ? computeSineUpTo30(acute) : computeCosineUpTo60(90 - acute);
    return Math.copySign(1, degrees) * (angle > 180 ? -sine : sine);
  }

  static double computeCosine(double degrees) {
    double angle = Math.abs(degrees) % 360;
    double halfTurn = Math.min(angle, 360 - angle);
    double acute = Math.min(halfTurn, 180 - halfTurn);
    double cosine = acute <= 60 ? computeCosineUpTo60(acute) : computeSineUpTo30(90 - acute);
    return halfTurn > 90 ? -cosine : cosine;
  }

  static double computeTangent(double degrees) {
    return computeSine(degrees) / computeCosine(degrees) + 0.0;
  }

  static double computeCotangent(double degrees) {
    return computeCosine(degrees) / computeSine(degrees) + 0.0;
  }

  static double computeArcSine(double value) {
    double magnitude = Math.abs(value);
    return Math.copySign(
        magnitude <= 0.5 ? scaleArcSine(magnitude) : 90 - scaleArcCosine(magnitude), value);
  }

  static double computeArcCosine(double value) {
    return value <= 0.5 ? 90 - computeArcSine(value) : scaleArcCosine(value);
  }

  static double computeArcTangent(double y, double x) {
    return RoundedMath.computeArcTangent(y, x) / (Math.PI / 4) * 45;
  }

  private static double computeSineUpTo30(double degrees) {
    return RoundedMath.computeSine(Math.toRadians(degrees)) / SINE_30 / 2;
  }

  private static double computeCosineUpTo60(double degrees) {
    return 1 - computeVersine(degrees) / VERSINE_60 / 2;
  }

  private static double computeVersine(double degrees) {
    return 1 - RoundedMath.computeCosine(Math.toRadians(degrees));
  }

  private static double scaleArcSine(double value) {
    return RoundedMath.computeArcSine(value) / ARC_SINE_HALF * 30;
  }

  private static double scaleArcCosine(double value) {
    return RoundedMath.computeArcCosine(value) / ARC_COSINE_HALF * 60;
  }
}
