package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.GEOGRAPHY;
import static io.termflow.core.type.TypeKind.GEOMETRY;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.TEXT;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.spatial.Ellipsoid;
import io.termflow.dataflow.spatial.Planar;
import io.termflow.dataflow.spatial.Planar.Relation;
import io.termflow.dataflow.spatial.Shape;
import io.termflow.dataflow.spatial.ShapeKind;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The measures and predicates of geometries, in their own units, and geographies, in meters. */
final class ShapeMeasures {
  /** Far above the rounding errors of a distance, relative to the coordinates. */
  private static final double RELATIVE_MARGIN = 1e-9;

  private ShapeMeasures() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case "st_distance" -> {
        defineDistance(functions, /* usesSpheroid= */ true);
        functions
            .define(DOUBLE, GEOGRAPHY, GEOGRAPHY, BOOLEAN)
            .markInfallible()
            .computeObject(
                row -> measureOnEarth(row.getShape(0), row.getShape(1), row.getLong(2) != 0));
        defineForText(name, functions, DOUBLE, TEXT, TEXT);
      }
      case "<->" -> defineDistance(functions, /* usesSpheroid= */ false);
      case "st_distancesphere", "st_distancespheroid" ->
          functions
              .define(DOUBLE, GEOMETRY, GEOMETRY)
              .computeObject(
                  row ->
                      measureOnEarth(
                          Ellipsoid.toGeography(row.getShape(0)),
                          Ellipsoid.toGeography(row.getShape(1)),
                          name.endsWith("spheroid")));
      case "st_dwithin" -> {
        functions
            .define(BOOLEAN, GEOMETRY, GEOMETRY, DOUBLE)
            .computeBoolean(row -> isWithin(row.getShape(0), row.getShape(1), row.getDouble(2)));
        defineOnEarth(
            functions,
            BOOLEAN,
            (row, usesSpheroid) ->
                toValue(
                    Ellipsoid.isWithin(
                        row.getShape(0), row.getShape(1), row.getDouble(2), usesSpheroid)),
            GEOGRAPHY,
            GEOGRAPHY,
            DOUBLE);
        defineForText(name, functions, BOOLEAN, TEXT, TEXT, DOUBLE);
      }
      case "st_contains", "st_touches", "st_crosses", "st_overlaps", "st_equals" ->
          defineRelation(functions, Relation.valueOf(name.substring(3).toUpperCase(Locale.ROOT)));
      case "st_intersects" -> {
        defineRelation(functions, Relation.INTERSECTS);
        functions
            .define(BOOLEAN, GEOGRAPHY, GEOGRAPHY)
            .markInfallible()
            .computeBoolean(row -> Ellipsoid.isWithin(row.getShape(0), row.getShape(1), 0, false));
        defineForText(name, functions, BOOLEAN, TEXT, TEXT);
      }
      case "st_covers" -> {
        defineRelation(functions, Relation.COVERS);
        functions
            .define(BOOLEAN, GEOGRAPHY, GEOGRAPHY)
            .computeBoolean(row -> Ellipsoid.coversPoints(row.getShape(0), row.getShape(1)));
        defineForText(name, functions, BOOLEAN, TEXT, TEXT);
      }
      case "st_within" -> defineConverse(functions, "st_contains", GEOMETRY);
      case "st_coveredby" -> {
        defineConverse(functions, "st_covers", GEOMETRY);
        defineConverse(functions, "st_covers", GEOGRAPHY);
        functions
            .define(BOOLEAN, TEXT, TEXT)
            .expandTo(arguments -> castTexts("st_covers", arguments.reversed(), BOOLEAN));
      }
      case "st_disjoint" ->
          functions
              .define(BOOLEAN, GEOMETRY, GEOMETRY)
              .computeBoolean(
                  row ->
                      !Planar.hasRelation(row.getShape(0), Relation.INTERSECTS, row.getShape(1)));
      case "&&" ->
          functions
              .define(BOOLEAN, GEOMETRY, GEOMETRY)
              .markInfallible()
              .computeBoolean(row -> doBoxesOverlap(row.getShape(0), row.getShape(1)));
      case "st_area" -> {
        functions
            .define(DOUBLE, GEOMETRY)
            .markInfallible()
            .computeDouble(row -> Planar.computeArea(row.getShape(0)));
        defineOnEarth(
            functions,
            DOUBLE,
            (row, usesSpheroid) ->
                ShapeAccessors.toValue(Ellipsoid.computeArea(row.getShape(0), usesSpheroid)),
            GEOGRAPHY);
        defineForText(name, functions, DOUBLE, TEXT);
      }
      case "st_length", "st_perimeter" -> {
        ShapeKind kind = name.equals("st_length") ? ShapeKind.LINESTRING : ShapeKind.POLYGON;
        functions
            .define(DOUBLE, GEOMETRY)
            .markInfallible()
            .computeDouble(row -> hasParts(row, kind) ? Planar.computeLength(row.getShape(0)) : 0);
        defineOnEarth(
            functions,
            DOUBLE,
            (row, usesSpheroid) ->
                ShapeAccessors.toValue(
                    hasParts(row, kind)
                        ? Ellipsoid.computeLength(row.getShape(0), usesSpheroid)
                        : 0),
            GEOGRAPHY);
        defineForText(name, functions, DOUBLE, TEXT);
      }
      case "st_azimuth" -> {
        for (TypeKind kind : List.of(GEOMETRY, GEOGRAPHY)) {
          functions.define(DOUBLE, kind, kind).computeObject(ShapeMeasures::computeAzimuth);
        }
      }
      case Expressions.SHAPE_BOUND -> {
        for (TypeKind kind : List.of(GEOMETRY, GEOGRAPHY)) {
          functions
              .define(DOUBLE, kind, INTEGER, BOOLEAN, DOUBLE)
              .markInfallible()
              .computeObject(ShapeMeasures::computeBound);
        }
      }
      default -> {}
    }
  }

  /** Lets string literals mean geometries, where geographies would be possible too. */
  static void defineForText(
      String name, Functions functions, TypeKind result, TypeKind... parameters) {
    functions.define(result, parameters).expandTo(arguments -> castTexts(name, arguments, result));
  }

  private static Expression castTexts(String name, List<Expression> arguments, TypeKind result) {
    return new Expression.Call(
        name,
        arguments.stream()
            .map(
                argument ->
                    TypeRules.getBaseKind(argument.type()) == TEXT
                        ? Expressions.createCall(Expressions.CAST, DataType.of(GEOMETRY), argument)
                        : argument)
            .toList(),
        DataType.of(result));
  }

  /** Defines a function of geographies, with an optional last parameter use_spheroid. */
  private static void defineOnEarth(
      Functions functions,
      TypeKind result,
      BiFunction<Arguments, Boolean, Value> function,
      TypeKind... parameters) {
    functions
        .define(result, parameters)
        .markInfallible()
        .computeObject(row -> function.apply(row, true));
    TypeKind[] withChoice = Arrays.copyOf(parameters, parameters.length + 1);
    withChoice[parameters.length] = BOOLEAN;
    functions
        .define(result, withChoice)
        .markInfallible()
        .computeObject(row -> function.apply(row, row.getLong(parameters.length) != 0));
  }

  private static void defineRelation(Functions functions, Relation relation) {
    functions
        .define(BOOLEAN, GEOMETRY, GEOMETRY)
        .computeBoolean(row -> Planar.hasRelation(row.getShape(0), relation, row.getShape(1)));
  }

  private static void defineConverse(Functions functions, String name, TypeKind kind) {
    functions
        .define(BOOLEAN, kind, kind)
        .expandTo(
            arguments ->
                new Expression.Call(name, List.copyOf(arguments.reversed()), DataType.BOOLEAN));
  }

  private static void defineDistance(Functions functions, boolean usesSpheroid) {
    functions
        .define(DOUBLE, GEOMETRY, GEOMETRY)
        .computeObject(
            row -> {
              Shape first = row.getShape(0);
              Shape second = row.getShape(1);
              first.checkSameSrid(second);
              return first.isEmpty() || second.isEmpty()
                  ? null
                  : ShapeAccessors.toValue(Planar.computeDistance(first, second));
            });
    functions
        .define(DOUBLE, GEOGRAPHY, GEOGRAPHY)
        .markInfallible()
        .computeObject(row -> measureOnEarth(row.getShape(0), row.getShape(1), usesSpheroid));
  }

  private static @Nullable Value measureOnEarth(Shape first, Shape second, boolean usesSpheroid) {
    return first.isEmpty() || second.isEmpty()
        ? null
        : ShapeAccessors.toValue(Ellipsoid.computeDistance(first, second, usesSpheroid));
  }

  private static boolean isWithin(Shape first, Shape second, double distance) {
    if (distance < 0) {
      throw Shape.createError("the distance " + distance + " of st_dwithin is negative");
    }
    first.checkSameSrid(second);
    return !first.isEmpty()
        && !second.isEmpty()
        && Planar.computeDistance(first, second) <= distance;
  }

  private static boolean doBoxesOverlap(Shape first, Shape second) {
    boolean overlaps = !first.isEmpty() && !second.isEmpty();
    for (int axis = 0; overlaps && axis < 2; axis++) {
      overlaps =
          first.computeBound(axis, false) <= second.computeBound(axis, true)
              && second.computeBound(axis, false) <= first.computeBound(axis, true);
    }
    return overlaps;
  }

  private static @Nullable Value computeAzimuth(Arguments row) {
    row.getShape(0).checkSameSrid(row.getShape(1));
    if (!(row.getShape(0).findPoint() instanceof double[] from)
        || !(row.getShape(1).findPoint() instanceof double[] to)) {
      throw Shape.createError("st_azimuth requires two points that are not empty");
    } else if (from[0] == to[0] && from[1] == to[1]) {
      return null;
    } else if (row.getType(0).kind() == GEOGRAPHY) {
      return ShapeAccessors.toValue(Ellipsoid.computeAzimuth(from, to));
    }
    double angle = StrictMath.atan2(to[0] - from[0], to[1] - from[1]);
    return ShapeAccessors.toValue(angle < 0 ? angle + 2 * Math.PI : angle);
  }

  private static @Nullable Value computeBound(Arguments row) {
    Shape shape = row.getShape(0);
    int axis = row.getInt(1);
    boolean isUpper = row.getLong(2) != 0;
    double distance = row.getDouble(3) > 0 ? row.getDouble(3) : 0;
    if (shape.isEmpty()) {
      return null;
    } else if (row.getDouble(3) < 0 && shape.findPoint() instanceof double[] point) {
      return ShapeAccessors.toValue(
          row.getType(0).kind() == GEOGRAPHY
              ? Ellipsoid.computeCoordinate(point, axis)
              : point[axis]);
    } else if (row.getType(0).kind() == GEOGRAPHY) {
      return ShapeAccessors.toValue(Ellipsoid.computeBound(shape, axis, isUpper, distance));
    }
    double bound = shape.computeBound(axis, isUpper);
    double margin = distance + RELATIVE_MARGIN * (distance + Math.abs(bound));
    return ShapeAccessors.toValue(isUpper ? bound + margin : bound - margin);
  }

  private static boolean hasParts(Arguments row, ShapeKind kind) {
    return row.getShape(0).kind().getPartKind() == kind;
  }

  private static Value toValue(boolean condition) {
    return Value.of(condition ? 1 : 0);
  }
}
