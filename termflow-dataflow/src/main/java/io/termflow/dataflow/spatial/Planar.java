package io.termflow.dataflow.spatial;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.locationtech.jts.algorithm.RayCrossingCounter;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateSequence;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.geom.TopologyException;
import org.locationtech.jts.geom.impl.PackedCoordinateSequence;
import org.locationtech.jts.operation.relateng.RelateNG;
import org.locationtech.jts.operation.relateng.RelatePredicate;
import org.locationtech.jts.operation.relateng.TopologyPredicate;

/** Measures and predicates of the type geometry. */
public final class Planar {
  private static final GeometryFactory FACTORY = new GeometryFactory();

  /** How one shape can relate to another. Each is false for shapes without a common point. */
  public enum Relation {
    CONTAINS(RelatePredicate::contains),
    COVERS(RelatePredicate::covers),
    INTERSECTS(RelatePredicate::intersects),
    TOUCHES(RelatePredicate::touches),
    CROSSES(RelatePredicate::crosses),
    OVERLAPS(RelatePredicate::overlaps),
    EQUALS(RelatePredicate::equalsTopo);

    @SuppressWarnings("ImmutableEnumChecker")
    private final Supplier<TopologyPredicate> predicates;

    Relation(Supplier<TopologyPredicate> predicates) {
      this.predicates = predicates;
    }
  }

  private Planar() {}

  /** Two empty shapes are equal, and have no other relation. */
  public static boolean hasRelation(Shape first, Relation relation, Shape second) {
    first.checkSameSrid(second);
    if (first.isEmpty() || second.isEmpty()) {
      return relation == Relation.EQUALS && first.isEmpty() && second.isEmpty();
    } else if (relation == Relation.INTERSECTS
        && first.kind() == ShapeKind.POINT
        && second.isPolygonal()) {
      return hasRelation(second, relation, first);
    } else if (first.isPolygonal() && second.findPoint() instanceof double[] point) {
      int location = locatePoint(first, new Coordinate(point[0], point[1]));
      return switch (relation) {
        case CONTAINS -> location == Location.INTERIOR;
        case COVERS, INTERSECTS -> location != Location.EXTERIOR;
        case TOUCHES -> location == Location.BOUNDARY;
        case CROSSES, OVERLAPS, EQUALS -> false;
      };
    }
    try {
      return RelateNG.relate(toGeometry(first), toGeometry(second), relation.predicates.get());
    } catch (TopologyException | IllegalArgumentException failure) {
      throw Shape.createError("cannot relate invalid geometries: " + failure.getMessage());
    }
  }

  private static int locatePoint(Shape polygons, Coordinate point) {
    for (List<double[]> rings : polygons.parts()) {
      int location = rings.isEmpty() ? Location.EXTERIOR : locateInRing(rings.getFirst(), point);
      for (int index = 1; index < rings.size() && location == Location.INTERIOR; index++) {
        location =
            switch (locateInRing(rings.get(index), point)) {
              case Location.INTERIOR -> Location.EXTERIOR;
              case Location.BOUNDARY -> Location.BOUNDARY;
              default -> Location.INTERIOR;
            };
      }
      if (location != Location.EXTERIOR) {
        return location;
      }
    }
    return Location.EXTERIOR;
  }

  private static int locateInRing(double[] ring, Coordinate point) {
    return RayCrossingCounter.locatePointInRing(point, toSequence(ring));
  }

  /** Neither shape may be empty. */
  public static double computeDistance(Shape first, Shape second) {
    if (first.findPoint() instanceof double[] from && second.findPoint() instanceof double[] to) {
      double width = from[0] - to[0];
      double height = from[1] - to[1];
      return Math.sqrt(width * width + height * height);
    }
    return toGeometry(first).distance(toGeometry(second));
  }

  public static double computeArea(Shape shape) {
    return toGeometry(shape).getArea();
  }

  /** Returns the length of the lines or rings. */
  public static double computeLength(Shape shape) {
    return toGeometry(shape).getLength();
  }

  public static boolean isValid(Shape shape) {
    return toGeometry(shape).isValid();
  }

  public static Shape computeCentroid(Shape shape) {
    Point centroid = toGeometry(shape).getCentroid();
    return centroid.isEmpty()
        ? Shape.createPoint(Double.NaN, Double.NaN, shape.srid())
        : Shape.createPoint(centroid.getX(), centroid.getY(), shape.srid());
  }

  private static Geometry toGeometry(Shape shape) {
    List<Geometry> parts = new ArrayList<>();
    for (List<double[]> paths : shape.parts()) {
      if (!paths.isEmpty()) {
        CoordinateSequence first = toSequence(paths.getFirst());
        parts.add(
            switch (shape.kind().getPartKind()) {
              case POINT -> FACTORY.createPoint(first);
              case LINESTRING -> FACTORY.createLineString(first);
              default ->
                  FACTORY.createPolygon(
                      FACTORY.createLinearRing(first),
                      paths.stream()
                          .skip(1)
                          .map(hole -> FACTORY.createLinearRing(toSequence(hole)))
                          .toArray(LinearRing[]::new));
            });
      }
    }
    return FACTORY.buildGeometry(parts);
  }

  private static CoordinateSequence toSequence(double[] path) {
    return new PackedCoordinateSequence.Double(path, 2, 0);
  }

  static Shape toShape(Geometry geometry, int srid) {
    List<List<double[]>> parts = new ArrayList<>();
    for (int index = 0; index < geometry.getNumGeometries(); index++) {
      Geometry part = geometry.getGeometryN(index);
      List<double[]> paths = new ArrayList<>();
      if (part instanceof Polygon polygon && !polygon.isEmpty()) {
        paths.add(toPath(polygon.getExteriorRing()));
        for (int hole = 0; hole < polygon.getNumInteriorRing(); hole++) {
          paths.add(toPath(polygon.getInteriorRingN(hole)));
        }
      } else if (!part.isEmpty()) {
        paths.add(toPath(part));
      }
      parts.add(paths);
    }
    return new Shape(requireNonNull(ShapeKind.findByName(geometry.getGeometryType())), srid, parts);
  }

  private static double[] toPath(Geometry pointOrLine) {
    Coordinate[] coordinates = pointOrLine.getCoordinates();
    double[] path = new double[2 * coordinates.length];
    for (int index = 0; index < coordinates.length; index++) {
      path[2 * index] = coordinates[index].x;
      path[2 * index + 1] = coordinates[index].y;
    }
    return path;
  }
}
