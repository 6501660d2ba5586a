package io.termflow.dataflow.spatial;

import io.termflow.core.TermflowException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** PostGIS's extended well-known binary. Values are stored in its little-endian form. */
public final class Wkb {
  private static final int SRID_FLAG = 0x2000_0000;
  private static final int DIMENSION_FLAGS = 0xC000_0000;
  private static final int MIN_CODE_WITH_DIMENSIONS = 1000;
  private static final int MAX_KNOWN_CODE = 17;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int POINT_BYTES = 2 * Double.BYTES;

  private static final VarHandle DOUBLES =
      MethodHandles.byteArrayViewVarHandle(double[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private Wkb() {}

  /** Reads a user's input. */
  public static Shape parseShape(byte[] source, int start, int end) {
    ByteBuffer input = ByteBuffer.wrap(source, start, end - start);
    try {
      Shape shape = readShape(input);
      if (input.hasRemaining()) {
        throw Shape.createError("WKB has " + input.remaining() + " bytes after the geometry");
      }
      return shape.checkPaths();
    } catch (BufferUnderflowException _) {
      throw Shape.createError("WKB ends within the geometry");
    }
  }

  /** Reads a stored value. */
  public static Shape decodeShape(byte[] source, int start, int end) {
    int header = (int) INTS.get(source, start + 1);
    // Most values are points, which need no buffer.
    if ((header & ~SRID_FLAG) == ShapeKind.POINT.getCode()) {
      return Shape.createPoint(
          (double) DOUBLES.get(source, end - POINT_BYTES),
          (double) DOUBLES.get(source, end - Double.BYTES),
          (header & SRID_FLAG) == 0 ? 0 : (int) INTS.get(source, start + HEADER_BYTES));
    }
    return readShape(ByteBuffer.wrap(source, start, end - start));
  }

  private static Shape readShape(ByteBuffer input) {
    int header = readHeader(input);
    ShapeKind kind = getKind(header);
    int srid = (header & SRID_FLAG) == 0 ? 0 : Shape.clampSrid(input.getInt());
    if (!kind.isMultiple()) {
      return new Shape(kind, srid, List.of(readPart(kind, input)));
    }
    List<List<double[]>> parts = new ArrayList<>();
    for (int count = readCount(input, HEADER_BYTES); count > 0; count--) {
      int partHeader = readHeader(input);
      if (getKind(partHeader) != kind.getPartKind()) {
        throw Shape.createError(
            kind.getDisplayName() + " cannot contain " + getKind(partHeader).getDisplayName());
      } else if ((partHeader & SRID_FLAG) != 0) {
        input.getInt();
      }
      parts.add(readPart(kind.getPartKind(), input));
    }
    return new Shape(kind, srid, parts);
  }

  private static int readHeader(ByteBuffer input) {
    int order = input.get();
    if (order != 0 && order != 1) {
      throw Shape.createError("WKB has the invalid byte order " + order);
    }
    return input.order(order == 1 ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN).getInt();
  }

  private static ShapeKind getKind(int header) {
    int code = header & ~SRID_FLAG;
    if (ShapeKind.findByCode(code) instanceof ShapeKind kind) {
      return kind;
    } else if ((code & DIMENSION_FLAGS) != 0
        || (code > MIN_CODE_WITH_DIMENSIONS && code < 4 * MIN_CODE_WITH_DIMENSIONS)) {
      throw Shape.createDimensionError();
    }
    throw code > 0 && code <= MAX_KNOWN_CODE
        ? TermflowException.createUnsupported("a geometry collection, curve or surface")
        : Shape.createError("WKB has the unknown type " + code);
  }

  private static List<double[]> readPart(ShapeKind kind, ByteBuffer input) {
    if (kind == ShapeKind.POINT) {
      double[] point = readPath(input, 1);
      return Double.isNaN(point[0]) && Double.isNaN(point[1]) ? List.of() : List.of(point);
    } else if (kind == ShapeKind.LINESTRING) {
      double[] line = readPath(input, readCount(input, POINT_BYTES));
      return line.length == 0 ? List.of() : List.of(line);
    }
    List<double[]> rings = new ArrayList<>();
    for (int count = readCount(input, Integer.BYTES); count > 0; count--) {
      rings.add(readPath(input, readCount(input, POINT_BYTES)));
    }
    return rings;
  }

  private static int readCount(ByteBuffer input, int minItemBytes) {
    int count = input.getInt();
    if (count < 0 || count > input.remaining() / minItemBytes) {
      throw new BufferUnderflowException();
    }
    return count;
  }

  private static double[] readPath(ByteBuffer input, int pointCount) {
    double[] path = new double[2 * pointCount];
    input.asDoubleBuffer().get(path);
    input.position(input.position() + pointCount * POINT_BYTES);
    return path;
  }

  /** The result is standard WKB if the SRID is 0. */
  public static byte[] encodeShape(Shape shape) {
    ShapeKind kind = shape.kind();
    int byteCount = HEADER_BYTES + (shape.srid() == 0 ? 0 : Integer.BYTES);
    if (shape.findPoint() instanceof double[] point) {
      byte[] value = new byte[byteCount + POINT_BYTES];
      value[0] = 1;
      INTS.set(value, 1, kind.getCode() | (shape.srid() == 0 ? 0 : SRID_FLAG));
      INTS.set(value, HEADER_BYTES, shape.srid());
      DOUBLES.set(value, byteCount, point[0]);
      DOUBLES.set(value, byteCount + Double.BYTES, point[1]);
      return value;
    }
    byteCount += kind.isMultiple() ? Integer.BYTES + shape.parts().size() * HEADER_BYTES : 0;
    for (List<double[]> part : shape.parts()) {
      byteCount += countBytes(kind.getPartKind(), part);
    }
    ByteBuffer output = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
    output.put((byte) 1).putInt(kind.getCode() | (shape.srid() == 0 ? 0 : SRID_FLAG));
    if (shape.srid() != 0) {
      output.putInt(shape.srid());
    }
    if (kind.isMultiple()) {
      output.putInt(shape.parts().size());
    }
    for (List<double[]> part : shape.parts()) {
      if (kind.isMultiple()) {
        output.put((byte) 1).putInt(kind.getPartKind().getCode());
      }
      writePart(kind.getPartKind(), part, output);
    }
    return output.array();
  }

  private static int countBytes(ShapeKind kind, List<double[]> part) {
    int byteCount = Integer.BYTES;
    for (double[] path : part) {
      byteCount += path.length * Double.BYTES + (kind == ShapeKind.POLYGON ? Integer.BYTES : 0);
    }
    return kind == ShapeKind.POINT ? POINT_BYTES : byteCount;
  }

  private static void writePart(ShapeKind kind, List<double[]> part, ByteBuffer output) {
    if (kind == ShapeKind.POINT && part.isEmpty()) {
      output.putDouble(Double.NaN).putDouble(Double.NaN);
    } else if (kind == ShapeKind.POLYGON || part.isEmpty()) {
      output.putInt(part.size());
    }
    for (double[] path : part) {
      if (kind != ShapeKind.POINT) {
        output.putInt(path.length / 2);
      }
      for (double coordinate : path) {
        output.putDouble(coordinate);
      }
    }
  }
}
