package io.termflow.dataflow.spatial;

/** A vector from the center of the unit sphere. Its results are the same on every machine. */
record SpherePoint(double x, double y, double z) {
  static SpherePoint fromDegrees(double longitude, double latitude) {
    double lambda = Math.toRadians(longitude);
    double phi = Math.toRadians(latitude);
    double radius = StrictMath.cos(phi);
    return new SpherePoint(
        radius * StrictMath.cos(lambda), radius * StrictMath.sin(lambda), StrictMath.sin(phi));
  }

  double getLongitude() {
    return Math.toDegrees(StrictMath.atan2(y, x));
  }

  double getLatitude() {
    return Math.toDegrees(StrictMath.atan2(z, Math.sqrt(x * x + y * y)));
  }

  double getCoordinate(int axis) {
    return axis == 0 ? x : axis == 1 ? y : z;
  }

  SpherePoint add(SpherePoint other, double factor) {
    return new SpherePoint(x + factor * other.x, y + factor * other.y, z + factor * other.z);
  }

  SpherePoint subtract(SpherePoint other) {
    return add(other, -1);
  }

  double dot(SpherePoint other) {
    return x * other.x + y * other.y + z * other.z;
  }

  SpherePoint cross(SpherePoint other) {
    return new SpherePoint(
        y * other.z - z * other.y, z * other.x - x * other.z, x * other.y - y * other.x);
  }

  /** The zero vector yields NaNs. */
  SpherePoint normalize() {
    double length = Math.sqrt(dot(this));
    return new SpherePoint(x / length, y / length, z / length);
  }

  double computeSquaredChord(SpherePoint other) {
    SpherePoint difference = subtract(other);
    return difference.dot(difference);
  }

  double computeAngle(SpherePoint other) {
    SpherePoint normal = cross(other.subtract(this));
    return StrictMath.atan2(Math.sqrt(normal.dot(normal)), dot(other));
  }
}
