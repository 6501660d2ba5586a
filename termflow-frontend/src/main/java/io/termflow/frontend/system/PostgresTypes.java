package io.termflow.frontend.system;

import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.util.Arrays;
import java.util.Locale;
import java.util.UUID;

/** How PostgreSQL's protocol and catalog describe types. */
public final class PostgresTypes {
  /** The OIDs of the type oid and of its array, whose parameters are read as bigint. */
  public static final int OID_OID = 26;

  public static final int OID_ARRAY_OID = 1028;
  private static final int NAME_OID = 19;

  private PostgresTypes() {}

  /** Returns the type of a parameter that a client declared; UNKNOWN for the OID 0. */
  public static DataType findType(int oid) {
    for (TypeKind kind : TypeKind.values()) {
      if (kind.getOid() == oid) {
        return DataType.of(kind);
      }
    }
    return switch (oid) {
      case 0 -> DataType.UNKNOWN;
      case OID_OID -> DataType.BIGINT;
      case OID_ARRAY_OID -> DataType.BIGINT.getArrayType();
      case NAME_OID -> DataType.TEXT;
      default ->
          throw TermflowException.createUnsupported("a parameter of the type with OID " + oid);
    };
  }

  public static int getOid(DataType type) {
    return (type.kind() == TypeKind.UNKNOWN ? TypeKind.TEXT : type.kind()).getOid();
  }

  /** Returns pg_type.typname. */
  public static String getInternalName(TypeKind kind) {
    return switch (kind) {
      case BOOLEAN -> "bool";
      case SMALLINT -> "int2";
      case INTEGER -> "int4";
      case BIGINT -> "int8";
      case REAL -> "float4";
      case DOUBLE -> "float8";
      case CHAR -> "bpchar";
      default ->
          kind.isArray()
              ? "_" + getInternalName(kind.getElementKind())
              : kind.name().toLowerCase(Locale.ROOT);
    };
  }

  /** Returns pg_type.typcategory. */
  static String getCategory(TypeKind kind) {
    return switch (kind) {
      case BOOLEAN -> "B";
      case SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, NUMERIC -> "N";
      case TEXT, VARCHAR, CHAR -> "S";
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> "D";
      case INTERVAL -> "T";
      case UNKNOWN -> "X";
      default -> kind.isArray() ? "A" : "U";
    };
  }

  /** Returns pg_type.typlen: the size in bytes, or -1 if it varies. */
  public static int getLength(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> 1;
      case SMALLINT -> 2;
      case INTEGER, REAL, DATE -> 4;
      case BIGINT, DOUBLE, TIMESTAMP, TIMESTAMPTZ, TIME -> 8;
      case INTERVAL, UUID -> 16;
      default -> -1;
    };
  }

  /** Returns whether {@code name} is a value of pg_type.typinput or typreceive. */
  public static boolean isIoFunction(String name) {
    return Arrays.stream(TypeKind.values())
        .anyMatch(
            kind ->
                name.equals(getIoFunction(kind, "in")) || name.equals(getIoFunction(kind, "recv")));
  }

  /** Returns pg_type.typinput for the {@code suffix} "in", and typreceive for "recv". */
  static String getIoFunction(TypeKind kind, String suffix) {
    String name = kind.isArray() ? "array" : getInternalName(kind);
    return name
        + (name.matches("bool|int.|float.|text|varchar|bpchar|bytea|unknown") ? "" : "_")
        + suffix;
  }
}
