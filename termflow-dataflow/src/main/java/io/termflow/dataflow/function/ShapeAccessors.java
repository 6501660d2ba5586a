package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.BYTEA;
import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.GEOGRAPHY;
import static io.termflow.core.type.TypeKind.GEOMETRY;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.TEXT;

import io.termflow.core.batch.Value;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.spatial.Planar;
import io.termflow.dataflow.spatial.Shape;
import io.termflow.dataflow.spatial.ShapeKind;
import io.termflow.dataflow.spatial.ShapeText;
import io.termflow.dataflow.spatial.Wkb;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The functions that describe or format one geometry or geography. */
final class ShapeAccessors {
  private ShapeAccessors() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case "st_x", "st_y" ->
          functions
              .define(DOUBLE, GEOMETRY)
              .computeObject(row -> getCoordinate(row.getShape(0), name));
      case "st_xmin", "st_ymin", "st_xmax", "st_ymax" ->
          defineAccessor(
              functions,
              DOUBLE,
              shape ->
                  shape.isEmpty()
                      ? null
                      : toValue(
                          shape.computeBound(
                              name.startsWith("st_x") ? 0 : 1, name.endsWith("max"))),
              GEOMETRY);
      case "st_srid" ->
          defineAccessor(functions, INTEGER, shape -> Value.of(shape.srid()), GEOMETRY, GEOGRAPHY);
      case "st_npoints" ->
          defineAccessor(
              functions,
              INTEGER,
              shape ->
                  Value.of(shape.listPaths().stream().mapToLong(path -> path.length / 2).sum()),
              GEOMETRY);
      case "st_isempty" ->
          defineAccessor(functions, BOOLEAN, shape -> Value.of(shape.isEmpty() ? 1 : 0), GEOMETRY);
      case "st_isvalid" ->
          defineAccessor(
              functions, BOOLEAN, shape -> Value.of(Planar.isValid(shape) ? 1 : 0), GEOMETRY);
      case "st_geometrytype" ->
          defineAccessor(functions, TEXT, shape -> "ST_" + shape.kind().getDisplayName(), GEOMETRY);
      case "geometrytype" ->
          defineAccessor(functions, TEXT, shape -> shape.kind().name(), GEOMETRY, GEOGRAPHY);
      case "st_asbinary" ->
          defineAccessor(
              functions,
              BYTEA,
              shape -> Value.of(Wkb.encodeShape(shape.withSrid(0))),
              GEOMETRY,
              GEOGRAPHY);
      case "st_asewkb" ->
          functions.define(BYTEA, GEOMETRY).markInfallible().computeVector(row -> row.getVector(0));
      case "st_astext" ->
          defineFormat(name, functions, ShapeText.WKT_DIGIT_COUNT, ShapeText::formatWkt);
      case "st_asewkt" ->
          defineFormat(
              name,
              functions,
              ShapeText.WKT_DIGIT_COUNT,
              (shape, digitCount) ->
                  (shape.srid() == 0 ? "" : "SRID=" + shape.srid() + ";")
                      + formatExtendedWkt(shape, digitCount));
      case "st_asgeojson" ->
          defineFormat(name, functions, ShapeText.GEOJSON_DIGIT_COUNT, ShapeText::formatGeoJson);
      default -> {}
    }
  }

  static Value toValue(double number) {
    return Value.of(Double.doubleToRawLongBits(number));
  }

  /** The extended form has no parentheses around the points of a MultiPoint. */
  private static String formatExtendedWkt(Shape shape, int digitCount) {
    String text = ShapeText.formatWkt(shape, digitCount);
    return shape.kind() == ShapeKind.MULTIPOINT
        ? text.replaceAll("(?<=[(,])\\(([^()]*)\\)", "$1")
        : text;
  }

  private static void defineAccessor(
      Functions functions,
      TypeKind result,
      Function<Shape, @Nullable Object> accessor,
      TypeKind... kinds) {
    for (TypeKind kind : kinds) {
      functions
          .define(result, kind)
          .markInfallible()
          .computeObject(row -> accessor.apply(row.getShape(0)));
    }
  }

  private static void defineFormat(
      String name,
      Functions functions,
      int defaultDigitCount,
      BiFunction<Shape, Integer, String> formatter) {
    for (TypeKind kind : List.of(GEOMETRY, GEOGRAPHY)) {
      functions
          .define(TEXT, kind)
          .markInfallible()
          .computeObject(row -> formatter.apply(row.getShape(0), defaultDigitCount));
      functions
          .define(TEXT, kind, INTEGER)
          .markInfallible()
          .computeObject(row -> formatter.apply(row.getShape(0), row.getInt(1)));
    }
    ShapeMeasures.defineForText(name, functions, TEXT, TEXT);
  }

  private static @Nullable Value getCoordinate(Shape shape, String name) {
    if (shape.kind() != ShapeKind.POINT) {
      throw Shape.createError(name + " requires a Point, not a " + shape.kind().getDisplayName());
    }
    return shape.findPoint() instanceof double[] point
        ? toValue(point[name.equals("st_x") ? 0 : 1])
        : null;
  }
}
