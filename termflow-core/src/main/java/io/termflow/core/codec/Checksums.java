package io.termflow.core.codec;

import java.util.zip.CRC32C;

/** CRC-32C, the checksum of all disk formats. */
public final class Checksums {
  private Checksums() {}

  public static int computeChecksum(byte[] bytes) {
    return computeChecksum(bytes, 0, bytes.length);
  }

  public static int computeChecksum(byte[] bytes, int start, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, length);
    return (int) checksum.getValue();
  }
}
