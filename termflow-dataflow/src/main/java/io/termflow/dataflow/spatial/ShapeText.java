package io.termflow.dataflow.spatial;

import static java.util.stream.Collectors.joining;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.io.IOException;
import java.io.StringReader;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.DoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;

/** Reads well-known text, and writes it and GeoJSON as PostGIS does. */
public final class ShapeText {
  public static final int WKT_DIGIT_COUNT = 15;
  public static final int GEOJSON_DIGIT_COUNT = 9;

  private static final int MAX_QUOTED_LENGTH = 60;
  private static final Pattern START =
      Pattern.compile("(?i)\\s*+(?:SRID=(-?\\d{1,9})\\s*+;\\s*+)?([a-z]*+)\\s*+(Z|M)?");
  private static final Pattern OTHER_KINDS =
      Pattern.compile("(?i).*(COLLECTION|CURVE|CIRCULARSTRING|SURFACE|TRIANGLE|TIN|CURVEPOLYGON)");

  private ShapeText() {}

  /** {@code text} can begin with SRID=n and a semicolon. */
  public static Shape parseWkt(String text) {
    Matcher start = START.matcher(text);
    String name = start.lookingAt() ? start.group(2) : "";
    if (ShapeKind.findByName(name) == null) {
      throw ShapeKind.findByName(name.replaceFirst("(?i)(ZM|Z|M)$", "")) != null
          ? Shape.createDimensionError()
          : OTHER_KINDS.matcher(name).matches()
              ? TermflowException.createUnsupported("a geometry collection, curve or surface")
              : createSyntaxError(text, "expected a point, line or polygon");
    } else if (start.group(3) != null) {
      throw Shape.createDimensionError();
    }
    Geometry geometry;
    try (StringReader input = new StringReader(text.substring(start.start(2)).strip())) {
      geometry = new WKTReader().read(input);
      // The reader stops at the end of the geometry, and takes # for the start of a comment.
      if (input.read() >= 0 || text.indexOf('#') >= 0 || !endsWithGeometry(text.strip())) {
        throw createSyntaxError(text, "text follows the geometry");
      }
    } catch (ParseException | IOException | IllegalArgumentException failure) {
      throw createSyntaxError(text, abbreviateText(String.valueOf(failure.getMessage())));
    }
    for (Coordinate coordinate : geometry.getCoordinates()) {
      if (!Double.isNaN(coordinate.getZ())) {
        throw Shape.createDimensionError();
      }
    }
    int srid = start.group(1) == null ? 0 : Integer.parseInt(start.group(1));
    return Planar.toShape(geometry, Shape.clampSrid(srid)).checkPaths();
  }

  /** The reader consumes one character after a word. */
  private static boolean endsWithGeometry(String text) {
    return text.indexOf('(') >= 0
        ? text.endsWith(")")
        : text.regionMatches(true, text.length() - 5, "EMPTY", 0, 5);
  }

  public static TermflowException createSyntaxError(String text, String reason) {
    return new TermflowException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "invalid geometry \"" + abbreviateText(text) + "\": " + reason);
  }

  private static String abbreviateText(String text) {
    return (text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text)
        .replace('\0', '?');
  }

  /** {@code digitCount} limits the fraction digits. */
  public static String formatWkt(Shape shape, int digitCount) {
    ShapeKind kind = shape.kind();
    if (kind.isMultiple() ? shape.parts().isEmpty() : shape.isEmpty()) {
      return kind.name() + " EMPTY";
    }
    StringJoiner parts = kind.isMultiple() ? new StringJoiner(",", "(", ")") : new StringJoiner("");
    for (List<double[]> part : shape.parts()) {
      String paths =
          part.stream()
              .map(
                  path ->
                      "("
                          + formatPath(path, "", " ", "", value -> formatNumber(value, digitCount))
                          + ")")
              .collect(joining(","));
      parts.add(part.isEmpty() ? "EMPTY" : shape.isPolygonal() ? "(" + paths + ")" : paths);
    }
    return kind.name() + parts;
  }

  /** Returns the stored geometry {@code value} as a cast to json does, which names every SRID. */
  public static String formatJson(byte[] value) {
    return formatGeoJson(
        Wkb.decodeShape(value, 0, value.length),
        number -> formatNumber(number, WKT_DIGIT_COUNT),
        0);
  }

  /** Like {@link #formatJson}, but with every digit and sign that tells two values apart. */
  public static String formatExactJson(byte[] value) {
    return formatGeoJson(
        Wkb.decodeShape(value, 0, value.length),
        number ->
            Double.compare(number, -0.0) == 0 ? "-0" : formatNumber(number, Integer.MAX_VALUE),
        0);
  }

  public static String formatGeoJson(Shape shape, int digitCount) {
    return formatGeoJson(shape, number -> formatNumber(number, digitCount), Shape.WGS_84);
  }

  private static String formatGeoJson(
      Shape shape, DoubleFunction<String> formatter, int defaultSrid) {
    ShapeKind kind = shape.kind();
    StringJoiner parts = kind.isMultiple() ? new StringJoiner(",", "[", "]") : new StringJoiner("");
    for (List<double[]> part : shape.parts()) {
      String paths =
          part.stream()
              .map(path -> formatPath(path, "[", ",", "]", formatter))
              .map(path -> kind.getPartKind() == ShapeKind.POINT ? path : "[" + path + "]")
              .collect(joining(","));
      parts.add(part.isEmpty() || shape.isPolygonal() ? "[" + paths + "]" : paths);
    }
    String system =
        shape.srid() == 0 || shape.srid() == defaultSrid
            ? ""
            : "\"crs\":{\"type\":\"name\",\"properties\":{\"name\":\"EPSG:"
                + shape.srid()
                + "\"}},";
    return "{\"type\":\""
        + kind.getDisplayName()
        + "\","
        + system
        + "\"coordinates\":"
        + parts
        + "}";
  }

  private static String formatPath(
      double[] path,
      String prefix,
      String separator,
      String suffix,
      DoubleFunction<String> formatter) {
    StringJoiner points = new StringJoiner(",");
    for (int index = 0; index < path.length; index += 2) {
      points.add(
          prefix
              + formatter.apply(path[index])
              + separator
              + formatter.apply(path[index + 1])
              + suffix);
    }
    return points.toString();
  }

  private static String formatNumber(double value, int digitCount) {
    BigDecimal decimal = BigDecimal.valueOf(value).stripTrailingZeros();
    double magnitude = Math.abs(value);
    int exponent =
        magnitude == 0 || (magnitude > 1e-8 && magnitude < 1e15)
            ? 0
            : decimal.precision() - decimal.scale() - 1;
    BigDecimal digits = decimal.movePointLeft(exponent);
    return digits
            .setScale(Math.min(digits.scale(), Math.max(0, digitCount)), RoundingMode.HALF_EVEN)
            .stripTrailingZeros()
            .toPlainString()
        + (exponent == 0 ? "" : (exponent > 0 ? "e+" : "e") + exponent);
  }
}
