package io.termflow.dataflow.value;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.spatial.Shape;
import io.termflow.dataflow.spatial.ShapeKind;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the geometry objects of GeoJSON. */
public final class GeoJsonReader {
  private static final Pattern SYSTEM_NAME =
      Pattern.compile("(?:urn:ogc:def:crs:)?(?:EPSG::?(\\d{1,6})|OGC:[\\d.]*:CRS84)");

  private GeoJsonReader() {}

  /** The member {@code crs} overrides {@code defaultSrid}. */
  public static Shape readShape(Json document, int defaultSrid) {
    String name = findMember(document, "type") instanceof Json.JsonString(String text) ? text : "";
    if (name.equalsIgnoreCase("GeometryCollection")) {
      throw TermflowException.createUnsupported("a geometry collection");
    } else if (!(ShapeKind.findByName(name) instanceof ShapeKind kind)) {
      throw Shape.createError(
          name.startsWith("Feature")
              ? "GeoJSON is a feature instead of a geometry; pass its member \"geometry\""
              : "GeoJSON has no member \"type\" that names a point, line or polygon");
    } else {
      List<Json> coordinates = getElements(findMember(document, "coordinates"));
      List<List<double[]>> parts =
          kind.isMultiple()
              ? coordinates.stream()
                  .map(part -> readPart(kind.getPartKind(), getElements(part)))
                  .toList()
              : List.of(readPart(kind, coordinates));
      return new Shape(kind, readSrid(findMember(document, "crs"), defaultSrid), parts)
          .checkPaths();
    }
  }

  private static int readSrid(@Nullable Json system, int defaultSrid) {
    if (system == null || system instanceof Json.JsonNull) {
      return defaultSrid;
    } else if (findMember(findMember(system, "properties"), "name")
            instanceof Json.JsonString(String name)
        && SYSTEM_NAME.matcher(name) instanceof Matcher match
        && match.matches()) {
      return match.group(1) == null ? Shape.WGS_84 : Integer.parseInt(match.group(1));
    }
    throw Shape.createError("the member \"crs\" of GeoJSON names no EPSG code");
  }

  private static List<double[]> readPart(ShapeKind kind, List<Json> elements) {
    if (elements.isEmpty()) {
      return List.of();
    }
    return switch (kind) {
      case POINT -> List.of(readPath(List.of(new Json.JsonArray(elements))));
      case LINESTRING -> List.of(readPath(elements));
      default -> elements.stream().map(ring -> readPath(getElements(ring))).toList();
    };
  }

  private static double[] readPath(List<Json> positions) {
    double[] path = new double[2 * positions.size()];
    for (int index = 0; index < positions.size(); index++) {
      List<Json> position = getElements(positions.get(index));
      if (position.size() < 2
          || !(position.get(0) instanceof Json.JsonNumber x)
          || !(position.get(1) instanceof Json.JsonNumber y)) {
        throw Shape.createError("a position of GeoJSON must be an array of two numbers");
      } else if (position.size() > 2) {
        throw Shape.createDimensionError();
      }
      path[2 * index] = x.value().doubleValue();
      path[2 * index + 1] = y.value().doubleValue();
    }
    return path;
  }

  private static @Nullable Json findMember(@Nullable Json node, String key) {
    return node instanceof Json.JsonObject object ? object.members().get(key) : null;
  }

  private static List<Json> getElements(@Nullable Json node) {
    if (node instanceof Json.JsonArray(List<Json> elements)) {
      return elements;
    }
    throw Shape.createError("the member \"coordinates\" of GeoJSON does not match its type");
  }
}
