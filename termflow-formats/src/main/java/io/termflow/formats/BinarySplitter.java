package io.termflow.formats;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;

/** Splits PostgreSQL's binary COPY format. */
final class BinarySplitter extends RowSplitter {
  static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);

  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  BinarySplitter(CopyInput input, int columnCount) {
    super(input, columnCount);
  }

  @Override
  boolean readRow() {
    if (lineNumber++ == 0) {
      readHeader();
    }
    if (!buffer.ensureBytes(1)) {
      return false;
    }
    requireBytes(Short.BYTES);
    int declaredCount = (short) SHORTS.get(buffer.data, buffer.position);
    if (declaredCount == -1) {
      buffer.position += Short.BYTES;
      if (buffer.ensureBytes(1)) {
        throw createFormatError("received copy data after EOF marker");
      }
      return false;
    }
    if (declaredCount != columnCount) {
      throw createFormatError("row field count is " + declaredCount + ", expected " + columnCount);
    }
    // Offsets are relative to the row until it is complete, because reading can move the window.
    int rowLength = Short.BYTES;
    for (int field = 0; field < columnCount; field++) {
      int length = readInt(rowLength);
      rowLength += Integer.BYTES;
      if (length < -1) {
        throw createFormatError("invalid field size " + length);
      }
      requireBytes((long) rowLength + length);
      fieldStarts[field] = length < 0 ? NULL_FIELD : rowLength;
      rowLength += Math.max(length, 0);
      fieldEnds[field] = rowLength;
    }
    for (int field = 0; field < columnCount; field++) {
      fieldStarts[field] += fieldStarts[field] == NULL_FIELD ? 0 : buffer.position;
      fieldEnds[field] += buffer.position;
    }
    fieldCount = columnCount;
    fieldData = buffer.data;
    buffer.position += rowLength;
    return true;
  }

  private void readHeader() {
    if (!buffer.skipPrefix(SIGNATURE)) {
      throw createFormatError("COPY file signature not recognized");
    }
    int flags = readInt(0);
    int extensionLength = readInt(Integer.BYTES);
    if (flags >>> 16 != 0 || extensionLength < 0) {
      throw createFormatError(
          "invalid COPY file header: flags " + flags + ", extension length " + extensionLength);
    }
    requireBytes(2L * Integer.BYTES + extensionLength);
    buffer.position += 2 * Integer.BYTES + extensionLength;
  }

  private int readInt(int offset) {
    requireBytes((long) offset + Integer.BYTES);
    return (int) INTS.get(buffer.data, buffer.position + offset);
  }

  private void requireBytes(long byteCount) {
    if (!buffer.ensureBytes(byteCount)) {
      throw createFormatError("unexpected EOF in COPY data");
    }
  }
}
