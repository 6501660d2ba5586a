package io.termflow.dataflow.function;

import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The function format_type. */
final class TypeNames {
  /** PostgreSQL's other types that a statement can name, and the invalid oid. */
  private static final Map<Long, String> CATALOG_NAMES =
      Map.of(
          0L,
          "-",
          18L,
          "\"char\"",
          19L,
          "name",
          26L,
          "oid",
          1002L,
          "\"char\"[]",
          1003L,
          "name[]",
          1028L,
          "oid[]");

  private static final int ALL_INTERVAL_FIELDS = 0x7FFF;
  private static final int DEFAULT_INTERVAL_PRECISION = 0xFFFF;

  private TypeNames() {}

  static String formatType(long oid, @Nullable Integer modifier) {
    return Arrays.stream(TypeKind.values())
        .filter(kind -> kind.getOid() == oid)
        .map(kind -> modifier == null ? kind.getSqlName() : formatModifiedType(kind, modifier))
        .findFirst()
        .orElse(CATALOG_NAMES.getOrDefault(oid, "???"));
  }

  private static String formatModifiedType(TypeKind kind, int modifier) {
    DataType type = DataType.fromModifier(kind, modifier);
    String plainName = kind.getSqlName();
    if (modifier < 0) {
      // Without a length, "character" would mean a length of 1.
      return kind.getElementKind() == TypeKind.CHAR
          ? plainName.replace("character", "bpchar")
          : plainName;
    }
    return switch (kind.getElementKind()) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE -> plainName;
      case CHAR, VARCHAR -> type.precision() > 0 ? type.toString() : plainName;
      case INTERVAL -> {
        if (modifier >> Short.SIZE != ALL_INTERVAL_FIELDS) {
          throw TermflowException.createUnsupported(
              "the modifier " + modifier + " of type interval");
        }
        int precision = modifier & DEFAULT_INTERVAL_PRECISION;
        yield precision == DEFAULT_INTERVAL_PRECISION
            ? plainName
            : new DataType(kind, precision, -1).toString();
      }
      default -> type.toString();
    };
  }
}
