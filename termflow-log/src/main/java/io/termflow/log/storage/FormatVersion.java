package io.termflow.log.storage;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteReader;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.codec.RecordCodec;

/** The version that every frame, entry and snapshot of the log starts with. */
public final class FormatVersion {
  static final int CURRENT = 1;

  private FormatVersion() {}

  public static <T> byte[] encodeRecord(Class<T> type, T value, int expectedBytes) {
    ByteWriter output = new ByteWriter(expectedBytes);
    output.writeByte(CURRENT);
    RecordCodec.write(output, type, value);
    return output.toByteArray();
  }

  public static <T> T decodeRecord(Class<T> type, byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    checkVersion(input.readByte(), "the log's " + type.getSimpleName());
    return RecordCodec.read(input, type);
  }

  static void checkVersion(int version, String subject) {
    if (version != CURRENT) {
      throw new TermflowException(
          SqlState.FEATURE_NOT_SUPPORTED,
          subject
              + " has format version "
              + version
              + ", and this release reads only version "
              + CURRENT);
    }
  }
}
