package io.termflow.dataflow.spatial;

import static net.sf.geographiclib.Geodesic.WGS84;

import io.termflow.core.TermflowException;
import java.util.List;
import net.sf.geographiclib.Geodesic;
import net.sf.geographiclib.GeodesicMask;
import net.sf.geographiclib.PolygonArea;

/**
 * Measures and predicates of the type geography, in meters. As in PostGIS, the nearest points of
 * two shapes are found on the sphere, and their distance is then measured on the spheroid.
 */
public final class Ellipsoid {
  /** The mean radius of WGS 84. */
  private static final double SPHERE_RADIUS = 6_371_008.771_415_059;

  /** The limits of the meters per radian on the spheroid, with a margin. */
  private static final double MIN_RADIUS = 6_335_000;

  private static final double MAX_RADIUS = 6_400_000;

  /** Shapes that are closer than these meters intersect. */
  private static final double TOLERANCE = 1e-8;

  /** Far above {@link #TOLERANCE} and all rounding errors, in radians. */
  private static final double BOUND_MARGIN = 1e-9;

  private static final Geodesic SPHERE = new Geodesic(SPHERE_RADIUS, 0);

  private Ellipsoid() {}

  /** Returns {@code shape} as a value of the type geography, with its coordinates in range. */
  public static Shape toGeography(Shape shape) {
    if (shape.srid() != 0 && shape.srid() != Shape.WGS_84) {
      throw TermflowException.createUnsupported(
          "a geography with SRID " + shape.srid() + " instead of " + Shape.WGS_84);
    }
    Shape result = shape.withSrid(Shape.WGS_84);
    return result.findPoint() instanceof double[] point && isInRange(point, 0)
        ? result
        : result.mapPaths(path -> checkEdges(wrapPath(path)));
  }

  /** No single great circle connects two antipodes. */
  private static double[] checkEdges(double[] path) {
    for (int index = 2; index < path.length; index += 2) {
      if (Math.abs(path[index + 1] + path[index - 1]) < BOUND_MARGIN
          && (90 - Math.abs(path[index + 1]) < BOUND_MARGIN
              || Math.abs(Math.abs(path[index] - path[index - 2]) - 180) < BOUND_MARGIN)) {
        throw Shape.createError(
            "geography has an edge between antipodal points, which is 180 degrees long; add a point between them");
      }
    }
    return path;
  }

  private static boolean isInRange(double[] path, int index) {
    return Math.abs(path[index]) <= 180 && Math.abs(path[index + 1]) <= 90;
  }

  private static double[] wrapPath(double[] path) {
    double[] wrapped = path.clone();
    for (int index = 0; index < path.length; index += 2) {
      if (!isInRange(path, index)) {
        double longitude = Math.IEEEremainder(path[index], 360);
        double latitude = Math.IEEEremainder(path[index + 1], 360);
        wrapped[index] = longitude == -180 ? 180 : longitude + 0.0;
        wrapped[index + 1] =
            Math.abs(latitude) > 90 ? Math.copySign(180, latitude) - latitude : latitude;
      }
    }
    return wrapped;
  }

  /** Limits the coordinate {@code axis} on the unit sphere of all points within {@code meters}. */
  public static double computeBound(Shape shape, int axis, boolean isUpper, double meters) {
    double margin = meters / MIN_RADIUS + BOUND_MARGIN;
    return (shape.findPoint() instanceof double[] point
            ? computeCoordinate(point, axis)
            : new SphereShape(shape).computeBound(axis, isUpper))
        + (isUpper ? margin : -margin);
  }

  /** Returns the coordinate {@code axis} of {@code point} on the unit sphere. */
  public static double computeCoordinate(double[] point, int axis) {
    double longitude = Math.toRadians(point[0]);
    double latitude = Math.toRadians(point[1]);
    return axis == 2
        ? StrictMath.sin(latitude)
        : StrictMath.cos(latitude)
            * (axis == 0 ? StrictMath.cos(longitude) : StrictMath.sin(longitude));
  }

  /** Neither shape may be empty. The result is rounded to 10 nanometers, as in PostGIS. */
  public static double computeDistance(Shape first, Shape second, boolean usesSpheroid) {
    double meters;
    if (first.findPoint() instanceof double[] from && second.findPoint() instanceof double[] to) {
      meters =
          usesSpheroid
              ? measureGeodesic(from[0], from[1], to[0], to[1])
              : SPHERE_RADIUS * computeAngle(from, to);
    } else {
      SphereShape.PointPair nearest =
          new SphereShape(first).findNearestPoints(new SphereShape(second));
      SpherePoint from = nearest.first();
      SpherePoint to = nearest.second();
      meters = SPHERE_RADIUS * from.computeAngle(to);
      if (usesSpheroid && meters >= TOLERANCE) {
        meters =
            measureGeodesic(
                from.getLongitude(), from.getLatitude(), to.getLongitude(), to.getLatitude());
      }
    }
    return meters < TOLERANCE ? 0 : Math.rint(meters * 1e8) / 1e8;
  }

  public static boolean isWithin(Shape first, Shape second, double meters, boolean usesSpheroid) {
    if (first.isEmpty() || second.isEmpty()) {
      return false;
    } else if (first.findPoint() instanceof double[] from
        && second.findPoint() instanceof double[] to) {
      double angle = computeAngle(from, to);
      if (angle * MAX_RADIUS + TOLERANCE < meters || angle * MIN_RADIUS - TOLERANCE > meters) {
        return angle * SPHERE_RADIUS < meters;
      }
    }
    return computeDistance(first, second, usesSpheroid) <= meters;
  }

  /** {@code second} must have only points. */
  public static boolean coversPoints(Shape first, Shape second) {
    if (second.kind().getPartKind() != ShapeKind.POINT) {
      throw TermflowException.createUnsupported(
          "a test whether a geography covers a line or polygon");
    }
    return !second.isEmpty()
        && second.listPaths().stream()
            .allMatch(point -> isWithin(first, Shape.createPoint(point[0], point[1], 0), 0, false));
  }

  private static double computeAngle(double[] from, double[] to) {
    return SpherePoint.fromDegrees(from[0], from[1])
        .computeAngle(SpherePoint.fromDegrees(to[0], to[1]));
  }

  private static double measureGeodesic(double fromX, double fromY, double toX, double toY) {
    return WGS84.Inverse(fromY, fromX, toY, toX, GeodesicMask.DISTANCE).s12;
  }

  /** Returns radians clockwise from north, from 0 to 2 pi. */
  public static double computeAzimuth(double[] from, double[] to) {
    double degrees = WGS84.Inverse(from[1], from[0], to[1], to[0], GeodesicMask.AZIMUTH).azi1;
    return Math.toRadians(degrees < 0 ? degrees + 360 : degrees + 0.0);
  }

  /** Returns the length of the lines or rings. */
  public static double computeLength(Shape shape, boolean usesSpheroid) {
    double meters = 0;
    for (double[] path : shape.listPaths()) {
      meters += createPath(path, usesSpheroid, true).Compute().perimeter;
    }
    return meters;
  }

  public static double computeArea(Shape shape, boolean usesSpheroid) {
    double area = 0;
    for (List<double[]> rings : shape.isPolygonal() ? shape.parts() : List.<List<double[]>>of()) {
      for (int index = 0; index < rings.size(); index++) {
        double ringArea =
            Math.abs(createPath(rings.get(index), usesSpheroid, false).Compute().area);
        area += index == 0 ? ringArea : -ringArea;
      }
    }
    return area;
  }

  private static PolygonArea createPath(double[] path, boolean usesSpheroid, boolean isLine) {
    PolygonArea result = new PolygonArea(usesSpheroid ? WGS84 : SPHERE, isLine);
    for (int index = 0; index < path.length; index += 2) {
      result.AddPoint(path[index + 1], path[index]);
    }
    return result;
  }
}
