package io.termflow.core.type;

import io.termflow.core.TermflowException;
import org.jspecify.annotations.Nullable;

/**
 * The SQL types and their physical values. A LONG value is stored in a {@code LongVector}, a BYTES
 * value in a {@code BytesVector}.
 */
public enum TypeKind {
  /** LONG: 0 or 1. */
  BOOLEAN("boolean", 16),
  SMALLINT("smallint", 21),
  INTEGER("integer", 23),
  BIGINT("bigint", 20),
  /** LONG: the raw bits of the value widened to a double. */
  REAL("real", 700),
  /** LONG: raw bits. */
  DOUBLE("double precision", 701),
  /** LONG (the unscaled value) if the type has a precision of at most 18; otherwise BYTES. */
  NUMERIC("numeric", 1700),
  /** BYTES: UTF-8. */
  TEXT("text", 25),
  VARCHAR("character varying", 1043),
  /** BYTES: UTF-8, padded with spaces to the length of the type. */
  CHAR("character", 1042),
  /** LONG: days since 1970-01-01. */
  DATE("date", 1082),
  /** LONG: microseconds since 1970-01-01 00:00:00. */
  TIMESTAMP("timestamp without time zone", 1114),
  /** LONG: microseconds since 1970-01-01 00:00:00 UTC. */
  TIMESTAMPTZ("timestamp with time zone", 1184),
  /** LONG: microseconds since midnight. */
  TIME("time without time zone", 1083),
  /** BYTES. */
  INTERVAL("interval", 1186),
  /** BYTES: 16, most significant first. */
  UUID("uuid", 2950),
  /** BYTES. */
  BYTEA("bytea", 17),
  /** BYTES: the canonical text. */
  JSONB("jsonb", 3802),
  /** BYTES: the text as it was written. */
  JSON("json", 114),
  /** BYTES: a string literal, NULL or parameter whose type the context has yet to decide. */
  UNKNOWN("unknown", 705),

  // BYTES: one-dimensional arrays. The precision and scale of their type apply to the elements.
  BOOLEAN_ARRAY(BOOLEAN, 1000),
  SMALLINT_ARRAY(SMALLINT, 1005),
  INTEGER_ARRAY(INTEGER, 1007),
  BIGINT_ARRAY(BIGINT, 1016),
  REAL_ARRAY(REAL, 1021),
  DOUBLE_ARRAY(DOUBLE, 1022),
  NUMERIC_ARRAY(NUMERIC, 1231),
  TEXT_ARRAY(TEXT, 1009),
  VARCHAR_ARRAY(VARCHAR, 1015),
  CHAR_ARRAY(CHAR, 1014),
  DATE_ARRAY(DATE, 1182),
  TIMESTAMP_ARRAY(TIMESTAMP, 1115),
  TIMESTAMPTZ_ARRAY(TIMESTAMPTZ, 1185),
  TIME_ARRAY(TIME, 1183),
  INTERVAL_ARRAY(INTERVAL, 1187),
  UUID_ARRAY(UUID, 2951),
  BYTEA_ARRAY(BYTEA, 1001),
  JSONB_ARRAY(JSONB, 3807),
  JSON_ARRAY(JSON, 199),

  /** BYTES: little-endian EWKB. The OIDs of an extension's types are arbitrary. */
  GEOMETRY("geometry", 9001),
  GEOGRAPHY("geography", 9002),
  GEOMETRY_ARRAY(GEOMETRY, 9003),
  GEOGRAPHY_ARRAY(GEOGRAPHY, 9004);

  private final String sqlName;
  private final int oid;
  private final @Nullable TypeKind elementKind;

  TypeKind(String sqlName, int oid) {
    this.sqlName = sqlName;
    this.oid = oid;
    elementKind = null;
  }

  TypeKind(TypeKind elementKind, int oid) {
    sqlName = elementKind.sqlName + "[]";
    this.oid = oid;
    this.elementKind = elementKind;
  }

  public boolean isArray() {
    return elementKind != null;
  }

  public boolean isShape() {
    return this == GEOMETRY || this == GEOGRAPHY;
  }

  /** Returns the kind of an array's elements, or this kind if it is not an array. */
  public TypeKind getElementKind() {
    return elementKind == null ? this : elementKind;
  }

  /** Returns the kind of an array of this kind; text[] for UNKNOWN. */
  public TypeKind getArrayKind() {
    for (TypeKind kind : values()) {
      if (kind.elementKind == (this == UNKNOWN ? TEXT : this)) {
        return kind;
      }
    }
    throw TermflowException.createUnsupported("a multidimensional array");
  }

  public String getSqlName() {
    return sqlName;
  }

  public int getOid() {
    return oid;
  }
}
