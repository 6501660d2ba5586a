package io.termflow.dataflow.spatial;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A shape that is not empty on the unit sphere, whose edges are arcs of great circles. */
final class SphereShape {
  /** A point of each of two shapes. */
  record PointPair(SpherePoint first, SpherePoint second, double squaredChord) {
    PointPair(SpherePoint first, SpherePoint second) {
      this(first, second, first.computeSquaredChord(second));
    }
  }

  private final boolean isPolygonal;
  private final List<List<SpherePoint[]>> parts = new ArrayList<>();
  private final List<SpherePoint[]> paths = new ArrayList<>();

  SphereShape(Shape shape) {
    isPolygonal = shape.isPolygonal();
    for (List<double[]> part : shape.parts()) {
      int start = paths.size();
      for (double[] path : part) {
        SpherePoint[] points = new SpherePoint[path.length / 2];
        for (int index = 0; index < points.length; index++) {
          points[index] = SpherePoint.fromDegrees(path[2 * index], path[2 * index + 1]);
        }
        paths.add(points);
      }
      if (!part.isEmpty()) {
        parts.add(List.copyOf(paths.subList(start, paths.size())));
      }
    }
  }

  /** Returns a limit of the coordinate {@code axis} of all points, which need not be tight. */
  double computeBound(int axis, boolean isUpper) {
    double sign = isUpper ? 1 : -1;
    double bound = -1;
    for (SpherePoint[] path : paths) {
      SpherePoint sum = new SpherePoint(0, 0, 0);
      double extreme = -1;
      for (SpherePoint point : path) {
        sum = sum.add(point, 1);
        extreme = Math.max(extreme, sign * point.getCoordinate(axis));
      }
      SpherePoint center = sum.normalize();
      double height = 1;
      for (SpherePoint point : path) {
        height = Math.min(height, point.dot(center));
      }
      // Within a hemisphere, each point lies at most 1 - height above the vertices' convex hull.
      bound = Math.max(bound, height > 0 ? extreme + (1 - height) : 1);
    }
    return sign * bound;
  }

  /** Returns the nearest points of the two shapes; equal ones if they intersect. */
  PointPair findNearestPoints(SphereShape other) {
    SpherePoint shared = findCoveredVertex(other);
    shared = shared == null ? other.findCoveredVertex(this) : shared;
    if (shared != null) {
      return new PointPair(shared, shared);
    }
    PointPair nearest = new PointPair(paths.getFirst()[0], other.paths.getFirst()[0]);
    for (SpherePoint[] path : paths) {
      for (SpherePoint[] otherPath : other.paths) {
        nearest = findNearestPoints(path, otherPath, nearest);
      }
    }
    return nearest;
  }

  private @Nullable SpherePoint findCoveredVertex(SphereShape other) {
    for (int index = 0; isPolygonal && index < other.paths.size(); index++) {
      SpherePoint vertex = other.paths.get(index)[0];
      for (List<SpherePoint[]> rings : parts) {
        if (isInRing(rings.getFirst(), vertex)
            && rings.stream().skip(1).noneMatch(hole -> isInRing(hole, vertex))) {
          return vertex;
        }
      }
    }
    return null;
  }

  /**
   * The inside is the smaller side. The sum is half of the area of the side without {@code point},
   * as triangles with their apex at its antipode.
   */
  private static boolean isInRing(SpherePoint[] ring, SpherePoint point) {
    double sum = 0;
    for (int index = 1; index < ring.length; index++) {
      SpherePoint from = ring[index - 1].subtract(point);
      SpherePoint to = ring[index].subtract(point);
      sum += StrictMath.atan2(point.dot(from.cross(to)), from.dot(to));
    }
    return Math.abs(sum) > Math.PI;
  }

  private static PointPair findNearestPoints(
      SpherePoint[] path, SpherePoint[] otherPath, PointPair known) {
    PointPair nearest = findNearestToVertices(path, otherPath, known);
    nearest = findNearestToVertices(otherPath, path, nearest);
    for (int index = 1; index < path.length; index++) {
      SpherePoint start = path[index - 1];
      SpherePoint normal = start.cross(path[index].subtract(start));
      for (int otherIndex = 1; otherIndex < otherPath.length; otherIndex++) {
        SpherePoint from = otherPath[otherIndex - 1];
        SpherePoint to = otherPath[otherIndex];
        double fromSide = normal.dot(from.subtract(start));
        double toSide = normal.dot(to.subtract(start));
        if (fromSide * toSide < 0) {
          SpherePoint crossing =
              from.add(to.subtract(from), fromSide / (fromSide - toSide)).normalize();
          if (isBesideArc(start, path[index], normal, crossing)) {
            return new PointPair(crossing, crossing);
          }
        }
      }
    }
    return nearest;
  }

  private static PointPair findNearestToVertices(
      SpherePoint[] path, SpherePoint[] vertices, PointPair known) {
    PointPair nearest = known;
    for (int index = 0; index < path.length; index++) {
      SpherePoint start = path[Math.max(0, index - 1)];
      SpherePoint end = path[index];
      SpherePoint normal = start.cross(end.subtract(start)).normalize();
      for (SpherePoint vertex : vertices) {
        SpherePoint candidate =
            isBesideArc(start, end, normal, vertex)
                ? vertex.add(normal, -normal.dot(vertex.subtract(start))).normalize()
                : end;
        if (candidate.computeSquaredChord(vertex) < nearest.squaredChord()) {
          nearest = new PointPair(candidate, vertex);
        }
      }
    }
    return nearest;
  }

  /** Returns whether the nearest point of the arc's great circle is between its ends. */
  private static boolean isBesideArc(
      SpherePoint start, SpherePoint end, SpherePoint normal, SpherePoint point) {
    return normal.dot(start.cross(point.subtract(start))) > 0
        && normal.dot(end.cross(point.subtract(end))) < 0;
  }
}
