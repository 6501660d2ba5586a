package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BYTEA;
import static io.termflow.core.type.TypeKind.DOUBLE;
import static io.termflow.core.type.TypeKind.GEOGRAPHY;
import static io.termflow.core.type.TypeKind.GEOMETRY;
import static io.termflow.core.type.TypeKind.GEOMETRY_ARRAY;
import static io.termflow.core.type.TypeKind.INTEGER;
import static io.termflow.core.type.TypeKind.JSON;
import static io.termflow.core.type.TypeKind.JSONB;
import static io.termflow.core.type.TypeKind.TEXT;

import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.type.DataType;
import io.termflow.core.type.ShapeModifier;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.spatial.Planar;
import io.termflow.dataflow.spatial.Shape;
import io.termflow.dataflow.spatial.ShapeKind;
import io.termflow.dataflow.spatial.ShapeText;
import io.termflow.dataflow.spatial.Wkb;
import io.termflow.dataflow.value.GeoJsonReader;
import io.termflow.dataflow.value.ShapeFormat;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** The functions and casts that return a geometry or geography. */
final class ShapeConstructors {
  private ShapeConstructors() {}

  static void defineOverloads(String name, Functions functions) {
    switch (name) {
      case "st_point", "st_makepoint" -> {
        computeShape(
            functions.define(GEOMETRY, DOUBLE, DOUBLE).markInfallible(),
            row -> Shape.createPoint(row.getDouble(0), row.getDouble(1), 0));
        if (name.equals("st_point")) {
          defineWithSrid(name, functions, DOUBLE, DOUBLE);
        } else {
          functions
              .define(GEOMETRY, DOUBLE, DOUBLE, DOUBLE)
              .markVariadic()
              .expandTo(
                  _ -> {
                    throw Shape.createDimensionError();
                  });
        }
      }
      case "st_setsrid" ->
          computeShape(
              functions.define(GEOMETRY, GEOMETRY, INTEGER).markInfallible(),
              row -> row.getShape(0).withSrid(row.getInt(1)));
      case "st_geomfromtext", "st_geometryfromtext", "st_geomfromewkt" -> {
        computeShape(functions.define(GEOMETRY, TEXT), row -> ShapeText.parseWkt(row.getString(0)));
        defineWithSrid(name, functions, TEXT);
      }
      case "st_geogfromtext", "st_geographyfromtext" ->
          computeShape(
              functions.define(GEOGRAPHY, TEXT), row -> ShapeText.parseWkt(row.getString(0)));
      case "st_geomfromwkb", "st_geomfromewkb" -> {
        computeShape(functions.define(GEOMETRY, BYTEA), ShapeConstructors::parseWkb);
        defineWithSrid(name, functions, BYTEA);
      }
      case "st_geogfromwkb" ->
          computeShape(functions.define(GEOGRAPHY, BYTEA), ShapeConstructors::parseWkb);
      case "st_geomfromgeojson" -> {
        for (TypeKind kind : List.of(TEXT, JSON, JSONB)) {
          computeShape(
              functions.define(GEOMETRY, kind),
              row -> GeoJsonReader.readShape(row.getJson(0), Shape.WGS_84));
        }
      }
      case "st_makeline" -> {
        computeShape(
            functions.define(GEOMETRY, GEOMETRY, GEOMETRY),
            row -> createLine(List.of(row.getShape(0), row.getShape(1))));
        computeShape(
            functions.define(GEOMETRY, GEOMETRY_ARRAY),
            row ->
                createLine(
                    row.getArray(0).stream()
                        .filter(element -> !element.isNull())
                        .map(Value::getBytes)
                        .map(bytes -> Wkb.decodeShape(bytes, 0, bytes.length))
                        .toList()));
      }
      case "st_makepolygon" ->
          computeShape(functions.define(GEOMETRY, GEOMETRY), row -> createPolygon(row.getShape(0)));
      case "st_makeenvelope" -> {
        computeShape(
            functions.define(GEOMETRY, DOUBLE, DOUBLE, DOUBLE, DOUBLE),
            row ->
                createRectangle(
                    row.getDouble(0), row.getDouble(1), row.getDouble(2), row.getDouble(3)));
        defineWithSrid(name, functions, DOUBLE, DOUBLE, DOUBLE, DOUBLE);
      }
      case "st_envelope" ->
          computeShape(
              functions.define(GEOMETRY, GEOMETRY).markInfallible(),
              row -> createEnvelope(row.getShape(0)));
      case "st_centroid" ->
          computeShape(
              functions.define(GEOMETRY, GEOMETRY).markInfallible(),
              row -> Planar.computeCentroid(row.getShape(0)));
      default -> {}
    }
  }

  /** Casts a bytea, geometry or geography to one of the latter two. */
  static Vector castShapes(Arguments arguments) {
    return RowKernels.computeObjects(
        arguments,
        row -> toValue(row.getType(0).kind() == BYTEA ? parseWkb(row) : row.getShape(0), row));
  }

  /** Its SRID or an edge between antipodes can keep a geometry from becoming a geography. */
  static boolean isInfallibleCast(Expression.Call cast) {
    Expression operand = cast.arguments().getFirst();
    DataType source = operand.type();
    if (!source.kind().isShape() || cast.type().precision() >= 0) {
      return false;
    } else if (cast.type().kind() == GEOMETRY || source.kind() == GEOGRAPHY) {
      return true;
    }
    List<Expression> arguments = Expressions.getArguments(operand);
    Expression point =
        Expressions.isCall(operand, "st_setsrid")
                && arguments.getLast() instanceof Expression.Literal(Value.LongValue(long srid), _)
                && srid == Shape.WGS_84
            ? arguments.getFirst()
            : operand;
    return Expressions.isCall(point, "st_point")
        || Expressions.isCall(point, "st_makepoint")
        || source.precision()
            == new ShapeModifier(ShapeKind.POINT.getCode(), Shape.WGS_84).encode();
  }

  private static void computeShape(
      Overload overload, Function<Arguments, @Nullable Shape> function) {
    overload.computeObject(
        row -> function.apply(row) instanceof Shape shape ? toValue(shape, row) : null);
  }

  private static Value toValue(Shape shape, Arguments row) {
    return Value.of(ShapeFormat.encodeShape(shape, row.getResultType()));
  }

  /** Defines the overload that has an SRID after {@code parameters}. */
  private static void defineWithSrid(String name, Functions functions, TypeKind... parameters) {
    TypeKind[] withSrid = Arrays.copyOf(parameters, parameters.length + 1);
    withSrid[parameters.length] = INTEGER;
    DataType type = DataType.of(GEOMETRY);
    functions
        .define(GEOMETRY, withSrid)
        .expandTo(
            arguments ->
                Expressions.createCall(
                    "st_setsrid",
                    type,
                    new Expression.Call(name, arguments.subList(0, parameters.length), type),
                    arguments.getLast()));
  }

  private static Shape parseWkb(Arguments row) {
    return Wkb.parseShape(row.getData(0), row.getStart(0), row.getEnd(0));
  }

  /** A line that starts at the previous end does not repeat that point. */
  private static @Nullable Shape createLine(List<Shape> shapes) {
    if (shapes.isEmpty()) {
      return null;
    }
    DoubleStream.Builder coordinates = DoubleStream.builder();
    double[] previous = null;
    for (Shape shape : shapes) {
      shape.checkSameSrid(shapes.getFirst());
      if (shape.isPolygonal() || shape.kind() == ShapeKind.MULTILINESTRING) {
        throw Shape.createError("st_makeline cannot connect a " + shape.kind().getDisplayName());
      }
      for (double[] path : shape.listPaths()) {
        boolean isContinued =
            path.length > 2
                && previous != null
                && Arrays.equals(previous, previous.length - 2, previous.length, path, 0, 2);
        Arrays.stream(path).skip(isContinued ? 2 : 0).forEach(coordinates);
        previous = path;
      }
    }
    double[] path = coordinates.build().toArray();
    if (path.length == 2) {
      // No function accepts a line of one point, so a track's first position gives two equal ones.
      path = new double[] {path[0], path[1], path[0], path[1]};
    }
    return new Shape(
        ShapeKind.LINESTRING,
        shapes.getFirst().srid(),
        List.of(path.length == 0 ? List.of() : List.of(path)));
  }

  private static Shape createPolygon(Shape line) {
    if (line.kind() != ShapeKind.LINESTRING || line.isEmpty()) {
      throw Shape.createError("st_makepolygon requires a closed LineString");
    }
    return new Shape(ShapeKind.POLYGON, line.srid(), line.parts()).checkPaths();
  }

  private static Shape createRectangle(double minX, double minY, double maxX, double maxY) {
    return Shape.fromPath(
            ShapeKind.POLYGON, 0, minX, minY, minX, maxY, maxX, maxY, maxX, minY, minX, minY)
        .checkPaths();
  }

  private static Shape createEnvelope(Shape shape) {
    if (shape.isEmpty()) {
      return shape;
    }
    double minX = shape.computeBound(0, false);
    double minY = shape.computeBound(1, false);
    double maxX = shape.computeBound(0, true);
    double maxY = shape.computeBound(1, true);
    if (minX == maxX && minY == maxY) {
      return Shape.createPoint(minX, minY, shape.srid());
    }
    return minX == maxX || minY == maxY
        ? Shape.fromPath(ShapeKind.LINESTRING, shape.srid(), minX, minY, maxX, maxY)
        : createRectangle(minX, minY, maxX, maxY).withSrid(shape.srid());
  }
}
