package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.createSyntaxError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.ShapeModifier;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.spatial.Ellipsoid;
import io.termflow.dataflow.spatial.Shape;
import io.termflow.sql.ast.TypeName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Resolves type names and collations. */
final class TypeBinder {
  private static final int MAX_NUMERIC_PRECISION = 1000;
  private static final int MAX_VARCHAR_LENGTH = 10_485_760;
  private static final int MICROSECOND_PRECISION = 6;

  /** The catalog types name, "char" and oid are represented by text and bigint. */
  private static final Map<String, DataType> TYPES =
      Map.ofEntries(
          Map.entry("bool", DataType.BOOLEAN),
          Map.entry("int2", DataType.SMALLINT),
          Map.entry("int4", DataType.INTEGER),
          Map.entry("int8", DataType.BIGINT),
          Map.entry("float4", DataType.REAL),
          Map.entry("float8", DataType.DOUBLE),
          Map.entry("numeric", DataType.NUMERIC),
          Map.entry("text", DataType.TEXT),
          Map.entry("varchar", DataType.of(TypeKind.VARCHAR)),
          Map.entry("bpchar", DataType.of(TypeKind.CHAR)),
          Map.entry("date", DataType.DATE),
          Map.entry("timestamp", DataType.TIMESTAMP),
          Map.entry("timestamptz", DataType.TIMESTAMPTZ),
          Map.entry("interval", DataType.INTERVAL),
          Map.entry("uuid", DataType.UUID),
          Map.entry("bytea", DataType.of(TypeKind.BYTEA)),
          Map.entry("jsonb", DataType.JSONB),
          Map.entry("json", DataType.JSON),
          Map.entry("time", DataType.TIME),
          Map.entry("geometry", DataType.of(TypeKind.GEOMETRY)),
          Map.entry("geography", DataType.of(TypeKind.GEOGRAPHY)),
          Map.entry("name", DataType.TEXT),
          Map.entry("char", DataType.TEXT),
          Map.entry("oid", DataType.BIGINT));

  private static final Set<String> OBJECT_IDENTIFIER_TYPES =
      Set.of("regclass", "regtype", "regnamespace", "regproc", "regrole");
  private static final Set<String> UNSUPPORTED_TYPES =
      Set.of(
          "bigserial",
          "bit",
          "box",
          "cidr",
          "circle",
          "daterange",
          "inet",
          "int4range",
          "int8range",
          "jsonpath",
          "line",
          "lseg",
          "macaddr",
          "money",
          "numrange",
          "path",
          "pg_lsn",
          "point",
          "polygon",
          "record",
          "serial",
          "serial2",
          "serial4",
          "serial8",
          "smallserial",
          "timetz",
          "tsquery",
          "tsrange",
          "tstzrange",
          "tsvector",
          "varbit",
          "xid",
          "xml");
  private static final Set<String> CODE_POINT_COLLATIONS =
      Set.of("default", "C", "POSIX", "ucs_basic", "C.utf8", "C.UTF-8");

  private TypeBinder() {}

  static DataType bindType(TypeName name) {
    DataType type = TYPES.get(name.name());
    if (type == null && !UNSUPPORTED_TYPES.contains(name.name()) && !isObjectIdentifierType(name)) {
      throw createError(
          SqlState.UNDEFINED_OBJECT, "type " + quoteName(name.name()) + " does not exist");
    }
    if (type == null) {
      throw TermflowException.createUnsupported(
          "type " + name.name() + (name.isArray() ? "[]" : ""));
    }
    DataType modified = name.modifiers().isEmpty() ? type : applyModifiers(type, name.modifiers());
    return name.isArray()
        ? new DataType(type.kind().getArrayKind(), modified.precision(), modified.scale())
        : modified;
  }

  static boolean isObjectIdentifierType(TypeName name) {
    return OBJECT_IDENTIFIER_TYPES.contains(name.name());
  }

  /** Returns whether a call of {@code functionName} with one argument is a cast. */
  static boolean isTypeFunction(String functionName) {
    return TYPES.containsKey(functionName);
  }

  static void checkCollation(String collation, DataType type) {
    if (!CODE_POINT_COLLATIONS.contains(collation)) {
      throw TermflowException.createUnsupported("collation " + quoteName(collation));
    }
    if (type.kind() != TypeKind.TEXT
        && type.kind() != TypeKind.VARCHAR
        && type.kind() != TypeKind.CHAR
        && type.kind() != TypeKind.UNKNOWN) {
      throw createError(
          SqlState.DATATYPE_MISMATCH,
          "collations are not supported by type " + type.kind().getSqlName());
    }
  }

  private static DataType applyModifiers(DataType type, List<Integer> modifiers) {
    int precision = modifiers.getFirst();
    if (type.kind().isShape() && precision < ShapeModifier.KIND_NAMES.size()) {
      int srid = modifiers.size() == 2 ? Shape.clampSrid(modifiers.getLast()) : 0;
      if (type.kind() == TypeKind.GEOGRAPHY) {
        srid = Ellipsoid.toGeography(Shape.createPoint(0, 0, srid)).srid();
      }
      return new DataType(type.kind(), new ShapeModifier(precision, srid).encode(), -1);
    }
    if (type.kind() == TypeKind.NUMERIC) {
      int scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
      checkRange("NUMERIC precision", precision, MAX_NUMERIC_PRECISION);
      if (scale < 0 || scale > precision) {
        throw TermflowException.createUnsupported(
            "NUMERIC scale " + scale + " outside the range from 0 to the precision");
      }
      return DataType.ofNumeric(precision, scale);
    }
    if ((type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.CHAR)
        && modifiers.size() == 1) {
      checkRange(
          type.kind().name().toLowerCase(Locale.ROOT) + " length", precision, MAX_VARCHAR_LENGTH);
      return new DataType(type.kind(), precision, -1);
    }
    if (modifiers.size() == 1
        && (type.kind() == TypeKind.TIMESTAMP
            || type.kind() == TypeKind.TIMESTAMPTZ
            || type.kind() == TypeKind.TIME
            || type.kind() == TypeKind.INTERVAL)) {
      if (precision < 0
          || (precision < MICROSECOND_PRECISION && type.kind() == TypeKind.INTERVAL)) {
        throw TermflowException.createUnsupported("precision " + precision + " for type " + type);
      }
      return precision < MICROSECOND_PRECISION ? new DataType(type.kind(), precision, -1) : type;
    }
    throw createSyntaxError(
        "type modifier " + modifiers + " is not allowed for type " + quoteName(type));
  }

  private static void checkRange(String subject, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw createError(
          SqlState.INVALID_PARAMETER_VALUE,
          subject + " " + value + " must be between 1 and " + maximum);
    }
  }
}
