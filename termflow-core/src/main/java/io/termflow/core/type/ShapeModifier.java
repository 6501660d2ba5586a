package io.termflow.core.type;

import java.util.List;

/**
 * The modifier of a geometry or geography, as in {@code geometry(Point, 4326)}.
 *
 * @param kindCode an index of {@link #KIND_NAMES}; 0 allows every kind
 * @param srid 0 allows every one
 */
public record ShapeModifier(int kindCode, int srid) {
  public static final List<String> KIND_NAMES =
      List.of(
          "Geometry",
          "Point",
          "LineString",
          "Polygon",
          "MultiPoint",
          "MultiLineString",
          "MultiPolygon");

  private static final int KIND_SHIFT = 2;
  private static final int KIND_MASK = 0x3F;
  private static final int SRID_SHIFT = 8;

  public static ShapeModifier decode(int modifier) {
    return new ShapeModifier(modifier >> KIND_SHIFT & KIND_MASK, modifier >> SRID_SHIFT);
  }

  /** Returns the pg_attribute.atttypmod of PostGIS. */
  public int encode() {
    return srid << SRID_SHIFT | kindCode << KIND_SHIFT;
  }

  @Override
  public String toString() {
    return (kindCode < KIND_NAMES.size() ? KIND_NAMES.get(kindCode) : "Invalid type")
        + (srid == 0 ? "" : "," + srid);
  }
}
