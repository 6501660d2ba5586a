package io.termflow.dataflow.value;

import io.termflow.core.batch.BytesVectorBuilder;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.core.type.ShapeModifier;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.spatial.Ellipsoid;
import io.termflow.dataflow.spatial.Shape;
import io.termflow.dataflow.spatial.ShapeText;
import io.termflow.dataflow.spatial.Wkb;
import java.util.HexFormat;

/** The types geometry and geography. Their text is hexadecimal EWKB; EWKT and GeoJSON are read. */
public final class ShapeFormat extends ValueFormat {
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  ShapeFormat(DataType type) {
    super(type);
  }

  /** Returns the stored value of {@code shape} in {@code type}, whose modifier it must satisfy. */
  public static byte[] encodeShape(Shape shape, DataType type) {
    Shape result = type.kind() == TypeKind.GEOGRAPHY ? Ellipsoid.toGeography(shape) : shape;
    if (type.precision() >= 0) {
      ShapeModifier modifier = ShapeModifier.decode(type.precision());
      result = result.srid() == 0 ? result.withSrid(modifier.srid()) : result;
      if (modifier.srid() != 0 && modifier.srid() != result.srid()) {
        throw Shape.createError("geometry with SRID " + result.srid() + " does not match " + type);
      } else if (modifier.kindCode() != 0 && modifier.kindCode() != result.kind().getCode()) {
        throw Shape.createError(
            "geometry of type " + result.kind().getDisplayName() + " does not match " + type);
      }
    }
    return Wkb.encodeShape(result);
  }

  @Override
  public void parseText(byte[] source, int start, int end, VectorBuilder builder) {
    String text = Utf8.decode(source, start, end).strip();
    Shape shape;
    if (text.startsWith("{")) {
      shape = GeoJsonReader.readShape(Json.parse(source, start, end), /* defaultSrid= */ 0);
    } else if (text.startsWith("0")) {
      byte[] bytes;
      try {
        bytes = HEX.parseHex(text);
      } catch (IllegalArgumentException _) {
        throw createSyntaxError(source, start, end);
      }
      shape = Wkb.parseShape(bytes, 0, bytes.length);
    } else {
      shape = ShapeText.parseWkt(text);
    }
    ((BytesVectorBuilder) builder).appendBytes(encodeShape(shape, type));
  }

  @Override
  public void parseBinary(byte[] source, int start, int end, VectorBuilder builder) {
    ((BytesVectorBuilder) builder)
        .appendBytes(encodeShape(Wkb.parseShape(source, start, end), type));
  }

  @Override
  public void formatText(Vector vector, int row, ByteWriter output) {
    Utf8.write(HEX.formatHex(vector.getValue(row).getBytes()), output);
  }

  @Override
  public void formatBinary(Vector vector, int row, ByteWriter output) {
    copyBytes(vector, row, output);
  }
}
