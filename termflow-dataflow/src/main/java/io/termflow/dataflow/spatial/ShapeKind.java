package io.termflow.dataflow.spatial;

import org.jspecify.annotations.Nullable;

/** The kinds of shapes, in the order of their WKB codes. */
public enum ShapeKind {
  POINT("Point"),
  LINESTRING("LineString"),
  POLYGON("Polygon"),
  MULTIPOINT("MultiPoint"),
  MULTILINESTRING("MultiLineString"),
  MULTIPOLYGON("MultiPolygon");

  private static final ShapeKind[] KINDS = values();
  private static final int SIMPLE_KIND_COUNT = 3;

  private final String displayName;

  ShapeKind(String displayName) {
    this.displayName = displayName;
  }

  public static @Nullable ShapeKind findByCode(int code) {
    return code >= 1 && code <= KINDS.length ? KINDS[code - 1] : null;
  }

  /** Ignores case. */
  public static @Nullable ShapeKind findByName(String name) {
    for (ShapeKind kind : KINDS) {
      if (kind.displayName.equalsIgnoreCase(name)) {
        return kind;
      }
    }
    return null;
  }

  public String getDisplayName() {
    return displayName;
  }

  @SuppressWarnings("EnumOrdinal")
  public int getCode() {
    return ordinal() + 1;
  }

  public boolean isMultiple() {
    return getCode() > SIMPLE_KIND_COUNT;
  }

  /** Returns POINT, LINESTRING or POLYGON. */
  public ShapeKind getPartKind() {
    return KINDS[(getCode() - 1) % SIMPLE_KIND_COUNT];
  }
}
