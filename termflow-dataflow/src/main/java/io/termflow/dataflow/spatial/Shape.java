package io.termflow.dataflow.spatial;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Points, lines or polygons in two dimensions.
 *
 * @param srid 0 if it is unknown
 * @param parts one, unless {@code kind} is multiple. Each has the paths of a point or line, or the
 *     outer ring and then the holes of a polygon; none if it is empty. A path alternates x and y
 */
public record Shape(ShapeKind kind, int srid, List<List<double[]>> parts) {
  public static final int WGS_84 = 4326;
  public static final int MAX_SRID = 999_999;

  /** The point is empty unless both coordinates are finite. */
  public static Shape createPoint(double x, double y, int srid) {
    return new Shape(
        ShapeKind.POINT,
        srid,
        List.of(
            Double.isFinite(x) && Double.isFinite(y) ? List.of(new double[] {x, y}) : List.of()));
  }

  /** Returns a shape of one path. */
  public static Shape fromPath(ShapeKind kind, int srid, double... path) {
    return new Shape(kind, srid, List.of(List.of(path)));
  }

  public static TermflowException createDimensionError() {
    return TermflowException.createUnsupported("a geometry with Z or M coordinates");
  }

  /** Maps an SRID that is out of range as PostGIS does. */
  public static int clampSrid(int srid) {
    return srid > MAX_SRID ? 999_000 + srid % 999 : Math.max(0, srid);
  }

  public Shape withSrid(int newSrid) {
    return new Shape(kind, clampSrid(newSrid), parts);
  }

  public Shape mapPaths(UnaryOperator<double[]> function) {
    return new Shape(
        kind, srid, parts.stream().map(part -> part.stream().map(function).toList()).toList());
  }

  public List<double[]> listPaths() {
    return parts.size() == 1 ? parts.getFirst() : parts.stream().flatMap(List::stream).toList();
  }

  public boolean isEmpty() {
    for (List<double[]> part : parts) {
      if (!part.isEmpty()) {
        return false;
      }
    }
    return true;
  }

  public boolean isPolygonal() {
    return kind.getPartKind() == ShapeKind.POLYGON;
  }

  /** Returns x and y if this is a point that is not empty, and otherwise null. */
  public double @Nullable [] findPoint() {
    return kind == ShapeKind.POINT && !parts.get(0).isEmpty() ? parts.get(0).get(0) : null;
  }

  /** Returns the least or greatest x, for {@code axis} 0, or y. It must not be empty. */
  public double computeBound(int axis, boolean isUpper) {
    double bound = isUpper ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    for (double[] path : listPaths()) {
      for (int index = axis; index < path.length; index += 2) {
        bound = isUpper ? Math.max(bound, path[index]) : Math.min(bound, path[index]);
      }
    }
    return bound;
  }

  public void checkSameSrid(Shape other) {
    if (srid != other.srid) {
      throw createError("operation on geometries with mixed SRIDs " + srid + " and " + other.srid);
    }
  }

  /** Returns this shape if every line has a segment, and every ring is closed. */
  public Shape checkPaths() {
    for (double[] path : listPaths()) {
      int length = path.length;
      if (!Arrays.stream(path).allMatch(Double::isFinite)) {
        throw createError("geometry has a coordinate that is not finite");
      } else if (kind.getPartKind() != ShapeKind.POINT && length < (isPolygonal() ? 8 : 4)) {
        throw createError("geometry requires more points");
      } else if (isPolygonal() && (path[0] != path[length - 2] || path[1] != path[length - 1])) {
        throw createError("geometry contains non-closed rings");
      }
    }
    return this;
  }

  /** PostGIS reports most such errors as internal ones, which a view could not skip. */
  public static TermflowException createError(String message) {
    return new TermflowException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
