package io.termflow.core.type;

/**
 * A SQL type.
 *
 * @param precision digits of a numeric, length of a varchar or char, fraction digits of a
 *     timestamp, or an encoded {@link ShapeModifier}; -1 if unconstrained
 * @param scale fraction digits of a numeric; -1 if each value has its own
 */
public record DataType(TypeKind kind, int precision, int scale) {
  public static final int MAX_LONG_PRECISION = 18;
  private static final int MODIFIER_OFFSET = 4;
  public static final DataType BOOLEAN = of(TypeKind.BOOLEAN);
  public static final DataType SMALLINT = of(TypeKind.SMALLINT);
  public static final DataType INTEGER = of(TypeKind.INTEGER);
  public static final DataType BIGINT = of(TypeKind.BIGINT);
  public static final DataType REAL = of(TypeKind.REAL);
  public static final DataType DOUBLE = of(TypeKind.DOUBLE);
  public static final DataType NUMERIC = of(TypeKind.NUMERIC);
  public static final DataType TEXT = of(TypeKind.TEXT);
  public static final DataType DATE = of(TypeKind.DATE);
  public static final DataType TIMESTAMP = of(TypeKind.TIMESTAMP);
  public static final DataType TIMESTAMPTZ = of(TypeKind.TIMESTAMPTZ);
  public static final DataType INTERVAL = of(TypeKind.INTERVAL);
  public static final DataType UUID = of(TypeKind.UUID);
  public static final DataType JSONB = of(TypeKind.JSONB);
  public static final DataType JSON = of(TypeKind.JSON);
  public static final DataType TIME = of(TypeKind.TIME);
  public static final DataType TEXT_ARRAY = of(TypeKind.TEXT_ARRAY);
  public static final DataType UNKNOWN = of(TypeKind.UNKNOWN);

  public static DataType of(TypeKind kind) {
    return new DataType(kind, -1, -1);
  }

  public static DataType ofNumeric(int precision, int scale) {
    return new DataType(TypeKind.NUMERIC, precision, scale);
  }

  /** The inverse of {@link #getModifier}. */
  public static DataType fromModifier(TypeKind kind, int modifier) {
    int value = modifier - MODIFIER_OFFSET;
    return modifier < 0
        ? of(kind)
        : switch (kind.getElementKind()) {
          case NUMERIC -> new DataType(kind, value >> 16, value & 0xFFFF);
          case VARCHAR, CHAR -> new DataType(kind, value, -1);
          default -> new DataType(kind, modifier, -1);
        };
  }

  /** Returns pg_attribute.atttypmod. */
  public int getModifier() {
    return precision < 0
        ? -1
        : switch (kind.getElementKind()) {
          case NUMERIC -> scale < 0 ? -1 : (precision << 16 | scale) + MODIFIER_OFFSET;
          case VARCHAR, CHAR -> precision + MODIFIER_OFFSET;
          default -> precision;
        };
  }

  /** Returns whether values are stored in a {@code LongVector} and not a {@code BytesVector}. */
  public boolean isLong() {
    return switch (kind) {
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE, DATE, TIMESTAMP, TIMESTAMPTZ, TIME ->
          true;
      case NUMERIC -> precision > 0 && precision <= MAX_LONG_PRECISION;
      default -> false;
    };
  }

  /** Returns the type in which an array stores its elements, which has no precision or scale. */
  public DataType getElementType() {
    return of(kind.getElementKind());
  }

  /** Returns the type of an array of this type, without a precision or scale. */
  public DataType getArrayType() {
    return of(kind.getArrayKind());
  }

  @Override
  public String toString() {
    if (precision < 0) {
      return kind.getSqlName();
    }
    String modifiers =
        kind.getElementKind().isShape()
            ? "(" + ShapeModifier.decode(precision) + ")"
            : "(" + precision + (scale < 0 ? "" : "," + scale) + ")";
    return kind.getSqlName().replaceFirst("( with.*|\\[])?$", modifiers + "$1");
  }
}
