package io.termflow.core.type;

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
  /** BYTES. */
  INTERVAL("interval", 1186),
  /** BYTES: 16, most significant first. */
  UUID("uuid", 2950),
  /** BYTES. */
  BYTEA("bytea", 17),
  /** BYTES: the canonical text. */
  JSONB("jsonb", 3802),
  /** BYTES: a string literal, NULL or parameter whose type the context has yet to decide. */
  UNKNOWN("unknown", 705);

  private final String sqlName;
  private final int oid;

  TypeKind(String sqlName, int oid) {
    this.sqlName = sqlName;
    this.oid = oid;
  }

  public String getSqlName() {
    return sqlName;
  }

  public int getOid() {
    return oid;
  }
}
